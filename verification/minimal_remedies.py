"""Apply the remedies of `tune` and the advice of `report` to the files of random plans.

python -m verification.minimal_remedies [--first-seed 0] [--count 100] [--jobs 4]

Each remedy must give its stated result after the edits of its `request.txt`. If it is called
minimal, it must do worse without any one pass, deferral or setting. No deferral may name a flow
that missed. The exit code is 1 if any of that fails.
"""

import argparse
import sys
import tempfile
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from lighttime import TuningOptions, tune_scenario
from lighttime.plan.settings_file import load_settings
from lighttime.replay.outcome import Outcome
from lighttime.replay.ranking import Comparison
from lighttime.replay.runner import InlineExecutor
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.changed_files import REQUEST_NAME, list_request_lines
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.remedies.reduction import list_parts
from lighttime.tuner.remedies.replay import list_candidate_changes, rebuild_scenario, try_remedies
from lighttime.tuner.remedies.sizes import Remedy
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search.combinations import Combination
from verification.remedies.plans import PlanFiles, generate_plan

BUDGET_SECONDS = 600
COMPARED_SAMPLE_COUNT = 3  # of a remedy's validation


@dataclass
class PlanCheck:
    files: PlanFiles
    directory: Path
    counts: Counter[str] = field(default_factory=Counter)
    failures: list[str] = field(default_factory=list)

    def replay_request(
        self, lines: list[str], settings_path: Path | None = None, seed: int | None = None
    ) -> Outcome:
        files, assignments = self.files.apply_request(lines)
        scenario = load_scenario(files.write_files(self.directory / "edited"))
        settings = load_settings(settings_path, assignments, base=scenario.settings)
        run_config = build_run_config(scenario, settings, seed=seed, payload_mode="virtual")
        outcome = measure_replay(run_config, ReplayLimits()).outcome
        assert outcome
        return outcome

    def record_check(self, name: str, has_passed: bool, lines: list[str]) -> None:
        self.counts[name] += 1
        self.failures += [f"{name}: {lines}"] * (not has_passed)

    def check_advice(self) -> None:
        scenario = load_scenario(self.files.write_files(self.directory / "original"))
        run_config = build_run_config(scenario, payload_mode="virtual")
        candidates = list_candidate_changes(run_config, self.replay_request([]))
        report = try_remedies(run_config, candidates, BUDGET_SECONDS, 1, executor=InlineExecutor())
        self.counts["reports without advice"] += not report.best
        for best in filter(None, [report.best, report.best_settings]):
            lines = list_request_lines(
                rebuild_scenario(run_config), scenario.settings, best.changes
            )
            outcome = self.replay_request(lines)
            stated = best.undelivered_bytes, best.late_count
            is_equal = (outcome.undelivered_bytes, outcome.late_count) == stated
            self.record_check("advice holds", is_equal, lines)
            for rest in _drop_parts(lines, best.changes) if report.is_minimal else ():
                effect = Comparison([outcome], [self.replay_request(rest)])
                self.record_check("part of advice is needed", effect.delivers_less, rest)

    def _check_remedy(self, remedy: Remedy, output_directory: Path) -> None:
        path = output_directory / "remedies" / remedy.name / REQUEST_NAME
        lines, settings_path = path.read_text().splitlines(), output_directory / "settings.toml"

        def meets_delivery_target(request: list[str], seed: int | None) -> bool:
            outcome = self.replay_request(request, settings_path, seed)
            permits_late = any(".lifetime=" in line for line in request)
            permits_late &= remedy.validation.permits_late
            return outcome.is_complete if permits_late else outcome.is_on_time

        self.counts["verified remedies"] += remedy.validation.has_passed
        self.record_check("remedy holds", meets_delivery_target(lines, None), lines)
        samples = remedy.validation.samples[:COMPARED_SAMPLE_COUNT]
        for sample, stated in zip(samples, remedy.validation.outcomes, strict=False):
            outcome = self.replay_request(lines, settings_path, sample.seed)
            self.record_check("sample agrees", outcome.missed_bytes == stated.missed_bytes, lines)
        seeds = [None, *(sample.seed for sample in remedy.samples)]
        for rest in _drop_parts(lines, remedy.changes) if remedy.is_minimal else ():
            is_needed = not all(meets_delivery_target(rest, seed) for seed in seeds)
            self.record_check("part of remedy is needed", is_needed, rest)
        if remedy.name == "deferred-products" and remedy.is_fitted_to_required:
            before = self.replay_request([], settings_path)
            missed_flows = {item.flow for item in before.missed_ranges}
            (change,) = remedy.changes
            flows = {index for index, _ in (*change.kept_counts, *change.deferred_rows)}
            self.record_check("deferral spares missed flows", not flows & missed_flows, lines)

    def check_remedies(self, tune: Callable[[Path], TuningResult], output_directory: Path) -> None:
        """`tune` writes to `output_directory`."""
        diagnosis = tune(self.files.write_files(self.directory / "original")).diagnosis
        self.counts["tunings without a remedy"] += bool(diagnosis and not diagnosis.requests)
        for remedy in diagnosis.requests if diagnosis else ():
            self._check_remedy(remedy, output_directory)


def _drop_parts(lines: list[str], changes: Combination) -> Iterator[list[str]]:
    """Yield `lines` without each part of `changes`."""
    for _, part in list_parts(changes):
        yield [line for line in lines if line not in (*part.details, *part.assignments)]


def check_seed(seed: int) -> tuple[Counter[str], list[str]]:
    with tempfile.TemporaryDirectory(prefix="lighttime-") as name:
        check, output_directory = PlanCheck(generate_plan(seed), Path(name)), Path(name, "tuned")
        if not check.replay_request([]).is_on_time:
            check.counts["plans that miss data"] += 1
            check.check_advice()
            options = TuningOptions(BUDGET_SECONDS, job_count=1, executor=InlineExecutor())
            check.check_remedies(
                lambda path: tune_scenario(path, output_directory, options), output_directory
            )
    return check.counts, check.failures


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=100)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    totals, failure_count = Counter[str](), 0
    with ProcessPoolExecutor(options.jobs) as pool:
        for seed, (counts, failures) in zip(seeds, pool.map(check_seed, seeds), strict=True):
            totals += counts
            failure_count += len(failures)
            for failure in failures:
                print(f"seed {seed}: FAILED: {failure}", flush=True)
    for name, count in totals.items():
        print(f"{name}: {count}")
    print(f"{failure_count} checks failed on {len(seeds)} plans")
    sys.exit(bool(failure_count))


if __name__ == "__main__":
    main()
