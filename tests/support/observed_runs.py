"""A scenario whose nodes hold bundles in every state, and what its ledgers say of them."""

from collections import Counter

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)


def make_busy_scenario(
    names=("rover", "relay", "earth", "lander"), flow="alarm", end=100_000, **options
):
    """The lander is full and rarely in contact, and `flow` cannot always meet its deadline."""
    rover, relay, earth, lander = names
    contacts = make_bidirectional_contacts(rover, relay, 0, end, 1e5, 1)
    for start in range(600, end, 1500):
        contacts += make_bidirectional_contacts(relay, earth, start, start + 500, 1e5, 40, 0.01)
        contacts += make_bidirectional_contacts(lander, relay, 3 * start, 3 * start + 100, 1e5, 1)
    listed = [(time, 300 + time % 700) for time in range(3, min(end, 30_000), 17)]
    flows = [
        make_flow(
            rover, earth, name=flow, count=999, interval=47, priority=EXPEDITED, deadline=400
        ),
        make_flow(rover, earth, count=999, size=20_000, interval=31, priority=BULK, lifetime=900),
        make_flow(lander, earth, count=9999, size=2000, interval=7),
        make_flow(lander, earth, count=999, size=3000, interval=53, retry=True, priority=BULK),
        make_flow(earth, rover, submissions=listed),
    ]
    options = {
        "crashes": [(lander, 2500, 700)],
        "faults": [make_fault(relay, earth, 2200, 2500)],
    } | options
    storage = {lander: 300_000, relay: 1_000_000}
    return make_scenario(
        [c for c in contacts if c[3] <= end], flows, storage=storage, end=end, **options
    )


def sum_held_sizes(plan, held_rows):
    """Return the payload bytes by priority and state of (stream, count, length, state) tuples."""
    sizes = Counter()
    for stream, count, length, state in held_rows:
        if stream >> schema.STREAM_KIND_SHIFT == schema.FLOW_STREAM:
            sizes[plan.flows[stream].priority, state] += count * length
    return sizes
