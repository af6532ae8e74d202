"""The tuning report as an HTML page."""

from lighttime.analysis.report.figures import build_scatter_chart
from lighttime.analysis.report.page import Callout, Chart, Level, Metric, Page, Section
from lighttime.analysis.summary import EXIT_UNDELIVERED
from lighttime.plan.constants import MINUTE
from lighttime.plan.units import format_count
from lighttime.replay.outcome import Outcome
from lighttime.scenario.model import Scenario
from lighttime.tuner.output import tables
from lighttime.tuner.output.text import SIZED_NAME, describe_sizing, list_verdicts
from lighttime.tuner.result import TuningResult


def _get_verdict(result: TuningResult) -> tuple[str, Level]:
    status = result.get_exit_status()
    if status == EXIT_UNDELIVERED:
        return "The best settings found do NOT deliver everything on time.", "error"
    if status:
        return "Tuning is incomplete." if result.is_incomplete else "AUDIT FAILED.", "error"
    if result.validation is None:
        return "The settings were derived from the plan, without a replay.", "neutral"
    subject = "The tuned settings" if result.changes else "Keep your settings: they"
    if miss_count := len(result.validation.failed_samples):
        samples = f"{miss_count} of {result.validation.finished_count} samples"
        return f"{subject} passed validation, but missed data in {samples}.", "warning"
    return f"{subject} passed validation.", "ok"


def _plot_samples(before: list[Outcome], after: list[Outcome]) -> list[Chart]:
    delivery, cost = {}, {}
    for name, outcomes in (("after", after), ("before", before)):
        delivery[name] = (
            [item.max_latency / MINUTE for item in outcomes],
            [100 - 100 * item.missed_bytes / max(1, item.offered_bytes) for item in outcomes],
        )
        cost[name] = (
            [sum(item.peak_storage) / 1e6 for item in outcomes],
            [100 * item.wasted_airtime / max(1, sum(item.airtime)) for item in outcomes],
        )
    caption = "A marker per unseen sample."
    return [
        build_scatter_chart("Delivery", delivery, ("worst latency (min)", "on time (%)"), caption),
        build_scatter_chart("Cost", cost, ("storage peaks (MB)", "wasted airtime (%)"), caption),
    ]


def build_tuning_page(scenario: Scenario, result: TuningResult) -> Page:
    verdict, level = _get_verdict(result)
    texts: list[tuple[str, list[str], Level]] = [
        ("Result", list_verdicts(result), level),
        (SIZED_NAME, describe_sizing(result), "neutral"),
        ("Measurements that contradict the plan", result.findings.contradictions, "warning"),
        ("Notes", [note.removeprefix("- ") for note in result.notes], "warning"),
    ]
    section_tables = {
        "Settings": [
            tables.tabulate_changes(scenario.plan, result),
            tables.tabulate_limits(result),
        ],
        "Margins": [
            tables.tabulate_latency_margins(result),
            tables.tabulate_storage_margins(scenario.plan, result),
            tables.tabulate_contingencies(result),
        ],
        "Measured runs": result.findings.tables,
    }
    sections = [
        Section(title, [table for table in items if table.rows])
        for title, items in section_tables.items()
    ]
    metrics = []
    if rows := tables.tabulate_comparison(result).rows:
        metrics = [Metric(name, after, f"before: {before}") for name, before, after in rows]
        sections.insert(
            1, Section("Before and after", _plot_samples(*tables.pair_outcomes(result)))
        )
    return Page(
        title=f"Tuning of {scenario.name}",
        subtitle=f"{format_count(result.replay_count, 'replay')} with virtual payloads",
        verdict=verdict,
        level=level,
        metrics=metrics,
        callouts=[
            Callout(title, "", lines, level=severity) for title, lines, severity in texts if lines
        ],
        sections=[section for section in sections if section.blocks],
    )
