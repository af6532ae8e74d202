import numpy as np

from lighttime.plan.constants import NEVER, SECOND
from lighttime.replay.runner import InlineExecutor
from lighttime.replay.service import replay_changes
from lighttime.scenario.changes import Change
from tests.support.tuning import make_relay_scenario

CHANGES = [(), (Change("", ("flows.*.lifetime=600s",)),)]


def test_delivery_times_agree_with_the_outcome_and_come_from_the_cache(tmp_path):
    scenario = make_relay_scenario(0.01)
    options = {"records_deliveries": True, "directory": tmp_path, "executor": InlineExecutor()}
    results = replay_changes(scenario, CHANGES, [1, 2], **options)
    for result in [*results[0], *results[1]]:
        times = result.deliveries.split_times()["science"]
        latencies = (times - np.arange(30) * 100 * SECOND)[times < NEVER]
        assert 30 - len(latencies) == result.outcome.undelivered_count
        assert latencies.max() == result.outcome.max_latency
    assert results[0][0].outcome.is_complete
    assert not results[1][0].outcome.is_complete
    assert results[0][0].outcome != results[0][1].outcome
    assert replay_changes(scenario, CHANGES, [1, 2], **options) == results  # with equal `seconds`
