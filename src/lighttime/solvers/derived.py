"""Lifetimes and storage budgets derived from the plan alone."""

import math
from typing import Final

import numpy as np

from lighttime.plan.constants import HOUR, MINUTE, SECOND
from lighttime.plan.fragments import compute_charge, get_base_bundle_size
from lighttime.plan.model import FloatArray, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.timers import round_up
from lighttime.solvers.derived_forecast import Forecast

# The forecast has no outages, losses or routing errors.
FORECAST_FACTOR: Final = 2
STORAGE_FACTOR: Final = 4
MIN_STORED_SUBMISSIONS: Final = 4


def round_up_lifetime(lifetime: float) -> int:
    unit = HOUR if lifetime > 20 * HOUR else MINUTE if lifetime > 20 * MINUTE else SECOND
    return round_up(max(1, math.ceil(lifetime)), unit)


def compute_mean_bundle_size(plan: Plan, max_bundle_size: int) -> int:
    total_size = bundle_count = 0
    for flow in plan.flows:
        total_size += flow.count_bytes(plan.end)
        bundle_count += flow.count_submissions(plan.end) * math.ceil(flow.size / max_bundle_size)
    return max(1, total_size // max(1, bundle_count))


def compute_min_storage(plan: Plan, settings: Settings, peaks: FloatArray) -> FloatArray:
    """Return what each node needs for a few submissions, its initial backlog or a rerouted one.

    A node that submits more than it receives is assumed to get no rerouted backlog.
    """
    sizes, net_sizes, initial_sizes = np.zeros((3, len(plan.nodes)))
    np.maximum.at(sizes, plan.link_destination, peaks[plan.link_source])
    for flow in plan.flows:
        net_sizes[flow.source.node] += flow.count_bytes(plan.end)
        net_sizes[flow.destination.node] -= flow.count_bytes(plan.end)
        if flow.is_backlog:
            charge = compute_charge(flow.size, get_base_bundle_size(settings))
            initial_sizes[flow.source.node] += flow.count_submissions(plan.end) * charge
    max_size = max((flow.max_size for flow in plan.flows), default=1)
    charge = compute_charge(max_size, get_base_bundle_size(settings))
    sizes = np.maximum(sizes * (net_sizes <= 0), initial_sizes)
    return np.asarray(np.maximum(sizes, MIN_STORED_SUBMISSIONS * charge))


def derive_lifetimes(plan: Plan, settings: Settings, forecast: Forecast) -> IntArray:
    """Return a lifetime per flow, or 0 if the forecast cannot route all of its traffic."""
    repair_time = 4 * (int(plan.contacts.delay.max(initial=0)) + settings.processing_delay)
    repair_time += settings.custody_signal_delay + settings.ltp.aggregation_time
    lifetimes = FORECAST_FACTOR * forecast.latency + repair_time + forecast.contact_gap
    return np.where((forecast.latency > 0) & (forecast.unrouted_bytes == 0), lifetimes, 0)


def derive_storage(plan: Plan, settings: Settings, forecast: Forecast) -> FloatArray:
    peaks = forecast.peak_storage
    return np.asarray(
        STORAGE_FACTOR * np.maximum(peaks, compute_min_storage(plan, settings, peaks))
    )
