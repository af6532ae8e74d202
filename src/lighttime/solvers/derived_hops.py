"""Per-hop timers and LTP limits, each with the reason for its value."""

import math
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.plan.cursor import compute_airtime
from lighttime.plan.model import Plan
from lighttime.plan.settings import LtpSettings, Settings
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.protocol.timers import round_up
from lighttime.solvers.derived_profiles import HopProfile

MIN_RETRIES: Final = 3
MAX_RETRIES: Final = 100
MIN_SESSIONS: Final = 32
MAX_CANCEL_PROBABILITY: Final = 1e-6
OUTAGE_RETRIES: Final = 7  # allowance for silent outages, which the plan does not list
MAX_UNREPAIRED_PROBABILITY: Final = 0.01  # of a block when its custody timer expires

HOP_REASONS: Final = {
    "round_trip": "Both light times, plus processing and the airtime of a checkpoint and a report",
    "custody_timeout": "The repair rounds, the signal delay and the longest contact gap",
    "block_size": "The block size that follows from the hop's rate and stores",
    "max_retries": "Enough retries for the segment loss and for silent outages",
    "max_sessions": "Twice the blocks that can be unacknowledged",
}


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
    plan: Plan, settings: Settings, hop: HopProfile, mean_bundle_size: int
) -> dict[str, int]:
    """Return a value for each key of `HOP_REASONS`."""
    ltp = settings.ltp
    default_block_size, block_size = (
        HopParameters(plan, item, hop.source, hop.destination).get_block_size(
            hop.max_rate, hop.loss, can_repair=hop.return_rate > 0
        )
        for item in (
            Settings(ltp=LtpSettings(ltp.segment_size), custody=settings.custody),
            settings,
        )
    )
    block_airtime = compute_airtime(max(block_size, mean_bundle_size), hop.max_rate)
    segment_count = math.ceil(max(block_size, mean_bundle_size) / ltp.segment_size)
    parameters = HopParameters(plan, settings, hop.source, hop.destination)
    loss = parameters.compute_segment_loss(max(block_size, mean_bundle_size), hop.loss)

    round_trip = hop.delay + hop.return_delay + 2 * settings.processing_delay
    for rate in (hop.min_rate, hop.return_rate or hop.min_rate):
        round_trip += compute_airtime(2 * ltp.segment_size, rate)
    round_count = count_attempts(loss, MAX_UNREPAIRED_PROBABILITY / segment_count)
    custody_timeout = max(hop.return_gap, hop.outbound_gap) + settings.custody_signal_delay
    custody_timeout += block_airtime + round_count * (round_trip + 2 * settings.timers.margin)

    exchange_loss = 1 - (1 - loss) * (1 - hop.return_loss)
    loss_retries = max(MIN_RETRIES, count_attempts(exchange_loss, MAX_CANCEL_PROBABILITY))
    open_airtime = hop.unanswered_airtime + round_count * round_trip
    block_interval = min(block_airtime, max(ltp.aggregation_time, SECOND))
    session_count = MIN_SESSIONS + 2 * open_airtime / max(1, block_interval)
    return {
        "round_trip": round_up(round_trip, SECOND),
        "custody_timeout": round_up(custody_timeout, SECOND),
        "block_size": round_up_significant(max(1, default_block_size)),
        "max_retries": loss_retries + OUTAGE_RETRIES,
        "max_sessions": round_up_significant(session_count),
    }
