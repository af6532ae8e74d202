import numpy as np
import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.name_classes import compress_names, group_names
from lighttime.replay.bracket import Bracket
from lighttime.replay.outcome import ClassOutcome, Outcome
from lighttime.replay.ranking import Comparison
from lighttime.replay.samples import Sample
from lighttime.scenario.changes import Change
from lighttime.tuner.search.combinations import Experiment
from lighttime.tuner.search.limits import estimate_tail
from lighttime.tuner.search.validation import Validation, bound_failure_rate


def make_outcome(latency=1000, rare_latency=1000, late=0, undelivered=0, waste=500):
    """A common and a rare class of one priority, and 1,000 s of airtime."""

    def make_class(value):
        delivered = 100 - undelivered
        return ClassOutcome("", 0, 100, 100, delivered, delivered, late, late, *[value] * 4, 0)

    common, rare = make_class(latency), make_class(rare_latency)
    return Outcome([common], [common, rare], [], [1000 * SECOND], waste * SECOND, [], [1], [])


@pytest.mark.parametrize(
    ("before", "after", "is_better", "is_worse"),
    [
        ({}, {}, False, False),
        ({}, {"waste": 0}, True, False),
        ({}, {"waste": 450, "latency": 1040}, False, True),
        ({}, {"waste": 0, "latency": 1040}, True, False),
        ({}, {"waste": 0, "latency": 1400}, True, False),
        ({}, {"waste": 0, "latency": 2100}, False, True),
        ({}, {"waste": 550, "latency": 900}, True, False),
        ({}, {"waste": 900, "latency": 900}, False, True),
        ({}, {"latency": 500, "rare_latency": 1110}, False, True),
        ({}, {"latency": 500, "late": 1}, False, True),
        ({"late": 1}, {"latency": 5000}, True, False),
        ({"late": 9}, {"undelivered": 1}, False, True),
    ],
)
def test_ranking_is_by_delivery_then_storms_then_latency_then_airtime(
    before, after, is_better, is_worse
):
    comparison = Comparison([make_outcome(**before)], [make_outcome(**after)])
    assert (comparison.is_better, comparison.is_worse) == (is_better, is_worse)


def test_failure_rate_bound_is_that_of_clopper_and_pearson():
    counts = (0, 30), (0, 100), (1, 100), (5, 5)
    assert [bound_failure_rate(*pair) for pair in counts] == [0.096, 0.03, 0.047, 1]


def test_validation_passes_only_after_its_last_sample():
    samples = [Sample(seed) for seed in range(100)]
    assert not Validation(samples, [make_outcome()] * 96).has_verdict
    assert Validation(samples, [make_outcome()] * 97 + [make_outcome(late=1)] * 3).has_passed
    assert not Validation(samples, [make_outcome()] * 96 + [make_outcome(late=1)] * 4).has_passed


def test_unfinished_validation_fails_only_if_the_remaining_samples_cannot_pass_it():
    samples = [Sample(seed) for seed in range(100)]
    assert not Validation(samples, [make_outcome(late=1)] * 3).has_verdict
    assert Validation(samples, [make_outcome(late=1)] * 4).has_failed


@pytest.mark.parametrize(
    ("wins", "losses", "expected"), [(4, 0, True), (3, 0, False), (7, 4, False)]
)
def test_gain_must_exceed_chance(wins, losses, expected):
    after = [0] * wins + [2] * losses + [1] * (16 - wins - losses)
    comparison = Comparison(
        [make_outcome(late=1)] * 16, [make_outcome(late=late) for late in after]
    )
    assert (comparison.is_better, comparison.is_reliably_better) == (True, expected)


@pytest.mark.parametrize("miss_count", range(5))
def test_rare_gain_in_delivery_does_not_hide_a_gain_in_every_sample(miss_count):
    before = [make_outcome(late=int(index < miss_count)) for index in range(16)]
    assert Comparison(before, [make_outcome(waste=0)] * 16).is_reliably_better


@pytest.mark.parametrize(("miss_count", "expected"), [(0, True), (3, True), (4, False)])
def test_only_misses_beyond_chance_justify_a_storm(miss_count, expected):
    after = [make_outcome(waste=0, late=int(index < miss_count)) for index in range(16)]
    assert Comparison([make_outcome()] * 16, after).ends_storm_without_proved_cost == expected


def test_screening_does_not_restore_a_storm_for_one_miss_less():
    sessions, timers = Change("sessions"), Change("timers")
    results = {
        (): [make_outcome(undelivered=50)],
        (sessions,): [make_outcome()],
        (sessions, Change("retries")): [make_outcome()],
        (sessions, timers): [make_outcome(waste=0, late=1)],
    }
    experiment = Experiment(None, "", None, [], results=results)
    assert experiment.select_best_combination((sessions, timers)) == (sessions, timers)


def test_tail_estimate_is_the_gumbel_quantile():
    maxima = np.random.default_rng(0).gumbel(1000, 100, 200)
    assert estimate_tail(maxima) == pytest.approx(1000 + 100 * np.log(1000), rel=0.1)


@pytest.mark.parametrize("count", [1, 3])
def test_bracket_finds_every_threshold_without_exceeding_its_stride(count):
    for threshold in range(21):
        bracket = Bracket(20, 6, 4)
        while steps := bracket.list_next_steps(count):
            bracket.results |= {step: step >= threshold for step in steps}
        assert (bracket.lower_step, bracket.upper_step) == (threshold - 1, threshold)
        assert max(bracket.results) <= max(6, threshold + 3)


def test_class_does_not_capture_unrelated_names():
    groups = group_names(["M2020", "MRO", "DSS-14", "DSS-43"])
    assert groups == {"M2020": ["M2020"], "MRO": ["MRO"], "DSS-*": ["DSS-14", "DSS-43"]}
    names = [f"rover{index}" for index in range(100)]
    assert list(group_names([*names, "rover-hub"])) == ["rover*", "rover-hub"]


def test_pattern_is_used_only_if_every_name_that_it_matches_agrees():
    values = {"p1": "a", "p2": "a", "q1": "a", "q2": "b"}
    assert compress_names(values, values) == {"p*": "a", "q1": "a", "q2": "b"}
    assert compress_names(values, [*values, "ping"]) == values
