"""Backs up and continues a `paced_cluster.Cluster` without restarting its nodes."""

import contextlib
import shutil

from tests.support.cluster import wait_for_status, wait_until


def read_commit_times(directory):
    """Return the modification times of a daemon's logs and watermarks, by relative path."""
    patterns = "runs/*/*/*/current/log-?", "runs/*/control/witnesses/*"
    paths = [path for pattern in patterns for path in directory.glob(pattern)]
    return {path.relative_to(directory): path.stat().st_mtime_ns for path in paths}


def back_up_host(cluster, name, backup_name):
    """The nodes must be idle. A commit or a replaced control file meanwhile repeats the copy."""

    def copy_files():
        shutil.rmtree(backup, ignore_errors=True)
        directory = cluster.daemons[name].directory
        with contextlib.suppress(shutil.Error, FileNotFoundError):
            commit_times = read_commit_times(directory)
            shutil.copytree(directory, backup)
            return backup if read_commit_times(directory) == commit_times else None

    backup = cluster.testbed.directory / backup_name
    return wait_until(copy_files, "the backup is complete")


def pause_run(cluster):
    cluster.testbed.run_command("control", "run", "pause")
    wait_for_status(cluster.run_directory, "paused")
    cluster.submit_bundle("paused")


def continue_on(cluster, names):
    cluster.begin_epoch(names)
    cluster.submit_bundle("after")
