"""Threads stand in for the node processes."""

import os
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

from lighttime.emulator.sync import slot_control
from lighttime.emulator.sync.dispatch import enqueue_node, fill_slots, wait_for_dispatch
from lighttime.emulator.sync.slot_control import SlotControl
from lighttime.emulator.sync.table import (
    CORE_MASK_WIDTH,
    GENERATION,
    LAST_SLOT,
    OPEN_SLOT_COUNT,
    SLOT_CORE,
    SLOT_COUNT,
    SLOT_OWNER,
    WAIT_STATE,
    SyncTable,
)
from lighttime.emulator.sync.wakeup import IN_FUTEX
from lighttime.plan.constants import SECOND, UNLIMITED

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
            enqueue_node(table.slots.ctypes.data, table.rows[node].ctypes.data, -1)
        fill_slots(table.slots.ctypes.data, -1)
        waits[0].result(TIMEOUT_SECONDS)
        assert table.rows[1, WAIT_STATE] == IN_FUTEX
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
