"""Passes bytes of any size from one process to others, without waiting for them."""

import os

from lighttime.store.file_io import read_range, write_range
from lighttime.transport.system_calls import create_memory_file


class Mailbox:
    """Two files in memory. Readers must have finished message `n` before `n + 2` is written."""

    def __init__(self) -> None:
        self.descriptors = [create_memory_file("shard-mailbox") for _ in range(2)]

    def write_message(self, number: int, data: bytes) -> None:
        write_range(self.descriptors[number % 2], 0, data)

    def read_part(self, number: int, offset: int, size: int) -> bytes:
        descriptor = self.descriptors[number % 2]
        data = os.pread(descriptor, size, offset)  # at most 2 GiB
        return data if len(data) == size else bytes(read_range(descriptor, offset, size))

    def close(self) -> None:
        for descriptor in self.descriptors:
            os.close(descriptor)
