"""An export has the bundles of its trials, and needs no order between simultaneous flows."""

import csv

import pytest

from lighttime.plan.backlog import convert_to_backlog
from lighttime.plan.constants import EXPEDITED
from lighttime.tuner.output.text import list_verdicts
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def read_flow_rows(export_directory):
    return list(csv.DictReader((export_directory / "flows.csv").read_text().splitlines()))


@pytest.mark.parametrize("target", ["ion", "hdtn"])
def test_bundles_fit_the_passes_of_a_relay_whose_restriction_is_not_exported(
    tune, tmp_path, target
):
    contacts = [
        *make_bidirectional_contacts("r", "e", 0, 2000, 8e5),
        *make_bidirectional_contacts("a", "e", 2100, 2200, 8e5),
    ]
    for start in range(5, 1900, 200):
        contacts += make_bidirectional_contacts("a", "r", start, start + 120, 8000)
    flows = [make_flow("a", "e", size=200_000, start=2)]
    sizes = []
    for non_transit in ([], ["r"]):
        tune(make_scenario(contacts, flows, non_transit=non_transit), target=target)
        sizes.append(int(read_flow_rows(tmp_path / target)[0]["max_bundle_size"]))
    assert sizes[0] == sizes[1] < 120_000


def make_tied_flow(name, lifetime, is_backlog, **options):
    """Describe 200 kB that are ready at time 0, and have `lifetime` seconds left."""
    if is_backlog:
        options |= {"submissions": [(0, 20_000)] * 10, "is_backlog": True}
    return make_flow("a", "e", name=name, size=200_000, lifetime=lifetime, **options)


@pytest.mark.parametrize(("target", "is_backlog"), [("ion", False), ("ion", True), ("hdtn", False)])
@pytest.mark.parametrize(("index", "lifetime", "status"), [(0, 200, 3), (1, 200, 3), (0, 400, 0)])
def test_simultaneous_flow_must_be_on_time_behind_the_others(
    tune, target, is_backlog, index, lifetime, status
):
    """Each flow takes 80 s. ION 4.2.0 and HDTN interleave them."""
    flows = [make_tied_flow(name, 1000, is_backlog) for name in ("images", "spectra")]
    flows.insert(index, make_tied_flow("alarms", lifetime, is_backlog))
    scenario = make_scenario(
        make_bidirectional_contacts("a", "e", 0, 600, 20_000),
        flows,
        settings=["max_bundle_size=20kB"],
    )
    result = tune(scenario, target=target, fixed_keys=["max_bundle_size"])
    assert (result.get_exit_status(), result.validation.has_passed) == (status, True)
    assert ("alarms misses" in list_verdicts(result)[0]) == bool(status)


def test_ion_sends_a_higher_priority_before_simultaneous_flows(tune):
    flows = [make_tied_flow(name, 1000, is_backlog=True) for name in ("images", "spectra")]
    flows.append(make_tied_flow("alarms", 200, is_backlog=True, priority=EXPEDITED))
    result = tune(
        make_scenario(make_bidirectional_contacts("a", "e", 0, 600, 20_000), flows), target="ion"
    )
    assert result.get_exit_status() == 0


def tune_staggered_flows(tune, target, is_backlog, start, lifetime=85):
    """Each flow takes 25 s of a pass from 40 s. A backlog is 1,000 s old."""
    flows = [make_tied_flow(name, 1000, False, start=start) for name in ("images", "spectra")]
    options = {"submissions": [(-1000, 20_000)] * 10} if is_backlog else {}
    lifetime += 1000 * is_backlog
    flows.insert(0, make_flow("a", "e", name="alarms", size=200_000, lifetime=lifetime, **options))
    scenario = make_scenario(
        make_bidirectional_contacts("a", "e", 40, 150, 64_000),
        flows,
        settings=["max_bundle_size=20kB"],
    )
    if is_backlog:
        alarms = scenario.plan.flows[0]
        scenario.plan.flows[0] = convert_to_backlog(alarms, alarms.source.node)
    return tune(scenario, target=target, fixed_keys=["max_bundle_size"])


@pytest.mark.parametrize("target", ["ion", "hdtn"])
@pytest.mark.parametrize(("is_backlog", "start"), [(True, 0), (True, 1), (False, 0.01)])
def test_flow_must_be_on_time_behind_those_that_start_just_after_it(
    tune, target, is_backlog, start
):
    result = tune_staggered_flows(tune, target, is_backlog, start)
    assert (result.get_exit_status(), result.validation.has_passed) == (3, True)
    assert "alarms misses" in list_verdicts(result)[0]


@pytest.mark.parametrize("target", ["ion", "hdtn"])
@pytest.mark.parametrize(("start", "lifetime"), [(30, 85), (0, 140)])
def test_backlog_with_enough_lead_or_lifetime_passes(tune, target, start, lifetime):
    assert tune_staggered_flows(tune, target, True, start, lifetime).get_exit_status() == 0


def test_reordered_backlogs_survive_a_downtime_at_time_0(tune):
    flows = [make_tied_flow(name, 1000, is_backlog=True) for name in ("images", "spectra")]
    scenario = make_scenario(
        make_bidirectional_contacts("a", "e", 40, 600, 64_000), flows, crashes=[("a", 0, 10)]
    )
    assert tune(scenario, target="ion").get_exit_status() == 0
