"""The settings in force on one hop."""

import math
from typing import Final, TypeVar

from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.cursor import compute_volume
from lighttime.plan.input_buffers import get_input_buffer_size
from lighttime.plan.model import Plan
from lighttime.plan.overrides import get_hop_settings
from lighttime.plan.settings import Settings

REFERENCE_SEGMENT_SIZE: Final = 1400  # a contact's loss rate is that of a segment of this size
MAX_BLOCK_SIZE: Final = 4_000_000
MAX_BLOCK_AIRTIME: Final = 16 * SECOND
BLOCKS_PER_STORE: Final = 10
# A block grows beyond these three limits by an airtime of 1/n of its bundles' age and slack.
BLOCK_GROWTH_DIVISOR: Final = 512
BLOCK_GROWTH_TABLE: Final = "block_growth"  # the routing table with that n, if blocks may grow
MAX_GROWN_BLOCK_SIZE: Final = 256_000_000
GROWN_BLOCKS_PER_STORE: Final = 64
# Without a return contact or partial custody, one lost segment loses its whole block.
MAX_UNREPAIRED_SEGMENTS: Final = 64
MAX_UNREPAIRED_BLOCK_LOSS: Final = 0.05
MAX_BUFFERED_AIRTIME: Final = SECOND  # of the data before the checkpoint that reserves its storage
MAX_REORDER_TIME: Final = SECOND
# An unconfirmable block is repeated until it is incomplete with at most this probability.
MAX_RESIDUAL_LOSS: Final = 0.001
MAX_REPETITIONS: Final = 8

_T = TypeVar("_T")


def _override(value: int | None, default: _T) -> int | _T:
    return default if value is None else value


def scale_loss(loss: float, segment_size: int) -> float:
    """Return the loss rate of segments of `segment_size` bytes, at least the contact's `loss`."""
    if segment_size <= REFERENCE_SEGMENT_SIZE:
        return loss
    return 1.0 - math.pow(1.0 - loss, segment_size / REFERENCE_SEGMENT_SIZE)


class HopParameters:
    """Global settings with the overrides of the hop from `node` to `peer` applied."""

    def __init__(self, plan: Plan, settings: Settings, node: int, peer: int) -> None:
        hop = get_hop_settings(settings, plan.format_hop(node, peer))
        timers = settings.timers
        ltp = settings.ltp
        self.has_fixed_timers: bool = timers.policy == "fixed"
        self.margin: int = _override(hop.margin, timers.margin)
        self.fixed_timeout: int = _override(hop.round_trip, timers.round_trip) + 2 * self.margin
        self.fixed_custody_timeout: int = (
            hop.custody_timeout
            or timers.custody_timeout
            or self.fixed_timeout + settings.custody_signal_delay
        )
        self.segment_size: int = ltp.segment_size
        self.checkpoint_interval: int = _override(hop.checkpoint_interval, ltp.checkpoint_interval)
        self.max_retries: int = _override(hop.max_retries, ltp.max_retries)
        self.max_sessions: int = hop.max_sessions or ltp.max_sessions or UNLIMITED
        self._block_size: int = hop.block_size or ltp.block_size or 0
        storage = min(plan.nodes[node].storage_bytes, plan.nodes[peer].storage_bytes)
        self._max_block_size: int = min(MAX_BLOCK_SIZE, storage // BLOCKS_PER_STORE)
        self.max_grown_size: int = 0
        if settings.custody.partial_blocks and not self._block_size:
            self.max_grown_size = min(MAX_GROWN_BLOCK_SIZE, storage // GROWN_BLOCKS_PER_STORE)
        self._max_buffered_size: int = get_input_buffer_size(plan.nodes[peer], node)
        self.reorder_time: int = min(MAX_REORDER_TIME, self.margin // 2)
        self.has_partial_custody: bool = settings.custody.partial_blocks
        self.has_selective_resend: bool = settings.custody.selective_resend
        self.signal_delay: int = settings.custody_signal_delay

    def can_buffer(self, size: int, rate: int) -> bool:
        """Return whether the peer's input buffer keeps a block of `size` bytes."""
        return size <= min(self._max_buffered_size, compute_volume(MAX_BUFFERED_AIRTIME, rate))

    def compute_segment_loss(self, size: int, loss: float) -> float:
        """Return the loss rate of the segments of `size` bytes, at least the contact's `loss`."""
        return scale_loss(loss, min(size, self.segment_size))

    def count_repetitions(self, size: int, loss: float) -> int:
        """Return how often `size` bytes are sent again without a report, at a contact's `loss`."""
        loss = self.compute_segment_loss(size, loss)
        count, missing_count = 0, -(-size // self.segment_size) * loss
        while missing_count > MAX_RESIDUAL_LOSS and count < MAX_REPETITIONS:
            count += 1
            missing_count *= loss
        return count

    def get_block_size(self, rate: int, loss: float, can_repair: bool) -> int:
        """Return the aggregation limit in bytes. A block always takes at least one bundle."""
        if self._block_size:
            return self._block_size
        size = min(self._max_block_size, compute_volume(MAX_BLOCK_AIRTIME, rate))
        if can_repair or self.has_partial_custody:
            return size
        if loss > 0.0:
            unit_size = min(self.segment_size, REFERENCE_SEGMENT_SIZE)
            size = min(size, int(MAX_UNREPAIRED_BLOCK_LOSS / loss) * unit_size)
        return min(size, MAX_UNREPAIRED_SEGMENTS * self.segment_size)
