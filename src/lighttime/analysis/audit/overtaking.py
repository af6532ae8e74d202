"""Checks that a node which declines an expedited bundle stores no later bulk of its sender."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.ranges import History, Overlay
from lighttime.analysis.audit.shard import Shard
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


def _list_unaccepted(shard: Shard) -> Table:
    """Return the expedited transfers that no acceptance ended, with the `end` of each."""
    bursts = shard.records[schema.TRANSMIT]
    forwards = shard.records[schema.FORWARD]
    expedited = bursts[bursts.priority == EXPEDITED]
    burst = join_table(expedited, incarnation=forwards.incarnation, session=forwards.session)
    flow = shard.flows.find_flows(forwards.stream)
    forwards = forwards[np.where(flow.is_found, flow.priority == EXPEDITED, burst.is_found)]
    is_open = np.ones(len(forwards), np.int64)
    forwards.set_columns(id_offset=forwards.custody_id - forwards.first, is_open=is_open)
    names = (*_EVENT_COLUMNS, "session", "id_offset", "is_open")
    tables = [shard.prepend_carried("expedited_transfers", forwards.select_columns(*names))]
    streams = np.unique(tables[0].stream)
    for kind in (schema.QUEUE, schema.RELEASE):
        events = shard.records[kind][np.isin(shard.records[kind].stream, streams)]
        zeros = np.zeros(len(events), np.int64)
        events.set_columns(session=zeros, id_offset=zeros, is_open=zeros)
        if kind == schema.RELEASE:
            events.set_columns(
                peer=np.where(events.reason == schema.RELEASED_CUSTODY, events.peer, -1)
            )
        tables.append(events)
    history = History(concatenate_tables(tables, names), ("incarnation", "stream", "offset"))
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
    is_accepted = (following.kind == schema.RELEASE) & (following.peer == transfers.peer)
    return transfers[~is_accepted & ~is_carried].select_columns(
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


def check_overtaking(transfers: Table, evidence: Evidence, findings: Findings) -> None:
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
        overlay = Overlay([evidence["offers"], suspects], ("stream",))
        parts = overlay.split_records(suspects)
        offer = overlay.find_records(evidence["offers"], parts)
        findings.require("priority.overtaken", parts, ~offer.is_found | (offer.priority != BULK))
