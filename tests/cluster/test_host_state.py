import time
from pathlib import Path
from types import SimpleNamespace
from unittest.mock import patch

from lighttime.cluster.local.host_state import HostState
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
