"""A run directory loses its vote when that vote is restored in place."""

import filecmp
import json
import shutil
from pathlib import Path

import pytest
from msgspec.structs import replace

from lighttime.cluster.consensus import directory_voter
from lighttime.cluster.consensus.directory_voter import ask_directory, create_directory_identity
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Ballot, Prepare, Read
from lighttime.cluster.durable_files import write_record
from lighttime.cluster.manifest import MANIFEST_NAME, Manifest, read_manifest
from lighttime.cluster.placement.layout import HostEntry, Layout

RUN_ID = "0" * 16


def create_run_directory(path, *, is_legacy=False):
    (path / "control").mkdir(parents=True)
    if is_legacy:  # of release 0.5.0
        (path / "control/identity").write_text(json.dumps("the ctime of this file"))
    hosts = [HostEntry("127.0.0.1", port, name) for port, name in enumerate("ab", 1)]
    layout = Layout(RUN_ID, ["x"], [0], 1.0, hosts, directory=create_directory_identity(path))
    write_record(path / MANIFEST_NAME, Manifest(replace(layout, epoch_id="1"), 1, "real"))
    return path


def cast_vote(path, number):
    record = EpochRecord(read_manifest(path).layout)
    return ask_directory(path, RUN_ID, Prepare(record, Ballot(number)))


def has_vote(path):
    name = read_manifest(path).layout.directory.get_voter_name()
    return ask_directory(path, RUN_ID, Read()).name == name


def restore_changed_files(backup, path, method):
    for target in filter(Path.is_file, list(path.rglob("*"))):
        if method != "kept" and not (backup / target.relative_to(path)).exists():
            target.unlink()
    for source in filter(Path.is_file, backup.rglob("*")):
        target = path / source.relative_to(backup)
        if not (target.exists() and filecmp.cmp(source, target, shallow=False)):
            if method == "replaced":
                target.unlink(missing_ok=True)
            shutil.copy2(source, target)


@pytest.mark.parametrize(
    ("method", "vote_count", "is_legacy"),
    [
        ("replaced", 0, False),
        ("replaced", 1, False),
        ("overwritten", 1, False),
        ("kept", 1, False),
        ("overwritten", 1, True),
    ],
)
def test_restored_vote_never_counts_again(tmp_path, method, vote_count, is_legacy):
    path = create_run_directory(tmp_path / "run", is_legacy=is_legacy)
    for number in range(vote_count):
        cast_vote(path, number + 1)
    backup = shutil.copytree(path, tmp_path / "backup")
    restore_changed_files(backup, path, method)  # it changes nothing
    cast_vote(path, 5)
    assert has_vote(path)
    restore_changed_files(backup, path, method)
    assert not has_vote(path)
    cast_vote(path, 6)
    assert not has_vote(path)
    identity = create_directory_identity(path)
    assert identity != read_manifest(path).layout.directory
    assert cast_vote(path, 7).name == identity.get_voter_name()


def test_vote_survives_a_rename_and_a_crash(tmp_path, monkeypatch):
    path = create_run_directory(tmp_path / "run")
    with monkeypatch.context() as patches:
        patches.setattr(directory_voter, "delete_previous_stamps", lambda _: None)
        cast_vote(path, 1)
    path = path.rename(tmp_path / "renamed")
    assert has_vote(path)
    cast_vote(path, 1)
    assert has_vote(path)
    assert len(list(path.glob("control/stamp-*"))) == 1
