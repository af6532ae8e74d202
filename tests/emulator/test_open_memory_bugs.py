"""Open bugs in the private memory of a node."""

import pytest

from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import DAY, SECOND
from tests.support.open_bugs import require_setup
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-idle-neighbors-are-kept.md"
)
def test_node_releases_the_components_of_neighbors_without_further_contacts():
    names = [f"terminal{index}" for index in range(40)]
    contacts = [
        contact
        for index, name in enumerate(names)
        for contact in make_bidirectional_contacts("hub", name, 100 * index, 100 * index + 60)
    ]
    flows = [make_flow(name, "hub") for name in names]
    simulation = Simulation(make_run_config(contacts, flows, end=7 * DAY // SECOND))
    simulation.run_until(6 * DAY)
    hub = simulation.nodes[0].agent
    require_setup(hub.delivery.delivered_count == len(names), "the hub has met all terminals")
    neighbor_count = len(hub.neighbors)
    assert neighbor_count <= len(names) // 2
