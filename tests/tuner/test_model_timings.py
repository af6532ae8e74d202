"""The timings with which the model of ION's route search checks a plan at its capacity."""

import math
from random import Random

import pytest

from lighttime.plan.constants import SECOND
from lighttime.tuner.export.ion_routes import IonRoutingModel
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.export.queue_model import TIMINGS, Timing
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

HALF_SECOND_TIMINGS = [
    Timing(opening * SECOND // 2, block * SECOND // 2) for opening in range(7) for block in range(5)
]


def build_export(seed, count):
    random, contacts = Random(seed), []
    for hop in "ar", "aq", "rq", "re", "qe":
        start, delay = random.randint(0, 20), random.choice([0, 1, 3])
        for _ in range(3):
            end = start + random.choice([6, 15, 25, 40])
            rate = random.choice([2e4, 1e5, 2e5, 4e5])
            contacts += make_bidirectional_contacts(*hop, start, end, rate, delay)
            start = end + random.choice([0, 3, 10, 25])
    flow = make_flow("a", "e", size=8000, count=count, start=5, interval=0.2)
    scenario = make_scenario(contacts, [flow], settings=["max_bundle_size=8 kB"])
    return ExportModel(scenario.plan, scenario.settings)


def has_misses(export, timings):
    models = (IonRoutingModel(export.plan, export.bundles, timing) for timing in timings)
    return any(model.count_misses(math.inf) for model in models)


@pytest.mark.parametrize(
    ("seed", "count"),
    [
        (69, 23),
        (88, 27),
        pytest.param(117, 98, marks=pytest.mark.xfail(strict=True, reason="timings are a sample")),
    ],
)
def test_miss_with_any_wait_in_range_is_found(seed, count):
    export = build_export(seed, count)
    assert has_misses(export, TIMINGS) == has_misses(export, HALF_SECOND_TIMINGS) is True
