"""One in-process replay within limits of time and memory."""

import os
import time
from collections.abc import Callable
from typing import Final

import msgspec

from lighttime.emulator.driver import Driver, list_step_ends
from lighttime.emulator.shards.driver import open_driver
from lighttime.ledger.schema import ALL_KINDS
from lighttime.plan.constants import NEVER, UNLIMITED
from lighttime.plan.memory import get_resident_bytes
from lighttime.plan.model import Plan
from lighttime.replay.deliveries import Deliveries
from lighttime.replay.first_misses import FirstMissMeter, find_interval_end
from lighttime.replay.ledger_digest import LedgerDigest
from lighttime.replay.meter import MEASURED_KINDS, OutcomeMeter, stack_rows
from lighttime.replay.missed_traffic import PrefixOutcome
from lighttime.replay.outcome import FirstMisses, Outcome
from lighttime.replay.past import Cost, Past
from lighttime.scenario.run_config import RunConfig

MAX_TIMEOUT: Final = 1e8  # seconds; within the range of `setitimer`
DRAIN_INTERVAL: Final = 0.25  # seconds


class ReplayLimits(msgspec.Struct, frozen=True):
    seconds: float = MAX_TIMEOUT
    memory_bytes: int | None = None  # resident in the whole process and its shards
    burst_count: int = UNLIMITED  # see `Outcome.burst_count`
    job_count: int = 1  # processes; no result depends on it
    # The cores for a past from which the trial forks, if it has to replay that for the others.
    # With 0, it starts at plan time 0. No result depends on that either.
    past_job_count: int = 0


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
    digest: str = ""  # that `run` gives; only with `deliveries`
    prefix: PrefixOutcome | None = None  # only without `outcome`
    cpu_seconds: float = 0  # 0 on node processes
    fork_time: int = 0  # up to which it had a shared past, which both durations include


def compute_progress(plan: Plan, plan_time: int) -> float:
    """Estimate the share of a replay's work that precedes `plan_time`. Little follows traffic."""
    traffic_end = min(plan.end, max((flow.end for flow in plan.flows), default=0))
    return min(1, plan_time / max(1, traffic_end, plan.end // 2))


def exceeds_memory(driver: Driver, limit: int | None) -> bool:
    child_bytes = driver.get_child_usage().memory_bytes
    return limit is not None and get_resident_bytes(os.getpid()) + child_bytes > limit


def stream_replay(
    run_config: RunConfig,
    limits: ReplayLimits,
    add_rows: Callable[[list[bytes]], int],
    drain_interval: float,
    should_stop: Callable[[Driver], bool] = lambda _: False,
    past: Past | None = None,
    kind_mask: int = ALL_KINDS,
) -> TrialResult:
    """Pass each node's new ledger rows to `add_rows` until the plan ends or a limit is reached.

    `add_rows` returns the number of bursts so far, and `should_stop` is called after it. With one
    job and a `drain_interval` of 0, the plan time at which they end the replay is deterministic.
    The limits are polled, because an exception from a signal handler aborts code compiled by mypyc.
    """
    end_time = time.monotonic() + limits.seconds
    burst_count, is_out_of_memory, is_stopped = 0, False, False
    for ledgers in past.read_rows() if past else ():
        burst_count = add_rows(ledgers)
    past_cost, snapshot = (past.read_cost(), past.snapshot) if past else (Cost(), None)
    with open_driver(run_config, limits.job_count, None, snapshot, kind_mask) as driver:
        drain_time, fork_time = time.monotonic(), driver.now
        start_time = drain_time - past_cost.seconds
        start_cpu_time = time.thread_time() - past_cost.cpu_seconds
        for step_end in (end for end in list_step_ends(run_config.plan.end) if end >= fork_time):
            now = time.monotonic()
            if now >= drain_time + drain_interval:
                burst_count = add_rows(driver.take_ledger_rows())
                is_out_of_memory = exceeds_memory(driver, limits.memory_bytes)
                is_stopped, drain_time = should_stop(driver), time.monotonic()
            if is_out_of_memory or is_stopped or now > end_time or burst_count > limits.burst_count:
                break
            driver.run_until(step_end)
        burst_count = add_rows(driver.close())
        cpu_seconds = time.thread_time() - start_cpu_time + driver.get_child_usage().cpu_seconds
        seconds, plan_time = time.monotonic() - start_time, driver.now
        del driver  # the collection at the end of the context then frees the nodes
    values = seconds, burst_count, plan_time, is_out_of_memory
    return TrialResult(*values, cpu_seconds=cpu_seconds, fork_time=fork_time)


def _add_outcome(result: TrialResult, meter: OutcomeMeter, plan: Plan) -> TrialResult:
    if result.plan_time < plan.end:
        return msgspec.structs.replace(result, prefix=meter.build_prefix_outcome(result.plan_time))
    return msgspec.structs.replace(
        result, outcome=meter.build_outcome(), deliveries=meter.build_deliveries()
    )


def measure_replay(
    run_config: RunConfig,
    limits: ReplayLimits,
    *,
    records_deliveries: bool = False,
    on_progress: Callable[[float], object] = lambda _: None,
    past: Past | None = None,
) -> TrialResult:
    """`on_progress` gets the result of `compute_progress`, once per `DRAIN_INTERVAL`."""

    def report_progress(driver: Driver) -> bool:
        on_progress(compute_progress(run_config.plan, driver.now))
        return False

    meter = OutcomeMeter(run_config, records_deliveries=records_deliveries)
    digest = LedgerDigest(len(run_config.plan.nodes))

    def add_rows(ledgers: list[bytes]) -> int:
        if records_deliveries:
            digest.add_rows(ledgers)
        return meter.add_rows(ledgers)

    kind_mask = ALL_KINDS if records_deliveries else sum(1 << kind for kind in MEASURED_KINDS)
    result = stream_replay(
        run_config, limits, add_rows, DRAIN_INTERVAL, report_progress, past, kind_mask
    )
    if records_deliveries and result.plan_time >= run_config.plan.end:
        result = msgspec.structs.replace(result, digest=digest.format_digest())
    return _add_outcome(result, meter, run_config.plan)


def probe_replay(run_config: RunConfig, limits: ReplayLimits) -> TrialResult:
    """Like `measure_replay`, but end after the interval of the first miss, and describe that."""
    plan, stop_time = run_config.plan, NEVER
    meter, miss_meter = OutcomeMeter(run_config), FirstMissMeter(plan)

    def add_rows(ledgers: list[bytes]) -> int:
        miss_meter.add_rows(stack_rows(ledgers)[0])
        return meter.add_rows(ledgers)

    def has_passed_miss(driver: Driver) -> bool:
        nonlocal stop_time
        if stop_time == NEVER and any(item.miss_count for item in driver.list_counters()):
            stop_time = find_interval_end(plan.end, driver.now)
        return driver.now >= stop_time

    result = stream_replay(run_config, limits, add_rows, DRAIN_INTERVAL, has_passed_miss)
    first_misses = miss_meter.find_first_misses(result.plan_time)
    return _add_outcome(msgspec.structs.replace(result, first_misses=first_misses), meter, plan)
