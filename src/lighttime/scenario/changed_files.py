"""The files of a changed scenario: what the user gets, and what its replays load."""

import tempfile
from collections.abc import Iterable, Iterator, Sequence
from dataclasses import replace
from functools import reduce
from pathlib import Path
from typing import Final

import numpy as np

from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_duration
from lighttime.scenario.branches import get_past_scenario
from lighttime.scenario.changes import (
    Change,
    change_scenario,
    expand_assignments,
    find_adding_branch,
)
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import subtract_contacts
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


def describe_change_entry(scenario: Scenario, time: int) -> str:
    """Return the name, in the scenario's files, of its change at the plan time `time`."""
    plan, branch = scenario.plan, scenario.branch
    name = "[branch]" if branch and branch.time == time else "the [[changes]] entry"
    return f"{name} at {describe_plan_time(plan, time + scenario.start * (not plan.has_epoch))}"


def _list_contact_remarks(scenario: Scenario, changes: Sequence[Change]) -> Iterator[str]:
    """Yield how to apply the added contacts of `changes`, and the usable time that they take."""
    plan = scenario.plan
    if names := ", ".join(plan.nodes[node].name for node in scenario.time_reference):
        yield f"Times hold at {names}: arrivals are in receive time."
    else:
        yield "Times are transmit times. A receiver's are later by the light time."
    branches = [
        find_adding_branch(scenario, item) for change in changes for item in change.added_contacts
    ]
    times = {
        branch.time if branch else None for branch in branches
    }  # None for the planned contacts
    times |= {change.time if scenario.branch else None for change in changes if change.new_contacts}
    for time in sorted(item for item in times if item is not None):
        subject = "time beside the passes that it adds" if len(times) > 1 else "this time"
        yield f"List {subject} in `add_contacts` of {describe_change_entry(scenario, time)}."
    if scenario.actual and None in times:
        yield "Change the actual contacts in the same way, but not on links that follow the plan."
    if get_past_scenario(scenario, 0).revisions and None in times:
        yield "Change the first plan and each update. Add only the time that a file lacks,"
        yield "also where it does not have the contact that a line names."
    # Candidate passes take only free antennas, and can add links.
    additions = (change for change in changes if change.added_contacts)
    changed = reduce(change_scenario, additions, scenario).plan.contacts
    lost = subtract_contacts(plan.contacts, changed)
    for link in np.unique(lost.link).tolist():
        duration = describe_duration(int((lost.end - lost.start)[lost.link == link].sum()))
        ends = plan.link_source.item(link), plan.link_destination.item(link)
        hop = "->".join(plan.nodes[node].name for node in ends)
        yield f"{hop} loses {duration} of usable time, because these contacts take its antenna."


def list_request_lines(
    scenario: Scenario, settings: Settings, changes: Sequence[Change]
) -> list[str]:
    """Return the edits that make `changes` in the files of `scenario`, which has `settings`."""
    assignments = (item for change in changes for item in change.assignments)
    lines = expand_assignments(settings, assignments)
    lines += [line for change in changes for line in change.details]
    if any(change.added_contacts or change.new_contacts for change in changes):
        lines += (f"# {text}" for text in _list_contact_remarks(scenario, changes))
    return lines


def load_changed_scenario(
    scenario: Scenario, settings: Settings, changes: Iterable[Change]
) -> Scenario:
    """Return what `lighttime run` loads from the files of `format_changed_scenario`."""
    with tempfile.TemporaryDirectory(prefix="lighttime-") as directory:
        for name, text in format_changed_scenario(scenario, settings, changes).items():
            Path(directory, name).write_bytes(text.encode())
        return load_scenario(directory)
