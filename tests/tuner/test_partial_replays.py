"""What tuning says if the budget ends before any replay has covered the whole plan."""

import pytest

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.settings_file import load_settings
from lighttime.replay import runner, simulation
from lighttime.replay.missed_traffic import PrefixOutcome
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_flow,
    make_run_config,
    make_scenario,
)

CONTACTS = [
    row
    for start in range(90, 2000, 100)
    for row in make_bidirectional_contacts("a", "b", start, start + 8)
]
FLOW = make_flow("a", "b", count=19, interval=100, lifetime=250)


@pytest.fixture(autouse=True)
def end_replays_early(monkeypatch):
    monkeypatch.setattr(simulation, "list_step_ends", lambda _: [1000 * SECOND])


@pytest.mark.parametrize(
    ("deadline", "expected"),
    [
        (250, (8, 0, NEVER)),
        (50, (10, 10, 50 * SECOND)),  # all are late
    ],
)
def test_prefix_counts_only_the_submissions_that_were_due(deadline, expected):
    run_config = make_run_config(CONTACTS, [FLOW | {"deadline": deadline}])
    result = simulation.measure_replay(run_config, simulation.ReplayLimits())
    assert (result.outcome, result.prefix) == (None, PrefixOutcome(1000 * SECOND, *expected))


def test_partial_replays_give_a_verdict_on_their_part(tune, monkeypatch):
    def get_remaining_seconds(self):
        return 600 * (self.replay_count + len(self._running) < 2)

    monkeypatch.setattr(runner.TrialRunner, "remaining_seconds", property(get_remaining_seconds))
    scenario = make_scenario(CONTACTS, [FLOW])
    result = tune(scenario, settings=load_settings(None, ["flows.*.lifetime=20s"]), job_count=2)
    assert (result.settings, result.get_exit_status()) == (scenario.settings, 1)
    start_note, corrected_note, *_ = result.notes
    assert "NOT on time: 1 of them missed up to 8 submissions, the first by" in start_note
    assert "all that was due in its part, at least 8 submissions" in corrected_note
