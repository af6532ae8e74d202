"""A random store workload with a model of the expected content, and ways to damage a store."""

import contextlib
import errno
import itertools
import os
import random
import select
import shutil
from unittest.mock import patch


class Workload:
    def __init__(self, seed):
        self.generator = random.Random(seed)
        self.records = []
        self.rows = b""
        self.extents = {}  # position: (content, mirrored)

    def run_steps(self, store, step_count):
        """Write, overwrite, commit and free at random; return the last ticket."""
        generator = self.generator
        for _ in range(step_count):
            self.add_extent(store, generator.choice([9, 700, 150_000]), generator.random() < 0.5)
            position = generator.choice(list(self.extents))
            content, mirrored = self.extents[position]
            if generator.random() < 0.2:
                content[2:7] = generator.choice([content[2:7], generator.randbytes(5)])
                store.write_payload(position + 2, content[2:7], mirrored=mirrored)
            ticket = self.commit_record(store, generator.random() < 0.1, generator.random() < 0.5)
            if generator.random() < 0.7:
                del self.extents[position]
                store.free_extent(position, len(content))
        return ticket

    def add_extent(self, store, size, mirrored):
        content = bytearray(self.generator.randbytes(size))
        position = store.allocate_extent(size)
        for start, end in [(0, size // 3), (size // 2, size), (size // 3, size // 2)]:
            store.write_payload(position + start, content[start:end], mirrored=mirrored)
        self.extents[position] = (content, mirrored)
        return position

    def commit_record(self, store, snapshot=False, wait=True):
        record = self.generator.randbytes(self.generator.randrange(2000))
        rows = self.generator.randbytes(96)
        self.records = [record] if snapshot else [*self.records, record]
        self.rows += rows
        return store.commit(record, rows, snapshot=snapshot, wait=wait)

    def verify_recovery(self, store):
        """Recover `store`, compare it with the model, and return whether it was restored."""
        recovery = store.recover()
        assert recovery.records == self.records
        for position, (content, mirrored) in self.extents.items():
            store.retain_extent(position, len(content))
            if recovery.restored and not mirrored:
                store.write_payload(position, content, mirrored=False)
            actual = bytearray(len(content))
            store.read_payload(position, memoryview(actual))
            assert actual == content
        return recovery.restored


def wait_until_durable(store, ticket):
    while store.get_durable_ticket() < ticket:
        assert select.select([store.get_notification_descriptor()], [], [], 30)[0]


def damage_payload(store_directory, content):
    """Flip a bit in the first occurrence of `content` in the payload file of an open store."""
    with (store_directory / "current/payload").open("r+b") as file:
        file.seek(file.read().index(content))
        file.write(bytes([content[0] ^ 1]))


@contextlib.contextmanager
def fail_reads(paths, failing_indexes=range(2**62)):
    """Make this process's reads of `paths` fail with EIO if their index is in `failing_indexes`."""
    inodes, indexes = {path.stat().st_ino for path in paths}, itertools.count()

    def wrap_read(read):
        def read_or_fail(fd, *arguments):
            if os.fstat(fd).st_ino in inodes and next(indexes) in failing_indexes:
                raise OSError(errno.EIO, os.strerror(errno.EIO))
            return read(fd, *arguments)

        return read_or_fail

    with patch.multiple(os, pread=wrap_read(os.pread), preadv=wrap_read(os.preadv)):
        yield


def flip_byte(path, offset):
    data = bytearray(path.read_bytes())
    data[offset] ^= 1
    path.write_bytes(data)


# Each kind of damage, and a part of the error that it causes without a mirror.
DAMAGE_ERRORS = {
    "empty": "is empty",
    "old": "is out of date",
    "log header": "segment header",
    "log frame": "follows it",
    "ledger": "ledger chunk",
    "missing file": "is missing",
}
# These affect only the bundles whose bytes they change.
PAYLOAD_DAMAGES = ["payload", "truncated payload"]


def create_damaged_store(create_store, directory, damage):
    """Fill a store, close it, apply `damage` to the replica in `directory`; return the model."""
    workload = Workload(1)
    store = create_store()
    store.recover()
    workload.add_extent(store, 5000, mirrored=True)
    workload.commit_record(store)
    workload.commit_record(store, snapshot=True)
    backup = shutil.copytree(directory, directory.with_name("backup"))
    workload.add_extent(store, 5000, mirrored=False)
    workload.add_extent(store, 5000, mirrored=True)
    workload.commit_record(store)
    store.close()
    files = directory / "current"
    match damage:
        case "empty":
            shutil.rmtree(directory)
        case "old":
            shutil.rmtree(directory)
            backup.rename(directory)
        case "log header":
            flip_byte(files / "log-1", 22)
        case "log frame":
            flip_byte(files / "log-1", 550)
        case "ledger" | "payload":
            flip_byte(files / damage, 30)
        case "missing file":
            (files / "log-1").unlink()
        case "truncated payload":
            (files / "payload").write_bytes(b"")
    return workload
