"""Per-hop timers and LTP limits, each with the reason for its value."""

import math
from dataclasses import dataclass
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.plan.cursor import compute_airtime
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration, describe_rate
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.protocol.timers import round_up
from lighttime.solvers.derived_profiles import HopProfile

MIN_RETRIES: Final = 3
MAX_RETRIES: Final = 100
MIN_SESSIONS: Final = 32
MAX_CANCEL_PROBABILITY: Final = 1e-6
OUTAGE_RETRIES: Final = 7  # allowance for silent outages, which the plan does not list
MAX_UNREPAIRED_PROBABILITY: Final = 0.01  # of a block when its custody timer expires

Explained = tuple[int, str]


@dataclass(frozen=True)
class HopScales:
    """Adjustments of the derived values, which the tuner searches."""

    block_size: float = 1
    checkpoints_per_block: float = 1
    max_retries: float = 1
    max_sessions: float = 1
    round_trip: float = 1
    custody_timeout: float = 1


def count_attempts(loss: float, failure_probability: float) -> int:
    """Return how many attempts, each lost with `loss`, all fail with `failure_probability`."""
    if loss <= 0 or loss >= 1:
        return 1 if loss <= 0 else MAX_RETRIES
    return min(MAX_RETRIES, math.ceil(round(math.log(failure_probability, loss), 9)))


def round_up_significant(value: float) -> int:
    """Round up to an integer of three significant digits."""
    integer = math.ceil(value)
    return round_up(integer, 10 ** max(0, len(str(integer)) - 3))


def derive_hop_values(
    plan: Plan, settings: Settings, hop: HopProfile, scales: HopScales, mean_bundle_size: int
) -> dict[str, Explained]:
    """Return `HopSettings` fields. `settings` supplies the global values and has no `hops`."""
    ltp = settings.ltp
    default_block_size = HopParameters(plan, settings, hop.source, hop.destination).get_block_size(
        hop.max_rate, hop.loss, can_repair=hop.return_rate > 0
    )
    block_size = ltp.block_size or round_up_significant(
        max(1, default_block_size * scales.block_size)
    )
    block_airtime = compute_airtime(max(block_size, mean_bundle_size), hop.max_rate)
    segment_count = math.ceil(max(block_size, mean_bundle_size) / ltp.segment_size)
    has_checkpoints = scales.checkpoints_per_block > 1

    round_trip = hop.delay + hop.return_delay + 2 * settings.processing_delay
    for rate in (hop.min_rate, hop.return_rate or hop.min_rate):
        round_trip += compute_airtime(2 * ltp.segment_size, rate)
    round_count = count_attempts(hop.loss, MAX_UNREPAIRED_PROBABILITY / segment_count)
    gap = max(hop.return_gap, hop.outbound_gap)
    gap_reason = "no wait for a contact"
    if hop.return_gap >= hop.outbound_gap and gap:
        gap_start = describe_duration(hop.return_gap_start)
        gap_reason = f"the return-contact gap of {describe_duration(gap)} from {gap_start}"
    elif gap:
        gap_reason = f"the gap of {describe_duration(gap)} between contacts that delays a repair"
    custody_timeout = gap + settings.custody_signal_delay + block_airtime
    custody_timeout += round_count * (round_trip + 2 * settings.timers.margin)

    exchange_loss = 1 - (1 - hop.loss) * (1 - hop.return_loss)
    loss_retries = max(MIN_RETRIES, count_attempts(exchange_loss, MAX_CANCEL_PROBABILITY))
    open_airtime = hop.unanswered_airtime + round_count * round_trip
    block_interval = min(block_airtime, max(ltp.aggregation_time, SECOND))
    session_count = MIN_SESSIONS + 2 * open_airtime / max(1, block_interval)

    def explain_scaled(name: str, value: float, unit: int, reason: str) -> Explained:
        scale = getattr(scales, name)
        suffix = "." if scale == 1 else f"; the search scaled it by {scale:g}."
        return round_up(math.ceil(value * scale), unit), reason + suffix

    return {
        "round_trip": explain_scaled(
            "round_trip",
            round_trip,
            SECOND,
            f"Fixed timers only: light time {describe_duration(hop.delay)} out and "
            f"{describe_duration(hop.return_delay)} back, plus processing and airtime",
        ),
        "custody_timeout": explain_scaled(
            "custody_timeout",
            custody_timeout,
            SECOND,
            f"Fixed timers only: {round_count} x round trip, the signal delay, and {gap_reason}",
        ),
        "block_size": (
            block_size,
            f"{describe_duration(compute_airtime(block_size, hop.max_rate))} of airtime at "
            f"{describe_rate(hop.max_rate)}, or one larger bundle"
            + ("." if hop.return_rate else "; with no return contact, one loss costs the block."),
        ),
        "checkpoint_interval": (
            math.ceil(segment_count / scales.checkpoints_per_block) if has_checkpoints else 0,
            f"{scales.checkpoints_per_block:g} per block: an earlier checkpoint saves at most "
            f"{describe_duration(block_airtime)}, against a round trip of "
            f"{describe_duration(round_trip)}.",
        ),
        "max_retries": explain_scaled(
            "max_retries",
            loss_retries + OUTAGE_RETRIES,
            1,
            f"{loss_retries} for {exchange_loss:.2%} loss per checkpoint and report, "
            f"plus {OUTAGE_RETRIES} for silent outages",
        ),
        "max_sessions": explain_scaled(
            "max_sessions",
            session_count,
            1,
            f"Twice the blocks in {describe_duration(open_airtime)} of unacknowledged contact "
            f"time, plus {MIN_SESSIONS}",
        ),
    }
