"""The tuning report as plain text."""

import statistics
from collections.abc import Callable
from typing import Final

from lighttime.analysis.text_table import TextTable
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, describe_size
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived import apply_limits
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.ranges import flatten_settings
from lighttime.tuner.result import TuningResult

_MAX_BRIEF_ROW_COUNT: Final = 40


def summarize_outcomes(outcomes: list[Outcome]) -> dict[str, str]:
    """Return the measures by which settings are compared."""

    def compute_mean(get_value: Callable[[Outcome], float]) -> float:
        return statistics.fmean(map(get_value, outcomes))

    waste = compute_mean(lambda outcome: outcome.wasted_airtime)
    waste_share = waste / max(1, compute_mean(lambda outcome: sum(outcome.airtime)))
    shortfall = compute_mean(lambda outcome: outcome.undelivered_bytes)
    complete_count = sum(outcome.is_complete for outcome in outcomes)
    p99_latency = compute_mean(lambda outcome: outcome.p99_latency)
    max_latency = max(max(outcome.max_latency) for outcome in outcomes)
    return {
        "Samples with every byte delivered": f"{complete_count} of {len(outcomes)}",
        "Undelivered, mean": describe_size(shortfall),
        "Wasted airtime, mean": f"{describe_duration(waste)} ({waste_share:.2%})",
        "p99 latency, mean": describe_duration(p99_latency) if max_latency else "none",
        "Worst latency": describe_duration(max_latency) if max_latency else "none",
        "Sum of storage peaks, mean": describe_size(
            compute_mean(lambda outcome: sum(outcome.peak_storage))
        ),
    }


def list_verdicts(result: TuningResult) -> list[str]:
    lines = []
    validation = result.validation
    if validation and validation.finished_count < len(validation.samples):
        lines.append(
            f"NOT validated: the budget ended after {validation.finished_count} of "
            f"{len(validation.samples)} samples. Repeat the command to continue."
        )
    elif validation:
        refusing_count = validation.lossless_count - validation.complete_count
        lines.append(
            f"Validation: {validation.complete_count} of {validation.finished_count} unseen "
            "samples delivered every byte."
            + f" {refusing_count} more delivered every accepted byte." * (refusing_count > 0)
            + " Without loss or an error model, all samples equal the one that the search used."
            * (len(validation.samples) == 1)
        )
        if not (validation.has_passed or result.diagnosis):
            lines.append(
                "The search missed these cases: repeat with a larger --budget or --margin."
            )
    if confirmation := result.confirmation:
        summary = confirmation.summary
        shortfall = describe_size(summary.bytes.offered - summary.bytes.delivered)
        delivery = "every byte was" if summary.is_fully_delivered else f"{shortfall} was NOT"
        if summary.bundles.refused and summary.bundles.delivered == summary.bundles.accepted:
            delivery = f"full sources refused {shortfall}; every accepted byte was"
        lines.append(
            "Confirming run on node processes, with virtual payloads: "
            f"the audit {'passed' if summary.has_passed else 'FAILED'} and "
            f"{delivery} delivered."
        )
    elif result.validation:
        lines.append(
            "NOT confirmed: the budget ended during the run on node processes. Repeat the command "
            "with a larger --budget, or check the settings with lighttime run."
        )
    return lines + (result.diagnosis.lines if result.diagnosis else [])


def pair_outcomes(result: TuningResult) -> tuple[list[Outcome], list[Outcome]]:
    """Return the outcomes before and after tuning, on the samples that both settings finished."""
    if not (result.before and result.validation):
        return [], []
    if result.validation.finished_count < len(result.validation.samples):
        return [], []  # the samples that finish first are the easy ones
    pairs = zip(result.before.outcomes, result.validation.outcomes, strict=True)
    finished = [(before, after) for before, after in pairs if before and after]
    return [before for before, _ in finished], [after for _, after in finished]


def _compare_outcomes(result: TuningResult) -> list[TextTable]:
    if not all(outcomes := pair_outcomes(result)):
        return []
    before, after = map(summarize_outcomes, outcomes)
    rows: list[tuple[str, ...]] = [(name, before[name], after[name]) for name in before]
    return [
        TextTable(
            "Results on the unseen samples that both settings finished",
            ("", "Before", "After"),
            rows,
        )
    ]


def compare_settings(
    plan: Plan, starting_settings: Settings, result: TuningResult, is_detailed: bool
) -> TextTable:
    plan = resolve_plan(plan, starting_settings)
    limits = [flow.lifetime for flow in plan.flows] + [node.storage_bytes for node in plan.nodes]
    values = flatten_settings(apply_limits(plan, starting_settings, limits))
    before = {key: value.text for key, value in values}
    rows: list[tuple[str, ...]] = [
        (key, before.get(key, "default"), value.text, result.safe_ranges.get(key, ""))
        for key, value in flatten_settings(result.settings)
        if is_detailed or not (key.startswith("hops.") or before.get(key) == value.text)
    ]
    headers: tuple[str, ...] = ("Setting", "Before", "After", "Safe range")
    if not result.safe_ranges:
        headers, rows = headers[:-1], [row[:-1] for row in rows]
    if is_detailed:
        return TextTable("Settings", headers, rows)
    return TextTable("Main changes", headers, rows[:_MAX_BRIEF_ROW_COUNT])


def format_tables(tables: list[TextTable]) -> str:
    return "".join(f"{table.title}\n{table.format_text()}\n\n" for table in tables)


def format_report(
    plan: Plan, starting_settings: Settings, result: TuningResult, *, is_detailed: bool
) -> str:
    tables = list(result.findings.tables) if is_detailed else []
    tables.append(compare_settings(plan, starting_settings, result, is_detailed))
    lines = [f"Contradicts the plan: {text}." for text in result.findings.contradictions]
    lines += [*result.notes, *list_verdicts(result), ""]
    return format_tables(tables + _compare_outcomes(result)) + "\n".join(lines)
