"""The contract between the bundle agent and a routing algorithm."""

from typing import Final, NamedTuple

from mypy_extensions import mypyc_attr

from lighttime.plan.constants import NEVER
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings

# Why a router chose a route.
BASIS_UNKNOWN: Final = 0
BASIS_EARLIEST: Final = 1
BASIS_CHEAPEST: Final = 2
BASIS_DEADLINE: Final = 3
BASIS_QUOTA: Final = 4
BASIS_SCHEDULE: Final = 5
BASIS_SPARE: Final = 6
BASIS_VISITED: Final = 7
BASIS_NEIGHBOR_FULL: Final = 8
BASIS_NEIGHBOR_SILENT: Final = 9
BASIS_FRAGILE: Final = 10
BASIS_RELAY_FULL: Final = 11
BASIS_SPANNING: Final = 12
BASIS_DESCRIPTIONS: Final = (
    "the router gave no reason",
    "it had the earliest projected arrival",
    "given this node's backlog, no other route was earlier by the cost of its extra hops",
    "the lifetime left too little time to prefer fewer hops",
    "the forecast's quota for this node and destination was on that contact",
    "the forecast's schedule assigned that contact to the bundle",
    "it was the best route on capacity that the forecast leaves spare",
    "a better route led back through a node that the bundle had visited",
    "the next hop of a better route had no free storage",
    "the next hop of a better route was silent or had an announced outage",
    "a better route could miss a contact, after which none would have been timely",
    "this node's earlier bundles were projected to fill a relay of a better route",
    "no timely route had passes that carry it whole, so its block spans several",
)


class RouteRequest:
    """`count` equal bundles to route. Bundle `k` expires at `expiry + k * expiry_step`."""

    def __init__(
        self,
        stream: int,
        destination: int,
        priority: int,
        size: int,
        charge: int,
        count: int,
        expiry: int,
        expiry_step: int,
        link_mask: int,
        previous_hop: int,
        depth: int,
        source: int = -1,
        source_service: int = 0,
        destination_service: int = 0,
        traffic_class: int = -1,
    ) -> None:
        self.stream = stream
        self.destination = destination
        self.priority = priority  # BULK to EXPEDITED
        self.size = size  # encoded bytes per bundle, without LTP headers
        self.charge = charge  # storage bytes per bundle
        self.count = count
        self.expiry = expiry
        self.expiry_step = expiry_step
        self.link_mask = link_mask  # link types permitted on the first hop
        self.previous_hop = previous_hop  # -1 at the source
        self.depth = depth  # custody transfers so far
        self.source = source
        self.source_service = source_service
        self.destination_service = destination_service
        self.traffic_class = traffic_class  # the storage class

    def get_last_expiry(self) -> int:
        return min(NEVER, self.expiry + (self.count - 1) * self.expiry_step)


class Decision:
    """The next hop for the first `count` (at least 1) bundles of a request.

    With `next_hop` -1 the agent holds them: they have no route or, if `has_route`, they wait to
    use their route. It refunds and reroutes those still held or queued at `valid_until`, which is
    always later than the time of the decision.
    """

    # Within a priority, a lower tier is sent first. Within a tier, `due_time` caps the expiry.
    queue_tier: int = 0
    due_time: int = NEVER
    # Unless 0, a block ends at most this many bytes after the start of one of the bundles.
    max_block_size: int = 0
    # Waiting for aggregation beyond this time would endanger a contact of the route.
    flush_deadline: int = NEVER
    basis: int = BASIS_UNKNOWN

    def __init__(
        self, next_hop: int, count: int, valid_until: int, arrival: int, contacts: list[int]
    ) -> None:
        self.next_hop = next_hop
        self.count = count
        self.valid_until = valid_until
        self.arrival = arrival  # projected arrival at the destination
        self.contacts = contacts  # rows of `Plan.contacts` along the route

    def adjust_queue_key(self, key: int) -> int:
        return min(key, self.due_time) + self.queue_tier * NEVER

    def has_route(self) -> bool:
        return self.arrival < NEVER or bool(self.contacts)


class NeighborState:
    """What a node knows about one neighbor. The agent updates it and the router reads it."""

    def __init__(self) -> None:
        self.backlog = [0, 0, 0, 0]  # encoded bytes queued for the neighbor, by priority
        # Contacts to the neighbor are presumed unusable before this time: it stopped answering,
        # or an outage was announced.
        self.unavailable_until = 0
        self.block_end = 0  # when the latest block can have left, on a single link
        # Storage classes that are full at the neighbor. The agent holds bundles that are routed to
        # it regardless, until it advertises credit.
        self.full_classes: set[int] = set()

    def is_full(self, request: RouteRequest) -> bool:
        return request.traffic_class in self.full_classes


class RouterContext(NamedTuple):
    """The argument of a router's factory."""

    plan: Plan
    settings: Settings
    tables: dict[str, IntArray]  # from `build_routing_tables`
    node: int
    neighbors: dict[int, NeighborState]


@mypyc_attr(allow_interpreted_subclasses=True)
class Router:
    """Chooses next hops for one node. Results depend only on the sequence of calls."""

    # The agent reroutes waiting bundles when a neighbor falls silent or becomes usable again.
    reads_silence: bool = True
    # Timely bundles of one class and previous hop get equal decisions, whatever their size or
    # number. When their decisions lapse, the agent asks only for the first.
    ignores_volume: bool = False

    def __init__(self, orders_by_deadline: bool = False, reroutes_blocks: bool = False) -> None:
        # Queues are served by earliest expiry instead of first in, first out.
        self.orders_by_deadline = orders_by_deadline
        # The agent reroutes the bundles of an interrupted block.
        self.reroutes_blocks = reroutes_blocks

    def route(self, now: int, request: RouteRequest) -> Decision:
        """Choose a route for a prefix of `request` and book its volume."""
        raise NotImplementedError

    def estimate_route(self, now: int, request: RouteRequest) -> Decision:
        """Return the decision of `route`, and leave nothing booked."""
        decision = self.route(now, request)
        if decision.arrival < NEVER:
            self.refund(decision, request.priority, request.size, decision.count)
        self.take_overbooked()
        return decision

    def refund(self, decision: Decision, priority: int, size: int, count: int) -> None:
        """Report that `count` bundles of `size` bytes left the queue of `decision` unsent."""

    def estimate_hold_end(self, now: int) -> int:
        """Return when a neighbor that is full at `now` is assumed to have free storage again.

        The agent reroutes the bundles that are still held for it then.
        """
        return NEVER

    def take_overbooked(self) -> list[tuple[int, int]]:
        """Return and clear the (neighbor, bytes) of lower-priority backlog displaced by `route`.

        The agent reroutes that many bytes, lowest priority and latest queued first.
        """
        return []

    def find_detour_arrival(self, now: int, destination: int, full_neighbor: int) -> int:
        """Return the earliest arrival without `full_neighbor`, or NEVER if it would not detour."""
        return NEVER

    def find_earliest_arrival(self, source: int, destination: int, time: int) -> tuple[int, int]:
        """Return (arrival, first hop) of a zero-size message that is ready at `source` at `time`.

        Each hop costs its delay plus `processing_delay`. Without a route, return (NEVER, -1).
        """
        return NEVER, -1
