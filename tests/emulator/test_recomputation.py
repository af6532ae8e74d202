import numpy as np
import pytest

from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema
from lighttime.plan.constants import EXPEDITED, SECOND
from tests.support.scenarios import both_ways, make_flow, make_run_config


@pytest.mark.parametrize("end_time_s", [150, 250, 350])
def test_replay_that_ends_before_during_or_after_a_downtime_leaves_intact_payloads(end_time_s):
    run_config = make_run_config(
        both_ways("a", "b", 500, 1000),
        [make_flow("a", "b", count=3, size=50_000, priority=EXPEDITED)],
        crashes=[("a", 200, 100)],
    )
    simulation = Simulation(run_config)
    simulation.nodes[0].payloads.is_recomputing = True
    simulation.run_until(end_time_s * SECOND)
    simulation.nodes[0].finish_recomputing()
    simulation.run_until(run_config.plan.end)
    assert simulation.nodes[1].agent.delivery.delivered_count == 3
    rows = np.frombuffer(b"".join(simulation.close()), np.int64).reshape(-1, schema.ROW_WIDTH)
    assert schema.REPAIR not in rows[:, 1]
