"""Replays each option on the same samples, and ranks the options."""

from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import Final

import numpy as np
import polars as pl

from lighttime.cluster.manifest import RunError
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import format_count
from lighttime.replay.log import claim_directory
from lighttime.replay.paired import (
    Difference,
    Measures,
    compute_pair_level,
    estimate_difference,
    rank_candidates,
)
from lighttime.replay.runner import Observer, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.simulation import TrialResult
from lighttime.scenario.branch_input import (
    list_sample_seeds,
    load_scenario_or_run,
    parse_branch_time,
)
from lighttime.scenario.branches import get_base_scenario
from lighttime.scenario.change_types import Change
from lighttime.scenario.changed_files import format_changed_scenario, load_changed_scenario
from lighttime.scenario.changes import change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.products import split_flows
from lighttime.tuner.trials.remote import bind_hosts
from lighttime.tuner.whatif.options_file import OptionsSource, read_options
from lighttime.tuner.whatif.output import OUTPUT_NAMES, write_outputs
from lighttime.tuner.whatif.periods import Periods, list_periods
from lighttime.tuner.whatif.products import LOW_QUANTILE, ProductResults, ProductTable
from lighttime.tuner.whatif.result import (
    OptionResult,
    SampleResult,
    WhatIfOptions,
    WhatIfResult,
    WhatIfSummary,
)
from lighttime.tuner.whatif.text import describe_change

MAX_DELIVERY_COUNT: Final = 10**9  # products times samples, per option; each takes about 30 B
_DIFFERENCE_FIELDS: Final = ("cost", "missed_count", "mean_latency_s")


@dataclass(frozen=True)
class _Evaluation:
    """What remains of an option's samples."""

    change: Change
    samples: list[SampleResult]
    products: pl.DataFrame
    volumes: pl.DataFrame

    def get_values(self, name: str) -> np.ndarray:
        return np.array([getattr(sample, name) for sample in self.samples], np.float64)


def _tabulate_volumes(name: str, results: ProductResults, periods: Periods) -> pl.DataFrame:
    volumes = results.sum_volumes(periods.bounds)
    low, high = np.quantile(volumes, [LOW_QUANTILE, 1 - LOW_QUANTILE], 0, method="inverted_cdf")
    columns = {"mean_bytes": volumes.mean(axis=0), "p5_bytes": low, "p95_bytes": high}
    return pl.DataFrame({"option": name, "period": periods.labels, **columns})


def _evaluate_option(
    scenario: Scenario,
    products: ProductTable,
    periods: Periods,
    change: Change,
    trials: dict[int, TrialResult],
) -> _Evaluation:
    time = change.time or 0
    rules = (*(scenario.branch.change.products if scenario.branch else ()), *change.products)
    results = ProductResults.collect_samples(
        products,
        split_flows(products.plan.flows, rules, time),
        [trial.deliveries for trial in trials.values() if trial.deliveries],
    )
    is_missed = ~results.is_on_time
    columns = (
        results.compute_costs([trial.outcome for trial in trials.values() if trial.outcome]),
        is_missed.sum(axis=1),
        is_missed @ products.sizes,
        (is_missed & results.is_delivered).sum(axis=1),
        (~results.is_delivered & (results.priorities >= 0)).sum(axis=1),
        results.compute_mean_latencies(time),
    )
    samples = [
        SampleResult(seed, trial.digest, *values)
        for (seed, trial), *values in zip(
            trials.items(), *(column.tolist() for column in columns), strict=True
        )
    ]
    name = change.description
    volumes = _tabulate_volumes(name, results, periods)
    return _Evaluation(change, samples, results.build_frame(name), volumes)


def _rank_options(
    scenario: Scenario, evaluations: list[_Evaluation], is_random: bool
) -> list[tuple[OptionResult, _Evaluation]]:
    measures = [
        Measures(item.get_values("cost"), item.get_values("mean_latency_s")) for item in evaluations
    ]
    ranks, level = rank_candidates(measures, is_random), compute_pair_level(len(measures))
    first, ranked = evaluations[next(iter(ranks))], []
    for index, (rank, winner_index, measure) in ranks.items():
        item = evaluations[index]
        dropped = item.products.filter("dropped")
        is_at_risk = ~pl.col("dropped") & (pl.col("on_time_probability") < 1)
        differences: list[Difference] = [
            estimate_difference(item.get_values(name) - first.get_values(name), is_random, level)
            for name in _DIFFERENCE_FIELDS
        ]
        option = OptionResult(
            name=item.change.description,
            rank=rank,
            ranks_below=None
            if winner_index is None
            else evaluations[winner_index].change.description,
            decided_by=measure or None,
            changes=describe_change(scenario, item.change),
            dropped_count=len(dropped),
            dropped_bytes=int(dropped["size"].sum()),
            at_risk_count=item.products.select(is_at_risk.sum()).item(),
            cost_difference=differences[0],
            missed_count_difference=differences[1],
            latency_difference_s=differences[2],
            samples=item.samples,
        )
        ranked.append((option, item))
    return ranked


def _is_random(scenario: Scenario, changes: Sequence[Change]) -> bool:
    """Return whether the seed can change a replay of any option."""
    is_lossy = any(item.loss for change in changes for item in change.new_contacts)
    is_lossy |= any(fault.loss for change in changes for fault in change.faults)
    loss_models = {change_settings(scenario.settings, [change]).loss_model for change in changes}
    return is_lossy or SampleModel(scenario).is_random() or loss_models != {"poisson"}


def _list_products(scenario: Scenario, seed_count: int) -> ProductTable:
    """Return the products under the flow names that the options' written files give them."""
    plan = get_base_scenario(scenario).plan
    count = sum(flow.count_submissions(plan.end) for flow in plan.flows)
    if not count:
        raise InputError(f"{scenario.name}: no flow submits anything, so no option can differ")
    if count * seed_count > MAX_DELIVERY_COUNT:
        raise InputError(
            f"--seeds {seed_count}: {format_count(count, 'product')} permit at most "
            f"{MAX_DELIVERY_COUNT // count:,} samples"
        )
    written = load_changed_scenario(get_base_scenario(scenario), scenario.settings, [])
    return ProductTable(written.plan)


def compare_options(
    scenario: Scenario | Path | str,
    options: OptionsSource,
    output_directory: Path | str,
    parameters: WhatIfOptions | None = None,
    observer: Observer | None = None,
) -> WhatIfResult:
    """Do what `lighttime whatif` does. `options` is a file, or a mapping of keys for each option.

    Trials run in new processes, so a calling script needs an `if __name__ == "__main__"` guard.
    """
    parameters, observer = parameters or WhatIfOptions(), observer or Observer()
    if not isinstance(scenario, Scenario):
        scenario = load_scenario_or_run(scenario)
    time = parse_branch_time(scenario, parameters.at)
    periods = list_periods(scenario.plan, parameters.period)
    changes, warnings = read_options(options, scenario, time)
    for warning in (warnings := scenario.warnings + warnings):
        observer.show_message(f"warning: {warning}")
    products = _list_products(scenario, parameters.seed_count)
    seeds = list_sample_seeds(scenario, parameters.seed_count)
    workers = parameters.job_count, bind_hosts(parameters.hosts_path), parameters.executor
    directory = Path(output_directory)
    with claim_directory(directory, "whatif", OUTPUT_NAMES):
        with open_runner(SampleModel(scenario), directory, observer, *workers) as runner:
            trials = runner.replay_changes(
                f"Replaying {format_count(len(changes), 'option')} on "
                f"{format_count(len(seeds), 'sample')}",
                [[change] for change in changes],
                [Sample(seed, is_recorded=True) for seed in seeds],
                records_deliveries=True,
            )
        for change, results in zip(changes, trials, strict=True):
            if errors := [result.error for result in results if not result.outcome]:
                reason = errors[0].strip().rpartition("\n")[2]
                raise RunError(f"a replay of the option {change.description!r} failed: {reason}")
        is_random = _is_random(scenario, changes)
        evaluations = [
            _evaluate_option(
                scenario, products, periods, change, dict(zip(seeds, row, strict=True))
            )
            for change, row in zip(changes, trials, strict=True)
        ]
        ranked = _rank_options(scenario, evaluations, is_random)
        summary = WhatIfSummary(
            scenario=scenario.name,
            at_s=time / SECOND,
            past_seed=scenario.branch.past_seed if scenario.branch else scenario.seed,
            is_random=is_random,
            confidence=1 - compute_pair_level(len(changes)),
            product_count=len(products.sizes),
            offered_bytes=int(products.sizes.sum()),
            options=[option for option, _ in ranked],
            warnings=warnings,
        )
        result = WhatIfResult(
            summary,
            pl.concat(item.products for _, item in ranked),
            pl.concat(item.volumes for _, item in ranked),
            directory,
            runner.replay_count,
        )
        option_files = {
            change.description: format_changed_scenario(
                scenario,
                change_settings(scenario.settings, [change]),
                [change],
                "An option of `lighttime whatif`. Its change is under [branch].",
            )
            for change in changes
        }
        write_outputs(result, scenario.plan, periods.unit, option_files)
    return result
