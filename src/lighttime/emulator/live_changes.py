"""Checks a change to a paced run, and chooses its plan time (journal/live-changes.md)."""

from collections.abc import Mapping, Sequence
from dataclasses import replace
from pathlib import Path
from typing import TYPE_CHECKING, Any, Final

from msgspec import structs

from lighttime.emulator.divergence import find_load_limit
from lighttime.emulator.pacing import PAUSE_ADMISSION_TIME
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_size, format_duration
from lighttime.protocol.timers import round_up
from lighttime.scenario.branches import insert_scripted_change
from lighttime.scenario.change_types import Change
from lighttime.scenario.changed_input import ChangedInputs, list_changes
from lighttime.scenario.commands import Command
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.model import Scenario
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.rehearsal import (
    build_changed_input,
    change_run_config,
    decode_change,
    encode_change,
)
from lighttime.scenario.resolve import resolve_contacts, resolve_crashes
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config
from lighttime.scenario.timeline import Timeline

if TYPE_CHECKING:
    from lighttime.scenario.live_change_file import LiveChangeFile

MAX_CHANGE_SIZE: Final = 1_000_000  # bytes of `Command.change`, which the voters store
_MAX_PROBE_COUNT: Final = 8
# Wall nanoseconds, measured for faults on `stress`. A change that needs the planner takes longer.
_BUILD_TIME_PER_FLOW: Final = 200_000
_BUILD_TIME_PER_CONTACT: Final = 500  # for the probe, for the change, and for each earlier change
_BUILDER_START_TIME: Final = 3 * SECOND // 2  # the imports of `ChangedInputs.run_builder`


def estimate_build_time(run_directory: Path, commands: Sequence[Command], has_hosts: bool) -> int:
    """Return the wall nanoseconds until all hosts have the input of a change after `commands`.

    With `has_hosts`, each host builds that input again once it has the command.
    """
    plan = load_run_config(run_directory / "input", is_verified=True).plan
    contact_count = len(plan.contacts.start) * (2 + len(list_changes(commands)))
    build_time = len(plan.flows) * _BUILD_TIME_PER_FLOW + contact_count * _BUILD_TIME_PER_CONTACT
    return 2 * build_time + _BUILDER_START_TIME if has_hosts else build_time


def _probe_load_limit(run_config: RunConfig, scenario: Scenario, change: Change) -> int:
    """Return the load limit that the contacts and crashes of `change` impose, without planning."""
    changed = insert_scripted_change(scenario, change)
    probe = replace(
        run_config,
        actual=resolve_contacts(changed, run_config.seed)[1],
        crashes=resolve_crashes(changed, run_config.seed),
    )
    return find_load_limit(Timeline(run_config), Timeline(probe))


def _find_earliest_time(
    run_config: RunConfig, scenario: Scenario, file: "LiveChangeFile", reached_time: int, time: int
) -> int:
    """Return the first free whole second from `time` on at which the change can be loaded.

    If a later time does not help, because the file states the times of its parts, return the last
    one that was tried.
    """
    used_times = {branch.time for branch in scenario.list_branches()}

    def find_free_time(first_time: int) -> int:
        free_time = round_up(first_time, SECOND)
        while free_time in used_times:
            free_time += SECOND
        return free_time

    time = find_free_time(time)
    change = file.read_change(scenario, time)[0]
    limit = _probe_load_limit(run_config, scenario, change)
    for _ in range(_MAX_PROBE_COUNT):
        if limit >= reached_time:
            break
        later_time = find_free_time(time + reached_time - limit)
        try:
            later_change = structs.replace(change, time=later_time)
            later_limit = _probe_load_limit(run_config, scenario, later_change)
        except InputError:
            break
        if later_limit <= limit:
            break
        time, limit = later_time, later_limit
    return time


def _describe_early_effect(run_config: RunConfig, limit: int, reached_time: int) -> str:
    if limit == -1:
        return (
            "the change would alter what the nodes have known since the start of the run, or an "
            "earlier release started the run"
        )
    shortfall = round_up(reached_time - limit, SECOND)
    time_text = describe_plan_time(run_config.plan, round_up(reached_time, SECOND))
    return (
        f"this changes the past: by {time_text}, when the nodes can learn of it, the links have "
        "decided the bursts that it affects; make its times at least "
        f"{format_duration(shortfall)} later, or omit them"
    )


def build_apply_command(
    run_directory: Path,
    commands: Sequence[Command],
    source: Path | str | Mapping[str, Any],
    reached_time: int,
    at: object = None,
) -> tuple[Command, list[str]]:
    """Return the command for the change in `source`, and its warnings, or raise `InputError`.

    The hosts hold their clocks at no more than the plan time `reached_time`. The change takes
    effect at `at`, or else at the time that `source` states, or else as early as possible.
    """
    # It imports Polars, which starts threads. The fork server imports this module.
    from lighttime.scenario.live_change_file import open_change_file

    changes = list_changes(commands)
    inputs = ChangedInputs(run_directory)
    run_config = build_changed_input(inputs, changes)
    scenario, plan = rebuild_scenario(run_config), run_config.plan
    # A node has promised to send nothing before its admission time, unless an old event causes it.
    first_time = reached_time + PAUSE_ADMISSION_TIME + 1
    if first_time >= plan.end:
        raise InputError(f"the plan ends too soon, at {describe_plan_time(plan, plan.end)}")
    with open_change_file(source) as file:
        time = file.parse_time(scenario, at)
        if time is None:
            time = _find_earliest_time(run_config, scenario, file, reached_time, first_time)
        elif time < first_time:
            raise InputError(
                f"this changes the past: {describe_plan_time(plan, time)} is before "
                f"{describe_plan_time(plan, round_up(first_time, SECOND))}, which the nodes reach "
                "before they can learn of it"
            )
        change, warnings = file.read_change(scenario, time)
    text = encode_change(change)
    if len(text.encode()) > MAX_CHANGE_SIZE:
        raise InputError(f"the change exceeds {describe_size(MAX_CHANGE_SIZE)}; apply it in parts")
    changed_config = change_run_config(run_config, decode_change(text))
    limit = find_load_limit(Timeline(run_config), Timeline(changed_config))
    if limit < reached_time:
        raise InputError(_describe_early_effect(run_config, limit, reached_time))
    inputs.save_input([*changes, text], lambda: changed_config)
    load_limit = min(limit, time - PAUSE_ADMISSION_TIME - 1)
    return Command("apply", time, change=text, load_limit=load_limit), warnings
