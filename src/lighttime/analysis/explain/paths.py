"""Links each receipt of a bundle to the receipt at its previous hop."""

from typing import Final

import numpy as np

from lighttime.analysis.tables import BoolArray, Table, search_rows
from lighttime.ledger import schema
from lighttime.plan.model import IntArray

# A MERGE is a hop too, if the bundle came back to a node that still had its copy.
RECEIPT_KINDS: Final = (schema.STORE, schema.MERGE)
RECEIPT_COLUMNS: Final = ("kind", "offset", "node", "peer", "time", "depth")


def _find_first_receipts(receipts: Table, nodes: IntArray, depths: IntArray) -> IntArray:
    """Return, per row, the first receipt of its fragment at `nodes` with `depths`, or -1."""
    keys = receipts.get_columns(("index", "offset", "node", "depth"))
    queries = [receipts.index, receipts.offset, nodes, depths, np.zeros_like(depths)]
    return search_rows([*keys, -receipts.time], queries)


def find_previous_receipts(receipts: Table) -> IntArray:
    """Return, per row, the row by which the sender had got the fragment, or -1 at the source.

    `receipts` has `RECEIPT_COLUMNS`, and an `index` that identifies the submission. A transfer's
    depth is that of the sender's copy plus one.
    """
    return _find_first_receipts(receipts, receipts.peer, receipts.depth - 1)


def mark_hops(receipts: Table) -> BoolArray:
    """Return whether each row stored the fragment or brought it back, rather than repeated it."""
    is_store = receipts.kind == schema.STORE
    stores, merges = receipts[is_store], receipts[~is_store]
    keys = ("index", "offset", "node", "time")
    rows = search_rows(stores.get_columns(keys), merges.get_columns(keys))
    is_hop = _find_first_receipts(receipts, receipts.node, receipts.depth) == np.arange(
        len(receipts)
    )
    is_hop[~is_store] &= merges.depth > np.append(stores.depth, 0)[rows]
    return np.asarray(is_hop | is_store)


def list_path_rows(receipts: Table, row: int) -> list[int]:
    """Return the rows of the path that ends with `row`, from there back to the source."""
    previous_rows = find_previous_receipts(receipts)
    rows = [row]
    while (row := int(previous_rows[row])) >= 0:
        rows.append(row)
    return rows
