"""A run directory as a voter. It has no process: whoever can open it applies the requests."""

import contextlib
import os
from functools import partial
from pathlib import Path

from lighttime.cluster.consensus.directory_stamps import (
    create_identity,
    delete_previous_stamps,
    read_identity_ctime,
    write_stamped_state,
)
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Read, Vote, VoterRequest, VoterState
from lighttime.cluster.consensus.voter_file import apply_durably, read_voter_state
from lighttime.cluster.errors import retry_on_full_disk
from lighttime.cluster.local.host_state import CONTROL_DIRECTORY_NAME
from lighttime.cluster.local.process_lock import hold_file_lock
from lighttime.cluster.manifest import Manifest, get_lock_path, open_run, read_manifest
from lighttime.cluster.placement.layout import DirectoryIdentity, Layout, strip_launcher_keys
from lighttime.migrations.unagreed_epochs import is_unagreed


def _read_directory_id(run_directory: Path) -> str:
    """The device number is omitted, since a reboot changes it."""
    ctime = read_identity_ctime(run_directory / CONTROL_DIRECTORY_NAME)
    return "none" if ctime is None else f"{run_directory.stat().st_ino:x}-{ctime:x}"


def create_directory_identity(run_directory: Path) -> DirectoryIdentity:
    """Return the identity of `run_directory`, and give it one first if it has none."""
    control_directory = run_directory / CONTROL_DIRECTORY_NAME
    if read_identity_ctime(control_directory) is None:
        retry_on_full_disk(run_directory, partial(create_identity, control_directory))
    location = os.fsencode(run_directory.resolve()).decode(errors="replace")
    return DirectoryIdentity(_read_directory_id(run_directory), os.uname().nodename, location)


def has_begun_epoch(run_directory: Path, manifest: Manifest, layout: Layout) -> bool:
    """Return whether a launcher of `run_directory`, which has `manifest`, proposed `layout`."""
    if is_unagreed(layout):  # nothing tells its directory from a copy
        return not manifest.is_rebuilt and layout.epoch == manifest.layout.epoch
    return _read_directory_id(run_directory) == layout.directory.id


def find_original_directory(layout: Layout) -> Path | None:
    """Return the run directory that began the epoch of `layout`, if it is on this machine."""
    identity = layout.directory
    with contextlib.suppress(OSError):
        is_local = identity.machine == os.uname().nodename
        if is_local and _read_directory_id(Path(identity.path)) == identity.id:
            return Path(identity.path)
    return None


def get_implied_record(manifest: Manifest) -> EpochRecord:
    layout = manifest.layout
    return EpochRecord(strip_launcher_keys(layout), manifest.served_epoch == layout.epoch)


def ask_directory(run_directory: Path, run_id: str, request: VoterRequest) -> Vote:
    with contextlib.ExitStack() as resources:
        directory, _ = resources.enter_context(open_run(run_directory, run_id))
        if not isinstance(request, Read):
            resources.enter_context(hold_file_lock(get_lock_path(directory, "manifest")))
        manifest = read_manifest(directory)
        control_directory = directory / CONTROL_DIRECTORY_NAME
        state = read_voter_state(control_directory, VoterState(get_implied_record(manifest)))
        identity = state.record.layout.directory
        if not has_begun_epoch(directory, manifest, state.record.layout):
            identity = DirectoryIdentity(_read_directory_id(directory))
        vote = Vote(identity.get_voter_name(), state, is_trusted=True)
        vote = retry_on_full_disk(
            directory, partial(apply_durably, control_directory, vote, request, write_stamped_state)
        )
        if not isinstance(request, Read):
            delete_previous_stamps(control_directory)
        return vote
