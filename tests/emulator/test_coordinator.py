"""The coordinator of host 0 of a paced run, which has nodes a and b. Node c is on host 1."""

import tempfile
from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

import pytest

from lighttime.emulator.context import STATUS_WIDTH, CoordinatorContext
from lighttime.emulator.sync import host_exchange
from lighttime.emulator.sync.coordinator import Coordinator
from lighttime.emulator.sync.node_clock import NodeClock
from lighttime.emulator.sync.rounds import Round
from lighttime.emulator.sync.table import GENERATION, SyncTable
from lighttime.plan.constants import NEVER, SECOND
from lighttime.transport.event_loop import EventLoop
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


@pytest.fixture
def context():
    contacts = make_bidirectional_contacts("a", "b", 0, 1000) + make_bidirectional_contacts(
        "b", "c", 0, 1000
    )
    run_config = replace(make_run_config(contacts, [make_flow("a", "c")]), speed=1.0)
    status = memoryview(bytearray(8 * STATUS_WIDTH)).cast("q")
    open_mesh = Mock(return_value=Mock(unsent_size=0))
    with tempfile.TemporaryDirectory() as name:
        table = SyncTable(Path(name), 3)
        yield CoordinatorContext(run_config, 0, [0, 0, 1], table, status, open_mesh, lambda: False)


def test_generation_begins_only_when_nodes_can_send_to_the_new_coordinator(context, monkeypatch):
    header, generations = context.table.header, []
    monkeypatch.setattr(
        host_exchange, "LocalReceiver", lambda *_: generations.append(header[GENERATION])
    )
    Coordinator(context)
    assert [*generations, header[GENERATION]] == [0, 1]


def test_no_round_has_a_restarted_nodes_time_before_its_neighbors_have_reported(context):
    coordinator = Coordinator(context)
    exchange = coordinator._exchange
    rounds = exchange._rounds
    clocks = [NodeClock(context.table, node, EventLoop()) for node in (0, 1)]

    def report_time(node, time_s, has_joined=True):
        """Return whether rounds follow the report."""
        number = rounds.sent.number
        if has_joined:
            clocks[node].take_generation()
        assert clocks[node].write_report(time_s * SECOND, NEVER, [])
        for _ in range(3):
            rounds.receive_round(1, Round(rounds.sent.number + 1))
            coordinator._serve_hosts(exchange)
        return rounds.sent.number > number

    assert [report_time(0, 10), report_time(1, 10)] == [False, True]
    clocks[1] = NodeClock(context.table, 1, EventLoop())
    report_time(1, 0, has_joined=False)
    assert [report_time(1, 500), report_time(0, 10)] == [False, True]
