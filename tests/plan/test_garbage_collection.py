"""The garbage collector of a node process."""

import gc

import pytest

from lighttime.plan.garbage_collection import set_node_thresholds

NODE_COUNT = 1000


@pytest.fixture(autouse=True)
def restore_collector():
    thresholds, callbacks = gc.get_threshold(), gc.callbacks.copy()
    gc.collect()
    yield
    gc.callbacks[:] = callbacks
    gc.set_threshold(*thresholds)


def count_collections():
    return sum(generation["collections"] for generation in gc.get_stats())


class Cycle:
    live_count = 0

    def __init__(self):
        self.cycle = self
        Cycle.live_count += 1

    def __del__(self):
        Cycle.live_count -= 1


@pytest.mark.parametrize("has_crashes", [False, True])
def test_growth_without_garbage_is_rarely_traversed_unless_the_node_crashes(has_crashes):
    set_node_thresholds(NODE_COUNT, has_crashes)
    initial_count = count_collections()
    backlog = [[] for _ in range(400_000)]
    collection_count = count_collections() - initial_count
    assert collection_count > len(backlog) // 5000 if has_crashes else collection_count <= 3


def test_garbage_that_begins_late_restores_the_threshold():
    set_node_thresholds(NODE_COUNT, has_crashes=False)
    backlog = [[] for _ in range(10_000)]
    live_counts = [Cycle().live_count for _ in range(20 * len(backlog))]
    assert max(live_counts) < 70_000
    assert max(live_counts[100_000:]) < 5000
