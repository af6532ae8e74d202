"""Applies the ROUTE records of class queues to the bundles that waited in them."""

from collections.abc import Callable
from typing import Final

import numpy as np

from lighttime.analysis.audit.ranges import History
from lighttime.analysis.recorded_run import RecordedRun
from lighttime.analysis.tables import (
    Table,
    concatenate_tables,
    expand_ranges,
    search_rows,
    sort_table,
)
from lighttime.ledger import schema

_ROUTE_COLUMNS: Final = ("row", "time", "peer", "projected_arrival", "reason", "basis")
_BUNDLE_COLUMNS: Final = ("row", "stream", "offset", "first", "count")

# Returns a node's records of the given kind, for the bundles of interest.
RecordSource = Callable[[int], Table]


def _match_routes(run: RecordedRun, node: int, select_kind: RecordSource) -> tuple[Table, Table]:
    """Return the QUEUE records, split into ranges that left together, and the ROUTE records.

    Rows `route_start:route_start + route_count` of the latter apply to each of the former: those
    of its queue until the next QUEUE, FORWARD or RELEASE record of its bundles, or a restart.
    """
    queued = select_kind(schema.QUEUE)
    routes = run.read_records(schema.ROUTE, node)
    routes = sort_table(routes[routes.reason != schema.QUEUED_ADDITIONAL_HOP], "queue")
    events = concatenate_tables(
        [queued, select_kind(schema.FORWARD), select_kind(schema.RELEASE)], _BUNDLE_COLUMNS
    )
    events.set_columns(position=events.row)
    history = History(events, ("stream", "offset"))
    rows = (history.index < len(queued)).nonzero()[0]
    waits = queued[history.index.take(rows)]
    max_row = routes.row.max(initial=0)
    restarts = run.read_records(schema.RESTART, node).row
    end_rows = np.minimum(
        np.where(history.is_last, max_row, np.roll(history.row, -1)).take(rows),
        np.append(restarts, max_row).take(restarts.searchsorted(waits.row)),
    )
    keys = [routes.queue, routes.row]
    starts = search_rows(keys, [waits.queue, waits.row]) + 1
    starts = np.maximum(starts, routes.queue.searchsorted(waits.queue))
    counts = (search_rows(keys, [waits.queue, end_rows]) + 1 - starts).clip(0)
    waits.set_columns(first=history.first.take(rows), count=history.count.take(rows))
    waits.set_columns(route_start=starts, route_count=counts)
    return waits, routes


def list_decisions(run: RecordedRun, node: int, select_kind: RecordSource, sequence: int) -> Table:
    """Return the QUEUE records of submission `sequence`, and its ROUTE records in that form.

    A wait for storage is one record, even if credit for other bundles interrupted it.
    """
    queued = select_kind(schema.QUEUE)
    if not len(queued):
        return queued
    waits, routes = _match_routes(run, node, select_kind)
    waits = waits[(waits.first <= sequence) & (sequence < waits.first + waits.count)]
    wait_rows, route_rows = expand_ranges(waits.route_start, waits.route_count)
    changes = waits[wait_rows]
    changes.set_columns(**{name: getattr(routes, name).take(route_rows) for name in _ROUTE_COLUMNS})
    decisions = concatenate_tables([queued, changes], queued.column_names)
    decisions.set_columns(is_change=(np.arange(len(decisions)) >= len(queued)).astype(np.int64))
    ordered = sort_table(decisions, "offset", "row")
    is_held = ordered.reason == schema.HELD_NEIGHBOR_FULL
    is_continued = (ordered.is_change > 0) & (ordered.peer == np.roll(ordered.peer, 1))
    is_resumed = is_continued & (ordered.reason == schema.QUEUED_RETRY) & np.roll(is_held, 1)
    is_held_again = is_continued & is_held & np.roll(is_resumed, 1)
    return sort_table(ordered[~(is_held_again | np.roll(is_held_again, -1))], "row")
