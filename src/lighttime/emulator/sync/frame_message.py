"""The message that carries frames from one node process to another.

A message is a header, the frames in MessagePack, and their payload bytes. The first two are its
*descriptor*. A message that is resent or replayed consists of its descriptor only.
"""

import struct
from typing import Final

import msgspec

from lighttime.emulator.frame import Frame, carries_signal
from lighttime.plan.constants import NEVER
from lighttime.protocol.ltp.messages import is_passive
from lighttime.store.interface import MessagePart, PayloadRange

# In a paced run, frames have no sequence numbers, because they cannot be recomputed.
UNNUMBERED: Final = -1
# The active time of frames that cause no output. Their receiver reads them at its next grant.
PASSIVE: Final = NEVER - 1
HEADER_SIZE: Final = 44

_HEADER: Final = struct.Struct("<HHIIqqqq")
_pack_header: Final = _HEADER.pack
_unpack_header: Final = _HEADER.unpack_from
_encode_frames: Final = msgspec.msgpack.Encoder().encode
_decode_frames: Final = msgspec.msgpack.Decoder(list[Frame]).decode


class MessageHeader:
    def __init__(self, message: memoryview) -> None:
        fields = _unpack_header(message)
        self.sender: int = fields[0]
        self.receiver: int = fields[1]
        self.descriptor_size: int = fields[2]
        self.frame_count: int = fields[3]
        self.sequence: int = fields[4]  # of the first frame, among all from `sender` to `receiver`
        self.earliest_time: int = fields[5]
        self.latest_time: int = fields[5] + fields[6]
        self.active_time: int = fields[7]  # of the earliest frame that may cause an output

    def decode_frames(self, message: memoryview) -> list[Frame]:
        return _decode_frames(message[HEADER_SIZE : self.descriptor_size])


class OutboundMessage:
    """Frames for `receiver` that were emitted from plan time `emission_time` on."""

    def __init__(self, receiver: int, emission_time: int) -> None:
        self.receiver = receiver
        self.emission_time = emission_time
        self.earliest_time = NEVER
        self.latest_time = 0
        self.active_time = PASSIVE
        self.frames: list[Frame] = []
        self.payloads: list[MessagePart] = []
        self.payload_size = 0

    def add_frame(self, frame: Frame, data: memoryview | list[PayloadRange] | None) -> int:
        """Return the size of the frame's payload `data`."""
        self.frames.append(frame)
        time: int = frame.time
        self.earliest_time = min(self.earliest_time, time)
        self.latest_time = max(self.latest_time, time)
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
        body: bytes = _encode_frames(self.frames)
        header: bytes = _pack_header(
            sender,
            self.receiver,
            HEADER_SIZE + len(body),
            len(self.frames),
            sequence,
            self.earliest_time,
            self.latest_time - self.earliest_time,
            self.active_time,
        )
        return header + body


def split_descriptors(data: bytes) -> list[memoryview]:
    """Split the concatenation of descriptors."""
    descriptors = []
    remaining = memoryview(data)
    while remaining:
        size = MessageHeader(remaining).descriptor_size
        descriptors.append(remaining[:size])
        remaining = remaining[size:]
    return descriptors
