import random

import pytest

from lighttime.store import log_format
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.ledger_archive import encode_chunks, read_compressed_chunks
from lighttime.store.log_format import (
    SECTOR_SIZE,
    Frame,
    SegmentHeader,
    encode_segment,
    find_active_segment,
    parse_segment,
)


def create_log(generator, first_sequence, frame_count):
    frames = [
        Frame(first_sequence + index, 0, index == 0, [generator.randbytes(1500)], b"rows")
        for index in range(frame_count)
    ]
    return frames, encode_segment(SegmentHeader(generator.randbytes(8), first_sequence, 0), frames)


def tear_write(generator, old, new):
    """Return `old` with a random subset of its sectors replaced by those of `new`."""
    torn = bytearray(old.ljust(len(new), b"\0"))
    for offset in range(0, len(new), SECTOR_SIZE):
        if generator.random() < 0.7:
            torn[offset : offset + SECTOR_SIZE] = new[offset : offset + SECTOR_SIZE]
    return bytes(torn)


def mutate_bytes(generator, data):
    """Return an offset, and `data` with bytes overwritten, inserted or removed there."""
    offset = generator.randrange(len(data))
    size = generator.choice([1, 8, 100])
    inserted = generator.choice([generator.randbytes(size), b"\xff" * size, b""])
    return offset, data[:offset] + inserted + data[offset + generator.choice([0, size, size]) :]


def test_torn_append_in_recycled_file_keeps_earlier_frames():
    generator = random.Random(1)
    for _ in range(300):
        frames, log = create_log(generator, 100, 3)
        committed = encode_segment(parse_segment(log).header, frames[:2])
        old = committed + create_log(generator, 1, 9)[1][len(committed) :]
        torn = tear_write(generator, old, log)
        assert parse_segment(torn).frames == (frames if torn.startswith(log) else frames[:2])


def test_torn_snapshot_falls_back_to_previous_segment():
    generator = random.Random(2)
    for _ in range(300):
        frames, log = create_log(generator, 6, 4)
        snapshot, new_log = create_log(generator, 10, 1)
        torn = tear_write(generator, create_log(generator, 1, 5)[1], new_log)
        index, segment = find_active_segment([torn, log], [torn, log].__getitem__)
        expected = (0, snapshot) if torn.startswith(new_log) else (1, frames)
        assert (index, segment.frames) == expected


def test_mutated_log_never_yields_altered_frames():
    generator = random.Random(3)
    frames, log = create_log(generator, 1, 5)
    last_offset = len(encode_segment(parse_segment(log).header, frames[:-1]))
    for _ in range(5000):
        offset, mutated = mutate_bytes(generator, log)
        try:
            parsed = parse_segment(mutated).frames
        except CorruptStoreError:
            continue
        assert parsed == frames[: len(parsed)]
        if len(mutated) == len(log) and offset + 100 <= last_offset:
            assert parsed == frames


def test_mutated_ledger_archive_never_yields_altered_chunks(tmp_path):
    generator = random.Random(4)
    (chunk,) = encode_chunks(parse_segment(create_log(generator, 1, 5)[1]))
    with (tmp_path / "ledger").open("w+b", buffering=0) as file:
        for _ in range(1000):
            file.seek(0)
            file.write(mutate_bytes(generator, chunk * 3)[1])
            file.truncate()
            try:
                chunks = list(read_compressed_chunks(file.fileno(), 3 * len(chunk)))
            except CorruptStoreError:
                continue
            assert chunks == [chunk[16:]] * 3


def test_other_format_version_is_not_treated_as_corruption(monkeypatch):
    monkeypatch.setattr(log_format, "FORMAT_VERSION", 4)
    log = create_log(random.Random(5), 1, 1)[1]
    monkeypatch.undo()
    with pytest.raises(StoreError, match="version 4; expected 1 to 3") as error:
        parse_segment(log)
    assert not isinstance(error.value, CorruptStoreError)
