"""The arrays that routers need, computed once per run."""

from functools import cache, partial

import numpy as np

from lighttime.plan.backlog import approximate_backlog
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.aggregation import TYPICAL_HEADER_SIZE
from lighttime.protocol.routing.graph import build_graph_tables
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.quotas import build_quota_tables
from lighttime.solvers.reservations import build_reservation_table
from lighttime.solvers.route_samples import (
    choose_hop_costs,
    choose_targets,
    create_sampling_search,
    estimate_loads,
    estimate_typical_latency,
)


def build_routing_tables(plan: Plan, settings: Settings) -> dict[str, IntArray]:
    """Return the tables of `settings.routing.algorithm` by name."""
    algorithm, delay = settings.routing.algorithm, settings.processing_delay
    rates = plan.contacts.rate if algorithm in ("cgr", "sabr") else _compute_goodput(plan, settings)
    tables = build_graph_tables(plan, rates)
    latency = estimate_typical_latency(plan, RouteSearch(tables, delay))
    hop_costs = choose_hop_costs(settings, latency)
    tables["hop_costs"] = np.array(hop_costs, dtype=np.int64)
    tables |= choose_targets(plan, tables, hop_costs, latency)
    search = create_sampling_search(tables, settings, plan.flows)
    tables |= estimate_loads(plan, search, hop_costs)
    if algorithm == "balanced":
        build_reservations = cache(partial(build_reservation_table, plan, settings, tables, search))
        quota_tables = build_quota_tables(
            approximate_backlog(plan), settings, search, build_reservations
        )
        tables |= quota_tables or build_reservations()
    return tables


def _compute_goodput(plan: Plan, settings: Settings) -> IntArray:
    """Return each contact's rate net of LTP headers and of repairs for the planned loss."""
    segment_size = settings.ltp.segment_size
    rates = 1 - plan.contacts.loss
    rates *= segment_size / (segment_size + TYPICAL_HEADER_SIZE)
    rates *= plan.contacts.rate
    return np.ceil(rates.clip(min=1, out=rates), out=rates).astype(np.int64)
