"""The input of a run with the changes of its `apply` commands (journal/live-changes.md)."""

import fcntl
import shutil
import sys
from collections.abc import Sequence
from dataclasses import replace
from pathlib import Path

import msgspec

from lighttime.plan.errors import InputError
from lighttime.plan.file_system import describe_error
from lighttime.scenario.branches import insert_scripted_change
from lighttime.scenario.change_types import Change
from lighttime.scenario.changed_input import find_changed_input, get_changed_input_directory
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config, save_run_config


def encode_change(change: Change) -> str:
    return msgspec.json.encode(change).decode()


def decode_change(text: str) -> Change:
    try:
        return msgspec.json.decode(text, type=Change)
    except msgspec.DecodeError as error:
        raise InputError(f"the change of an `apply` command is damaged: {error}") from error


def change_run_config(run_config: RunConfig, change: Change) -> RunConfig:
    """Return the input of a run that had `change` from the start, as a scripted change."""
    assert change.time
    revisions = run_config.revisions or run_config.list_revisions(0)
    changed = build_run_config(
        insert_scripted_change(rebuild_scenario(run_config), change),
        payload_mode=run_config.payload_mode,
        speed=run_config.speed,
        fast_forward=run_config.fast_forward,
        past_revisions=[item for item in revisions if item.time < change.time],
    )
    return replace(
        changed,
        load=run_config.load,
        capture=run_config.capture,
        tcpcl_listeners=run_config.tcpcl_listeners,
    )


def build_changed_input(directory: Path, changes: Sequence[str]) -> RunConfig:
    """Return the input after `changes`, built from the latest saved one. This writes nothing."""
    count = len(changes)
    run_config = None
    while count and (run_config := find_changed_input(directory, changes[:count])) is None:
        count -= 1
    run_config = run_config or load_run_config(directory / "input")
    for text in changes[count:]:
        run_config = change_run_config(run_config, decode_change(text))
    return run_config


def save_changed_input(
    directory: Path, changes: Sequence[str], run_config: RunConfig | None = None
) -> None:
    """Save `run_config`, or else the result of `build_changed_input`, unless a copy is intact.

    Only the copies before and after the last change are kept.
    """
    input_directory = get_changed_input_directory(directory, changes)
    input_directory.parent.mkdir(parents=True, exist_ok=True)
    with input_directory.with_name("lock").open("wb") as lock_file:
        fcntl.flock(lock_file, fcntl.LOCK_EX)
        if find_changed_input(directory, changes) is not None:
            return
        run_config = run_config or build_changed_input(directory, changes)
        shutil.rmtree(input_directory, ignore_errors=True)  # processes may still map its files
        save_run_config(run_config, input_directory)
        for path in input_directory.parent.glob("*-*"):
            if int(path.name.partition("-")[0]) < len(changes) - 1:
                shutil.rmtree(path, ignore_errors=True)


if __name__ == "__main__":
    try:
        save_changed_input(Path(), msgspec.json.decode(sys.stdin.buffer.read(), type=list[str]))
    except (InputError, OSError) as error:
        sys.exit(describe_error(error))
