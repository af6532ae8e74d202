"""Compares forked trials with fresh runs of their written scenarios, on random changes.

python -m verification.forked_replays FIRST_SEED COUNT [--jobs N]
"""

import argparse
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor, as_completed
from dataclasses import replace
from pathlib import Path
from random import Random

import numpy as np
from msgspec import structs

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.simulation import ReplayLimits
from lighttime.replay.worker import build_trial_model, identify_past, list_trials, run_trial
from lighttime.scenario.branches import remove_change
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.changes import Change
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.run_config import Crash
from lighttime.scenario.schema import FaultTable
from tests.support.random_changes import ERROR_MODEL, KINDS, make_base, make_change, run_with_load
from tests.support.small_networks import make_random_relay_scenario
from tests.support.telecom_scenarios import make_telecom_scenario
from verification.congested_scenarios import generate_congested_case, generate_distant_case
from verification.fault_scenarios import add_deadlines, generate_case, generate_listed_case

_MAX_ATTEMPT_COUNT = 30


def generate_base(seed):
    """Return a scenario as its files load. Some have backlogs, plan updates, crashes and loss."""
    random = Random(seed)
    with tempfile.TemporaryDirectory() as directory:
        generators = [
            lambda: make_base(random),
            lambda: make_telecom_scenario(random, Path(directory)),
            lambda: generate_distant_case(seed).scenario,
            lambda: add_deadlines(generate_listed_case(seed)).scenario,
            lambda: generate_congested_case(seed).scenario,
            lambda: generate_case(seed).scenario,
            lambda: replace(make_random_relay_scenario(random), error_model=ERROR_MODEL),
        ]
        scenario = generators[seed % len(generators)]()
    return load_changed_scenario(scenario, scenario.settings, [])


def draw_pass_fault(random, plan, time):
    """Return a fault of one of the kinds that name a pass."""
    passes = find_passes(plan.get_scheduled_plan().contacts)
    row = random.choice([*np.flatnonzero(passes.start >= time).tolist(), 0])
    link, start = plan.format_link(passes.link.item(row)).partition(" ")[0], passes.start.item(row)
    kind = random.choice(["lost", "late", "cut_short", "interrupted"])
    duration = None if kind == "lost" else random.randrange(1, 20) * SECOND
    return FaultTable(kind, link=link, at=start + SECOND, duration=duration)


def draw_option(random, base, time, kinds):
    """Return a change of `kinds` that `base` accepts, or else an empty one."""
    for _ in range(_MAX_ATTEMPT_COUNT):
        change = make_change(random, base.plan, time, [kind for kind in kinds if kind in KINDS])
        if "pass faults" in kinds:
            change = structs.replace(change, faults=(draw_pass_fault(random, base.plan, time),))
        try:
            load_changed_scenario(base, base.settings, [change])
        except InputError:
            continue
        return change
    return Change("", time=time)


def draw_single_losses(random, plan):
    passes = find_passes(plan.get_scheduled_plan().contacts)
    row = random.randrange(len(passes.start))
    link = passes.link.item(row)
    ends = plan.link_source.item(link), plan.link_destination.item(link)
    lost_pass = ends, passes.start.item(row)
    times = (random.randrange(1, limit) for limit in (plan.end // 4, 1000 * SECOND))
    crash = Crash(random.randrange(len(plan.nodes)), *times)
    return [Change("", lost_pass=lost_pass), Change("", crash=crash)]


def list_random_trials(seed):
    """Return a model, and trials with each kind of change, all kinds, and single losses."""
    random, base = Random(seed), generate_base(seed)
    traffic_end = min(base.plan.end - 1, max(flow.end for flow in base.plan.flows))
    time = random.randrange(max(1, min(traffic_end, 4000 * SECOND))) + 600 * SECOND
    boundaries = base.plan.contacts.start[base.plan.contacts.start > time].tolist()
    time = min(random.choice([time, time // SECOND * SECOND, *boundaries[:1]]), base.plan.end - 1)
    trials = []
    for index, kinds in enumerate([[], *([kind] for kind in KINDS), ["pass faults"], KINDS]):
        samples = [Sample(base.seed + (index != 1) * (1 + index), is_recorded=True)]
        changes = (draw_option(random, base, time, kinds),)
        trials += list_trials(base.settings, samples, changes, records_deliveries=True)
    losses = [
        Sample(base.seed, True, stress=loss) for loss in draw_single_losses(random, base.plan)
    ]
    trials += list_trials(base.settings, losses, records_deliveries=True)
    return SampleModel(base), trials


def remove_durations(result):
    return structs.replace(result, seconds=0, cpu_seconds=0, fork_time=0)


def check_latest_load(model, trial):
    """Load the timeline of `trial` into running nodes at its limit, and audit their ledgers."""
    scenario = build_trial_model(model, trial).build_scenario(trial.sample)
    old_config, new_config = (
        model.resolve_scenario(item, None) for item in (remove_change(scenario), scenario)
    )
    ledgers = run_with_load(old_config, new_config)
    if ledgers != run_in_process(new_config):
        return ["the ledgers differ after a load at the limit"]
    return audit_ledgers(new_config, ledgers).violations[:1]


def compare_trials(seed, job_counts=(1, 1)):
    """Return the counts of forked and other trials, and a line for each wrong one.

    `job_counts` are those of the trials and of their past.
    """
    try:
        model, trials = list_random_trials(seed)
    except InputError:
        return Counter(["refused scenario"]), []
    limits = ReplayLimits(job_count=job_counts[0], past_job_count=job_counts[1])
    counts, problems = Counter(), []
    with tempfile.TemporaryDirectory() as directory:
        for index, trial in enumerate(trials):
            assert identify_past(model, trial)
            forked = run_trial(model, trial, None, limits, shared_directory=Path(directory))
            fresh = run_trial(model, trial, None, ReplayLimits())
            if fresh.error.startswith("InputError") and forked.error:
                counts["refused"] += 1
                continue
            counts["forked" if forked.fork_time else "from 0"] += 1
            label = f"seed {seed}, trial {index}"
            if not fresh.digest or remove_durations(forked) != remove_durations(fresh):
                problems.append(f"{label}: {forked.error or fresh.error or 'the results differ'}")
            elif trial.plan_changes:
                problems += [f"{label}: {text}" for text in check_latest_load(model, trial)]
    return counts, problems


def _compare_with_some_shards(seed):
    return compare_trials(seed, {0: (2, 3), 1: (1, 2), 2: (3, 1)}.get(seed % 40, (1, 1)))


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("first_seed", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    totals, seeds = Counter(), range(options.first_seed, options.first_seed + options.count)
    with ProcessPoolExecutor(options.jobs) as executor:
        futures = {executor.submit(_compare_with_some_shards, seed): seed for seed in seeds}
        for future in as_completed(futures):
            counts, problems = future.result()
            totals.update(counts, wrong=len(problems))
            print(f"seed {futures[future]}: {dict(counts)}", *problems, sep="\n", flush=True)
    print(dict(totals))
    return totals["wrong"] > 0


if __name__ == "__main__":
    sys.exit(main())
