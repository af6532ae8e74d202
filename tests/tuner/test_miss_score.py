import pytest

from lighttime.plan.constants import BULK, EXPEDITED, NORMAL, SECOND
from lighttime.replay.outcome import ClassOutcome, Outcome
from lighttime.replay.ranking import Comparison


def make_outcome(missed_priority):
    """One of the 100 submissions of `missed_priority` is undelivered."""
    classes = []
    for priority in (BULK, NORMAL, EXPEDITED):
        count = 100 - (priority == missed_priority)
        classes.append(ClassOutcome("", priority, 100, 100, count, count, 0, 0, *[SECOND] * 4, 0))
    return Outcome(classes, classes, [], [SECOND], 0, [], [1], [])


@pytest.mark.parametrize(("lower", "higher"), [(BULK, NORMAL), (NORMAL, EXPEDITED)])
def test_miss_at_a_higher_priority_is_worse(lower, higher):
    assert Comparison([make_outcome(lower)], [make_outcome(higher)]).is_worse
    assert Comparison([make_outcome(higher)], [make_outcome(lower)]).is_better
