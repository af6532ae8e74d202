"""Open bugs in which a node's cost grows with the plan or with its past. They count operations."""

from unittest.mock import Mock

import pytest

from lighttime.cluster.local import services
from lighttime.emulator.node import EmulatedNode
from lighttime.plan import fragments
from lighttime.scenario.run_config_files import save_run_config
from lighttime.store.memory import MemoryStore
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-node-rebuilds-flow-table.md"
)
def test_forked_node_builds_no_table_of_all_flows_if_the_first_node_is_a_hub(tmp_path, monkeypatch):
    contacts = [row for name in "ab" for row in make_bidirectional_contacts("hub", name, 0, 1000)]
    flows = [make_flow("a", "b", size=100_000), make_flow("b", "a", size=100_000)]
    storage = {"a": 10**7, "b": 10**7}
    save_run_config(make_run_config(contacts, flows, storage=storage), tmp_path)
    run_config = services._load_input.__wrapped__(tmp_path, None)[0]  # precedes the forks
    build_table = Mock(wraps=fragments._RouteLimits)
    monkeypatch.setattr(fragments, "_RouteLimits", build_table)
    EmulatedNode(run_config, 1, MemoryStore())
    assert build_table.call_count == 0
