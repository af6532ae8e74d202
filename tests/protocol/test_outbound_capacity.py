"""The volume that can leave a node in time, on plans with and without cost tables."""

import pytest

from lighttime.plan.constants import NEVER, SECOND
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.interface import NeighborState, RouterContext
from lighttime.protocol.routing.outbound_capacity import OutboundCapacity
from tests.support.scenarios import make_run_config


def measure_volumes(idle_node_count, expiries):
    """From "b", the cheapest route to "c" arrives after 100 s, and the earliest after 10 s."""
    contacts = [("b", "c", 100, 999), *((*pair, 0, 999) for pair in ("ab", "bd", "de", "ec"))]
    nodes = [*"abcde", *(f"idle{index}" for index in range(idle_node_count))]
    run_config = make_run_config(contacts, nodes=nodes)
    plan, tables = run_config.plan, run_config.routing_tables
    assert ("targets" in tables) == (idle_node_count > 0)
    router = BalancedRouter(
        RouterContext(plan, run_config.settings, tables, 0, {1: NeighborState()})
    )
    capacity = OutboundCapacity(router, 2)
    capacity.load_windows(0, NEVER)
    return [capacity.measure_volume(expiry * SECOND) for expiry in expiries]


@pytest.mark.parametrize(("expiry", "has_volume"), [(5, False), (50, True)])
def test_volume_uses_the_earliest_route_if_the_cheapest_is_late(expiry, has_volume):
    volumes = measure_volumes(40, [expiry])
    assert volumes == measure_volumes(0, [expiry])
    assert (volumes[0] > 0) == has_volume


@pytest.mark.parametrize(("now", "end", "horizon"), [(0, 9999, 640), (105, 9999, 750), (0, 640, 0)])
def test_horizon_is_the_start_of_the_65th_window_of_all_links(now, end, horizon):
    contacts = [("a", "bc"[index % 2], 10 * index, 10 * index + 5) for index in range(100)]
    run_config = make_run_config([*contacts, ("b", "c", 0, 9999)], nodes=[*"abc"])
    plan, tables = run_config.plan, run_config.routing_tables
    router = BalancedRouter(RouterContext(plan, run_config.settings, tables, 0, {}))
    capacity = OutboundCapacity(router, 2)
    capacity.load_windows(now * SECOND, end * SECOND)
    assert capacity.horizon == (horizon * SECOND or NEVER)
    assert capacity.find_horizon(now * SECOND, end * SECOND) == capacity.horizon
