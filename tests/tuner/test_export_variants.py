"""A target's checks hold for shorter waits, for each required sample, and for each remedy."""

import pytest

from lighttime.scenario.loader import load_scenario
from lighttime.tuner.export.submission_order import list_reordered_plans
from lighttime.tuner.output.text import list_verdicts
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)


def make_early_arrival_scenario(target, is_overtaken):
    """Without the model's waits, `images` reaches the relay before `status` is submitted."""
    if target == "hdtn":
        contacts = [
            *make_bidirectional_contacts("a", "r", 5, 85, 1e6, 10),
            *make_bidirectional_contacts("r", "e", 1, 135, 64_000),
        ]
        start = 52 if is_overtaken else 10
        flows = [
            make_flow("a", "e", name="images", size=400_000),
            make_flow("r", "e", name="status", size=10_000, start=start, lifetime=15),
        ]
        return make_scenario(contacts, flows, settings=["max_bundle_size=20kB"])
    contacts = [
        *make_bidirectional_contacts("a", "r", 10, 140, 64_000),
        *make_bidirectional_contacts("r", "e", 110, 170, 64_000),
    ]
    start = 46 if is_overtaken else 5
    flows = [
        make_flow("a", "e", name="images", size=20_000, count=10, interval=0.5),
        make_flow("a", "r", name="patch", size=250_000, start=60),
        make_flow("r", "e", name="status", size=10_000, start=start, lifetime=128 - start),
    ]
    return make_scenario(contacts, flows)


@pytest.mark.parametrize("target", ["ion", "hdtn"])
def test_flow_must_be_on_time_behind_transit_data_that_arrives_early(tune, target):
    assert tune(make_early_arrival_scenario(target, False), target=target).get_exit_status() == 0
    result = tune(make_early_arrival_scenario(target, True), target=target)
    assert (result.get_exit_status(), result.validation.has_passed) == (3, True)
    assert "status misses" in list_verdicts(result)[0]


@pytest.mark.parametrize(("start", "status"), [(0, 3), (105, 0)])
def test_ion_loses_data_that_arrives_early_in_an_outage(tune, start, status):
    """`patch` makes the model's wait on the first hop outlast the lost pass."""
    contacts = make_bidirectional_contacts("a", "r", 10, 300, 64_000)
    contacts += [
        *make_bidirectional_contacts("r", "e", 5, 100, 64_000, 0.1),
        *make_bidirectional_contacts("r", "e", 140, 300, 64_000, 0.1),
    ]
    flows = [
        make_flow("a", "e", name="images", size=10_000, count=3, interval=3, start=start),
        make_flow("a", "r", name="patch", size=700_000, start=40),
    ]
    faults = [make_fault("r", "e", 5, 100), make_fault("e", "r", 5, 100)]
    result = tune(make_scenario(contacts, flows, faults=faults), target="ion")
    assert (result.get_exit_status(), result.validation.has_passed) == (status, True)


def test_tolerated_loss_must_not_overfill_a_store(tune):
    contacts = [
        row
        for start in range(0, 400, 80)
        for node, peer, offset in (("a", "r", 5), ("r", "e", 45))
        for row in make_bidirectional_contacts(node, peer, start + offset, start + offset + 35, 2e6)
    ]
    flows = [make_flow("a", "e", size=1_000_000, interval=80, count=2)]

    def tune_relay(storage, **options):
        settings = ["max_bundle_size=50kB"]
        scenario = make_scenario(contacts, flows, storage={"r": storage}, settings=settings)
        return tune(scenario, target="hdtn", **options)

    assert tune_relay(1_200_000).get_exit_status() == 0
    assert tune_relay(2_400_000, tolerated_losses=["pass"]).get_exit_status() == 0
    result = tune_relay(1_200_000, tolerated_losses=["pass"])
    assert result.get_exit_status() == 3
    assert result.refusals[0].startswith("NOT met without the pass a<->r at 5 s: r would hold 2")
    assert not result.tolerance


def test_tolerated_loss_must_be_survived_in_every_order(tune):
    contacts = [
        row
        for start in (5, 105)
        for row in make_bidirectional_contacts("a", "e", start, start + 90, 64_000)
    ]
    flows = [
        make_flow("a", "e", name="alarms", size=20_000, lifetime=130),
        make_flow("a", "e", name="images", size=300_000),
    ]
    scenario = make_scenario(contacts, flows, end=400, settings=["max_bundle_size=20kB"])
    options = {"target": "hdtn", "fixed_keys": ["max_bundle_size"]}
    assert tune(scenario, **options).get_exit_status() == 0
    result = tune(scenario, tolerated_losses=["pass"], **options)
    assert result.get_exit_status() == 3
    assert result.refusals[0].startswith("NOT met without the pass a<->e at 5 s: alarms misses")


@pytest.mark.parametrize(
    ("timing", "expected_kind"),
    [("lifetime=42", "lifetime"), ("start=45, lifetime=30", "deferred-products")],
)
def test_verified_remedy_passes_the_checks_of_its_target(tune, tmp_path, timing, expected_kind):
    """The least added pass suffices only if `alarms` is queued before `images`."""
    (tmp_path / "contacts.csv").write_text(
        "source,destination,start (s),end (s),rate (kbit/s),delay (s)\n"
        "a,e,40,170,64,1\ne,a,40,170,64,1\n"
    )
    (tmp_path / "scenario.toml").write_text(
        'files.planned_contacts = "contacts.csv"\nsettings.max_bundle_size = "20 kB"\nflows = [\n'
        f'{{name="alarms", source="a", destination="e", size="100 kB", count=1, {timing}}},\n'
        '{name="images", source="a", destination="e", size="400 kB", count=1}]\n'
    )
    result = tune(load_scenario(tmp_path), target="ion")
    verified = [
        item.name for item in result.diagnosis.requests if item.changes in result.diagnosis.remedies
    ]
    scenarios = [
        load_scenario(tmp_path / "remedies" / name) for name in verified if name != "lifetime"
    ]
    assert expected_kind in verified
    assert "added-passes" not in verified
    for scenario in scenarios:
        assert tune(scenario, target="ion").get_exit_status() == 0


def test_tie_after_many_periodic_submissions_is_replayed():
    flows = [
        make_flow("a", "e", name="alarms", size=100, interval=10, count=10_200, lifetime=28),
        make_flow("a", "e", name="images", size=200_000, start=101_001),
    ]
    plan = make_scenario(make_bidirectional_contacts("a", "e", 0, 104_000, 64_000), flows).plan
    assert [item.flows[-1].name for item in list_reordered_plans(plan)] == ["alarms"]
