"""Recovers a copy of the store as a power loss just before each fdatasync could leave it."""

import os
import random
import shutil
from collections import defaultdict
from contextlib import closing
from pathlib import Path

import msgspec

from lighttime.store import replica
from lighttime.store.disk import DiskStore
from lighttime.store.ledger_archive import read_ledger_chunks
from lighttime.store.log_format import SECTOR_SIZE

EXTENT_SIZE = 1500


class PowerLossChecker:
    """Tracks the synced content and the dirty sectors of each file of a store."""

    def __init__(self, directory, copy_directory):
        self.copy_directory = copy_directory
        self.synced = {path: path.read_bytes() for path in (directory / "current").iterdir()}
        self.dirty_offsets = defaultdict(set)
        self.generator = random.Random(1)
        self.durable_count = 0
        self.check_count = 0
        self.pwrite = os.pwrite

    def record_write(self, fd, data, offset):
        offsets = range(offset - offset % SECTOR_SIZE, offset + len(data), SECTOR_SIZE)
        self.dirty_offsets[Path(f"/dev/fd/{fd}").readlink()].update(offsets)
        return self.pwrite(fd, data, offset)

    def record_sync(self, fd):
        path = Path(f"/dev/fd/{fd}").readlink()
        if path in self.synced:
            self.write_torn_copy()
            self.verify_copy()
            self.synced[path] = path.read_bytes()
            self.dirty_offsets[path].clear()

    def write_torn_copy(self):
        shutil.rmtree(self.copy_directory, ignore_errors=True)
        (self.copy_directory / "current").mkdir(parents=True)
        for path, synced in self.synced.items():
            current = path.read_bytes()
            survival_rate = self.generator.choice([0, 0.5, 1])
            with (self.copy_directory / "current" / path.name).open("wb") as file:
                file.write(synced)
                for offset in sorted(self.dirty_offsets[path]):
                    if self.generator.random() < survival_rate:
                        file.seek(offset)
                        file.write(current[offset : offset + SECTOR_SIZE])

    def verify_copy(self):
        count, extents = 0, []
        with closing(DiskStore(self.copy_directory)) as store:
            if records := store.recover().records:
                count, extents = msgspec.json.decode(records[-1])
            for position, value in extents:
                content = bytearray(EXTENT_SIZE - 1)
                store.read_payload(position + 1, memoryview(content))
                assert set(content) == {value}
        assert count in (self.durable_count, self.durable_count + 1)
        assert b"".join(read_ledger_chunks(self.copy_directory)) == b"".join(
            bytes([index]) * 960 for index in range(count)
        )
        self.check_count += 1


def test_power_loss_at_any_sync_keeps_durable_commits(tmp_path, monkeypatch):
    monkeypatch.setattr(replica, "RESERVE_SIZE", 1)
    generator = random.Random(2)
    extents = []
    with closing(DiskStore(tmp_path / "store")) as store:
        store.recover()
        checker = PowerLossChecker(tmp_path / "store", tmp_path / "copy")
        monkeypatch.setattr(os, "pwrite", checker.record_write)
        monkeypatch.setattr(
            os,
            "pwritev",
            lambda fd, parts, offset: checker.record_write(fd, b"".join(parts), offset),
        )
        monkeypatch.setattr(os, "fdatasync", checker.record_sync)
        for index in range(100):
            position = store.allocate_extent(EXTENT_SIZE)
            store.write_payload(position, bytes([index]) * EXTENT_SIZE, mirrored=index % 2 == 0)
            extents.append((position, index))
            position, value = generator.choice(extents)
            store.write_payload(position, generator.randbytes(1), mirrored=value % 2 == 0)
            released = extents.pop(generator.randrange(5)) if len(extents) > 5 else None
            record = msgspec.json.encode([index + 1, extents])
            store.commit(record, bytes([index]) * 960, snapshot=generator.random() < 0.3, wait=True)
            checker.durable_count += 1
            if released:
                store.free_extent(released[0], EXTENT_SIZE)
    assert checker.check_count > 200
