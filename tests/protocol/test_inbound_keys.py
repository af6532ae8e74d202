from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import SECOND
from lighttime.protocol.routing.outages import Outage
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def test_router_caches_inbound_keys_only_while_their_receiver_has_an_outage():
    contacts = [
        contact for peer in "bcd" for contact in make_bidirectional_contacts("a", peer, 0, 100)
    ]
    simulation = Simulation(make_run_config(contacts, [make_flow("a", "b")]))
    router = simulation.nodes[0].agent.forwarder.router
    router.outages.add_outage(0, Outage(0, 1, 0, 10 * SECOND))
    first_keys = [router.get_inbound_keys(receiver) for receiver in (1, 2, 3)]
    assert router.get_inbound_keys(1) is first_keys[0]
    assert router.get_inbound_keys(2) is not first_keys[1]
    assert router.get_inbound_keys(2) == first_keys[1]
