import os
import random

from lighttime.store.payload_buffer import PayloadBuffer


def test_reads_and_the_flushed_file_match_all_writes(tmp_path):
    generator = random.Random(0)
    expected = bytearray(300_000)
    path = tmp_path / "payload"
    path.write_bytes(expected)
    with path.open("r+b") as file:
        buffer = PayloadBuffer(file.fileno())
        positions = {"read": 0, "write": 0}
        for _ in range(5000):
            operation = generator.choice(list(positions))
            size = generator.choice([0, 1, 200, 5000, 16_000, 20_000])
            position = positions[operation]
            if generator.random() < 0.1 or position + size > len(expected):
                position = generator.randrange(len(expected) - size)
            positions[operation] = position + size
            data = bytearray(generator.randbytes(size))
            if operation == "write":
                buffer.write_range(position, memoryview(data))
                expected[position : position + size] = data
                data[:] = bytes(size)  # the caller may reuse its buffer
            else:
                buffer.read_into(position, memoryview(data))
                assert data == expected[position : position + size]
        buffer.flush_writes()
    assert path.read_bytes() == expected


def test_only_reads_of_a_backlog_read_ahead(tmp_path, monkeypatch):
    read_sizes, pread = [], os.pread

    def record_read(fd, size, position):
        read_sizes.append(size)
        return pread(fd, size, position)

    monkeypatch.setattr(os, "pread", record_read)
    positions = range(0, 1_000_000, 1000)
    with (tmp_path / "payload").open("w+b") as file:
        buffer = PayloadBuffer(file.fileno())
        for position in positions:
            buffer.write_range(position, bytes(1000))
            buffer.read_range(position, 1000)
        assert read_sizes == [1000] * len(positions)
        read_sizes.clear()
        for position in positions:
            buffer.read_range(position, 1000)
        assert len(read_sizes) < 25
