"""The entry point of `lighttime sweep`."""

import math
from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import product
from pathlib import Path
from typing import Final

from lighttime.plan.errors import InputError
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import describe_unused_patterns, load_settings
from lighttime.plan.submissions import scale_traffic
from lighttime.replay.bracket import Bracket
from lighttime.replay.log import check_scenario_path, lock_output_directory
from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import Observer, TrialRunner, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.selection import is_seed_dependent
from lighttime.replay.worker import list_trials
from lighttime.scenario.changed_files import format_changed_scenario
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.model import MAX_SEED, Scenario
from lighttime.scenario.resolve import build_run_config, resolve_contacts
from lighttime.scenario.traffic_limit import may_exceed_traffic_limit
from lighttime.tuner.remedies.later_settings import describe_overrides
from lighttime.tuner.scenario_source import is_run_directory, load_scenario_or_run
from lighttime.tuner.sweep.minimum import MinimumSearch, find_minimums, list_unseen_samples
from lighttime.tuner.sweep.output import OUTPUT_NAMES, SCENARIOS_NAME, build_frame, write_outputs
from lighttime.tuner.sweep.quantities import STEPS_PER_DOUBLING, Quantity, parse_quantity
from lighttime.tuner.sweep.result import Margin, Minimum, SweepOptions, SweepResult, Variant
from lighttime.tuner.trials.remote import bind_hosts
from lighttime.tuner.tuning import prepare_scenario

MAX_TRIAL_COUNT: Final = 100_000
_UNIT_STEP: Final = 6 * STEPS_PER_DOUBLING
MARGIN_LOADS: Final = [  # 1/64 to 4,096
    float(f"{2 ** (step / STEPS_PER_DOUBLING):.4g}")
    for step in range(-_UNIT_STEP, 2 * _UNIT_STEP + 1)
]

Point = tuple[Variant, float]  # with a load


def _check_load(scenario: Scenario, settings: Settings, load: float) -> None:
    """Raise the `InputError` with which `run` would refuse `settings` and `load`, if any."""
    if may_exceed_traffic_limit(scale_traffic(scenario.plan, load)):
        build_run_config(scenario, settings, load=load)


@dataclass
class _Grid:
    scenario: Scenario
    runner: TrialRunner
    variants: dict[Variant, Settings]
    samples: list[Sample]
    outcomes: dict[Point, dict[int, Outcome]] = field(default_factory=dict)  # by seed

    def replay_points(self, label: str, points: Iterable[Point]) -> None:
        pending = [point for point in dict.fromkeys(points) if point not in self.outcomes]
        trials = [
            trial
            for variant, load in pending
            for trial in list_trials(self.variants[variant], self.samples, (Change("", load=load),))
        ]
        outcomes = iter(self.runner.run_trials(label, trials))
        for point in pending:
            self.outcomes[point] = {
                sample.seed: outcome for sample in self.samples if (outcome := next(outcomes))
            }

    def _is_within_limits(self, variant: Variant, step: int) -> bool:
        try:
            _check_load(self.scenario, self.variants[variant], MARGIN_LOADS[step])
        except InputError:
            return False
        return True

    def find_margins(self) -> list[Margin]:
        """Probe one load per variant and round, so that no margin depends on the worker count."""
        brackets = {
            variant: Bracket(len(MARGIN_LOADS), _UNIT_STEP, STEPS_PER_DOUBLING)
            for variant in self.variants
        }
        batch = [(variant, _UNIT_STEP) for variant in brackets]
        while batch:
            points = [(variant, MARGIN_LOADS[step]) for variant, step in batch]
            self.replay_points("Finding the margin", points)
            open_variants = {}
            for (variant, step), point in zip(batch, points, strict=True):
                has_miss = not all(item.is_on_time for item in self.outcomes[point].values())
                if has_miss or len(self.outcomes[point]) == len(self.samples):
                    brackets[variant].results[step] = has_miss
                    open_variants[variant] = brackets[variant].list_next_steps(1)
            batch = [(variant, step) for variant, steps in open_variants.items() for step in steps]
            batch = [item for item in batch if self._is_within_limits(*item)]
        loads = dict(enumerate(MARGIN_LOADS))
        return [
            Margin(variant, loads.get(bracket.lower_step), loads.get(bracket.upper_step))
            for variant, bracket in brackets.items()
        ]

    def find_minimums(
        self, quantity: Quantity, loads: list[float], uses_seed: bool, needs_files: bool
    ) -> tuple[list[Minimum], dict[str, str]]:
        """Return the minimum for each variant and load, and the files of their scenarios.

        A rate has no option of `run`, so it always gets files.
        """
        samples = self.samples if uses_seed else self.samples[:1]
        searches = [
            MinimumSearch(
                self.runner,
                quantity,
                variant,
                settings,
                load,
                samples,
                [*self.outcomes[variant, load].values()],
            )
            for (variant, settings), load in product(self.variants.items(), dict.fromkeys(loads))
        ]
        minimums = find_minimums(self.runner, searches, list_unseen_samples(samples) * uses_seed)
        files: dict[str, str] = {}
        for index, (search, minimum) in enumerate(zip(searches, minimums, strict=True)):
            if minimum.value and (needs_files or not minimum.assignments):
                name = f"{SCENARIOS_NAME}/{index + 1}"
                minimums[index] = replace(minimum, scenario_name=name)
                changes = search.list_changes(minimum.value)
                header = (
                    f"The scenario with {quantity.key} = {quantity.format_value(minimum.value)}."
                )
                settings = change_settings(search.settings, changes)
                texts = format_changed_scenario(self.scenario, settings, changes, header)
                files |= {f"{name}/{file_name}": text for file_name, text in texts.items()}
        return minimums, files


def _list_variants(scenario: Scenario, options: SweepOptions) -> dict[Variant, Settings]:
    axes = [[(key, str(value)) for value in values] for key, values in options.variations.items()]
    trial_count = math.prod(map(len, axes)) * len(options.loads) * options.seed_count
    if trial_count > MAX_TRIAL_COUNT:
        raise InputError(f"the sweep has {trial_count:,} replays; the limit is {MAX_TRIAL_COUNT:,}")
    try:
        return {
            variant: load_settings(
                assignments=map("=".join, variant), base=scenario.settings, plan=scenario.plan
            )
            for variant in product(*axes)
        }
    except InputError as error:
        raise InputError(
            *(text.replace("--set", "--vary", 1) for text in error.problems)
        ) from error


def sweep_scenario(
    scenario: Scenario | Path | str,
    output_directory: Path | str,
    options: SweepOptions | None = None,
    observer: Observer | None = None,
    *,
    run_options: Sequence[str] | None = (),
) -> SweepResult:
    """Replay every combination of seed, settings and load, and write the results.

    With `run_options`, `lighttime run` makes `scenario` of the user's files. None means that no
    options do, so that each minimum is written as a scenario.
    """
    options, directory = options or SweepOptions(), Path(output_directory)
    if not isinstance(scenario, Scenario):
        run_options = None if is_run_directory(scenario) else run_options
        scenario = load_scenario_or_run(scenario)
    scenario = prepare_scenario(scenario, options.duration, "sweep")
    variants, loads = _list_variants(scenario, options), list(map(float, options.loads))
    key = options.minimum_key
    quantity = None if key is None else parse_quantity(key, scenario)
    observer = observer or Observer()
    old_warnings = describe_unused_patterns(scenario.settings, scenario.plan)
    for warning in describe_unused_patterns(next(iter(variants.values())), scenario.plan):
        if warning not in old_warnings:
            observer.show_message(f"warning: {warning}")
    for warning in describe_overrides(scenario) if len(variants) > 1 else ():
        observer.show_message(f"warning: {warning}")
    for settings, load in product(variants.values(), loads):
        _check_load(scenario, settings, load)
    for settings in variants.values() if scenario.backlog_lines else ():
        build_run_config(scenario, settings)  # refuses a storage budget below the backlog
    seeds = range(scenario.seed, scenario.seed + options.seed_count)
    samples = [Sample(seed & MAX_SEED, is_recorded=True) for seed in seeds]
    actual = resolve_contacts(scenario, scenario.seed)[1]
    uses_seed = is_seed_dependent(scenario.error_model, actual, variants.values())
    workers = options.job_count, bind_hosts(options.hosts_path), options.executor
    check_scenario_path(scenario, directory, OUTPUT_NAMES)
    with lock_output_directory(directory, "sweep", OUTPUT_NAMES):
        with open_runner(SampleModel(scenario), directory, observer, *workers) as runner:
            grid = _Grid(scenario, runner, variants, samples)
            grid.replay_points("Replaying", product(variants, loads))
            margins = grid.find_margins() if options.finds_margin else []
            minimums, files = (
                grid.find_minimums(quantity, loads, uses_seed, run_options is None)
                if quantity
                else ([], {})
            )
        ranks = {variant: rank for rank, variant in enumerate(variants)}
        points = sorted(grid.outcomes, key=lambda point: (ranks[point[0]], point[1]))
        finished = {point: grid.outcomes[point] for point in points if grid.outcomes[point]}
        outcomes = {point: list(by_seed.values()) for point, by_seed in finished.items()}
        counts = runner.error_count, runner.replay_count
        names = [node.name for node in scenario.plan.nodes]
        duration = None if options.duration is None else str(options.duration)
        result = SweepResult(
            *(build_frame(finished), margins, outcomes, *counts, uses_seed, minimums, names),
            duration=duration,
            run_options=[*(run_options or ()), *(["--duration", duration] if duration else [])],
        )
        write_outputs(directory, scenario.name, result, files)
    return result
