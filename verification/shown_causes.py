"""Check the causes that `report` states for seeded random plans that lose data.

python -m verification.shown_causes [--first-seed 0] [--count 200] [--jobs 4]

Each cause that replays show is written as two scenarios, with and without it. They are loaded and
audited as `lighttime run` would, and must differ by at least the attributed bytes. A cause from a
bound must survive unlimited storage, faster links and the removal of all faults. The exit code is 1
if a cause fails, or if under 90% of the undelivered bytes have one.
"""

import argparse
import sys
import tempfile
from collections import Counter
from collections.abc import Iterable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from multiprocessing import get_context
from pathlib import Path
from random import Random
from typing import Final, NamedTuple

from msgspec import structs

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.explain.causes import Finding, list_findings
from lighttime.analysis.explain.counterfactuals import Undo, build_counterfactual
from lighttime.analysis.explain.failure import Failure
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.summary import Summary
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import UNLIMITED
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.solvers.bottleneck import assess_capacity
from tests.support.finished_runs import create_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)
from tests.support.small_networks import make_random_relay_scenario, make_random_scenario

MIN_EXPLAINED_SHARE: Final = 0.9
_REPLAY_SECONDS: Final = 600
_END: Final = 6000


class PlanResult(NamedTuple):
    lost_size: int
    sizes: Counter[Failure]  # undelivered bytes by the kind of their cause
    errors: list[str]


def make_random_pass_scenario(random: Random) -> Scenario:
    """Return rovers that send through relays in short passes, with one of each kind of fault."""
    rovers, relays = (["a", "b"][: random.randint(1, 2)], ["r", "s"][: random.randint(1, 2)])
    hops = [(rover, relay) for rover in rovers for relay in relays]
    hops += [(relay, "earth") for relay in relays]
    contacts = []
    for hop in hops:
        rate, delay = random.choice([2e4, 1e5, 1e6]), random.choice([0.1, 30, 200])
        start = random.uniform(0, 600)
        while start < _END - 1000:
            end = start + random.uniform(60, 500)
            contacts += make_bidirectional_contacts(*hop, start, end, rate, delay)
            start = end + random.uniform(300, 1500)
    flows = [
        make_flow(
            rover,
            "earth",
            count=random.randint(10, 40),
            size=random.choice([5000, 50_000, 200_000]),
            interval=random.choice([1, 30]),
            lifetime=(lifetime := random.choice([1500, 2500, 4000])),
            deadline=lifetime * random.choice([0.6, 1]),
            priority=random.randrange(3),
        )
        for rover in rovers
    ]
    outage_start = random.uniform(0, 2000)
    faults = [
        make_fault(*random.choice(hops), outage_start, outage_start + 1500),
        make_fault(*random.choice(hops), loss=random.choice([0.02, 0.3])),
        make_fault(*random.choice(hops), rate=10_000),
    ]
    crash = (random.choice(relays), random.uniform(0, 2000), random.choice([10, 1000]))
    return make_scenario(
        contacts,
        flows,
        faults=[fault for fault in faults if random.random() < 0.4],
        crashes=[crash] * (random.random() < 0.4),
        storage={name: random.choice([1_000_000, 10**9]) for name in rovers + relays},
        non_transit=rovers,
        settings=[f"routing.algorithm={random.choice(['balanced', 'balanced', 'sabr', 'cgr'])}"],
        end=_END,
        seed=random.randrange(1000),
    )


GENERATORS: Final = {
    "passes": make_random_pass_scenario,
    "mesh": make_random_scenario,
    "relays": make_random_relay_scenario,
}


def _audit_scenario(scenario: Scenario) -> Summary:
    loaded = load_changed_scenario(scenario, scenario.settings, [])
    run_config = build_run_config(loaded, payload_mode="virtual")
    return audit_ledgers(run_config, run_in_process(run_config))


def _count_missed_bytes(
    run: FinishedRun, undos: Iterable[Undo], finding: Finding
) -> tuple[int, int]:
    """Return the undelivered bytes, and those plus the late ones, at `finding`'s priorities."""
    flows = run.plan.flows
    summary = _audit_scenario(build_counterfactual(run.run_config, undos))
    lost_counts = [item.bundles.offered - item.bundles.delivered for item in summary.flows]
    missed_counts = [
        count + item.late for count, item in zip(lost_counts, summary.flows, strict=True)
    ]

    def sum_sizes(counts: list[int], streams: Iterable[int]) -> int:
        priorities = {flows[stream].priority for stream in streams}
        pairs = zip(flows, counts, strict=True)
        return sum(flow.size * count for flow, count in pairs if flow.priority in priorities)

    return sum_sizes(lost_counts, finding.counts), sum_sizes(missed_counts, finding.late_counts)


def _check_replayed_cause(run: FinishedRun, finding: Finding) -> list[str]:
    item = finding.attribution
    assert item
    before = _count_missed_bytes(run, item.context, finding)
    after = _count_missed_bytes(run, item.context + item.undos, finding)
    claims = finding.sizes.total(), finding.late_size
    errors = [
        f"{finding.advice.title}: claims {claim} B, and recovers {old - new} B"
        for claim, old, new in zip(claims, before, after, strict=True)
        if old - new < claim
    ]
    if finding.diagnosis.failure == Failure.NO_CAPACITY and not run.summary.late_count:
        bound = assess_capacity(run.plan, run.run_config.actual, run.run_config.settings)
        if bound.actual_bytes >= bound.offered_bytes:
            errors.append(f"{finding.advice.title}: the bound admits all traffic")
    return errors


def _check_route_bounds(run: FinishedRun, scenario: Scenario, findings: list[Finding]) -> list[str]:
    """Check that an ideal network loses as much as is said to have no route in time."""
    failures = Failure.UNREACHABLE, Failure.SHORT_LIFETIME
    if not (
        claim := sum(item.sizes.total() for item in findings if item.diagnosis.failure in failures)
    ):
        return []
    plan = scenario.plan
    contacts = replace(plan.contacts, rate=1000 * plan.contacts.rate, loss=0 * plan.contacts.loss)
    nodes = [structs.replace(node, storage_bytes=UNLIMITED) for node in plan.nodes]
    ideal = replace(
        scenario, plan=replace(plan, contacts=contacts, nodes=nodes), faults=[], crashes=[]
    )
    summary = _audit_scenario(ideal)
    lost_size = summary.bytes.offered - summary.bytes.delivered
    return [f"{claim} B have no route, but only {lost_size} B are lost"] * (lost_size < claim)


def check_seed(kind: str, seed: int) -> PlanResult:
    scenario = GENERATORS[kind](Random(seed))
    with tempfile.TemporaryDirectory() as directory:
        run = create_run(Path(directory), build_run_config(scenario, payload_mode="virtual"))
        findings = list_findings(run, sys.maxsize, _REPLAY_SECONDS)
        errors = _check_route_bounds(run, scenario, findings)
        sizes: Counter[Failure] = Counter()
        for finding in findings:
            sizes[finding.diagnosis.failure] += finding.sizes.total()
            if finding.attribution:
                errors += _check_replayed_cause(run, finding)
    lost_size = sum(group.bytes for group in run.summary.undelivered)
    if sizes.total() != lost_size:
        errors.append(f"the findings have {sizes.total()} B of {lost_size} B")
    return PlanResult(lost_size, sizes, errors)


def compute_explained_share(results: list[PlanResult]) -> float:
    unexplained_size = sum(result.sizes[Failure.UNEXPLAINED] for result in results)
    return 1 - unexplained_size / max(1, sum(result.lost_size for result in results))


def report_kind(options: argparse.Namespace, kind: str) -> bool:
    seeds = range(options.first_seed, options.first_seed + options.count)
    results = []
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as pool:
        for seed, result in zip(
            seeds, pool.map(check_seed, [kind] * len(seeds), seeds), strict=True
        ):
            results.append(result)
            if (share := compute_explained_share([result])) < MIN_EXPLAINED_SHARE:
                print(f"{kind} {seed}: {share:.0%} of {result.lost_size} B explained", flush=True)
            for error in result.errors:
                print(f"{kind} {seed}: {error}", flush=True)
    lossy = [result for result in results if result.lost_size]
    share, error_count = compute_explained_share(lossy), sum(len(item.errors) for item in results)
    good_count = sum(compute_explained_share([item]) >= MIN_EXPLAINED_SHARE for item in lossy)
    print(
        f"{kind}: {len(lossy)} of {len(seeds)} plans lose data; {share:.1%} of those bytes have a "
        f"cause, and at least 90% in {good_count} plans; {error_count} false causes"
    )
    return share >= MIN_EXPLAINED_SHARE and not error_count


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--kinds", nargs="+", choices=GENERATORS, default=list(GENERATORS))
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=200, help="plans of each kind")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    results = [report_kind(options, kind) for kind in options.kinds]
    sys.exit(not all(results))


if __name__ == "__main__":
    main()
