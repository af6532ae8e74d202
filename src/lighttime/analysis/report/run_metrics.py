"""The tiles and the color of a run's verdict."""

from lighttime.analysis.formatting import format_percent, format_seconds
from lighttime.analysis.report.link_activity import compute_busy_time
from lighttime.analysis.report.page import Level, Metric
from lighttime.analysis.report.summary_blocks import rank_nodes
from lighttime.analysis.summary import Summary
from lighttime.plan.units import describe_size, format_count


def get_level(summary: Summary) -> Level:
    if not (summary.has_passed and summary.is_fully_delivered):
        return "error"
    if summary.late_count or summary.dropped_bundles:
        return "warning"
    return "ok" if summary.bundles.offered else "neutral"


def build_delivery_metric(label: str, summary: Summary) -> Metric:
    if not summary.has_evidence:
        return Metric(label, "unknown", "the evidence is incomplete", "error")
    sizes = summary.bytes
    detail = f"{describe_size(sizes.delivered)} of {describe_size(sizes.offered)} delivered"
    detail += " until the stop" * summary.is_stopped + "; the audit FAILED" * (
        not summary.has_passed
    )
    value = format_percent(sizes.delivered, sizes.offered)
    if summary.late_count:
        value += f", {summary.late_count:,}\N{NO-BREAK SPACE}late"
    return Metric(label, value, detail, get_level(summary))


def _list_storage_metrics(summary: Summary, has_full_store: bool) -> list[Metric]:
    largest = max(summary.nodes, key=lambda node: node.peak_storage_bytes)
    detail = f"at {largest.name}" * bool(largest.peak_storage_bytes)
    metrics = [Metric("Peak storage", describe_size(largest.peak_storage_bytes), detail)]
    limited_nodes, _ = rank_nodes(summary)
    for node in (summary.nodes[index] for index in limited_nodes[:1]):
        budget = node.storage_bytes or 0
        share = format_percent(node.peak_storage_bytes, budget)
        detail = f"of {describe_size(budget)} at {node.name}"
        metrics.append(
            Metric("Fullest budget", share, detail, "error" if has_full_store else "neutral")
        )
    return metrics


def list_metrics(summary: Summary, *, has_full_store: bool, has_storm: bool) -> list[Metric]:
    airtime = summary.airtime_s
    held_count = sum(not result.violations for result in summary.promises.values())
    metrics = [
        build_delivery_metric("Delivered", summary),
        Metric(
            "Promises held",
            f"{held_count} of {len(summary.promises)}",
            format_count(sum(violation.count for violation in summary.violations), "violation"),
            "ok" if summary.has_passed else "error",
        ),
        *_list_storage_metrics(summary, has_full_store),
        Metric(
            "Spurious airtime",
            format_percent(airtime.spurious, compute_busy_time(airtime)),
            "of all transmission time",
            "error" if has_storm else "neutral",
        ),
    ]
    if summary.latency:
        priority, latency = max(summary.latency.items(), key=lambda item: item[1].p99)
        metrics.append(Metric("Latency, p99", format_seconds(latency.p99), f"{priority} priority"))
    return metrics
