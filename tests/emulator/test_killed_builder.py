"""The process that builds the input of an `apply` command is killed."""

import shutil
import subprocess
from unittest.mock import Mock

import numpy as np

from lighttime.emulator.change_followers import HostChangeFollower
from lighttime.emulator.context import STATUS_LOG_VERSION, STATUS_WIDTH, CoordinatorContext
from lighttime.emulator.sync.table import SyncTable
from lighttime.scenario.changed_input import CHANGED_INPUTS_PATH
from tests.emulator.test_live_changes import OUTAGE, make_relay
from tests.support.cluster import wait_until
from tests.support.rehearsals import Rehearsal


def test_coordinator_repeats_the_build_of_a_killed_builder(tmp_path, monkeypatch):
    rehearsal = Rehearsal(tmp_path, make_relay())
    status = memoryview(bytearray(8 * STATUS_WIDTH)).cast("q")
    context = CoordinatorContext(
        *(rehearsal.run_config, 0, [0, 0, 0], SyncTable(tmp_path, 3), status, Mock(), Mock()),
        host_directory=tmp_path,
        runtime_directory=tmp_path,
    )
    follower = HostChangeFollower(context, np.ones(3, bool))
    command = rehearsal.apply_change(OUTAGE, at="1000 s")
    shutil.rmtree(tmp_path / CHANGED_INPUTS_PATH)  # as on a host other than that of `control`
    status[STATUS_LOG_VERSION] += 1
    run_process = subprocess.run

    def kill_first_builder(arguments, **_options):
        monkeypatch.setattr(subprocess, "run", run_process)
        return subprocess.CompletedProcess(arguments, -9, stderr=b"")

    monkeypatch.setattr(subprocess, "run", kill_first_builder)
    assert wait_until(follower.poll_changes, "the change is loaded")[1] == command.time
