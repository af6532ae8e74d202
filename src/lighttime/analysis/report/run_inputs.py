"""The backlog and the plan updates of a run, which its charts do not show."""

from typing import Final

import numpy as np

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import join_names
from lighttime.analysis.recorded_run import clip_to_period
from lighttime.analysis.report.page import Callout
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.plan.constants import SECOND
from lighttime.plan.model import ContactTable
from lighttime.plan.units import describe_duration, describe_size, format_count
from lighttime.scenario.intervals import subtract_contacts

_MAX_LISTED_UPDATE_COUNT: Final = 4


def _describe_contact_time(run: FinishedRun, table: ContactTable) -> str:
    if not len(table.start):
        return NO_VALUE
    durations = table.end - table.start
    volume = describe_size(float(durations / SECOND @ table.rate) / 8)
    links = join_names(map(run.format_link, np.unique(table.link).tolist()))
    return f"{describe_duration(durations.sum(dtype=float))} ({volume}) on {links}"


def tabulate_plan_updates(run: FinishedRun) -> TextTable:
    """Compare the remaining contacts of each update with the plan that its first node knew."""
    rows = []
    revisions = run.run_config.revisions
    for index, update in enumerate(revisions[1:], 1):
        if update.time >= run.reached_time:
            continue
        node = update.nodes[0] if update.nodes else 0
        known = next(item for item in reversed(revisions[:index]) if item.informs_node(node))
        before, after = (
            clip_to_period(revision.contacts, update.time, run.plan.end)
            for revision in (known, update)
        )
        rows.append(
            (
                run.format_time(update.time),
                join_names(map(run.get_name, update.nodes)) if update.nodes else "all nodes",
                _describe_contact_time(run, subtract_contacts(before, after)),
                _describe_contact_time(run, subtract_contacts(after, before)),
            )
        )
    caption = "The timeline and the outages refer to the plan with these updates."
    return TextTable("Plan updates", ("time", "known to", "removed", "added"), rows, caption)


def build_update_callout(updates: TextTable) -> Callout:
    evidence = []
    for time, nodes, removed, added in updates.rows[:_MAX_LISTED_UPDATE_COUNT]:
        parts = [f"removed {removed}"] * (removed != NO_VALUE)
        parts += [f"added {added}"] * (added != NO_VALUE)
        effect = " and ".join(parts) or "changed no contact time"
        evidence.append(f"At {time}, an update for {nodes} {effect}.")
    impact = f"{format_count(len(updates.rows), 'update')}, listed under Details"
    return Callout("Plan updates", impact, evidence, level="neutral")


def list_backlog_callouts(run: FinishedRun) -> list[Callout]:
    flows = [flow for flow in run.plan.flows if flow.is_backlog]
    count = size = expired_count = expired_size = 0
    for flow in flows:
        rows = np.arange(flow.count_submissions(run.plan.end))
        sizes, is_expired = (
            flow.get_sizes(rows),
            flow.get_times(rows) + flow.get_lifetimes(rows) < 0,
        )
        count, size = count + len(rows), size + int(sizes.sum())
        expired_count += int(is_expired.sum())
        expired_size += int(sizes[is_expired].sum())
    if not count:
        return []
    nodes = join_names(run.get_name(flow.source.node) for flow in flows)
    evidence = [f"It was held at {nodes}. It counts as offered, and its latencies include its age."]
    if expired_count:
        evidence.append(
            f"{format_count(expired_count, 'row')} ({describe_size(expired_size)}) had expired "
            "before the start."
        )
    impact = f"{describe_size(size)} in {format_count(count, 'row')}"
    return [Callout("The run started from a backlog", impact, evidence, level="neutral")]
