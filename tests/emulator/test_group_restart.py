"""The members a, b and c form a line with 2 s of latency per link, and a restarts."""

from contextlib import ExitStack, closing
from unittest.mock import Mock

import pytest

from lighttime.emulator.group_clock import GroupClock
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.synchronizer import Synchronizer
from lighttime.plan.constants import NEVER, SECOND
from lighttime.store.memory import MemoryStore
from lighttime.transport.event_loop import EventLoop
from tests.support.scenarios import both_ways, make_flow, make_run_config

LATENCY = 2 * SECOND


@pytest.fixture
def run_config():
    contacts = both_ways("a", "b", 0, 1000, 1e6, 1) + both_ways("b", "c", 0, 1000, 1e6, 1)
    return make_run_config(contacts, [make_flow("a", "c")])


@pytest.fixture
def join_group(run_config, tmp_path_factory):
    directory = tmp_path_factory.mktemp("group")

    def create_clock(node):
        clock = GroupClock(run_config, [0, 1, 2], node, directory, loop)
        sockets.enter_context(clock._socket)
        return clock

    with closing(EventLoop()) as loop, ExitStack() as sockets:
        yield create_clock


def publish_times(clock, now_s, event_time_s):
    for _ in range(2):  # the first exchange may only collect mail
        clock.exchange(now_s * SECOND, event_time_s * SECOND, NEVER, [])


@pytest.fixture
def clocks(join_group):
    clocks = [join_group(node) for node in range(3)]
    for clock, event_time_s in zip(clocks, (500, 500, 10), strict=True):
        publish_times(clock, 0, event_time_s)
    return clocks


def test_restarted_member_causes_no_frame_in_the_past_of_a_running_one(
    run_config, join_group, clocks
):
    assert clocks[2].safe_time > 100 * SECOND
    node = EmulatedNode(run_config, 0, MemoryStore())
    sync = Synchronizer(run_config, node, join_group(0), Mock())
    sync._receive_greeting(sync._links[1], 0)
    sync.publish(0, 0)
    publish_times(clocks[2], 100, 200)  # c has used its safe time from before the restart
    sync.group.is_signalled = True
    sync.publish(0, 0)
    while not node.outbox:
        node.run_event(node.get_next_time())
    _, frame, _ = node.outbox[0]
    assert 100 * SECOND < frame.time + LATENCY < 101 * SECOND


def test_unposted_frame_of_a_dead_member_limits_the_safe_time(join_group, clocks):
    publish_times(clocks[0], 0, 20)  # a may now write a frame for 22 s to b, and die
    publish_times(join_group(0), 20, 500)
    publish_times(clocks[2], 10, 400)
    assert clocks[2].safe_time == 20 * SECOND + 2 * LATENCY
    publish_times(clocks[1], 0, 500)
    publish_times(clocks[2], 10, 400)
    assert clocks[2].safe_time > 400 * SECOND
