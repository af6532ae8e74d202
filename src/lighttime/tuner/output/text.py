"""The tuning report as plain text."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Final

from lighttime.analysis.text_table import TextTable, escape_controls
from lighttime.plan.model import Plan
from lighttime.plan.units import describe_size, format_count
from lighttime.tuner.confirmation import Confirmation
from lighttime.tuner.output import tables
from lighttime.tuner.remedies.plan_changes import join_names
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search.validation import CONFIDENCE, Validation

RELAXED_NAME: Final = "relaxed.toml"
MIN_BACKLOG_SHARE: Final = 0.8
_MAX_BRIEF_ROW_COUNT: Final = 30


def _reproduces_backlogs(validation: Validation, confirmation: Confirmation | None) -> bool:
    """Return whether the samples came near the whole run's peaks, in sum and at full nodes."""
    if confirmation is None:
        return False
    peaks = list(map(max, zip(*(item.peak_storage for item in validation.outcomes), strict=True)))
    nodes = confirmation.summary.nodes
    return sum(peaks) >= MIN_BACKLOG_SHARE * sum(node.peak_storage_bytes for node in nodes) and all(
        peak >= MIN_BACKLOG_SHARE * node.peak_storage_bytes
        for peak, node in zip(peaks, nodes, strict=True)
        if node.storage_bytes and 2 * node.peak_storage_bytes > node.storage_bytes
    )


def _describe_validation(validation: Validation, result: TuningResult) -> str:
    count, failure_count = validation.finished_count, len(validation.failed_samples)
    if not validation.has_verdict:
        return (
            f"NOT validated: the budget ended after {count} of {len(validation.samples)} samples. "
            "Repeat the command to continue."
        )
    if len(validation.samples) == 1:
        return (
            f"Validation: the replay {'did NOT deliver' if failure_count else 'delivered'} "
            "everything on time. Without loss or an error model, there is only one sample."
        )
    text = f"Validation: {count - failure_count} of {count} unseen samples "
    text += "delivered everything on time."
    unit = "replay"
    if (period_count := result.period_count) > 1:
        text += f" Each had the traffic of only one of {period_count} periods, and empty stores."
        unit = "period"
        if not _reproduces_backlogs(validation, result.confirmation):
            return f"{text} They may hide a whole run's backlogs, so they bound no miss rate."
    if failure_count < count:
        text += f" With {CONFIDENCE:.0%} confidence, the chance of a miss is below "
        text += f"{validation.failure_rate_bound:.1%} per {unit}."
    return text


def _describe_confirmation(confirmation: Confirmation) -> str:
    summary = confirmation.summary
    shortfall = describe_size(summary.bytes.offered - summary.bytes.delivered)
    delivery = "every byte was" if summary.is_fully_delivered else f"{shortfall} was NOT"
    if summary.bundles.refused and summary.bundles.delivered == summary.bundles.accepted:
        delivery = f"full sources refused {shortfall}; every accepted byte was"
    late = f"; {format_count(confirmation.late_count, 'submission')} arrived LATE"
    return (
        "Confirming run on node processes, with virtual payloads: "
        f"the audit {'passed' if summary.has_passed else 'FAILED'} and "
        f"{delivery} delivered{late * bool(confirmation.late_count)}."
    )


def _describe_margins(result: TuningResult) -> Iterator[str]:
    outcomes = result.validation.outcomes if result.validation else []
    classes = [item for outcome in outcomes for item in outcome.classes if item.max_deadline_share]
    if classes and not result.has_misses and all(outcome.is_on_time for outcome in outcomes):
        slowest = max(classes, key=lambda item: item.max_deadline_share)
        yield f"Least margin: {slowest.name} used {slowest.max_deadline_share:.0%} of its deadline."
    for kind in "pass", "node":
        if losses := [item for item in result.contingencies if item.kind == kind]:
            worst = losses[0]
            effect = f"misses nothing, but multiplies a worst latency by {worst.latency_ratio:.2g}"
            if worst.missed_count:
                effect = f"misses {format_count(worst.missed_count, 'submission')} "
                effect += f"({describe_size(worst.missed_bytes)})"
            scope = f"{len(losses)} tried" + " in one period" * (result.period_count > 1)
            yield f"Worst lost {kind} of {scope}: {worst.description}. That {effect}."


def list_verdicts(result: TuningResult) -> list[str]:
    lines = list(result.refusals)
    if result.tried_count and not result.changes and result.has_misses:
        lines.append(f"No better settings were found among {result.tried_count} tried.")
    elif result.tried_count and not result.changes:
        lines.append(
            f"Keep your settings: no better ones were found among {result.tried_count} tried."
            + " The recommended lifetimes and budgets do as well." * bool(result.limits)
        )
    lines += [
        f"Not adopted: {join_names(list(item.change.assignments))} gives {item.gain}, "
        f"but {item.cost or 'slows a class of flows'}."
        for item in result.tradeoffs
    ]
    if result.validation:
        lines.append(_describe_validation(result.validation, result))
    lines += _describe_margins(result)
    if result.confirmation:
        lines.append(_describe_confirmation(result.confirmation))
    elif result.validation:
        lines.append(
            "NOT confirmed: the budget ended during the run on node processes. Repeat the command "
            "with a larger --budget, or check the settings with lighttime run."
        )
    if result.diagnosis:
        lines += result.diagnosis.lines
        if result.diagnosis.relaxed_settings:
            lines.append(f"If the mission accepts later deliveries, use {RELAXED_NAME}.")
    return lines


def _abridge_table(table: TextTable) -> TextTable:
    other_count = len(table.rows) - _MAX_BRIEF_ROW_COUNT
    rows = [row[:3] for row in table.rows[:_MAX_BRIEF_ROW_COUNT]]
    caption = f"and {other_count:,} more" * (other_count > 0)
    return replace(table, headers=table.headers[:3], rows=rows, caption=caption)


def format_report(plan: Plan, result: TuningResult, *, is_detailed: bool) -> str:
    parts = [tables.tabulate_changes(result), tables.tabulate_limits(result)]
    if is_detailed:
        parts += [
            tables.tabulate_latency_margins(result),
            tables.tabulate_storage_margins(plan, result),
            tables.tabulate_contingencies(result),
            *result.findings.tables,
        ]
    else:
        parts = list(map(_abridge_table, parts))
    parts.append(tables.tabulate_comparison(result))
    lines = [f"Contradicts the plan: {text}." for text in result.findings.contradictions]
    lines += [*result.notes, *list_verdicts(result), ""]
    text = "".join(f"{table.title}\n{table.format_text()}\n\n" for table in parts if table.rows)
    return text + "\n".join(map(escape_controls, lines))
