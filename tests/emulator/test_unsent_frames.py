"""A paced sender is killed after it has committed a transfer, but before its frames have left."""

import pytest

from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import SECOND
from lighttime.protocol.timers import Scheduler
from lighttime.store.memory import MemoryStore
from tests.emulator.test_frame_history import RECEIVER, SENDER, count_delivered, kill_node
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

BUNDLE_COUNT = 10
OPEN_BUG = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-resumed-transfer-never-sent.md"
)


@pytest.mark.parametrize("has_history", [False, pytest.param(True, marks=OPEN_BUG)])
def test_restarted_sender_uses_idle_airtime_for_blocks_that_never_left(has_history):
    contacts = make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 600)
    flow = make_flow("a", "b", size=100_000, count=BUNDLE_COUNT, interval=0.1)
    run_config = make_run_config(contacts, [flow], end=2000)
    simulation = Simulation(run_config, [MemoryStore(), MemoryStore()])
    for node in simulation.nodes if has_history else ():
        node.start_frame_history(0)
    simulation.run_until(300 * SECOND)
    sender = simulation.nodes[SENDER]
    sender.committer.write_commit(sender.now, True)
    simulation.nodes[RECEIVER]._inbox = Scheduler(0)  # the frames still awaited that sync
    kill_node(simulation, SENDER)
    assert count_delivered(simulation) == BUNDLE_COUNT
