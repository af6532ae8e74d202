"""Replays the life of every copy at one node, from STORE or RECOVER to RELEASE."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.ranges import History
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.tables import BoolArray, Table, concatenate_tables
from lighttime.ledger.schema import FORWARD, HELD, MERGE, RECOVER, RELEASE, RELEASED_CUSTODY, STORE
from lighttime.plan.model import IntArray

# Event kinds beside the schema's: a RECOVER record as the last event of the previous incarnation,
# and a RELEASE whose reason is not custody.
_SURVIVE: Final = -1
_DISCARD: Final = -2
_COMMON_COLUMNS: Final = (
    "node",
    "time",
    "position",
    "stream",
    "first",
    "count",
    "offset",
    "length",
)


def _collect_events(shard: Shard) -> Table:
    records = shard.records
    releases, recovered, held = records[RELEASE], records[RECOVER], shard.select_final(HELD)
    has_predecessor = shard.incarnations.is_last.take(recovered.incarnation - 1) == 0
    shard.findings.require("custody.not_recovered", recovered, has_predecessor)
    survivors = recovered[has_predecessor]
    survivors.set_columns(
        kind=np.full(len(survivors), _SURVIVE), incarnation=survivors.incarnation - 1
    )
    held.set_columns(depth=np.zeros(len(held), np.int64))
    release_kinds = np.where(releases.reason == RELEASED_CUSTODY, RELEASE, _DISCARD)
    names = (*_COMMON_COLUMNS, "incarnation", "depth")
    tables = [records[STORE], recovered, records[MERGE], records[FORWARD], survivors, held]
    tables.append(releases.select_columns(*names, kind=release_kinds))
    return shard.prepend_carried("copies", concatenate_tables(tables, (*names, "kind")))


def _compute_depths(history: History, is_creation: BoolArray, is_merge: BoolArray) -> IntArray:
    """Return the maximum depth of the latest creation and the merges since, at each event."""
    depths = history.depth * (is_creation | is_merge)
    maxima: IntArray = np.maximum.accumulate(is_creation.cumsum() << 32 | depths)
    return maxima & 0xFFFFFFFF


def check_copies(shard: Shard) -> None:
    """Check the depth rule, and that no copy appears or disappears without a record."""
    require = shard.findings.require
    history = History(_collect_events(shard), ("incarnation", "stream", "offset"))
    kind = history.kind
    is_creation = (kind == STORE) | (kind == RECOVER)
    is_change = is_creation | (kind == RELEASE) | (kind == _DISCARD)
    is_inventory = (kind == _SURVIVE) | (kind == HELD)

    change = history[history.find_latest(is_change)]
    is_held = change.is_found & is_creation.take(change.index)
    require("custody.stored_twice", history, ~(is_creation & is_held))
    require("custody.unheld_copy", history, is_held | is_creation | is_inventory)
    require("storage.accounting", history, ~is_held | (history.length == change.length))
    depths = _compute_depths(history, is_creation, kind == MERGE)
    is_forward, is_release = is_held & (kind == FORWARD), is_held & (kind == RELEASE)
    require("custody.transfer_depth", history, ~is_forward | (history.depth == depths + 1))
    require("custody.depth_rule", history, ~is_release | (history.depth > depths))

    # An incarnation's committed copies must equal the next one's RECOVER or the final HELD records.
    is_durable = shard.is_durable(history) | (kind == RECOVER)
    last = history[history.is_last]
    committed = history.find_latest(is_change & is_durable, inclusive=True).take(last.index)
    is_committed = (committed >= 0) & is_creation.take(committed)
    is_valid = is_committed == is_inventory.take(last.index)
    if shard.is_continued:
        is_valid |= shard.is_continuing(last)
        is_live = is_committed & shard.is_continuing(last)
        live_depths = depths.take(last.index[is_live])
        shard.carry_rows("copies", history[committed[is_live]], kind=STORE, depth=live_depths)
    if len(shard.records[RECOVER]):
        depths = _compute_depths(history, is_creation & is_durable, (kind == MERGE) & is_durable)
        is_valid &= (last.kind != _SURVIVE) | (last.depth == depths.take(last.index))
    is_final = shard.incarnations.is_final.take(last.incarnation) > 0
    require("custody.not_recovered", last, is_valid | is_final)
    require("custody.final_holdings", last, is_valid | ~is_final)
    is_new = is_creation & (history.position >= 0)
    shard.findings.tally.add_checked("custody", history.count.sum(where=is_new))
