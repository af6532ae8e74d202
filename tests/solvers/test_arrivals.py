from random import Random

import numpy as np
import pytest

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.settings import Settings
from lighttime.solvers.arrivals import ArrivalFinder
from tests.support.scenarios import make_scenario

NODE_NAMES = "abcde"
PLAN_END = 40


def relax_arrivals(contacts, source, time):
    """Return the earliest arrivals by Bellman-Ford, if "c" does not forward."""
    arrivals = {source: time}
    for _ in NODE_NAMES:
        for sender, receiver, start, end, _, delay in contacts:
            if arrivals.get(sender, NEVER) < end and (sender != "c" or source == "c"):
                arrival = max(start, arrivals[sender]) + delay + 1
                arrivals[receiver] = min(arrival, arrivals.get(receiver, NEVER))
    return arrivals


@pytest.mark.parametrize("seed", range(10))
def test_both_search_directions_agree_with_relaxation(seed):
    random = Random(seed)
    contacts = [
        (sender, receiver, start, start + random.randint(1, 8), 8, random.randrange(12))
        for sender in NODE_NAMES
        for receiver in NODE_NAMES.replace(sender, "")
        for start in random.sample(range(0, PLAN_END, 8), random.randrange(3))
    ]
    plan = make_scenario(contacts, nodes=NODE_NAMES, non_transit="c", end=PLAN_END).plan
    finder = ArrivalFinder(plan, Settings())
    for time in range(PLAN_END):
        expected = relax_arrivals(contacts, "a", time)
        for node, name in enumerate(NODE_NAMES):
            arrival = finder.find_arrival(0, node, time * SECOND)
            assert arrival == min(NEVER, expected.get(name, NEVER) * SECOND)
            assert finder.find_arrivals(0, np.array([node]), time * SECOND) == [arrival]
            assert (time * SECOND <= finder.list_last_departures(node)[0]) == (arrival <= plan.end)
