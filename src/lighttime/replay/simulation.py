"""One in-process replay within limits of time and memory."""

import os
import time
from collections.abc import Callable
from typing import Final

import msgspec

from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.garbage_collection import use_replay_thresholds
from lighttime.plan.memory import get_resident_bytes
from lighttime.replay.deliveries import Deliveries
from lighttime.replay.meter import OutcomeMeter
from lighttime.replay.outcome import FirstMisses, Outcome
from lighttime.scenario.run_config import RunConfig

MAX_TIMEOUT: Final = 1e8  # seconds; within the range of `setitimer`
STEP_COUNT: Final = 2000  # timeout checks per replay
DRAIN_INTERVAL: Final = 0.25  # seconds


class ReplayLimits(msgspec.Struct, frozen=True):
    seconds: float = MAX_TIMEOUT
    memory_bytes: int | None = None  # resident in the whole process
    burst_count: int = UNLIMITED  # see `Outcome.burst_count`


class TrialResult(msgspec.Struct, frozen=True):
    """With neither `outcome` nor `error`, the trial reached one of its limits."""

    seconds: float = 0  # of event processing
    burst_count: int = 0
    plan_time: int = 0  # that the replay reached
    is_out_of_memory: bool = False
    outcome: Outcome | None = None
    error: str = ""
    first_misses: FirstMisses | None = None  # only of a replay that was to stop at them
    deliveries: Deliveries | None = None  # only with `outcome`, and on request


def _exceeds_memory(limit: int | None) -> bool:
    return limit is not None and get_resident_bytes(os.getpid()) > limit


def stream_replay(
    run_config: RunConfig,
    limits: ReplayLimits,
    add_rows: Callable[[list[bytes]], int],
    drain_interval: float,
) -> TrialResult:
    """Pass each node's new ledger rows to `add_rows` until the plan ends or a limit is reached.

    `add_rows` returns the number of bursts so far. With a `drain_interval` of 0, the plan time at
    which that number ends the replay is deterministic.
    The limits are polled, because an exception from a signal handler aborts code compiled by mypyc.
    """
    # The nodes are unreachable by the end of the context, so one collection frees them.
    with use_replay_thresholds(len(run_config.plan.nodes)):
        return _run_steps(run_config, limits, add_rows, drain_interval)


def _run_steps(
    run_config: RunConfig,
    limits: ReplayLimits,
    add_rows: Callable[[list[bytes]], int],
    drain_interval: float,
) -> TrialResult:
    end_time = time.monotonic() + limits.seconds
    simulation = Simulation(run_config)
    start_time = drain_time = time.monotonic()
    burst_count, is_out_of_memory = 0, False
    for step in range(1, STEP_COUNT + 1):
        now = time.monotonic()
        if now >= drain_time + drain_interval:
            burst_count = add_rows([store.take_ledger_rows() for store in simulation.stores])
            drain_time, is_out_of_memory = time.monotonic(), _exceeds_memory(limits.memory_bytes)
        if is_out_of_memory or now > end_time or burst_count > limits.burst_count:
            break
        simulation.run_until(run_config.plan.end * step // STEP_COUNT)
    burst_count = add_rows(simulation.close())
    return TrialResult(time.monotonic() - start_time, burst_count, simulation.now, is_out_of_memory)


def measure_replay(
    run_config: RunConfig, limits: ReplayLimits, *, records_deliveries: bool = False
) -> TrialResult:
    meter = OutcomeMeter(run_config, records_deliveries=records_deliveries)
    result = stream_replay(run_config, limits, meter.add_rows, DRAIN_INTERVAL)
    if result.plan_time < run_config.plan.end:
        return result
    return msgspec.structs.replace(
        result, outcome=meter.build_outcome(), deliveries=meter.build_deliveries()
    )
