"""A host that was replaced may have the only evidence of a rollback."""

import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from lighttime.cluster.manifest import read_manifest, update_manifest
from tests.support.backups import back_up_host, continue_on, pause_run
from tests.support.cluster import Daemon, wait_until


@pytest.fixture
def restored_cluster(ssh_cluster, testbed):
    """Host a was restored, and all daemons have ended. Only host b has the bundle "late"."""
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
    return cluster


def replace_host(cluster, testbed):
    """Continue with another machine as host b, while the old one refuses logins."""
    # The replacement shares this machine, so it could read the old directory if that were recorded.
    layout = replace(read_manifest(cluster.run_directory).layout, used_directories=[])
    update_manifest(cluster.run_directory, layout=layout, host_directories={})
    old_directory = cluster.daemons.pop("b").directory
    cluster.start_daemons("b")
    cluster.directories["b"] = testbed.directory / "replacement"
    script_path = testbed.directory / "bin/ssh"
    script = script_path.read_text()
    condition = f'\ncase "$* " in *" {old_directory} "*) exit 255;; esac\n'
    script_path.write_text(script.replace("\n", condition, 1))
    continue_on(cluster, "ab")
    script_path.write_text(script)


@pytest.mark.parametrize("has_launcher", [False, True])
def test_audit_asks_a_host_whose_name_a_replacement_has(restored_cluster, testbed, has_launcher):
    replace_host(restored_cluster, testbed)
    if not has_launcher:
        restored_cluster.launcher.kill()
    assert "have diverged" in testbed.run_command("stop", "run", expected_status=1)


def test_extract_asks_a_host_whose_name_a_replacement_has(restored_cluster, testbed):
    replace_host(restored_cluster, testbed)
    restored_cluster.shut_down()
    for name in ("a", "replacement"):
        shutil.rmtree(testbed.directory / name)
    testbed.run_command("extract", "run", "--out", "out", expected_status=1)  # it is unverified
    assert [path.read_text() for path in (testbed.directory / "out").rglob("late")] == ["late"]


def test_audit_reads_the_earlier_directory_of_a_host(restored_cluster, testbed):
    restored_cluster.directories["b"] = testbed.directory / "replacement"
    continue_on(restored_cluster, "ab")
    output = testbed.run_command("stop", "run", expected_status=1)
    assert f"host b (its earlier directory {testbed.directory / 'b'}) knows of" in output


def test_earlier_directory_outlasts_a_rename_and_the_run_directory(restored_cluster, testbed):
    cluster = restored_cluster
    directory = cluster.directories["c"] = testbed.directory / "c"
    cluster.daemons["c"] = Daemon(None, directory, cluster.daemons.pop("b").port)
    continue_on(cluster, "ac")
    cluster.launcher.kill()
    shutil.rmtree(cluster.run_directory)
    cluster.start_resume("ac")
    wait_until((cluster.run_directory / "endpoints.json").exists, "the directory is rebuilt")
    output = testbed.run_command("stop", "run", expected_status=1)
    assert f"host c (its earlier directory {testbed.directory / 'b'}) knows of" in output
    testbed.run_command("extract", "run", "--out", "out", expected_status=1)
    saved = sorted(path.read_text() for path in (testbed.directory / "out").glob("[!.]*"))
    assert saved == ["after", "early", "late", "paused"]
