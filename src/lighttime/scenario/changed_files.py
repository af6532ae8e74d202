"""The files of a changed scenario: what the user gets, and what its replays load."""

import tempfile
from collections.abc import Iterable, Sequence
from dataclasses import replace
from functools import reduce
from pathlib import Path
from typing import Final

from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change, change_scenario, expand_assignments
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import format_scenario

REQUEST_NAME: Final = "request.txt"


def format_changed_scenario(
    scenario: Scenario, settings: Settings, changes: Iterable[Change], header: str = ""
) -> dict[str, str]:
    """Return the files of `scenario` with `changes`. `settings` already has their assignments."""
    changed = reduce(change_scenario, changes, scenario)
    return format_scenario(replace(changed, settings=settings), header)


def list_request_lines(
    scenario: Scenario, settings: Settings, changes: Sequence[Change]
) -> list[str]:
    """Return the edits that make `changes` in the files of `scenario`, which has `settings`."""
    assignments = (item for change in changes for item in change.assignments)
    lines = expand_assignments(settings, assignments)
    lines += [line for change in changes for line in change.details]
    if any(change.added_contacts for change in changes):
        lines.append("# Times are transmit times. A receiver's are later by the light time.")
        lines += ["# Change the actual contacts in the same way."] * bool(scenario.actual)
        lines += ["# Change each plan update in the same way."] * bool(scenario.revisions)
    return lines


def load_changed_scenario(
    scenario: Scenario, settings: Settings, changes: Iterable[Change]
) -> Scenario:
    """Return what `lighttime run` loads from the files of `format_changed_scenario`."""
    with tempfile.TemporaryDirectory(prefix="lighttime-") as directory:
        for name, text in format_changed_scenario(scenario, settings, changes).items():
            Path(directory, name).write_bytes(text.encode())
        return load_scenario(directory)
