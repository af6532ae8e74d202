"""A log that has ended says nothing about the passes that a change adds after its end."""

import pytest

from lighttime import apply_changes
from lighttime.plan.constants import SECOND
from lighttime.scenario.branch_samples import sample_contacts
from lighttime.scenario.branches import script_branch
from tests.support.pass_plans import build_orbiter, list_passes


@pytest.mark.parametrize("keeps_seed", [False, True])
def test_log_does_not_slow_an_added_pass_after_the_last_planned_one(keeps_seed):
    planned, log = list_passes((100, 200), (1000, 1100)), list_passes((100, 200), rate=50_000)
    base = build_orbiter(planned, actual_contacts=log)
    changed = apply_changes(base, 50, add_contacts=list_passes((2000, 2400)))
    option = apply_changes(script_branch(changed, keeps_seed), 500)
    contacts = sample_contacts(option, option.seed)
    rates = set(zip((contacts.start // SECOND).tolist(), contacts.rate.tolist(), strict=True))
    assert rates == {(100, 50_000), (1000, 100_000), (2000, 100_000)}
