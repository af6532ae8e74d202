"""What the local stage of the audit passes to the cross-node stages, and its partitions."""

from collections.abc import Sequence
from typing import Final, NamedTuple

import msgspec
import numpy as np

from lighttime.analysis.audit.findings import Tally
from lighttime.analysis.tables import Table, concatenate_tables, expand_ranges
from lighttime.plan.model import IntArray

Evidence = dict[str, Table]

# Tables that are joined by submission, and by burst. Every partition reads all other tables.
BUNDLE_TABLES: Final = (
    *("offers", "deliveries", "acknowledgements", "expiries", "reports", "held", "labels"),
    *("forwards", "releases", "receipts", "declines", "services", "link_masks"),
)
LINK_TABLES: Final = ("transmissions", "receptions", "arrivals")
PARTITION_COUNT: Final = 512
# One stream or link is spread over partitions, in segments of its sequence numbers or of the plan.
_SEQUENCE_SEGMENT_BITS: Final = 11
_PLAN_SEGMENT_COUNT: Final = 128


class TransitLoss(NamedTuple):
    """The REGENERATE records of `node`, from `time` on, for bytes lost on their way from `peer`."""

    node: int
    peer: int
    time: int
    record_count: int


class StageResult(msgspec.Struct):
    tally: Tally = msgspec.field(default_factory=Tally)
    digests: dict[int, str] = {}  # by node
    repair_counts: dict[int, int] = {}  # by node
    record_count: int = 0
    restarted_nodes: list[int] = []
    reconnections: list[tuple[int, int]] = []  # (node, peer)
    transit_losses: list[TransitLoss] = []

    def merge_result(self, other: "StageResult") -> None:
        self.tally.merge_tally(other.tally)
        self.digests |= other.digests
        self.repair_counts |= other.repair_counts
        self.record_count += other.record_count
        self.restarted_nodes += other.restarted_nodes
        self.reconnections += other.reconnections
        self.transit_losses += other.transit_losses


def partition_bundles(table: Table) -> tuple[Table, IntArray]:
    """Return `table` with no range that spans two partitions, and each row's partition."""
    segments = table.first >> _SEQUENCE_SEGMENT_BITS
    extra_counts = (table.first + table.count - 1 >> _SEQUENCE_SEGMENT_BITS) - segments
    if extra_counts.any():
        rows, segments = expand_ranges(segments, extra_counts + 1)
        table = table[rows]
        first = np.maximum(table.first, segments << _SEQUENCE_SEGMENT_BITS)
        end = np.minimum(table.first + table.count, segments + 1 << _SEQUENCE_SEGMENT_BITS)
        if "custody_id" in table.column_names:
            table.set_columns(custody_id=table.custody_id + first - table.first)
        if "created" in table.column_names:
            table.set_columns(created=table.created + (first - table.first) * table.interval)
        table.set_columns(first=first, count=end - first)
    return table, (37 * table.stream + segments) % PARTITION_COUNT


def partition_bursts(table: Table, plan_end: int) -> tuple[Table, IntArray]:
    segments = table.start // (plan_end // _PLAN_SEGMENT_COUNT + 1)
    return table, (37 * table.link + segments) % PARTITION_COUNT


def merge_evidence(parts: Sequence[Evidence]) -> Evidence:
    if len(parts) == 1:
        return parts[0]
    return {
        name: concatenate_tables([part[name] for part in parts], table.column_names)
        for name, table in parts[0].items()
    }
