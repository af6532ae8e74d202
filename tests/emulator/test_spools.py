from unittest.mock import Mock

import pytest

from lighttime.emulator.frame import PayloadPieces
from lighttime.emulator.node import EmulatedNode
from lighttime.store.memory import MemoryStore
from tests.support.scenarios import both_ways, make_run_config


@pytest.mark.parametrize("is_disk_full", [False, True])
def test_inbound_block_is_not_written_while_a_replica_is_full(is_disk_full):
    store = Mock(wraps=MemoryStore())
    payloads = EmulatedNode(make_run_config(both_ways("a", "b", 0, 100)), 0, store).payloads
    store.is_disk_full.return_value = is_disk_full
    payloads.spool_frame(1, 7, PayloadPieces(10, [0, 10], True), memoryview(bytes(10)))
    store.is_disk_full.return_value = False
    assert store.write_payload.called != is_disk_full
    assert payloads.is_import_stored(1, 7) != is_disk_full
