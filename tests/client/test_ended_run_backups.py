"""`recv` in an ended run of which a backup was made or restored."""

import os
import shutil

import pytest

from lighttime.client import Client
from tests.client.test_send_recv import read_files
from tests.support.cluster import TIMEOUT_S
from tests.support.commands import capture_command
from tests.support.live_run import PLAN_END, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

CONTENTS = {"image": b"payload"}


@pytest.fixture
def directory(tmp_path_factory):
    """An ended run in which `CONTENTS` wait at earth."""
    scenario = make_scenario(make_bidirectional_contacts("rover", "earth", 0, PLAN_END, 1e8, 1))
    with start_live_run(tmp_path_factory.mktemp("ended"), scenario) as run:
        with Client(run.directory) as client, client.open_receiver("earth") as receiver:
            client.submit("rover", "earth", CONTENTS["image"], name="image")
            assert receiver.receive(TIMEOUT_S)
        run.stop()
    return run.directory


@pytest.fixture
def receive_files(tmp_path_factory, capsys):
    def receive_files(directory):
        path = tmp_path_factory.mktemp("received")
        capture_command(capsys, "recv", directory, "--endpoint", "earth", "--out", path)
        return read_files(path)

    return receive_files


def test_original_serves_receivers_after_a_hard_link_backup(directory, receive_files, tmp_path):
    shutil.copytree(directory, tmp_path / "backup", copy_function=os.link)
    assert receive_files(directory) == CONTENTS


def test_restore_from_hard_links_repeats_no_bundle(directory, receive_files, tmp_path):
    backup = shutil.copytree(directory, tmp_path / "backup", copy_function=os.link)
    assert receive_files(directory) == CONTENTS
    for path in directory.iterdir():
        shutil.rmtree(path) if path.is_dir() else path.unlink()
    shutil.copytree(backup, directory, copy_function=os.link, dirs_exist_ok=True)
    assert receive_files(directory) == {}


def test_incremental_restore_repeats_no_bundle(directory, receive_files, tmp_path):
    backup = shutil.copytree(directory, tmp_path / "backup")
    assert receive_files(directory) == CONTENTS
    for path in sorted(directory.rglob("*"), reverse=True):  # the rules of `rsync -a --delete`
        if not (backup / path.relative_to(directory)).exists():
            path.rmdir() if path.is_dir() else path.unlink()
    for path in sorted(backup.rglob("*")):
        target = directory / path.relative_to(backup)
        is_unchanged = target.exists() and target.stat().st_mtime_ns == path.stat().st_mtime_ns
        if path.is_dir():
            target.mkdir(exist_ok=True)
        elif not is_unchanged:
            shutil.copy2(path, target)
    assert receive_files(directory) == {}


@pytest.mark.xfail(strict=True, reason="each directory without a record claims to be the original")
def test_copy_of_a_run_of_an_earlier_release_repeats_no_bundle(directory, receive_files, tmp_path):
    for path in directory.glob("control/acknowledged.*"):  # releases up to 0.5.0 write none
        path.rmdir() if path.is_dir() else path.unlink()
    backup = shutil.copytree(directory, tmp_path / "backup")
    assert receive_files(directory) == CONTENTS
    assert receive_files(backup) == {}
