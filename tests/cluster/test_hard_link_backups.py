"""Backups of a run directory that consist of hard links, as those of `cp -al`."""

import os
import shutil

import pytest

from tests.cluster.test_directory_stamps import cast_vote, create_run_directory, has_vote
from tests.support.cluster import wait_until


@pytest.mark.xfail(strict=True, reason="a hard link changes the ctime that identifies the vote")
def test_run_directory_keeps_its_vote_after_a_hard_link_backup(tmp_path):
    path = create_run_directory(tmp_path / "run")
    cast_vote(path, 1)
    last_ctime = max(item.stat().st_ctime_ns for item in path.rglob("*"))

    def has_clock_advanced():
        (tmp_path / "probe").touch()
        return (tmp_path / "probe").stat().st_ctime_ns > last_ctime

    wait_until(has_clock_advanced, "the file system's clock has advanced")
    shutil.copytree(path, tmp_path / "backup", copy_function=os.link)
    assert has_vote(path)
