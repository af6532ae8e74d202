"""HDTN contact plans: JSON of the form `{"contacts": [...]}`."""

import json
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.model import Node
from lighttime.scenario.contact_list import Contact, ContactList
from lighttime.scenario.formats.export import reduce_for_flight_software
from lighttime.scenario.formats.json_file import index_entry_lines, parse_json
from lighttime.scenario.formats.line_reader import LineReader, parse_number, require_node_number
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.formats.times import MAX_UNIX_SECONDS

_UNLIMITED_RATE: Final = 10**9  # what HDTN's router assumes for a rate of 0


def _parse_node(value: object) -> str:
    if isinstance(value, float) and not value.is_integer():  # would read as ALLOCATOR.NODE
        raise InputError(f"{value!r} is not a whole node number")
    return str(require_node_number(str(value)))


def _parse_entry(reader: LineReader, entry: object) -> Contact:
    if not isinstance(entry, dict):
        raise InputError(f"expected a contact object, got {entry!r:.60}")
    has_megabit_rate = "rate" in entry and "rateBitsPerSec" not in entry
    rate_key = "rate" if has_megabit_rate else "rateBitsPerSec"
    required_keys = ("source", "dest", "startTime", "endTime", rate_key)
    raise_problems([f"missing key {key!r}" for key in required_keys if key not in entry])
    rate = parse_number(rate_key, entry[rate_key], 10**6 if has_megabit_rate else 1)
    if rate == 0:
        rate = _UNLIMITED_RATE
        reader.add_warning("rate 0 means unlimited, and is read as 1 Gbit/s")
    if parse_number("endTime", entry["endTime"]) >= MAX_UNIX_SECONDS:
        entry["endTime"] = MAX_UNIX_SECONDS - 1
    start, end, delay = (
        parse_number(key, entry.get(key, 0), SECOND) for key in ("startTime", "endTime", "owlt")
    )
    if start % SECOND or end % SECOND or delay % SECOND:
        reader.add_warning("a decimal time is kept here, but HDTN itself reads it as 0")
    if "owlt" not in entry:
        delay = reader.get_default_delay("no 'owlt' key")
    source, destination = (_parse_node(entry[key]) for key in ("source", "dest"))
    return Contact(source, destination, start, end, rate, delay)


def parse_hdtn(path: str, text: str, options: PlanOptions) -> ContactList:
    data = parse_json(path, text)
    if not isinstance(data, dict) or not isinstance(data.get("contacts"), list):
        raise InputError(f'{path}:1: expected an HDTN contact plan: {{"contacts": [...]}}')
    reader = LineReader(path, options)
    lines = index_entry_lines(text, "contacts")
    for index, entry in enumerate(data["contacts"]):
        with reader.read_line(lines.get((index,), 1)):
            reader.add_contact(_parse_entry(reader, entry))
    return reader.build_list()


def format_hdtn(contacts: ContactList, nodes: list[Node]) -> tuple[str, list[str]]:
    """Return the JSON for `contacts`, which are indexed by `nodes`, and what it loses."""
    losses: list[str] = []
    rows = reduce_for_flight_software(contacts, nodes, losses).list_contacts()
    entries = [
        {
            "contact": index,
            "source": int(contact.source),
            "dest": int(contact.destination),
            "startTime": contact.start // SECOND,
            "endTime": contact.end // SECOND,
            "rateBitsPerSec": contact.rate,
            "owlt": contact.delay // SECOND,
        }
        for index, contact in enumerate(rows)
    ]
    return json.dumps({"contacts": entries}, indent=2) + "\n", losses
