"""Threads stand in for the node processes."""

import os
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest

from lighttime.emulator.sync import slot_control
from lighttime.emulator.sync.dispatch import (
    fill_slots,
    mark_queued,
    wait_for_dispatch,
    write_queue_entry,
    write_queue_length,
)
from lighttime.emulator.sync.slot_control import SlotControl
from lighttime.emulator.sync.table import (
    CORE_MASK_WIDTH,
    GENERATION,
    GRANT_NUMBER,
    GRANT_SAFE_TIME,
    HAS_INPUT,
    IS_BOUND,
    LAST_SLOT,
    OPEN_SLOT_COUNT,
    PID,
    SLOT_CORE,
    SLOT_COUNT,
    SLOT_OWNER,
    SLOT_TIME,
    WAIT_STATE,
    SyncTable,
)
from lighttime.emulator.sync.wakeup import IN_FUTEX, NOTIFIED, QUEUED
from lighttime.plan.constants import SECOND, UNLIMITED
from tests.support.local_nodes import start_local_nodes
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

TIMEOUT_SECONDS = 60


def wait_as_node(table, node, timeout=2 * TIMEOUT_SECONDS * SECOND):
    wait_for_dispatch(table.slots.ctypes.data, table.rows[node].ctypes.data, -1, 0, timeout)


@pytest.fixture
def single_slot(tmp_path):
    """Yield a table whose only slot node 0 owns, and the wait of node 1, which is queued."""
    table = SyncTable(tmp_path, 2)
    table.slots[0, [SLOT_COUNT, OPEN_SLOT_COUNT]] = 1
    mask = slot_control.build_core_mask(list(os.sched_getaffinity(0)))
    table.slots[:2, SLOT_CORE : SLOT_CORE + CORE_MASK_WIDTH] = mask
    with ThreadPoolExecutor(2) as pool:
        waits = [pool.submit(wait_as_node, table, node) for node in (0, 1)]
        while (table.rows[:2, WAIT_STATE] != IN_FUTEX).any():
            time.sleep(0.001)
        for node in (0, 1):
            assert mark_queued(table.slots.ctypes.data, table.rows[node].ctypes.data)
            write_queue_entry(table.slots.ctypes.data, node + 1, table.rows[node].ctypes.data)
        write_queue_length(table.slots.ctypes.data, 2)
        fill_slots(table.slots.ctypes.data, -1)
        waits[0].result(TIMEOUT_SECONDS)
        assert table.rows[1, WAIT_STATE] == QUEUED
        yield table, waits[1]


def test_idle_owner_passes_its_slot_to_the_queued_node_which_then_releases_it(single_slot):
    table, wait = single_slot
    wait_as_node(table, 0, 0)
    wait.result(TIMEOUT_SECONDS)
    assert table.rows[1, LAST_SLOT] == 1 and table.slots[1, SLOT_OWNER]
    wait_as_node(table, 1, 0)
    assert not table.slots[1, SLOT_OWNER]


def test_queued_node_is_woken_when_all_slots_close(single_slot):
    table, wait = single_slot
    table.slots[0, OPEN_SLOT_COUNT] = 0
    fill_slots(table.slots.ctypes.data, -1)
    wait.result(TIMEOUT_SECONDS)
    assert table.rows[1, LAST_SLOT] == 0


def test_process_is_bound_to_the_core_of_its_slot_only_until_it_wakes(tmp_path):
    table = SyncTable(tmp_path, 1)
    slots, row = table.slots.ctypes.data, table.rows[0].ctypes.data
    cores = sorted(os.sched_getaffinity(0))
    table.slots[0, [SLOT_COUNT, OPEN_SLOT_COUNT]] = 1
    masks = list(map(slot_control.build_core_mask, (cores, cores[:1])))
    table.slots[:2, SLOT_CORE : SLOT_CORE + CORE_MASK_WIDTH] = masks
    with ThreadPoolExecutor(1) as pool:
        table.rows[0, PID] = thread_id = pool.submit(threading.get_native_id).result()
        table.rows[0, WAIT_STATE] = IN_FUTEX
        assert mark_queued(slots, row)
        write_queue_entry(slots, 1, row)
        write_queue_length(slots, 1)
        fill_slots(slots, -1)
        assert sorted(os.sched_getaffinity(thread_id)) == cores[:1]
        pool.submit(wait_as_node, table, 0, 0).result(TIMEOUT_SECONDS)
        assert sorted(os.sched_getaffinity(thread_id)) == cores


@pytest.fixture
def queued_line():
    """Yield a line of nodes a, b and c, whose only slot is busy. All seem to be asleep."""
    contacts = make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 1) + make_bidirectional_contacts(
        "b", "c", 0, 1000, 1e6, 1
    )
    with start_local_nodes(make_run_config(contacts, [make_flow("a", "c")])) as host:
        for node in [*host.nodes] * 2:
            report_wake_time(host, node, 0, 900)
        host.table.slots[0, [SLOT_COUNT, OPEN_SLOT_COUNT]] = host.table.slots[1, SLOT_OWNER] = 1
        yield host


def report_wake_time(host, node, bound_s, wake_time_s, posts=()):
    sync = host.syncs[node]
    sync.clock.wait_for_wake(0, 0)
    sync.read_input()
    sync.outbox.posts += posts
    sync.report_times(bound_s * SECOND, wake_time_s * SECOND)
    host.table.rows[node, WAIT_STATE] = IN_FUTEX
    host.run_scheduler()


def test_slot_goes_to_the_node_with_the_earliest_event(queued_line):
    table = queued_line.table
    for node, time_s in [(1, 500), (0, 11), (2, 10)]:
        report_wake_time(queued_line, node, time_s, time_s)
    assert table.rows[:3, WAIT_STATE].tolist() == [QUEUED, IN_FUTEX, QUEUED]
    table.slots[1, SLOT_OWNER] = 0
    queued_line.run_scheduler()
    assert table.rows[:3, LAST_SLOT].tolist() == [0, 0, 1]


def test_queued_node_gets_later_safe_times_and_its_new_frames_count_until_it_reports(queued_line):
    table, clock = queued_line.table, queued_line.syncs[1].clock
    for node, time_s, wake_time_s in [(0, 10, 900), (2, 500, 900), (1, 11, 11)]:
        report_wake_time(queued_line, node, time_s, wake_time_s)
    first_number = table.rows[1, GRANT_NUMBER]
    assert table.rows[1, [GRANT_SAFE_TIME, HAS_INPUT]].tolist() == [12 * SECOND, 0]
    report_wake_time(queued_line, 0, 500, 900, [1, 12 * SECOND])
    assert table.rows[1, [GRANT_SAFE_TIME, HAS_INPUT]].tolist() == [15 * SECOND, 1]

    clock.grant_number = int(first_number)  # the node read it just before the extension
    clock.take_grant()
    assert clock.write_report(400 * SECOND, 900 * SECOND, [])
    queued_line.run_scheduler()
    assert table.promised_times[1] == 12 * SECOND
    report_wake_time(queued_line, 1, 400, 900)
    assert table.promised_times[1] == 400 * SECOND


def test_node_that_does_not_start_on_its_core_moves_to_another_slot(queued_line):
    table = queued_line.table
    mask = slot_control.build_core_mask(list(os.sched_getaffinity(0)))
    table.slots[:3, SLOT_CORE : SLOT_CORE + CORE_MASK_WIDTH] = mask
    table.slots[0, [SLOT_COUNT, OPEN_SLOT_COUNT]] = 2
    table.slots[1, SLOT_OWNER] = 0
    for node, time_s, wake_time_s in [(0, 500, 900), (2, 500, 900), (1, 11, 11)]:
        report_wake_time(queued_line, node, time_s, wake_time_s)
    assert table.rows[1, [LAST_SLOT, WAIT_STATE]].tolist() == [1, NOTIFIED]

    def run_scheduler_after(slot_age):
        table.slots[1:3, SLOT_TIME] = time.monotonic_ns() - np.array(slot_age) * SECOND
        queued_line.run_scheduler()
        return int(table.rows[1, LAST_SLOT]), np.sign(table.slots[1:3, SLOT_OWNER]).tolist()

    assert run_scheduler_after([-60, 0]) == (1, [1, 0])
    table.rows[1, IS_BOUND] = 0  # it has started
    assert run_scheduler_after([1, 0]) == (1, [1, 0])
    table.rows[1, IS_BOUND] = 1
    assert run_scheduler_after([1, 0])[0] == 2
    table.slots[1, SLOT_OWNER] = -1  # blocked, even if this process was delayed meanwhile
    assert run_scheduler_after([-60, 1]) == (2, [-1, 1])  # only half of the slots are blocked
    assert run_scheduler_after([1, -60]) == (2, [0, 1])


@pytest.mark.parametrize(("state", "expected_state"), [(0, NOTIFIED), (IN_FUTEX, IN_FUTEX)])
def test_report_notifies_a_receiver_unless_it_sleeps(queued_line, state, expected_state):
    table, sync = queued_line.table, queued_line.syncs[0]
    table.rows[1, [WAIT_STATE, HAS_INPUT]] = state, 0
    sync.outbox.posts += [1, 12 * SECOND]
    sync.report_times(500 * SECOND, 900 * SECOND)
    assert table.rows[1, [WAIT_STATE, HAS_INPUT]].tolist() == [expected_state, 1]


@pytest.fixture
def table(tmp_path, monkeypatch):
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: set(range(32)))
    monkeypatch.setattr(os, "sched_setaffinity", lambda *_: None)
    monkeypatch.setattr(slot_control, "get_cgroup_limit", lambda _: UNLIMITED)
    return SyncTable(tmp_path, 2)


def test_slots_follow_the_load_of_other_processes(table):
    control = SlotControl(table, 100, False)
    open_counts = []
    for other_count, sample_count in ((0, 30), (500, 3), (4, 30), (20, 30), (0, 30), (0, 200)):
        for _ in range(sample_count):
            control.update_slots(other_count + 1, 0)
        open_counts.append(table.slots[0, OPEN_SLOT_COUNT])
    assert open_counts == [28, 28, 24, 0, 0, 28]


@pytest.mark.parametrize(("node_count", "is_paced"), [(9, False), (100, True)])
def test_small_and_paced_runs_have_no_slots(table, node_count, is_paced):
    SlotControl(table, node_count, is_paced).update_slots(1, 0)
    assert table.slots[0, OPEN_SLOT_COUNT] == 0


def test_restart_frees_the_slot_of_a_killed_owner(table):
    control = SlotControl(table, 100, False)
    table.slots[3, SLOT_OWNER] = 1
    control.update_slots(1, 0)
    assert table.slots[3, SLOT_OWNER]
    table.header[GENERATION] += 1
    control.update_slots(1, 0)
    assert not table.slots[3, SLOT_OWNER]
