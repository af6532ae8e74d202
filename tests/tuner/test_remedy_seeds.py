"""A remedy of `report` that cures the run's seed only by chance."""

import pytest

from lighttime.analysis.explain.remedies import describe_seed_test
from lighttime.replay.runner import InlineExecutor
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.remedies.replay import list_candidate_changes, try_remedies
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from tests.support.tuning import create_runner


@pytest.fixture(scope="module")
def report():
    """Both downlinks end before a repair. More storage at `r` moves data to its other losses."""
    contacts = []
    for relay, start in ("r", 400), ("s", 500):
        contacts += make_bidirectional_contacts("a", relay, start - 400, start - 340, 1e5, 0.01)
        contacts += make_bidirectional_contacts(relay, "b", start, start + 30, 1e5, 100, 0.003)
    flows = [make_flow("a", "b", count=12, size=40_000)]
    scenario = make_scenario(contacts, flows, end=3000, storage={"r": 170_000})
    runner, run_config = create_runner(scenario), build_run_config(scenario)
    ((result,),) = runner.replay_changes("", [[]], [runner.model.own_sample])
    candidates = list_candidate_changes(run_config, result.outcome)
    return try_remedies(run_config, candidates, 6000, 1, executor=InlineExecutor())


def test_best_remedy_is_replayed_with_further_seeds(report):
    counts = report.seed_test.remedy_counts
    assert not report.best.undelivered_count and len(counts) == 8
    assert f"is on time with {counts.count(0)} instead of" in describe_seed_test(report.seed_test)


@pytest.mark.xfail(strict=True, reason="the search ends at the first change that cures one seed")
def test_best_remedy_cures_further_seeds_if_a_longer_pass_would(report):
    assert not any(report.seed_test.remedy_counts)
