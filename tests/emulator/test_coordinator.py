import tempfile
from pathlib import Path

from lighttime.emulator.context import STATUS_WIDTH, CoordinatorContext
from lighttime.emulator.sync import host_exchange
from lighttime.emulator.sync.coordinator import Coordinator
from lighttime.emulator.sync.table import GENERATION, SyncTable
from tests.support.scenarios import both_ways, make_flow, make_run_config


def test_generation_begins_only_when_nodes_can_resend_to_the_new_coordinator(monkeypatch):
    run_config = make_run_config(both_ways("a", "b", 0, 1000), [make_flow("a", "b")])
    with tempfile.TemporaryDirectory() as name:
        table = SyncTable(Path(name), 2)
        generations = []
        monkeypatch.setattr(
            host_exchange, "LocalReceiver", lambda *_: generations.append(table.header[GENERATION])
        )
        status = memoryview(bytearray(8 * STATUS_WIDTH)).cast("q")
        Coordinator(CoordinatorContext(run_config, 0, [0, 1], table, Path(name), status, None))
        assert [*generations, table.header[GENERATION]] == [0, 1]
