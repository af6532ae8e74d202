"""In an unpaced run, a release is written only after the next hop has synced its copy."""

import shutil

import numpy as np
import pytest

from lighttime.emulator.in_process import Simulation
from lighttime.emulator.ledger_prefix import OutdatedStoreError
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


def make_pair_config(crashes):
    contacts, flows = both_ways("a", "b", 0, 4000), [make_flow("a", "b", count=10, interval=200)]
    return make_run_config(contacts, flows, crashes=crashes, payload_mode="virtual")


def restart_source(host):
    """Return a new process of node a, with the frame log of an earlier one."""
    run_config = host.contexts[0].run_config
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
    return restarted


def write_ledger(host, sync, synced_times):
    """Write the commits that `synced_times` permit, and return the rows of the store."""
    committer = sync.node.committer
    committer.queue_commit(sync.node.now)
    committer.write_queued_commits(synced_times, True)
    committer.store.close()
    return view_rows(b"".join(read_ledger_chunks(host.contexts[0].store_directory)))


CRASHES = [("a", 3000, 10), ("a", 3500, 10)]
CANNOT_WAIT = pytest.mark.xfail(strict=True, reason="a replay cannot wait with a full queue")


@pytest.mark.parametrize(
    ("crashes", "is_queue_full"),
    [
        ([], False),
        (CRASHES[:1], False),
        (CRASHES, False),
        pytest.param([], True, marks=CANNOT_WAIT),
    ],
)
def test_replay_writes_no_release_while_the_next_hop_has_not_synced(crashes, is_queue_full):
    with start_local_nodes(make_pair_config(crashes)) as host:
        restarted = restart_source(host)
        restarted.node.committer._queued_row_count += 10**6 * is_queue_full
        replay_frame_log(host.contexts[0], restarted, None)
        rows = write_ledger(host, restarted, host.table.synced_times.data)
        assert schema.ACCEPT in rows[:, 1]
        assert schema.RELEASE not in rows[:, 1]


def test_successor_writes_the_commits_that_were_queued_at_its_crashes():
    ledgers = []
    for synced_time in (0, NEVER):
        with start_local_nodes(make_pair_config(CRASHES)) as host:
            restarted = restart_source(host)
            host.table.synced_times[:] = synced_time
            replay_frame_log(host.contexts[0], restarted, None)
            ledgers.append(write_ledger(host, restarted, None))
    assert schema.RELEASE in ledgers[0][:, 1]
    assert np.array_equal(*ledgers)


def test_queued_commits_do_not_hide_a_store_that_was_deleted_during_the_replay():
    with start_local_nodes(make_pair_config(CRASHES)) as host:
        restarted = restart_source(host)
        shutil.rmtree(host.contexts[0].store_directory)
        with pytest.raises(OutdatedStoreError, match="the store ends at plan time 0"):
            replay_frame_log(host.contexts[0], restarted, None)
