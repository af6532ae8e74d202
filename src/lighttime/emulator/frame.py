"""What the emulator carries from one node to another."""

from mypy_extensions import mypyc_attr

from lighttime.plan.constants import CONTROL
from lighttime.protocol.ltp.messages import Batch


@mypyc_attr(acyclic=True)
class PayloadPieces:
    """Where a frame's bytes belong among the concatenated real payloads of its block."""

    def __init__(
        self,
        total_size: int,
        ranges: list[int],
        is_mirrored: bool,
        is_damaged: bool = False,
        stream: tuple[int, int] | None = None,
    ) -> None:
        self.total_size = total_size
        self.ranges = ranges
        self.is_mirrored = is_mirrored  # the block has client payloads, which cannot be recomputed
        self.is_damaged = is_damaged  # the sender could not repair a payload of the block
        self.stream = stream  # the identifier and offset, if the bytes travel apart


@mypyc_attr(acyclic=True, free_list_len=1)
class Frame:
    """A batch with its timing. The receiver processes it at `time`."""

    def __init__(
        self,
        time: int,
        link: int,
        burst_start: int,
        first_start: int,
        end: int,
        arrival: int,
        size: int,
        batch: Batch,
        pieces: PayloadPieces | None = None,
        sender_lag: int = 0,
    ) -> None:
        self.time = time
        self.link = link
        self.burst_start = burst_start
        self.first_start = first_start
        self.end = end
        self.arrival = arrival
        self.size = size
        self.batch = batch
        self.pieces = pieces
        self.sender_lag = sender_lag  # paced runs: wall nanoseconds by which the sender was late


def carries_signal(frame: Frame) -> bool:
    """Return whether `frame` has data segments of a custody signal."""
    return frame.batch.priority == CONTROL and len(frame.batch.ranges) > 0
