"""The input of a run with the changes of its `apply` commands (journal/live-changes.md)."""

import sys
from collections.abc import Sequence
from dataclasses import replace
from functools import cache
from pathlib import Path

import msgspec

from lighttime.migrations.routing_tables import migrate_routing_tables
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import describe_error
from lighttime.scenario.branches import insert_scripted_change
from lighttime.scenario.change_types import Change
from lighttime.scenario.changed_input import DISK_FULL_EXIT_STATUS, ChangedInputs
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig
from lighttime.store.errors import DiskFullError
from lighttime.store.file_io import create_entry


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
    for revision in revisions:
        if not revision.is_redundant:
            migrate_routing_tables(run_config.plan, revision.routing_tables)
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


def build_changed_input(inputs: ChangedInputs, changes: Sequence[str]) -> RunConfig:
    """Return the input after `changes`, built from the latest saved one. This writes nothing."""
    count = len(changes)
    while (run_config := inputs.find_input(changes[:count])) is None:
        count -= 1
    for text in changes[count:]:
        run_config = change_run_config(run_config, decode_change(text))
    return run_config


def main() -> None:
    """The process of `ChangedInputs.run_builder`. On a full disk, it waits for free space."""
    changes = msgspec.json.decode(sys.stdin.buffer.read(), type=list[str])
    try:
        inputs = ChangedInputs(Path())
        build_input = cache(lambda: build_changed_input(inputs, changes))
        create_entry(inputs.directory, lambda _: inputs.save_input(changes, build_input))
    except DiskFullError as error:
        print(error, file=sys.stderr)
        sys.exit(DISK_FULL_EXIT_STATUS)
    except (InputError, OSError) as error:
        sys.exit(describe_error(error))


if __name__ == "__main__":
    main()
