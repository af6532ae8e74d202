import random
from collections import Counter

import pytest

from lighttime.cluster.placement.layout import HostEntry, Layout, relocate_nodes
from lighttime.cluster.placement.mirrors import place_mirrored_nodes
from lighttime.cluster.placement.nodes import compute_link_coupling, place_nodes
from lighttime.plan.constants import SECOND
from tests.support.scenarios import both_ways, make_scenario


def place_singletons(plan, host_weights):
    return place_nodes(plan, [[node] for node in range(len(plan.nodes))], SECOND, host_weights)


def test_the_long_delay_link_of_a_ring_is_cut():
    hops = [("a", "b", 600), ("b", "c", 0.01), ("c", "d", 600), ("d", "a", 0.01)]
    contacts = [c for *pair, delay in hops for c in both_ways(*pair, 0, 1000, 1e6, delay)]
    a, b, c, d = place_singletons(make_scenario(contacts).plan, [1, 1])
    assert a == d != b == c


def test_a_group_stays_whole_although_it_exceeds_a_host_share():
    plan = make_scenario([(f"n{index}", f"n{index + 1}", 0, 100) for index in range(7)]).plan
    hosts = place_nodes(plan, [[0, 1, 2, 3, 4], [5], [6], [7]], SECOND, [1, 1, 1])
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
    plan = make_scenario(contacts).plan
    hosts = place_singletons(plan, [2, 1, 1])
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
    plan = make_scenario([(f"n{index}", f"n{index + 1}", 0, 100) for index in range(9)]).plan
    groups = [[0, 1, 2, 3, 4], *([node] for node in range(5, 10))]
    hosts, mirrors = place_mirrored_nodes(plan, groups, SECOND, [1] * host_count)
    assert all(host != mirror for host, mirror in zip(hosts, mirrors, strict=True))
    assert (hosts[0] in mirrors) == (host_count == 2)
    assert len(set(mirrors[:5]) - set(hosts) - set(mirrors[5:])) == reserved_count
