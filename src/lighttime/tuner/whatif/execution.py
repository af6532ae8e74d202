"""Replays each option on the same samples, and ranks the options."""

import os
from collections.abc import Sequence
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from itertools import count, repeat
from pathlib import Path
from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.change_text import describe_change
from lighttime.analysis.formatting import format_time
from lighttime.cluster.manifest import RunError
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.memory import get_available_bytes
from lighttime.plan.units import describe_size, format_count
from lighttime.replay.log import lock_output_directory
from lighttime.replay.paired import (
    Measures,
    compute_pair_level,
    rank_candidates,
    summarize_difference,
)
from lighttime.replay.runner import Observer, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.selection import SIGNIFICANCE_LEVEL
from lighttime.replay.simulation import TrialResult
from lighttime.scenario.branch_input import (
    list_sample_seeds,
    parse_branch_time,
)
from lighttime.scenario.branch_samples import describe_actual_contacts
from lighttime.scenario.branches import get_base_scenario
from lighttime.scenario.change_types import Change
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.changes import change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.products import list_priority_changes, split_flows
from lighttime.scenario.unavailable_time import get_present
from lighttime.tuner.learning.estimators import estimate_probability
from lighttime.tuner.scenario_source import load_scenario_or_run
from lighttime.tuner.trials.remote import bind_hosts
from lighttime.tuner.whatif.options_file import OptionsSource, read_options
from lighttime.tuner.whatif.output import (
    OUTPUT_NAMES,
    SUMMARY_NAME,
    check_option_names,
    write_outputs,
)
from lighttime.tuner.whatif.page import build_page
from lighttime.tuner.whatif.periods import Periods, list_periods
from lighttime.tuner.whatif.present import resolve_present
from lighttime.tuner.whatif.products import OptionProducts, ProductTable
from lighttime.tuner.whatif.result import (
    OptionResult,
    SampleResult,
    WhatIfOptions,
    WhatIfResult,
    WhatIfSummary,
)

MAX_DELIVERY_COUNT: Final = 10**9  # products times samples in memory at once; each takes 9 B
# The least bytes per product: in any case, for each option's results, and for each sample.
_PRODUCT_MEMORY: Final = 110
_OPTION_PRODUCT_MEMORY: Final = 80
_DELIVERY_MEMORY: Final = 8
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


def _evaluate_options(
    scenario: Scenario,
    products: ProductTable,
    periods: Periods,
    changes: list[Change],
    seeds: list[int],
    trials: list[list[TrialResult]],
) -> list[_Evaluation]:
    """NumPy and zlib release the GIL, so threads take the samples, and the options that fit."""
    base_rules = scenario.branch.change.products if scenario.branch else ()

    def evaluate_option(change: Change, results: list[TrialResult]) -> _Evaluation:
        name, time = change.description, change.time or 0
        arguments = products.plan.flows, (*base_rules, *change.products), time
        parts, priority_changes = split_flows(*arguments), list_priority_changes(*arguments)
        option = OptionProducts(products, parts, priority_changes, periods, len(seeds))
        samples = [*sample_pool.map(option.add_sample, count(), seeds, results, repeat(time))]
        return _Evaluation(
            change, samples, option.tabulate_products(name), option.tabulate_volumes(name)
        )

    core_count = len(os.sched_getaffinity(0))
    option_count = min(core_count, MAX_DELIVERY_COUNT // (len(products.sizes) * len(seeds)))
    with ThreadPoolExecutor(core_count) as sample_pool, ThreadPoolExecutor(option_count) as pool:
        return [*pool.map(evaluate_option, changes, trials)]


def _rank_options(
    scenario: Scenario, evaluations: list[_Evaluation], is_random: bool
) -> list[tuple[OptionResult, _Evaluation]]:
    measures = [
        Measures(item.get_values("cost"), item.get_values("mean_latency_s")) for item in evaluations
    ]
    ranks = rank_candidates(measures, is_random)
    # The samples select the first option, so both orders of each pair count, with two tails each.
    tail = compute_pair_level(len(measures)) / 4
    first, ranked = evaluations[next(iter(ranks))], []
    for index, (rank, winner_index, measure) in ranks.items():
        item = evaluations[index]
        dropped = item.products.filter("dropped")
        is_at_risk = ~pl.col("dropped") & (pl.col("on_time_probability") < 1)
        differences = [
            summarize_difference(item.get_values(name), first.get_values(name))
            for name in _DIFFERENCE_FIELDS
        ]
        probability = estimate_probability(differences[0].higher_count, len(item.samples), tail)
        option = OptionResult(
            name=item.change.description,
            rank=rank,
            ranks_below=None
            if winner_index is None
            else evaluations[winner_index].change.description,
            decided_by=measure or None,
            changes=describe_change(scenario.plan, item.change),
            dropped_count=len(dropped),
            dropped_bytes=int(dropped["size"].sum()),
            at_risk_count=item.products.select(is_at_risk.sum()).item(),
            cost_difference=differences[0],
            missed_count_difference=differences[1],
            latency_difference_s=differences[2],
            higher_cost_probability=probability if is_random and item is not first else None,
            samples=item.samples,
        )
        ranked.append((option, item))
    return ranked


def has_random_replays(scenario: Scenario, changes: Sequence[Change]) -> bool:
    """Return whether the seed can change a replay of any option."""
    is_lossy = any(item.loss for change in changes for item in change.new_contacts)
    is_lossy |= any(fault.loss for change in changes for fault in change.faults)
    loss_models = {change_settings(scenario.settings, [change]).loss_model for change in changes}
    return is_lossy or SampleModel(scenario).is_random() or loss_models != {"poisson"}


def list_products(
    scenario: Scenario, seed_count: int, changes: Sequence[Change] = ()
) -> ProductTable:
    """Return the products under the flow names that the options' written files give them."""
    plan = get_base_scenario(scenario).plan
    product_count = sum(flow.count_submissions(plan.end) for flow in plan.flows)
    if not product_count:
        raise InputError(f"{scenario.name}: no flow submits anything, so no option can differ")
    if product_count * seed_count > MAX_DELIVERY_COUNT:
        raise InputError(
            f"--seeds {seed_count}: {format_count(product_count, 'product')} permit at most "
            f"{MAX_DELIVERY_COUNT // product_count:,} samples"
        )
    size = product_count * (_PRODUCT_MEMORY + _OPTION_PRODUCT_MEMORY * max(1, len(changes)))
    size += product_count * seed_count * _DELIVERY_MEMORY
    if size > (available_size := get_available_bytes()):
        raise InputError(
            f"{scenario.name}: comparing {format_count(product_count, 'product')} needs at least "
            f"{describe_size(size)} of memory, and {describe_size(available_size)} is available; "
            "use fewer options or --seeds, or flows of fewer and larger submissions"
        )
    written = load_changed_scenario(get_base_scenario(scenario), scenario.settings, [])
    rules = scenario.branch.change.products if scenario.branch else ()
    options = (change.products for change in changes)
    products = ProductTable(written.plan, rules, options, get_present(scenario))
    if not products.is_counted.any():
        raise InputError(f"{scenario.name}: it drops every product, so no option can differ")
    return products


def summarize_trials(
    scenario: Scenario,
    products: ProductTable,
    periods: Periods,
    changes: list[Change],
    seeds: list[int],
    trials: list[list[TrialResult]],
    warnings: list[str],
    directory: Path,
    replay_count: int,
) -> WhatIfResult:
    """Rank the options `changes` by their `trials` on `seeds`, which recorded deliveries."""
    for change, results in zip(changes, trials, strict=True):
        if errors := [result.error for result in results if not result.outcome]:
            reason = errors[0].strip().rpartition("\n")[2]
            raise RunError(f"a replay of the option {change.description!r} failed: {reason}")
    is_random = has_random_replays(scenario, changes)
    evaluations = _evaluate_options(scenario, products, periods, changes, seeds, trials)
    ranked = _rank_options(scenario, evaluations, is_random)
    summary = WhatIfSummary(
        scenario=scenario.name,
        at_s=(changes[0].time or 0) / SECOND,
        past_seed=scenario.branch.past_seed if scenario.branch else scenario.seed,
        is_random=is_random,
        confidence=1 - SIGNIFICANCE_LEVEL,
        product_count=int(products.is_counted.sum()),
        offered_bytes=int(products.sizes[products.is_counted].sum()),
        options=[option for option, _ in ranked],
        warnings=warnings,
    )
    return WhatIfResult(
        summary,
        pl.concat(item.products for _, item in ranked),
        pl.concat(item.volumes for _, item in ranked),
        directory,
        replay_count,
    )


def compare_options(
    scenario: Scenario | Path | str,
    options: OptionsSource,
    output_directory: Path | str,
    parameters: WhatIfOptions | None = None,
    observer: Observer | None = None,
) -> WhatIfResult:
    """Do what `lighttime whatif` does. `options` is a file, or a mapping for each option."""
    parameters, observer = parameters or WhatIfOptions(), observer or Observer()
    at = resolve_present(scenario, parameters.at)
    if not isinstance(scenario, Scenario):
        scenario = load_scenario_or_run(scenario)
    time = parse_branch_time(scenario, at)
    periods = list_periods(scenario.plan, parameters.period)
    changes, warnings = read_options(options, scenario, time)
    products = list_products(scenario, parameters.seed_count, changes)
    warnings = scenario.warnings + describe_actual_contacts(scenario, time) + warnings
    warnings += products.describe_uncounted()
    for warning in warnings:
        observer.show_message(f"warning: {warning}")
    observer.show_message(f"The options hold from {format_time(scenario.plan, time)}")
    seeds = list_sample_seeds(scenario, parameters.seed_count)
    workers = parameters.job_count, bind_hosts(parameters.hosts_path), parameters.executor
    directory = Path(output_directory)
    check_option_names(scenario, directory, (change.description for change in changes))
    with lock_output_directory(directory, "whatif", OUTPUT_NAMES):
        with open_runner(SampleModel(scenario), directory, observer, *workers) as runner:
            trials = runner.replay_changes(
                f"Replaying {format_count(len(changes), 'option')} on "
                f"{format_count(len(seeds), 'sample')}",
                [[change] for change in changes],
                [Sample(seed, is_recorded=True) for seed in seeds],
                records_deliveries=True,
            )
        result = summarize_trials(
            *(scenario, products, periods, changes, seeds, trials),
            *(warnings, directory, runner.replay_count),
        )
        page = partial(build_page, result, get_base_scenario(scenario).plan, periods.unit)
        write_outputs(result, scenario, changes, page, SUMMARY_NAME, result.summary)
    return result
