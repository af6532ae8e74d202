"""The nodes a, b and c form a line with 2 s of latency per link."""

import os
import threading
import time
from dataclasses import replace
from unittest.mock import Mock

import pytest

from lighttime.emulator.checkpoints.node_checkpoints import NodeCheckpoints
from lighttime.emulator.context import PHASE_FINISHED, STATUS_PLAN_TIME
from lighttime.emulator.deferred_commits import DeferredCommits
from lighttime.emulator.frame import Frame
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.node_loop import NodeLoop
from lighttime.emulator.node_status import StatusWriter
from lighttime.emulator.sync import synchronizer
from lighttime.emulator.sync.table import HAS_INPUT, IS_CLOSING
from lighttime.emulator.unpaced_loop import UnpacedLoop
from lighttime.plan.constants import BULK, CONTROL, SECOND
from lighttime.protocol.ltp.messages import Batch
from lighttime.protocol.range_vectors import create_range
from tests.support.local_nodes import run_until_output, start_local_nodes
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

LATENCY = 2 * SECOND


def start_line(**options):
    contacts = make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 1) + make_bidirectional_contacts(
        "b", "c", 0, 1000, 1e6, 1
    )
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


@pytest.mark.parametrize("frame_count", [0, 2])
def test_repeated_or_missing_frame_of_an_unpaced_run_is_an_error(frame_count):
    with start_line() as host:
        sender = host.syncs[0]
        emit_frame(sender, 22)
        sender.send_numbered_messages()
        report_times(host, 20, 0, 0)
        sender.frame_counts[1] = frame_count
        emit_frame(sender, 23)
        sender.send_numbered_messages()
        with pytest.raises(RuntimeError, match=f"frame {frame_count} of node 0; expected frame 1"):
            host.syncs[1]._receiver.receive_messages()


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


def test_in_an_unpaced_run_released_bytes_stay_until_the_next_hop_has_synced():
    with start_line() as host:
        node = host.syncs[0].node
        store = node.committer.store
        commits = DeferredCommits(host.contexts[0], host.syncs[0])
        commits.attach_node()
        size = 1 << 20
        position = store.allocate_extent(size)
        node.payloads.index.retired_extents.append((position, size))
        node.now = 50 * SECOND
        node.committer.add_commit_point(node.agent)
        for time_s, is_reused in [(49, False), (50, True)]:
            host.table.unsynced_times[1] = time_s * SECOND
            commits.write_commit(True)
            assert (store.allocate_extent(size) == position) == is_reused


def test_connection_closes_only_after_its_messages_are_read_and_reopens_on_demand():
    def close_idle_connections():
        for _ in range(2):  # the first call only ends the connection's activity
            sender.outbox._connection_limit = 0
            sender.outbox.close_idle_connections()
        return list(sender.outbox.sender.connections)

    with start_line() as host:
        sender = host.syncs[0]
        emit_frame(sender, 22)
        sender.send_numbered_messages()
        assert close_idle_connections() == [1]
        report_times(host, 20, 0, 0)
        assert close_idle_connections() == []

        emit_frame(sender, 23)
        sender.send_numbered_messages()
        report_times(host, 21, 22, 22)
        assert host.syncs[1].inbox.frame_counts == {0: 2}


def test_crashed_node_does_not_wait_for_the_sync_of_a_neighbor_that_has_closed():
    with start_line() as host:
        crashed, closed = (DeferredCommits(host.contexts[n], host.syncs[n]) for n in (0, 1))
        host.syncs[0].node.now = host.syncs[0].node._journal.transfer_time = 50 * SECOND
        closed.attach_node()
        assert not crashed.confirm_all_releases()
        context, sync = host.contexts[1], host.syncs[1]
        host.table.header[IS_CLOSING] = 1
        loop = UnpacedLoop(context, sync, StatusWriter(context, sync), NodeCheckpoints(context))
        loop.run_until_stop()
        loop.close()
        assert crashed.confirm_all_releases()


def test_node_that_is_stopped_before_the_events_at_the_plan_end_has_not_reached_it():
    with start_line() as host:
        context, sync = host.contexts[1], host.syncs[1]
        plan_end = host.run_config.plan.end
        while (time := sync.inbox.get_next_time()) < plan_end:
            sync.node.run_event(time)
        sync.clock.safe_time = plan_end
        loop = UnpacedLoop(context, sync, StatusWriter(context, sync), NodeCheckpoints(context))
        loop.close()
        assert context.status[STATUS_PLAN_TIME] == plan_end - 1


def test_node_discards_its_pages_once_per_period_after_an_idle_wait(monkeypatch):
    discard_pages = Mock(return_value=True)
    monkeypatch.setattr(synchronizer, "choose_idle_discard_period", lambda _: 1000 * SECOND)
    monkeypatch.setattr(synchronizer, "discard_pages_if_synced", discard_pages)
    with start_line() as host:
        sync = host.syncs[0]
        sync.clock.wait_for_wake(0, 0)
        sync.wait_for_grant(time.monotonic_ns(), SECOND // 100)
        assert discard_pages.call_count == 0
        for _ in range(2):
            sync.wait_for_grant(time.monotonic_ns(), 6 * SECOND // 10)
            assert discard_pages.call_count == 1
