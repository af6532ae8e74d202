"""ION's route search. The counts in the docstrings are those of ION 4.2.0."""

from itertools import permutations
from random import Random

import pytest

from lighttime.plan.constants import EXPEDITED
from lighttime.tuner.export.next_hops import find_static_routes
from lighttime.tuner.export.start_script import parse_flow_rows
from lighttime.tuner.output.text import list_verdicts
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

BACKLOG = [make_flow("a", "e", size=10_000, count=60, start=1, interval=0.05)]


def list_relay_contacts(relay, offset, has_short_downlink=True):
    contacts = make_bidirectional_contacts("a", relay, offset, offset + 20, 4e5, 1)
    contacts += (
        make_bidirectional_contacts(relay, "e", offset + 30, offset + 40, 1e5, 1)
        * has_short_downlink
    )
    return contacts + make_bidirectional_contacts(relay, "e", offset + 50, 110, 2e5, 1)


def test_node_with_one_next_hop_has_a_static_route(tune, tmp_path):
    """Without it, ION delivers only the 11 of 60 that fit the first downlink."""
    scenario = make_scenario(list_relay_contacts("r", 0), BACKLOG, nodes="are")
    assert tune(scenario, target="ion").get_exit_status() == 0
    for directory in "ion", "ion/links":
        assert "a rtovrd 0 3 0 2\n" in (tmp_path / directory / "node1/node1.rc").read_text()


@pytest.mark.parametrize("has_short_downlink", [True, False])
def test_short_downlinks_that_hide_later_ones_fail(tune, has_short_downlink):
    """With them, ION delivers 22 of 60."""
    contacts = list_relay_contacts("r", 0, has_short_downlink)
    contacts += list_relay_contacts("q", 5, has_short_downlink)
    result = tune(make_scenario(contacts, BACKLOG), target="ion")
    assert result.get_exit_status() == 3 * has_short_downlink
    text = "ION's route search at a loses or delays 38 bundles"
    assert (text in list_verdicts(result)[0]) == has_short_downlink


def test_slow_direct_link_that_hides_a_faster_relay_fails(tune):
    """ION takes the first usable route in order of the arrival of an empty bundle."""
    contacts = [
        *make_bidirectional_contacts("a", "e", 0, 400, 8000, 1),
        *make_bidirectional_contacts("a", "r", 0, 400, 8e5, 1),
    ]
    contacts += make_bidirectional_contacts("r", "e", 0, 400, 8e5, 1)
    flows = [make_flow("a", "e", size=10_000, count=20, start=2, deadline=100)]
    result = tune(make_scenario(contacts, flows), target="ion")
    assert (result.get_exit_status(), result.validation.has_passed) == (3, True)
    assert "ION's route search at a" in list_verdicts(result)[0]


def test_slow_direct_link_beside_two_relay_passes_is_accepted(tune):
    """ION 4.2.0 delivers 30 of 30 with `refresh_routes.sh`, and 13 without it."""
    contacts = make_bidirectional_contacts("a", "e", 0, 75, 20_000)
    for start in 0, 30:
        contacts += make_bidirectional_contacts("a", "relay", start, start + 20)
        contacts += make_bidirectional_contacts("relay", "e", start + 25, start + 45)
    flow = make_flow("a", "e", size=50_000, count=30, start=2, interval=1.4)
    assert tune(make_scenario(contacts, [flow]), target="ion").get_exit_status() == 0


def test_static_routes_are_those_with_one_next_hop_on_any_simple_path():
    random, names = Random(0), "abcde"
    for _ in range(100):
        hops = set(random.sample([*permutations(range(5), 2)], 7))
        contacts = [(names[node], names[peer], 0, 10) for node, peer in sorted(hops)]
        plan = make_scenario(contacts, [make_flow("a", "e")], nodes=names).plan
        next_hops = {node: set() for node in range(4)}
        for length in range(1, 5):
            for path in permutations(range(4), length):
                if set(zip(path, (*path[1:], 4), strict=True)) <= hops:
                    next_hops[path[0]].add((*path, 4)[1])
        assert find_static_routes(plan) == {
            (node, 4): peers.pop() for node, peers in next_hops.items() if len(peers) == 1
        }


@pytest.mark.parametrize("has_short_pass", [True, False])
def test_flow_with_static_routes_fails_behind_a_routed_flow(tune, has_short_pass):
    """With the short pass, `science` fills m->e at 84 s, and ION loses all of `status`."""
    rows = [("a", "r", 0, 20, 4e5), ("r", "m", 30, 60, 4e5), ("m", "e", 0, 120, 1e5)]
    rows += [("a", "q", 70, 90, 4e5), ("q", "m", 70, 95, 4e5)]
    rows += [("r", "m", 22, 26, 1e5)] * has_short_pass
    flows = [
        make_flow("a", "e", name="science", size=10_000, count=40, start=2, interval=0.05),
        make_flow("m", "e", name="status", size=1000, count=3, start=84, interval=2, lifetime=10),
    ]
    contacts = [contact for row in rows for contact in make_bidirectional_contacts(*row, 1)]
    result = tune(make_scenario(contacts, flows), target="ion")
    assert result.get_exit_status() == 3 * has_short_pass
    assert ("loses or delays 3 bundles of status" in list_verdicts(result)[0]) == has_short_pass


@pytest.mark.parametrize(("last_rate", "count", "status"), [(20, 20, 3), (20, 17, 3), (200, 20, 0)])
def test_queue_that_ends_with_the_next_hops_last_pass_fails(tune, last_rate, count, status):
    """ION fills r->q up to the end of q->e. At 20 kbit/s, it loses 1 or 2 in some runs."""
    rows = [
        ("a", "r", 19, 25, 20, 1), ("a", "r", 25, 65, 200, 1), ("a", "r", 90, 115, 400, 1),
        ("r", "q", 14, 29, 400, 0), ("r", "q", 32, 57, 20, 0), ("r", "q", 82, 122, last_rate, 0),
        ("q", "e", 14, 54, 100, 1), ("q", "e", 54, 79, 400, 1), ("q", "e", 79, 119, 200, 1),
        ("r", "e", 6, 46, 100, 3), ("r", "e", 49, 74, 20, 3), ("r", "e", 84, 90, 200, 3),
        ("r", "e", 90, 105, 400, 3), ("r", "e", 105, 111, 200, 3),
    ]  # fmt: skip
    contacts = [
        item
        for *row, rate, delay in rows
        for item in make_bidirectional_contacts(*row, 1000 * rate, delay)
    ]
    flows = [
        make_flow("a", "e", name="f0", size=8000, count=count, start=12, interval=0.4),
        make_flow(
            "a", "e", name="f1", size=40_000, count=5, start=15, interval=0.4, priority=EXPEDITED
        ),
    ]
    scenario = make_scenario(contacts, flows, settings=["max_bundle_size=8 kB"])
    result = tune(scenario, target="ion", fixed_keys=["max_bundle_size"])
    assert (result.get_exit_status(), result.validation.has_passed) == (status, True)
    assert ("the plan has no margin" in list_verdicts(result)[0]) == bool(status)


def test_row_lifetimes_that_exclude_a_slow_route_are_exported(tune, tmp_path):
    """With 115 s for all, ION takes the direct link, and the first rows take 32 to 98 s."""
    contacts = [
        *make_bidirectional_contacts("a", "e", 0, 120, 8000, 1),
        *make_bidirectional_contacts("a", "r", 0, 120, 8e5, 1),
    ]
    contacts += make_bidirectional_contacts("r", "e", 0, 120, 8e5, 1)
    rows = [(2, 30_000, 20), (3, 30_000, 20), (4, 30_000, 19.5), (5, 1000, 115)]
    result = tune(make_scenario(contacts, [make_flow("a", "e", submissions=rows)]), target="ion")
    assert result.get_exit_status() == 0
    [flow] = parse_flow_rows((tmp_path / "ion/flows.csv").read_text())
    assert (tmp_path / "ion" / flow["lifetimes_file"]).read_text() == "20\n20\n20\n115\n"
