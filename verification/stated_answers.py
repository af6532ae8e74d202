"""Check what the tools state against `run`, on random combinations of a scenario's features.

python -m verification.stated_answers {changes,requests,confidence} [--first-seed 0] [--count 100]

- changes: a scenario with changes before all traffic equals one whose own files have them.
- requests: the edits that `tune` and `report` list give the stated result in the user's own files.
- confidence: the misses of independent runs do not contradict the confidence that `tune` states.

The exit code is 1 if any of that fails.
"""

import argparse
import math
import sys
import tempfile
import traceback
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from random import Random

import numpy as np

from lighttime import TuningOptions, tune_scenario
from lighttime.plan.constants import SECOND
from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings
from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import InlineExecutor, Observer, open_runner
from lighttime.replay.samples import SampleModel, list_link_names
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.replay.worker import list_trials
from lighttime.scenario.changed_files import REQUEST_NAME, list_request_lines
from lighttime.scenario.model import Scenario
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner import session
from lighttime.tuner.learning.corrections import learn_from_runs
from lighttime.tuner.learning.runs import measure_pilot_run
from lighttime.tuner.remedies import sizes
from lighttime.tuner.remedies.replay import list_candidate_changes, try_remedies
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search import validation
from verification.remedies.missions import Mission, generate_mission

BUDGET_SECONDS = 600
SIGNIFICANCE = 1e-3  # per seed, for a miss rate above the stated bound
Check = tuple[str, str]  # what was checked, and why it failed or ""


def replay_scenario(
    scenario: Scenario, settings: Settings | None = None, seed: int | None = None
) -> Outcome:
    run_config = build_run_config(scenario, settings, seed=seed, payload_mode="virtual")
    outcome = measure_replay(run_config, ReplayLimits()).outcome
    assert outcome
    return outcome


def _list_periods(plan: Plan, table: ContactTable) -> set[tuple[object, ...]]:
    """Return the maximal periods of constant values, by link name."""
    names, periods = list_link_names(plan), list[list[object]]()
    columns = table.link, table.rate, table.delay, table.loss, table.start, table.end
    for link, *values, start, end in zip(*(column.tolist() for column in columns), strict=True):
        key = [names[link], *values]
        if periods and periods[-1][:4] == key and periods[-1][-1] == start / SECOND:
            periods[-1][-1] = end / SECOND
        else:
            periods.append([*key, start / SECOND, end / SECOND])
    return set(map(tuple, periods))


def _list_conditions(scenario: Scenario) -> dict[str, set[object]]:
    run_config = build_run_config(scenario, payload_mode="virtual")
    plan = run_config.plan
    return {
        "planned contacts": {*_list_periods(plan, plan.contacts)},
        "actual contacts": {*_list_periods(plan, run_config.actual)},
        "crashes": {(item.node, item.time, item.downtime) for item in run_config.crashes},
        "settings": {repr(run_config.list_settings()[-1])},
        "products": {
            (flow.class_name, flow.priority, flow.get_time(row), flow.get_size(row))
            for flow in plan.flows
            for row in range(flow.count_submissions(plan.end))
        },
    }


def _list_fragment_sizes(scenario: Scenario) -> set[tuple[object, ...]]:
    plan = build_run_config(scenario, payload_mode="virtual").plan
    return {
        (flow.class_name, flow.source.node, flow.priority, flow.max_fragment_size)
        for flow in plan.flows
        if flow.count_submissions(plan.end)
    }


def _summarize_misses(outcome: Outcome) -> tuple[int, int, int]:
    return outcome.offered_bytes, outcome.undelivered_bytes, outcome.late_count


def check_changes(seed: int) -> Iterator[Check]:
    mission = generate_mission(seed, min_change_count=1)
    changed, own = mission.load_scenario(), mission.merge_changes().load_scenario()
    expected = _list_conditions(own)
    for name, values in _list_conditions(changed).items():
        extra, absent = values - expected[name], expected[name] - values
        yield name, f"has {extra}, lacks {absent}" * bool(extra or absent)
    # Sources keep the fragment sizes of the first plan, and segment losses go by link index.
    sizes = [_list_fragment_sizes(item) for item in (changed, own)]
    has_new_link = not np.diff(changed.list_branches()[0].contacts.offsets).all()
    if sizes[0] == sizes[1] and not (has_new_link and SampleModel(own).is_random()):
        results = [_summarize_misses(replay_scenario(item)) for item in (changed, own)]
        yield "result", f"{results[0]}, expected {results[1]}" * (results[0] != results[1])


def _replay_request(mission: Mission, lines: list[str], settings: Settings) -> Outcome:
    edited, assignments = mission.apply_request(lines)
    scenario = edited.load_scenario()
    return replay_scenario(scenario, load_settings(assignments=assignments, base=settings))


def check_advice(seed: int) -> Iterator[Check]:
    mission = generate_mission(seed)
    scenario = mission.load_scenario()
    if (outcome := replay_scenario(scenario)).is_on_time:
        return
    run_config = build_run_config(scenario, payload_mode="virtual")
    candidates = list_candidate_changes(run_config, outcome)
    report = try_remedies(run_config, candidates, BUDGET_SECONDS, 1, executor=InlineExecutor())
    yield "replays of advice", report.error
    if best := report.best:
        lines = list_request_lines(rebuild_scenario(run_config), scenario.settings, best.changes)
        result = _summarize_misses(_replay_request(mission, lines, scenario.settings))
        stated = best.offered_bytes, best.undelivered_bytes, best.late_count
        yield "advice", f"{result}, stated {stated}: {lines}" * (result != stated)


def check_remedies(
    seed: int, tune: Callable[[Scenario], TuningResult], directory: Path
) -> Iterator[Check]:
    """`tune` writes to `directory`."""
    mission = generate_mission(seed)
    scenario = mission.load_scenario()
    if replay_scenario(scenario).is_on_time:
        return
    result = tune(scenario)
    yield "trials", "one has failed" * result.is_incomplete
    for remedy in result.diagnosis.requests if result.diagnosis else ():
        lines = (directory / "remedies" / remedy.name / REQUEST_NAME).read_text().splitlines()
        outcome = _replay_request(mission, lines, result.settings)
        holds = outcome.is_complete if remedy.validation.permits_late else outcome.is_on_time
        yield remedy.name, f"misses {outcome.missed_bytes} B: {lines}" * (not holds)


def check_requests(seed: int) -> Iterator[Check]:
    """A request is checked on the scenario's own seed, so its validation needs few samples."""
    yield from check_advice(seed)
    validation.VALIDATION_SAMPLE_COUNT = sizes.VALIDATION_SAMPLE_COUNT = 4
    session.SEARCH_SAMPLE_COUNT = 3
    with tempfile.TemporaryDirectory(prefix="lighttime-") as name:
        options = TuningOptions(BUDGET_SECONDS, job_count=1, executor=InlineExecutor())
        tune = partial(tune_scenario, output_directory=name, options=options)
        yield from check_remedies(seed, tune, Path(name))


def _fit_deadlines(mission: Mission) -> Scenario | None:
    """Return `mission` with deadlines that its own seed just meets, if that delivers everything."""
    for row in mission.submissions:
        row["deadline (s)"] = mission.keys["end"]
        row["size (B)"] //= 4
    if not (outcome := replay_scenario(mission.load_scenario())).is_complete:
        return None
    deadlines = Counter[str]()
    for item in outcome.classes:
        deadlines[item.name] = max(deadlines[item.name], item.max_latency // SECOND + 20)
    for row in mission.submissions:
        row["deadline (s)"] = max(1, deadlines[row["flow"]])
    for flow in mission.keys["flows"]:
        flow["deadline"] = max(1, deadlines[flow["name"]])
    return mission.load_scenario()


def check_confidence(seed: int, sample_count: int = 60) -> Iterator[Check]:
    """Half of the seeds validate with the measurements of the scenario's own run.

    Half declare only a negligible risk of lost passes, which must not hide any other.
    """
    mission, random = generate_mission(seed), Random(f"confidence {seed}")
    if random.random() < 0.5:
        rules = mission.keys["error_model"].get("links", [])
        mission.keys["error_model"] = {"lost": 0.0001, "links": rules}
    if not (scenario := _fit_deadlines(mission)):
        return
    runs = [measure_pilot_run(scenario)] * (random.random() < 0.5)
    model, findings = learn_from_runs(scenario, runs)
    if runs and not scenario.actual:
        yield "contradictions of its own run", "; ".join(findings.contradictions)
    samples = model.draw_validation_samples(0, "validation", sample_count)
    with open_runner(model, None, Observer(), 1, executor=InlineExecutor()) as runner:
        result = validation.validate_trials(runner, "", list_trials(scenario.settings, samples))
    yield "trials", runner.last_error
    run_count = sample_count if len(samples) > 1 else 2
    seeds = range(seed + 1, seed + 1 + run_count)
    miss_count = sum(not replay_scenario(scenario, seed=item).is_on_time for item in seeds)
    rate = result.failure_rate_bound if len(samples) > 1 else len(result.failed_samples)
    probability = sum(
        math.comb(run_count, count) * rate**count * (1 - rate) ** (run_count - count)
        for count in range(miss_count, run_count + 1)
    )
    text = f"{miss_count} of {run_count} runs miss, but {result.describe_evidence()}"
    yield "confidence" + " with misses" * bool(miss_count), text * (probability < SIGNIFICANCE)


PROPERTIES = {"changes": check_changes, "requests": check_requests, "confidence": check_confidence}


def _list_checks(name: str, seed: int) -> list[Check]:
    try:
        return [*PROPERTIES[name](seed)]
    except Exception:
        return [("exception", traceback.format_exc(limit=-4))]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("property", choices=PROPERTIES)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    totals, failure_count = Counter[str](), 0
    with ProcessPoolExecutor(options.jobs) as pool:
        results = pool.map(partial(_list_checks, options.property), seeds)
        for seed, checks in zip(seeds, results, strict=True):
            totals.update(name for name, _ in checks)
            for name, failure in (check for check in checks if check[1]):
                failure_count += 1
                print(f"seed {seed}: FAILED: {name}: {failure}", flush=True)
    for name, count in totals.items():
        print(f"{name}: {count}")
    print(f"{failure_count} checks failed on {len(seeds)} missions")
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
