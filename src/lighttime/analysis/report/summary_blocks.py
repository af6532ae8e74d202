"""Charts and tables of the values in `summary.json`."""

from collections import Counter
from collections.abc import Mapping, Sequence
from itertools import chain
from typing import Final

from lighttime.analysis.formatting import format_percent, format_seconds
from lighttime.analysis.report.figures import (
    BLUE,
    ORANGE,
    PURPLE,
    RED,
    SLATE,
    TEAL,
    TimeScale,
    build_bar_chart,
)
from lighttime.analysis.report.link_activity import LinkActivity, compute_busy_time
from lighttime.analysis.report.page import Chart
from lighttime.analysis.summary import CAUSE_DESCRIPTIONS, Airtime, Outcomes, Summary
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.units import describe_size

_AIRTIME_COLORS: Final = (BLUE, TEAL, ORANGE, PURPLE, SLATE)
_OUTCOME_COLORS: Final = {
    "delivered": BLUE,
    "refused": ORANGE,
    "expired": RED,
    "report_pending": "#e58f8c",
    "held": PURPLE,
    "lost": "black",
    "green_missing": TEAL,
}
_PROMISE_TEXTS: Final = {
    "delivery": "An accepted bundle is delivered exactly once, or its expiry is reported.",
    "custody": "A copy is released only after durable custody, delivery or a reported expiry.",
    "storage": "No node exceeds its budget or drops an accepted bundle to free storage.",
    "priority": "No bulk segment starts while an expedited bundle is queued for the same next hop.",
    "link": "Data moves only in scheduled contacts, with delays within 1%.",
}


def format_utilization(airtime: Airtime) -> str:
    busy_time = compute_busy_time(airtime)
    return format_percent(busy_time, busy_time + airtime.idle)


def build_airtime_chart(labels: Sequence[str], airtimes: Sequence[Airtime]) -> Chart:
    series = {
        name: [
            100 * getattr(item, name) / (compute_busy_time(item) or 1) or None for item in airtimes
        ]
        for name in Airtime.__struct_fields__
        if name != "idle"
    }
    labels = [
        f"{label} ({format_utilization(item)} busy)" if compute_busy_time(item) else label
        for label, item in zip(labels, airtimes, strict=True)
    ]
    caption = (
        "Shares of transmission time; each label has the busy share of contact time. Useful is "
        "first transmissions; repair, data that the receiver lacked; spurious, data that it "
        "already had; refused, data that it had no storage for."
    )
    return build_bar_chart(
        "Airtime by use",
        labels,
        series,
        "%",
        colors=_AIRTIME_COLORS,
        caption=caption,
        is_half_width=True,
    )


def list_outcome_names(sizes: Sequence[Outcomes]) -> list[str]:
    """Return "delivered" and the other final outcomes that occur in `sizes`."""
    return [
        name
        for name in _OUTCOME_COLORS
        if name == "delivered" or any(getattr(item, name) for item in sizes)
    ]


def build_outcome_chart(labels: Sequence[str], sizes: Sequence[Outcomes]) -> Chart:
    series = {
        name: [100 * getattr(item, name) / (item.offered or 1) or None for item in sizes]
        for name in list_outcome_names(sizes)
    }
    colors = [_OUTCOME_COLORS[name] for name in series]
    title = "Outcome of the offered bytes"
    caption = "Late bytes count as delivered."
    return build_bar_chart(
        title, labels, series, "%", colors=colors, caption=caption, is_half_width=True
    )


def build_duration_chart(
    title: str,
    labels: Sequence[str],
    seconds: Mapping[str, Sequence[float | None]],
    colors: Sequence[str] = (),
) -> Chart:
    scale = TimeScale(SECOND * max(value or 0 for values in seconds.values() for value in values))
    series = {
        name: [value and scale.convert_times([value * SECOND])[0] for value in values]
        for name, values in seconds.items()
    }
    return build_bar_chart(
        title,
        labels,
        series,
        f" {scale.unit}",
        colors=colors,
        is_stacked=False,
        caption="From submission to delivery; undelivered bundles are not included.",
        is_half_width=True,
    )


def build_latency_chart(summary: Summary) -> Chart:
    labels = [f"{name} ({item.count:,})" for name, item in summary.latency.items()]
    seconds = {
        name: [getattr(item, name) for item in summary.latency.values()]
        for name in ("p50", "p90", "p99", "max")
    }
    colors = ("#a9cbe8", "#66a1d2", BLUE, "#143f66")
    return build_duration_chart("Latency by priority", labels, seconds, colors)


def tabulate_custodians(summary: Summary) -> TextTable:
    rows = [
        (
            group.outcome,
            describe_size(group.bytes),
            f"{group.bundles:,}",
            group.node,
            group.next_hop or NO_VALUE,
            CAUSE_DESCRIPTIONS[group.cause],
            group.example,
        )
        for group in summary.undelivered
    ]
    headers = ("outcome", "bytes", "bundles", "at", "next hop", "last state", "example")
    return TextTable("Undelivered bytes by last custodian", headers, rows)


def tabulate_flows(summary: Summary) -> TextTable:
    names = ["offered", *list_outcome_names([summary.bytes])]
    flows = sorted(
        summary.flows,
        key=lambda flow: (
            (flow.bundles.delivered - flow.bundles.offered) / (flow.bundles.offered or 1),
            -flow.bytes.green_missing,
            -flow.late / (flow.bundles.offered or 1),
            -flow.bytes.offered,
        ),
    )
    rows = [
        (
            flow.name,
            f"{flow.bundles.offered:,}",
            *(describe_size(getattr(flow.bytes, name)) for name in names),
            format_percent(flow.bytes.delivered, flow.bytes.offered),
            f"{flow.late:,}" if flow.latency else NO_VALUE,
            format_seconds(flow.latency.p50) if flow.latency else NO_VALUE,
            format_seconds(flow.latency.p99) if flow.latency else NO_VALUE,
            NO_VALUE if flow.max_latency_s is None else format_seconds(flow.max_latency_s),
        )
        for flow in flows
    ]
    headers = ("flow", "bundles", *names, "delivery ratio", "late", "p50", "p99", "max latency")
    failed_count = sum(
        bool(flow.late) or flow.bytes.delivered < flow.bytes.offered for flow in flows
    )
    caption = "The delivery ratio is of bytes, and includes late ones."
    return TextTable("Flows", headers, rows, caption, range(failed_count))


def tabulate_links(summary: Summary, activity: LinkActivity) -> TextTable:
    names = ("capacity", "sent", "retransmitted", "spurious", "refused", "control")
    rows = [
        (
            f"{link.source}->{link.destination}",
            link.link_type,
            *(describe_size(getattr(link, f"{name}_bytes")) for name in names),
            format_utilization(link.airtime_s),
            format_percent(activity.busy_times[index], activity.contact_times[index]),
        )
        for index, link in sorted(enumerate(summary.links), key=lambda item: -item[1].sent_bytes)
    ]
    caption = (
        "Utilization is the busy share of all contact time. The last column covers only the "
        f"contact time {activity.describe_period()}."
    )
    headers = ("link", "type", *names, "utilization", "busy until 99% was sent")
    return TextTable("Links", headers, rows, caption)


def rank_nodes(summary: Summary) -> tuple[list[int], list[int]]:
    """Return the nodes with a budget by descending peak share of it, and the others by peak."""
    nodes = summary.nodes
    peaks = [node.peak_storage_bytes / (node.storage_bytes or 1) for node in nodes]
    ranked = sorted(range(len(nodes)), key=lambda index: -peaks[index])
    limited = [index for index in ranked if nodes[index].storage_bytes]
    return limited, [index for index in ranked if not nodes[index].storage_bytes]


def tabulate_nodes(summary: Summary) -> TextTable:
    sent: Counter[str] = Counter()
    inbound: Counter[str] = Counter()
    for link in summary.links:
        sent[link.source] += link.sent_bytes
        inbound[link.destination] += link.sent_bytes
    rows = []
    for node in (summary.nodes[index] for index in chain(*rank_nodes(summary))):
        budget, peak = node.storage_bytes, node.peak_storage_bytes
        sizes = map(describe_size, (budget or UNLIMITED, peak, node.final_storage_bytes))
        share = format_percent(peak, budget) if budget else NO_VALUE
        traffic = map(describe_size, (sent[node.name], inbound[node.name]))
        rows.append((node.name, *traffic, *sizes, share, str(node.restarts)))
    headers = (
        "node",
        "sent",
        "sent to it",
        "budget",
        "peak",
        "at the end",
        "peak of budget",
        "restarts",
    )
    return TextTable("Nodes", headers, rows)


def tabulate_audit(summary: Summary) -> list[TextTable]:
    results = summary.promises
    rows: list[Sequence[str]] = [
        (
            name,
            _PROMISE_TEXTS[name],
            f"{result.checked:,}",
            f"{result.violations:,}",
            "FAILED" if result.violations else "held",
        )
        for name, result in results.items()
    ]
    headers = ("promise", "meaning", "checked", "violations", "result")
    caption = f"From {summary.record_count:,} ledger records; result digest {summary.digest}."
    failed = [index for index, result in enumerate(results.values()) if result.violations]
    tables = [TextTable("The five promises", headers, rows, caption, failed)]
    rows = [
        (violation.check, f"{violation.count:,}", violation.description, example)
        for violation in summary.violations
        for example in violation.examples or [""]
    ]
    if rows:
        tables.append(TextTable("Violations", ("check", "count", "meaning", "example"), rows))
    return tables
