"""The garbage collector during an in-process replay."""

import gc

import pytest

from lighttime.emulator.node import EmulatedNode
from lighttime.replay.simulation import ReplayLimits, stream_replay
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def make_relay_config(duration, crashes=()):
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, duration),
        *make_bidirectional_contacts("relay", "dsn", 0, duration),
    ]
    flow = make_flow("rover", "dsn", count=duration // 10, interval=10)
    return make_run_config(contacts, [flow], crashes=crashes, payload_mode="virtual")


@pytest.fixture
def caller_thresholds():
    original_thresholds = gc.get_threshold()
    gc.collect()
    gc.set_threshold(100, 10, 10)
    yield gc.get_threshold()
    gc.set_threshold(*original_thresholds)


def test_steady_replay_never_collects(caller_thresholds):
    collection_counts = set()

    def record_collection_count(_):
        collection_counts.add(sum(generation["collections"] for generation in gc.get_stats()))
        return 0

    stream_replay(make_relay_config(20_000), ReplayLimits(), record_collection_count, 0)
    assert len(collection_counts) == 1
    assert gc.get_threshold() == caller_thresholds


def test_failed_replay_restores_thresholds(caller_thresholds):
    with pytest.raises(ZeroDivisionError):
        stream_replay(make_relay_config(100), ReplayLimits(), lambda _: 1 // 0, 0)
    assert gc.get_threshold() == caller_thresholds
    assert gc.isenabled()


def test_crashed_incarnations_are_freed_during_replay():
    crashes = [("relay", time, 1) for time in range(5, 6000, 10)]
    call_count, node_counts = 0, []

    def record_node_count(_):
        nonlocal call_count
        call_count += 1
        if call_count % 200 == 0:
            node_counts.append(sum(type(item) is EmulatedNode for item in gc.get_objects()))
        return 0

    run_config = make_relay_config(6000, crashes)
    gc.collect()
    stream_replay(run_config, ReplayLimits(), record_node_count, 0)
    assert max(node_counts) < len(crashes) // 2
