"""The formulas of ION's LTP configuration workbook: the baseline for tuned settings."""

import math
from typing import Final, Literal

from msgspec import structs

from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan
from lighttime.plan.settings import HopSettings, RoutingSettings, Settings, TimerSettings
from lighttime.solvers.derived import compute_mean_bundle_size, derive_global_settings
from lighttime.solvers.derived_hops import MAX_CANCEL_PROBABILITY, MIN_RETRIES, count_attempts
from lighttime.solvers.derived_profiles import build_hop_profiles

REPORT_SHARE: Final = 0.01  # a workbook input: the share of each link kept for reports
REPORT_SIZE: Final = 25
AGGREGATION_TIME: Final = SECOND
QUEUEING_LATENCY: Final = 2 * SECOND
ION_SIGNAL_DELAY: Final = 5 * SECOND


def derive_workbook_settings(
    plan: Plan, base: Settings, policy: Literal["plan", "fixed"]
) -> Settings:
    """Apply the workbook to each hop. It derives no timers, lifetimes or storage budgets.

    ION's timers lie between the two values of `policy`: it suspends LTP timers between contacts,
    as `plan` does, but has a constant custody timer and no probing, as `fixed` has.
    """
    bundle_size = compute_mean_bundle_size(plan, base.max_bundle_size)
    hops = {}
    for hop in build_hop_profiles(plan):
        red_rate = hop.max_rate / 8 * (1 - REPORT_SHARE)
        report_rate = (hop.return_rate or hop.max_rate) / 8 * REPORT_SHARE / REPORT_SIZE
        aggregation_size = round(hop.max_rate / 8 / report_rate)
        block_size = max(bundle_size, min(aggregation_size, red_rate * AGGREGATION_TIME / SECOND))
        # ION's ranges are whole seconds, and the window must cover the nodes' processing.
        one_way_seconds = math.ceil((hop.delay + base.processing_delay) / SECOND)
        hops[hop.name] = HopSettings(
            round_trip=2 * one_way_seconds * SECOND,
            block_size=int(block_size),
            max_retries=max(MIN_RETRIES, count_attempts(hop.loss, MAX_CANCEL_PROBABILITY)),
            max_sessions=max(2, math.ceil(2 * one_way_seconds * red_rate / block_size)),
        )
    settings = derive_global_settings(base).settings
    return structs.replace(
        settings,
        custody_signal_delay=ION_SIGNAL_DELAY,
        routing=RoutingSettings(algorithm="sabr"),
        timers=TimerSettings(policy=policy, margin=QUEUEING_LATENCY),
        ltp=structs.replace(settings.ltp, aggregation_time=AGGREGATION_TIME),
        hops=hops,
    )
