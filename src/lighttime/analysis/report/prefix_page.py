"""The report of a run in progress. It has no audit, and names no causes or remedies."""

from typing import Final

from lighttime.analysis.formatting import format_percent, format_seconds
from lighttime.analysis.ledger_prefix import RunPrefix
from lighttime.analysis.report.commands import (
    build_command_callout,
    list_command_marks,
    mark_commands,
    tabulate_commands,
)
from lighttime.analysis.report.figures import TimeScale
from lighttime.analysis.report.link_activity import compute_busy_time
from lighttime.analysis.report.outages import tabulate_outages
from lighttime.analysis.report.page import Metric, Page, Section
from lighttime.analysis.report.timeline import build_timeline
from lighttime.analysis.report.volumes import build_delivery_chart, list_storage_charts
from lighttime.analysis.summary import Outcomes
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.plan.units import describe_duration, describe_size, format_count

_MAX_TIMELINE_LINK_COUNT: Final = 48


def _count_open(outcomes: Outcomes) -> int:
    """Return what has no final outcome yet: it is stored, or its expiry report is on its way."""
    return outcomes.held + outcomes.lost + outcomes.report_pending


def _tabulate_flows(run: RunPrefix) -> TextTable:
    flows = sorted(run.summary.flows, key=lambda flow: flow.bytes.delivered - flow.bytes.offered)
    rows = [
        (
            flow.name,
            *map(describe_size, (flow.bytes.offered, flow.bytes.delivered)),
            *map(describe_size, (flow.bytes.refused, flow.bytes.expired, _count_open(flow.bytes))),
            f"{flow.late:,}",
            NO_VALUE if flow.max_latency_s is None else format_seconds(flow.max_latency_s),
        )
        for flow in flows
    ]
    headers = ("flow", "offered", "delivered", "refused", "reported expired", "no outcome yet")
    caption = "A client's bundle is delivered once the receiving client has acknowledged it."
    return TextTable("Flows", (*headers, "delivered late", "max latency"), rows, caption)


def _list_metrics(run: RunPrefix) -> list[Metric]:
    sizes, counts, late_count = run.summary.bytes, run.summary.bundles, run.summary.late_count

    def build_metric(label: str, size: int, count: int, is_loss: bool = False) -> Metric:
        level: Final = "error" if is_loss and count else "neutral"
        return Metric(label, describe_size(size), format_count(count, "bundle"), level)

    return [
        build_metric("Offered so far", sizes.offered, counts.offered),
        build_metric("Delivered so far", sizes.delivered, counts.delivered),
        build_metric("No outcome yet", _count_open(sizes), _count_open(counts)),
        build_metric("Refused", sizes.refused, counts.refused, True),
        build_metric("Reported expired", sizes.expired, counts.expired, True),
        Metric("Delivered late", f"{late_count:,}", "", "warning" if late_count else "neutral"),
    ]


def build_prefix_page(run: RunPrefix) -> Page:
    summary, plan, scale = run.summary, run.plan, TimeScale(max(1, run.end_time))
    charts = [build_delivery_chart(run, scale, None, ""), *list_storage_charts(run, set(), scale)]
    busy_times = [compute_busy_time(link.airtime_s) for link in summary.links]
    links = sorted(range(len(busy_times)), key=lambda link: -busy_times[link])
    if links:
        charts.append(build_timeline(run, sorted(links[:_MAX_TIMELINE_LINK_COUNT]), scale))
    marks = list_command_marks(run)
    tables = [_tabulate_flows(run), tabulate_outages(run), tabulate_commands(run, marks)]
    return Page(
        title=summary.scenario,
        subtitle=(
            f"run {run.name} \u00b7 {format_count(len(plan.nodes), 'node')} \u00b7 "
            f"{describe_duration(run.end_time)} of {describe_duration(plan.end)} \u00b7 "
            f"{summary.payload_mode} payloads \u00b7 seed {summary.seed}"
        ),
        verdict=(
            f"RUN IN PROGRESS, NOT AUDITED. Until {run.format_time(run.end_time)}, it delivered "
            f"{describe_size(summary.bytes.delivered)} of {describe_size(summary.bytes.offered)} "
            f"({format_percent(summary.bytes.delivered, summary.bytes.offered)})."
        ),
        level="neutral",
        metrics=_list_metrics(run),
        callouts=[build_command_callout(run, marks)] if marks else [],
        time_axis=scale.build_time_axis([plan]),
        sections=[
            Section(
                "Timeline",
                [
                    *(mark_commands(chart, marks, scale) for chart in charts),
                    "An expiry counts once it is reported, and a transmission once it has ended.",
                ],
            ),
            Section("Details", [table for table in tables if table.rows]),
        ],
    )
