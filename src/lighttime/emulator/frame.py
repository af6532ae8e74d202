"""What the emulator carries from one node to another."""

import msgspec

from lighttime.ledger.schema import LOST_UNSENT
from lighttime.plan.constants import CONTROL
from lighttime.protocol.ltp.messages import Batch


class PayloadPieces(msgspec.Struct, array_like=True, gc=False):
    """Where a frame's bytes belong among the concatenated real payloads of its block."""

    total_size: int
    ranges: list[int]
    is_mirrored: bool  # the block has client payloads, which cannot be recomputed
    is_damaged: bool = False  # the sender could not repair a payload of the block
    stream: tuple[int, int] | None = None  # the identifier and offset, if the bytes travel apart
    loss_cause: int = LOST_UNSENT  # applies if the frame arrives with neither bytes nor `stream`


class Frame(msgspec.Struct, array_like=True, gc=False):
    """A batch with its timing. The receiver processes it at `time`."""

    time: int
    link: int
    burst_start: int
    first_start: int
    end: int
    arrival: int
    size: int
    batch: Batch
    pieces: PayloadPieces | None = None
    sender_lag: int = 0  # paced runs: wall nanoseconds by which the sender was late


def carries_signal(frame: Frame) -> bool:
    """Return whether `frame` has data segments of a custody signal."""
    return frame.batch.priority == CONTROL and len(frame.batch.ranges) > 0
