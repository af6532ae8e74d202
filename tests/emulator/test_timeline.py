"""Nodes that load another timeline write the ledgers of a run that had it from the start."""

from dataclasses import replace
from random import Random

import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import MINUTE, SECOND
from lighttime.scenario.branches import remove_change
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import Crash
from lighttime.scenario.schema import CancellationTable, FaultTable
from tests.support.random_changes import (
    KINDS,
    find_limit,
    load_random_option,
    make_base,
    run_with_load,
)
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def build_config(scenario, seed=None):
    return build_run_config(scenario, seed=seed, payload_mode="virtual")


def make_relay():
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 9000, 1e5, 100),
        *make_bidirectional_contacts("b", "c", 0, 9000, 1e5, 1),
    ]
    return make_scenario(contacts, [make_flow("a", "c", count=60, size=500_000, interval=100)])


@pytest.mark.parametrize("seed", range(4))
def test_random_change_is_loaded_at_its_limit(seed):
    random = Random(seed)
    base, time = make_base(random), random.randrange(700, 1200) * SECOND
    for kinds in [*([kind] for kind in KINDS), KINDS]:
        option = load_random_option(random, base, time, kinds)
        old_config, new_config = build_config(remove_change(option)), build_config(option, 99)
        assert 0 < find_limit(old_config, new_config) < time
        assert run_with_load(old_config, new_config) == run_in_process(new_config)


def test_limit_precedes_a_crash_by_the_light_time_and_an_outage_by_one_burst():
    base, time = make_relay(), 3000 * SECOND
    crash_table = FaultTable("crash", "b", at=time, duration=MINUTE)
    outage, crash = (
        build_config(change_scenario(base, Change("", time=time, faults=(fault,))))
        for fault in (FaultTable("outage", link="a->b"), crash_table)
    )
    assert time - 70 * SECOND < find_limit(build_config(base), outage) < time - MINUTE
    assert time - 170 * SECOND < find_limit(build_config(base), crash) < time - 160 * SECOND


def test_node_that_is_down_restarts_with_the_loaded_plan_and_settings():
    base = replace(make_relay(), crashes=[Crash(1, 1000 * SECOND, 3000 * SECOND)])
    cancellation = CancellationTable("b<->c", None, 5000 * SECOND, 6000 * SECOND)
    assignments = ("routing.algorithm=cgr",)
    change = Change("", assignments, time=3000 * SECOND, cancellations=(cancellation,))
    old_config, new_config = build_config(base), build_config(change_scenario(base, change))
    assert find_limit(old_config, new_config) > 2000 * SECOND
    assert run_with_load(old_config, new_config) == run_in_process(new_config)


def test_runs_with_other_seeds_or_announced_outages_share_no_past():
    base = make_relay()
    outage = FaultTable("outage", link="a->b", start=5000 * SECOND, announced=True)
    announced = change_scenario(base, Change("", time=0, faults=(outage,)))
    assert find_limit(build_config(base), build_config(base)) == base.plan.end
    assert find_limit(build_config(base), build_config(base, 5)) < 0
    assert find_limit(build_config(base), build_config(announced)) < 0
