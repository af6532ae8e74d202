"""The files of a changed scenario: what the user gets, and what its replays load."""

import tempfile
from collections.abc import Iterable
from dataclasses import replace
from functools import reduce
from pathlib import Path

from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import format_scenario


def format_changed_scenario(
    scenario: Scenario, settings: Settings, changes: Iterable[Change], header: str = ""
) -> dict[str, str]:
    """Return the files of `scenario` with `changes`. `settings` already has their assignments."""
    changed = reduce(change_scenario, changes, scenario)
    return format_scenario(replace(changed, settings=settings), header)


def load_changed_scenario(
    scenario: Scenario, settings: Settings, changes: Iterable[Change]
) -> Scenario:
    """Return what `lighttime run` loads from the files of `format_changed_scenario`."""
    with tempfile.TemporaryDirectory(prefix="lighttime-") as directory:
        for name, text in format_changed_scenario(scenario, settings, changes).items():
            Path(directory, name).write_bytes(text.encode())
        return load_scenario(directory)
