"""The bytes that can leave a node in time for one destination, whatever the later hops' load."""

from __future__ import annotations

from typing import Final

import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.protocol.custody.holdings import Holding
from lighttime.protocol.ltp.copies import count_copies
from lighttime.protocol.routing import graph
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.search import get_node_key
from lighttime.protocol.routing.window import GraphWindow

_MAX_WINDOW_COUNT: Final = 64  # that are examined; each costs one search
_ONWARD_MARGIN_LATENCIES: Final = 4  # two round trips on each later hop with loss


class _OutboundWindow(GraphWindow):
    """`arrival` is that of a route to `destination`, and `onward_latency` that of its later hops.

    A search for the earliest route has no cost table, and explores most of a large plan. Such a
    plan's route is therefore the cheapest one, until `can_arrive` needs the earliest.
    """

    def __init__(self, capacity: OutboundCapacity, index: int, now: int) -> None:
        router = capacity.router
        search = router.search
        super().__init__(search, index)
        self.loss: float = router.losses[self.first_row]
        self.arrival = self._ready_time = max(now, self.start) + self.latency
        self.onward_latency = 0
        self.lossy_latency = 0  # of those with loss
        self._hop_cost = graph.MIN_HOP_COST  # of the search for `arrival`
        is_final = self.receiver == capacity.destination
        if (
            search.get_link_key(self.link) in capacity.restrictions
            or search.nodes.item(graph.STORAGE, self.receiver) < capacity.charge
            or not (is_final or search.nodes.item(graph.IS_TRANSIT, self.receiver))
        ):
            self.arrival = NEVER
        elif not is_final:
            if search.tables.cost_tables is not None:
                self._hop_cost = router.hop_costs[0]
            self._search_route(capacity, now)

    def can_arrive(
        self, capacity: OutboundCapacity, now: int, expiry: int, latency_count: int
    ) -> bool:
        """Return whether it arrives `latency_count` times `lossy_latency` before `expiry`."""
        while self.arrival + latency_count * self.lossy_latency > expiry:
            if self._hop_cost == graph.MIN_HOP_COST or self._ready_time > expiry:
                return False
            self._hop_cost = graph.MIN_HOP_COST
            self._search_route(capacity, now)
        return True

    def _search_route(self, capacity: OutboundCapacity, now: int) -> None:
        search = capacity.router.search
        self.arrival, windows = search.find_route(
            self.receiver,
            capacity.destination,
            self._ready_time,
            storage_size=capacity.charge,
            ready_times=capacity.restrictions,
            hop_cost=self._hop_cost,
            lookahead=self._ready_time - now,
        )
        hops, losses = [GraphWindow(search, window) for window in windows], capacity.router.losses
        self.onward_latency = sum([hop.latency for hop in hops])
        self.lossy_latency = sum([hop.latency for hop in hops if losses[hop.first_row]])


class OutboundCapacity:
    """Its results hold for the time and the windows of the latest `load_windows`.

    With a `holding`, it counts only the links and relays that such bundles may use.
    """

    def __init__(
        self, router: BalancedRouter, destination: int, holding: Holding | None = None
    ) -> None:
        self.router = router
        self.destination = destination
        self.restrictions = {get_node_key(router.node): NEVER}  # the searches' `ready_times`
        self.charge = 0
        if holding is not None:
            self.restrictions.update(router.policies.get_bundle_restrictions(holding.header) or {})
            self.charge = holding.charge
        self._now = 0
        self._windows: dict[int, _OutboundWindow] = {}  # by index, in order of start
        self._links: list[list[_OutboundWindow]] = []  # the windows with a route, the latest first
        self.horizon = NEVER  # the start of the first window that is not examined

    def find_horizon(self, now: int, end: int) -> int:
        """Return the `horizon` that `load_windows` would set, without its searches."""
        return self._list_windows(now, end)[1]

    def _list_windows(self, now: int, end: int) -> tuple[list[int], int]:
        """Return the first windows in `now:end`, by start, and the start of the next one."""
        search, node = self.router.search, self.router.node
        links = search.nodes[graph.LINK_OFFSET, node : node + 2]
        first, last = search.links[graph.WINDOW_OFFSET, links].tolist()
        windows = search.windows[:, first:last]
        found = np.flatnonzero((windows[graph.END] > now) & (windows[graph.START] < end))
        starts = windows[graph.START, found]
        order = starts.argsort(kind="stable")
        horizon = starts.item(order[_MAX_WINDOW_COUNT]) if len(order) > _MAX_WINDOW_COUNT else NEVER
        return (first + found[order[:_MAX_WINDOW_COUNT]]).tolist(), horizon

    def load_windows(self, now: int, end: int) -> None:
        """Examine the first windows in `now:end`."""
        indexes, self.horizon = self._list_windows(now, end)
        self._windows = {
            index: self._windows.get(index) or _OutboundWindow(self, index, now)
            for index in indexes
        }
        links: dict[int, list[_OutboundWindow]] = {}
        for window in self._windows.values():
            if window.arrival < NEVER:
                links.setdefault(window.link, []).append(window)
        self._now, self._links = now, [windows[::-1] for windows in links.values()]

    def find_send_time(self, size: int) -> int:
        """Return when `size` bytes can have left, or the start of the later window for the last."""
        for window in self._windows.values():
            if window.arrival < NEVER:
                start = max(self._now, window.start)
                volume = int((window.end - start) / window.byte_time)
                if size < volume:
                    return start if start > self._now else start + int(size * window.byte_time)
                size -= volume
        return self.horizon

    def find_slack_end(self, size: int) -> int:
        """Return a time before which all links together offer under `size` bytes of airtime."""
        time = self.horizon
        for windows in self._links:
            remaining_size = size // len(self._links)
            for window in reversed(windows):
                start = max(self._now, window.start)
                volume = int((window.end - start) / window.byte_time)
                if remaining_size < volume:
                    time = min(time, start + int(remaining_size * window.byte_time))
                    break
                remaining_size -= volume
        return time

    def measure_volume(self, expiry: int, product_size: int = 0) -> int:
        """Return the bytes that can arrive by `expiry`.

        Without `product_size`, that is an upper bound. With it, later hops get time for repairs,
        and each link's last round trip carries the copies that such a product needs.
        """
        router, volume = self.router, 0.0
        latency_count = _ONWARD_MARGIN_LATENCIES if product_size else 0
        for windows in self._links:
            peer = windows[0].receiver
            start = max(self._now, router.neighbors[peer].block_end)
            start = max(start, router.outages.get_resume_time(router.node, peer))
            repair_limit = NEVER  # for a first transmission on this link
            for window in windows:
                if not window.can_arrive(self, self._now, expiry, latency_count):
                    continue
                margin = latency_count * window.lossy_latency
                first = max(start, window.start)
                end = min(window.end, expiry - window.latency - window.onward_latency - margin)
                if end <= first:
                    continue
                if repair_limit == NEVER:
                    repair_limit = end - 2 * window.latency
                airtime = float(end - first)
                if product_size and repair_limit < end:
                    copy_count = count_copies(product_size, router.segment_size, window.loss)
                    airtime -= (end - max(first, repair_limit)) * (1 - 1 / copy_count)
                volume += airtime / window.byte_time
        return int(volume)
