"""How a source fragments a submission, and the storage that the fragments take."""

import weakref
from bisect import bisect_left
from collections.abc import Callable
from functools import cached_property
from math import isqrt
from typing import Final

import numpy as np

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, SECOND, UNLIMITED
from lighttime.plan.flow_table import get_flow_table
from lighttime.plan.model import FloatArray, Flow, IntArray, Plan
from lighttime.plan.settings import Settings

# Unless `max_bundle_size` is stated: the largest fragment of a client, of an export, and of a flow
# whose routes permit no more.
BASE_BUNDLE_SIZE: Final = 1_000_000
MIN_STORED_BUNDLES: Final = 8
MIN_FRAGMENT_SIZE: Final = 2 * BUNDLE_STORAGE_OVERHEAD
MAX_FRAGMENT_COUNT: Final = 1 << 17  # of a client's submission; each takes memory
_MIN_BUNDLES_PER_PASS: Final = 8
# Bundles up to this multiple of a route's fragment size are not fragmented for the route.
MAX_UNFRAGMENTED_FACTOR: Final = 4
# The routing table of a plan update that has each flow's `max_fragment_size` for its contacts.
FRAGMENT_LIMITS_TABLE: Final = "fragment_limits"


def get_base_bundle_size(settings: Settings) -> int:
    return settings.max_bundle_size or BASE_BUNDLE_SIZE


def get_fragment_limit(max_bundle_size: int | None, flow: Flow) -> int:
    """Return the largest fragment of `flow`, given the setting `max_bundle_size`."""
    if max_bundle_size is None and flow.max_fragment_size < UNLIMITED:
        return flow.max_fragment_size
    return min(max_bundle_size or BASE_BUNDLE_SIZE, flow.max_fragment_size)


def measure_links(plan: Plan) -> tuple[FloatArray, IntArray]:
    """Return each link's volume, and the largest fragment that suits its passes and its receiver.

    A link without contacts has the fragment size 0.
    """
    contacts, link_count = plan.contacts, len(plan.link_source)
    starts_pass = np.ones(len(contacts.start) + 1, dtype=np.bool_)
    starts_pass[1:-1] = contacts.start[1:] != contacts.end[:-1]
    starts_pass[contacts.offsets] = True
    rows = np.flatnonzero(starts_pass[:-1])
    volumes = np.add.reduceat((contacts.end - contacts.start) / (8 * SECOND) * contacts.rate, rows)
    pass_counts = np.diff(rows.searchsorted(contacts.offsets))
    links = np.arange(link_count).repeat(pass_counts)
    mean_logarithms = np.bincount(links, np.log1p(volumes), link_count) / pass_counts.clip(1)
    budgets = plan.get_node_table().budgets[plan.link_destination]
    sizes = np.minimum(
        np.exp(mean_logarithms) / _MIN_BUNDLES_PER_PASS,
        budgets // MIN_STORED_BUNDLES - BUNDLE_STORAGE_OVERHEAD,
    ).clip(MIN_FRAGMENT_SIZE)
    totals = np.bincount(links, volumes, link_count).astype(np.float64)
    return totals, (sizes * (pass_counts > 0)).astype(np.int64)


def _find_widest_paths(plan: Plan, source: int, link_limits: IntArray) -> IntArray:
    """Return the largest minimum of `link_limits` on a path to each node, or 0 without a path."""
    forwards = plan.get_node_table().is_transit.copy()
    forwards[source] = True
    link_limits = link_limits * forwards[plan.link_source]
    limits = np.zeros(len(plan.nodes), dtype=np.int64)
    limits[source] = UNLIMITED
    while True:
        candidates = np.minimum(limits[plan.link_source], link_limits)
        if (candidates <= limits[plan.link_destination]).all():
            return limits
        np.maximum.at(limits, plan.link_destination, candidates)


class _RouteLimits:
    """The largest fragments that suit the routes between two nodes of one plan."""

    def __init__(self, plan: Plan) -> None:
        self._plan = weakref.proxy(plan)
        self._widest_paths: dict[int, IntArray] = {}  # by source
        self._path_capacities: dict[int, IntArray] = {}  # by source
        # (largest submission, limit) of the pairs of nodes that this process has looked up.
        self._forecast: dict[tuple[int, int], tuple[int, int]] = {}

    def _get_forecast(self, source: int, destination: int) -> tuple[int, int]:
        pair = source, destination
        if pair not in self._forecast:
            limits = get_flow_table(self._plan).find_size_limits(source, destination)
            self._forecast[pair] = limits or (MIN_FRAGMENT_SIZE, UNLIMITED)
        return self._forecast[pair]

    def get_derived_size(self, source: int, destination: int) -> int:
        limit = self._get_forecast(source, destination)[1]
        return limit if BASE_BUNDLE_SIZE < limit < UNLIMITED else BASE_BUNDLE_SIZE

    def find_limit(self, source: int, destination: int, size: int) -> int:
        max_size, limit = self._get_forecast(source, destination)
        if size <= max_size:
            return limit
        if source not in self._widest_paths:
            self._widest_paths[source] = _find_widest_paths(self._plan, source, self._link_limits)
        widest = self._widest_paths[source].item(destination)
        return min(limit, widest) if 0 < MAX_UNFRAGMENTED_FACTOR * widest < size else limit

    def find_path_capacity(self, source: int, destination: int) -> int:
        """Return the largest charge that all nodes of some path can store, or 0 without a path."""
        if source not in self._path_capacities:
            plan = self._plan
            limits = plan.get_node_table().capacities[plan.link_destination]
            self._path_capacities[source] = _find_widest_paths(plan, source, limits)
        return int(self._path_capacities[source][destination])

    @cached_property
    def _link_limits(self) -> IntArray:
        return measure_links(self._plan)[1]


_ROUTE_LIMITS: Final[dict[int, _RouteLimits]] = {}  # by the identity of a live plan


def _get_route_limits(plan: Plan) -> _RouteLimits:
    if id(plan) not in _ROUTE_LIMITS:
        _ROUTE_LIMITS[id(plan)] = _RouteLimits(plan)
        weakref.finalize(plan, _ROUTE_LIMITS.pop, id(plan), None)
    return _ROUTE_LIMITS[id(plan)]


def compute_charge(size: int, fragment_size: int) -> int:
    """Return the storage that all fragments of a submission of `size` bytes take."""
    return size + BUNDLE_STORAGE_OVERHEAD * max(1, -(-size // fragment_size))


def get_endpoint_capacity(plan: Plan, source: int, destination: int) -> int:
    return min(plan.nodes[source].bundle_capacity, plan.nodes[destination].bundle_capacity)


def limit_to_relays(
    plan: Plan, source: int, destination: int, size: int, fragment_size: int
) -> int:
    """Reduce a `fragment_size` that the relays of no path can store.

    Return 0 if the endpoints lack space for the overhead of fragments that small.
    """
    path_capacity = _get_route_limits(plan).find_path_capacity(source, destination)
    max_size = path_capacity - BUNDLE_STORAGE_OVERHEAD
    capacity = get_endpoint_capacity(plan, source, destination)
    min_size = max(MIN_FRAGMENT_SIZE, size // MAX_FRAGMENT_COUNT)
    is_too_large = min_size <= max_size < min(size, fragment_size)
    if not is_too_large or compute_charge(size, fragment_size) > capacity:
        return fragment_size
    sizes = max(min_size, max_size // MIN_STORED_BUNDLES), max_size
    return next((item for item in sizes if compute_charge(size, item) <= capacity), 0)


def measure_fragments(
    flow: Flow, sizes: IntArray, capacity: int, choose_size: Callable[[int], int]
) -> tuple[IntArray, IntArray]:
    """Return the fragment size and the charge of each of the submission `sizes` of `flow`.

    `capacity` is that of the smaller endpoint, and `choose_size` maps a size to its fragment size.
    """
    # Small submissions can use the fragment size of the largest of them.
    is_large = sizes > capacity // MIN_STORED_BUNDLES
    distinct = np.append(sizes[~is_large].max(initial=0), np.unique(sizes[is_large]))
    choices = np.array([choose_size(size) for size in distinct.tolist()])
    fragment_sizes = choices.take(distinct.searchsorted(sizes))
    leading_sizes = fragment_sizes[: flow.leading_row_count]
    np.minimum(leading_sizes, flow.leading_fragment_size, out=leading_sizes)
    charges = sizes + BUNDLE_STORAGE_OVERHEAD * np.maximum(1, -(-sizes // fragment_sizes))
    return fragment_sizes, charges


def choose_fragment_size(
    plan: Plan,
    max_bundle_size: int | None,
    source: int,
    destination: int,
    size: int,
    revised_limit: int = UNLIMITED,
) -> int:
    """Return the payload bytes per fragment for a submission of `size` bytes.

    If `max_bundle_size` is None, that derived for the flows between the nodes applies. The result
    is below `max_bundle_size` if otherwise `source` or `destination` could not store one more
    bundle beside the submission, or a node could store some, but not `MIN_STORED_BUNDLES`. Such
    nodes could not resolve a deadlock. It also suits the passes and stores of the route, for
    which a plan update may have set `revised_limit`.
    """
    limits = _get_route_limits(plan)
    max_bundle_size = max_bundle_size or limits.get_derived_size(source, destination)
    route_limit = limits.find_limit(source, destination, min(size, max_bundle_size))
    route_limit = min(route_limit, revised_limit)
    source_capacity = plan.nodes[source].bundle_capacity
    min_size = (
        -(-size // plan.fragment_count_limits[source]) if plan.fragment_count_limits else size
    )
    is_over_half = source != destination and size < source_capacity < 2 * size
    if is_over_half and _has_limited_neighbor(plan, source):
        bundle_size = min(size, _choose_storable_size(plan, max_bundle_size, size, source_capacity))
        if not _fits_extra_fragment(size, bundle_size, source_capacity):
            # Only a neighbor can have space for an exchange. This size takes the least in all.
            optimal_size = max(MIN_FRAGMENT_SIZE, isqrt(BUNDLE_STORAGE_OVERHEAD * size))
            route_limit = min(route_limit, max(optimal_size, min_size))
    capacity = get_endpoint_capacity(plan, source, destination)
    if route_limit >= min(size, max_bundle_size):
        return _choose_storable_size(plan, max_bundle_size, size, capacity)
    if _fits_extra_fragment(size, route_limit, capacity):
        return _choose_storable_size(plan, route_limit, size, capacity)
    # The endpoints lack space for the route's fragments. Come as close to them as they allow.
    max_size = min(size, _choose_storable_size(plan, max_bundle_size, size, capacity))
    has_extra_space = _fits_extra_fragment(size, max_size, capacity)

    def is_storable(fragment_size: int) -> bool:
        if has_extra_space:
            return _fits_extra_fragment(size, fragment_size, capacity)
        return compute_charge(size, fragment_size) <= capacity

    sizes = range(max(route_limit, min_size), max_size)
    fragment_size = min(max_size, sizes.start + bisect_left(sizes, True, key=is_storable))
    return fragment_size if fragment_size < size else max_bundle_size


def _has_limited_neighbor(plan: Plan, source: int) -> bool:
    peers = plan.link_destination[plan.link_offsets[source] : plan.link_offsets[source + 1]]
    return any(plan.nodes[peer].storage_bytes < UNLIMITED for peer in peers.tolist())


def _choose_storable_size(plan: Plan, max_bundle_size: int, size: int, capacity: int) -> int:
    bundle_size = fragment_size = min(size, max_bundle_size)
    # Half of the free space is for the extra bundle, and half for the fragments' overhead.
    reduced_size = min(bundle_size, (capacity - size) // 2 - BUNDLE_STORAGE_OVERHEAD)
    if not _fits_extra_fragment(size, bundle_size, capacity):
        if not _fits_extra_fragment(size, reduced_size, capacity):
            return max_bundle_size
        fragment_size = reduced_size
    if MIN_STORED_BUNDLES * (fragment_size + BUNDLE_STORAGE_OVERHEAD) > plan.storage_budgets[-1]:
        for budget in plan.storage_budgets:
            reduced_size = max(
                MIN_FRAGMENT_SIZE, budget // MIN_STORED_BUNDLES - BUNDLE_STORAGE_OVERHEAD
            )
            is_storable = fragment_size + BUNDLE_STORAGE_OVERHEAD <= budget
            if is_storable and _fits_extra_fragment(size, reduced_size, capacity):
                fragment_size = min(fragment_size, reduced_size)
    return fragment_size if fragment_size < bundle_size else max_bundle_size


def _fits_extra_fragment(size: int, fragment_size: int, capacity: int) -> bool:
    extra_charge = fragment_size + BUNDLE_STORAGE_OVERHEAD
    return fragment_size > 0 and compute_charge(size, fragment_size) + extra_charge <= capacity
