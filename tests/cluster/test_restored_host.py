"""A host without mirrors whose disk is restored from a backup."""

import errno
import os
import shutil

import pytest

from lighttime.client import Client
from lighttime.cluster.manifest import read_manifest
from lighttime.emulator.context import PHASE_RUNNING
from lighttime.scenario.writer import format_scenario, write_files
from tests.cluster.test_clock_start import DELAYED_CLOCK
from tests.support.cluster import find_local_hosts, read_summary, wait_for_status, wait_until
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

ROLLBACK_ERROR = "nodes/b is out of date"


class UnmirroredRun:
    """Node b has accepted a bundle since its host's directory was copied to `backup`."""

    def __init__(self, testbed, permission_path, epoch=0):
        self.testbed, self.directory = testbed, testbed.directory / "run"
        contacts = make_bidirectional_contacts(
            "a", "b", 0, 900, 1e6, 1
        ) + make_bidirectional_contacts("b", "c", 900_000, 10**6)
        scenario = make_scenario(contacts, [make_flow("a", "c", count=50, interval=10)])
        write_files(testbed.directory / "scenario", format_scenario(scenario))
        self.daemons = {name: testbed.start_daemon(name) for name in "xyz"}
        hosts_path = testbed.write_hosts_file(self.daemons.values())
        hosts_path.write_text("mirror = false\n" + hosts_path.read_text())
        options = "--hosts", hosts_path, "--speed", 100, "--fast-forward", "1000 s"
        self.launcher = testbed.start_command("run", "scenario", "--out", "run", *options)
        wait_for_status(self.directory, "running")
        if epoch:  # a disk that is replaced before the clock starts loses nothing
            self.launcher.kill()
            self.erase_host("x")
            self.launcher = testbed.start_command("resume", "run")
            wait_until(lambda: read_manifest(self.directory).layout.epoch, "epoch 1 has begun")
            wait_for_status(self.directory, "running")
        layout = read_manifest(self.directory).layout
        assert layout.epoch == epoch
        assert len(set(layout.node_hosts)) == 3
        self.relay = self.daemons[layout.get_host_name(layout.node_hosts[1])]
        self.relay.cut_power()
        shutil.copytree(self.relay.directory, testbed.directory / "backup")
        self.start_daemons([self.relay.directory.name])
        permission_path.touch()
        with Client(self.directory) as client:
            for node in "ab":
                client.submit(f"{node}:9", "c:9", b"committed under the clock")

    def start_daemons(self, names):
        for name in names:
            self.daemons[name] = self.testbed.start_daemon(name, self.daemons[name].port)

    def cut_power(self, names):
        for name in names:
            self.daemons[name].cut_power()

    def erase_host(self, name):
        self.cut_power([name])
        shutil.rmtree(self.daemons[name].directory)
        self.start_daemons([name])

    def swap_relay_directory(self):
        backup, temporary = (self.testbed.directory / name for name in ("backup", "temporary"))
        self.relay.directory.rename(temporary)
        backup.rename(self.relay.directory)
        temporary.rename(backup)

    def count_held_bundles(self):
        launcher = self.testbed.start_command("resume", "run")
        wait_for_status(self.directory, "running", lambda status: status.plan_time_s > 1100)
        self.testbed.run_command("stop", "run")
        launcher.wait_for_exit()
        return read_summary(self.directory)["bundles"]["held"]


@pytest.fixture
def run(request, testbed, customize_python):
    epoch = getattr(request, "param", 0)
    permission_path = testbed.directory / "start-clock"
    source = DELAYED_CLOCK.replace("layout.epoch", f"layout.epoch > {epoch}")
    customize_python(source.format(path=str(permission_path)))
    testbed.expected_exception = f"^FencedError|{ROLLBACK_ERROR}"
    return UnmirroredRun(testbed, permission_path, epoch)


@pytest.mark.parametrize(
    ("run", "has_launcher", "is_only_loss"),
    [(0, False, False), (0, False, True), (0, True, False), (0, True, True), (1, False, False)],
    indirect=["run"],
)
def test_restored_host_fails_the_run_until_its_disk_returns(
    testbed, run, has_launcher, is_only_loss
):
    if not has_launcher:
        run.launcher.kill()
    names = [run.relay.directory.name] if is_only_loss else list(run.daemons)
    run.cut_power(names)
    run.swap_relay_directory()
    run.start_daemons(names)
    (host,) = find_local_hosts(run.relay.directory)
    wait_until(
        lambda: (
            (status := host.get_status()).failure
            or read_manifest(run.directory).failure
            or any(node.phase >= PHASE_RUNNING for node in status.nodes if node.pid)
        ),
        "the relay runs, or the run has failed",
    )
    assert ROLLBACK_ERROR in host.get_status().failure + read_manifest(run.directory).failure
    if has_launcher:
        assert ROLLBACK_ERROR in run.launcher.wait_for_exit(1)
    assert ROLLBACK_ERROR in testbed.run_command("resume", "run", expected_status=1)
    run.cut_power([run.relay.directory.name])
    run.swap_relay_directory()
    run.start_daemons([run.relay.directory.name])
    assert run.count_held_bundles() == 52


@pytest.mark.parametrize("is_restored", [False, True])
def test_host_restored_from_a_backup_under_the_clock_fails_the_run(testbed, run, is_restored):
    name = run.relay.directory.name
    run.cut_power([name])
    shutil.rmtree(testbed.directory / "backup")
    shutil.copytree(run.relay.directory, testbed.directory / "backup")
    run.start_daemons([name])
    with Client(run.directory) as client:
        client.submit("b:9", "c:9", b"committed after the backup")
    run.cut_power([name])
    if is_restored:
        run.swap_relay_directory()
        run.start_daemons([name])
        assert ROLLBACK_ERROR in run.launcher.wait_for_exit(1)
        assert ROLLBACK_ERROR in testbed.run_command("resume", "run", expected_status=1)
        run.cut_power([name])
        run.swap_relay_directory()
    run.start_daemons([name])
    assert run.count_held_bundles() == 53


def test_forced_resume_continues_from_a_restored_host_and_fails_the_audit(testbed, run):
    name = run.relay.directory.name
    with Client(run.directory) as client:
        client.submit("b:9", "c:9", b"lost")
        run.cut_power([name])
        run.swap_relay_directory()
        run.start_daemons([name])
        assert ROLLBACK_ERROR in run.launcher.wait_for_exit(1)
        launcher = testbed.start_command("resume", "run", "--force")
        wait_until(lambda: read_manifest(run.directory).layout.epoch, "epoch 1 has begun")
        client.submit("b:9", "c:9", b"accepted")
    testbed.run_command("stop", "run", expected_status=1)
    assert "Audit passed" not in launcher.wait_for_exit(1)
    assert (run.directory / "summary.json").exists()


def test_deleted_service_record_is_no_rollback(run):
    run.launcher.kill()
    run.cut_power(run.daemons)
    (host,) = find_local_hosts(run.relay.directory)
    host.state.served_path.unlink()
    run.start_daemons(list(run.daemons))
    assert run.count_held_bundles() == 52


def test_existing_service_record_is_synced_before_it_is_acknowledged(run, monkeypatch):
    """The writer of the record may have failed between its rename and its directory sync."""
    (host,) = find_local_hosts(run.relay.directory)

    def fail_directory_sync(descriptor):
        if os.path.samestat(os.fstat(descriptor), host.state.control_directory.stat()):
            raise OSError(errno.EIO, "injected")

    assert host.state.read_served_epoch() == 0
    with monkeypatch.context() as patch:
        patch.setattr(os, "fsync", fail_directory_sync)
        with pytest.raises(OSError, match="injected"):
            host.record_service(0)


def test_host_restored_after_a_failed_resume_fails_the_run(testbed, run):
    testbed.expected_exception = f"^FencedError|{ROLLBACK_ERROR}|is empty and it has no mirror"
    name = run.relay.directory.name
    run.launcher.kill()
    run.erase_host(name)
    testbed.run_command("resume", "run", expected_status=1)
    run.cut_power([name])
    run.swap_relay_directory()
    run.start_daemons([name])
    launcher = testbed.start_command("resume", "run")
    wait_until(
        lambda: (
            launcher.process.poll() is not None or read_manifest(run.directory).served_epoch > 1
        ),
        "resume has failed, or the clock of epoch 2 has started",
    )
    assert launcher.process.poll() == 1, "the run continues from the backup"
    assert ROLLBACK_ERROR in launcher.wait_for_exit(1)
