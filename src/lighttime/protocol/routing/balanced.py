"""The `balanced` router: what all plans of one node's classes share."""

from typing import Any, Final

import numpy as np

from lighttime.protocol.context import Context
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.ltp.parameters import REFERENCE_SEGMENT_SIZE, scale_loss
from lighttime.protocol.routing.graph import MIN_HOP_COST
from lighttime.protocol.routing.interface import Router, RouterContext
from lighttime.protocol.routing.outages import OutageTable
from lighttime.protocol.routing.policies import PolicyRestrictions
from lighttime.protocol.routing.quotas import QuotaTable
from lighttime.protocol.routing.reservations import load_reservations
from lighttime.protocol.routing.route import Route, RouteHop, WindowLoads
from lighttime.protocol.routing.search import RouteSearch

_MIN_PRUNE_COUNT: Final = 64
_MAX_CACHED_HOP_COUNT: Final = 1024
_MIN_INTACT_SHARE: Final = 0.001  # of a link's segments; it keeps the airtime finite

FallbackKey = tuple[int, int, int, int]


class BalancedRouter(Router):
    """It routes no single bundle: `ClassPlan` allocates routes to whole classes."""

    def __init__(self, context: RouterContext) -> None:
        super().__init__(orders_by_deadline=True, reroutes_blocks=True)
        plan, settings, tables, node, neighbors = context
        self.node = node
        self.neighbors = neighbors
        self.clock: Context | None = None  # set by the forwarder
        self.plan_end: int = plan.end
        self.losses: memoryview[Any] = plan.contacts.loss.data
        self.segment_size: int = settings.ltp.segment_size
        self.search = RouteSearch(tables, settings.processing_delay)
        # On a congested plan, it finds only capacity that the forecast leaves spare.
        self.spare_search = (
            RouteSearch(tables, settings.processing_delay, uses_forecast=True)
            if "forecast" in tables
            else self.search
        )
        self.policies = PolicyRestrictions(plan, self.search)
        self.quotas = QuotaTable(tables.get("quotas"), node, self.search)
        # The quotas cannot carry all traffic that competes with this node's to these.
        self.overloaded_destinations: set[int] = set()
        if (pairs := tables.get("overloaded_pairs")) is not None:
            self.overloaded_destinations.update(pairs[1, pairs[0] == node].tolist())
        self.reservations = load_reservations(tables.get("reservations"), node)
        self.loads = WindowLoads(node, tables.get("transit_load"))
        # For bulk and normal bundles, for expedited ones, and for those without slack.
        self.hop_costs: list[int] = [*tables["hop_costs"].tolist(), MIN_HOP_COST]
        self.outages = OutageTable()
        self._plan = plan
        self._link_keys: dict[tuple[int, int], list[int]] = {}  # by sender and receiver
        self._sender_counts: dict[int, int] = {}  # by receiver
        # (size, arrival) of a route, by its node, start time, destination and policy index.
        self.fallbacks: dict[FallbackKey, tuple[int, int]] = {}
        self._prune_count = _MIN_PRUNE_COUNT

    def create_route(self, windows: list[int], bundle_size: int) -> Route:
        """Return a route whose streams have the repairs for bundles of `bundle_size` bytes.

        The windows' rates have the loss of small segments. They still decide whether a bundle
        fits, as its repairs can take a later pass.
        """
        route = Route(self.search, self.node, windows)
        segment_size = min(self.segment_size, bundle_size)
        if segment_size > REFERENCE_SEGMENT_SIZE:
            for hop in route.hops:
                loss: float = self.losses[hop.first_row]
                intact_share = max(_MIN_INTACT_SHARE, 1.0 - scale_loss(loss, segment_size))
                hop.flow_time = max(hop.flow_time, hop.byte_time * (1.0 - loss) / intact_share)
                route.byte_time = max(route.byte_time, hop.flow_time)
        return route

    def find_reserved_rank(self, hop: RouteHop, bundle: BundleRange, fallback_arrival: int) -> int:
        """Return a rank on `hop` that precedes the reservations which can yield to `bundle`.

        Their submissions are due later, and do not expire if they arrive at `fallback_arrival`.
        """
        holding, rank = bundle.holding, 1
        for (stream, sequence, _), reservation in self.reservations.items():
            flow = self._plan.flows[stream]
            if reservation.next_hop == hop.receiver and flow.priority == holding.priority:
                created = flow.get_time(sequence)
                expiry = min(self.plan_end, created + flow.get_lifetime(sequence))
                if reservation.due_time < hop.get_pass_end() and (
                    flow.destination.node != holding.destination
                    or expiry < fallback_arrival
                    or created + flow.get_deadlines(np.array([sequence]))[0]
                    <= bundle.get_due_time()
                ):
                    rank = max(rank, reservation.due_time + 1)
        return rank

    def add_fallback(self, now: int, key: FallbackKey, size: int, arrival: int) -> None:
        if len(self.fallbacks) >= self._prune_count:
            self.fallbacks = {old: found for old, found in self.fallbacks.items() if old[1] > now}
            self._prune_count = max(_MIN_PRUNE_COUNT, 2 * len(self.fallbacks))
        self.fallbacks[key] = size, arrival

    def list_link_keys(self, sender: int, receiver: int) -> list[int]:
        """Return the search's keys of the links from `sender` to `receiver`."""
        keys = self._link_keys.get((sender, receiver))
        if keys is None:
            if len(self._link_keys) >= _MAX_CACHED_HOP_COUNT:
                self._link_keys.clear()
            links = self._plan.find_links(sender, receiver)
            keys = [self.search.get_link_key(link) for link in links]
            self._link_keys[sender, receiver] = keys
        return keys

    def list_inbound_keys(self, receiver: int) -> list[int]:
        """Return the search's keys of all links into `receiver`."""
        return [self.search.get_link_key(link) for link in self._plan.get_inbound_links(receiver)]

    def count_senders(self, receiver: int) -> int:
        if receiver not in self._sender_counts:
            self._sender_counts[receiver] = self._plan.count_senders(receiver)
        return self._sender_counts[receiver]

    def find_detour_arrival(self, now: int, destination: int, full_neighbor: int) -> int:
        return self.search.find_detour_arrival(self.node, destination, now, full_neighbor)

    def find_earliest_arrival(self, source: int, destination: int, time: int) -> tuple[int, int]:
        lookahead = 0 if self.clock is None else time - self.clock.now
        return self.search.find_first_hop(source, destination, time, self.hop_costs[1], lookahead)
