"""In an unpaced run, a release takes effect on the disk only after the next hop's sync."""

from functools import partial
from random import Random

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import EXPEDITED
from lighttime.protocol.custody.recovery import DurableState
from tests.support.custody_order import (
    check_custody_order,
    count_returned_bundles,
    describe_loop_scenario,
)
from tests.support.local_nodes import start_local_nodes
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from tests.support.stepped_run import SlowStore, SteppedRun

COMMIT_PERIOD_TICK_COUNT = 100
read_applying_tentative = partial(DurableState, applies_tentative=True)


@pytest.mark.parametrize(
    ("seed", "payload_mode", "crashes"),
    [
        (0, "real", []),
        (1, "real", [("a", 1460, 0), ("b", 3270, 30), ("a", 3500, 10)]),
        (2, "virtual", [("b", 1310, 200), ("c", 2810, 5)]),
    ],
)
def test_stores_have_every_bundle_after_each_sync(monkeypatch, seed, payload_mode, crashes):
    run_config = make_run_config(**describe_loop_scenario(8, crashes), payload_mode=payload_mode)
    draw_latency = partial(Random(seed).choice, [1, 10, 250])
    early_count = 0

    def check_stores():
        nonlocal early_count
        images = [store.copy_image() for store in run.stores]
        check_custody_order(images)
        try:
            check_custody_order(images, read_applying_tentative)
        except AssertionError:
            early_count += 1

    with start_local_nodes(run_config, lambda _: SlowStore(draw_latency, 1000)) as host:
        run = SteppedRun(host, monkeypatch)
        for store in run.stores:
            store.after_sync = check_stores
        run.run_to_end()
    images = [store.copy_image() for store in run.stores]
    assert early_count, "no release was written before the next hop's sync"
    assert sum(map(count_returned_bundles, images))
    assert all(store.snapshot_count for store in run.stores)
    for image in images:  # a closed store has no tentative release
        held = {bundle for bundle, _ in image.list_bundles(schema.HELD)}
        assert image.list_held_bundles(DurableState) == held


def test_node_commits_once_per_period_and_waits_for_no_sync(monkeypatch):
    """With opposing flows, commits that wait for a next hop need one sync per custody signal."""
    flows = [make_flow(*pair, count=100, interval=60, priority=EXPEDITED) for pair in ("ac", "ca")]
    contacts = make_bidirectional_contacts("a", "b", 0, 7000) + make_bidirectional_contacts(
        "b", "c", 0, 7000
    )
    run_config = make_run_config(contacts, flows, payload_mode="virtual")
    latency, event_tick_counts = 40, []
    with start_local_nodes(run_config, lambda _: SlowStore(lambda: latency, 1 << 20)) as host:
        run = SteppedRun(host, monkeypatch)
        run.after_tick = lambda: event_tick_counts.append(
            min(sync.inbox.get_next_time() for sync in host.syncs.values()) < run_config.plan.end
        )
        run.run_to_end()
    event_tick_count = sum(event_tick_counts)
    assert run.blocked_counts == [0, 0, 0]
    assert run.tick_count - event_tick_count <= latency
    # The others are at the start, at the end, for the last confirmation, and to close the store.
    max_commit_count = event_tick_count // COMMIT_PERIOD_TICK_COUNT + 4
    assert max(store.commit_count for store in run.stores) <= max_commit_count


def test_busy_node_reuses_its_space_before_the_next_period(monkeypatch):
    request_size = 100_000
    monkeypatch.setattr("lighttime.emulator.deferred_commits.MIN_REQUEST_SIZE", request_size)
    monkeypatch.setattr("lighttime.emulator.deferred_commits.REQUEST_SIZE_PER_NEIGHBOR", 0)
    monkeypatch.setattr("lighttime.emulator.unpaced_loop._COMMIT_PERIOD_PER_NODE", 1 << 50)
    flows = [make_flow(*pair, count=100, size=20_000, interval=1000) for pair in ("ac", "ca")]
    contacts = make_bidirectional_contacts("a", "b", 0, 101_000) + make_bidirectional_contacts(
        "b", "c", 0, 101_000
    )

    def check_stores():
        check_custody_order([store.copy_image() for store in run.stores])

    run_config = make_run_config(contacts, flows)
    with start_local_nodes(run_config, lambda _: SlowStore(lambda: 1, 1 << 20)) as host:
        run = SteppedRun(host, monkeypatch)
        for store in run.stores:
            store.after_sync = check_stores
        run.run_to_end()
    assert run.blocked_counts == [0, 0, 0]
    # Each node stores 4 MB in all.
    assert max(store.get_payload_size() for store in run.stores) < 8 * request_size
    assert sum(len(store.copy_image().list_bundles(schema.DELIVER)) for store in run.stores) == 200


def test_node_waits_while_it_retains_too_many_released_bytes(monkeypatch):
    size, max_retained_size = 20_000, 200_000
    monkeypatch.setattr("lighttime.emulator.unpaced_loop.MAX_RETAINED_SIZE", max_retained_size)
    flows = [make_flow(*pair, count=100, size=size, interval=1000) for pair in ("ac", "ca")]
    contacts = make_bidirectional_contacts("a", "b", 0, 101_000) + make_bidirectional_contacts(
        "b", "c", 0, 101_000
    )
    run_config = make_run_config(contacts, flows)
    with start_local_nodes(run_config, lambda _: SlowStore(lambda: 100, 1 << 20)) as host:
        run = SteppedRun(host, monkeypatch)
        run.run_to_end()
    assert any(run.blocked_counts)
    # Each node stores 4 MB in all. The rest is for live copies and for the allocator's growth.
    assert max(store.get_payload_size() for store in run.stores) < 5 * max_retained_size
    assert sum(len(store.copy_image().list_bundles(schema.DELIVER)) for store in run.stores) == 200
