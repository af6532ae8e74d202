"""Conversion of the dates, day numbers and receive times in a scenario's files to its times."""

from dataclasses import dataclass, replace
from datetime import date
from typing import Final

from lighttime.plan.constants import DAY
from lighttime.plan.document import Document, KeyPath
from lighttime.plan.errors import InputError
from lighttime.plan.model import Node
from lighttime.scenario.contact_checks import remove_invalid_contacts, resolve_node_labels
from lighttime.scenario.contact_list import ContactList
from lighttime.scenario.formats import times
from lighttime.scenario.linear_delays import divide_linear_delays
from lighttime.scenario.time_reference import NodeMask, convert_to_transmit_times

_TIME_KEYS: Final = ("at", "start", "end", "start_time", "end_time")


def replace_date(value: object, epoch: int | None) -> object:
    """Return a date, quoted or not, as a duration since `epoch`; other values as they are."""
    if not isinstance(value, date | str) or not times.is_timestamp(str(value)):
        return value
    return f"{times.parse_plan_time(str(value), epoch)} ns"


def replace_dates(
    document: Document, key_path: KeyPath, table: dict[str, object], epoch: int | None
) -> bool:
    """Replace the dates in `table` by durations. Return False if one was reported instead."""
    problem_count = len(document.problems)
    for key in filter(table.__contains__, _TIME_KEYS):
        try:
            table[key] = replace_date(table[key], epoch)
        except InputError as error:
            document.report_problem((*key_path, key), f"{key}: {error}")
    return len(document.problems) == problem_count


@dataclass(frozen=True)
class ContactAligner:
    epoch: int | None
    first_day: int | None  # of the planned contacts
    time_reference: NodeMask | None  # of files that state none

    def _align_days(self, contacts: ContactList, first_day: int) -> ContactList:
        """Align `contacts`, whose times count from midnight of day `first_day`, with the plan."""
        if contacts.has_days_of_year and self.epoch is not None:
            year = times.convert_to_datetime(self.epoch).year
            return replace(
                contacts, epoch=times.parse_timestamp(f"{year}-001") + (first_day - 1) * DAY
            )
        if self.epoch is not None and self.epoch % DAY:
            reason = f"the epoch, {times.format_timestamp(self.epoch)}, is not at midnight"
        elif self.first_day is not None:
            return times.shift_times(contacts, (first_day - self.first_day) * DAY)
        elif first_day > 1:
            reason = f"the days start at {first_day}, and the plan does not number its days"
        else:
            return contacts
        problem = (
            f"{contacts.path}:{contacts.line.min(initial=2)}: the day numbers are ambiguous: "
            f"{reason}; give dates, or durations since the plan's start"
        )
        return replace(contacts, problems=[*contacts.problems, problem])

    def align_contacts(
        self, contacts: ContactList, nodes: list[Node] | None, *, may_move_epoch: bool = False
    ) -> ContactList:
        """Return the valid rows of `contacts`, indexed by `nodes` and in transmit times."""
        if nodes is not None:
            contacts = resolve_node_labels(contacts, nodes)
        if contacts.first_day is not None:
            contacts = self._align_days(contacts, contacts.first_day)
        if contacts.epoch is not None and self.epoch is not None:
            contacts = times.shift_times(contacts, contacts.epoch - self.epoch)
        elif contacts.epoch is not None:
            problem = (
                f"{contacts.path}:1: this file has dates but the planned contacts have "
                "offsets; set `epoch` in scenario.toml"
            )
            contacts = replace(contacts, problems=[*contacts.problems, problem])
        if nodes:
            contacts = convert_to_transmit_times(
                contacts, nodes, self.time_reference, may_move_epoch=may_move_epoch
            )
        return divide_linear_delays(remove_invalid_contacts(contacts))
