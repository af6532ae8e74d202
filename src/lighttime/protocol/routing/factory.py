"""Creates the router that a run's settings name."""

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import IntArray
from lighttime.plan.plugins import ROUTERS
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.cgr import ContactGraphRouter
from lighttime.protocol.routing.graph import MIN_HOP_COST, TAIL
from lighttime.protocol.routing.interface import Router, RouterContext
from lighttime.protocol.routing.search import RouteSearch


def create_router(context: RouterContext) -> Router:
    """Return the router that the settings of `context` name."""
    name = context.settings.routing.algorithm
    if name == "balanced":
        return BalancedRouter(context)
    factory = ContactGraphRouter if name in ("cgr", "sabr") else ROUTERS.load_factory(name)
    return factory(context)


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
