"""A contact's loss rate is per 1,400 B, so estimates must scale it for larger segments."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL, SECOND
from lighttime.plan.settings import CustodySettings, LtpSettings, Settings
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.protocol.routing.graph import build_graph_tables
from lighttime.solvers.derived_forecast import forecast_traffic
from lighttime.solvers.derived_hops import derive_hop_values
from lighttime.solvers.derived_profiles import build_hop_profiles
from lighttime.solvers.resources import Margins, Resources, Submission
from lighttime.solvers.tables import _compute_goodput
from lighttime.tuner.export.bundles import build_bundle_mix
from lighttime.tuner.export.model import compute_window_size
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

LARGE_SEGMENTS = Settings(ltp=LtpSettings(50_000))
SEGMENT_LOSS = 1 - 0.99 ** (50_000 / 1400)  # of `LARGE_SEGMENTS`, at a contact's loss rate of 1%


@pytest.mark.parametrize("segment_size", [4000, 50_000])
def test_unrepairable_block_has_a_planned_loss_of_at_most_five_percent(segment_size):
    plan = make_scenario([("a", "b", 0, 100, 1e6, 1, 0.01)]).plan
    custody = CustodySettings(partial_blocks=False)
    parameters = HopParameters(plan, Settings(ltp=LtpSettings(segment_size), custody=custody), 0, 1)
    block_size = parameters.get_block_size(10**6, 0.01, can_repair=False)
    assert 0.04 < 1 - 0.99 ** (block_size / 1400) <= 0.05


def test_blocks_share_scarce_airtime_for_their_repetitions():
    flows = [make_flow("a", "b", count=25, size=64_000, interval=0.01)]
    contacts = [("a", "b", 0, 2000, 32_000, 1, 0.05)]
    run = replay_audited(contacts, flows, settings=["ltp.segment_size=8000"])
    assert run.sum_field(schema.DELIVER) >= 20


def test_lossy_hop_without_a_timely_repair_is_avoided():
    hops = [
        ("a", "b", 0, 600, 2e6, 0.01),
        ("b", "c", 900, 1520, 2e6, 300, 0.01),
        ("b", "c", 6000, 7000, 2e6, 300, 0.001),
        ("c", "d", 900, 2200, 256_000, 0.01),
        ("c", "d", 9000, 11_000, 32_000, 0.01),
        ("a", "d", 4000, 5000, 2e6, 0.01),
    ]
    contacts = [contact for hop in hops for contact in make_bidirectional_contacts(*hop)]
    flows = [make_flow("a", "d", count=3, size=1_000_000, lifetime=16_000)]
    run = replay_audited(contacts, flows, settings=["ltp.segment_size=65000"])
    assert run.select_records(schema.FORWARD, node="b") == []
    assert run.sum_field(schema.DELIVER) == 3


def test_derived_retries_outlast_the_loss_of_a_checkpoint():
    plan = make_scenario(make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 60, 0.01)).plan
    values = derive_hop_values(plan, LARGE_SEGMENTS, build_hop_profiles(plan)[0], 100_000)
    assert SEGMENT_LOSS ** values["max_retries"] < 1e-6
    round_count = values["custody_timeout"] // values["round_trip"]
    assert values["block_size"] / 50_000 * SEGMENT_LOSS**round_count < 0.01


def test_exported_window_covers_the_repair_rounds():
    flows = [make_flow("a", "b", size=1_000_000)]
    plan = make_scenario(make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 60, 0.01), flows).plan
    hop, bundles = build_hop_profiles(plan)[0], build_bundle_mix(plan, LARGE_SEGMENTS)
    round_size = HopParameters(plan, LARGE_SEGMENTS, 0, 1).fixed_timeout // 8000
    round_count = compute_window_size(plan, LARGE_SEGMENTS, hop, bundles) // round_size
    assert 20 * SEGMENT_LOSS**round_count <= 0.5


def test_forecast_of_blocks_under_repair_is_independent_of_the_segment_size():
    contacts = make_bidirectional_contacts("a", "b", 100, 200, 1e6, 60, 0.001)
    contacts += make_bidirectional_contacts("a", "b", 1000, 3000, 1e6, 60, 0.001)
    plan = make_scenario(contacts, [make_flow("a", "b", count=50, size=100_000)]).plan
    expected_size = forecast_traffic(plan, Settings()).peak_storage[1]
    assert forecast_traffic(plan, LARGE_SEGMENTS).peak_storage[1] == pytest.approx(expected_size)


@pytest.mark.xfail(strict=True, reason="routing takes the loss rate per 1,400 B for any segment")
def test_routing_rate_is_net_of_the_repairs_of_large_segments():
    flows = [make_flow("a", "b", size=1_000_000)]
    plan = make_scenario(make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 60, 0.01), flows).plan
    expected_rate = 1e6 * (1 - SEGMENT_LOSS)
    assert _compute_goodput(plan, LARGE_SEGMENTS)[0] == pytest.approx(expected_rate, rel=0.02)


@pytest.mark.parametrize("seed", [2, 3])
def test_planned_loss_of_a_large_checkpoint_is_no_link_failure(seed):
    contacts = [
        ("a", "b", 0, 1_010_000, 2e6, 240, 0.0004, "ka"),
        ("a", "b", 0, 1_010_000, 300, 240, 0, "x"),
        ("b", "a", 0, 1_010_000, 64_000, 240, 0, "x"),
    ]
    timing = {"count": 100, "interval": 10_000, "lifetime": 5000}
    flows = [make_flow("a", "b", size=64_000, priority=EXPEDITED, **timing)]
    run = replay_audited(contacts, flows, settings=["ltp.segment_size=65000"], seed=seed)
    assert run.select_records(schema.TRANSMIT, use=schema.USE_CHECKPOINT_RESEND)
    assert run.sum_field(schema.DELIVER) == 100


def test_routing_rate_of_small_bundles_is_independent_of_the_segment_size():
    plan = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 60, 0.01), [make_flow("a", "b")]
    ).plan
    assert _compute_goodput(plan, LARGE_SEGMENTS)[0] == pytest.approx(1e6 * 0.99, rel=0.01)


def test_reservation_leaves_time_for_the_repairs_of_large_segments():
    plan = make_scenario(make_bidirectional_contacts("a", "b", 0, 10_000, 1e6, 60, 0.01)).plan
    windows = build_graph_tables(plan, plan.contacts.rate)["windows"]
    submission = Submission(0, 0, 0, 1, NORMAL, 0, plan.end, *[1_000_000] * 3, 0)
    (transfer,) = Resources(plan, LARGE_SEGMENTS, windows).find_path(submission, Margins(), None)
    round_count = transfer.arrival // (120 * SECOND)
    assert 20 * SEGMENT_LOSS ** (round_count + 1) < Margins().failure_probability


def test_outage_of_a_lossy_link_with_large_segments_is_detected_early():
    actual = [("a", "b", 0, 6000, 16_000, 1, 0, "x"), ("b", "a", 0, 6000, 64_000, 1, 0, "x")]
    contacts = [*actual, ("a", "b", 0, 6000, 2e6, 1, 0.01, "ka")]
    flows = [make_flow("a", "b", count=25, size=64_000, interval=120, lifetime=104)]
    run = replay_audited(contacts, flows, actual=actual, settings=["ltp.segment_size=65000"])
    assert run.sum_field(schema.DELIVER) >= 23


@pytest.mark.parametrize(("loss", "size"), [(0.05, 10_000), (0.1, 2000)])
def test_large_flow_leaves_small_expedited_bundles_a_route_on_a_lossy_link(loss, size):
    contacts = []
    for start in range(0, 6000, 1000):
        contacts += [("a", "b", start, start + 100, 8000, 1, loss)]
        contacts += [("b", "a", start, start + 110, 256_000, 1, 0)]
    flows = [
        make_flow("a", "b", count=4, size=size, start=1005, interval=1000, priority=EXPEDITED),
        make_flow("a", "b", count=100, size=200, interval=50, priority=BULK),
        make_flow("b", "a", size=100_000),
    ]
    run = replay_audited(contacts, flows, settings=["ltp.segment_size=65000"])
    assert run.sum_field(schema.DELIVER, stream=0) == 4


def test_backlog_for_a_lossy_relay_counts_the_repairs_of_large_segments():
    contacts = [
        *make_bidirectional_contacts("rover", "lossy", 0, 600, 2e6, 0.01),
        *make_bidirectional_contacts("rover", "clean", 0, 600, 2e6, 0.01),
        *make_bidirectional_contacts("lossy", "earth", 1000, 2000, 80_000, 1, 0.01),
        *make_bidirectional_contacts("clean", "earth", 5000, 6000, 80_000, 1),
    ]
    flow = make_flow("rover", "earth", count=130, size=100_000, interval=0.01)
    settings = ["ltp.segment_size=50000", "routing.planner=none"]
    run = replay_audited(contacts, [flow], settings=settings, non_transit=["rover"])
    assert run.sum_field(schema.DELIVER) == 130
