"""A host that was replaced may have the only evidence of a rollback."""

import shutil
from pathlib import Path

import pytest

from lighttime.cluster.manifest import read_manifest
from tests.support.backups import back_up_host, continue_on, pause_run


@pytest.fixture
def restored_cluster(ssh_cluster, testbed):
    """Host a was restored, and continues with a new b. Only the old b has the bundle "late"."""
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
    old_directory = cluster.daemons.pop("b").directory
    cluster.start_daemons("b")
    cluster.directories["b"] = testbed.directory / "replacement"
    script_path = testbed.directory / "bin/ssh"
    script = script_path.read_text()
    condition = f'\ncase "$* " in *" {old_directory} "*) exit 255;; esac\n'
    script_path.write_text(script.replace("\n", condition, 1))
    continue_on(cluster, "ab")
    script_path.write_text(script)
    return cluster


@pytest.mark.xfail(
    strict=True, reason="`list_omitted_hosts` drops a host whose name is listed at another address"
)
def test_audit_asks_a_host_whose_name_a_replacement_has(restored_cluster, testbed):
    assert "have diverged" in testbed.run_command("stop", "run", expected_status=1)
