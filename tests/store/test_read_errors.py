"""Transient read errors at a running node neither change nor discard a payload."""

from contextlib import closing
from random import Random
from unittest.mock import Mock

import pytest

from lighttime.emulator.payload_verifier import PayloadVerifier
from lighttime.protocol.bp.payload_port import PayloadReadError
from lighttime.store import payload_file
from lighttime.store.disk import DiskStore
from lighttime.store.pieces import compute_pieces, match_range
from tests.support.stores import fail_reads

CONTENT = Random(1).randbytes(3000)
GREEN_HEADER = Mock(length=len(CONTENT), green_length=len(CONTENT), checksum=0)


@pytest.fixture
def read_payload(tmp_path):
    """Return a function that reads `CONTENT`, as a green payload, from a store without a mirror."""
    with closing(DiskStore(tmp_path)) as store:
        store.recover()
        position = store.allocate_extent(len(CONTENT))
        store.write_payload(position, CONTENT, mirrored=True)
        yield lambda: PayloadVerifier(store, Mock()).read_repaired(GREEN_HEADER, position)


@pytest.mark.parametrize("error_count", range(1, 13))
def test_payload_is_intact_after_transient_read_errors(tmp_path, read_payload, error_count):
    with fail_reads([tmp_path / "current/payload"], range(error_count)):
        assert read_payload() == CONTENT


def test_payload_that_stays_unreadable_times_out_once(tmp_path, read_payload, monkeypatch):
    sleep = Mock()
    monkeypatch.setattr(payload_file, "time", Mock(sleep=sleep))
    with fail_reads([tmp_path / "current/payload"]):
        for _ in range(2):
            with pytest.raises(PayloadReadError):
                read_payload()
    assert read_payload() == CONTENT
    waited_seconds = sum(call.args[0] for call in sleep.call_args_list)
    assert waited_seconds == pytest.approx(payload_file.READ_TIMEOUT_SECONDS)


def test_payloads_in_one_unreadable_page_share_a_timeout(tmp_path, monkeypatch):
    sleep = Mock()
    monkeypatch.setattr(payload_file, "time", Mock(sleep=sleep))
    with closing(DiskStore(tmp_path)) as store:
        store.recover()
        position = store.allocate_extent(len(CONTENT))
        store.write_payload(position, CONTENT, mirrored=True)
        with fail_reads([tmp_path / "current/payload"]):
            for offset in range(0, 500, 100):
                assert store.reread_payload(position + offset, 100) == (bytes(100), False)
    waited_seconds = sum(call.args[0] for call in sleep.call_args_list)
    assert waited_seconds == pytest.approx(payload_file.READ_TIMEOUT_SECONDS)


def test_reused_extent_is_retried_after_an_earlier_timeout(tmp_path, monkeypatch):
    monkeypatch.setattr(payload_file, "time", Mock())
    with closing(DiskStore(tmp_path)) as store:
        store.recover()
        for error_count, expected in ((10**6, bytes(len(CONTENT))), (20, CONTENT)):
            assert store.allocate_extent(len(CONTENT)) == 0
            store.write_payload(0, CONTENT, mirrored=True)
            with fail_reads([tmp_path / "current/payload"], range(error_count)):
                assert store.reread_payload(0, len(CONTENT)) == (expected, expected == CONTENT)
            store.free_extent(0, len(CONTENT))
            store.commit(b"", b"", snapshot=False, wait=True)


@pytest.mark.parametrize(("start", "end"), [(0, 3000), (0, 1500), (500, 3000), (500, 700)])
def test_range_is_verified_in_its_buffer_and_not_in_the_file(tmp_path, start, end):
    (tmp_path / "payload").write_bytes(CONTENT)
    content = memoryview(CONTENT)
    pieces = compute_pieces(0, content[:1000]) + compute_pieces(1000, content[1000:])
    pieces = [piece for piece in pieces if piece[0] < end]
    with (tmp_path / "payload").open("rb") as file:
        assert match_range(file.fileno(), pieces, start, content[start:end])
        for index in (0, -1):
            data = bytearray(content[start:end])
            data[index] ^= 1
            assert not match_range(file.fileno(), pieces, start, memoryview(data))
