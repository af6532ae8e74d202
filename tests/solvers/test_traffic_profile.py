import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.settings import Settings
from lighttime.solvers.traffic_profile import forecast_storage, sample_routes
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def sample_plan(contacts, flows):
    plan = make_scenario(contacts, flows).plan
    return plan, sample_routes(plan, Settings())


def test_samples_cover_each_flow_once_and_have_links_only_with_a_route():
    contacts = [("a", "b", 0, 10), ("b", "c", 100, 110)]
    flows = [make_flow("a", "c"), make_flow("c", "a"), make_flow("a", "b", count=0)]
    plan, samples = sample_plan(contacts, flows)
    for flow, waits in zip(plan.flows, ([0, 99 * SECOND], []), strict=False):
        selected = [sample for sample in samples if sample.flow is flow]
        assert sum(sample.share for sample in selected) == pytest.approx(1)
        assert all(sample.waits.tolist() == waits for sample in selected)
    assert sample_plan(contacts, [])[1] == []


def test_route_ignores_a_link_that_opens_after_the_arrival():
    contacts = [("a", "b", 0, 10), ("b", "c", 100, 110), ("a", "c", 500, 510)]
    plan, samples = sample_plan(contacts, [make_flow("a", "c")])
    assert plan.link_destination[samples[0].links].tolist() == [1, 2]


def test_relay_peak_includes_the_copies_that_await_a_signal():
    contacts = [*make_bidirectional_contacts("a", "b", 0, 2000), ("b", "c", 0, 2000)]
    contacts += [("c", "b", 0, 200), ("c", "b", 700, 2000)]
    forecast = forecast_storage(*sample_plan(contacts, [make_flow("a", "c", count=1000)]))
    source_peak, relay_peak, _ = forecast.peak_bytes
    delayed_size = 120_000  # the flow's bytes in one `custody_signal_delay`
    assert 0 <= source_peak - delayed_size < 5000
    assert 500_000 <= relay_peak - delayed_size < 800_000
    assert forecast.throughput_bytes == pytest.approx([1e6] * 3)
