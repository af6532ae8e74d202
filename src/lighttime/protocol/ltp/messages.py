"""What an LTP engine receives: batches of RFC 5326 segments."""

from typing import Final

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from lighttime.protocol.bp.block import Block
from lighttime.protocol.range_vectors import NO_RANGES

# Segment types (RFC 5326, 3.1.2).
RED_DATA: Final = 0
CHECKPOINT: Final = 1
CHECKPOINT_END_OF_RED: Final = 2
CHECKPOINT_END_OF_BLOCK: Final = 3
GREEN_DATA: Final = 4
GREEN_END_OF_BLOCK: Final = 7
REPORT: Final = 8
REPORT_ACK: Final = 9
CANCEL_BY_SENDER: Final = 12
CANCEL_BY_SENDER_ACK: Final = 13
CANCEL_BY_RECEIVER: Final = 14
CANCEL_BY_RECEIVER_ACK: Final = 15

# Cancellation reasons (RFC 5326, 3.2.4).
REASON_USER: Final = 0
REASON_RETRY_LIMIT: Final = 2
REASON_SYSTEM: Final = 4  # the receiver has no space for the block


@mypyc_attr(acyclic=True, free_list_len=1)
class Segment:
    """The fields of a segment that causes an action: anything but plain red or green data."""

    def __init__(
        self,
        type: int,
        serial: int = 0,
        reply_serial: int = 0,
        block: Block | None = None,
        lower: int = 0,
        upper: int = 0,
        claims: vec[i64] = NO_RANGES,
        departure: int = 0,
        excess_delay: int = 0,
        echo: int = 0,
        reorder_time: int = 0,
    ) -> None:
        self.type = type
        self.serial = serial  # checkpoint or report serial number; the reason of a cancellation
        self.reply_serial = reply_serial  # the report that a checkpoint answers, or the reverse
        self.block = block  # checkpoints and the end of a block
        self.lower = lower  # report scope
        self.upper = upper
        self.claims = claims  # received ranges, as offsets in the block
        # Timing extension of checkpoints and reports.
        self.departure = departure  # when this segment's last bit left
        self.excess_delay = excess_delay  # measured less planned delay toward this segment's sender
        self.echo = echo  # reports: `departure` of the latest checkpoint answered
        # Checkpoints: how long after this one earlier segments may arrive.
        self.reorder_time = reorder_time

    def copy(self) -> "Segment":
        return Segment(
            self.type,
            self.serial,
            self.reply_serial,
            self.block,
            self.lower,
            self.upper,
            self.claims,
            self.departure,
            self.excess_delay,
            self.echo,
            self.reorder_time,
        )


@mypyc_attr(acyclic=True, free_list_len=1)
class Batch:
    """Surviving segments of one session that were radiated back to back."""

    def __init__(
        self, session: int, priority: int, charge: int, ranges: vec[i64], tail: Segment | None
    ) -> None:
        self.session = session
        # Reservation extension of data segments.
        self.priority = priority
        self.charge = charge  # storage that the whole block needs; 0 if these segments reserve none
        self.ranges = ranges  # block data carried, `tail`'s included
        self.tail = tail  # the last segment, unless it is plain data


def is_passive(batch: Batch) -> bool:
    """Return whether receiving `batch` causes no transmission and advances no timer."""
    return batch.tail is not None and batch.tail.type == REPORT_ACK
