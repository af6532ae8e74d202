"""The tables of the tuning report."""

import math
from collections import defaultdict
from statistics import fmean

import numpy as np

from lighttime.analysis.formatting import format_percent, join_names
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.plan.constants import PRIORITY_NAMES, UNLIMITED
from lighttime.plan.model import Plan
from lighttime.plan.name_classes import classify_names
from lighttime.plan.settings_file import split_assignment
from lighttime.plan.units import describe_duration, describe_size
from lighttime.replay.outcome import Outcome
from lighttime.scenario.resolve import resolve_plan
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search.keys import list_effective_values


def describe_latency(latencies: list[int]) -> str:
    """Return the mean of `latencies`, in which 0 stands for no delivery."""
    return describe_duration(fmean(filter(None, latencies))) if any(latencies) else NO_VALUE


def summarize_outcomes(outcomes: list[Outcome]) -> dict[str, str]:
    """Return the measures by which settings are compared."""
    waste = fmean(item.wasted_airtime for item in outcomes)
    waste_share = waste / max(1, fmean(sum(item.airtime) for item in outcomes))
    undelivered_size = fmean(item.undelivered_bytes for item in outcomes)
    late_count = fmean(item.late_count for item in outcomes)
    return {
        "On time": f"{sum(item.is_on_time for item in outcomes)} of {len(outcomes)}",
        "Undelivered": describe_size(math.ceil(undelivered_size)),
        "Late submissions": f"{late_count:,.1f}"
        if not 0 < late_count < 0.1
        else f"{late_count:.1g}",
        **{
            f"p99 {priority.name}": describe_latency(
                [item.priorities[priority.priority].p99_latency for item in outcomes]
            )
            for priority in outcomes[0].priorities[::-1]
            if any(item.priorities[priority.priority].offered_count for item in outcomes)
        },
        "Wasted airtime": f"{waste_share:.2%}",
    }


def pair_outcomes(result: TuningResult) -> tuple[list[Outcome], list[Outcome]]:
    """Return the outcomes before and after tuning, on the samples that both settings finished.

    If the result misses anything in another sample, its outcomes are those of all its samples.
    """
    if not (result.before and result.before.outcomes and result.validation):
        return [], []
    after = result.validation.outcomes
    count = min(result.before.finished_count, len(after))
    hides_misses = not all(outcome.is_on_time for outcome in after[count:])
    return result.before.outcomes[:count], after if hides_misses else after[:count]


def tabulate_comparison(result: TuningResult) -> TextTable:
    before, after = pair_outcomes(result)
    rows = []
    # Samples that show none of the result's misses would contradict the verdict.
    if after and not (result.has_misses and all(item.is_on_time for item in after)):
        old_values = summarize_outcomes(before)
        rows = [
            (name, old_values.get(name, NO_VALUE), new)
            for name, new in summarize_outcomes(after).items()
        ]
    title = f"Means over the unseen samples that both settings replayed ({len(after)})"
    if len(before) < len(after):
        title = f"Means over unseen samples (before: the first {len(before)}; after: {len(after)})"
    return TextTable(title, ("", "Before", "After"), rows)


def _describe_values(values: set[str | None]) -> str:
    return (values.pop() or "not set") if len(values) == 1 else f"{len(values):,} values"


def tabulate_changes(plan: Plan, result: TuningResult) -> TextTable:
    """Each change has one row per field that it sets, with the values that take effect."""
    rows = []
    for item in result.changes:
        keys_by_field = defaultdict[str, list[str]](list)
        for key, _ in map(split_assignment, item.change.assignments):
            keys_by_field[key.rpartition(".")[2]].append(key)
        details = [item.gain, item.cost, f"{item.sample_count or ''}", item.change.description]
        for keys in keys_by_field.values():
            old, new = (
                {value for key in keys for value in list_effective_values(plan, side, key)}
                for side in (result.starting_settings, result.settings)
            )
            if old != new:
                cells = join_names(keys, 1), _describe_values(old), _describe_values(new)
                rows.append((*cells, *(text or NO_VALUE for text in details)))
                details = ["see above", "", "", ""] if item.gain else details
    headers = "Setting", "Before", "After", "Gain per sample", "Cost", "Samples", "Reason"
    return TextTable("Changes in settings.toml", headers, rows)


def tabulate_limits(result: TuningResult) -> TextTable:
    limits = result.sizing.limits if result.sizing else []
    rows = [(item.key, item.stated_value or NO_VALUE, item.value, item.reason) for item in limits]
    headers = "Setting", "Stated", "Sized", "Reason and margin"
    return TextTable("Further values in sized.toml", headers, rows)


def tabulate_latency_margins(result: TuningResult) -> TextTable:
    outcomes = result.validation.outcomes if result.validation else []
    rows = [
        (
            items[0].name,
            PRIORITY_NAMES[items[0].priority],
            describe_latency([item.median_latency for item in items]),
            describe_latency([item.p99_latency for item in items]),
            describe_latency([max(item.max_latency for item in items)]),
            format_percent(share, 1)
            if (share := max(item.max_deadline_share for item in items))
            else NO_VALUE,
            f"{sum(item.missed_count for item in items):,}",
        )
        for items in zip(*(outcome.classes for outcome in outcomes), strict=True)
    ]
    headers = "Flows", "Priority", "Median", "p99", "Worst", "Deadline used", "Missed"
    return TextTable("Latency on the unseen samples", headers, rows)


def tabulate_storage_margins(plan: Plan, result: TuningResult) -> TextTable:
    outcomes = result.validation.outcomes if result.validation else []
    samples = [outcome.peak_storage for outcome in outcomes]
    if result.confirmation:
        samples.append([node.peak_storage_bytes for node in result.confirmation.summary.nodes])
    nodes = resolve_plan(plan, result.settings).nodes
    patterns = np.array(list(classify_names(node.name for node in nodes).values()))
    budgets = np.array([node.storage_bytes for node in nodes])
    rows = []
    for pattern in dict.fromkeys(patterns.tolist() if samples else []):
        peaks, limits = np.max(samples, axis=0)[patterns == pattern], budgets[patterns == pattern]
        share = format_percent((peaks / limits).max(), 1) if limits.min() < UNLIMITED else NO_VALUE
        rows.append((pattern, describe_size(peaks.max()), share))
    headers = "Nodes", "Largest peak", "Budget used"
    return TextTable("Storage on the unseen samples and in the confirming run", headers, rows)


def tabulate_contingencies(result: TuningResult) -> TextTable:
    rows = [
        (
            item.description,
            f"{item.missed_count:,}",
            describe_size(item.missed_bytes),
            describe_latency([item.max_latency]),
            f"{item.latency_ratio - 1:+.0%}" if item.max_latency else NO_VALUE,
        )
        for item in result.contingencies
    ]
    headers = "Without", "Missed", "Missed bytes", "Worst latency", "Largest rise in a class"
    return TextTable("Single silent losses in the scenario itself", headers, rows)
