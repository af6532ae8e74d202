"""Open bugs in the cost of stores that have run for a long time."""

import os
import random
from contextlib import closing

import pytest

from lighttime.store.disk import DiskStore
from lighttime.store.layout import ARCHIVE_NAME, CURRENT_NAME
from tests.support.open_bugs import require_setup

SEGMENT_ROWS_SIZE = 100_000


def measure_recovery_reads(directory, segment_count, monkeypatch):
    """Return the bytes of the ledger archive that are read to open a store."""
    generator = random.Random(1)
    with closing(DiskStore(directory)) as store:
        store.recover()
        for _ in range(segment_count):
            store.commit(b"", generator.randbytes(SEGMENT_ROWS_SIZE), snapshot=False, wait=True)
            store.commit(b"state", b"", snapshot=True, wait=True)
    archive_status, sizes = (directory / CURRENT_NAME / ARCHIVE_NAME).stat(), []
    require_setup(archive_status.st_size > segment_count * SEGMENT_ROWS_SIZE, "rows are archived")

    def wrap_read(read):
        def count_read(fd, *arguments):
            result = read(fd, *arguments)
            if os.path.samestat(os.fstat(fd), archive_status):
                sizes.append(result if isinstance(result, int) else len(result))
            return result

        return count_read

    with monkeypatch.context() as patch, closing(DiskStore(directory)) as store:
        for name in ("pread", "preadv"):
            patch.setattr(os, name, wrap_read(getattr(os, name)))
        require_setup(store.recover().records == [b"state"], "the store recovers")
    return sum(sizes)


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-recovery-reads-archive.md"
)
def test_recovery_reads_do_not_grow_with_the_ledger_archive(tmp_path, monkeypatch):
    short_size = measure_recovery_reads(tmp_path / "short", 2, monkeypatch)
    long_size = measure_recovery_reads(tmp_path / "long", 20, monkeypatch)
    assert long_size <= short_size + SEGMENT_ROWS_SIZE
