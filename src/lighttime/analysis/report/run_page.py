"""The report of one run."""

import shlex
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Final

from lighttime.analysis.explain.attribution import DEFAULT_REPLAY_SECONDS
from lighttime.analysis.explain.causes import Finding, list_findings
from lighttime.analysis.explain.counterfactuals import STORAGE_FAILURES
from lighttime.analysis.explain.failure import Failure
from lighttime.analysis.explain.impact import count_undelivered, list_flow_losses
from lighttime.analysis.explain.remedies import describe_remedies, format_options, tabulate_remedies
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_seconds, join_successive_names
from lighttime.analysis.plan_deviations import list_deviations
from lighttime.analysis.report import summary_blocks
from lighttime.analysis.report.commands import (
    build_command_callout,
    list_command_marks,
    mark_commands,
    tabulate_commands,
)
from lighttime.analysis.report.figures import TimeScale, build_peak_storage_chart
from lighttime.analysis.report.link_activity import (
    LinkActivity,
    compute_axis_end,
    compute_busy_time,
)
from lighttime.analysis.report.network import build_network_view
from lighttime.analysis.report.outages import tabulate_outages
from lighttime.analysis.report.page import Callout, Level, Listing, Page, Section
from lighttime.analysis.report.run_inputs import (
    build_update_callout,
    list_backlog_callouts,
    tabulate_plan_updates,
)
from lighttime.analysis.report.run_metrics import build_delivery_metric, get_level, list_metrics
from lighttime.analysis.report.timeline import build_timeline
from lighttime.analysis.report.volumes import build_delivery_chart, list_storage_charts
from lighttime.analysis.shortened_passes import tabulate_shortened_passes
from lighttime.analysis.summary import Airtime, Summary, Violation, format_verdict
from lighttime.ledger import schema
from lighttime.plan.model import Flow
from lighttime.plan.progress import track_stage
from lighttime.plan.settings_file import format_settings
from lighttime.plan.units import describe_size, format_count
from lighttime.scenario.changes import RemedyReport
from lighttime.solvers.bottleneck import assess_capacity

REMEDY_TITLE: Final = "What to change"
_LEDGER_PASS_COUNT: Final = 4
_MAX_CAUSE_COUNT: Final = 8
_MIN_EXPANDED_SHARE: Final = 0.2  # of the missed bytes; the first cause is always expanded
_MAX_TIMELINE_LINK_COUNT: Final = 48
_MAX_LINKS_PER_CAUSE: Final = 8
_MAX_AIRTIME_LINK_COUNT: Final = 9
_MAX_HEADLINE_FLOW_COUNT: Final = 2
_MAX_SHORTENED_PASS_COUNT: Final = 1000


def _rank_links(summary: Summary, compute_time: Callable[[Airtime], float]) -> list[int]:
    links = summary.links
    return sorted(range(len(links)), key=lambda link: -compute_time(links[link].airtime_s))


def _build_callout(run: FinishedRun, finding: Finding) -> Callout:
    advice = finding.advice
    callout = Callout(advice.title, "observed; no bytes are attributed to it", advice.evidence)
    if not finding.example:
        return replace(callout, level="warning")
    sizes = finding.sizes.most_common()
    parts = [f"{describe_size(size)} {outcome.name.lower()}" for outcome, size in sizes]
    parts += [f"{describe_size(finding.late_size)} late"] * bool(finding.late_size)
    arguments = [str(run.directory), finding.example]
    separator = ["--"] * any(argument.startswith("-") for argument in arguments)
    command = shlex.join(["lighttime", "explain", *separator, *arguments])
    worst_loss = list_flow_losses(run, finding.counts + finding.late_counts)[0].format_text()
    level: Level = "error" if sizes else "warning"
    return replace(
        callout, impact=f"{', '.join(parts)}; {worst_loss}", command=command, level=level
    )


def _list_green_losses(summary: Summary) -> list[Callout]:
    if not (summary.has_passed and summary.green_missing_bytes):
        return []
    flows = sorted(summary.flows, key=lambda flow: -flow.bytes.green_missing)
    evidence = [
        f"{flow.name} lacks {describe_size(size)} of {describe_size(flow.bytes.offered)}."
        for flow in flows[:_MAX_CAUSE_COUNT]
        if (size := flow.bytes.green_missing)
    ]
    evidence.append("Lost segments of a best-effort suffix (green_size) are never repaired.")
    impact = f"{describe_size(summary.green_missing_bytes)} missing from delivered bundles"
    return [Callout("Best-effort data was lost", impact, evidence)]


def _list_violations(violations: Iterable[Violation]) -> list[Callout]:
    return [
        Callout(
            f"Audit check {violation.check} failed",
            format_count(violation.count, "violation"),
            [violation.description, *violation.examples[:1]],
        )
        for violation in violations
    ]


def list_callouts(run: FinishedRun, findings: list[Finding]) -> list[Callout]:
    violations = _list_violations(run.summary.violations[:_MAX_CAUSE_COUNT])
    sizes = [item.sizes.total() + item.late_size for item in findings]
    min_size = _MIN_EXPANDED_SHARE * sum(sizes)
    causes = [
        replace(_build_callout(run, item), is_expanded=not index or sizes[index] >= min_size)
        for index, item in enumerate(findings)
    ]
    return [*violations, *causes, *_list_green_losses(run.summary)]


def _list_deviations(run: FinishedRun) -> list[Callout]:
    return [
        Callout(item.title, "the plan needs a correction", [item.detail], level="warning")
        for item in list_deviations(run.run_config, run.reached_time)
    ]


def _list_remedies(
    run: FinishedRun, findings: list[Finding], remedies: RemedyReport | None
) -> list[Callout]:
    """Return the one callout that has all advice, if there is any."""
    suggestions = [line for finding in findings for line in finding.advice.remedies]
    if not (lines := describe_remedies(run, remedies, suggestions)):
        return []
    replay_count = len(remedies.attempts) if remedies else 0
    impact = f"tested by {format_count(replay_count, 'replay')}" if replay_count else "not tested"
    if remedies and remedies.best:
        return [Callout(REMEDY_TITLE, impact, lines, format_options(run, remedies), "ok")]
    return [Callout(REMEDY_TITLE, impact, lines, level="warning")]


def _format_headline(run: FinishedRun) -> str:
    verdict = format_verdict(run.summary)
    late_counts = {flow.stream: flow.late for flow in run.summary.flows}
    for label, counts in (("Undelivered", count_undelivered(run)), ("Late", late_counts)):
        losses = list_flow_losses(run, counts)[:_MAX_HEADLINE_FLOW_COUNT]
        if losses and run.summary.has_passed:
            verdict += f" {label}: {'; '.join(loss.format_text() for loss in losses)}."
    return verdict


def _select_timeline_links(run: FinishedRun, findings: list[Finding]) -> list[int]:
    """Return the links of the nodes in `findings` first, then the busiest, in the plan's order."""
    ranked = _rank_links(run.summary, compute_busy_time)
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
    wasteful = _rank_links(summary, lambda airtime: compute_busy_time(airtime) - airtime.useful)
    busiest = _rank_links(summary, compute_busy_time)
    ranked = dict.fromkeys(link for pair in zip(wasteful, busiest, strict=True) for link in pair)
    return list(ranked)[:_MAX_AIRTIME_LINK_COUNT]


def _format_subtitle(run: FinishedRun) -> str:
    summary, all_settings = run.summary, run.run_config.list_settings(run.reached_time)
    duration_s = summary.plan_time_s if summary.is_stopped else summary.end_time_s
    parts = [
        f"run {run.directory.resolve().name}",
        format_count(len(summary.nodes), "node"),
        format_count(len(run.plan.contacts.start), "contact"),
        f"{format_seconds(duration_s)} from {run.format_time(0)}",
        f"{join_successive_names(item.routing.algorithm for item in all_settings)} routing",
        f"{join_successive_names(item.timers.policy for item in all_settings)} timers",
        f"{summary.payload_mode} payloads",
        f"seed {summary.seed}",
    ]
    return " \u00b7 ".join(parts)


def _list_offered_flows(run: FinishedRun) -> list[Flow]:
    """Return the flows of a stopped run, each up to the last plan time of its source."""
    end_times = {
        node: int(run.read_records(schema.END, node).time.max(initial=-1))
        for node in {flow.source.node for flow in run.plan.flows}
    }
    return [flow.select_period(0, end_times[flow.source.node] + 1) for flow in run.plan.flows]


def _build_unverified_page(run: FinishedRun) -> Page:
    """Return a page without figures, which would cover only the readable ledgers."""
    violations = run.summary.violations
    note = "The missing records also fail checks of other nodes, whether or not those had a fault."
    return Page(
        title=run.summary.scenario,
        subtitle=f"run {run.directory.resolve().name}",
        verdict=format_verdict(run.summary),
        level="error",
        metrics=[build_delivery_metric("Delivered", run.summary)],
        callouts=_list_violations(item for item in violations if item.promise == "evidence"),
        sections=[Section("Audit", [note, *summary_blocks.tabulate_audit(run.summary)])],
    )


def build_run_page(
    run: FinishedRun,
    remedies: RemedyReport | None = None,
    replay_seconds: float = DEFAULT_REPLAY_SECONDS,
) -> Page:
    summary, plan = run.summary, run.plan
    if not summary.has_evidence:
        return _build_unverified_page(run)
    findings = list_findings(run, _MAX_CAUSE_COUNT, replay_seconds)
    diagnoses = [finding.diagnosis for finding in findings]
    full_nodes = {item.node for item in diagnoses if item.failure in STORAGE_FAILURES}
    offered_plan = replace(plan, flows=_list_offered_flows(run)) if summary.is_stopped else plan
    scale, run_config = TimeScale(compute_axis_end(run)), run.run_config
    with ThreadPoolExecutor(1) as executor:  # Polars and NumPy release the GIL
        bound = executor.submit(
            assess_capacity, offered_plan, run_config.actual, run_config.settings
        )
        with track_stage("drawing the charts", _LEDGER_PASS_COUNT) as stage:
            activity = LinkActivity(run)
            stage.advance()
            time_charts = list_storage_charts(run, full_nodes, scale)
            stage.advance()
            if links := _select_timeline_links(run, findings):
                time_charts.append(build_timeline(run, links, scale))
            stage.advance()
            outage_table = tabulate_outages(run)
        with track_stage("bounding the capacity"):
            capacity = bound.result()
    scope = " until the stop, on the whole plan's contacts" * summary.is_stopped
    caption = f"Capacity bound of the flows{scope}: {capacity.describe_bound()}." * bool(plan.flows)
    time_charts.insert(0, build_delivery_chart(run, scale, capacity.actual_bytes, caption))
    marks = list_command_marks(run)
    time_charts = [mark_commands(chart, marks, scale) for chart in time_charts]
    network = build_network_view(run, activity, {item.node for item in diagnoses} - {-1}, scale)

    links = _select_airtime_links(summary)
    labels = [f"all {len(summary.links):,} links", *map(run.format_link, links)]
    airtimes = [summary.airtime_s, *(summary.links[link].airtime_s for link in links)]
    charts = [summary_blocks.build_airtime_chart(labels, airtimes)]
    if summary.latency:
        charts.append(summary_blocks.build_latency_chart(summary))
    peaks = {"peak": [node.peak_storage_bytes for node in summary.nodes]}
    storage_chart = build_peak_storage_chart([node.name for node in summary.nodes], peaks)
    shortened = tabulate_shortened_passes(plan, _MAX_SHORTENED_PASS_COUNT, run.reached_time)
    shortened_callout = Callout(
        shortened.title, "listed under Details", [shortened.caption], level="warning"
    )
    updates = tabulate_plan_updates(run)
    tables = [
        summary_blocks.tabulate_custodians(summary),
        summary_blocks.tabulate_flows(summary),
        summary_blocks.tabulate_links(summary, activity),
        summary_blocks.tabulate_nodes(summary),
        outage_table,
        tabulate_commands(run, marks),
        updates,
        shortened,
    ]
    first_settings, *later_settings = run.run_config.list_settings(run.reached_time)
    has_changed = any(item != first_settings for item in later_settings)
    title = "Settings at the start of this run" if has_changed else "Settings of this run"
    settings = Listing(title, format_settings(first_settings))
    return Page(
        title=summary.scenario,
        subtitle=_format_subtitle(run),
        verdict=_format_headline(run),
        level=get_level(summary),
        metrics=list_metrics(
            summary,
            has_full_store=bool(full_nodes),
            has_storm=any(item.failure == Failure.TIMER_STORM for item in diagnoses),
        ),
        bottleneck=capacity.bottleneck if capacity.offered_bytes and not summary.is_stopped else "",
        callouts=[
            *list_callouts(run, findings),
            *list_backlog_callouts(run),
            *([build_command_callout(run, marks)] if marks else []),
            *([build_update_callout(updates)] if updates.rows else []),
            *_list_deviations(run),
            *([shortened_callout] if shortened.rows else []),
            *_list_remedies(run, findings, remedies),
        ],
        time_axis=scale.build_time_axis([plan]),
        sections=[
            *(
                [Section("Replayed changes", [tabulate_remedies(run, remedies)])]
                if remedies
                else []
            ),
            Section("Network", [network]),
            Section("Timeline", time_charts),
            Section("Airtime and latency", charts),
            Section("Storage", [storage_chart]),
            Section("Audit", summary_blocks.tabulate_audit(summary)),
            Section("Details", [*(table for table in tables if table.rows), settings]),
        ],
    )
