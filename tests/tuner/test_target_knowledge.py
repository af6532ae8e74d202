"""A trial for ION or HDTN knows only what the export contains."""

import re
from dataclasses import replace

import pytest
from msgspec import structs

from lighttime.plan.constants import DAY, MILLISECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import Endpoint
from lighttime.tuner.output.text import list_verdicts
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)


def make_direct_scenario(*faults, start=2, **options):
    flow = make_flow("a", "e", size=50_000, count=30, start=start, interval=1)
    return make_scenario(
        make_bidirectional_contacts("a", "e", 0, 400, 8e5, 1), [flow], faults=faults, **options
    )


def make_outage(start, end, **options):
    return [make_fault(*hop, start, end, **options) for hop in ("ae", "ea")]


def test_hdtn_routes_on_passes_that_its_waits_make_too_short(tune):
    contacts = [
        *make_bidirectional_contacts("rover", "slow", 0, 30, 2e6, 1),
        *make_bidirectional_contacts("rover", "fast", 0, 30, 2e6, 1),
    ]
    contacts += make_bidirectional_contacts("fast", "earth", 45, 80, 2e6, 1)
    flow = make_flow("rover", "earth", size=100_000, count=15, start=2, interval=0.2)
    assert tune(make_scenario(contacts, [flow]), target="hdtn").get_exit_status() == 0
    contacts += make_bidirectional_contacts("slow", "earth", 25, 45, 2e5, 1)
    assert tune(make_scenario(contacts, [flow]), target="hdtn").get_exit_status() == 3


@pytest.mark.parametrize("announced", [False, True])
def test_ion_loses_the_bundles_of_an_outage_that_outlasts_its_retries(tune, announced):
    scenario = make_direct_scenario(*make_outage(10, 300, announced=announced))
    result = tune(scenario, target="ion")
    assert result.get_exit_status() == 3
    assert re.search(r"at about \d+ s outlasts ION's retries", list_verdicts(result)[0])
    assert 5 <= result.validation.outcomes[0].undelivered_count < 30


def test_ion_loses_the_bundles_that_it_sends_to_a_crashed_node(tune):
    scenario = make_direct_scenario(crashes=[("e", 10, 290)])
    assert tune(scenario, target="ion").get_exit_status() == 3


@pytest.mark.parametrize("outage", [(10, 14), (10, 200), (100, 300)])
def test_ion_survives_a_short_or_unused_outage(tune, outage):
    assert tune(make_direct_scenario(*make_outage(*outage)), target="ion").get_exit_status() == 0


@pytest.mark.parametrize("target", ["ion", "hdtn"])
def test_link_that_is_slower_than_its_plan_fails(tune, target):
    result = tune(make_direct_scenario(make_fault("a", "e", rate=600_000)), target=target)
    assert result.get_exit_status() == 3
    assert any("a->e is slower than its plan" in line for line in list_verdicts(result))


def replace_first(scenario, key, **fields):
    first, *rest = getattr(scenario.plan, key)
    return replace(
        scenario, plan=replace(scenario.plan, **{key: [structs.replace(first, **fields), *rest]})
    )


@pytest.mark.parametrize(
    ("target", "scenario", "message"),
    [
        ("ion", make_direct_scenario(settings=["ltp.segment_size=512"]), "at least 600 B"),
        (
            "ion",
            replace_first(make_direct_scenario(), "flows", destination=Endpoint(1, 0)),
            "service 0",
        ),
        (
            "ion",
            replace_first(make_direct_scenario(), "flows", destination=Endpoint(0, 2)),
            "within one node",
        ),
        ("hdtn", replace_first(make_direct_scenario(), "nodes", number=2**31 - 1), "32-bit"),
    ],
)
def test_input_that_the_program_cannot_carry_is_refused(tune, target, scenario, message):
    with pytest.raises(InputError, match=message):
        tune(scenario, target=target)


def test_hdtn_export_has_no_dates_after_2038(tune, tmp_path):
    scenario = make_direct_scenario()
    plan = replace(scenario.plan, has_epoch=True, epoch_ms=40 * 365 * DAY // MILLISECOND)
    result = tune(replace(scenario, plan=plan), target="hdtn", is_plan_only=True)
    assert not (tmp_path / "hdtn/contacts-unix.json").exists()
    assert any("dates after 2038-01-19" in note for note in result.notes)


def test_ion_export_accepts_a_backlog_at_its_destination(tune, tmp_path):
    flows = [make_flow(node, "e", submissions=[(0, 1000)], is_backlog=True) for node in "ae"]
    scenario = make_scenario(make_bidirectional_contacts("a", "e", 0, 400, 8e5, 1), flows)
    held = structs.replace(scenario.plan.flows[1], original_source=Endpoint(0, 1))
    plan = replace(scenario.plan, flows=[scenario.plan.flows[0], held])
    tune(replace(scenario, plan=plan), target="ion", is_plan_only=True)
    assert (tmp_path / "ion/contacts.ionrc").exists()
