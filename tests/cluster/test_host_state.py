import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

import pytest

from lighttime.cluster.local.host_state import HostState, StatusTable
from lighttime.cluster.local.process_lock import kill_holders
from lighttime.emulator.context import PHASE_CLOSED, STATUS_PHASE
from tests.support.cluster import find_local_hosts, wait_for_status
from tests.support.live_run import make_chain_scenario, start_live_run

SUPERVISOR_WARM_UP_S = 4


def test_equal_inode_numbers_on_two_devices_give_two_runtime_directories(tmp_path):
    def get_runtime_directory(device):
        with patch.object(Path, "stat", return_value=SimpleNamespace(st_dev=device, st_ino=13)):
            return HostState(tmp_path, "run").runtime_directory

    assert get_runtime_directory(1) != get_runtime_directory(2)


def test_no_supervisor_starts_while_the_runtime_directory_is_removed(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario()) as run:
        run.wait_for_nodes("rover")
        run.command.kill()
        (host,), (other_handle,) = (find_local_hosts(run.directory) for _ in range(2))
        remove_runtime_directory = host.state.remove_runtime_directory

        def start_supervisor_and_remove():
            other_handle.restart_supervisor()
            time.sleep(SUPERVISOR_WARM_UP_S)
            assert host.state.supervisor_lock.get_holder() is None
            remove_runtime_directory()

        with patch.object(host.state, "remove_runtime_directory", start_supervisor_and_remove):
            host.kill_processes()
        wait_for_status(run.directory, "running")
        other_handle.kill_processes()


@pytest.mark.parametrize("is_active", [True, False])
def test_restarted_host_reports_no_progress_of_killed_nodes(tmp_path, is_active):
    """The table of an inactive host may be the only record that its nodes have closed."""
    with start_live_run(tmp_path, make_chain_scenario()) as run:
        run.wait_for_nodes("rover")
        run.command.kill()
        (host,) = find_local_hosts(run.directory)
        kill_holders([host.state.supervisor_lock])
        host.state.kill_processes()
        if not is_active:
            host.state.deactivate()
            table = StatusTable(host.state.table_path)
            for node in host.get_status().nodes:
                table.get_row(node.node)[STATUS_PHASE] = PHASE_CLOSED
        assert host.get_status().progress
        with patch.object(host, "restart_supervisor"):
            host.start_nodes()
        assert bool(host.get_status().progress) != is_active
