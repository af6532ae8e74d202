"""The CPU time and stored copies of one in-process replay, for the congestion benchmarks."""

import math
import multiprocessing
import signal
import time
from collections import Counter
from multiprocessing.connection import Connection
from pathlib import Path
from typing import NamedTuple

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger.columns import view_rows
from lighttime.ledger.schema import FIELDS, STORE
from lighttime.plan.constants import MINUTE
from lighttime.plan.model import Plan
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig

WARM_UP_DURATION = 10 * MINUTE  # of traffic
STORE_COLUMNS = [2 + FIELDS[STORE].index(name) for name in ("stream", "count", "length", "peer")]


class ReplayCost(NamedTuple):
    cpu_time: float  # seconds, with loading and set-up but not the audit; infinite if unfinished
    copy_count: int = 0
    delivered_bytes: int = 0
    has_failed_audit: bool = False
    busiest_relay: str | None = None  # the node that stored the most bytes in transit

    @property
    def copy_time(self) -> float:
        return self.cpu_time / max(1, self.copy_count)


def count_copies(plan: Plan, ledgers: list[bytes]) -> tuple[int, Counter[str]]:
    """Return the number of stored copies, and the payload bytes that each node relayed."""
    copy_count = 0
    relayed_bytes: Counter[str] = Counter()
    for node, rows in enumerate(map(view_rows, ledgers)):
        for stream, count, length, peer in rows[rows[:, 1] == STORE][:, STORE_COLUMNS].tolist():
            copy_count += count
            # An expiry report has no payload, and its stream is no flow.
            if length and peer >= 0 and plan.flows[stream].destination.node != node:
                relayed_bytes[plan.nodes[node].name] += count * length
    return copy_count, relayed_bytes


def replay_scenario(
    directory: Path, assignments: list[str], load: float, duration: int | None = None
) -> tuple[RunConfig, list[bytes]]:
    scenario = load_scenario(directory)
    settings = load_settings(assignments=assignments, base=scenario.settings)
    run_config = build_run_config(
        scenario, settings, payload_mode="virtual", load=load, duration=duration
    )
    return run_config, run_in_process(run_config)


def send_replay_cost(
    connection: Connection,
    directory: Path,
    assignments: list[str],
    load: float,
    max_cpu_time: float,
) -> None:
    """SIGPROF ends this process if a replay takes over `max_cpu_time` seconds."""
    signal.setitimer(signal.ITIMER_PROF, max_cpu_time)
    replay_scenario(directory, assignments, load, WARM_UP_DURATION)  # loads the Numba kernels
    signal.setitimer(signal.ITIMER_PROF, max_cpu_time)
    start = time.process_time()
    run_config, ledgers = replay_scenario(directory, assignments, load)
    cpu_time = time.process_time() - start
    signal.setitimer(signal.ITIMER_PROF, 0)
    summary = audit_ledgers(run_config, ledgers)
    copy_count, relayed_bytes = count_copies(run_config.plan, ledgers)
    busiest_relay = max(relayed_bytes, key=relayed_bytes.__getitem__, default=None)
    outcome = summary.bytes.delivered, not summary.has_passed
    connection.send(ReplayCost(cpu_time, copy_count, *outcome, busiest_relay))


def measure_replay(
    directory: Path, assignments: list[str], max_cpu_time: float, load: float = 1
) -> ReplayCost:
    """Replay the scenario in `directory` in a new process, which shares no cache with others."""
    context = multiprocessing.get_context("spawn")
    receiver, sender = context.Pipe(duplex=False)
    arguments = sender, directory, assignments, load, max_cpu_time
    process = context.Process(target=send_replay_cost, args=arguments)
    process.start()
    process.join()
    if process.exitcode == -signal.SIGPROF:
        return ReplayCost(math.inf)
    if process.exitcode:
        raise RuntimeError(
            f"replay of {directory} with {assignments}: exit code {process.exitcode}"
        )
    return receiver.recv()
