"""Checks that a node which declines an expedited bundle stores no later bulk of its sender."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.priority import is_free_of_bulk, list_bulk_bursts
from lighttime.analysis.audit.priority_changes import (
    find_changed_priorities,
    may_be_changed,
)
from lighttime.analysis.audit.ranges import History, Overlay
from lighttime.analysis.audit.return_routes import limit_to_return_routes
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.audit.streams import FlowTable
from lighttime.analysis.tables import (
    Table,
    concatenate_tables,
    join_table,
    search_rows,
    sort_table,
)
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, NEVER

_EVENT_COLUMNS: Final = (
    *("kind", "node", "time", "position", "incarnation"),
    *("stream", "first", "count", "offset", "peer"),
)


def _mark_resends(shard: Shard, history: History) -> None:
    """Set `is_resend` on the transfers that follow a refusal by their `peer`."""
    is_open = history.is_open > 0
    follows_transfer = np.append(False, is_open[:-1] & ~history.is_last[:-1])
    is_refusal = (history.is_held > 0) & (follows_transfer | (history.position < 0))
    is_event = is_refusal | is_open | (history.kind == schema.RELEASE)
    latest = history[history.find_latest(is_event)]
    is_resend = latest.is_found & is_refusal.take(latest.index) & (latest.peer == history.peer)
    history.set_columns(is_resend=history.is_resend | is_resend)
    if shard.is_continued:
        last = history[history.find_latest(is_event, inclusive=True)[history.is_last]]
        is_carried = last.is_found & is_refusal.take(last.index) & shard.is_continuing(last)
        shard.carry_rows("expedited_refusals", last[is_carried])


def _check_repairs(shard: Shard, resends: Table) -> None:
    """Check that no bulk starts between the resend of a declined bundle and its repairs."""
    bursts = shard.records[schema.TRANSMIT]
    repairs = bursts[(bursts.use == schema.USE_REPAIR) & (bursts.priority == EXPEDITED)]
    resend = join_table(
        sort_table(resends, "end"), incarnation=repairs.incarnation, session=repairs.session
    )
    repairs.set_columns(time=resend.time, end=repairs.start)
    waits = repairs[resend.is_found & (repairs.start <= resend.end)]
    is_free = is_free_of_bulk(shard, list_bulk_bursts(shard), waits)
    shard.findings.require("priority.before_repair", waits, is_free)


def _list_unaccepted(shard: Shard) -> Table:
    """Return the expedited transfers that no acceptance ended, with the `end` of each."""
    bursts = shard.records[schema.TRANSMIT]
    forwards = shard.records[schema.FORWARD]
    expedited = bursts[bursts.priority == EXPEDITED]
    burst = join_table(expedited, incarnation=forwards.incarnation, session=forwards.session)
    flow = shard.flows.find_flows(forwards.stream)
    is_known = flow.is_found & ~may_be_changed(shard.flows.priority_changes, forwards)
    forwards = forwards[np.where(is_known, flow.priority == EXPEDITED, burst.is_found)]
    is_open = np.ones(len(forwards), np.int64)
    forwards.set_columns(id_offset=forwards.custody_id - forwards.first, is_open=is_open)
    forwards.set_columns(is_held=0 * is_open, is_resend=0 * is_open)
    names = (*_EVENT_COLUMNS, "session", "id_offset", "is_open", "is_held", "is_resend")
    carried = shard.prepend_carried("expedited_refusals", forwards.select_columns(*names))
    tables = [shard.prepend_carried("expedited_transfers", carried)]
    streams = np.unique(tables[0].stream)
    for kind in (schema.QUEUE, schema.RELEASE):
        events = shard.records[kind][np.isin(shard.records[kind].stream, streams)]
        zeros = np.zeros(len(events), np.int64)
        events.set_columns(session=zeros, id_offset=zeros, is_open=zeros, is_resend=zeros)
        # A refused bundle is in no class queue, so its `reason` has no other bits.
        events.set_columns(is_held=zeros | (events.reason == schema.HELD_NEIGHBOR_FULL))
        if kind == schema.RELEASE:
            events.set_columns(
                peer=np.where(events.reason == schema.RELEASED_CUSTODY, events.peer, -1)
            )
        tables.append(events)
    history = History(concatenate_tables(tables, names), ("incarnation", "stream", "offset"))
    _mark_resends(shard, history)
    transfers = history[history.is_open > 0]
    is_last = history.is_last.take(transfers.index)
    following = history[np.where(is_last, transfers.index, transfers.index + 1)]
    is_carried = is_last & shard.is_continuing(transfers)
    if shard.is_continued:
        shard.carry_rows("expedited_transfers", transfers[is_carried])
    end_times = shard.incarnations.end_time.take(transfers.incarnation)
    transfers.set_columns(
        end=np.where(is_last, end_times, following.time),
        custody_id=transfers.first + transfers.id_offset,
    )
    _check_repairs(shard, transfers[transfers.is_resend > 0])
    is_accepted = (following.kind == schema.RELEASE) & (following.peer == transfers.peer)
    unaccepted = transfers[~is_accepted & ~is_carried]
    # A sender that cannot learn of a refusal does not resend the bundle for it.
    unaccepted.set_columns(end=limit_to_return_routes(shard.run_config, unaccepted))
    return unaccepted.select_columns(
        "node", "peer", "time", "end", "count", "session", "custody_id"
    )


def collect_refusals(shard: Shard) -> Evidence:
    """Return both ends' records of the expedited transfers that may have been declined."""
    cancellations, declines = shard.records[schema.CANCEL], shard.records[schema.DECLINE]
    is_refusal = (cancellations.reason == schema.CANCELLED_NO_STORAGE) & (
        cancellations.is_sender == 0
    )
    flow = shard.flows.find_flows(declines.stream)
    may_be_expedited = ~flow.is_found | (flow.priority == EXPEDITED)
    may_be_expedited |= may_be_changed(shard.flows.priority_changes, declines)
    names = ("node", "peer", "time")
    return {
        "unaccepted_transfers": _list_unaccepted(shard),
        "refused_blocks": cancellations[
            is_refusal & shard.is_durable(cancellations)
        ].select_columns(*names, "session"),
        "refused_bundles": declines[may_be_expedited & shard.is_durable(declines)].select_columns(
            *names, "custody_id", "count"
        ),
    }


def _list_declined(evidence: Evidence) -> Table:
    """Return the declined expedited transfers, with the receiver's `refusal_time`."""
    unaccepted, bundles = evidence["unaccepted_transfers"], evidence["refused_bundles"]
    unaccepted.set_columns(sender=unaccepted.node, receiver=unaccepted.peer)
    bundles.set_columns(sender=bundles.peer, receiver=bundles.node)
    overlay = Overlay([unaccepted, bundles], ("sender", "receiver"), "custody_id")
    transfers = overlay.split_records(unaccepted)
    bundle = overlay.find_records(bundles, transfers)
    block = join_table(
        evidence["refused_blocks"],
        node=transfers.peer,
        peer=transfers.node,
        session=transfers.session,
    )
    refusal_time = np.minimum(
        np.where(bundle.is_found, bundle.time, NEVER), np.where(block.is_found, block.time, NEVER)
    )
    transfers.set_columns(refusal_time=refusal_time)
    return transfers[refusal_time < NEVER]


def check_overtaking(
    flows: FlowTable, transfers: Table, evidence: Evidence, findings: Findings
) -> None:
    """Check the bulk that left while its sender could not know of a refusal.

    `transfers` is the result of `check_transfers`.
    """
    if not len(evidence["unaccepted_transfers"]):
        return
    declined = sort_table(_list_declined(evidence), "time")
    stored = transfers[transfers.result == schema.STORE]
    stored.set_columns(first=stored.custody_id + stored.sequence_offset)
    # The first declined transfer on the hop that was still open when the bundles left.
    transfer = declined[
        search_rows(
            [declined.node, declined.peer, -declined.end],
            [stored.node, stored.peer, -stored.time - 1],
        )
    ]
    is_later = transfer.is_found & (transfer.time < stored.time)
    suspects = stored[is_later & (transfer.refusal_time < stored.receipt_time)]
    if len(suspects):
        changed, priorities = find_changed_priorities(flows.priority_changes, suspects)
        suspects = changed[priorities <= BULK]
        overlay = Overlay([evidence["offers"], suspects], ("stream",))
        parts = overlay.split_records(suspects)
        offer = overlay.find_records(evidence["offers"], parts)
        findings.require("priority.overtaken", parts, ~offer.is_found | (offer.priority != BULK))
