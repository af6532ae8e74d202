"""Bounds on the times at which any router can move a bundle, whatever its size."""

from functools import lru_cache
from typing import Final

import numpy as np

from lighttime.plan.constants import ALL_LINK_TYPES, NEVER
from lighttime.plan.model import Endpoint, Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.graph import view_read_only
from lighttime.solvers.arrival_kernels import search_times

LinkMasks = frozenset[tuple[int, int]]  # (node, link mask) for each node with a policy
_MAX_CACHED_VALUES: Final = 4_000_000
_MAX_CACHED_FINDERS: Final = 16


def index_link_masks(plan: Plan) -> dict[tuple[Endpoint, Endpoint], LinkMasks]:
    """Return the intersection of the policies for each source and destination that has any."""
    masks: dict[tuple[Endpoint, Endpoint], dict[int, int]] = {}
    for policy in plan.policies:
        by_node = masks.setdefault((policy.source, policy.destination), {})
        by_node[policy.node] = by_node.get(policy.node, ALL_LINK_TYPES) & policy.link_mask
    return {endpoints: frozenset(by_node.items()) for endpoints, by_node in masks.items()}


class ArrivalFinder:
    """Searches the planned contacts that `link_masks` permit, through transit nodes only."""

    def __init__(self, plan: Plan, settings: Settings, link_masks: LinkMasks = frozenset()) -> None:
        self._plan = plan
        self._processing_delay = settings.processing_delay
        self.is_transit = np.array([node.transit for node in plan.nodes], dtype=np.int64)
        contacts = plan.contacts
        self._contacts = [*map(view_read_only, (contacts.start, contacts.end, contacts.delay))]
        masks = np.full(len(plan.nodes), ALL_LINK_TYPES)
        for node, mask in link_masks:
            masks[node] = mask
        links = np.flatnonzero(masks[plan.link_source] >> plan.link_type & 1)
        self._adjacencies = (
            self._index_links(links, plan.link_source, plan.link_destination),
            self._index_links(links, plan.link_destination, plan.link_source),
        )
        self._search = lru_cache(min(4096, _MAX_CACHED_VALUES // len(masks)))(self._search_times)

    def _index_links(
        self, links: IntArray, owners: IntArray, peers: IntArray
    ) -> tuple[IntArray, IntArray]:
        links = links[owners[links].astype(np.uint16).argsort(kind="stable")]
        rows = self._plan.contacts.offsets
        offsets = owners[links].searchsorted(np.arange(len(self.is_transit) + 1))
        return np.stack((rows[links], rows[links + 1], peers[links]), axis=1), offsets

    def _search_times(
        self, is_backward: bool, root: int, root_key: int, targets: IntArray | None = None
    ) -> IntArray:
        is_searched = self.is_transit.copy()
        is_searched[slice(None) if targets is None else targets] = 1
        keys = np.full(len(self.is_transit), NEVER)
        start, end, delay = self._contacts
        search_times(
            start,
            end,
            delay,
            *self._adjacencies[is_backward],
            self.is_transit,
            is_searched,
            self._processing_delay,
            is_backward,
            root,
            root_key,
            keys,
            keys.repeat(2),
        )
        return view_read_only(-keys if is_backward else keys)

    def list_arrivals(self, source: int, time: int) -> IntArray:
        """Return the earliest arrival, or `NEVER`, at each node of a submission at `time`."""
        return self._search(False, int(source), int(time))

    def find_arrivals(self, source: int, destinations: IntArray, time: int) -> IntArray:
        """Return `list_arrivals` at `destinations`, skipping the other nodes without transit."""
        return self._search_times(False, int(source), int(time), destinations)[destinations]

    def find_arrival(self, source: int, destination: int, time: int) -> int:
        return self.list_arrivals(source, time).item(destination)

    def list_last_departures(self, destination: int, deadline: int = NEVER) -> IntArray:
        """Return each node's last time with a route to `destination`; negative if it has none."""
        return self._search(True, int(destination), -int(min(deadline, self._plan.end)))


class FlowArrivals:
    """An `ArrivalFinder` for each flow, over the contacts that its policies permit."""

    def __init__(self, plan: Plan, settings: Settings) -> None:
        self._link_masks = index_link_masks(plan)
        self.unrestricted = ArrivalFinder(plan, settings)
        self._create_finder = lru_cache(_MAX_CACHED_FINDERS)(
            lambda link_masks: ArrivalFinder(plan, settings, link_masks)
        )

    def get_link_masks(self, flow: Flow) -> LinkMasks:
        return self._link_masks.get((flow.bundle_source, flow.destination), frozenset())

    def get_finder(self, flow: Flow) -> ArrivalFinder:
        link_masks = self.get_link_masks(flow)
        return self._create_finder(link_masks) if link_masks else self.unrestricted
