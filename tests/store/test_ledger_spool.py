import errno

import pytest

from lighttime.analysis.audit.ledger_tail import read_archive_size
from lighttime.store.ledger_archive import MAX_JOINED_SIZE, read_ledger_chunks
from lighttime.store.ledger_spool import LedgerSpool


def test_spool_is_readable_as_a_store_after_each_write(tmp_path):
    spool, expected = LedgerSpool(tmp_path), b""
    for rows in (b"", b"a" * 96, b"b" * MAX_JOINED_SIZE, b""):
        spool.add_rows(rows)
        assert spool.is_write_due() == (len(rows) == MAX_JOINED_SIZE)
        spool.write_rows()
        expected += rows
        assert b"".join(read_ledger_chunks(tmp_path)) == expected
        assert read_archive_size(tmp_path) == (tmp_path / "current/ledger").stat().st_size


@pytest.mark.parametrize("failing_index", range(5))
def test_write_is_repeatable_after_a_full_disk(tmp_path, monkeypatch, failing_index):
    spool, write_range, indexes = LedgerSpool(tmp_path), LedgerSpool._write_range, iter(range(99))

    def write_partially(self, name, offset, data):
        if next(indexes) == failing_index:
            write_range(self, name, offset, data[:20])
            raise OSError(errno.ENOSPC, "full")
        write_range(self, name, offset, data)

    monkeypatch.setattr(LedgerSpool, "_write_range", write_partially)
    error_count = 0
    for rows in (b"a" * 96, b"b" * 96):
        spool.add_rows(rows)
        try:
            spool.write_rows()
        except OSError:
            error_count += 1
            spool.write_rows()
    assert error_count == 1
    assert b"".join(read_ledger_chunks(tmp_path)) == b"a" * 96 + b"b" * 96
