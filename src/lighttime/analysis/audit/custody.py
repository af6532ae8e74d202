"""Matches custody releases at the sender with durable custody at the next hop."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.ranges import Overlay, coalesce_ranges
from lighttime.analysis.audit.shard import Shard
from lighttime.analysis.metrics.airtime import measure_block_charges
from lighttime.analysis.tables import BoolArray, Selection, Table, concatenate_tables, sort_table
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER

_TRANSFER_COLUMNS: Final = ("node", "time", *schema.FIELDS[schema.STORE])
_HOP: Final = ("sender", "receiver")
_NEIGHBORS: Final = ("node", "peer")
_ID_COLUMNS: Final = (*_NEIGHBORS, "custody_id", "count")


def _list_receipts(shard: Shard) -> Table:
    """Return the durably received transfers in execution order."""
    records = shard.records
    merged = concatenate_tables(
        [records[schema.STORE], records[schema.MERGE], records[schema.DUPLICATE]],
        (*_TRANSFER_COLUMNS, "kind", "position", "incarnation"),
    )
    rows = ((merged.peer >= 0) & shard.is_durable(merged)).nonzero()[0]
    receipts = merged[rows.take(merged.position.take(rows).argsort(kind="stable"))]
    return shard.prepend_carried("unsignalled_receipts", receipts)


def _check_signals(shard: Shard) -> Table:
    """Return the durably received transfers, with the time of their accepting signal or NEVER."""
    receipts = _list_receipts(shard)
    signals = shard.records[schema.SIGNAL][shard.records[schema.SIGNAL].accepted != 0]
    earlier_ids = shard.carried.get("received_ids", receipts[receipts.time[:0]])
    # A SIGNAL record after the last commit before an unscripted restart may be missing. The killed
    # incarnation need not be the first that received the transfer.
    incarnations = shard.incarnations
    truncated = receipts[incarnations.is_truncated.take(receipts.incarnation) > 0]
    truncated.set_columns(end_time=incarnations.end_time.take(truncated.incarnation))
    overlay = Overlay([receipts, signals, truncated, earlier_ids], _NEIGHBORS, "custody_id")

    signalled = overlay.split_records(signals)
    receipt = overlay.find_records(receipts, signalled)
    is_committed = receipt.is_found & (shard.find_next_commits(receipt) < signalled.position)
    is_committed |= overlay.find_records(earlier_ids, signalled).is_found
    shard.findings.require("custody.premature_signal", signalled, is_committed)

    receipts.set_columns(sequence_offset=receipts.first - receipts.custody_id)
    received = overlay.split_records(receipts)
    received.set_columns(first=received.custody_id + received.sequence_offset)
    is_unique = _is_same_transfer(received, overlay.find_records(receipts, received))
    shard.findings.require("custody.reused_id", received, is_unique)
    signal = overlay.find_records(signals, received)
    unrecorded = overlay.find_records(truncated, received)
    signal_time = np.minimum(
        np.where(signal.is_found, signal.time, NEVER),
        np.where(unrecorded.is_found, unrecorded.end_time, NEVER),
    )
    received.set_columns(signal_time=signal_time)
    if shard.is_continued:
        ids = concatenate_tables([earlier_ids, receipts], _ID_COLUMNS)
        shard.carry_rows("received_ids", coalesce_ranges(ids, _NEIGHBORS, "custody_id"))
        shard.carry_rows("unsignalled_receipts", received[signal_time == NEVER])
        received = received[signal_time < NEVER]
    return received.select_columns(*_TRANSFER_COLUMNS, "kind", "signal_time")


def _check_custody_ids(shard: Shard) -> None:
    """Check that each custody identifier is sent to a neighbor at most once."""
    forwards = shard.records[schema.FORWARD].select_columns(*_ID_COLUMNS, "time")
    ids = sort_table(shard.prepend_carried("sent_ids", forwards), *_NEIGHBORS, "custody_id")
    is_unique = np.ones(len(ids), bool)
    is_unique[1:] = (ids.node[1:] != ids.node[:-1]) | (ids.peer[1:] != ids.peer[:-1])
    is_unique[1:] |= ids.custody_id[1:] >= (ids.custody_id + ids.count)[:-1]
    shard.findings.require("custody.reused_id", ids, is_unique)
    if shard.is_continued:
        shard.carry_rows("sent_ids", coalesce_ranges(ids, _NEIGHBORS, "custody_id"), time=0)


def collect_transfers(shard: Shard) -> Evidence:
    """Check that signals follow commits, and return both ends' records of custody transfers."""
    _check_custody_ids(shard)
    records = shard.records
    forwards, releases = records[schema.FORWARD], records[schema.RELEASE]
    transferred = releases[releases.reason == schema.RELEASED_CUSTODY]
    return {
        "forwards": forwards.select_columns(
            *_TRANSFER_COLUMNS, "session", block_charge=measure_block_charges(forwards)
        ),
        "releases": transferred.select_columns(*_TRANSFER_COLUMNS),
        "receipts": _check_signals(shard),
        "declines": records[schema.DECLINE].select_columns(*_ID_COLUMNS, "stream", "first"),
    }


def _is_same_transfer(parts: Table, other: Selection) -> BoolArray:
    is_same = other.is_found
    for name in ("stream", "sequence_offset", "offset", "length", "depth"):
        is_same &= getattr(parts, name) == getattr(other, name)
    return is_same


def check_transfers(evidence: Evidence, findings: Findings) -> Table:
    """Check every release against its transfer.

    Return the parts of the FORWARD records, with the receiver's record kind (or 0) as `result`.
    """
    forwards, releases = evidence["forwards"], evidence["releases"]
    receipts, declines = evidence["receipts"], evidence["declines"]
    for table in (forwards, releases):
        table.set_columns(sender=table.node, receiver=table.peer)
    for table in (receipts, declines):
        table.set_columns(sender=table.peer, receiver=table.node)
    for table in (forwards, releases, receipts):
        table.set_columns(sequence_offset=table.first - table.custody_id)
    overlay = Overlay([forwards, releases, receipts, declines], _HOP, "custody_id")

    released = overlay.split_records(releases)
    forward = overlay.find_records(forwards, released)
    is_sent = _is_same_transfer(released, forward) & (forward.time <= released.time)
    findings.require("custody.unsent", released, is_sent)
    receipt = overlay.find_records(receipts, released)
    is_confirmed = _is_same_transfer(released, receipt) & (receipt.signal_time < released.time)
    findings.require("custody.unconfirmed", released, is_confirmed)

    received = overlay.split_records(receipts)
    forward = overlay.find_records(forwards, received)
    is_sent = _is_same_transfer(received, forward) & (forward.time <= received.time)
    if not is_sent.all():
        restarts = evidence["restarts"]
        is_sent |= ~forward.is_found & np.isin(received.peer, restarts.node[restarts.scripted == 0])
    findings.require("custody.unsent", received, is_sent)

    sent = overlay.split_records(forwards)
    receipt = overlay.find_records(receipts, sent)
    is_declined = overlay.find_records(declines, sent).is_found
    sent.set_columns(result=np.where(receipt.is_found, receipt.kind, is_declined * schema.DECLINE))
    sent.set_columns(receipt_time=receipt.time)
    return sent
