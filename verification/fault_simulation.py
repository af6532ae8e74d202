"""Seeded fault simulation of the protocol core: `python -m verification.fault_simulation`."""

import argparse
import os
import signal
import sys
import time
import traceback
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field, replace
from functools import partial
from pprint import pprint
from random import Random
from unittest.mock import patch

import numpy as np

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.summary import Summary
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.node import EmulatedNode
from lighttime.ledger import schema
from lighttime.plan.constants import HOUR, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.protocol.custody import backlog_table
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig
from lighttime.store.memory import MemoryStore
from tests.support.scenarios import to_nanoseconds
from verification.congested_scenarios import generate_congested_case, generate_distant_case
from verification.fault_scenarios import (
    FAULT_PHASE_END,
    FaultCase,
    add_deadlines,
    add_link_models,
    generate_case,
    generate_listed_case,
)
from verification.leaks import find_accounting_errors, find_residual_state
from verification.progress import find_stalls
from verification.simulated_clients import drive_clients

MAX_EVENT_COUNT = 2_000_000
CPU_TIMEOUT_S = 120  # detects a loop in which plan time does not advance
LOG_SEGMENT_SIZE = 500  # bytes; small, so that snapshots occur
BACKGROUND_WRITE_COUNT = 40
COMPARISON_PERIOD = 5  # every n-th seed also runs with one-segment batches and virtual payloads


@dataclass
class SeedResult:
    failures: list[str] = field(default_factory=list)
    counts: Counter = field(default_factory=Counter)


def acknowledge_frames(simulation: Simulation, node: EmulatedNode) -> None:
    """Let the senders delete the frames that `node`, whose commits are durable, has processed."""
    link_source = node.timeline.run_config.plan.link_source
    for link, cursor in node.frame_history.take_written_cursors().items():
        sender = simulation.nodes[link_source[link]]
        is_open = partial(sender.is_export_open, node.index)
        sender.frame_history.discard_processed(node.index, {link: cursor}, is_open)


def simulate_case(
    case: FaultCase, run_config: RunConfig, *, splits_batches: bool = False
) -> Simulation:
    """Run `replay` to its end, with the deaths of `case` and unsynced writes at random times."""
    random = Random(run_config.seed)
    simulation = Simulation(
        run_config, [MemoryStore(LOG_SEGMENT_SIZE) for _ in run_config.plan.nodes]
    )
    for node in simulation.nodes if case.repeats_frames else ():
        node.start_frame_history(0)
    steps = [(random.uniform(0, FAULT_PHASE_END), -1) for _ in range(BACKGROUND_WRITE_COUNT)]
    steps = [(to_nanoseconds(seconds), killed_node) for seconds, killed_node in steps + case.deaths]
    steps += [(end, -1) for end in range(run_config.plan.end, 0, -HOUR)]
    for step_time, killed_node in sorted(steps):
        for node in simulation.nodes:
            node.splits_batches = splits_batches
        simulation.run_until(step_time)
        if simulation.event_count > MAX_EVENT_COUNT and not splits_batches:
            raise TimeoutError(f"more than {MAX_EVENT_COUNT} events by {step_time / SECOND} s")
        for node in simulation.nodes:
            if node.has_started:
                if case.has_clients and node.now <= step_time < run_config.plan.end:
                    drive_clients(simulation, node, random)
                wait = node.committer.needs_sync and node.index != killed_node
                node.committer.write_commit(node.now, wait)
                if wait and case.repeats_frames:
                    acknowledge_frames(simulation, node)
        if killed_node >= 0:
            simulation.stores[killed_node].simulate_power_loss(random)
            simulation.restart_node(killed_node)
    simulation.close()
    return simulation


def read_rows(store: MemoryStore) -> np.ndarray:
    return np.frombuffer(store.get_ledger_rows(), "<i8").reshape(-1, schema.ROW_WIDTH)


def merge_ledgers(simulation: Simulation) -> list[list[int]]:
    """Return the rows of all nodes in time order, each prefixed with its node index."""
    stores = enumerate(simulation.stores)
    rows = [[node, *row] for node, store in stores for row in read_rows(store).tolist()]
    return sorted(rows, key=lambda row: row[1])


def have_equal_ledgers(first: Simulation, second: Simulation) -> bool:
    """Compare all records except RECEIVE, which depends on batching."""

    def select_rows(store: MemoryStore) -> np.ndarray:
        rows = read_rows(store)
        return rows[rows[:, 1] != schema.RECEIVE]

    return all(map(np.array_equal, map(select_rows, first.stores), map(select_rows, second.stores)))


def print_ledgers(simulation: Simulation) -> None:
    names = {
        value: name
        for name, value in vars(schema).items()
        if name.isalpha() and isinstance(value, int)
    }
    for node, row_time, kind, *values in merge_ledgers(simulation):
        fields = map("{}={}".format, schema.FIELDS[kind], values)
        print(f"{row_time / SECOND:.6f} node={node} {names[kind]}", *fields)


def find_safety_failures(simulation: Simulation, summary: Summary) -> Iterator[str]:
    for violation in summary.violations:
        yield f"violation of {violation.check}: {violation.examples[0]}"
    for node in simulation.nodes:
        for name in find_accounting_errors(node):
            yield f"accounting error in {name}: node {node.index}"


def find_repeated_receptions(case: FaultCase, simulation: Simulation) -> Iterator[str]:
    # Two incarnations can start equal bursts at the time of a death.
    death_times = [to_nanoseconds(seconds) for seconds, _ in case.deaths]
    for node, rows in enumerate(map(read_rows, simulation.stores)):
        is_checked = (rows[:, 1] == schema.RECEIVE) & ~np.isin(rows[:, 3], death_times)
        frames = rows[is_checked, 2:6]  # the link, burst and segments
        if len(np.unique(frames, axis=0)) < len(frames):
            yield f"frame received twice: node {node}"


def find_liveness_failures(
    case: FaultCase, plan: Plan, simulation: Simulation, summary: Summary
) -> Iterator[str]:
    for flow, result in zip(plan.flows, summary.flows[: len(plan.flows)], strict=True):
        expected_count = result.bundles.offered if flow.retry else result.bundles.accepted
        if flow.lifetime > plan.end and result.bundles.delivered != expected_count:
            yield f"incomplete delivery: {flow.name}, {result.bundles}"
    for node in simulation.nodes:
        if node.index in case.one_way_nodes:
            continue
        for name in find_residual_state(node):
            yield f"leak of {name}: node {node.index}"


def check_determinism(case: FaultCase, run_config: RunConfig, result: SeedResult) -> None:
    """Compare variants of the run without its unscripted deaths, which are not deterministic."""
    case = replace(case, deaths=[])
    reference = simulate_case(case, run_config)
    virtual = simulate_case(case, replace(run_config, payload_mode="virtual"))
    split = simulate_case(case, run_config, splits_batches=True)
    result.counts["seeds checked for determinism"] = 1
    if not have_equal_ledgers(reference, virtual):
        result.failures.append("ledgers differ with virtual payloads")
    if not have_equal_ledgers(reference, split):
        result.failures.append("ledgers differ with one-segment batches")


def check_case(case: FaultCase, is_verbose: bool, checks_progress: bool = False) -> SeedResult:
    try:
        run_config = build_run_config(case.scenario)
    except InputError as error:
        if "the backlog at" not in str(error):
            raise
        return SeedResult(counts=Counter({"seeds with a refused backlog": 1}))
    simulation = simulate_case(case, run_config)
    if is_verbose:
        print_ledgers(simulation)
    summary = audit_ledgers(run_config, [store.get_ledger_rows() for store in simulation.stores])
    result = SeedResult(list(find_safety_failures(simulation, summary)))
    result.failures += find_repeated_receptions(case, simulation)
    result.counts.update(
        {
            "events": simulation.event_count,
            "submissions accepted": summary.bundles.accepted,
            "submissions delivered": summary.bundles.delivered,
            "submissions expired": summary.bundles.expired,
            "scripted crashes": len(run_config.crashes),
            "unscripted deaths": len(case.deaths),
        }
    )
    if checks_progress:
        result.failures += find_stalls(run_config, merge_ledgers(simulation))
    if case.has_recovery_phase:
        result.counts["seeds with a recovery phase"] = 1
        result.failures += find_liveness_failures(case, run_config.plan, simulation, summary)
    if run_config.seed % COMPARISON_PERIOD == 0:
        check_determinism(case, run_config, result)
    return result


def raise_timeout(*_: object) -> None:
    raise TimeoutError(f"the seed used more than {CPU_TIMEOUT_S} s of CPU time")


def check_seed(
    seed: int,
    *,
    is_congested: bool = False,
    has_clients: bool = False,
    is_listed: bool = False,
    is_distant: bool = False,
    has_deadlines: bool = False,
    has_link_models: bool = False,
    repeats_frames: bool = False,
    is_verbose: bool = False,
) -> SeedResult:
    """Run the scenario of `seed`. An exception or a timeout is returned as a failure."""
    if is_distant:
        case = generate_distant_case(seed)
    elif is_congested or has_clients:
        case = generate_congested_case(seed)
    else:
        case = generate_listed_case(seed) if is_listed else generate_case(seed)
    case = add_link_models(case) if has_link_models else case
    case = replace(add_deadlines(case) if has_deadlines else case, has_clients=has_clients)
    case = replace(case, repeats_frames=repeats_frames)
    min_backlog_count = 1 if has_clients else backlog_table.MIN_BACKLOG_COUNT
    if is_verbose:
        policies = case.scenario.plan.policies
        pprint({**case.parameters, "deaths": case.deaths, "policies": policies}, width=240)
    signal.signal(signal.SIGVTALRM, raise_timeout)
    signal.setitimer(signal.ITIMER_VIRTUAL, CPU_TIMEOUT_S)
    try:
        with patch.object(backlog_table, "MIN_BACKLOG_COUNT", min_backlog_count):
            return check_case(case, is_verbose, is_distant)
    except Exception as error:
        return SeedResult([f"{type(error).__name__}: {error}\n{traceback.format_exc()}"])
    finally:
        signal.setitimer(signal.ITIMER_VIRTUAL, 0)


def main() -> int:
    parser = argparse.ArgumentParser(description="Run and audit seeded random fault scenarios.")
    parser.add_argument("--first", type=int, default=0, help="first seed")
    parser.add_argument("--count", type=int, default=10_000, help="number of seeds")
    parser.add_argument("--jobs", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seed", type=int, help="run one seed and print its scenario and ledgers")
    parser.add_argument("--congested", action="store_true", help="draw scenarios that deadlock")
    parser.add_argument(
        "--clients", action="store_true", help="like --congested, with clients and lazy recovery"
    )
    parser.add_argument("--listed", action="store_true", help="add flows of distinct submissions")
    parser.add_argument(
        "--distant", action="store_true", help="like --congested, with long delays and short passes"
    )
    parser.add_argument("--deadlines", action="store_true", help="give most flows deadlines")
    parser.add_argument(
        "--link-models", action="store_true", help="add linear delays, antennas and drawn outages"
    )
    parser.add_argument(
        "--repeats", action="store_true", help="repeat the frames in flight after each death"
    )
    options = parser.parse_args()
    run_seed = partial(
        check_seed,
        is_congested=options.congested,
        has_clients=options.clients,
        is_listed=options.listed,
        is_distant=options.distant,
        has_deadlines=options.deadlines,
        has_link_models=options.link_models,
        repeats_frames=options.repeats,
    )
    if options.seed is not None:
        result = run_seed(options.seed, is_verbose=True)
        print(*result.failures or ["passed"], sep="\n")
        return int(bool(result.failures))
    start_time = time.monotonic()
    seeds = range(options.first, options.first + options.count)
    totals = Counter()
    failed_count = 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, result in zip(seeds, pool.map(run_seed, seeds), strict=True):
            totals.update(result.counts)
            if result.failures:
                failed_count += 1
                print(f"seed {seed}: {result.failures[0]}", flush=True)
    for name, count in totals.items():
        print(f"{count:>13,} {name}")
    print(
        f"{failed_count:,} of {len(seeds):,} seeds failed ({time.monotonic() - start_time:.0f} s)"
    )
    return int(failed_count > 0)


if __name__ == "__main__":
    sys.exit(main())
