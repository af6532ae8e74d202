"""The report of one run."""

import shlex
from collections.abc import Callable
from dataclasses import replace
from typing import Final

from lighttime.analysis.explain.causes import Finding, list_findings
from lighttime.analysis.explain.diagnosis import Failure
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent, format_seconds, format_utc
from lighttime.analysis.report import summary_blocks
from lighttime.analysis.report.figures import TimeScale
from lighttime.analysis.report.page import Callout, Level, Listing, Metric, Page, Section
from lighttime.analysis.report.timeline import build_timeline
from lighttime.analysis.report.volumes import build_delivery_chart, build_storage_chart
from lighttime.analysis.summary import Airtime, Summary, format_verdict
from lighttime.plan.constants import SECOND
from lighttime.plan.settings_file import format_settings
from lighttime.plan.units import describe_size, format_count
from lighttime.solvers.capacity import compute_capacity_bound, describe_bottleneck

_MAX_CAUSE_COUNT: Final = 8
_MIN_EXPANDED_SHARE: Final = 0.2  # of the undelivered bytes; the first cause is always expanded
_MAX_TIMELINE_LINK_COUNT: Final = 48
_MAX_LINKS_PER_CAUSE: Final = 8
_MAX_AIRTIME_LINK_COUNT: Final = 9
_TIME_AXIS_FACTOR: Final = 1.5  # times the plan time of the last outcome
_STORAGE_FAILURES: Final = (Failure.RELAY_OVERFLOW, Failure.SOURCE_FULL)


def get_level(summary: Summary) -> Level:
    return "ok" if summary.has_passed and summary.is_fully_delivered else "error"


def _compute_busy_time(airtime: Airtime) -> float:
    return airtime.useful + airtime.repair + airtime.spurious + airtime.refused + airtime.control


def _rank_links(summary: Summary, compute_time: Callable[[Airtime], float]) -> list[int]:
    links = summary.links
    return sorted(range(len(links)), key=lambda link: -compute_time(links[link].airtime_s))


def _build_callout(run: FinishedRun, finding: Finding) -> Callout:
    advice = finding.advice
    if not finding.example:
        impact = "no undelivered bytes"
        return Callout(advice.title, impact, advice.evidence, advice.remedies, level="warning")
    sizes = finding.sizes.most_common()
    impact = ", ".join(f"{describe_size(size)} {outcome.name.lower()}" for outcome, size in sizes)
    arguments = [str(run.directory), finding.example]
    separator = ["--"] * any(argument.startswith("-") for argument in arguments)
    command = shlex.join(["lighttime", "explain", *separator, *arguments])
    return Callout(advice.title, impact, advice.evidence, advice.remedies, command)


def list_callouts(run: FinishedRun, findings: list[Finding]) -> list[Callout]:
    violations = [
        Callout(
            f"Audit check {violation.check} failed",
            format_count(violation.count, "violation"),
            [violation.description, *violation.examples[:1]],
        )
        for violation in run.summary.violations[:_MAX_CAUSE_COUNT]
    ]
    min_size = _MIN_EXPANDED_SHARE * (run.summary.bytes.offered - run.summary.bytes.delivered)
    return violations + [
        replace(_build_callout(run, item), is_expanded=not index or item.sizes.total() >= min_size)
        for index, item in enumerate(findings)
    ]


def _list_metrics(summary: Summary, failures: set[Failure]) -> list[Metric]:
    sizes, airtime = summary.bytes, summary.airtime_s
    held_count = sum(not result.violations for result in summary.promises.values())
    fullest = summary.nodes[summary_blocks.rank_nodes(summary)[0]]
    budget, peak = fullest.storage_bytes, fullest.peak_storage_bytes
    metrics = [
        Metric(
            "Delivered",
            format_percent(sizes.delivered, sizes.offered),
            f"{describe_size(sizes.delivered)} of {describe_size(sizes.offered)}",
            "ok" if summary.is_fully_delivered else "error",
        ),
        Metric(
            "Promises held",
            f"{held_count} of {len(summary.promises)}",
            format_count(sum(violation.count for violation in summary.violations), "violation"),
            "ok" if summary.has_passed else "error",
        ),
        Metric(
            "Peak storage",
            format_percent(peak, budget) if budget else describe_size(peak),
            f"of {describe_size(budget)} at {fullest.name}" if budget else f"at {fullest.name}",
            "neutral" if failures.isdisjoint(_STORAGE_FAILURES) else "error",
        ),
        Metric(
            "Spurious airtime",
            format_percent(airtime.spurious, _compute_busy_time(airtime)),
            "of all transmission time",
            "error" if Failure.TIMER_STORM in failures else "neutral",
        ),
    ]
    if summary.latency:
        priority, latency = max(summary.latency.items(), key=lambda item: item[1].p99)
        metrics.append(Metric("Latency, p99", format_seconds(latency.p99), f"{priority} priority"))
    return metrics


def _select_timeline_links(run: FinishedRun, findings: list[Finding]) -> list[int]:
    """Return the links of the nodes in `findings` first, then the busiest, in the plan's order."""
    ranked = _rank_links(run.summary, _compute_busy_time)
    named: list[int] = []
    for node, peer in ((item.diagnosis.node, item.diagnosis.peer) for item in findings):
        if node >= 0 and len(named) < _MAX_TIMELINE_LINK_COUNT // 2:
            outbound = run.plan.get_outbound_links(node)
            named += run.plan.find_links(node, peer)
            named += [link for link in ranked if link in outbound][:_MAX_LINKS_PER_CAUSE]
    selected = list(dict.fromkeys(named + ranked))[:_MAX_TIMELINE_LINK_COUNT]
    named_count = len(set(named))
    return selected[:named_count] + sorted(selected[named_count:])


def _select_airtime_links(summary: Summary) -> list[int]:
    """Return the links that wasted and that used the most airtime, alternately."""
    wasteful = _rank_links(summary, lambda airtime: _compute_busy_time(airtime) - airtime.useful)
    busiest = _rank_links(summary, _compute_busy_time)
    ranked = dict.fromkeys(link for pair in zip(wasteful, busiest, strict=True) for link in pair)
    return list(ranked)[:_MAX_AIRTIME_LINK_COUNT]


def _format_subtitle(run: FinishedRun) -> str:
    summary = run.summary
    parts = [
        f"run {run.directory.resolve().name}",
        format_count(len(summary.nodes), "node"),
        format_count(len(run.plan.contacts.start), "contact"),
        f"{format_seconds(summary.end_time_s)} from T+0 = {format_utc(run.plan, 0)}",
        f"{run.run_config.settings.routing.algorithm} routing",
        f"{run.run_config.settings.timers.policy} timers",
        f"{summary.payload_mode} payloads",
        f"seed {summary.seed}",
    ]
    return " \u00b7 ".join(parts)


def build_run_page(run: FinishedRun) -> Page:
    summary, plan = run.summary, run.plan
    findings = list_findings(run, _MAX_CAUSE_COUNT)
    diagnoses = [finding.diagnosis for finding in findings]
    full_nodes = {item.node for item in diagnoses if item.failure in _STORAGE_FAILURES}
    bound = compute_capacity_bound(plan, run.run_config.settings)
    caption = (
        f"The planned contacts and budgets bound delivery at "
        f"{format_percent(bound.deliverable_bytes, bound.offered_bytes)} of the flows' bytes. "
        f"Bottleneck: {describe_bottleneck(plan, bound)}."
    )
    # After a short `--duration`, most of the plan is idle.
    scale = TimeScale(min(run.end_time, _TIME_AXIS_FACTOR * summary.plan_time_s * SECOND))
    time_charts = [
        build_delivery_chart(run, scale, bound.deliverable_bytes, caption if plan.flows else ""),
        build_storage_chart(run, summary_blocks.rank_nodes(summary), full_nodes, scale),
    ]
    if links := _select_timeline_links(run, findings):
        time_charts.append(build_timeline(run, links, scale))

    links = _select_airtime_links(summary)
    labels = [f"all {len(summary.links):,} links", *map(run.format_link, links)]
    airtimes = [summary.airtime_s, *(summary.links[link].airtime_s for link in links)]
    charts = [summary_blocks.build_airtime_chart(labels, airtimes)]
    if summary.latency:
        charts.append(summary_blocks.build_latency_chart(summary))
    tables = [
        summary_blocks.tabulate_custodians(summary),
        summary_blocks.tabulate_flows(summary),
        summary_blocks.tabulate_links(summary),
        summary_blocks.tabulate_nodes(summary),
    ]
    settings = Listing("Settings of this run", format_settings(run.run_config.settings))
    return Page(
        title=summary.scenario,
        subtitle=_format_subtitle(run),
        verdict=format_verdict(summary),
        level=get_level(summary),
        metrics=_list_metrics(summary, {item.failure for item in diagnoses}),
        callouts=list_callouts(run, findings),
        sections=[
            Section("Timeline", time_charts),
            Section("Airtime and latency", charts),
            Section("Audit", summary_blocks.tabulate_audit(summary)),
            Section("Details", [*(table for table in tables if table.rows), settings]),
        ],
    )
