"""A-SABR's own contact plans: `node ID NAME` and `contact FROM TO START END RATE DELAY`."""

import re
from typing import Final

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.contact_list import Contact, ContactList
from lighttime.scenario.formats.line_reader import LineReader, parse_number
from lighttime.scenario.formats.options import PlanOptions

_SYNTAX: Final = (
    "expected `contact FROM TO START END`, then `RATE DELAY` or "
    "`rate [START END VALUE, ...] delay [START END VALUE, ...]`"
)


def _parse_segments(name: str, text: str, scale: int) -> list[tuple[int, int, int]]:
    """Return (start, end, value) for each item of the list `name [...]` in `text`."""
    match = re.search(rf"\b{name} ?\[([^\]]*)\]", text)
    items = [item.split() for item in match[1].split(",") if item.strip()] if match else []
    if {len(item) for item in items} != {3}:
        raise InputError(_SYNTAX)
    return [
        (
            parse_number("start", start, SECOND),
            parse_number("end", end, SECOND),
            parse_number(name, value, scale),
        )
        for start, end, value in items
    ]


def _add_contacts(reader: LineReader, names: dict[str, str], words: list[str]) -> None:
    if len(words) < 6:
        raise InputError(_SYNTAX)
    source, destination = (names.get(word, word) for word in words[:2])
    start, end = (parse_number("time", word, SECOND) for word in words[2:4])
    values = words[4:]
    if "[" in (text := " ".join(values)):
        rates, delays = _parse_segments("rate", text, 1), _parse_segments("delay", text, SECOND)
    else:
        values = values[1:] if values[0].isalpha() else values  # the name of a contact manager
        if len(values) < 2:
            raise InputError(_SYNTAX)
        if len(values) > 2:
            reader.add_warning("the values after the delay are ignored")
        rates = [(start, end, parse_number("rate", values[0]))]
        delays = [(start, end, parse_number("delay", values[1], SECOND))]
    for rate_start, rate_end, rate in rates:
        for delay_start, delay_end, delay in delays:
            first, last = max(start, rate_start, delay_start), min(end, rate_end, delay_end)
            if first < last or end < start:
                reader.add_contact(Contact(source, destination, first, last, rate, delay))


def parse_asabr(path: str, text: str, options: PlanOptions) -> ContactList:
    reader = LineReader(path, options)
    names: dict[str, str] = {}
    for line_number, line in enumerate(text.split("\n"), 1):
        with reader.read_line(line_number):
            match line.partition("#")[0].split():
                case []:
                    pass
                case ["node" | "enode", identifier, name, *values]:
                    names[identifier] = name.replace("/", "-")
                    if values:
                        reader.add_warning("the values after a node's name are ignored")
                case ["vnode", identifier, name, *_]:
                    names[identifier] = name
                    reader.add_warning("a virtual node is read as a node of its own")
                case ["contact", *words]:
                    reader.add_warning("A-SABR has no fixed units; bit/s and seconds are assumed")
                    _add_contacts(reader, names, words)
                case _:
                    raise InputError("expected `node ID NAME` or `contact ...`")
    return reader.build_list()
