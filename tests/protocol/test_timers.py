from random import Random

import pytest

from lighttime.plan.constants import NEVER
from lighttime.protocol.timers import Scheduler, Timer


@pytest.mark.parametrize("seed", range(3))
def test_timers_leave_by_deadline_and_then_in_the_order_in_which_they_were_set(seed):
    random = Random(seed)
    scheduler, timers, expected = Scheduler(0), [Timer() for _ in range(60)], {}
    for step in range(4000):
        timer, choice = random.choice(timers), random.random()
        if choice < 0.6:
            scheduler.set_timer(timer, random.randrange(20))
            expected[timer] = (timer.deadline, step)
        elif choice < 0.8:
            timer.cancel()
            expected.pop(timer, None)
        elif expected:
            first = min(expected, key=expected.get)
            assert scheduler.pop_timer() is first
            del expected[first]
        assert scheduler.get_next_deadline() == min(expected.values(), default=(NEVER,))[0]
