"""The content of the live page. Every string is plain text."""

import dataclasses
from typing import Final

import msgspec

from lighttime.analysis.formatting import format_interval, format_time, join_names
from lighttime.analysis.report.page import Level, Metric
from lighttime.analysis.report.run_metrics import get_level
from lighttime.analysis.summary import format_verdict
from lighttime.analysis.text_table import TextTable
from lighttime.plan.constants import SECOND
from lighttime.plan.units import describe_duration, describe_size, format_count
from lighttime.watch import tables
from lighttime.watch.observer import LIVE_STATES, Observation

_MAX_CAUSE_COUNT: Final = 5
_STATE_TEXTS: Final[dict[str, tuple[str, Level]]] = {
    "starting": ("The run is starting.", "neutral"),
    "running": ("The run is in progress.", "neutral"),
    "paused": ("The run is paused.", "warning"),
    "stalled": ("The run is stalled.", "error"),
    "stopping": ("The run is ending.", "neutral"),
    "auditing": ("The run has ended, and is being audited.", "neutral"),
    "interrupted": ("The run is interrupted; `lighttime resume` continues it.", "error"),
    "failed": ("The run has failed.", "error"),
}


class TableView(msgspec.Struct):
    table: TextTable
    numeric_columns: set[int]
    is_half_width: bool


class View(msgspec.Struct):
    title: str
    subtitle: str
    verdict: str
    level: Level
    notices: list[str] = []
    metrics: list[Metric] = []
    tables: list[TableView] = []


def _build_table_view(table: TextTable, is_half_width: bool = False) -> TableView:
    table = dataclasses.replace(table, highlighted_rows=list(table.highlighted_rows))
    return TableView(table, table.numeric_columns, is_half_width)


def _list_notices(observation: Observation) -> list[str]:
    status = observation.status
    notices = [status.failure] if status.failure else []
    notices += [f"It waits for {cause}." for cause in status.waiting_for[:_MAX_CAUSE_COUNT]]
    notices += [f"Host {name} does not answer." for name in observation.silent_hosts]
    down_nodes = [sample.node for sample in observation.samples.values() if sample.is_down]
    for label, nodes in (("Silent", observation.list_silent_nodes()), ("Down", down_nodes)):
        if nodes:
            names = join_names(status.nodes[node].name for node in sorted(nodes))
            notices.append(f"{label}, and not in the stores, backlog and deadlines below: {names}.")
    if status.command_count > len(observation.commands):
        notices.append("The hosts have commands that this run directory lacks so far.")
    if observation.is_in_process and status.state in LIVE_STATES:
        notices.append("An in-process run does not publish its stores, backlog and deadlines.")
    return notices


def _build_clock_metric(observation: Observation) -> Metric:
    status = observation.status
    if status.speed is None:
        return Metric("Clock", "unpaced", "as fast as possible")
    if status.state == "paused":
        return Metric("Clock", "paused", f"continues at {status.speed:g}x", "warning")
    if status.state != "running":
        return Metric("Clock", status.state, f"set to {status.speed:g}x")
    return Metric("Clock", f"{status.speed:g}x", f"lag {status.lag_s * 1000:,.0f} ms")


def _list_metrics(observation: Observation) -> list[Metric]:
    status, run_input, time = observation.status, observation.run_input, observation.plan_time
    plan = run_input.run_config.plan
    progress = f"{describe_duration(time)} of {describe_duration(status.plan_end_s * SECOND)}"
    metrics = [Metric("Plan time", format_time(plan, time), progress)]
    delivered_size = describe_size(status.delivered_bytes)
    delivered_count = format_count(status.delivered_bundles, "bundle")
    if observation.summary:
        return [*metrics, Metric("Delivered", delivered_size, delivered_count)]
    if status.state not in LIVE_STATES:
        return metrics
    samples = tables.list_known_samples(observation)
    prefix = "\u2265 " * (observation.has_samples and len(samples) < len(plan.nodes))
    silence_prefix = "\u2265 " * bool(observation.list_silent_nodes())
    open_count, down_count = (
        len(tables.find_open_rows(table, time))
        for table in (run_input.actual_passes, run_input.outages)
    )
    metrics += [
        _build_clock_metric(observation),
        Metric(
            "Open links",
            f"{open_count:,}",
            f"{down_count:,} planned but down",
            "warning" if down_count else "neutral",
        ),
        Metric("Arrived", silence_prefix + delivered_size, silence_prefix + delivered_count),
    ]
    if samples:
        risk_size = sum(sample.risk_size for sample in samples)
        unconfirmed_size = sum(sample.unconfirmed_risk_size for sample in samples)
        backlog_size = int(tables.sum_backlog(samples).sum())
        metrics += [
            Metric("Backlog", prefix + describe_size(backlog_size), "in all stored copies"),
            Metric(
                "Deadlines at risk",
                prefix + describe_size(risk_size),
                f"and {describe_size(unconfirmed_size)} unconfirmed",
                "error" if risk_size else "warning" if unconfirmed_size else "neutral",
            ),
        ]
    return metrics


def _format_subtitle(observation: Observation) -> str:
    status, plan = observation.status, observation.run_input.run_config.plan
    parts = [f"run {observation.name}", format_count(len(plan.nodes), "node")]
    parts.append(f"{status.payload_mode} payloads")
    if times := [sample.plan_time for sample in observation.samples.values()]:
        parts.append(f"nodes sampled {format_interval(plan, min(times), max(times))}")
    return " \u00b7 ".join(parts)


def build_view(observation: Observation, events: TextTable) -> View:
    status, notices = observation.status, _list_notices(observation)
    title, subtitle = observation.run_input.run_config.name, _format_subtitle(observation)
    if summary := observation.summary:
        verdict, level = f"The run has ended. {format_verdict(summary)}", get_level(summary)
    else:
        verdict, level = _STATE_TEXTS[status.state]
    commands = [row for row in events.rows if row[1] == "command"]
    if commands and status.state in LIVE_STATES:
        subtitle += f" \u00b7 last command: {commands[0][2]}, at {commands[0][0]}"
    blocks = []
    if observation.has_samples:
        if tables.list_known_samples(observation):
            blocks.append(_build_table_view(tables.tabulate_backlog(observation)))
            blocks.append(_build_table_view(tables.tabulate_risks(observation)))
        blocks.append(_build_table_view(tables.tabulate_stores(observation), True))
    if status.state in LIVE_STATES:
        blocks.append(_build_table_view(tables.tabulate_links(observation), bool(blocks)))
    blocks.append(_build_table_view(events))
    return View(title, subtitle, verdict, level, notices, _list_metrics(observation), blocks)
