"""Assembles a router from a search, a volume model, a route cache and rules."""

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.plugins import ROUTERS
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.allocation import Allocator, CheapestAllocator
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.cache import RouteCache
from lighttime.protocol.routing.cgr import ContactGraphRouter
from lighttime.protocol.routing.detours import DetourRule, SabrDetourRule
from lighttime.protocol.routing.graph import MIN_HOP_COST, TAIL, index_windows
from lighttime.protocol.routing.holds import HoldRule
from lighttime.protocol.routing.interface import NeighborState, Router, RouterContext
from lighttime.protocol.routing.light_routes import LightRoute
from lighttime.protocol.routing.quotas import QuotaAllocator
from lighttime.protocol.routing.schedule import ScheduleAllocator
from lighttime.protocol.routing.search import RouteSearch
from lighttime.protocol.routing.volume import BacklogModel, BookingModel, SabrModel, VolumeModel


def create_router(
    plan: Plan,
    settings: Settings,
    tables: dict[str, IntArray],
    node: int,
    neighbors: dict[int, NeighborState],
) -> Router:
    """Return the router of `node`; `tables` is the result of `build_routing_tables`."""
    if "outbound" not in tables:  # from a run directory of format version 1
        tables.update(index_windows(plan, tables["windows"]))
    name = settings.routing.algorithm
    factories = {"balanced": create_balanced, "cgr": create_cgr, "sabr": create_sabr}
    factory = factories.get(name) or ROUTERS.load_factory(name)
    return factory(RouterContext(plan, settings, tables, node, neighbors))


def create_cgr(context: RouterContext) -> Router:
    search = RouteSearch(context.tables, context.settings.processing_delay)
    cache = RouteCache(search, VolumeModel(search), context.node)
    router = ContactGraphRouter(cache, DetourRule(), HoldRule(context.plan, cache))
    router.orders_by_deadline = context.settings.routing.orders_by_expiry
    return router


def create_sabr(context: RouterContext) -> Router:
    plan, settings, tables, node, neighbors = context
    search = RouteSearch(tables, settings.processing_delay)
    cache = RouteCache(search, SabrModel(search, node, neighbors), node)
    return ContactGraphRouter(cache, SabrDetourRule(neighbors), HoldRule(plan, cache))


def create_balanced(context: RouterContext) -> Router:
    _, settings, tables, node, neighbors = context
    search = RouteSearch(tables, settings.processing_delay)
    cache = RouteCache(search, BacklogModel(search, node, neighbors), node, True)
    hop_costs = tables["hop_costs"].tolist() if "hop_costs" in tables else [MIN_HOP_COST] * 2
    cheapest = CheapestAllocator(context, cache, hop_costs)
    allocator: Allocator = cheapest
    if "forecast" in tables:
        search = RouteSearch(tables, settings.processing_delay, uses_forecast=True)
        spare = RouteCache(search, BookingModel(search, node, neighbors), node, True)
        if "flow_schedule" in tables:
            table = tables["flow_schedule"]
            allocator = ScheduleAllocator(cheapest, spare, neighbors, table[:, table[0] == node])
        else:
            table = tables["quotas"]
            allocator = QuotaAllocator(cheapest, spare, neighbors, table[:, table[0] == node])
    return BalancedRouter(allocator, cache, hop_costs[-1])


def warm_up() -> None:
    """Load or compile the search kernels, so that forked processes share them."""
    names = ("windows", "links", "nodes", "outbound", "inbound")
    tables: dict[str, IntArray] = dict.fromkeys(names, np.zeros((TAIL + 1, 2), dtype=np.int64))
    tables["windows"] = np.ones_like(tables["windows"])
    tables["hop_costs"] = np.full(2, MIN_HOP_COST)
    tables["targets"] = np.array([[SECOND], [0], [0], [0]])
    tables["target_sources"] = np.arange(2)
    search = RouteSearch(tables, SECOND)
    search.find_route(0, 0, 0)
    LightRoute(search, [0], 0, 0)
