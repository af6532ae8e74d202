"""Checks transmissions and receptions against the planned and the actual contacts."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.antennas import check_antennas
from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.metrics.wall_delay import measure_wall_delay_errors
from lighttime.analysis.tables import (
    BoolArray,
    Selection,
    Table,
    concatenate_tables,
    expand_ranges,
    find_maxima,
    join_table,
    search_rows,
    sort_table,
    sum_groups,
)
from lighttime.ledger.schema import CANCEL, CANCELLED_NO_STORAGE, RECEIVE, TRANSMIT
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.delay_steps import DELAY_STEP_DIVISOR, MIN_DELAY_STEP
from lighttime.plan.model import ContactTable, IntArray, Schedule
from lighttime.plan.plugins import LOSS_MODELS

_BIT_NANOSECONDS: Final = 8 * SECOND
_DELAY_TOLERANCE_DIVISOR: Final = 100


def find_contacts(table: ContactTable, link: IntArray, start: IntArray, end: IntArray) -> Selection:
    """Return the row in which each interval ends, if adjacent rows cover the whole interval.

    `window_start` is exact, or not later than any `start` less its acquisition time.
    """
    used_links = np.bincount(link).nonzero()[0]
    first_rows = table.offsets.take(used_links)
    link_ranks, rows = expand_ranges(first_rows, table.offsets.take(used_links + 1) - first_rows)
    # A section of a long run overlaps few of its links' rows.
    times = table.acquisition_time
    earliest = start.min(initial=NEVER) - (0 if times is None else times.take(rows).max(initial=0))
    is_near = table.end.take(rows) >= earliest
    is_near &= table.start.take(rows) <= np.maximum(start, end).max(initial=0)
    link_ranks, rows = link_ranks[is_near], rows[is_near]
    contacts = Table(start=table.start, end=table.end, rate=table.rate, delay=table.delay)[rows]
    contacts.set_columns(row=rows, is_lossy=(table.loss.take(rows) > 0).astype(np.int64))
    contacts.set_columns(acquisition_time=0 * rows if times is None else times.take(rows))
    is_window_start = np.ones(len(rows), bool)
    is_window_start[1:] = contacts.start[1:] != contacts.end[:-1]
    is_window_start[1:] |= link_ranks[1:] != link_ranks[:-1]
    window_rows = np.maximum.accumulate(np.arange(len(rows)) * is_window_start)
    contacts.set_columns(window_start=contacts.start.take(window_rows))
    queries = [used_links.searchsorted(link), np.maximum(start, end - 1)]
    contact = contacts[search_rows([link_ranks, contacts.start], queries)]
    is_covered = (contact.window_start <= start) & (start <= end) & (end <= contact.end)
    return contacts[np.where(is_covered, contact.index, -1)]


def has_exact_duration(bursts: Table, rate: IntArray) -> BoolArray:
    """Return whether `end - start` equals ceil(size * 8e9 / rate)."""
    duration = bursts.end - bursts.start
    # Both products may wrap around. Their difference is exact if the quotient is close.
    excess = duration * rate - bursts.size * _BIT_NANOSECONDS
    is_close = np.abs(bursts.size / np.maximum(rate, 1) * _BIT_NANOSECONDS - duration) < 1000
    is_exact: BoolArray = is_close & (excess >= 0) & (excess < rate)
    return is_exact


def _list_bursts(shard: Shard) -> Table:
    """Return the TRANSMIT records, after each link's last one of the earlier sections."""
    names = ("node", "time", "incarnation", "link", "start", "end")
    return shard.prepend_carried("last_bursts", shard.records[TRANSMIT].select_columns(*names))


def _find_rates(shard: Shard, bursts: Table, last: Selection) -> IntArray:
    """Return the least rate of the radio's contacts from each burst's start to its `last` one."""
    table, rates = shard.run_config.radio, last.rate.copy()
    indexes = (last.is_found & (last.start > bursts.start)).nonzero()[0]
    if len(indexes):
        starts = bursts.start.take(indexes)
        first_rows = find_contacts(table, bursts.link.take(indexes), starts, starts).row
        owners, rows = expand_ranges(first_rows, last.row.take(indexes) - first_rows)
        np.minimum.at(rates, indexes.take(owners), table.rate.take(rows))
    return rates


def _check_transmissions(shard: Shard) -> None:
    require, plan = shard.findings.require, shard.run_config.plan
    bursts = shard.records[TRANSMIT]
    require("link.wrong_node", bursts, plan.link_source.take(bursts.link) == bursts.node)
    # A transmitter may be unaware of an update that takes the receiver's antenna.
    schedule = plan.schedule if shard.run_config.revisions else None
    contacts = schedule.contacts if schedule else plan.contacts
    planned = find_contacts(contacts, bursts.link, bursts.start, bursts.end)
    radio = find_contacts(shard.run_config.radio, bursts.link, bursts.start, bursts.end)
    is_inside = planned.is_found & radio.is_found
    require("link.outside_plan", bursts, is_inside)
    is_consistent = (bursts.start <= bursts.time) & (bursts.time <= bursts.end)
    is_consistent &= (bursts.start <= bursts.last_start) & (bursts.last_start <= bursts.end)
    is_consistent &= ~is_inside | has_exact_duration(bursts, _find_rates(shard, bursts, radio))
    require("link.rate", bursts, is_consistent)

    # After an unscripted restart a node may transmit in the same plan interval again.
    truncations = shard.incarnations.is_truncated
    ordered = sort_table(_list_bursts(shard), "link")
    timeline = (truncations.cumsum() - truncations).take(ordered.incarnation)
    is_disjoint = np.ones(len(ordered), bool)
    is_disjoint[1:] = (ordered.link[1:] != ordered.link[:-1]) | (timeline[1:] != timeline[:-1])
    is_disjoint[1:] |= ordered.start[1:] >= ordered.end[:-1]
    require("link.overlap", ordered, is_disjoint)
    if shard.is_continued:
        is_last = np.diff(ordered.link, append=-1) != 0
        shard.carry_rows("last_bursts", ordered[is_last & (timeline == truncations.sum())])


def _check_receptions(shard: Shard) -> None:
    require = shard.findings.require
    received = shard.records[RECEIVE]
    destinations = shard.run_config.plan.link_destination.take(received.link)
    require("link.wrong_node", received, destinations == received.node)
    contact = find_contacts(
        shard.run_config.actual, received.link, received.first_start, received.end
    )
    require("link.outside_contact", received, contact.is_found)
    error = np.abs(received.arrival - received.end - contact.delay)
    is_on_time = ~contact.is_found | (error <= contact.delay // _DELAY_TOLERANCE_DIVISOR)
    require("link.delay", received, is_on_time & (received.time >= received.arrival))


def _has_unplanned_delays(shard: Shard, schedule: Schedule) -> bool:
    """Return whether a node of `shard` with `antennas` can receive at another time than planned."""
    plan, actual = shard.run_config.plan, shard.run_config.actual
    nodes = [node for node in set(shard.incarnations.node.tolist()) if plan.nodes[node].antennas]
    links = np.isin(plan.link_destination, nodes).nonzero()[0]
    first_rows = actual.offsets.take(links)
    ranks, rows = expand_ranges(first_rows, actual.offsets.take(links + 1) - first_rows)
    starts = actual.start.take(rows)
    planned = find_contacts(schedule.contacts, links.take(ranks), starts, starts)
    return bool((planned.is_found & (planned.delay != actual.delay.take(rows))).any())


def _check_schedule(shard: Shard, schedule: Schedule) -> None:
    """Check that each record had its link and an antenna for one acquisition time before it."""
    plan, bursts, received = shard.run_config.plan, shard.records[TRANSMIT], shard.records[RECEIVE]
    names = ("node", "time", "link", "end")
    parts = [bursts, received.select_columns(*names, start=received.first_start)]
    uses = concatenate_tables(parts, (*names, "start"))
    last = find_contacts(schedule.contacts, uses.link, uses.start, uses.end)
    start = uses.start - last.acquisition_time
    shard.findings.require("link.acquisition", uses, ~last.is_found | (start >= last.window_start))

    start = np.maximum(start, last.window_start)
    first = find_contacts(schedule.contacts, uses.link, start, start)
    sources, destinations = plan.link_source.take(uses.link), plan.link_destination.take(uses.link)
    is_inbound = uses.node == destinations
    uses.set_columns(
        peer=np.where(is_inbound, sources, destinations),
        is_outbound=(~is_inbound).astype(np.int64),
        start=start + is_inbound * first.delay,
        end=uses.end + is_inbound * last.delay,
    )
    check_antennas(shard, uses[last.is_found], schedule.wired_links, "antenna_events")
    if _has_unplanned_delays(shard, schedule):
        # A segment has the delay at its end. If that has fallen, its start arrives no earlier.
        starts = received.first_start
        initial = find_contacts(shard.run_config.actual, received.link, starts, starts)
        delays = np.maximum(received.arrival - received.end, initial.delay * initial.is_found)
        uses.set_columns(
            start=np.concatenate([bursts.start, np.minimum(starts + delays, received.arrival)]),
            end=np.concatenate([bursts.end, received.arrival]),
        )
        check_antennas(shard, uses[last.is_found], schedule.wired_links, "actual_antenna_events")


def _find_unrecorded_links(shard: Shard) -> Table:
    """Return the links whose TRANSMIT records may be missing from `time` on."""
    plan, incarnations = shard.run_config.plan, shard.incarnations
    truncated = incarnations[incarnations.is_truncated > 0]
    was_truncated = "truncations" in shard.carried
    if was_truncated or len(truncated):
        shard.carry_rows("truncations", truncated)
    if was_truncated or not len(truncated):
        return Table(link=truncated.index[:0], time=truncated.index[:0])
    first_truncated = np.full(len(plan.nodes), NEVER)
    np.minimum.at(first_truncated, truncated.node, truncated.index)
    bursts = _list_bursts(shard)
    recorded = bursts[bursts.incarnation <= first_truncated.take(bursts.node)]
    links = (first_truncated.take(plan.link_source) < NEVER).nonzero()[0]
    ends = find_maxima(recorded.link, recorded.end, len(plan.link_source)).take(links)
    resume_times = incarnations.end_time.take(first_truncated.take(plan.link_source.take(links)))
    return Table(link=links, time=np.minimum(ends, resume_times))


def _find_due_times(shard: Shard, bursts: Table) -> IntArray:
    """Return when the receiver must have processed each burst, or NEVER if it may be lost."""
    run_config = shard.run_config
    if run_config.settings.loss_model not in LOSS_MODELS.built_in_names:
        return np.full(len(bursts), NEVER)
    contact = find_contacts(run_config.actual, bursts.link, bursts.start, bursts.end)
    is_carried = contact.is_found & (contact.start <= bursts.start) & (contact.is_lossy == 0)
    latency = contact.delay + run_config.settings.processing_delay
    due_times = bursts.end + latency
    if run_config.plan.has_linear_delays:  # a segment may wait for one of the previous step
        max_wait = 2 * (contact.delay // DELAY_STEP_DIVISOR).clip(MIN_DELAY_STEP)
        due_times = due_times + max_wait
    if run_config.crashes:
        crashes = np.array(
            [(crash.node, crash.time, crash.downtime) for crash in run_config.crashes]
        )
        receivers = run_config.plan.link_destination.take(bursts.link)
        rows = search_rows([crashes[:, 0], crashes[:, 1]], [receivers, due_times])
        is_carried &= (rows < 0) | (crashes[rows, 1] + crashes[rows, 2] < bursts.start + latency)
    return np.where(is_carried, due_times, NEVER)


def check_links(shard: Shard) -> Evidence:
    """Check each end of a link by itself, and return the records that both ends must agree on."""
    _check_transmissions(shard)
    _check_receptions(shard)
    if schedule := shard.run_config.plan.schedule:
        _check_schedule(shard, schedule)
    bursts, received = shard.records[TRANSMIT], shard.records[RECEIVE]
    cancellations = shard.records[CANCEL][shard.records[CANCEL].reason == CANCELLED_NO_STORAGE]
    shard.findings.tally.add_checked("link", len(bursts) + len(received))
    names = ("node", "link", "start", "end", "size")
    return {
        "transmissions": bursts.select_columns(
            *(*names, "data_size", "use", "session"),
            peer=shard.run_config.plan.link_destination.take(bursts.link),
            due_time=_find_due_times(shard, bursts),
        ),
        "receptions": received.select_columns(*names, "first_start", "redundant_size"),
        "cancellations": cancellations.select_columns("node", "peer", "session"),
        "early_failures": Table(node=np.array(shard.early_failures, np.int64)),
        "unrecorded_links": _find_unrecorded_links(shard),
        "wall_delay_errors": measure_wall_delay_errors(received, shard.run_config),
    }


def _check_losses(evidence: Evidence, findings: Findings, lost: Table) -> None:
    """Reject the incompletely received bursts `lost` that were due before either node ended.

    An unscripted restart loses frames in flight, and records of receptions.
    """
    nodes, restarts = evidence["nodes"], evidence["restarts"]
    is_loss_explained = np.zeros(len(lost), bool)
    for ends in (lost.node, lost.peer):
        node = join_table(nodes, node=ends)
        is_loss_explained |= ~node.is_found | (node.end_time <= lost.due_time)
        is_loss_explained |= np.isin(ends, restarts.node[restarts.scripted == 0])
    is_loss_explained |= np.isin(lost.peer, evidence["early_failures"].node)
    lost.set_columns(time=lost.start)
    findings.require("link.unreceived", lost, is_loss_explained)


def match_receptions(evidence: Evidence, findings: Findings) -> IntArray:
    """Check that receptions and transmissions agree; return each burst's redundant bytes."""
    bursts, received = evidence["transmissions"], evidence["receptions"]
    burst = join_table(bursts, link=received.link, start=received.start)
    is_part = burst.is_found & (received.first_start >= burst.start) & (received.end <= burst.end)
    # The extra group, at index -1, collects the receptions without a transmission.
    sizes = sum_groups(burst.index, received.size, len(bursts) + 1)
    _check_losses(evidence, findings, bursts[sizes[:-1] < bursts.size])
    is_valid = is_part & (sizes.take(burst.index) <= burst.size)
    if not is_valid.all():
        # After an unscripted restart, a receiver may process the same segments again.
        restarts = evidence["restarts"]
        has_restarted = np.isin(received.node, restarts.node[restarts.scripted == 0])
        is_valid |= is_part & has_restarted & (received.size <= burst.size)
        unrecorded = join_table(evidence["unrecorded_links"], link=received.link)
        is_valid |= unrecorded.is_found & (received.start >= unrecorded.time)
    received.set_columns(time=received.end)
    findings.require("link.untransmitted", received, is_valid)
    return sum_groups(burst.index, received.redundant_size, len(bursts) + 1)[:-1]
