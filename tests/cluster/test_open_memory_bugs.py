"""Open bugs in the private memory of node processes."""

from pathlib import Path

import pytest

import lighttime
from lighttime.cluster.launch.status import get_run_status
from tests.cluster.test_apply import start_run, wait_for_time
from tests.support.cluster import get_node_pids
from tests.support.open_bugs import require_setup
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

MAX_GROWTH_SIZE = 100_000  # bytes per node, so 0.1 GB for 1,000 nodes


def read_private_memory(pid):
    text = Path(f"/proc/{pid}/smaps_rollup").read_text()
    return 1024 * int(text.partition("Private_Dirty:")[2].split()[0])


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-change-input-per-node.md"
)
def test_change_takes_little_memory_in_a_node_that_it_does_not_affect(testbed):
    contacts = [
        *make_bidirectional_contacts("a", "b", 0, 9000),
        *make_bidirectional_contacts("c", "d", 0, 9000),
    ]
    directory, _, _ = start_run(testbed, make_scenario(contacts))
    # The first command of any kind copies the pages of the code that reads commands.
    wait_for_time(directory, lighttime.set_run_speed(directory, 10).time)
    pids = get_node_pids(get_run_status(directory))
    start_size = read_private_memory(pids["d"])
    outage = {"faults": [{"kind": "outage", "link": "a->b"}]}
    status = wait_for_time(directory, lighttime.change_run(directory, outage).command.time)
    require_setup(get_node_pids(status) == pids, "no node has restarted")
    assert read_private_memory(pids["d"]) - start_size <= MAX_GROWTH_SIZE
