"""Reads the view periods from which passes can be requested."""

from pathlib import Path

from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.units import format_count
from lighttime.scenario.branches import check_new_contact
from lighttime.scenario.change_files import list_new_contacts, read_contact_list
from lighttime.scenario.change_types import NewContact
from lighttime.scenario.in_memory import Rows, open_table_files
from lighttime.tuner.passes.inventory import PassInventory, Track, group_tracks

CandidateSource = Rows | Path | str


def _read_contacts(path: Path, inventory: PassInventory) -> tuple[list[NewContact], list[str]]:
    plan, time = inventory.scenario.plan, inventory.time
    contacts = read_contact_list(path, inventory.scenario)
    rows, problems = list_new_contacts(contacts, plan), []
    for index, row in enumerate(rows):
        if (start := max(row.start, time)) < row.end:
            try:
                check_new_contact(plan, row._replace(start=start), time)
            except InputError as error:
                problems.append(f"{contacts.locate_row(index)}: {error}")
    if not (problems or any(max(row.start, time) < row.end for row in rows)):
        problems.append(f"{path}: no view period lies between --at and the plan's end")
    raise_problems(problems)
    return rows, contacts.warnings


def read_candidates(
    source: CandidateSource | None, inventory: PassInventory
) -> tuple[list[Track], list[str]]:
    """Return the usable passes of `source` or else of the scenario, and warnings."""
    contacts, warnings = [*inventory.scenario.candidate_contacts], list[str]()
    if source is not None:
        with open_table_files() as files:
            path = Path(files.save_table("candidates", source))
            contacts, warnings = _read_contacts(path, inventory)
        warnings = files.shorten_paths(warnings)
    tracks = group_tracks(inventory.scenario.plan, contacts)
    groups = inventory.divide_candidates(tracks)
    candidates = [part for parts in groups for part in parts]
    if count := groups.count([]):
        warnings.append(
            f"skipped {count:,} of {format_count(len(tracks), 'candidate')}: past, after the "
            "plan's end, already planned, cancelled or without a free antenna"
        )
    if count := sum(len({item.source for item in track.contacts}) < 2 for track in tracks):
        warnings.append(
            f"only one direction is listed for {format_count(count, 'candidate')}; "
            "the other one is not added"
        )
    return candidates, warnings
