from lighttime.ledger import schema
from lighttime.plan.constants import NEVER, SECOND
from lighttime.protocol.forwarding.class_forwarder import ClassForwarder
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def test_lost_block_takes_a_route_that_appears_after_its_contact_has_ended(monkeypatch):
    def estimate_late_route(forwarder, bundle_range, estimate_route=ClassForwarder.estimate_route):
        next_hop, arrival = estimate_route(forwarder, bundle_range)
        return next_hop, NEVER if forwarder.context.now < 1000 * SECOND else arrival

    monkeypatch.setattr(ClassForwarder, "estimate_route", estimate_late_route)
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 300),
        *make_bidirectional_contacts("a", "b", 90_000, 91_000),
        *make_bidirectional_contacts("a", "relay", 3000, 3300),
        *make_bidirectional_contacts("relay", "b", 0, 91_000),
    ]
    flows = [make_flow("a", "b", start=280, lifetime=5000)]
    run = RecordedRun(make_run_config(contacts, flows, faults=[make_fault("a", "b", 0, 300)]))
    assert run.sum_field(schema.DELIVER) == 1
