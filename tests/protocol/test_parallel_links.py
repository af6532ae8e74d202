"""A parallel link that is slow, distant, lossy or failed does not cost what another delivers."""

from dataclasses import replace

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL, SECOND
from lighttime.plan.model import Policy
from tests.protocol.test_stalls import DAY_S, get_last_delivery_time, replay_audited
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def test_normal_data_uses_the_link_beside_an_expedited_block():
    contacts = make_bidirectional_contacts("a", "b", 0, 1000, 256_000, 5, 0, "x")
    contacts.append(("a", "b", 0, 1000, 256_000, 5, 0, "ka"))
    flows = [
        make_flow("a", "b", count=50, size=500_000, interval=18, priority=priority)
        for priority in (EXPEDITED, NORMAL)
    ]
    assert replay_audited(contacts, flows).sum_field(schema.DELIVER) == 100


@pytest.mark.parametrize("algorithm", ["cgr", "balanced"])
def test_bulk_waits_for_a_preempted_expedited_block_that_its_link_cannot_deliver(algorithm):
    """Control segments preempt the block on "near". It would expire within the delay of "far"."""
    contacts = make_bidirectional_contacts("a", "b", 0, 5000, 64_000, 0.15, 0.05, "near")
    contacts += make_bidirectional_contacts("a", "b", 0, 5000, 1e8, 1200, 0, "far")
    flows = [
        make_flow("a", "b", size=600_000, lifetime=300, priority=EXPEDITED),
        make_flow("a", "b", count=50, size=1000, interval=5, start=1, priority=BULK),
        make_flow("b", "a", count=20, size=100, interval=5, priority=BULK),
    ]
    run = replay_audited(contacts, flows, settings=[f"routing.algorithm={algorithm}"])
    assert run.sum_field(schema.DELIVER) == 71


@pytest.mark.parametrize("count", [5, 100])
def test_fast_link_resumes_soon_after_its_outage(count):
    contacts = make_bidirectional_contacts("a", "b", 0, 4000, 2000, 1, 0, "x")
    contacts[1] = ("b", "a", 0, 4000, 64_000, 1, 0, "x")
    actual = [*contacts, *(("a", "b", *span, 2e6, 1, 0, "ka") for span in [(0, 100), (1000, 4000)])]
    contacts.append(("a", "b", 0, 4000, 2e6, 1, 0, "ka"))
    flow = make_flow("a", "b", count=count, size=1_000_000, interval=30)
    run = replay_audited(contacts, [flow], actual=actual)
    assert get_last_delivery_time(run, 0, count) < max(1100, 30 * count) * SECOND


@pytest.mark.parametrize("priority", [BULK, NORMAL, EXPEDITED])
def test_failed_link_takes_no_bundle_from_a_working_one(priority):
    actual = make_bidirectional_contacts("a", "b", 0, DAY_S, 32_000, 600, 0, "s")
    contacts = [*actual, ("a", "b", 0, DAY_S, 2e6, 600, 0, "x")]
    timing = {"count": 20, "interval": 1800, "lifetime": 1500}
    flow = make_flow("a", "b", size=20_000, priority=priority, **timing)
    assert replay_audited(contacts, [flow], actual=actual).sum_field(schema.DELIVER) >= 19


def test_idle_link_is_known_to_work_before_the_next_bundle():
    contacts = make_bidirectional_contacts("a", "b", 0, DAY_S, 8000, 240, 0, "s")
    actual = [*contacts, ("a", "b", 3000, DAY_S, 2e6, 240, 0, "x")]
    contacts.append(("a", "b", 0, DAY_S, 2e6, 240, 0, "x"))
    flows = [make_flow("a", "b"), make_flow("a", "b", size=1_000_000, start=9000, lifetime=600)]
    assert replay_audited(contacts, flows, actual=actual).sum_field(schema.DELIVER) == 2


@pytest.mark.parametrize("fast_type", ["a", "z"])
@pytest.mark.parametrize(
    ("slow_delay", "fast_link", "size", "lifetime"),
    [
        (1, (2e6, 400, 0), 500, 120),
        (1, (2e6, 400, 0), 20_000, 120),
        (600, (128_000, 600, 0.05), 20_000, 1500),
        (360, (256_000, 240, 0.05), 20_000, 600),
    ],
)
def test_bundle_takes_the_link_with_the_earliest_arrival(
    fast_type, slow_delay, fast_link, size, lifetime
):
    contacts = make_bidirectional_contacts("a", "b", 0, 9000, 64_000, slow_delay, 0, "m")
    contacts.append(("a", "b", 0, 9000, *fast_link, fast_type))
    flow = make_flow("a", "b", count=20, size=size, interval=300, lifetime=lifetime)
    assert replay_audited(contacts, [flow]).sum_field(schema.DELIVER) == 20


def test_failed_link_uses_a_pass_that_is_shorter_than_the_round_trip():
    actual = [
        ("a", "b", 0, 30_000, 2000, 900, 0, "x"),
        ("b", "a", 0, 30_000, 64_000, 900, 0, "x"),
        ("a", "b", 14_400, 15_300, 2e6, 900, 0, "ka"),
    ]
    contacts = [*actual, ("a", "b", 0, 900, 2e6, 900, 0, "ka")]
    flow = make_flow("a", "b", count=100, size=1_000_000, interval=1)
    assert replay_audited(contacts, [flow], actual=actual).sum_field(schema.DELIVER) == 100


def test_failed_link_resumes_without_a_return_contact():
    contacts = [("a", "b", 0, 4000, 2000, 1, 0, "x"), ("b", "a", 0, 1000, 64_000, 1, 0, "x")]
    actual = [*contacts, *(("a", "b", *span, 2e6, 1, 0, "ka") for span in [(0, 900), (1020, 4000)])]
    contacts.append(("a", "b", 0, 4000, 2e6, 1, 0, "ka"))
    flow = make_flow("a", "b", count=100, size=1_000_000, interval=30)
    assert replay_audited(contacts, [flow], actual=actual).sum_field(schema.DELIVER) >= 90


def test_normal_bundle_waits_for_the_link_with_the_earliest_arrival():
    contacts = make_bidirectional_contacts("a", "b", 0, 4000, 2e6, 1, 0, "s")
    contacts.append(("a", "b", 0, 4000, 256_000, 400, 0, "ka"))
    options = {"count": 10, "size": 1_000_000, "interval": 300}
    flows = [
        make_flow("a", "b", lifetime=140, **options),
        make_flow("a", "b", priority=EXPEDITED, **options),
    ]
    assert replay_audited(contacts, flows).sum_field(schema.DELIVER) == 20


def test_normal_bundle_without_time_for_a_repair_waits_for_the_lossless_link():
    contacts = make_bidirectional_contacts("a", "b", 0, 4000, 2e6, 120, 0, "s")
    contacts.append(("a", "b", 0, 4000, 256_000, 120, 0.05, "ka"))
    options = {"count": 10, "size": 1_000_000, "interval": 300}
    flows = [
        make_flow("a", "b", lifetime=140, **options),
        make_flow("a", "b", priority=EXPEDITED, **options),
    ]
    assert replay_audited(contacts, flows).sum_field(schema.DELIVER) == 20


def test_fragments_wait_for_the_link_that_can_complete_their_submission():
    contacts = make_bidirectional_contacts("a", "b", 0, 4000, 2e6, 120, 0, "s")
    contacts.append(("a", "b", 0, 4000, 256_000, 120, 0.01, "ka"))
    contacts.append(("a", "b", 13, 373, 2000, 20, 0, "x"))  # this pass limits the fragment size
    options = {"count": 5, "size": 1_000_000, "interval": 600}
    flows = [
        make_flow("a", "b", lifetime=140, **options),
        make_flow("a", "b", priority=EXPEDITED, **options),
    ]
    assert replay_audited(contacts, flows).sum_field(schema.DELIVER) == 10


LOSES_DATA = pytest.mark.xfail(strict=True, reason="journal/bugs/parallel-link-estimate.md")


@pytest.mark.parametrize(
    ("return_start", "algorithm"), [(1400, "cgr"), (0, "balanced"), (0, "cgr")]
)
def test_slow_link_does_not_start_every_expedited_block(return_start, algorithm):
    contacts = [
        ("a", "b", 0, 4000, 256_000, 1, 0, "x"),
        ("b", "a", return_start, 4000, 256_000, 1, 0, "x"),
    ]
    contacts.append(("a", "b", 0, 4000, 2000, 120, 0.05, "ka"))
    flow = make_flow(
        "a", "b", count=5, size=1_000_000, interval=1, lifetime=140, priority=EXPEDITED
    )
    run = replay_audited(contacts, [flow], settings=[f"routing.algorithm={algorithm}"])
    assert run.sum_field(schema.DELIVER) >= 4


def test_lossy_link_is_avoided_while_no_return_contact_permits_a_repair():
    contacts = [
        ("a", "b", 0, 4000, 256_000, 1, 0, "ka"),
        ("a", "b", 0, 4000, 2e6, 1, 0.05, "x"),
        ("b", "a", 3000, 4000, 64_000, 1, 0, "x"),
    ]
    flow = make_flow("a", "b", count=10, size=200_000, interval=200, lifetime=600)
    assert replay_audited(contacts, [flow]).sum_field(schema.DELIVER) == 10


def test_repair_waits_for_the_link_that_acknowledges_its_report():
    contacts = make_bidirectional_contacts("a", "b", 0, 4000, 2e6, 1, 0.02, "x")
    contacts[1] = ("b", "a", 0, 4000, 2e6, 1, 0, "x")
    contacts.append(("a", "b", 0, 4000, 64_000, 700, 0, "ka"))
    run = replay_audited(contacts, [make_flow("a", "b", count=5, size=200_000, interval=300)])
    assert get_last_delivery_time(run, 0, 5) < 1230 * SECOND


def test_backlog_of_a_lossless_link_does_not_idle_a_lossy_one():
    contacts = [
        ("a", "b", 0, 2000, 256_000, 1, 0.0001, "ka"),
        ("a", "b", 0, 2000, 64_000, 1, 0.01, "x"),
        ("b", "a", 800, 2000, 64_000, 20, 0, "x"),
    ]
    flow = make_flow("a", "b", count=190, size=200_000, interval=5.263, lifetime=140)
    assert replay_audited(contacts, [flow]).sum_field(schema.DELIVER) >= 160


def test_early_fixed_timeout_is_no_link_failure():
    contacts = make_bidirectional_contacts("a", "b", 0, 4000, 2e6, 700, 0, "x")
    contacts.append(("a", "b", 0, 4000, 2000, 1, 0, "ka"))
    flow = make_flow("a", "b", count=20, size=200_000, interval=100, lifetime=720)
    run = replay_audited(contacts, [flow], settings=["timers.policy=fixed"])
    assert run.sum_field(schema.DELIVER) == 20


@LOSES_DATA
def test_slow_link_relieves_a_saturated_one_of_part_of_each_block():
    contacts = [("a", "b", 0, 2000, 256_000, 120, 0, "ka"), ("a", "b", 0, 2000, 1e6, 120, 0, "x")]
    contacts.append(("b", "a", 0, 2000, 64_000, 120, 0, "x"))
    flow = make_flow("a", "b", count=149, size=1_000_000, interval=6.705, lifetime=150)
    assert replay_audited(contacts, [flow]).sum_field(schema.DELIVER) >= 110


@pytest.mark.parametrize(
    ("loss", "size", "lifetime"),
    [(0.0001, 1_000_000, 270), (0.001, 50_000, 170)],
)
def test_link_choice_leaves_time_for_later_hops(loss, size, lifetime):
    contacts = [
        ("a", "b", 0, 2000, 256_000, 1, loss, "ka"),
        ("a", "b", 0, 2000, 64_000, 120, 0, "x"),
        *make_bidirectional_contacts("b", "c", 0, 2000, 4e6, 60, 0, "x"),
    ]
    flow = make_flow("a", "c", count=20, size=size, interval=50, lifetime=lifetime)
    assert replay_audited(contacts, [flow]).sum_field(schema.DELIVER) >= 17


def replay_with_link_policy(contacts, flows, link_type):
    """Return the audited run in which the first flow may use only `link_type`."""
    run_config = make_run_config(contacts, flows, payload_mode="virtual")
    plan, flow = run_config.plan, run_config.plan.flows[0]
    link_mask = 1 << plan.link_types.index(link_type)
    policy = Policy(flow.source.node, flow.source, flow.destination, link_mask)
    run = RecordedRun(replace(run_config, plan=replace(plan, policies=[policy])))
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
    return run


@pytest.mark.parametrize(
    ("loss", "slow_rate", "bulk_count"),
    [
        (0.001, 2000, 100),
        (0.001, 2000, 250),
        (0.0002, 8000, 100),
        (0.0002, 8000, 250),
        pytest.param(0.006, 2000, 250, marks=LOSES_DATA),
    ],
)
def test_small_risk_of_expiry_does_not_make_bulk_wait_for_a_slow_link(loss, slow_rate, bulk_count):
    contacts = [
        ("a", "b", 0, 1800, 256_000, 600, loss, "ka"),
        ("b", "a", 0, 3600, 2000, 600, 0, "x"),
    ]
    slow_contact = ("a", "b", 0, 1800, slow_rate, 600, 0, "x")
    timing = {"count": 29, "interval": 60, "lifetime": 1500}
    bulk = {"count": bulk_count, "size": 25_000_000 // bulk_count, "interval": 1250 / bulk_count}
    flows = [
        make_flow("a", "b", priority=BULK, **bulk),
        make_flow("a", "b", size=13_500 * slow_rate // 2000, priority=EXPEDITED, **timing),
    ]
    expected_count = replay_with_link_policy(contacts, flows, "ka").sum_field(schema.DELIVER)
    run = replay_with_link_policy([*contacts, slow_contact], flows, "ka")
    assert run.sum_field(schema.DELIVER) >= 0.95 * expected_count > 0  # the losses are random


def test_small_risk_of_expiry_does_not_displace_a_flow_from_its_only_link():
    contacts = make_bidirectional_contacts("a", "b", 0, 1500, 2000, 60, 0, "ka")
    contacts.append(("a", "b", 0, 1500, 2000, 60, 0.01, "x"))
    timing = {"count": 120, "interval": 10}
    flows = [
        make_flow("a", "b", size=1328, lifetime=320, **timing),
        make_flow("a", "b", size=2656, lifetime=120, priority=EXPEDITED, **timing),
    ]
    assert replay_with_link_policy(contacts, flows, "ka").sum_field(schema.DELIVER) >= 220


@LOSES_DATA
def test_expected_repair_delay_does_not_make_bulk_wait_for_slow_links():
    contacts = make_bidirectional_contacts("a", "b", 0, 5000, 2000, 600, 0, "x")
    contacts += [("a", "b", 0, 5000, 2000, 600, 0, "s"), ("a", "b", 0, 5000, 8000, 600, 0.01, "ka")]
    options = {"count": 120, "size": 14_583, "interval": 33.333}
    flows = [
        make_flow("a", "b", lifetime=1400, priority=BULK, **options),
        make_flow("a", "b", lifetime=3000, priority=EXPEDITED, **options),
    ]
    assert replay_audited(contacts, flows).sum_field(schema.DELIVER, stream=0) >= 90


def test_risk_of_expiry_counts_the_higher_loss_of_large_segments():
    contacts = make_bidirectional_contacts("a", "b", 0, 20_000, 256_000, 240, 0, "x")
    contacts.append(("a", "b", 0, 20_000, 2e6, 240, 0.002, "ka"))
    # The interval exceeds the round trip, so that no acknowledgement preempts a block.
    flow = make_flow("a", "b", count=30, size=250_000, interval=600, lifetime=300)
    run = replay_audited(contacts, [flow], settings=["ltp.segment_size=50000"])
    assert run.sum_field(schema.DELIVER) == 30


def test_slow_link_does_not_take_a_block_that_the_fast_one_is_aggregating():
    contacts = make_bidirectional_contacts("a", "b", 0, 14_000, 300, 240, 0, "x")
    contacts.append(("a", "b", 0, 14_000, 2e6, 240, 0, "ka"))
    flow = make_flow("a", "b", count=10, size=64_000, interval=1000, lifetime=1500)
    run = replay_audited(contacts, [flow], settings=["ltp.segment_size=65000"])
    assert run.sum_field(schema.DELIVER) == 10
