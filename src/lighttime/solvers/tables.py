"""The arrays that routers need, computed once per run."""

import numpy as np

from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.aggregation import TYPICAL_HEADER_SIZE
from lighttime.protocol.routing.graph import build_graph_tables
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.quotas import build_quota_tables


def build_routing_tables(plan: Plan, settings: Settings) -> dict[str, IntArray]:
    """Return the tables of `settings.routing.algorithm` by name."""
    if settings.routing.algorithm != "balanced":
        return build_graph_tables(plan, plan.contacts.rate)
    tables = build_graph_tables(plan, _compute_goodput(plan, settings))
    return tables | build_quota_tables(
        plan, settings, RouteSearch(tables, settings.processing_delay)
    )


def _compute_goodput(plan: Plan, settings: Settings) -> IntArray:
    """Return each contact's rate net of LTP headers and of repairs for the planned loss."""
    segment_size = settings.ltp.segment_size
    rates = 1 - plan.contacts.loss
    rates *= segment_size / (segment_size + TYPICAL_HEADER_SIZE)
    rates *= plan.contacts.rate
    return np.ceil(rates.clip(min=1, out=rates), out=rates).astype(np.int64)
