"""Route search over the shared contact graph."""

import threading
from functools import lru_cache
from typing import Final
from weakref import WeakValueDictionary

import numpy as np
from librt.strings import BytesWriter, write_i64_le
from mypy_extensions import mypyc_attr

from lighttime.plan.constants import ALL_LINK_TYPES, NEVER
from lighttime.plan.model import IntArray
from lighttime.protocol.routing import graph
from lighttime.protocol.routing.cost_tables import MAX_LOOKAHEAD, NO_TABLE, CostTables
from lighttime.protocol.routing.graph import MIN_HOP_COST, view_read_only
from lighttime.protocol.routing.kernel import search_route
from lighttime.protocol.routing.primitives import WORKSPACE_FULL, WORKSPACE_WIDTH

_LITTLE_ENDIAN_INT64: Final = np.dtype("<i8")
_NO_FORECAST: Final = view_read_only(np.empty((2, 0), dtype=np.int64))
_NO_RESTRICTIONS: Final = view_read_only(np.empty((0, 2), dtype=np.int64))
# The kernel holds the interpreter lock, so all searches of a process can use one workspace.
# Only the rows that a search has used take memory.
_WORKSPACE: Final = np.empty((32768, WORKSPACE_WIDTH), dtype=np.int64)
# A process with this many routers keeps the workspace of cost tables; a node process does not.
_MIN_WORKSPACE_USER_COUNT: Final = 32
_SCRATCH_CACHE_SIZE: Final = 4
_MIN_NUMPY_SORT_COUNT: Final = 128  # restrictions; NumPy's calls take as long as sorting these


def get_node_key(node: int) -> int:
    """Return the key of `ready_times` that restricts every link into `node`."""
    return -1 - 2 * node


def get_first_hop_key(node: int) -> int:
    """Return the key of `ready_times` that restricts the links from the source to `node`."""
    return -2 - 2 * node


def _encode_restrictions(ready_times: dict[int, int]) -> IntArray:
    """Return read-only rows of (key, time), by ascending key."""
    writer = BytesWriter()
    is_long = len(ready_times) >= _MIN_NUMPY_SORT_COUNT
    if is_long:
        for key, time in ready_times.items():
            write_i64_le(writer, key)
            write_i64_le(writer, time)
    else:
        for key in sorted(ready_times):
            write_i64_le(writer, key)
            write_i64_le(writer, ready_times[key])
    rows: IntArray = np.ndarray((len(ready_times), 2), _LITTLE_ENDIAN_INT64, writer.getvalue())
    if is_long:  # a backlog adds ascending runs of windows, which a stable sort merges
        rows = view_read_only(rows.take(rows[:, 0].argsort(kind="stable"), axis=0))
    return rows


@lru_cache(maxsize=_SCRATCH_CACHE_SIZE)
def _get_scratch(thread_id: int, node_count: int) -> IntArray:
    """Return the thread's `scratch` for `search_route`. A fork copies only the pages it writes."""
    scratch = np.zeros(3 * node_count, dtype=np.int64)
    scratch[node_count:] = -1
    return scratch


@mypyc_attr(weakrefs=True)
class SearchTables:
    """The views of `tables` and the scratch array that the routers of one thread share.

    In a process with many nodes, those of a single node would be in no cache.
    """

    def __init__(self, tables: dict[str, IntArray], processing_delay: int) -> None:
        self._arguments = tables, processing_delay
        self._arrays = list(tables.values())  # their identities are the key of this instance
        self.windows = view_read_only(tables["windows"])
        self.links = view_read_only(tables["links"])
        self.nodes = view_read_only(tables["nodes"])
        self.outbound = view_read_only(tables["outbound"])
        self.inbound = view_read_only(tables["inbound"])
        self.scratch = _get_scratch(threading.get_ident(), self.nodes.shape[1])
        # Their items are read without a call into NumPy.
        self.route_windows = self.scratch.data
        self.starts = self.windows[graph.START].data
        self.ends = self.windows[graph.END].data
        self.rates = self.windows[graph.RATE].data
        self.delays = self.windows[graph.DELAY].data
        self.window_links = self.windows[graph.LINK].data
        self.first_rows = self.windows[graph.FIRST_ROW].data
        self.tails = self.windows[graph.TAIL].data
        self.receivers = self.links[graph.RECEIVER].data
        self.storages = self.nodes[graph.STORAGE].data
        self.cost_tables = CostTables(tables, processing_delay) if "targets" in tables else None
        self.user_count = 0

    def __reduce__(self) -> tuple[object, ...]:
        """A checkpoint omits `scratch`."""
        return SearchTables, self._arguments


_search_tables: Final[WeakValueDictionary[tuple[int, ...], SearchTables]] = WeakValueDictionary()


def _get_search_tables(tables: dict[str, IntArray], processing_delay: int) -> SearchTables:
    key = (threading.get_ident(), processing_delay, *map(id, tables.values()))
    shared = _search_tables.get(key)
    if shared is None or not (shared.cost_tables is None or shared.cost_tables.has_current_ring()):
        shared = _search_tables[key] = SearchTables(tables, processing_delay)
    shared.user_count += 1
    if shared.user_count == _MIN_WORKSPACE_USER_COUNT and shared.cost_tables is not None:
        shared.cost_tables.keeps_workspace = True
    return shared


class RouteSearch:
    """Finds the route with the least sum of arrival time, hop costs and airtime."""

    def __init__(
        self, tables: dict[str, IntArray], processing_delay: int, uses_forecast: bool = False
    ) -> None:
        self.tables = shared = _get_search_tables(tables, processing_delay)
        self.windows = shared.windows
        self.links = shared.links
        self.nodes = shared.nodes
        self.forecast = view_read_only(tables["forecast"]) if uses_forecast else _NO_FORECAST
        self.processing_delay = processing_delay
        self._window_count: int = self.windows.shape[1]

    def find_route(
        self,
        source: int,
        destination: int,
        time: int,
        size: int = 0,
        storage_size: int = 0,
        link_mask: int = ALL_LINK_TYPES,
        ready_times: dict[int, int] | None = None,
        hop_cost: int = MIN_HOP_COST,
        deadline: int = NEVER,
        lookahead: int = 0,
    ) -> tuple[int, list[int]]:
        """Return the arrival and the windows of the best route up to `deadline`, or (NEVER, []).

        By default that is the earliest route and, among those, one with the fewest hops. Every
        window must carry `size` bytes, and every node's budget must be at least `storage_size`.
        `ready_times` maps window indexes, node keys and link keys to earliest departures.
        `lookahead` is `time` less the current plan time, and selects the size of the cost table.
        """
        restrictions = _NO_RESTRICTIONS
        if ready_times:
            restrictions = _encode_restrictions(ready_times)
        shared = self.tables
        cost_tables, workspace = shared.cost_tables, _WORKSPACE
        table: IntArray = NO_TABLE
        position, is_distant = 0, lookahead > MAX_LOOKAHEAD
        while True:
            if cost_tables is not None:
                table, position = cost_tables.get_table(destination, hop_cost, time, is_distant)
            arrival, hop_count = search_route(
                self.windows,
                self.links,
                self.nodes,
                shared.outbound,
                shared.inbound,
                self.forecast,
                restrictions,
                table,
                workspace,
                shared.scratch,
                source,
                destination,
                time,
                deadline,
                size,
                storage_size,
                link_mask,
                self.processing_delay,
                hop_cost,
            )
            if position and cost_tables is not None and not cost_tables.ring.is_intact(position):
                continue
            if hop_count != WORKSPACE_FULL:
                return arrival, [shared.route_windows[index] for index in range(hop_count)]
            workspace = np.empty((8 * len(workspace), WORKSPACE_WIDTH), dtype=np.int64)

    def find_first_hop(
        self,
        source: int,
        destination: int,
        time: int,
        hop_cost: int = MIN_HOP_COST,
        lookahead: int = 0,
    ) -> tuple[int, int]:
        """Return (arrival, first hop) of the best route for zero bytes, or (NEVER, -1)."""
        arrival, windows = self.find_route(
            source, destination, time, hop_cost=hop_cost, lookahead=lookahead
        )
        return arrival, self.get_receiver(windows[0]) if windows else -1

    def find_detour_arrival(self, source: int, destination: int, time: int, neighbor: int) -> int:
        """Return the earliest arrival of zero bytes on a route without `neighbor`, or NEVER."""
        ready_times = {get_node_key(neighbor): NEVER}
        return self.find_route(source, destination, time, ready_times=ready_times)[0]

    def get_receiver(self, window: int) -> int:
        receiver: int = self.tables.receivers[self.tables.window_links[window]]
        return receiver

    def get_link_key(self, link: int) -> int:
        """Return the key of `ready_times` that restricts `link`."""
        return self._window_count + link
