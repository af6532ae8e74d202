"""Checks that data which arrives before its block's reservation is within the node's budget.

Data precedes its reservation for longer than a second only if its checkpoint is lost. It then
arrives in a first transmission, and the resent checkpoint reserves storage or is refused.
"""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.tables import (
    BoolArray,
    Table,
    concatenate_tables,
    join_table,
    search_rows,
    sort_table,
)
from lighttime.ledger import schema
from lighttime.plan.constants import DAY, NEVER
from lighttime.plan.input_buffers import find_buffered_links, get_input_buffer_size
from lighttime.plan.model import IntArray, Plan

# The ledger does not record when such data is discarded. It counts until a link has brought this
# many later transmissions without a reservation, or for this long.
_MAX_LATER_COUNT: Final = 7
_MAX_DURATION: Final = DAY


def list_arrivals(shard: Shard, budgets: IntArray, usage: IntArray, is_checked: BoolArray) -> Table:
    """Return the RECEIVE records at the nodes `is_checked`; `usage` is by position.

    `is_decisive` is 1 if the node reserved storage for a block, or refused one, on that reception.
    """
    records = shard.records
    received = records[schema.RECEIVE][is_checked.take(records[schema.RECEIVE].node)]
    reservations, cancellations = records[schema.RESERVE], records[schema.CANCEL]
    is_refusal = cancellations.reason == schema.CANCELLED_NO_STORAGE
    # A RECEIVE record follows the other records of its event.
    causes = np.concatenate(
        [reservations.position[reservations.size > 0], cancellations.position[is_refusal]]
    )
    is_decisive = np.zeros(len(records[schema.RECEIVE]) + 1, np.int64)
    is_decisive[records[schema.RECEIVE].position.searchsorted(causes)] = 1
    return received.select_columns(
        *("node", "time", "position", "link", "start", "size"),
        free_size=budgets.take(received.node) - usage.take(received.position),
        is_decisive=is_decisive.take(received.index),
    )


def match_arrivals(evidence: Evidence) -> Evidence:
    """Return the data that may precede a reservation, and the arrivals that make one."""
    arrivals = evidence["arrivals"]
    burst = join_table(evidence["transmissions"], link=arrivals.link, start=arrivals.start)
    is_data = burst.is_found & (burst.data_size > 0)
    is_first = (burst.use == schema.USE_FIRST) | (burst.use == schema.USE_CUSTODY_RESEND)
    # All frames of a burst follow the reservation that one of them makes.
    decisive = arrivals[arrivals.is_decisive > 0]
    is_decided = join_table(decisive, link=arrivals.link, start=arrivals.start).is_found
    data_size = (arrivals.size * (burst.data_size / burst.size.clip(1))).astype(np.int64)
    arrivals.set_columns(sender=burst.node, session=burst.session, data_size=data_size)
    is_checkpoint = (arrivals.is_decisive > 0) & (burst.use == schema.USE_CHECKPOINT_RESEND)
    names = ("node", "time", "position", "link", "sender", "session", "free_size", "data_size")
    return {
        "early_data": arrivals[is_data & is_first & ~is_decided].select_columns(*names),
        "late_checkpoints": arrivals[is_data & is_checkpoint].select_columns(*names),
        "decisions": arrivals[arrivals.is_decisive > 0].select_columns("sender", "session", "time"),
    }


def select_unreserved(evidence: Evidence) -> Table:
    """Return the `early_data` that follows no reservation or refusal of its session, on any link.

    A checkpoint reopens such a session if the node has forgotten it.
    """
    early, decisions, restarts = (
        evidence[name] for name in ("early_data", "decisions", "restarts")
    )
    keys = [[table.sender, table.session, table.time] for table in (decisions, early)]
    decision = decisions[search_rows(*keys)]
    # A restart ends all reservations of its node.
    restart = restarts[search_rows([restarts.node, restarts.time], [early.node, early.time])]
    return early[~decision.is_found | (restart.is_found & (restart.time > decision.time))]


def check_input_buffers(plan: Plan, evidence: Evidence, findings: Findings) -> None:
    """Check that the data in excess of each link's input buffer fits in the free storage."""
    if not len(evidence["late_checkpoints"]):
        return
    early = sort_table(select_unreserved(evidence), "link", "time")
    checkpoints = sort_table(evidence["late_checkpoints"], "time")
    checkpoint = join_table(checkpoints, link=early.link, session=early.session)
    later = early[(np.arange(len(early)) + _MAX_LATER_COUNT).clip(max=len(early) - 1)]
    has_later = (later.link == early.link) & (
        later.index - np.arange(len(early)) == _MAX_LATER_COUNT
    )
    restarts = evidence["restarts"]
    restart = restarts[search_rows([restarts.node, restarts.time], [early.node, checkpoint.time])]
    hops = zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True)
    buffer_sizes = np.array([get_input_buffer_size(plan.nodes[peer], node) for node, peer in hops])
    buffer_sizes *= find_buffered_links(plan)
    end = np.minimum(checkpoint.time, early.time + _MAX_DURATION)
    end = np.where(has_later, np.minimum(end, later.time), end)
    early.set_columns(end=end, change=early.data_size - buffer_sizes.take(early.link))
    is_kept = checkpoint.is_found & (early.time < end) & (early.change > 0)
    kept = early[is_kept & ~(restart.is_found & (restart.time >= early.time))]
    if not len(kept):
        return
    removals = kept.select_columns(
        "node",
        "link",
        time=kept.end,
        position=np.full(len(kept), -1),
        change=-kept.change,
        free_size=np.full(len(kept), NEVER),
    )
    checkpoints.set_columns(change=np.zeros(len(checkpoints), np.int64))
    events = sort_table(
        concatenate_tables([removals, kept, checkpoints], removals.column_names),
        *("node", "time", "position"),
    )
    findings.require("storage.unreserved", events, events.change.cumsum() <= events.free_size)
