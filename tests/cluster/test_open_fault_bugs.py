"""Open bugs in which a fault of one host or file costs more than time."""

import errno
import os
import shutil
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, closing
from unittest.mock import Mock

import pytest
from msgspec.structs import replace

from lighttime.cluster.consensus.proposer import Role
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Vote, VoterState
from lighttime.cluster.durable_files import write_record
from lighttime.cluster.launch.command_registers import FileRegister
from lighttime.cluster.launch.deployment import Deployment
from lighttime.cluster.launch.failover import Failover, SiteState
from lighttime.cluster.launch.monitor import Monitor
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.local import command_log
from lighttime.cluster.local.host_state import StatusTable
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.local.process_lock import is_process_alive
from lighttime.cluster.local.results import export_results
from lighttime.cluster.manifest import MANIFEST_NAME, Manifest
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout, Origin
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.emulator.context import STATUS_WALL_ORIGIN
from lighttime.plan.constants import HOUR, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.commands import COMMAND_LOG_PATH, Command, read_command_log
from lighttime.transport.cluster_key import read_key
from tests.support.cluster import find_local_hosts, reserve_port, wait_until
from tests.support.open_bugs import require_setup
from tests.support.paced_cluster import Cluster

KEY = b"0123456789abcdef-test"
LOCAL_LAYOUT = Layout("0" * 16, ["rover"], [0])
READ_ONLY_DISK = """
import errno, os, sys
def refuse_write(event, arguments):
    is_write = event == "open" and arguments[2] & (os.O_WRONLY | os.O_RDWR)
    if is_write or event in ("os.mkdir", "os.rename", "os.remove"):
        if str(arguments[0]).startswith({directory!r}) and os.path.exists({marker!r}):
            raise OSError(errno.EROFS, os.strerror(errno.EROFS))
sys.addaudithook(refuse_write)
"""


def mark_open_bug(title, raises=AssertionError):
    return pytest.mark.xfail(strict=True, raises=raises, reason=f"journal/bugs/open-{title}.md")


@pytest.fixture
def layout():
    """A paced run on three hosts, whose ports have no daemon."""
    with ExitStack() as ports:
        hosts = [HostEntry("127.0.0.1", ports.enter_context(reserve_port()), n) for n in "abc"]
        yield replace(
            LOCAL_LAYOUT,
            speed=1.0,
            hosts=hosts,
            mirror_hosts=[1],
            second_mirror_hosts=[2],
            epoch_id="first",
        )


def install_host(directory, layout):
    (directory / "input").mkdir(parents=True)
    host = LocalHost(directory, layout.run_id)
    host.install_assignment(Assignment(layout, 0))
    return host.state


@mark_open_bug("failed-disk-blocks-cluster")
def test_host_with_a_failed_disk_stops_advertising_its_epoch(layout):
    layout = replace(layout, failover_timeout=SECOND // 5)
    site = Mock(run_directory=None)
    site.read_state.return_value = SiteState(layout, "a", Origin(), layout.epoch_id)
    with closing(Failover(site, KEY)) as failover:
        wait_until(lambda: failover.get_heartbeat().active_epoch_id, "the epoch is advertised")
        site.read_state.side_effect = OSError(errno.EIO, os.strerror(errno.EIO))
        time.sleep(5 * layout.failover_timeout / SECOND)
        assert not failover.get_heartbeat().active_epoch_id


@mark_open_bug("failed-disk-blocks-cluster", TimeoutError)
def test_majority_of_the_voters_does_not_wait_for_a_blocked_one(layout, monkeypatch):
    """Keepalives restart the timeout of a request, so it lasts as long as the disk blocks."""
    record = EpochRecord(replace(layout, failover_timeout=SECOND // 5))
    disk_unblocked = threading.Event()

    def ask_voter(host, _request):
        if host.entry.name == "c":
            disk_unblocked.wait()
        return Vote(host.entry.name, VoterState(record), is_trusted=True)

    monkeypatch.setattr(RemoteHost, "ask_voter", ask_voter)
    voters = Voters(record, Role.LAUNCHER, layout.hosts, KEY)
    with closing(voters), ThreadPoolExecutor(1) as executor:
        survey = executor.submit(voters.survey_voters)
        try:
            survey.result(timeout=2)
        finally:
            disk_unblocked.set()
            require_setup(survey.result().has_majority(), "the votes are a majority")


@mark_open_bug("failed-disk-blocks-cluster", TimeoutError)
def test_collection_does_not_wait_for_a_blocked_host_that_only_votes(tmp_path, layout):
    entries = [*layout.hosts[:2], replace(layout.hosts[2], voter_only=True)]
    layout = replace(
        layout, speed=None, hosts=entries, second_mirror_hosts=[], failover_timeout=SECOND // 5
    )
    (tmp_path / "control").mkdir()
    write_record(tmp_path / MANIFEST_NAME, Manifest(layout, HOUR, "real", has_started=True))
    hosts, disk_unblocked = [Mock(), Mock(), Mock()], threading.Event()
    hosts[2].collect_results = lambda _directory: disk_unblocked.wait()
    with closing(Deployment(layout, hosts)) as deployment, ThreadPoolExecutor(1) as executor:
        monitor = Monitor(tmp_path, deployment, threading.Event(), Mock())
        transfer = executor.submit(monitor._transfer_results, tmp_path)
        try:
            assert transfer.result(timeout=2) == ["c"]
        finally:
            disk_unblocked.set()
            transfer.result()


@mark_open_bug("failed-disk-blocks-cluster")
def test_host_with_a_read_only_disk_cannot_join_an_epoch(testbed, customize_python):
    directory, marker = testbed.directory / "voter", testbed.directory / "read-only"
    customize_python(READ_ONLY_DISK.format(directory=str(directory), marker=str(marker)))
    entry = HostEntry("127.0.0.1", testbed.start_daemon("voter").port, "voter")
    with closing(RemoteHost(entry, read_key(testbed.key_file), LOCAL_LAYOUT.run_id)) as host:
        require_setup(host.can_rejoin([]), "the disk has space")
        marker.touch()
        assert not host.can_rejoin([])


@mark_open_bug("transient-errors-are-final", FileNotFoundError)
def test_results_are_exported_after_the_logs_were_deleted(tmp_path):
    state, exporter = install_host(tmp_path, LOCAL_LAYOUT), Mock()
    shutil.rmtree(state.log_directory)
    export_results(state, exporter)
    exporter.export_stores.assert_called_once()


@mark_open_bug("transient-errors-are-final")
def test_daemon_with_a_new_key_replaces_the_supervisor_with_the_old_one(testbed):
    testbed.expected_exception = "."  # the surviving processes log their failed connections
    cluster = Cluster(testbed)
    cluster.start_run("ab")
    (host,) = find_local_hosts(cluster.daemons["a"].directory)
    cluster.launcher.kill()
    for daemon in cluster.daemons.values():
        daemon.command.kill()
    supervisor_pid = host.state.supervisor_lock.get_holder()
    require_setup(supervisor_pid, "the supervisor survives its daemon")
    testbed.write_key("cluster.key", "fedcba9876543210-test")
    cluster.start_daemons("a", "b")
    time.sleep(1)
    assert not is_process_alive(supervisor_pid)


@mark_open_bug("commands-do-not-hold")
def test_command_that_a_full_disk_refuses_leaves_the_clock_running(tmp_path, monkeypatch):
    layout = replace(LOCAL_LAYOUT, speed=1.0)
    state = install_host(tmp_path, layout)
    log_path = tmp_path / COMMAND_LOG_PATH

    def write_to_last_block(path, record, **options):
        if path == log_path and path.exists():
            raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
        write_record(path, record, **options)

    monkeypatch.setattr(command_log, "write_record", write_to_last_block)
    state.create_runtime_directory(3)
    try:
        state.get_release_path().touch()
        command_log.create_runtime_log(state)
        StatusTable(state.table_path).get_row(0)[STATUS_WALL_ORIGIN] = time.monotonic_ns()
        register = FileRegister(tmp_path, Manifest(layout, HOUR, "real", has_started=True))
        with closing(register), pytest.raises((OSError, InputError), match="No space"):
            register.append_command(lambda hold_time: Command("pause", hold_time, hold_time))
        assert read_command_log(state.runtime_directory).hold_time is None
    finally:
        state.remove_runtime_directory()
