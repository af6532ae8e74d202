"""Backlogs that exceed what a source may book at two small relays."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow


@pytest.mark.parametrize(("start", "interval"), [(700, 0.01), (3000, 30), (700, 30)])
@pytest.mark.parametrize("loss", [0, 1e-6])
def test_second_relay_is_filled_if_the_first_is_full(start, interval, loss):
    """The relays "b" and "c" can store 5 and 38 submissions."""
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 600, 64_000, 1, loss),
        *make_bidirectional_contacts("a", "b", 3000, 3600, 64_000, 1),
        *make_bidirectional_contacts("a", "c", 0, 150, 64_000, 1),
        *make_bidirectional_contacts("a", "c", start, start + 600, 64_000, 1),
        *make_bidirectional_contacts("b", "e", 4000, 4600, 256_000, 1),
        *make_bidirectional_contacts("c", "e", 6000, 6600, 256_000, 1),
    ]
    flows = [make_flow("a", "e", count=100, size=50_000, interval=interval)]
    run = replay_audited(contacts, flows, storage={"b": 300_000, "c": 2_000_000})
    assert run.sum_field(schema.DELIVER) >= 40


def test_partial_blocks_of_a_lossy_source_leave_a_relay_to_another_source():
    hops = [("a", "b", 4346, 240, 0), ("a", "c", 0, 600, 0.001)]
    hops += [("s", "b", 0, 600, 0.02), ("s", "c", 4837, 1, 0.001)]
    contacts = []
    for source, relay, offset, delay, loss in hops:
        for start in range(offset, 21_600, 7200):
            return_start = start + (700 if source == "s" else 0)
            contacts.append((source, relay, start, start + 600, 64_000, delay, loss))
            contacts.append((relay, source, return_start, return_start + 600, 8000, delay))
    for relay, starts in (("b", (13_500, 20_700, 27_900)), ("c", (13_500, 27_900))):
        for start in starts:
            contacts += make_bidirectional_contacts(relay, "e", start, start + 600, 256_000, 60)
    urgent = {"priority": EXPEDITED, "lifetime": 21_600}
    flows = [
        make_flow("a", "e", count=20, size=200_000, interval=0.01),
        make_flow("a", "e", count=40, size=100_000, interval=0.01, **urgent),
        make_flow("a", "e", count=20, size=200_000, interval=0.01, priority=BULK),
        make_flow("s", "e", count=20, size=600_000, interval=0.01, priority=BULK, lifetime=21_600),
    ]
    run = replay_audited(contacts, flows, storage=dict.fromkeys("bc", 4_800_000))
    size = sum(record.count * record.size for record in run.select_records(schema.DELIVER))
    assert size >= 10_000_000


def test_quotas_of_one_overloaded_source_do_not_lower_delivery():
    """Without quotas, 45 submissions arrive."""
    hops = [  # nodes, starts, duration, rate, delay
        ("ab", range(2049, 16_000, 4000), 1500, 2133, 240),
        ("ar", (2439, 10_439), 200, 80_000, 1),
        ("rb", range(819, 12_000, 4000), 200, 104_000, 20),
    ]
    contacts = [
        contact
        for nodes, starts, duration, rate, delay in hops
        for start in starts
        for contact in make_bidirectional_contacts(*nodes, start, start + duration, rate, delay)
    ]
    flows = [make_flow("a", "b", count=156, size=50_000, interval=51.3)]
    run = replay_audited(contacts, flows, storage={"b": 200_000, "r": 2_000_000})
    assert run.sum_field(schema.DELIVER) >= 45
