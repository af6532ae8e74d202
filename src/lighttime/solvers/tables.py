"""The arrays that routers need, computed once per run."""

from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.aggregation import TYPICAL_HEADER_SIZE
from lighttime.protocol.forwarding.product_selection import PRODUCT_SELECTION_TABLE
from lighttime.protocol.ltp.parameters import (
    BLOCK_GROWTH_DIVISOR,
    BLOCK_GROWTH_TABLE,
)
from lighttime.protocol.routing.graph import MAX_VOLUME, build_graph_tables
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.bundle_sizes import derive_bundle_sizes
from lighttime.solvers.contention import estimate_contention, estimate_stranded_share
from lighttime.solvers.deadline_safety import find_endangered_expiries
from lighttime.solvers.planned_past import PlannedPast, RemainingTraffic
from lighttime.solvers.quotas import build_quota_tables
from lighttime.solvers.reservations import build_reservation_table
from lighttime.solvers.route_samples import (
    BUNDLE_SIZES_TABLE,
    choose_hop_costs,
    choose_targets,
    create_sampling_search,
    estimate_loads,
    estimate_typical_latency,
    list_active_flows,
    sample_routes,
)

_MIN_CONTENTION: Final = 0.02
# The time to compute quotas follows the window count. Above this one, so does the least contention.
_REFERENCE_WINDOW_COUNT: Final = 40_000
_AMPLE_LOAD: Final = 2  # if this many times the traffic fits, quotas only add latency


def build_routing_tables(
    plan: Plan, settings: Settings, past: PlannedPast | None = None
) -> dict[str, IntArray]:
    """Return the tables of `settings.routing.algorithm` by name. A revised plan has a `past`."""
    algorithm, delay = settings.routing.algorithm, settings.processing_delay
    rates = plan.contacts.rate if algorithm in ("cgr", "sabr") else _compute_goodput(plan, settings)
    tables = build_graph_tables(plan, rates)
    latency = estimate_typical_latency(plan, RouteSearch(tables, delay))
    hop_costs = choose_hop_costs(settings, latency)
    tables["hop_costs"] = np.array(hop_costs, dtype=np.int64)
    tables |= choose_targets(plan, tables, hop_costs, latency)
    search = create_sampling_search(tables, settings, plan.flows)
    samples = sample_routes(plan, search, hop_costs, list_active_flows(plan))
    tables |= estimate_loads(plan, search, samples)
    tables |= derive_bundle_sizes(plan, settings, tables, samples)
    tables[PRODUCT_SELECTION_TABLE] = np.ones(1, np.int64)
    if algorithm == "balanced":
        # Planners count on blocks of the base size, and contended stores on their turnover.
        growth = {BLOCK_GROWTH_TABLE: np.array([BLOCK_GROWTH_DIVISOR])}
        tables |= _plan_remaining_traffic(plan, settings, tables, search, past) or growth
        tables |= find_endangered_expiries(plan, search, hop_costs, samples, "quotas" in tables)
    return tables


def _plan_remaining_traffic(
    plan: Plan,
    settings: Settings,
    tables: dict[str, IntArray],
    search: RouteSearch,
    past: PlannedPast | None,
) -> dict[str, IntArray]:
    """Return `_plan_traffic` for what `past` has left, unless no revision needs a planner."""
    if past is None or not (past.has_table("quotas") or past.has_table("reservations")):
        planned = _plan_traffic(plan, settings, tables, search)
        if past is None or not planned:
            return planned
    remaining = RemainingTraffic(plan, settings.processing_delay, past)
    if BUNDLE_SIZES_TABLE in tables:
        tables = tables | {BUNDLE_SIZES_TABLE: tables[BUNDLE_SIZES_TABLE][remaining.streams]}
    if past.has_table("quotas") and settings.routing.planner == "auto":
        # Quotas divide submissions freely, so the past has volumes, and no location for each.
        settings = structs.replace(
            settings, routing=structs.replace(settings.routing, planner="quotas")
        )
    search = remaining.remove_busy_airtime(search, tables)
    planned = _plan_traffic(
        remaining.plan, settings, tables, search, past.has_table("reservations")
    )
    if "reservations" in planned:
        planned["reservations"] = remaining.restore_identities(planned["reservations"])
    return planned


def _plan_traffic(
    plan: Plan,
    settings: Settings,
    tables: dict[str, IntArray],
    search: RouteSearch,
    keeps_reservations: bool = False,
) -> dict[str, IntArray]:
    """Return reservations if they fit, and otherwise quotas if the plan is contended."""
    planner = settings.routing.planner
    flows = [flow for flow in plan.flows if flow.count_submissions(plan.end)]
    offered_size = sum(flow.count_bytes(plan.end) for flow in flows)
    window_count = search.windows.shape[1]
    if planner == "none" or not window_count or not 0 < offered_size <= MAX_VOLUME:
        return {}
    if planner == "quotas":
        return build_quota_tables(plan, settings, search)
    reservations = build_reservation_table(plan, settings, tables, search, keeps_reservations)
    if reservations is not None or planner == "reservations":
        return reservations or {}
    min_contention = _MIN_CONTENTION * max(1, window_count / _REFERENCE_WINDOW_COUNT)
    # Quotas divide submissions freely, so they cannot resolve an excess below the size of one.
    min_contention = max(min_contention, max(flow.max_size for flow in flows) / offered_size)
    if estimate_contention(plan, flows, search) < min_contention:
        return {}
    is_stranding = estimate_stranded_share(plan, flows, search) > 0
    return build_quota_tables(plan, settings, search, np.inf if is_stranding else _AMPLE_LOAD)


def _compute_goodput(plan: Plan, settings: Settings) -> IntArray:
    """Return each contact's rate net of LTP headers and of repairs for the planned loss."""
    segment_size = settings.ltp.segment_size
    rates = 1 - plan.contacts.loss
    rates *= segment_size / (segment_size + TYPICAL_HEADER_SIZE)
    rates *= plan.contacts.rate
    return np.ceil(rates.clip(min=1, out=rates), out=rates).astype(np.int64)
