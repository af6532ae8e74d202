"""A power loss at a random point of an unpaced run leaves every undelivered bundle on a disk."""

import shutil
from random import Random

import pytest

from lighttime.plan.constants import SECOND
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.store import layout, log_format
from lighttime.store.ledger_archive import read_ledger_chunks
from tests.support.cluster import wait_until
from tests.support.custody_order import (
    ROUND_S,
    StoreImage,
    check_custody_order,
    count_returned_bundles,
    describe_loop_scenario,
)
from tests.support.scenarios import make_scenario
from verification.exact_recovery import FaultyRun

ROUND_COUNT = 400
# Slow disks, which keep each file's synced content by inode, and stores with frequent snapshots.
SITE_CUSTOMIZATION = """
import os, pathlib, random, time
from lighttime.store import replica
replica._MIN_SEGMENT_SIZE = replica._MAX_SEGMENT_SIZE = 4096
latencies = random.Random({seed})

def keep_synced_content(descriptor):
    path = pathlib.Path("{directory}", str(os.fstat(descriptor).st_ino))
    path.with_suffix(".new").write_bytes(pathlib.Path(f"/proc/self/fd/{{descriptor}}").read_bytes())
    if "/current/" in os.readlink(f"/proc/self/fd/{{descriptor}}"):
        time.sleep(latencies.choice([0, 0.01, 0.15]))
    path.with_suffix(".new").replace(path)

os.fdatasync = keep_synced_content
"""


def read_image(store_directory, synced_directory, has_unsynced_writes, is_real):
    """Read a store whose logs have either all or none of their unsynced writes."""
    files_directory = store_directory / layout.CURRENT_NAME
    payload_path = files_directory / layout.PAYLOAD_NAME
    payload_files = [payload_path.read_bytes()]
    for path in [payload_path] if has_unsynced_writes else files_directory.iterdir():
        shutil.copyfile(synced_directory / str(path.stat().st_ino), path)
    payload_files.append(payload_path.read_bytes())
    records = []
    for frame in layout.read_active_segment(files_directory)[1].frames:
        log_format.apply_records(records, frame)
    rows = b"".join(read_ledger_chunks(store_directory))
    return StoreImage(records, rows, payload_files if is_real else [])


def has_synced_return(store_directory, synced_directory, copy_directory):
    """Return whether the synced rows of a live store show a bundle that has come back."""
    (copy_directory / layout.CURRENT_NAME).mkdir(parents=True, exist_ok=True)
    # The archive follows the logs, whose headers refer to its synced size.
    for name in (*layout.LOG_NAMES, layout.ARCHIVE_NAME, layout.PAYLOAD_NAME):
        inode = (store_directory / layout.CURRENT_NAME / name).stat().st_ino
        shutil.copyfile(synced_directory / str(inode), copy_directory / layout.CURRENT_NAME / name)
    rows = b"".join(read_ledger_chunks(copy_directory))
    return count_returned_bundles(StoreImage([], rows, [])) > 0


@pytest.mark.parametrize(
    ("seed", "host_count", "payload_mode", "has_crashes"),
    [
        (0, 0, "real", False),
        (1, 0, "virtual", True),
        (2, 2, "real", True),
        (3, 2, "virtual", False),
    ],
)
def test_stores_have_every_undelivered_bundle(
    testbed, customize_python, seed, host_count, payload_mode, has_crashes
):
    random = Random(seed)
    crashes = [
        (random.choice("abcd"), (index + random.random()) * ROUND_S, 20)
        for index in range(1, ROUND_COUNT if has_crashes else 0, 5)
    ]
    scenario = make_scenario(**describe_loop_scenario(ROUND_COUNT, crashes))
    write_files(testbed.directory / "scenario", format_scenario(scenario))
    synced_directory = testbed.directory / "synced"
    synced_directory.mkdir()
    customize_python(SITE_CUSTOMIZATION.format(seed=seed, directory=synced_directory))
    run = FaultyRun(
        testbed, testbed.directory / "scenario", host_count, random, "--payload", payload_mode
    )
    cut_time = random.uniform(15, 40) * ROUND_S * SECOND

    def is_power_loss_due():
        if not run.has_advanced() or run.plan_time <= cut_time:
            return False
        # Syncs can lag the events by over 40 rounds. Bundles return to node a, whose index is 0.
        store_directory = run.find_state(0).get_store_directory("a")
        return has_synced_return(store_directory, synced_directory, testbed.directory / "copy")

    wait_until(is_power_loss_due, "the power loss is due")
    run.launcher.kill()
    for daemon in run.daemons:
        daemon.cut_power()
    for host in run.list_hosts():
        host.kill_processes()

    images = [
        read_image(
            run.find_state(index).get_store_directory(node.name),
            synced_directory,
            random.random() < 0.5,
            payload_mode == "real",
        )
        for index, node in enumerate(run.plan.nodes)
    ]
    check_custody_order(images)
    assert sum(map(count_returned_bundles, images))
