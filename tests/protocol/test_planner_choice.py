"""The default `routing.planner` delivers no less than another value does."""

import pytest

from lighttime.ledger import schema
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_fault, make_flow


def count_deliveries(contacts, flow, planner, **options):
    run = replay_audited(contacts, [flow], settings=[f"routing.planner={planner}"], **options)
    return run.sum_field(schema.DELIVER)


def test_late_quota_does_not_divert_the_backlog_from_a_timely_one():
    contacts = [
        *make_bidirectional_contacts("source", "slow", 5400, 6000, 256_000),
        *make_bidirectional_contacts("source", "fast", 7300, 7600),
        *make_bidirectional_contacts("slow", "earth", 8480, 9080, 32_000, 60),
        *make_bidirectional_contacts("slow", "earth", 12_480, 12_780, 32_000, 60),
        *make_bidirectional_contacts("fast", "earth", 8100, 8700, 128_000, 600),
    ]
    flow = make_flow("source", "earth", count=150, size=200_000, interval=40, lifetime=7000)
    default_count, unplanned_count = (
        count_deliveries(contacts, flow, planner, storage={"fast": 11_500_000})
        for planner in ("auto", "none")
    )
    assert default_count >= 0.95 * unplanned_count


def test_default_planner_tolerates_lost_passes_as_well_as_quotas():
    contacts = [
        *make_bidirectional_contacts("source", "large", 2400, 3000, 256_000),
        *make_bidirectional_contacts("large", "earth", 4500, 5100, 32_000),
    ]
    for start in (3300, 6300, 9300):
        contacts += make_bidirectional_contacts("source", "small", start, start + 300)
    for start in (4100, 8100, 12_100):
        contacts += make_bidirectional_contacts("small", "earth", start, start + 300, 128_000)
    flow = make_flow("source", "earth", count=60, size=10_000, interval=5)
    options = {
        "faults": [make_fault("source", "small", 6300, 9600)],
        "storage": {"large": 580_000, "small": 200_000},
    }
    default_count, quota_count = (
        count_deliveries(contacts, flow, planner, **options) for planner in ("auto", "quotas")
    )
    assert default_count >= 0.95 * quota_count


@pytest.mark.parametrize("planner", ["none", "auto"])
def test_flow_that_just_fits_its_link_is_delivered(planner):
    flow = make_flow("source", "earth", count=10, size=1_000_000, interval=80, lifetime=300)
    assert (
        count_deliveries(
            make_bidirectional_contacts("source", "earth", 0, 2000, 80_000), flow, planner
        )
        == 10
    )
