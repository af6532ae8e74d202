"""The report that compares several runs."""

from dataclasses import replace

from lighttime.analysis.compare import Comparison
from lighttime.analysis.explain.attribution import DEFAULT_REPLAY_SECONDS
from lighttime.analysis.explain.causes import list_findings
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.report.figures import TimeScale, build_bar_chart
from lighttime.analysis.report.link_activity import compute_axis_end
from lighttime.analysis.report.page import Callout, Chart, Level, Page, Section
from lighttime.analysis.report.run_metrics import build_delivery_metric
from lighttime.analysis.report.run_page import list_callouts
from lighttime.analysis.report.summary_blocks import (
    build_airtime_chart,
    build_duration_chart,
    build_outcome_chart,
)
from lighttime.analysis.report.volumes import build_delivery_comparison


def _build_storage_chart(runs: dict[str, FinishedRun], names: list[str]) -> Chart:
    series = {}
    for label, run in runs.items():
        megabytes = {node.name: node.peak_storage_bytes / 1e6 for node in run.summary.nodes}
        series[label] = [megabytes.get(name) for name in names]
    return build_bar_chart(
        "Peak storage", names, series, " MB", is_stacked=False, is_half_width=True
    )


def _list_charts(comparison: Comparison, scale: TimeScale) -> list[Chart]:
    """Plot the runs whose evidence is complete."""
    pairs = zip(comparison.labels, comparison.runs, strict=True)
    runs = {label: run for label, run in pairs if run.summary.has_evidence}
    if not runs:
        return []
    labels, summaries = list(runs), [run.summary for run in runs.values()]
    priorities = comparison.priorities
    charts = [
        build_delivery_comparison(runs, scale),
        build_outcome_chart(labels, [summary.bytes for summary in summaries]),
        build_airtime_chart(labels, [summary.airtime_s for summary in summaries]),
        _build_storage_chart(runs, comparison.fullest_nodes),
    ]
    for percentile in ("p50", "p99") if priorities else ():
        seconds = {
            label: [getattr(run.summary.latency.get(name), percentile, None) for name in priorities]
            for label, run in runs.items()
        }
        title = f"Latency, {percentile}"
        charts.append(build_duration_chart(title, priorities, seconds))
    return charts


def build_comparison_page(
    comparison: Comparison, replay_seconds: float = DEFAULT_REPLAY_SECONDS
) -> Page:
    metrics = []
    callouts = [
        Callout("A result may not follow from its inputs", "", [caveat], level="warning")
        for caveat in comparison.list_caveats()
    ]
    for label, run in zip(comparison.labels, comparison.runs, strict=True):
        metrics.append(build_delivery_metric(label, run.summary))
        findings = list_findings(run, 1, replay_seconds / len(comparison.runs))
        for callout in list_callouts(run, findings)[:1]:
            callouts.append(replace(callout, title=f"{label}: {callout.title}"))
    levels = {metric.level for metric in metrics}
    level: Level = levels.pop() if len(levels) == 1 else "warning"
    scale = TimeScale(max(map(compute_axis_end, comparison.runs)))
    differences, flows = comparison.tabulate_differences(), comparison.tabulate_flows()
    return Page(
        title=f"Comparison of {len(metrics)} runs",
        subtitle=", ".join(dict.fromkeys(summary.scenario for summary in comparison.summaries)),
        verdict=f"{comparison.format_ranking()} {comparison.format_verdict()}",
        level=level if all(summary.has_passed for summary in comparison.summaries) else "error",
        metrics=metrics,
        callouts=callouts,
        sections=[
            Section("Inputs", [differences if differences.rows else "The inputs are equal."]),
            *([Section("Charts", charts)] if (charts := _list_charts(comparison, scale)) else []),
            Section("Details", [flows] * bool(flows.rows) + [comparison.tabulate_results()]),
        ],
        time_axis=scale.build_time_axis([run.plan for run in comparison.runs]),
    )
