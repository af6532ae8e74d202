"""Bundles that need no bookings follow the same restrictions as those that do."""

import pytest

from lighttime.plan.constants import EXPEDITED, SECOND
from tests.protocol.test_routers import ALGORITHMS, FAST, SLOW, TWO_PATHS, RouterHarness

LIGHT_BUNDLE = {"size": 100, "charge": 356}


def test_light_bundle_avoids_a_neighbor_whose_class_is_full():
    harness = RouterHarness("balanced")
    harness.neighbors[FAST].full_classes.add(7)
    assert harness.route_bundles(traffic_class=8, **LIGHT_BUNDLE).next_hop == FAST
    assert harness.route_bundles(traffic_class=7, **LIGHT_BUNDLE).next_hop == SLOW


def test_light_bundle_avoids_a_silent_neighbor():
    harness = RouterHarness("balanced")
    assert harness.route_bundles(**LIGHT_BUNDLE).next_hop == FAST
    harness.neighbors[FAST].unavailable_until = 100 * SECOND
    assert harness.route_bundles(**LIGHT_BUNDLE).next_hop == SLOW


def test_light_bundle_avoids_its_previous_hop():
    harness = RouterHarness("balanced")
    assert harness.route_bundles(**LIGHT_BUNDLE).next_hop == FAST
    assert harness.route_bundles(previous_hop=FAST, **LIGHT_BUNDLE).next_hop == SLOW


@pytest.mark.parametrize("fields", [LIGHT_BUNDLE, {}], ids=["light", "booked"])
@pytest.mark.parametrize("algorithm", ALGORITHMS)
def test_loop_damping_holds_bulk_but_not_expedited_bundles(algorithm, fields):
    harness = RouterHarness(algorithm, TWO_PATHS[::2])
    fields = fields | {"now": SECOND, "previous_hop": FAST, "depth": 8}
    assert harness.route_bundles(**fields).next_hop == -1
    assert harness.route_bundles(priority=EXPEDITED, **fields).next_hop == FAST
