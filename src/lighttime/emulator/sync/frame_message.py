"""The message that carries frames from one node process to another.

A message is a header, the encoded frames, and their payload bytes. The first two are its
*descriptor*.
"""

from typing import Final

from librt.strings import BytesWriter, read_i32_le, read_i64_le, write_i32_le, write_i64_le
from mypy_extensions import mypyc_attr

from lighttime.emulator.frame import Frame, carries_signal
from lighttime.emulator.sync.frame_codec import FrameReader, write_frame
from lighttime.plan.constants import NEVER
from lighttime.protocol.ltp.messages import is_passive
from lighttime.store.interface import MessagePart, PayloadRange

# In a paced run, frames have no sequence numbers, because they cannot be recomputed.
UNNUMBERED: Final = -1
# The other values of `MessageHeader.sequence` in a paced run; see `frame_repeats`.
REPEATED: Final = -2  # the frames are for a receiver that has restarted
CONTROL_MESSAGE: Final = -3  # the payload is a record, and there are no frames
MISSING: Final = -4  # the frames are from a sender that has restarted
# The active time of frames that cause no output. Their receiver reads them at its next grant.
PASSIVE: Final = NEVER - 1
HEADER_SIZE: Final = 32
_SIZE_OFFSET: Final = 8  # of the descriptor size in the header
# Copying a message of up to this size is faster than slicing its view.
_MAX_COPIED_SIZE: Final = 2048
_DESCRIPTOR_WRITER: Final = BytesWriter()  # only a node's main thread encodes messages


def _copy_descriptor(message: bytes | memoryview) -> bytes:
    if isinstance(message, bytes):
        end: int = read_i32_le(message, _SIZE_OFFSET)
        return message if end == len(message) else message[:end]
    if len(message) <= _MAX_COPIED_SIZE:
        data = message.tobytes()
    else:
        data = message[:HEADER_SIZE].tobytes()
    size: int = read_i32_le(data, _SIZE_OFFSET)
    return data if size == len(data) else message[:size].tobytes()


@mypyc_attr(acyclic=True, free_list_len=1)
class MessageHeader:
    def __init__(self, message: bytes | memoryview) -> None:
        self.descriptor = descriptor = _copy_descriptor(message)
        self.sender: int = read_i32_le(descriptor, 0)
        self.receiver: int = read_i32_le(descriptor, 4)
        self.descriptor_size = len(descriptor)
        self.frame_count: int = read_i32_le(descriptor, 12)
        # Of the first frame, among all from `sender` to `receiver`.
        self.sequence: int = read_i64_le(descriptor, 16)
        # Of the earliest frame that may cause an output.
        self.active_time: int = read_i64_le(descriptor, 24)

    def create_reader(self) -> FrameReader:
        """Return a reader of the `frame_count` frames."""
        return FrameReader(self.descriptor, HEADER_SIZE)


@mypyc_attr(acyclic=True, free_list_len=1)
class OutboundMessage:
    """Frames for `receiver` that were emitted from plan time `emission_time` on."""

    def __init__(self, receiver: int, emission_time: int, kind: int = UNNUMBERED) -> None:
        self.receiver = receiver
        self.kind = kind  # its `sequence` in a paced run
        self.emission_time = emission_time
        self.earliest_time = NEVER
        self.active_time = PASSIVE
        self.frames: list[Frame] = []
        self.payloads: list[MessagePart] = []
        self.payload_size = 0

    def add_frame(self, frame: Frame, data: memoryview | list[PayloadRange] | None) -> int:
        """Return the size of the frame's payload `data`."""
        self.frames.append(frame)
        time: int = frame.time
        self.earliest_time = min(self.earliest_time, time)
        if not is_passive(frame.batch):
            self.active_time = min(self.active_time, time)
        size = 0
        if isinstance(data, list):
            self.payloads += data
            size = sum([len(part) for part in data])
        elif data is not None:
            self.payloads.append(data)
            size = len(data)
        self.payload_size += size
        return size

    def has_signal(self) -> bool:
        return any(carries_signal(frame) for frame in self.frames)

    def encode_descriptor(self, sender: int, sequence: int) -> bytes:
        writer = _DESCRIPTOR_WRITER
        writer.truncate(0)
        write_i32_le(writer, sender)
        write_i32_le(writer, self.receiver)
        write_i32_le(writer, 0)  # the size
        write_i32_le(writer, len(self.frames))
        write_i64_le(writer, sequence)
        write_i64_le(writer, self.active_time)
        for frame in self.frames:
            write_frame(writer, frame)
        for index in range(4):
            writer[_SIZE_OFFSET + index] = len(writer) >> 8 * index & 0xFF
        return writer.getvalue()
