"""Lets a trickle of bulk bundles wait for several aggregation periods (journal/campaign.md)."""

from typing import Final

from lighttime.plan.constants import NEVER
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.timers import round_up

# On all hops together, the longer waits add at most this share to the average bundle's latency.
_LATENCY_SHARE: Final = 0.01
# One block may take 1/n of the credit, which thus goes to the blocks with the fewest bundles.
_CREDIT_DIVISOR: Final = 64
_MAX_CREDIT: Final = 100.0  # what 10,000 bundles earn on a route of one hop


class DelayBudget:
    """The credit of one class queue: a sum over bundles of shares of their latency.

    Each bundle that leaves earns its hop's part of `_LATENCY_SHARE`, and pays for its longer wait.
    """

    def __init__(self) -> None:
        self._credit = 0.0
        self._latency = 0  # projected for the latest range that left
        self._count = 0  # of the waiting bundles
        self._mean_time = 0.0  # at which they would have left after one period
        self._flush_time = NEVER

    def extend_wait(self, time: int, period: int, max_period: int, limit: int, count: int) -> int:
        """Return a flush time from `time` to `limit` for a queue that now has `count` bundles.

        It is a multiple of `period` times a power of two, so that nodes still flush together.
        """
        if count > self._count:
            self._mean_time += (time - self._mean_time) * (count - self._count) / count
        self._count = count
        affordable_wait = self._credit * self._latency / (_CREDIT_DIVISOR * count)
        while 0 < period <= max_period - period and period <= affordable_wait:
            period += period  # compiled code would box a product
            if round_up(time, period) <= limit:
                time = round_up(time, period)
        self._flush_time = min(self._flush_time, time)
        return time

    def settle_range(self, now: int, sent: BundleRange, arrival: int, hop_count: int) -> None:
        """Account for the range `sent`, which has `hop_count` more hops until its `arrival`."""
        wait = max(0.0, min(now, self._flush_time) - self._mean_time) if self._count else 0.0
        self._latency = max(1, arrival - int(wait) - sent.get_last_expiry() + sent.holding.lifetime)
        share = _LATENCY_SHARE / (sent.depth + hop_count) - wait / self._latency
        self._credit = min(_MAX_CREDIT, self._credit + sent.count * share)

    def end_wait(self) -> None:
        self._count, self._flush_time = 0, NEVER
