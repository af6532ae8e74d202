"""A paced sender is killed after it has committed transfers, but before their frames have left."""

import time
from dataclasses import replace

import pytest

from lighttime.emulator.frame import Frame
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.sync import frame_repeats
from lighttime.emulator.sync.frame_repeats import FrameRepeater
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, SECOND
from lighttime.protocol.ltp.messages import Batch
from lighttime.protocol.range_vectors import create_range
from lighttime.scenario.run_config import Crash
from lighttime.store.memory import MemoryStore
from tests.emulator.test_frame_history import (
    BUNDLE_COUNT,
    RECEIVER,
    SENDER,
    commit_nodes,
    count_delivered,
    kill_node,
    start_simulation,
)
from tests.emulator.test_synchronizer import create_paced_loop, start_line
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from verification.fault_simulation import read_rows


def withhold_frames(simulation, start_s, end_s):
    """Return the frames of that interval, which stay in the sender's process or coordinator."""
    simulation.run_until(start_s * SECOND)
    sender = simulation.nodes[SENDER]
    while (time := sender.get_next_time()) <= end_s * SECOND:
        sender.run_event(time)
    frames, sender.outbox = sender.outbox, []
    assert frames
    sender.committer.write_commit(sender.now, True)
    simulation.run_until(end_s * SECOND)
    return frames


def read_receptions(simulation):
    """Return the columns of the receiver's RECEIVE records, by name."""
    rows = read_rows(simulation.stores[RECEIVER])
    columns = rows[rows[:, 1] == schema.RECEIVE].T
    return dict(zip(["time", "kind", *schema.FIELDS[schema.RECEIVE]], columns, strict=False))


def start_idle_pass(has_history=True, **changes):
    """The pass has spare airtime, but ends before a report can return."""
    contacts = make_bidirectional_contacts("a", "b", 1, 1000, 1e6, 600)
    flow = make_flow("a", "b", size=100_000, count=10, interval=0.1)
    run_config = replace(make_run_config(contacts, [flow], end=2000), **changes)
    simulation = Simulation(run_config, [MemoryStore(), MemoryStore()])
    for node in simulation.nodes if has_history else ():
        node.start_frame_history(0)
    return simulation


@pytest.mark.parametrize("max_word_count", [None, 0, 1, 1_000_000])
def test_blocks_that_never_left_are_delivered_within_the_pass(max_word_count):
    simulation = start_idle_pass(max_word_count is not None)
    if max_word_count is not None:
        simulation.nodes[SENDER].frame_history.max_word_count = max_word_count
    withhold_frames(simulation, 0, 300)
    kill_node(simulation, SENDER)
    assert count_delivered(simulation) == 10


@pytest.mark.parametrize("is_committed", [False, True])
def test_blocks_whose_frames_a_full_disk_has_discarded_are_resent(is_committed):
    simulation = start_idle_pass()
    simulation.run_until(160 * SECOND)
    if is_committed:
        commit_nodes(simulation, 160)
    simulation.nodes[SENDER].frame_history.discard_frames()
    commit_nodes(simulation, 330)
    for node in (RECEIVER, SENDER):
        kill_node(simulation, node)
    assert count_delivered(simulation) == 10


@pytest.mark.parametrize("nodes", [[SENDER], [SENDER, SENDER], [SENDER, RECEIVER]])
def test_frames_that_die_with_their_sender_reach_a_receiver_that_keeps_running(nodes):
    simulation = start_simulation()
    withhold_frames(simulation, 20, 50)
    for node in nodes:
        kill_node(simulation, node)
    assert count_delivered(simulation) == BUNDLE_COUNT
    ends = read_receptions(simulation)["end"]
    assert len(set(ends)) == len(ends)


def test_original_that_follows_its_repeat_is_dropped():
    simulation = start_simulation()
    frames = withhold_frames(simulation, 20, 50)
    kill_node(simulation, SENDER)
    for sequence, (_, frame, data) in enumerate(frames):
        simulation.nodes[RECEIVER].receive_frame(SENDER, frame, data, sequence)
    assert count_delivered(simulation) == BUNDLE_COUNT
    ends = read_receptions(simulation)["end"]
    assert len(set(ends)) == len(ends)


def test_repeat_that_follows_its_original_is_dropped():
    simulation = start_simulation()
    commit_nodes(simulation, 640)  # some frames are processed, and the others queued
    history, receiver = simulation.nodes[SENDER].frame_history, simulation.nodes[RECEIVER]
    for sequence, sent in enumerate(history.list_missing_frames(RECEIVER, {}, [])):
        receiver.receive_missing_frame(SENDER, *history.load_frame(sent), sequence, simulation.now)
    assert count_delivered(simulation) == BUNDLE_COUNT
    ends = read_receptions(simulation)["end"]
    assert len(set(ends)) == len(ends)


def test_inventory_excludes_the_frames_that_the_receiver_has():
    simulation = start_simulation()
    commit_nodes(simulation, 640)
    history, inbound = (node.frame_history for node in simulation.nodes)
    links = list(simulation.nodes[SENDER].context.plan.get_outbound_links(SENDER))
    cursors, keys = inbound.get_cursors(links), inbound.list_queued_keys(links)
    assert cursors and keys and not history.list_missing_frames(RECEIVER, cursors, keys)
    simulation.run_until(1000 * SECOND)
    assert not inbound.queued_frames


def test_overdue_frames_wait_for_the_promised_time_and_record_their_delay():
    simulation = start_idle_pass(speed=10.0)
    withhold_frames(simulation, 0, 700)
    kill_node(simulation, SENDER)
    assert count_delivered(simulation) == 10
    receptions = read_receptions(simulation)
    assert receptions["time"].min() == 700 * SECOND
    processing_delay = simulation.nodes[RECEIVER].context.settings.processing_delay
    plan_delay = 700 * SECOND - processing_delay - receptions["end"][0]
    assert receptions["wall_delay"][0] == plan_delay // 10


def test_frames_that_were_due_during_a_scripted_crash_stay_lost():
    simulation = start_idle_pass()
    withhold_frames(simulation, 0, 100)
    crashes = [Crash(RECEIVER, 590 * SECOND, 60 * SECOND)]  # a change after the frames' emission
    simulation.load_timeline(replace(simulation.nodes[SENDER].timeline.run_config, crashes=crashes))
    commit_nodes(simulation, 700)
    kill_node(simulation, SENDER)
    assert count_delivered(simulation) == 0


def test_restarted_process_sends_only_the_frames_that_the_inventory_lacks():
    with start_line(speed=1.0) as host:
        sender, receiver = host.syncs[SENDER], host.syncs[RECEIVER]
        for sync in (sender, receiver):
            sync.node.start_frame_history(0)
            sync.node.run_event(0)
        batch = Batch(1, BULK, 0, create_range(0, 1), None)
        frames = [Frame(time_s * SECOND, 0, 0, 0, 0, 0, 1, batch) for time_s in (20, 30)]
        for frame in frames:
            sender.node.frame_history.record_emission(RECEIVER, frame, None)
        receiver.node.receive_frame(SENDER, frames[1], None, 0)
        receiver.inbox.promised_time = 25 * SECOND
        sender.is_recovered = True
        repeaters = {sync: FrameRepeater(sync) for sync in (sender, receiver)}

        def count_exchanged_frames():
            frame_count = 0
            for sync in (sender, receiver) * 3:
                sync.loop.poll(0), sync.loop.poll(0)
                repeaters[sync].handle_records()
                repeaters[sync].exchange_inventories()
                for message in repeaters[sync].take_messages():
                    frame_count += len(message.frames)
                    sync.send_unnumbered_message(message)
            return frame_count

        receiver.inbox.awaits_repeats = True
        assert count_exchanged_frames() == 0
        receiver.inbox.awaits_repeats = False
        assert count_exchanged_frames() == 1
        assert receiver.node.get_next_time() == 25 * SECOND
        assert count_exchanged_frames() == 0


@pytest.mark.parametrize("has_answer", [False, True])
def test_restarted_sender_runs_no_event_before_its_missing_frames(monkeypatch, has_answer):
    timeout = 1000 if has_answer else 0
    monkeypatch.setattr(frame_repeats, "_INVENTORY_TIMEOUT_SECONDS", timeout, raising=False)
    with start_line(speed=1.0) as host:
        sender, receiver = host.syncs[SENDER], host.syncs[RECEIVER]
        for sync in (sender, receiver):
            sync.node.start_frame_history(0)
            sync.node.run_event(0)
        frame = Frame(SECOND // 2, 0, 0, 0, 0, 0, 1, Batch(1, BULK, 0, create_range(0, 1), None))
        sender.node.frame_history.record_emission(RECEIVER, frame, None)
        sender.is_recovered = True
        loop, repeater = create_paced_loop(host), FrameRepeater(receiver)

        def run_events():
            sender.loop.poll(0), sender.loop.poll(0)
            loop._read_times()
            loop._pacer.wall_time = sender.clock.safe_time = 100 * SECOND
            return loop._run_events()

        def publish_output():
            loop._publish_output()
            sender.node.committer.write_commit(sender.node.now, True)
            loop._handle_durability()
            receiver.loop.poll(0), receiver.loop.poll(0)

        assert not run_events()
        publish_output()
        if has_answer:
            repeater.handle_records()
            repeater.exchange_inventories()
            for message in repeater.take_messages():
                receiver.send_unnumbered_message(message)
        assert not run_events()
        publish_output()
        assert receiver.node.get_next_time() == frame.time
        assert run_events()


def test_restarted_sender_holds_its_bound_until_its_missing_frames_are_sent(monkeypatch):
    """A higher bound lets the receiver process a frame of the start before the missing ones."""
    monkeypatch.setattr(frame_repeats, "_INVENTORY_TIMEOUT_SECONDS", 1000)
    with start_line(speed=1.0) as host:
        sender = host.syncs[SENDER]
        sender.node.start_frame_history(0)
        while sender.node.get_next_time() == 0:
            sender.node.run_event(0)
        frame = Frame(SECOND // 2, 0, 0, 0, 0, 0, 1, Batch(1, BULK, 0, create_range(0, 1), None))
        sender.node.frame_history.record_emission(RECEIVER, frame, None)
        sender.is_recovered = True
        loop = create_paced_loop(host)
        loop._read_times()
        loop._pacer.admission_time = 100 * SECOND
        loop._report_times()
        assert sender.inbox.promised_time == sender.node.now


@pytest.mark.parametrize(
    "awaits_repeats",
    [
        False,
        pytest.param(
            True,
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="journal/bugs/open-downtime-as-lag.md"
            ),
        ),
    ],
)
def test_restarted_node_without_a_due_event_has_no_lag(awaits_repeats):
    """Its last commit is 8 s old, as that of a node in a scripted downtime can be."""
    with start_line(speed=1.0) as host:
        sender = host.syncs[SENDER]
        while sender.node.get_next_time() == 0:
            sender.node.run_event(0)
        loop = create_paced_loop(host)
        loop._pacer.origin = time.monotonic_ns() - 8 * SECOND
        loop._pacer.wall_time = 8 * SECOND
        sender.clock.safe_time = 9 * SECOND
        sender.inbox.awaits_repeats = awaits_repeats
        loop._record_blocked_lag()
        assert sender.node.committer.max_lag == 0
