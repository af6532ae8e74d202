"""The tuning report as plain text."""

from collections.abc import Iterator
from dataclasses import replace
from typing import Final

from lighttime.analysis.formatting import join_names
from lighttime.analysis.text_table import TextTable, escape_controls
from lighttime.plan.model import Plan
from lighttime.plan.units import describe_size, format_count
from lighttime.tuner.output import tables
from lighttime.tuner.result import TuningResult
from lighttime.tuner.search.validation import Validation

RELAXED_NAME: Final = "relaxed.toml"
SIZED_NAME: Final = "sized.toml"
_MAX_BRIEF_ROW_COUNT: Final = 12


def _describe_validation(validation: Validation) -> str:
    text = validation.describe_evidence()
    if validation.has_verdict:
        return f"Validation: {text}"
    return f"Too few samples for a verdict: {text} Repeat the command to continue."


def _describe_margins(result: TuningResult) -> Iterator[str]:
    outcomes = result.validation.outcomes if result.validation else []
    classes = [item for outcome in outcomes for item in outcome.classes if item.max_deadline_share]
    if classes and not result.has_misses and all(outcome.is_on_time for outcome in outcomes):
        slowest = max(classes, key=lambda item: item.max_deadline_share)
        yield (
            f"Least margin in {format_count(len(outcomes), 'sample')}: {slowest.name} used "
            f"{slowest.max_deadline_share:.0%} of its deadline."
        )
    for kind in "pass", "node":
        if losses := [item for item in result.contingencies if item.kind == kind]:
            worst = losses[0]
            effect = f"misses nothing, but multiplies a worst latency by {worst.latency_ratio:.2g}"
            if worst.missed_count:
                effect = f"misses {format_count(worst.missed_count, 'submission')} "
                effect += f"({describe_size(worst.missed_bytes)})"
            subject = f"Worst silently lost {kind} of {len(losses)} tried"
            yield f"{subject}: {worst.description}. That {effect}."


def describe_sizing(result: TuningResult) -> list[str]:
    if not (sizing := result.sizing):
        return []
    evidence = "no replay checked it."
    if sizing.validation:
        evidence = sizing.validation.describe_evidence()
    lines = [f"{SIZED_NAME} adds derived values to settings.toml; {evidence}"]
    if sizing.settings.timers.policy == "plan":
        lines.append(
            "Its per-hop timers apply only with timers.policy=fixed, which was not replayed."
        )
    return lines + sizing.sacrifices


def describe_scope(result: TuningResult) -> list[str]:
    text = (
        f"Only the traffic of the first {result.duration} was used (--duration); later traffic "
        "may need other values."
    )
    return [text] * bool(result.duration)


def list_verdicts(result: TuningResult) -> list[str]:
    lines = [*describe_scope(result), *result.refusals, *result.tolerance]
    if result.validation and not result.is_search_finished:
        lines.append(
            "The search for better settings did NOT finish within the budget. Repeat the command "
            "to continue."
        )
        if any(item.gain for item in result.changes) and not result.tried_count:
            lines.append(
                "The changes are provisional: they were chosen together, on the scenario itself."
            )
    elif result.tried_count and not result.changes:
        text = "No better settings"
        if not result.get_exit_status():
            text = "Keep your settings: no better ones"
        lines.append(f"{text} were found among {result.tried_count} tried.")
    if result.stress_costs:
        lines.append(f"The changes reduce misses, but cost {result.stress_costs}.")
    if result.downtime_costs:
        lines.append(
            f"The start tolerates longer crashes: the changes cost {result.downtime_costs}."
        )
    lines += [
        f"Not adopted: {join_names(item.change.assignments)} gives {item.gain}, "
        f"but {item.cost or 'slows a class of flows'}."
        for item in result.tradeoffs
    ]
    if result.validation:
        lines.append(_describe_validation(result.validation))
    lines += _describe_margins(result)
    if result.confirmation:
        lines.append(result.confirmation.describe_result())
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


def _abridge_table(table: TextTable, column_count: int) -> TextTable:
    other_count = len(table.rows) - _MAX_BRIEF_ROW_COUNT
    rows = [row[:column_count] for row in table.rows[:_MAX_BRIEF_ROW_COUNT]]
    caption = f"and {other_count:,} more" * (other_count > 0)
    return replace(table, headers=table.headers[:column_count], rows=rows, caption=caption)


def format_report(plan: Plan, result: TuningResult, *, is_detailed: bool) -> str:
    parts = [tables.tabulate_changes(plan, result), tables.tabulate_limits(result)]
    if is_detailed:
        parts += [
            tables.tabulate_latency_margins(result),
            tables.tabulate_storage_margins(plan, result),
            tables.tabulate_contingencies(result),
            *result.findings.tables,
        ]
    else:
        parts = list(map(_abridge_table, parts, (4, 3)))
    parts.append(tables.tabulate_comparison(result))
    lines = [f"Contradicts the plan: {text}." for text in result.findings.contradictions]
    lines += [*result.notes, *list_verdicts(result), *describe_sizing(result), ""]
    text = "".join(f"{table.title}\n{table.format_text()}\n\n" for table in parts if table.rows)
    return text + "\n".join(map(escape_controls, lines))
