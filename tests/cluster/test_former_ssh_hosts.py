"""Hosts with `ssh` that a run has omitted or replaced."""

import shutil
from pathlib import Path

from lighttime.cluster.manifest import read_manifest
from tests.support.backups import back_up_host, continue_on, pause_run


def test_audit_asks_an_omitted_host_whose_daemon_it_starts(ssh_cluster, testbed):
    testbed.expected_exception = "FencedError"
    cluster = ssh_cluster
    cluster.start_run("ab")
    pause_run(cluster)
    backup = back_up_host(cluster, "a", "backup")
    cluster.submit_bundle("late")
    cluster.shut_down()
    run_id = read_manifest(cluster.run_directory).layout.run_id
    for path in Path("/dev/shm").glob(f"lighttime-{run_id}-*"):  # as a reboot does
        shutil.rmtree(path, ignore_errors=True)
    shutil.rmtree(cluster.daemons["a"].directory)
    backup.rename(cluster.daemons["a"].directory)
    script_path = testbed.directory / "bin/ssh"
    script = script_path.read_text()
    script_path.write_text(script.replace("\n", '\ncase " $* " in *" b "*) exit 255;; esac\n', 1))
    continue_on(cluster, "a")
    script_path.write_text(script)
    assert "have diverged" in testbed.run_command("stop", "run", expected_status=1)


def test_replacement_machine_uses_its_own_default_directory(ssh_cluster, testbed, monkeypatch):
    cluster = ssh_cluster
    cluster.start_daemons(*"abc")
    cluster.directories["c"] = None
    cluster.start_run("abc")
    cluster.shut_down()
    shutil.rmtree(testbed.directory / "state")
    (testbed.directory / "state").touch()  # the new login cannot create the earlier path
    monkeypatch.setenv("XDG_STATE_HOME", str(testbed.directory / "replacement"))
    del cluster.daemons["c"]
    cluster.start_daemons("c")
    cluster.directories["c"] = None
    cluster.move_run("abc")
    cluster.check_bundles()
