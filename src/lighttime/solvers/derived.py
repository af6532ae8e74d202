"""Settings derived from the plan alone."""

import math
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.constants import HOUR, MINUTE, SECOND
from lighttime.plan.model import Plan
from lighttime.plan.settings import (
    FlowSettings,
    HopSettings,
    NodeSettings,
    RoutingSettings,
    Settings,
)
from lighttime.plan.units import describe_duration, describe_size
from lighttime.protocol.custody.budget import find_largest_charges
from lighttime.protocol.interruption import LIFETIME_RESERVE_DIVISOR
from lighttime.protocol.timers import round_up
from lighttime.solvers.derived_forecast import Forecast, forecast_traffic
from lighttime.solvers.derived_hops import (
    Explained,
    HopScales,
    derive_hop_values,
    round_up_significant,
)
from lighttime.solvers.derived_profiles import HopClass, HopProfile, build_hop_profiles

# The forecast has no outages, losses or routing errors.
FORECAST_FACTOR: Final = 2
STORAGE_FACTOR: Final = 4  # back-pressure starts at half of a budget
MIN_STORED_SUBMISSIONS: Final = 16


@dataclass(frozen=True)
class Derivation:
    settings: Settings
    reasons: dict[str, str]  # by dotted key, such as "hops.a->b.round_trip"


def round_up_lifetime(lifetime: float) -> int:
    return round_up(max(1, math.ceil(lifetime)), MINUTE if lifetime > 2 * HOUR else SECOND)


def compute_mean_bundle_size(plan: Plan, max_bundle_size: int) -> int:
    total_size = bundle_count = 0
    for flow in plan.flows:
        submission_count = flow.count_submissions(plan.end)
        total_size += submission_count * flow.size
        bundle_count += submission_count * max(1, math.ceil(flow.size / max_bundle_size))
    return max(1, total_size // max(1, bundle_count))


def list_limit_keys(plan: Plan) -> list[str]:
    """Return the dotted keys of the limits: each flow's lifetime, then each node's storage."""
    keys = [f"flows.{flow.name}.lifetime" for flow in plan.flows]
    return keys + [f"nodes.{node.name}.storage" for node in plan.nodes]


def apply_limits(plan: Plan, settings: Settings, limits: list[int]) -> Settings:
    """Return `settings` with `limits`, which are in the order of `list_limit_keys`."""
    values = iter(limits)
    flows = {flow.name: FlowSettings(next(values)) for flow in plan.flows}
    nodes = {node.name: NodeSettings(next(values)) for node in plan.nodes}
    return structs.replace(settings, flows=flows, nodes=nodes)


def add_limits(plan: Plan, derivation: Derivation, limits: list[Explained]) -> Derivation:
    reasons = zip(list_limit_keys(plan), (reason for _, reason in limits), strict=True)
    settings = apply_limits(plan, derivation.settings, [value for value, _ in limits])
    return Derivation(settings, derivation.reasons | dict(reasons))


def derive_global_settings(base: Settings) -> Derivation:
    """Return the default protocol settings, with the hardware properties of `base`."""
    settings = Settings(
        processing_delay=base.processing_delay,
        max_bundle_size=base.max_bundle_size,
        loss_model=base.loss_model,
        routing=RoutingSettings(algorithm="balanced"),
        ltp=structs.replace(Settings().ltp, segment_size=base.ltp.segment_size),
    )
    reasons = dict.fromkeys(
        ("processing_delay", "max_bundle_size", "loss_model", "ltp.segment_size"),
        "A property of the nodes and links; not tuned.",
    )
    reasons |= {
        "custody_signal_delay": "Aggregates signals; one is sent early if its contact is ending.",
        "routing.algorithm": "Accounts for contact volume, deadlines and downstream storage.",
        "timers.policy": "Each deadline follows from the light time and the return contacts.",
        "timers.margin": "Allows for queueing in each direction of a round trip.",
        "ltp.aggregation_time": "Lets small bundles share a block; urgent ones do not wait.",
    }
    for key in ("custody.partial_blocks", "custody.selective_resend"):
        reasons[key] = "Intact bundles do not wait for the repair of their block."
    for key in ("timers.round_trip", "ltp.checkpoint_interval", "ltp.max_retries"):
        reasons[key] = "Overridden for every hop."
    return Derivation(settings, reasons)


def add_hop_settings(
    plan: Plan,
    derivation: Derivation,
    profiles: list[HopProfile],
    scales: Mapping[HopClass, HopScales],
) -> Derivation:
    hops = {}
    reasons = dict(derivation.reasons)
    bundle_size = compute_mean_bundle_size(plan, derivation.settings.max_bundle_size)
    for hop in profiles:
        hop_scales = scales.get(hop.hop_class, HopScales())
        values = derive_hop_values(plan, derivation.settings, hop, hop_scales, bundle_size)
        hops[hop.name] = HopSettings(**{name: value for name, (value, _) in values.items()})
        reasons |= {f"hops.{hop.name}.{name}": reason for name, (_, reason) in values.items()}
    return Derivation(structs.replace(derivation.settings, hops=hops), reasons)


def _derive_lifetimes(plan: Plan, settings: Settings, forecast: Forecast) -> list[Explained]:
    repair_time = 4 * (int(plan.contacts.delay.max(initial=0)) + settings.processing_delay)
    repair_time += settings.custody_signal_delay + settings.ltp.aggregation_time
    lifetimes = []
    for index, flow in enumerate(plan.flows):
        latency, gap = int(forecast.latency[index]), int(forecast.contact_gap[index])
        reserve = (repair_time + gap) // (LIFETIME_RESERVE_DIVISOR - 1)
        lifetime = round_up_lifetime(FORECAST_FACTOR * latency + repair_time + gap + reserve)
        reason = (
            f"{FORECAST_FACTOR} x the worst forecast latency of {describe_duration(latency)} "
            f"(data created at {describe_duration(forecast.latency_created[index])}), plus "
            f"{describe_duration(repair_time)} for repairs, plus the longest contact gap on its "
            f"routes, {describe_duration(gap)}, for which a repair can wait, plus "
            f"{describe_duration(reserve)} so that routing does not retransmit a waiting block."
        )
        if not latency:
            lifetime, reason = flow.lifetime, "Unchanged: no forecast submission crosses a link."
        if unrouted := forecast.unrouted_bytes[index]:
            reason += f" About {describe_size(unrouted)} has no route before the plan ends."
        lifetimes.append((lifetime, reason))
    return lifetimes


def _derive_storage(plan: Plan, settings: Settings, forecast: Forecast) -> list[Explained]:
    neighbor_peak = np.zeros(len(plan.nodes))
    np.maximum.at(neighbor_peak, plan.link_destination, forecast.peak_storage[plan.link_source])
    minimum = MIN_STORED_SUBMISSIONS * max(find_largest_charges(plan, settings.max_bundle_size))
    budgets = []
    for index, node in enumerate(plan.nodes):
        peak = round(forecast.peak_storage[index])
        size, reason = max(
            (
                STORAGE_FACTOR * peak,
                f"{STORAGE_FACTOR} x the forecast peak of {describe_size(peak)} at "
                f"{describe_duration(forecast.peak_time[index])}",
            ),
            (neighbor_peak[index], "The largest forecast backlog that a neighbor can reroute here"),
            (minimum, f"{MIN_STORED_SUBMISSIONS} of the largest submissions"),
        )
        budget = min(round_up_significant(size), node.storage_bytes)
        budgets.append((budget, reason + ("." if budget >= size else ", capped by the hardware.")))
    return budgets


def derive_limits(plan: Plan, settings: Settings) -> list[Explained]:
    """Return the lifetimes and storage budgets, in the order of `list_limit_keys`."""
    forecast = forecast_traffic(plan, settings)
    return _derive_lifetimes(plan, settings, forecast) + _derive_storage(plan, settings, forecast)


def derive_settings(plan: Plan, base: Settings | None = None) -> Derivation:
    """Derive every tunable setting. The storage of `plan.nodes` is the hardware's capacity."""
    derivation = derive_global_settings(base or Settings())
    derivation = add_hop_settings(plan, derivation, build_hop_profiles(plan), {})
    return add_limits(plan, derivation, derive_limits(plan, derivation.settings))
