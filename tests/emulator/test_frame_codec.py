"""The encoding of frames between node processes."""

import inspect
from itertools import count

import pytest
from librt.vecs import vec
from mypy_extensions import i64

from lighttime.emulator.frame import Frame, PayloadPieces
from lighttime.emulator.sync.frame_message import MessageHeader, OutboundMessage
from lighttime.protocol.bp.block import Block, Entry, SignalBundle
from lighttime.protocol.ltp.messages import CHECKPOINT, REPORT, REPORT_ACK, Batch, Segment
from lighttime.protocol.range_vectors import NO_RANGES


def list_fields(value):
    """Return the nested attributes of `value`, whether or not its class is compiled."""
    if isinstance(value, list | vec):
        return [list_fields(item) for item in value]
    if value is None or isinstance(value, int | bytes | tuple):
        return value
    members = inspect.getmembers(value, lambda member: not callable(member))
    return {name: list_fields(member) for name, member in members if not name.startswith("_")}


def make_frames():
    numbers = count(1 << 40)

    def take(number_count):
        return [next(numbers) for _ in range(number_count)]

    signal = SignalBundle(1, 2, *take(2), 3, take(4), take(2), *take(2), b"status")
    entries = [Entry(b"header" * 400, *take(4), tuple(take(2))), Entry(b"", *take(4), ())]
    block = Block(*take(3), entries, signal, *take(1))
    tails = [
        None,
        Segment(REPORT_ACK, *take(1)),
        Segment(REPORT, *take(2), None, *take(2), vec[i64](take(4)), *take(4)),
        Segment(CHECKPOINT, *take(2), block, *take(2), NO_RANGES, *take(4)),
    ]
    ranges = vec[i64](take(2))
    return [
        Frame(*take(1), 7, *take(5), Batch(*take(1), 2, *take(1), ranges, tail), pieces, -5)
        for tail in tails
        for pieces in (
            None,
            PayloadPieces(*take(1), [], True),
            PayloadPieces(*take(1), take(2), False, True, tuple(take(2))),
        )
    ]


@pytest.mark.parametrize("payload_size", [0, 10, 10_000])
@pytest.mark.parametrize("frame_count", [1, 12])
def test_every_field_survives_a_message(frame_count, payload_size):
    frames = make_frames()[:frame_count]
    outbound = OutboundMessage(9, 0)
    for frame in frames:
        outbound.add_frame(frame, None)
    descriptor = outbound.encode_descriptor(8, 100)
    header = MessageHeader(memoryview(descriptor + bytes(payload_size)))
    assert (header.sender, header.receiver, header.sequence) == (8, 9, 100)

    assert header.descriptor == descriptor
    reader = header.create_reader()
    assert list_fields([reader.read_frame() for _ in frames]) == list_fields(frames)
    assert reader.is_at_end()


def test_copies_keep_every_field():
    segment = make_frames()[-1].batch.tail
    assert list_fields(segment.copy()) == list_fields(segment)
    signal = segment.block.signal
    assert list_fields(signal.copy_for_next_hop()) == list_fields(signal) | {"hop_count": 4}
