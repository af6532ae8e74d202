"""The length of bundles' paths, and the nodes that stored a bundle more than once."""

import numpy as np

from lighttime.analysis.audit.ranges import Overlay, coalesce_ranges
from lighttime.analysis.audit.streams import FlowTable, get_stream_kinds
from lighttime.analysis.tables import Table, sort_table
from lighttime.ledger import schema


def mark_repeated_receipts(receipts: Table, flows: FlowTable) -> Table:
    """Split `receipts` at each other's bounds, and add the column `is_revisit`.

    A node that has released a bundle stores it anew when it arrives again. Unless the bundle has
    come through a loop, that transfer was needless, so its `kind` becomes DUPLICATE.
    """
    receipts = sort_table(receipts, "time", "kind")
    receipts.set_columns(id_offset=receipts.custody_id - receipts.first)
    overlay = Overlay([receipts], ("node", "stream", "offset"))
    parts = overlay.split_records(receipts)
    original = overlay.find_records(receipts, parts)
    is_stored = parts.kind == schema.STORE
    is_repeated = is_stored & (original.index != parts.index)
    is_returned = is_stored & (parts.node == flows.find_endpoints(parts.stream)[0])
    parts.set_columns(
        custody_id=parts.first + parts.id_offset,
        is_revisit=(is_repeated | is_returned).astype(np.int64),
        kind=np.where(is_repeated & (parts.depth <= original.depth), schema.DUPLICATE, parts.kind),
    )
    return parts


def measure_paths(receipts: Table, deliveries: Table, flows: FlowTable) -> Table:
    """Return one row of sums over the result of `mark_repeated_receipts`."""
    is_report = get_stream_kinds(receipts.stream) == schema.REPORT_STREAM
    revisits = coalesce_ranges(receipts[(receipts.is_revisit > 0) & ~is_report], ("stream",))
    is_local = receipts.node == flows.find_endpoints(receipts.stream)[1]
    arrivals = receipts[is_local & (receipts.kind == schema.STORE)]
    overlay = Overlay([arrivals, deliveries], ("stream",))
    arrived = overlay.split_records(arrivals)
    counts = arrived.count * overlay.find_records(deliveries, arrived).is_found
    return Table(
        bundle_count=counts.sum(keepdims=True),
        hop_count=(counts * arrived.depth).sum(keepdims=True),
        revisited_count=revisits.count.sum(keepdims=True),
    )


def compute_mean_hops(paths: Table) -> float | None:
    bundle_count = int(paths.bundle_count.sum())
    return int(paths.hop_count.sum()) / bundle_count if bundle_count else None
