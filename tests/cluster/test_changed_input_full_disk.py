"""The builder of a changed input on a full disk."""

import errno
import resource
import shutil

import pytest

from lighttime.scenario.changed_input import CHANGED_INPUTS_PATH, ChangedInputs
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.run_config_files import save_run_config
from lighttime.store.errors import DiskFullError
from tests.support.rehearsals import Rehearsal

FULL_DISK_SOURCE = """
import errno, itertools, pathlib
from lighttime.store import file_io

file_io.limit_disk_full_timeout(0.5)
write_bytes, indexes = pathlib.Path.write_bytes, itertools.count()

def write_or_fail(path, data):
    if next(indexes) < {failure_count}:
        raise OSError(errno.ENOSPC, "No space left on device")
    return write_bytes(path, data)

pathlib.Path.write_bytes = write_or_fail
"""


@pytest.fixture
def rehearsal(tmp_path, scenario_directory):
    return Rehearsal(tmp_path / "run", load_scenario(scenario_directory))


@pytest.fixture
def unsaved_change(rehearsal):
    command = rehearsal.apply_change({"settings": ["timers.margin=5s"]})
    shutil.rmtree(rehearsal.directory / CHANGED_INPUTS_PATH)
    return command.change


def test_builder_waits_for_free_space(rehearsal, unsaved_change, customize_python):
    customize_python(FULL_DISK_SOURCE.format(failure_count=3))
    run_config = ChangedInputs(rehearsal.directory).load_input([unsaved_change])
    assert len(run_config.scripted_changes) == 1


def test_builder_names_a_disk_that_stays_full(rehearsal, unsaved_change, customize_python):
    customize_python(FULL_DISK_SOURCE.format(failure_count=1000))
    with pytest.raises(DiskFullError, match=r"^the disk at .* is full; free some space"):
        ChangedInputs(rehearsal.directory).load_input([unsaved_change])


def test_partial_write_of_an_array_raises_its_errno(rehearsal, tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    with pytest.raises(OSError, match=rf"Errno {errno.EFBIG}\b"):
        resource.setrlimit(resource.RLIMIT_FSIZE, (130, limits[1]))  # an array's header has 128 B
        try:
            save_run_config(rehearsal.run_config, tmp_path / "copy")
        finally:
            resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert len([*(tmp_path / "copy").iterdir()]) == 1
