"""What an LTP engine receives: batches of RFC 5326 segments."""

from typing import Final

import msgspec

from lighttime.protocol.bp.block import Block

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


class Segment(msgspec.Struct, array_like=True, gc=False):
    """The fields of a segment that causes an action: anything but plain red or green data."""

    type: int
    serial: int = 0  # checkpoint or report serial number; the reason of a cancellation
    reply_serial: int = 0  # the report that a checkpoint answers, or the reverse
    block: Block | None = None  # checkpoints and the end of a block
    lower: int = 0  # report scope
    upper: int = 0
    claims: list[int] | None = None  # received ranges, as offsets in the block
    # Timing extension of checkpoints and reports.
    departure: int = 0  # when this segment's last bit left
    excess_delay: int = 0  # measured less planned delay toward this segment's sender
    echo: int = 0  # reports: `departure` of the latest checkpoint answered
    reorder_time: int = 0  # checkpoints: how long after this one earlier segments may arrive


class Batch(msgspec.Struct, array_like=True, gc=False):
    """Surviving segments of one session that were radiated back to back."""

    session: int
    # Reservation extension of data segments.
    priority: int
    charge: int  # storage that the whole block needs; 0 if these segments reserve none
    ranges: list[int]  # block data carried, `tail`'s included
    tail: Segment | None  # the last segment, unless it is plain data


def is_passive(batch: Batch) -> bool:
    """Return whether receiving `batch` causes no transmission and advances no timer."""
    return batch.tail is not None and batch.tail.type == REPORT_ACK
