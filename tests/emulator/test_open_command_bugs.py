"""Open bugs in which a confirmed command or option does not hold."""

import pytest

from lighttime.cluster.local.host_state import NodeStatus, compute_initial_elapsed_time
from lighttime.emulator.pacing import Pacer
from lighttime.plan.constants import HOUR, SECOND
from lighttime.scenario.commands import Command, CommandLog
from lighttime.scenario.pace import PaceSegment
from tests.emulator.test_live_changes import OUTAGE, make_relay
from tests.support.open_bugs import require_setup
from tests.support.rehearsals import Rehearsal

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-commands-do-not-hold.md"
)


def test_node_stores_the_plan_time_of_a_pause():
    """A node that restarts with a pending stop closes at its stored time."""
    pacer = Pacer(600.0, 0, 1)
    pacer.origin = 1
    pause = Command("pause", 660 * SECOND, 11 * SECOND // 10)
    pacer.load_log(CommandLog((pause,)))
    stored_time = 0
    for elapsed_time in range(0, 10 * SECOND, SECOND // 50):
        pacer.update_wall_time(pacer.origin + elapsed_time)
        if pacer.request_clock_commit(pacer.wall_time, 0):
            stored_time = pacer.wall_time
    require_setup(pacer.wall_time == pause.time, "the node has reached the pause")
    assert stored_time == pause.time


def test_slow_clock_starts_at_the_end_of_a_long_fast_forward():
    fast_forward, speed = 200 * 24 * HOUR, 0.01
    nodes = [NodeStatus(0, plan_time=fast_forward)]
    pacer = Pacer(speed, 0, 1)
    pacer.origin = 1
    pacer.update_wall_time(pacer.origin + compute_initial_elapsed_time(nodes, PaceSegment(speed)))
    assert pacer.wall_time == pytest.approx(fast_forward, abs=SECOND)


def test_later_change_is_not_silently_overridden_by_an_earlier_one(tmp_path):
    """The outage delays the first change, and changes apply in the order of their times."""
    rehearsal = Rehearsal(tmp_path, make_relay())
    rehearsal.load_change(1000 * SECOND)
    first = rehearsal.apply_change(OUTAGE | {"products": [{"flow": "science", "priority": "bulk"}]})
    second = rehearsal.apply_change({"products": [{"flow": "science", "priority": "expedited"}]})
    assert second.time > first.time or rehearsal.warnings
