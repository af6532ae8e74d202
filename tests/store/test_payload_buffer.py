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
