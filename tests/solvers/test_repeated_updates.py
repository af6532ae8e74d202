"""Several plan updates that change no useful contact cost no delivery."""

import pytest

from lighttime import apply_changes
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.rehearsal import change_run_config
from tests.support.pass_plans import list_passes
from tests.support.scenarios import make_flow, make_run_config

PASSES = [
    ("r0", "o0", 12000, 12800, 0.01),
    ("r0", "o0", 14000, 14400, 0.01),
    ("r0", "o2", 10000, 10900, 0.01),
    ("r0", "o2", 14000, 15000, 0.01),
    ("r1", "o0", 10000, 10900, 0.01),
    ("r1", "o1", 2000, 2600, 0.01),
    ("r1", "o2", 8000, 9000, 0.01),
    ("o0", "st", 20000, 20900, 600),
    ("o1", "st", 16000, 16600, 600),
    ("o2", "st", 12000, 12900, 600),
    ("o2", "st", 16000, 17100, 600),
]
CONTACTS = [
    contact
    for sender, receiver, start, end, delay in PASSES
    for contact in (
        (sender, receiver, start, end, 200_000, delay),
        (receiver, sender, start + delay, end + delay + 200, 256_000, delay),
    )
]
FLOWS = [
    make_flow(rover, "st", size=4_000_000, interval=interval, count=10, lifetime=29_000)
    for rover, interval in (("r0", 300), ("r1", 10))
]
UPDATE_TIMES = [12_050, 12_200, 13_500]


def make_updated_run_config(updates, **options):
    return make_run_config(
        CONTACTS, FLOWS, plan_updates=updates, end=40_000, payload_mode="virtual", **options
    )


def add_unusable_contact(time):
    return [*CONTACTS, ("o0", "st", 39_000, 39_000 + time / 100, 200_000, 600)]


def summarize_run(run_config):
    return audit_ledgers(run_config, run_in_process(run_config))


@pytest.mark.parametrize("update_times", [[13_500], UPDATE_TIMES], ids=str)
def test_updates_during_a_pass_deliver_every_product(update_times):
    updates = [(time, add_unusable_contact(time)) for time in update_times]
    assert summarize_run(make_updated_run_config(updates)).bundles.delivered == 20


@pytest.mark.parametrize("planner", ["auto", "quotas"])
def test_updates_with_the_same_contacts_change_no_result(planner):
    expected, summary = (
        summarize_run(make_updated_run_config(updates, settings=[f"routing.planner={planner}"]))
        for updates in ([], [(time, CONTACTS) for time in UPDATE_TIMES])
    )
    assert summary.violations == []
    assert summary.flows == expected.flows


def test_update_is_redundant_only_if_each_of_its_nodes_has_its_contacts():
    changed = add_unusable_contact(100)
    updates = [(100, changed, "r0"), (200, CONTACTS, "r1"), (300, CONTACTS), (400, CONTACTS)]
    revisions = make_updated_run_config(updates).revisions
    assert [item.is_redundant for item in revisions] == [False, False, True, False, True]


def test_live_changes_may_follow_and_be_redundant_updates():
    run_config = make_updated_run_config([(100, CONTACTS)])
    expected = summarize_run(run_config)
    planned = list_passes((20_000, 20_900), node="o0", peer="st", rate=200_000, delay="600 s")[:1]
    for time in UPDATE_TIMES:
        scenario = apply_changes(rebuild_scenario(run_config), time, add_contacts=planned)
        run_config = change_run_config(run_config, scenario.branch.change)
    assert [item.is_redundant for item in run_config.revisions] == [False, *[True] * 4]
    assert summarize_run(run_config).flows == expected.flows
