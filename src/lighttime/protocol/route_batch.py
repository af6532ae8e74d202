"""Turns ranges into route requests."""

from typing import Final

from lighttime.plan.model import Plan
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.routing.holds import DAMPING_DEPTH
from lighttime.protocol.routing.interface import BASIS_VISITED, Decision, RouteRequest

# Small bundles share one route decision up to this many encoded bytes.
MAX_BATCH_SIZE: Final = 256_000


def build_route_request(bundle_range: BundleRange) -> RouteRequest:
    holding = bundle_range.holding
    return RouteRequest(
        holding.stream,
        holding.destination,
        holding.priority,
        bundle_range.encoded_size,
        holding.charge,
        bundle_range.count,
        bundle_range.get_expiry(),
        holding.interval,
        holding.link_mask,
        bundle_range.previous_hop,
        bundle_range.depth,
        holding.source,
        holding.header.source_service,
        holding.header.destination_service,
        holding.traffic_class,
    )


class RouteBatch:
    """Unrelated ranges that a router has no reason to treat differently."""

    def __init__(self, head: BundleRange) -> None:
        self.ranges = [head]
        self._is_mixed = False  # the ranges came by different paths
        self.count = head.count
        self.size = head.count * head.encoded_size
        self.charge = head.holding.charge  # the largest
        self.expiry = head.expiry  # the earliest

    def add_range(self, bundle_range: BundleRange, has_policies: bool) -> bool:
        """Add a range, or return False if it does not belong."""
        head = self.ranges[0]
        holding = bundle_range.holding
        size = self.size + bundle_range.count * bundle_range.encoded_size
        if size > MAX_BATCH_SIZE or holding.traffic_class != head.holding.traffic_class:
            return False
        if has_policies and (
            holding.source != head.holding.source
            or holding.header.source_service != head.holding.header.source_service
            or holding.header.destination_service != head.holding.header.destination_service
        ):
            return False
        if (
            bundle_range.depth != head.depth
            and max(bundle_range.depth, head.depth) >= DAMPING_DEPTH
        ):
            return False
        if holding.source != head.holding.source or bundle_range.previous_hop != head.previous_hop:
            self._is_mixed = True
        self.ranges.append(bundle_range)
        self.count += bundle_range.count
        self.size = size
        self.charge = max(self.charge, holding.charge)
        self.expiry = min(self.expiry, bundle_range.expiry)
        return True

    def build_request(self) -> RouteRequest:
        request = build_route_request(self.ranges[0])
        request.size = (self.size + self.count - 1) // self.count
        request.charge = self.charge
        request.count = self.count
        request.expiry = self.expiry
        request.expiry_step = 0
        return request

    def can_share(self, decision: Decision, plan: Plan) -> bool:
        """Return whether `decision` covers all ranges, and leads none back along its path."""
        if decision.next_hop < 0 or decision.count < self.count:
            return False
        if not self._is_mixed:
            return True
        links = plan.contacts.offsets.searchsorted(decision.contacts, "right") - 1
        nodes: list[int] = plan.link_destination.take(links).tolist()
        return decision.basis != BASIS_VISITED and not any(
            found.previous_hop in nodes or found.holding.source in nodes for found in self.ranges
        )
