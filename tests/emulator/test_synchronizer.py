"""The nodes a, b and c form a line with 2 s of latency per link."""

import os
import threading
import time
from copy import copy
from dataclasses import replace

import pytest

from lighttime.emulator.checkpoints import Checkpoints, prepare_checkpoints
from lighttime.emulator.context import PHASE_FINISHED
from lighttime.emulator.deferred_commits import DeferredCommits
from lighttime.emulator.frame import Frame
from lighttime.emulator.ledger_prefix import LedgerMismatchError, LedgerPrefix, OutdatedStoreError
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.node_loop import NodeLoop
from lighttime.emulator.node_status import StatusWriter
from lighttime.emulator.sync.frame_log import FrameLog, LostFramesError
from lighttime.emulator.sync.table import HAS_INPUT, IS_CLOSING
from lighttime.emulator.unpaced_loop import UnpacedLoop
from lighttime.ledger.columns import view_rows
from lighttime.ledger.schema import FAILURE, LOST_AT_RECEIVER, REGENERATE, REPAIR, ROW_WIDTH
from lighttime.plan.constants import BULK, CONTROL, SECOND
from lighttime.protocol.range_vectors import create_range
from lighttime.protocol.ltp.messages import Batch
from lighttime.store.memory import MemoryStore
from tests.support.local_nodes import run_until_output, start_local_nodes
from tests.support.scenarios import both_ways, make_flow, make_run_config

LATENCY = 2 * SECOND


def start_line(**options):
    contacts = both_ways("a", "b", 0, 1000, 1e6, 1) + both_ways("b", "c", 0, 1000, 1e6, 1)
    return start_local_nodes(replace(make_run_config(contacts, [make_flow("a", "c")]), **options))


def emit_frame(sync, time_s, priority=BULK):
    batch = Batch(1, priority, 0, create_range(0, 1), None)
    sync.node.outbox.append((1, Frame(time_s * SECOND, 0, 0, 0, 0, 0, 1, batch), None))
    sync.collect_frames()


def report_times(host, *times_s):
    for _ in range(3):
        for node, time_s in enumerate(times_s):
            if time_s is not None:
                host.report_time(node, time_s * SECOND)


def test_frame_limits_the_safe_time_until_its_receiver_has_reported_it():
    with start_line() as host:
        report_times(host, 20, 500, 400)
        emit_frame(host.syncs[0], 22)
        host.syncs[0].send_numbered_messages()
        report_times(host, 500, None, 400)
        assert host.syncs[2].clock.safe_time == 22 * SECOND + LATENCY
        report_times(host, 500, 500, 400)
        assert host.syncs[2].clock.safe_time == 400 * SECOND + 2 * LATENCY


def test_restarted_receiver_gets_the_unlogged_frames_and_no_node_gets_one_twice():
    with start_line() as host:
        emit_frame(host.syncs[0], 22)
        host.syncs[0].send_numbered_messages()
        report_times(host, 20, 0, 0)
        log = host.syncs[1].inbox.log
        size = log.buffered_size
        sender = host.start_node(0)
        emit_frame(sender, 22)
        sender.send_numbered_messages()
        report_times(host, 20, 0, 0)
        assert log.buffered_size == size > 0

        sender.outbox.sender.connections[1].abort(None)
        receiver = host.start_node(1)
        report_times(host, 20, 0, 0)
        assert receiver.inbox.log.buffered_size == size
        host.table.logged_times[1] = 22 * SECOND + 1
        sender.outbox.drop_logged_messages()
        assert not sender.outbox.retained


def test_other_threads_run_while_a_node_waits_for_a_grant():
    with start_line() as host:
        clock = host.syncs[0].clock
        clock.wait_for_wake(0, 0)
        deadline = time.monotonic() + 19
        threading.Timer(0.05, clock.wake_process, (0, HAS_INPUT)).start()
        clock.wait_for_wake(0, 20 * SECOND)
        assert time.monotonic() < deadline


def create_paced_loop(host):
    context, sync = host.contexts[0], host.syncs[0]
    return NodeLoop(context, sync, StatusWriter(context, sync))


def test_node_that_restarts_from_its_store_causes_no_frame_in_the_past_of_another():
    with start_line(speed=1.0) as host:
        report_times(host, 100, 500, 500)
        safe_time = host.syncs[2].clock.safe_time
        assert safe_time == 100 * SECOND + 2 * LATENCY
        node = host.start_node(0).node
        thread = threading.Thread(target=create_paced_loop(host).limit_transmissions)
        thread.start()
        while thread.is_alive():
            report_times(host, None, 500, 500)
        run_until_output(node)
        assert safe_time <= node.outbox[0][1].time + LATENCY < safe_time + SECOND


def test_paced_node_that_has_finished_restarts_at_the_end_of_the_plan():
    with start_line(speed=1.0) as host:
        context, node = host.contexts[0], host.syncs[0].node
        node.run_event(0)
        create_paced_loop(host)._set_phase(PHASE_FINISHED)
        node.committer.store.close()
        restarted = EmulatedNode(host.run_config, 0, context.open_store())
        assert restarted.now == host.run_config.plan.end


def test_in_a_paced_run_only_a_custody_signal_waits_for_the_commit_of_an_acceptance(monkeypatch):
    with start_line(speed=1.0) as host:
        loop, sync = create_paced_loop(host), host.syncs[0]
        can_sync = threading.Event()
        monkeypatch.setattr(os, "fdatasync", lambda _: can_sync.wait())
        sync.node.committer.needs_signal_sync = True
        receiver = host.syncs[1]
        receiver.node.run_event(0)

        def send_frame(time_s, priority):
            emit_frame(sync, time_s, priority)
            loop._publish_output()
            receiver.loop.poll(0), receiver.loop.poll(0)
            return receiver.node.get_next_time() / SECOND

        next_times = [send_frame(30, BULK), send_frame(20, CONTROL)]
        can_sync.set()
        assert next_times == [30, 30]
        sync.node.committer.write_commit(0, True)
        loop._handle_durability()
        assert send_frame(40, BULK) == 20


@pytest.mark.parametrize(
    ("array_name", "index", "unconfirmed_time_s"),
    [("unsynced_times", 1, 49), ("logged_times", 1, 49), ("logged_times", 0, 50)],
)
def test_in_an_unpaced_run_released_bytes_stay_until_no_restart_can_undo_the_release(
    array_name, index, unconfirmed_time_s
):
    with start_line() as host:
        host.table.unsynced_times[1] = host.table.logged_times[:] = 60 * SECOND
        times = getattr(host.table, array_name)
        times[index] = 0
        host.syncs[1].node.now = 70 * SECOND
        DeferredCommits(host.contexts[1], host.syncs[1]).note_emission()
        node = host.syncs[0].node
        store = node.committer.store
        commits = DeferredCommits(host.contexts[0], host.syncs[0])
        commits.attach_node()
        size = 1 << 20
        position = store.allocate_extent(size)
        node.payloads.index.retired_extents.append((position, size))
        node.now = 50 * SECOND
        node.committer.add_commit_point(node.agent)
        for time_s, is_reused in [(unconfirmed_time_s, False), (unconfirmed_time_s + 1, True)]:
            times[index] = time_s * SECOND
            commits.write_commit(True)
            assert (store.allocate_extent(size) == position) == is_reused


def test_frame_log_keeps_its_whole_chunks_after_any_truncation(tmp_path):
    path = tmp_path / "log"
    log = FrameLog(path, 0)
    log.write_chunk(10)
    first_size = path.stat().st_size
    log.write_chunk(20)
    data = path.read_bytes()
    for size in range(0, len(data), 7):
        path.write_bytes(data[:size] + bytes(len(data) - size))
        assert FrameLog(path, 0).end_time == (10 if size >= first_size else 0)
    with pytest.raises(LostFramesError, match="ends at plan time 10; expected 20"):
        FrameLog(path, 20)


def test_frame_log_position_identifies_the_whole_prefix(tmp_path):
    logs = [FrameLog(tmp_path / name, 0) for name in "ab"]
    for log, first_time in zip(logs, (10, 11), strict=True):
        log.write_chunk(first_time)
        log.write_chunk(20)
    position = logs[0].position
    logs[0].write_chunk(30)
    assert [log.has_prefix(position) for log in logs] == [True, False]
    assert [chunk.end_time for chunk in logs[0].read_chunks(position)] == [30]
    assert FrameLog(tmp_path / "a", 0, "another placement").end_time == 0


def test_recomputed_ledger_rows_are_compared_with_the_stored_ones_and_not_written_again():
    def encode_rows(letters):
        """Return one row per letter; "R" is a REPAIR row, which is not recomputed."""
        kinds = [REPAIR if letter == "R" else ord(letter) for letter in letters]
        return b"".join(kind.to_bytes(8, "little") * ROW_WIDTH for kind in kinds)

    prefix = LedgerPrefix()
    prefix.read_stored_rows(map(encode_rows, ["aRbc", "de"]))
    for computed, expected in [("ab", ""), ("cdeRf", "Rf"), ("Rg", "Rg")]:
        assert prefix.remove_stored_rows(encode_rows(computed)) == encode_rows(expected)
    for stored in ("abcdef", "abcdefx"):
        with pytest.raises(OutdatedStoreError):
            copy(prefix).read_stored_rows([encode_rows(stored)])
    prefix = copy(prefix)  # as in a checkpoint
    prefix.read_stored_rows([encode_rows("aRbcdefRRgh")])
    with pytest.raises(LedgerMismatchError):
        prefix.remove_stored_rows(encode_rows("x"))


def test_connection_closes_only_after_its_messages_are_logged_and_reopens_on_demand():
    with start_line() as host:
        sender, log = host.syncs[0], host.syncs[1].inbox.log
        emit_frame(sender, 22)
        sender.send_numbered_messages()
        report_times(host, 20, 0, 0)
        message_size = log.buffered_size
        for logged_time, expected_processes in [(22 * SECOND, [1]), (22 * SECOND + 1, [])]:
            host.table.logged_times[1] = logged_time
            sender.outbox.drop_logged_messages()
            sender.outbox._connection_limit = 0
            sender.outbox.close_idle_connections()
            assert list(sender.outbox.sender.connections) == expected_processes

        emit_frame(sender, 23)
        sender.send_numbered_messages()
        report_times(host, 21, 22, 22)
        assert log.buffered_size == 2 * message_size


def test_crashed_node_does_not_wait_for_the_sync_of_a_neighbor_that_has_closed():
    with start_line() as host:
        crashed, closed = (DeferredCommits(host.contexts[n], host.syncs[n]) for n in (0, 1))
        host.syncs[0].node.now = host.syncs[0].node._journal.transfer_time = 50 * SECOND
        closed.attach_node()
        assert not crashed.confirm_all_releases()
        context, sync = host.contexts[1], host.syncs[1]
        host.table.header[IS_CLOSING] = 1
        loop = UnpacedLoop(context, sync, StatusWriter(context, sync), Checkpoints(context))
        loop.run_until_stop()
        loop.close()
        assert crashed.confirm_all_releases()


def test_closed_node_receives_no_frame_that_was_still_encoded():
    with start_line() as host:
        sender, receiver = host.syncs[0], host.syncs[1]
        emit_frame(sender, 10_000)
        sender.send_numbered_messages()
        report_times(host, 9998, 0, 0)
        receiver.node.close(0)
        assert receiver.inbox.get_next_time() == 10_000 * SECOND
        assert receiver.node.get_next_time() > 10_000 * SECOND  # its store can take no payload


def test_failure_precedes_the_regenerations_that_a_checkpoint_has_not_committed():
    """The store may have lost the failure record of the process that wrote the checkpoint."""
    with start_line() as host:
        shared_objects = prepare_checkpoints(host.run_config)
        context, sync = replace(host.contexts[1], shared_objects=shared_objects), host.syncs[1]
        sync.node.committer.replace_stored_records(LedgerPrefix())
        sync.node.context.ledger.record_regeneration(0, 1000, -1, LOST_AT_RECEIVER)
        sync.inbox.log.write_chunk(1)
        Checkpoints(context).write_checkpoint(sync)
        store = MemoryStore()
        store.recover()
        restored = Checkpoints(context).restore_node(store, sync.inbox.log)
        restored.node.committer.write_commit(0, True)
        assert view_rows(store.get_ledger_rows())[:, 1].tolist() == [FAILURE, REGENERATE]
