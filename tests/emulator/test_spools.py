import pytest

from lighttime.emulator.frame import PayloadPieces
from lighttime.emulator.payloads import Payloads
from lighttime.protocol.custody.journal import Journal
from lighttime.store.memory import MemoryStore


def test_repeated_segments_do_not_overwrite_client_bytes():
    store = MemoryStore()
    payloads = Payloads(store, Journal({}), True, [], pytest.fail)
    payloads.spool_frame(1, 7, PayloadPieces(8, [2, 4, 6, 7], True), memoryview(b"aaa"))
    payloads.spool_frame(1, 7, PayloadPieces(8, [0, 8], True), memoryview(b"01234567"))
    content = bytearray(8)
    store.read_payload(0, memoryview(content))
    assert content == b"01aa45a7"
