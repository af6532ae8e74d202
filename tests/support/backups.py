"""Backs up and continues a `paced_cluster.Cluster` without restarting its nodes."""

import contextlib
import shutil

from tests.support.cluster import wait_for_status, wait_until


def back_up_host(cluster, name, backup_name):
    """The nodes must be idle. A control file that is replaced meanwhile repeats the copy."""

    def copy_files():
        shutil.rmtree(backup, ignore_errors=True)
        with contextlib.suppress(shutil.Error):
            return shutil.copytree(cluster.daemons[name].directory, backup)

    backup = cluster.testbed.directory / backup_name
    return wait_until(copy_files, "the backup is complete")


def pause_run(cluster):
    cluster.testbed.run_command("control", "run", "pause")
    wait_for_status(cluster.run_directory, "paused")
    cluster.submit_bundle("paused")


def continue_on(cluster, names):
    cluster.begin_epoch(names)
    cluster.submit_bundle("after")
