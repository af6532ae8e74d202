import random
from collections import Counter
from dataclasses import replace
from pathlib import Path

import pytest

from lighttime.cluster.launch.preflight import ResourceModel
from lighttime.cluster.launch.provisioning import create_layout
from lighttime.cluster.local.resources import Machine
from lighttime.cluster.placement.groups import choose_groups
from lighttime.cluster.placement.layout import HostEntry, Layout, relocate_nodes
from lighttime.cluster.placement.mirrors import place_mirrored_nodes
from lighttime.cluster.placement.nodes import place_nodes
from lighttime.cluster.remote.hosts_file import HostsFile
from lighttime.emulator.load_forecast import LoadForecast, compute_link_coupling, is_among_busiest
from lighttime.plan.constants import SECOND, UNLIMITED
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def forecast_load(contacts, flows=()):
    return LoadForecast(make_run_config(contacts, flows))


def place_singletons(forecast, host_weights):
    return place_nodes(forecast, [[node] for node in range(len(forecast.graph))], host_weights)


def make_ring_config(node_count):
    """Each node of an always-connected ring sends to the next for a day."""
    pairs = [(f"n{index}", f"n{(index + 1) % node_count}") for index in range(node_count)]
    contacts = [
        contact
        for pair in pairs
        for contact in make_bidirectional_contacts(*pair, 0, 90_000, 1e9, 0.01)
    ]
    options = {"count": 8640, "size": 100, "interval": 10}
    return make_run_config(contacts, [make_flow(*pair, **options) for pair in pairs])


def create_ring_layout(machines, weight=None, **options):
    run_config = replace(make_ring_config(400), **options)
    hosts = [HostEntry("127.0.0.1", index + 1, weight=weight) for index in range(len(machines))]
    model = ResourceModel(run_config.plan, run_config.payload_mode)
    return create_layout(run_config, model, HostsFile(hosts, Path(), mirror=True), machines)


def make_machine(core_speed=1.0, memory_bytes=UNLIMITED, disk_bytes=UNLIMITED):
    return Machine(4, UNLIMITED, UNLIMITED, memory_bytes, disk_bytes, core_speed)


def test_nodes_take_only_the_first_host_that_they_fit():
    small_machines = [make_machine(disk_bytes=1), make_machine(memory_bytes=1)]
    layout = create_ring_layout([*small_machines, make_machine(), make_machine(core_speed=2)])
    assert ([host.port for host in layout.hosts], set(layout.node_hosts)) == ([1, 2, 3, 4], {2})


@pytest.mark.parametrize(("memory_bytes", "weight"), [(3_000_000_000, None), (UNLIMITED, 1)])
def test_run_is_spread_if_it_fits_no_host_or_a_weight_is_stated(memory_bytes, weight):
    layout = create_ring_layout([make_machine(memory_bytes=memory_bytes)] * 4, weight)
    assert set(layout.node_hosts) == {0, 1, 2, 3}


def test_paced_run_on_one_host_is_mirrored_on_the_others():
    layout = create_ring_layout([make_machine()] * 3, speed=60)
    assert (set(layout.node_hosts), set(layout.mirror_hosts)) == ({0}, {1, 2})


def test_coupled_pairs_stay_whole_if_that_is_acceptable():
    contacts = [
        c for pair in ("ab", "cd") for c in make_bidirectional_contacts(*pair, 0, 90_000, 1e6, 0.01)
    ]
    forecast = forecast_load(contacts, [make_flow("c", "d", count=1000, interval=60)])
    assert choose_groups(forecast, [4, 4], lambda _: True) == [[0, 1], [2, 3]]
    assert len(choose_groups(forecast, [4, 4], lambda _: False)) == 4


def test_the_pair_with_the_most_traffic_gets_the_fastest_host():
    contacts = [
        contact
        for pair in ("ab", "cd")
        for contact in make_bidirectional_contacts(*pair, 0, 90_000)
    ]
    forecast = forecast_load(contacts, [make_flow("c", "d", count=1000, interval=60)])
    assert place_nodes(forecast, [[0, 1], [2, 3]], [1, 3]) == [0, 0, 1, 1]
    assert place_nodes(forecast, [[0, 1], [2, 3]], [3, 1]) == [1, 1, 0, 0]


def test_the_long_delay_link_of_a_ring_is_cut():
    hops = [("a", "b", 600), ("b", "c", 0.01), ("c", "d", 600), ("d", "a", 0.01)]
    contacts = [
        c for *pair, delay in hops for c in make_bidirectional_contacts(*pair, 0, 1000, 1e6, delay)
    ]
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
        contacts += make_bidirectional_contacts(asset, relay, start, start + 90, 1e6, 0.02)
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
    moved = relocate_nodes(layout, [c, b], [[], [1], [0], [0]], [[1], [], [1], []])
    assert [moved.get_host_name(host) for host in moved.node_hosts] == list("bbcc")
    assert [moved.get_host_name(host) for host in moved.mirror_hosts] == list("ccbb")
    assert moved.previous_mirror_hosts == [[1], [], [], []]
    assert moved.epoch == 1


@pytest.mark.parametrize(("host_count", "reserved_count"), [(2, 0), (3, 0), (4, 1), (8, 2)])
def test_spare_hosts_mirror_only_the_host_of_a_heavy_group(host_count, reserved_count):
    forecast = forecast_load([(f"n{index}", f"n{index + 1}", 0, 100) for index in range(9)])
    groups = [[0, 1, 2, 3, 4], *([node] for node in range(5, 10))]
    hosts, mirrors = place_mirrored_nodes(forecast, groups, [1] * host_count)
    assert all(host != mirror for host, mirror in zip(hosts, mirrors, strict=True))
    assert (hosts[0] in mirrors) == (host_count == 2)
    assert len(set(mirrors[:5]) - set(hosts) - set(mirrors[5:])) == reserved_count


def test_a_relay_is_busier_than_its_sources_and_ties_are_excluded():
    contacts = [row for name in "abc" for row in make_bidirectional_contacts(name, "relay", 0, 999)]
    flows = [make_flow(name, "c", count=10, interval=10) for name in "ab"]
    run_config = make_run_config(contacts, flows)
    nodes = list(enumerate(run_config.plan.nodes))
    names = [node.name for index, node in nodes if is_among_busiest(run_config, index, 3)]
    assert sorted(names) == ["c", "relay"]
