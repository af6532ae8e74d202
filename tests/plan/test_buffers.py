import pytest
from librt.strings import BytesWriter

from lighttime.plan.buffers import reset_buffer, split_buffer


@pytest.mark.parametrize("size", [0, 100, 2_000_000])
@pytest.mark.parametrize("remainder_size", [0, 3, 500])
def test_remainder_starts_the_next_buffer(size, remainder_size):
    data = bytes(index % 251 for index in range(size + remainder_size))
    buffer = BytesWriter()
    buffer.write(data)
    remainder = split_buffer(buffer, size)
    assert buffer.getvalue() == data[:size]
    next_buffer = reset_buffer(buffer, remainder)
    assert next_buffer.getvalue() == data[size:]
    assert (next_buffer is buffer) == (size < 1_000_000)
