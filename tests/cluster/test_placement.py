import random
from collections import Counter

import pytest

from lighttime.cluster.placement.groups import choose_groups
from lighttime.cluster.placement.layout import HostEntry, Layout, relocate_nodes
from lighttime.cluster.placement.load import LoadForecast, compute_link_coupling
from lighttime.cluster.placement.mirrors import place_mirrored_nodes
from lighttime.cluster.placement.nodes import place_nodes
from lighttime.plan.constants import SECOND
from tests.support.scenarios import both_ways, make_flow, make_run_config


def forecast_load(contacts, flows=()):
    return LoadForecast(make_run_config(contacts, flows))


def place_singletons(forecast, host_weights):
    return place_nodes(forecast, [[node] for node in range(len(forecast.graph))], host_weights)


def forecast_ring(node_count, size, interval):
    """Each node of an always-connected ring sends to the next for a day."""
    pairs = [(f"n{index}", f"n{(index + 1) % node_count}") for index in range(node_count)]
    contacts = [contact for pair in pairs for contact in both_ways(*pair, 0, 90_000, 1e9, 0.01)]
    options = {"count": 86_400 // interval, "size": size, "interval": interval}
    return forecast_load(contacts, [make_flow(*pair, **options) for pair in pairs])


@pytest.mark.parametrize(
    ("node_count", "size", "can_leave_empty", "expected_host_count"),
    [(400, 100, True, 4), (8, 1_000_000, True, 1), (8, 1_000_000, False, 4)],
)
def test_coupled_network_is_split_if_that_is_faster_or_required(
    node_count, size, can_leave_empty, expected_host_count
):
    forecast = forecast_ring(node_count, size, 10)
    groups, weights = choose_groups(forecast, [4] * 4, lambda _: can_leave_empty)
    assert len(set(place_nodes(forecast, groups, weights))) == expected_host_count


def test_the_pair_with_the_most_traffic_gets_the_fastest_host():
    contacts = [contact for pair in ("ab", "cd") for contact in both_ways(*pair, 0, 90_000)]
    forecast = forecast_load(contacts, [make_flow("c", "d", count=1000, interval=60)])
    assert place_nodes(forecast, [[0, 1], [2, 3]], [1, 3]) == [0, 0, 1, 1]
    assert place_nodes(forecast, [[0, 1], [2, 3]], [3, 1]) == [1, 1, 0, 0]


def test_the_long_delay_link_of_a_ring_is_cut():
    hops = [("a", "b", 600), ("b", "c", 0.01), ("c", "d", 600), ("d", "a", 0.01)]
    contacts = [c for *pair, delay in hops for c in both_ways(*pair, 0, 1000, 1e6, delay)]
    a, b, c, d = place_singletons(forecast_load(contacts), [1, 1])
    assert a == d != b == c


def test_a_group_stays_whole_although_it_exceeds_a_host_share():
    forecast = forecast_load([(f"n{index}", f"n{index + 1}", 0, 100) for index in range(7)])
    hosts = place_nodes(forecast, [[0, 1, 2, 3, 4], [5], [6], [7]], [1, 1, 1])
    assert len(set(hosts[:5])) == 1
    assert hosts[0] not in hosts[5:]


def test_regions_are_found_and_spread_by_host_weight():
    generator = random.Random(1)
    contacts = []
    for start in range(0, 300_000, 100):
        region = generator.randrange(8)
        relay_region = generator.randrange(8) if generator.random() < 0.1 else region
        asset = f"{region}-asset{generator.randrange(12)}"
        relay = f"{relay_region}-relay{generator.randrange(3)}"
        contacts += both_ways(asset, relay, start, start + 90, 1e6, 0.02)
    forecast = forecast_load(contacts)
    plan = forecast.plan
    hosts = place_singletons(forecast, [2, 1, 1])
    coupling = compute_link_coupling(plan, SECOND)
    links = zip(plan.link_source, plan.link_destination, strict=True)
    assert coupling[[hosts[s] != hosts[d] for s, d in links]].sum() < 0.1 * coupling.sum()
    for host, expected_count in enumerate([60, 30, 30]):
        assert Counter(hosts)[host] <= 1.2 * expected_count


def test_relocation_moves_only_lost_nodes_and_remembers_their_mirrors():
    a, b, c = (HostEntry("127.0.0.1", port, name) for port, name in enumerate("abc", 1))
    layout = Layout(
        "0" * 16, list("wxyz"), [0, 1, 2, 2], hosts=[a, b, c], mirror_hosts=[1, 0, 1, 0]
    )
    moved = relocate_nodes(layout, [c, b], has_stores=True)
    assert [moved.get_host_name(host) for host in moved.node_hosts] == list("bbcc")
    assert [moved.get_host_name(host) for host in moved.mirror_hosts] == list("ccbb")
    assert moved.previous_mirror_hosts == [[1], [], [], []]
    assert (moved.epoch, moved.has_stores) == (1, True)


@pytest.mark.parametrize(("host_count", "reserved_count"), [(2, 0), (3, 0), (4, 1), (8, 2)])
def test_spare_hosts_mirror_only_the_host_of_a_heavy_group(host_count, reserved_count):
    forecast = forecast_load([(f"n{index}", f"n{index + 1}", 0, 100) for index in range(9)])
    groups = [[0, 1, 2, 3, 4], *([node] for node in range(5, 10))]
    hosts, mirrors = place_mirrored_nodes(forecast, groups, [1] * host_count)
    assert all(host != mirror for host, mirror in zip(hosts, mirrors, strict=True))
    assert (hosts[0] in mirrors) == (host_count == 2)
    assert len(set(mirrors[:5]) - set(hosts) - set(mirrors[5:])) == reserved_count
