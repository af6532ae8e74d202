"""Open bugs in the state, the plan time and the restart counts that a run reports."""

import pytest
from msgspec.structs import replace

from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch import in_process_run
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.launch.status import build_run_status, get_run_status
from lighttime.cluster.local.host_state import NodeStatus
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import Manifest
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout
from lighttime.emulator.context import PHASE_RUNNING
from lighttime.plan.constants import HOUR, SECOND
from lighttime.scenario.pace import PaceSegment
from tests.support.open_bugs import require_setup
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

HOSTS = [HostEntry("127.0.0.1", name=name) for name in "ab"]
LAYOUT = Layout("0" * 16, ["rover", "station"], [0, 1], 1.0, HOSTS, [1, 0], epoch=1)
MANIFEST = Manifest(LAYOUT, HOUR, "real", has_started=True)

FALSE_STATE = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-status-during-recovery.md"
)


class LauncherKilledError(BaseException):
    pass


def make_running_status(host, **fields):
    node = NodeStatus(host, pid=1000 + host, phase=PHASE_RUNNING, plan_time=100 * SECOND)
    return HostStatus(epoch=1, nodes=[node], is_active=True, has_supervisor=True, **fields)


def install_host(directory):
    """Install an epoch in which the rover has started four times."""
    (directory / "input").mkdir()
    host = LocalHost(directory, LAYOUT.run_id)
    host.install_assignment(Assignment(replace(LAYOUT, start_counts=[4, 1]), 0))
    return host


@FALSE_STATE
def test_failover_without_a_launcher_is_not_shown_as_interrupted(tmp_path):
    """The daemons have installed the epoch, and have not started their supervisors yet."""
    statuses = [HostStatus(epoch=1, nodes=[NodeStatus(host)], is_active=True) for host in (0, 1)]
    status = build_run_status(tmp_path, MANIFEST, statuses, has_launcher=False)
    assert status.state in ("starting", "stalled")


@FALSE_STATE
def test_failure_of_a_fenced_epoch_is_not_the_failure_of_the_run(tmp_path):
    failure = "the mirror refused the node: its epoch is 0, but the run resumed in epoch 1"
    statuses = [make_running_status(0), HostStatus(epoch=0, failure=failure)]
    assert build_run_status(tmp_path, MANIFEST, statuses).state != "failed"


@FALSE_STATE
def test_added_host_keeps_the_restart_counts_of_its_nodes(tmp_path):
    assert install_host(tmp_path).state.read_start_counts([0]) == {0: 4}


@FALSE_STATE
def test_loss_of_the_unsynced_snapshot_keeps_the_restart_counts(tmp_path):
    (tmp_path / "control").mkdir()
    state = install_host(tmp_path).state
    require_setup(state.read_start_counts([0]) == {0: 4}, "the snapshot has the start count")
    state.snapshot_path.write_bytes(b"")  # as after a power loss
    assert state.read_start_counts([0]) == {0: 4}


@FALSE_STATE
def test_stop_ends_an_interrupted_in_process_run_at_its_reached_time(tmp_path, monkeypatch):
    def interrupt_launcher(*arguments, **options):
        status = build_run_status(*arguments, **options)
        if status.plan_time_s >= 1000:
            raise LauncherKilledError
        return status

    contacts = make_bidirectional_contacts("a", "b", 0, 100_000)
    run_config = make_run_config(contacts, [make_flow("a", "b")], payload_mode="virtual")
    with monkeypatch.context() as patch, pytest.raises(LauncherKilledError):
        patch.setattr(in_process_run, "_STATUS_INTERVAL_S", 0)
        patch.setattr(in_process_run, "build_run_status", interrupt_launcher)
        Launcher(tmp_path).start_run(run_config, in_process=True, job_count=1)
    status = get_run_status(tmp_path)
    require_setup(status.state == "interrupted" and status.plan_time_s, "the run has progress")
    Launcher(tmp_path).stop_run()
    assert get_run_status(tmp_path).plan_time_s >= status.plan_time_s


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-commands-do-not-hold.md"
)
def test_lagging_run_is_not_paused_before_its_nodes_reach_the_pause(tmp_path):
    pace = PaceSegment(200_000, is_paused=True, plan_time=3000 * SECOND)
    statuses = [make_running_status(host, pace=pace, elapsed_time=SECOND) for host in (0, 1)]
    status = build_run_status(tmp_path, MANIFEST, statuses)
    assert status.state != "paused" or status.plan_time_s == 3000
