"""In an unpaced run, a release is written only after the next hop has synced its copy."""

import numpy as np
import pytest

from lighttime.emulator.in_process import Simulation
from lighttime.emulator.recomputation import replay_frame_log
from lighttime.emulator.sync.frame_message import MessageHeader
from lighttime.ledger import schema
from lighttime.ledger.columns import view_rows
from lighttime.plan.constants import EXPEDITED, NEVER, SECOND
from lighttime.store.ledger_archive import read_ledger_chunks
from tests.support.local_nodes import start_local_nodes
from tests.support.scenarios import both_ways, make_flow, make_run_config

REASON_COLUMN = 2 + schema.FIELDS[schema.RELEASE].index("reason")


def count_written_bundles(store, kind):
    rows = view_rows(store.get_ledger_rows())
    rows = rows[rows[:, 1] == kind]
    if kind == schema.RELEASE:
        rows = rows[rows[:, REASON_COLUMN] == schema.RELEASED_CUSTODY]
    return rows[:, 2 + schema.FIELDS[kind].index("count")].sum()


def test_opposing_flows_write_each_release_after_the_copy_and_do_not_deadlock():
    flows = [make_flow(*pair, count=50, interval=60, priority=EXPEDITED) for pair in ("ab", "ba")]
    run_config = make_run_config(both_ways("a", "b", 0, 4000), flows, payload_mode="virtual")
    simulation = Simulation(run_config)
    for node in simulation.nodes:
        node.committer.defers_releases = True
    simulation.run_until(run_config.plan.end)
    for node in simulation.nodes:
        node.committer.add_commit_point(node.agent)
        node.committer.queue_commit(node.now)

    synced_times, write_count = np.zeros(2, np.int64), 0
    while synced_times.min() < NEVER:
        tickets = []
        for node, peer in (simulation.nodes, simulation.nodes[::-1]):
            committer = node.committer
            tickets.append(committer.write_queued_commits(synced_times.data, True))
            prerequisite = committer.get_prerequisite()
            synced_times[node.index] = NEVER if prerequisite is None else prerequisite.arrival_time
            stored_count = count_written_bundles(peer.committer.store, schema.SIGNAL)
            assert count_written_bundles(committer.store, schema.RELEASE) <= stored_count
        assert any(tickets), "both nodes wait for each other"
        write_count += 1
    assert write_count > 5
    assert [count_written_bundles(store, schema.RELEASE) for store in simulation.stores] == [50, 50]


CANNOT_WAIT = pytest.mark.xfail(strict=True, reason="a replay cannot wait at a scripted crash")


@pytest.mark.parametrize("crashes", [[], pytest.param([("a", 3000, 10)], marks=CANNOT_WAIT)])
def test_replay_writes_no_release_while_the_next_hop_has_not_synced(crashes):
    contacts, flows = both_ways("a", "b", 0, 4000), [make_flow("a", "b", count=10, interval=200)]
    run_config = make_run_config(contacts, flows, crashes=crashes, payload_mode="virtual")
    with start_local_nodes(run_config) as host:
        source, destination = host.syncs[0], host.syncs[1]
        log = source.inbox.log
        while True:
            sync = min(source, destination, key=lambda sync: sync.inbox.get_next_time())
            if (time := sync.inbox.get_next_time()) > 2900 * SECOND:
                break
            sync.node.run_event(time)
            sync.collect_frames()
            for message in sync.take_messages():
                descriptor = memoryview(sync.number_message(message).descriptor)
                inbox, header = host.syncs[message.receiver].inbox, MessageHeader(descriptor)
                inbox.accept_message(header, descriptor)
                inbox.log.append_descriptor(header.descriptor, header.latest_time)
        log.write_chunk(run_config.plan.end)

        restarted = host.start_node(0)
        restarted.inbox.log = log
        replay_frame_log(host.contexts[0], restarted, None)
        committer = restarted.node.committer
        committer.queue_commit(restarted.node.now)
        committer.write_queued_commits(host.table.synced_times.data, True)
        committer.store.close()
        rows = view_rows(b"".join(read_ledger_chunks(host.contexts[0].store_directory)))
        assert schema.ACCEPT in rows[:, 1]
        assert schema.RELEASE not in rows[:, 1]
