from random import Random
from unittest.mock import Mock

import numpy as np
import pytest

from lighttime.emulator.context import CoordinatorContext
from lighttime.emulator.sync.host_exchange import HostExchange
from lighttime.emulator.sync.lookahead import (
    MAX_RUN_AHEAD,
    build_contact_graph,
    compute_safe_times,
    raise_safe_times,
)
from lighttime.emulator.sync.node_clock import Sleeper
from lighttime.emulator.sync.rounds import Round, Rounds
from lighttime.emulator.sync.scheduler import create_dispatch_state
from lighttime.emulator.sync.table import GENERATION, SyncTable
from lighttime.plan.constants import NEVER, SECOND
from lighttime.transport.event_loop import EventLoop
from tests.support.scenarios import make_bidirectional_contacts, make_run_config


def find_earliest_frames(run_config, event_times):
    """Apply every contact until no time changes."""
    plan, contacts = run_config.plan, run_config.actual
    frame_times = np.full(len(event_times), NEVER)
    for _ in plan.nodes:
        times = np.minimum(event_times, frame_times)[plan.link_source[contacts.link]]
        arrivals = np.maximum(times, contacts.start) + contacts.delay + SECOND
        arrivals[times > contacts.end] = NEVER
        np.minimum.at(frame_times, plan.link_destination[contacts.link], arrivals)
    return frame_times


def make_random_run_config(random):
    contacts = []
    for source, destination in sorted({tuple(random.sample("abcdefghijkl", 2)) for _ in range(30)}):
        bounds = sorted(random.sample(range(5000), 40))
        for start, end in zip(bounds[::2], bounds[1::2], strict=True):
            contacts.append((source, destination, start, end, 1e6, random.choice([0, 3, 200])))
    return make_run_config(sorted(contacts))


@pytest.mark.parametrize("seed", range(3))
def test_safe_times_are_the_earliest_arrivals_up_to_a_common_limit(seed):
    random = Random(seed)
    run_config = make_random_run_config(random)
    graph = build_contact_graph(run_config, np.ones(len(run_config.plan.nodes), bool))
    for base in [*range(0, 4000, 37), 2000, 10, 3900]:  # a restart moves the times back
        offsets = [random.choice([0, 1, 5, 100, 900]) for _ in run_config.plan.nodes]
        event_times = (base + np.array(offsets)) * SECOND
        earliest = compute_safe_times(graph, event_times)
        limit = graph.safe_times.max()
        assert earliest == event_times.min() < graph.safe_times.min()
        assert limit <= earliest + MAX_RUN_AHEAD + SECOND
        expected = find_earliest_frames(run_config, event_times)
        assert graph.safe_times.tolist() == np.minimum(expected, limit).tolist()
        assert limit >= min(expected.max(), earliest + 300 * SECOND)
    compute_safe_times(graph, np.full(len(event_times), run_config.plan.end + 1))
    assert set(graph.safe_times) == {NEVER}


@pytest.mark.parametrize("seed", range(3))
def test_raised_safe_times_equal_those_of_a_full_search(seed):
    random = Random(seed)
    run_config = make_random_run_config(random)
    node_count = len(run_config.plan.nodes)
    graph, expected = (build_contact_graph(run_config, np.ones(node_count, bool)) for _ in "ab")
    event_times = np.zeros(node_count, np.int64)
    raised_count = 0
    while event_times.min() <= run_config.plan.end:
        event_times[event_times.argmin()] += random.choice([1, 2, 5, 100]) * SECOND
        node = random.randrange(node_count)
        if random.random() < 0.3:  # a frame
            event_times[node] = min(event_times[node], graph.safe_times[node] + SECOND)
        elif random.random() < 0.01:  # a restart
            event_times[node] = max(0, event_times.min() - 10 * SECOND)
        if raise_safe_times(graph, event_times):
            raised_count += 1
        else:
            compute_safe_times(graph, event_times)
        compute_safe_times(expected, event_times)
        assert graph.safe_times.tolist() == expected.safe_times.tolist()
        assert graph.bounds.tolist() == expected.bounds.tolist()
    assert raised_count > 1000


def test_round_counts_a_frame_in_flight_between_two_other_hosts(tmp_path):
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 1)
        + make_bidirectional_contacts("b", "c", 0, 1000, 1e6, 1)
    )
    schedule = create_dispatch_state(SyncTable(tmp_path, 3), [0])
    schedule.reported_bounds[0] = 900 * SECOND
    rounds = Rounds(run_config, schedule, {1: np.array([1]), 2: np.array([2])})

    def encode_value(value):
        return np.int64(value).tobytes()

    def complete_round(*post):
        number = rounds.start_round(len(post)).number
        rounds.receive_round(1, Round(number, 0, encode_value(500 * SECOND)))
        rounds.apply_round()
        assert not rounds.can_start_round()
        rounds.receive_round(2, Round(number, 0, *map(encode_value, (400 * SECOND, *post))))
        rounds.apply_round()
        return (schedule.reported_bounds[1:] / SECOND).tolist()

    assert complete_round(1, 10 * SECOND) == [10, 12]
    assert complete_round() == [402, 400]
    assert rounds.start_round(0) is None


def test_new_coordinator_sends_no_round_until_its_nodes_have_reported(tmp_path_factory):
    directory = tmp_path_factory.mktemp("host")
    table, loop, open_mesh = SyncTable(directory, 2), EventLoop(), Mock()
    table.header[GENERATION] = 4
    run_config = make_run_config(make_bidirectional_contacts("a", "b", 0, 1000))
    context = CoordinatorContext(
        run_config, 0, [0, 1], table, memoryview(b""), open_mesh, lambda: False
    )
    schedule = create_dispatch_state(table, [0])
    sleeper = Sleeper(table, table.coordinator, loop)
    exchange = HostExchange(context, schedule, loop, sleeper, None)
    table.header[GENERATION] = 5  # the coordinator begins its generation once the socket exists
    for generation in (4, 5):
        schedule.generations[0] = generation
        exchange.send_output(False, np.zeros(2, np.int64))
        assert open_mesh.called == (generation == 5)
