"""Stores that are divided among traffic classes."""

from itertools import pairwise
from random import Random

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, DAY, EXPEDITED, NORMAL, SECOND
from lighttime.protocol.bp.header import Header, make_stream
from lighttime.protocol.custody.custodian import MAX_CACHED_HOLDING_COUNT
from lighttime.protocol.custody.division import share_fairly
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from verification.simulated_clients import store_submission


def run_to_full_delivery(run_config):
    run = RecordedRun(run_config)
    summary = audit_ledgers(run_config, run.ledgers)
    assert summary.violations == []
    assert summary.bundles.delivered == summary.bundles.offered
    assert not run.select_records(schema.QUEUE, reason=schema.QUEUED_EXCHANGE)
    return run


def make_virtual_config(contacts, flows, **options):
    return make_run_config(contacts, flows, payload_mode="virtual", **options)


@pytest.mark.parametrize("has_forecast", [True, False])
def test_opposing_backlogs_move_as_fast_as_with_a_static_split(has_forecast):
    """Half a store per period and direction takes 8 periods, and the path takes 2 more."""
    contacts = [
        contact
        for index, hop in enumerate(pairwise("arstb"))
        for start in range(100 + index % 2 * 500, 12_000, 1000)
        for contact in make_bidirectional_contacts(*hop, start, start + 400, 1e6, 0.1)
    ]
    backlog = {"count": 400, "size": 9744, "interval": 0.1, "priority": BULK}
    flows = [make_flow("a", "b", **backlog), make_flow("b", "a", **backlog)]
    run_config = make_virtual_config(contacts, flows, storage=dict.fromkeys("rst", 1_000_000))
    if not has_forecast:
        del run_config.routing_tables["transit_load"]
    run_to_full_delivery(run_config)


def test_blocked_class_does_not_borrow_the_storage_that_another_class_cycles_through():
    """The backlog for d fills the relay, and stays because `small` cannot forward it."""
    hops = [("a", "relay"), ("b", "relay"), ("relay", "small"), ("relay", "c")]
    contacts = [
        contact
        for index, hop in enumerate(hops)
        for start in range(100 + 200 * index, 5000, 1000)
        for contact in make_bidirectional_contacts(*hop, start, start + 100, 1e6, 0.1)
    ]
    contacts += make_bidirectional_contacts("small", "d", 6000, 6100)
    backlog = {"count": 200, "size": 9744, "interval": 0.01, "priority": BULK}
    flows = [make_flow("a", "d", **backlog), make_flow("b", "c", **backlog)]
    storage = {"relay": 1_000_000, "small": 100_000}
    run = RecordedRun(make_virtual_config(contacts, flows, storage=storage))
    stored = run.select_records(schema.STORE, node="relay")
    later = [record for record in stored if record.time > 1000 * SECOND]
    assert {record.stream for record in later} == {1}
    assert sum(record.count for record in later) >= 4 * 12


@pytest.mark.parametrize("priority", [BULK, NORMAL])
def test_backlog_leaves_storage_for_short_lived_data_from_a_later_neighbor(priority):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 100, 300),
        *make_bidirectional_contacts("b", "relay", 400, 450),
        *make_bidirectional_contacts("relay", "sink", 600, 20_000),
        *make_bidirectional_contacts("a", "relay", 1000, 20_000),
    ]
    flows = [
        make_flow("a", "sink", count=300, size=10_000, interval=0.1, priority=BULK),
        make_flow("b", "sink", count=30, size=10_000, lifetime=900, priority=priority),
    ]
    run_to_full_delivery(make_virtual_config(contacts, flows, storage={"relay": 1_000_000}))


@pytest.mark.parametrize("bulk_source", ["rover", "other"])
def test_unforecast_expedited_bundle_gets_the_storage_that_a_full_relay_frees(bulk_source):
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, 3000, 256_000),
        *make_bidirectional_contacts("other", "relay", 0, 3000, 256_000),
        *make_bidirectional_contacts("relay", "earth", 0, 3000, 64_000),
    ]
    flows = [
        make_flow(bulk_source, "earth", count=500, size=20_000, priority=BULK),
        make_flow("rover", "earth", size=400_000, start=400, lifetime=200, priority=EXPEDITED),
    ]
    run_config = make_virtual_config(
        contacts, flows, storage={"relay": 2_000_000}, settings=["routing.algorithm=sabr"]
    )
    del run_config.routing_tables["transit_load"]
    run = run_to_full_delivery(run_config)
    queued, *_ = run.select_records(schema.QUEUE, node="rover", stream=1)
    assert run.select_records(
        schema.ROUTE, node="rover", queue=queued.queue, peer=1, reason=schema.HELD_NEIGHBOR_FULL
    )


def test_credit_ends_on_a_long_link_once_the_relay_forwards_at_once():
    """One store per round trip would need 20,000 s."""
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 9000, 40_000, 500),
        *make_bidirectional_contacts("relay", "b", 2000, 9000, 1e7, 0.1),
    ]
    flows = [make_flow("a", "b", count=1000, size=20_000, interval=0.1)]
    run_to_full_delivery(make_virtual_config(contacts, flows, storage={"relay": 1_000_000}))


def test_report_about_a_bundle_that_expired_in_its_queue_precedes_the_next_bulk_block():
    flows = [
        make_flow("a", "b", size=200_000, priority=BULK),
        make_flow("a", "b", start=1, lifetime=11, priority=BULK, report_to="b"),
        make_flow("a", "b", start=2, size=200_000, priority=BULK),
    ]
    # The first block ends after the expiry, and before the periodic collection at 12.1 s.
    settings = ["routing.algorithm=cgr", "ltp.aggregation_time=0s"]
    for rate in range(134_000, 136_000, 250):
        run = RecordedRun(
            make_virtual_config(
                make_bidirectional_contacts("a", "b", 0, 200, rate), flows, settings=settings
            )
        )
        (expiry,) = run.select_records(schema.EXPIRE, node="a") or [None]
        if expiry is not None and expiry.time < 12.1 * SECOND:
            break
    else:
        pytest.fail("no rate makes the queue find the expired bundle")
    later = [
        sent for sent in run.select_records(schema.TRANSMIT, node="a") if sent.start >= expiry.time
    ]
    assert later[0].priority == EXPEDITED


@pytest.mark.parametrize("contact_start", [0, 90_000], ids=["unrouted", "queued"])
def test_waiting_fragments_stay_ranges(contact_start):
    contacts = make_bidirectional_contacts("a", "b", contact_start, contact_start + 50, 1e10)
    flows = [make_flow("a", "b", count=300, size=20_000_000, start=100, interval=8)]
    settings = ["max_bundle_size=1 MB"]
    simulation = Simulation(make_virtual_config(contacts, flows, end=100_000, settings=settings))
    simulation.run_until(80_000 * SECOND)
    holdings = simulation.nodes[0].agent.custodian.holdings.values()
    ranges = [bundle_range for holding in holdings for bundle_range in holding.ranges]
    assert sum(bundle_range.count for bundle_range in ranges) == 6000
    assert len(ranges) <= 60


@pytest.mark.parametrize("seed", range(50))
def test_shares_are_max_min_fair(seed):
    random = Random(seed)
    needs = {key: 10 ** random.randint(2, 6) for key in range(8)}
    total = random.randint(800, 1_000_000)
    shares = share_fairly(total, needs)
    assert sum(shares.values()) == min(total, sum(needs.values()))
    for key, need in needs.items():
        assert shares[key] == need or max(shares.values()) - 1 <= shares[key] < need


@pytest.mark.parametrize(("size", "delay"), [(9744, 600), (9744, 1), (49_744, 600)])
def test_full_sources_relay_opposing_backlogs(size, delay):
    """Each source fills its store before the first contact, and must relay for the other."""
    contacts = [
        link
        for hop in pairwise("abcd")
        for link in make_bidirectional_contacts(*hop, 1000, 20_000, 2e6, delay)
    ]
    backlog = {"count": 1_000_000 // (size + 256), "size": size, "priority": BULK}
    flows = [make_flow("b", "d", **backlog), make_flow("c", "a", **backlog)]
    run_config = make_virtual_config(contacts, flows, storage=dict.fromkeys("bc", 1_000_000))
    run = RecordedRun(run_config)
    summary = audit_ledgers(run_config, run.ledgers)
    assert summary.violations == []
    assert summary.bundles.delivered == summary.bundles.accepted >= 2 * (backlog["count"] - 3)
    assert not run.select_records(schema.QUEUE, reason=schema.QUEUED_EXCHANGE)


@pytest.mark.parametrize("own_flow", [{"size": 10_000, "count": 30}, {"size": 450_000}])
def test_transit_backlog_leaves_storage_for_later_submissions_of_the_relay(own_flow):
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 20_000),
        *make_bidirectional_contacts("relay", "b", 5000, 20_000),
    ]
    flows = [
        make_flow("a", "b", count=300, size=10_000, interval=0.1),
        make_flow("relay", "b", start=4000, **own_flow),
    ]
    run_to_full_delivery(make_virtual_config(contacts, flows, storage={"relay": 1_000_000}))


def test_overlapping_credits_and_new_classes_leave_storage_for_submissions_of_the_relay():
    """The router is `cgr`, because `balanced` would reserve paths for so few submissions."""
    senders, destinations = "abcd", "wxyz"
    contacts = [
        link for name in senders for link in make_bidirectional_contacts(name, "relay", 0, 8000)
    ]
    contacts += [
        link
        for name in destinations
        for link in make_bidirectional_contacts("relay", name, 5000, 8000)
    ]
    flows = [make_flow(name, "w", count=100, size=10_000) for name in senders]
    flows += [make_flow("a", name, size=10_000, start=2000) for name in destinations[1:]]
    flows.append(make_flow("relay", "w", count=20, size=10_000, start=4000))
    options = {"storage": {"relay": 1_000_000}, "settings": ["routing.algorithm=cgr"]}
    run_to_full_delivery(make_virtual_config(contacts, flows, **options))


def test_blocks_that_await_repair_cause_no_refusal_of_a_complete_one():
    """Lossy blocks reserve the whole relay, which forwards each bundle at once."""
    contacts = [
        *[("a", "relay", 0, 20_000, 1e6, 100, 0.02), ("relay", "a", 0, 20_000, 1e6, 100)],
        *make_bidirectional_contacts("relay", "b", 0, 20_000, 1e8, 0.01),
    ]
    flows = [make_flow("a", "b", count=60, size=60_000, interval=0.1)]
    run = run_to_full_delivery(make_virtual_config(contacts, flows, storage={"relay": 1_000_000}))
    assert run.select_records(schema.CANCEL, node="relay", reason=schema.CANCELLED_NO_STORAGE)
    assert not run.select_records(schema.DECLINE)


@pytest.mark.parametrize("size", [9744, 49_744])
def test_sources_full_of_client_bundles_relay_opposing_backlogs(size):
    """No forecast gives these classes a floor, so the reserve must admit them."""
    contacts = [
        link
        for hop in pairwise("abcd")
        for link in make_bidirectional_contacts(*hop, 100, 3000, 2e6, 20)
    ]
    run_config = make_run_config(contacts, storage=dict.fromkeys("bc", 1_000_000))

    def fill_sources(simulation):
        simulation.run_until(SECOND)
        for source, destination in ((1, 3), (2, 0)):
            node = simulation.nodes[source]
            stream = make_stream(schema.CLIENT_STREAM, source, destination)
            endpoints = (source, 1, destination, 1, source, 1)
            header = Header(stream, *endpoints, BULK, node.now, 0, DAY, size, 0, size)
            admission = node.agent.admission
            while admission.count_admissible([header]):
                store_submission(node, header, admission.allocate_sequence(stream), size, SECOND)
            node.commit_if_requested()
            simulation.schedule_node(source, node.get_next_time())

    run = RecordedRun(run_config, drive_simulation=fill_sources)
    accepted_count = run.sum_field(schema.ACCEPT)
    assert accepted_count >= 2 * (1_000_000 // (size + 256) - 2)
    assert sum(run.sum_field(schema.STORE, node=name) for name in "ad") == accepted_count
    assert not run.select_records(schema.QUEUE, reason=schema.QUEUED_EXCHANGE)


def test_full_sources_on_long_links_deliver_within_the_lifetime():
    contacts = [
        link
        for hop in pairwise("abcd")
        for link in make_bidirectional_contacts(*hop, 1000, 40_000, 2e6, 600)
    ]
    backlog = {"count": 98, "size": 99_744, "priority": BULK, "lifetime": 18_000}
    flows = [make_flow("b", "d", **backlog), make_flow("c", "a", **backlog)]
    run_to_full_delivery(make_virtual_config(contacts, flows, storage=dict.fromkeys("bc", 10**7)))


def test_relay_caches_a_limited_number_of_empty_holdings():
    contacts = make_bidirectional_contacts("a", "b", 0, 100, 1e8) + make_bidirectional_contacts(
        "b", "c", 0, 100, 1e8
    )
    flows = [make_flow("a", "c", count=2, interval=30)] * (MAX_CACHED_HOLDING_COUNT + 10)
    simulation = Simulation(make_virtual_config(contacts, flows))
    simulation.run_until(100 * SECOND)
    assert simulation.nodes[2].agent.delivery.delivered_count == 2 * len(flows)
    assert len(simulation.nodes[1].agent.custodian.holdings) == MAX_CACHED_HOLDING_COUNT
