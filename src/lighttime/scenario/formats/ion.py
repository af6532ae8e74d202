"""ION contact plans, and the dialects of dtnsim and pyCGR.

ION's own files are `ionrc` files and the `ionadmin` sections of combined `.rc` files. The values
that `ionadmin` accepts are read as it reads them. Commands that run programs are skipped.
"""

import bisect
import re
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import replace
from itertools import pairwise
from operator import attrgetter
from typing import Final, Literal

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import Node
from lighttime.scenario.contact_list import Contact, ContactList
from lighttime.scenario.formats import times
from lighttime.scenario.formats.export import reduce_for_flight_software
from lighttime.scenario.formats.line_reader import (
    OPEN_END,
    LineReader,
    parse_number,
    parse_plain_integer,
    require_node_number,
)
from lighttime.scenario.formats.options import PlanOptions, describe_option
from lighttime.scenario.nodes import format_node_number

# "generic" has only what ION and dtnsim share; its numbers are decimal.
Dialect = Literal["ion", "dtnsim", "pycgr", "generic"]

# Commands that do not change the contact plan.
_OTHER_COMMANDS: Final = frozenset("1smelw!rivhq?txb")
_MAX_DATE: Final = (1 << 31) * SECOND  # 2038-01-19
_MAX_INTEGER: Final = (1 << 32) - 1  # of a rate or range
_SYNTAX: Final = {
    ("a", "contact"): "START END FROM TO BYTES_PER_SECOND [CONFIDENCE]",
    ("a", "range"): "START END FROM TO SECONDS",
    ("c", "contact"): "START FROM TO BYTES_PER_SECOND [CONFIDENCE]",
    ("d", "contact"): "START FROM TO",
    ("d", "range"): "START FROM TO",
}
_get_start: Final = attrgetter("start")
_get_end: Final = attrgetter("end")


def _select_lines(text: str) -> Iterator[tuple[int, list[str]]]:
    """Yield the line number and words of each `ionadmin` command."""
    section_marker = re.compile(r"^##[ \t]*(begin|end)[ \t]+(\w+admin)\b", re.MULTILINE)
    is_selected = not section_marker.search(text)
    for line_number, line in enumerate(text.split("\n"), 1):
        if match := section_marker.match(line):
            is_selected = match.groups() == ("begin", "ionadmin")
            yield line_number, ["@", "0"]  # each section runs in a new process
        elif is_selected and (words := line.partition("#")[0].split()):
            is_selected = not words[0].startswith("q")  # `ionadmin` quits
            yield line_number, words


class _IonReader(LineReader):
    def __init__(self, path: str, options: PlanOptions, dialect: Dialect) -> None:
        super().__init__(path, options)
        self._dialect = dialect
        self._has_ranges = False
        self.reference_dates: list[int] = []
        self._reference_time = 0
        self._labels: dict[int, str] = {}  # by node number
        # Contacts and ranges by (kind, source, destination), sorted by start.
        self._entries: dict[tuple[str, int, int], list[Contact]] = defaultdict(list)

    def _parse_value(self, name: str, word: str, scale: int) -> int:
        """Parse a number. ION uses `strtol` with base 0; warn where that is not its value."""
        value = parse_number(name, word, scale)
        if self._dialect != "ion" or parse_plain_integer(word) is not None:
            return value
        digits = re.findall(r"^[+-]?(?:0[0-7]*|[0-9]*)", word)[0].removeprefix("+")
        ion_value = int(digits.rstrip("-") or "0", 8 if digits.startswith("0") else 10) * scale
        if ion_value != value:
            self.add_warning("read as ION does: a leading 0 means octal, and fractions are dropped")
        return ion_value

    def _parse_integer(self, name: str, word: str, scale: int) -> int:
        """Parse a rate or range. One that ION rejects is read as a decimal number."""
        if (integer := parse_plain_integer(word)) is not None and integer <= _MAX_INTEGER:
            return integer * scale
        if self._dialect != "ion":
            return parse_number(name, word, scale)
        is_integer = re.fullmatch(r"\+?(0[0-7]*|[1-9][0-9]*)", word)
        if is_integer and (value := self._parse_value(name, word, scale)) <= _MAX_INTEGER * scale:
            return value
        value = parse_number(name, word, scale)
        self.add_warning(
            f"ION 4.2 rejects this line, because its {name} is not an unsigned 32-bit integer, "
            "and earlier versions truncate it; it is read as a decimal number"
        )
        return value

    def _assign_label(self, number: int, word: str) -> str:
        """Return the label of node `number`, which has an allocator if its first `word` does."""
        label = format_node_number(number) if "." in word else str(number)
        return self._labels.setdefault(number, label)

    def _parse_time(self, word: str) -> int:
        if word.startswith("+") or (self._dialect != "ion" and "/" not in word):
            if (seconds := parse_plain_integer(word)) is not None:
                return min(self._reference_time + seconds * SECOND, times.MAX_UNIX_SECONDS * SECOND)
            if parse_number("time", word) >= times.MAX_UNIX_SECONDS:
                return times.MAX_UNIX_SECONDS * SECOND
            offset = self._parse_value("time", word, SECOND)
            return min(self._reference_time + offset, times.MAX_UNIX_SECONDS * SECOND)
        if "/" not in word:
            raise InputError(f"time {word!r} is neither +SECONDS nor yyyy/mm/dd-hh:mm:ss")
        return times.parse_timestamp(word)

    def _parse_rate(self, rate: str, extra: str = "1") -> int:
        """Return the rate in bit/s, and warn if the field after it, `extra`, has no effect."""
        value = parse_number("the last field", extra, 10**6) / 10**6
        advice = "is ignored; use [error_model] for unreliable contacts"
        if self._dialect == "ion" and value != 1:
            self.add_warning(f"confidence {advice}")
        elif self._dialect in ("dtnsim", "generic") and value not in (0, 1):
            self.add_warning(f"the failure percentage or confidence {advice}")
        return self._parse_integer("rate", rate, 8)

    def run_command(self, words: list[str]) -> None:
        command = words[0][0]  # `ionadmin` looks at the first character only
        if command == "@" and len(words) == 2:
            self._reference_time = 0 if words[1] == "0" else self._parse_time(words[1])
            if self._reference_time > times.MAX_PLAN_TIME:
                self.reference_dates.append(self._reference_time)
        elif syntax := _SYNTAX.get((command, "".join(words[1:2]))):
            kind, arguments = words[1], words[2:]
            if self._dialect == "dtnsim":
                syntax = f"{syntax.removesuffix(' [CONFIDENCE]')} [FAILURE_PERCENT]"
            elif self._dialect == "pycgr":
                syntax = syntax.replace("[CONFIDENCE]", "SECONDS")
            if not 0 <= len(syntax.split()) - len(arguments) <= syntax.count("["):
                raise InputError(f"expected `{command} {kind} {syntax}`")
            if command == "a":
                self._add_entry(kind, *arguments)
            else:
                self._edit_entries(kind, *arguments)
        elif words[:2] in (["a", "ocontact"], ["a", "orange"]):
            self.add_warning("opportunistic contacts are not planned, and are skipped")
        elif command == "^":
            self.add_warning("regions are ignored; the contacts of all regions form one plan")
        elif command not in _OTHER_COMMANDS:
            raise InputError(f"unknown ionadmin command {' '.join(words[:2])!r}")

    def _add_entry(
        self, kind: str, start: str, end: str, source: str, destination: str, *values: str
    ) -> None:
        if start == "-1":  # registers a node in a region
            return
        if start == "0" and kind == "contact" and self._dialect == "ion":
            self.add_warning("a contact with start 0, unlike +0, is hypothetical and is skipped")
            return
        if end == "-1" and kind == "range" and self._dialect == "ion":
            self.add_warning("ION rejects a range with the end -1; it is read as permanent")
        pair = require_node_number(source), require_node_number(destination)
        entry = Contact(
            self._assign_label(pair[0], source),
            self._assign_label(pair[1], destination),
            self._parse_time(start),
            OPEN_END if end == "-1" else self._parse_time(end),
            rate=self._parse_rate(*values) if kind == "contact" else 0,
            delay=self._parse_integer("range", values[0], SECOND) if kind == "range" else 0,
            line=self.line,
        )
        self._has_ranges |= kind == "range" and pair[0] != pair[1]
        if kind == "contact" and self._dialect == "pycgr":
            entry = entry._replace(delay=parse_number("range", values[1], SECOND))
            if self.options.format is None:
                self.add_warning(
                    "the last field is read as pyCGR's delay in seconds; if it is ION's confidence "
                    f"or dtnsim's failure percentage, give {describe_option('format')}"
                )
        if kind == "contact" or self._accepts_range(entry, *pair):
            bisect.insort(self._entries[kind, *pair], entry, key=_get_start)

    def _accepts_range(self, entry: Contact, source: int, destination: int) -> bool:
        """Return whether ION adds `entry`, and warn if it has another delay for that time."""
        overlaps = self._find_ranges(source, destination, entry.start, entry.end)
        # A range with the same start replaces an implied reverse range.
        if destination < source and self._dialect == "ion":
            overlaps += [
                implied
                for implied in self._find_ranges(destination, source, entry.start, entry.end)
                if implied.start != entry.start
                and not self._has_range_at(source, destination, implied.start)
            ]
        if any(earlier.delay != entry.delay for earlier in overlaps):
            self.add_warning("as in ION, a range that overlaps an earlier one is ignored")
        return entry.start < entry.end and not overlaps

    def _edit_entries(
        self, kind: str, start: str, source: str, destination: str, *values: str
    ) -> None:
        """Change the rate of the matching entries to `values` or, without any, delete them."""
        if start in ("-1", "0"):
            return
        entries = self._entries[kind, require_node_number(source), require_node_number(destination)]
        time = None if start == "*" else self._parse_time(start)
        matches = range(len(entries))
        if time is not None:
            first = bisect.bisect_left(entries, time, key=_get_start)
            matches = range(first, bisect.bisect_right(entries, time, key=_get_start))
        if not matches:
            self.add_warning(f"the command matches no {kind}")
        for index in reversed(matches):
            if values:
                entries[index] = entries[index]._replace(rate=self._parse_rate(*values))
            else:
                del entries[index]

    def _find_ranges(self, source: int, destination: int, start: int, end: int) -> list[Contact]:
        """Return the ranges that overlap `start:end`. The ranges of a direction are disjoint."""
        ranges = self._entries.get(("range", source, destination), [])
        first = bisect.bisect_right(ranges, start, key=_get_end)
        return ranges[first : bisect.bisect_left(ranges, end, key=_get_start)]

    def _has_range_at(self, source: int, destination: int, start: int) -> bool:
        ranges = self._find_ranges(source, destination, start, start + 1)
        return any(item.start == start for item in ranges)

    def _list_contact_ranges(
        self, source: int, destination: int, contact: Contact
    ) -> list[Contact]:
        """Return the disjoint parts of ranges that give the delays of `contact`, by start."""
        ranges, time = [], contact.start
        # A part that started any later would be taken for a date, or exceed the longest plan.
        end = min(contact.end, times.MAX_PLAN_TIME + (time > times.MAX_PLAN_TIME) * time)
        end = max(end, time + 1)
        for own in [*self._find_ranges(source, destination, time, end), None]:
            gap_end = own.start if own else end
            if time < gap_end:
                for reverse in self._find_ranges(destination, source, time, gap_end):
                    if destination > source:
                        self.add_warning(
                            "the contact takes the range of the opposite direction; ION itself "
                            "applies a range from the higher node number one way only"
                        )
                    start = max(time, reverse.start)
                    ranges.append(reverse._replace(start=start, end=min(gap_end, reverse.end)))
            if own:
                ranges.append(own)
                time = own.end
        if ranges and ranges[0].start > contact.start:
            self.add_warning("no range at the contact's start, so it takes the next one")
        if ranges and ranges[0].end < end:
            self._warn_of_range_end(ranges, end)
        return ranges

    def _warn_of_range_end(self, ranges: list[Contact], contact_end: int) -> None:
        starts = [*(item.start for item in ranges[1:]), contact_end]
        has_gap = any(item.end < start for item, start in zip(ranges, starts, strict=True))
        effect = "its delay is kept while no range applies" if has_gap else "later ranges apply"
        if self._dialect != "dtnsim":
            effect += "; ION itself stops routing over the contact there, unless it is split"
        elif not has_gap:
            return
        self.add_warning(f"a range ends during the contact, and {effect}")

    def _add_contact_parts(self, source: int, destination: int, contact: Contact) -> None:
        """Add `contact`, split where its delay changes."""
        if self._dialect == "pycgr":
            self.add_contact(contact)
        elif ranges := self._list_contact_ranges(source, destination, contact):
            part = contact._replace(delay=ranges[0].delay)
            for item in ranges[1:]:
                if item.delay != part.delay:
                    self.add_contact(part._replace(end=item.start))
                    part = part._replace(start=item.start, delay=item.delay)
            self.add_contact(part)
        elif self._has_ranges and self._dialect != "dtnsim" and self.options.delay is None:
            self.add_warning(
                "as in ION, a contact with no range is skipped; add `a range`, or give "
                + describe_option("delay")
            )
        else:
            delay = self.get_default_delay("the contact has no range")
            self.add_contact(contact._replace(delay=delay))

    def apply_ranges(self) -> None:
        for (kind, source, destination), entries in self._entries.items():
            for contact in entries if kind == "contact" and source != destination else ():
                with self.read_line(contact.line):
                    if contact.rate == 0:
                        self.add_warning("a contact with rate 0 carries nothing and is skipped")
                    else:
                        self._add_contact_parts(source, destination, contact)


def detect_dialect(text: str) -> Dialect:
    def has_line(pattern: str) -> bool:
        pattern = pattern.replace(" ", r"[ \t]+").replace("FIELD", r"[^\s#]+")
        return re.search(rf"^[ \t]*(?:{pattern})", text, re.MULTILINE) is not None

    if has_line(r"##[\t\x20]*begin |1 \d|@ |[cd] (contact|range) |a contact \d+/"):
        return "ion"
    if has_line("a (ocontact|orange) |a range( FIELD){6}"):
        return "dtnsim"
    if has_line(r"a range |m horizon|a contact( FIELD){5}[^\S\n]*(#|$)"):
        return "generic"
    return "pycgr"


def parse_ion(path: str, text: str, options: PlanOptions, dialect: Dialect) -> ContactList:
    reader = _IonReader(path, options, dialect)
    for line_number, words in _select_lines(text):
        with reader.read_line(line_number):
            reader.run_command(words)
    reader.apply_ranges()
    is_guess = dialect == "pycgr" and options.format is None and reader.contacts
    if is_guess and all(contact.delay <= SECOND for contact in reader.contacts):
        raise InputError(
            f"{path}:{reader.contacts[0].line}: the last field is ambiguous: it could be ION's "
            f"confidence or pyCGR's delay in seconds; give ion or pycgr as "
            + describe_option("format")
        )
    dates = [contact.start for contact in reader.contacts if contact.start > times.MAX_PLAN_TIME]
    return reader.build_list(min(dates + reader.reference_dates) if dates else None)


def _find_range_bounds(contacts: list[Contact]) -> dict[frozenset[str], list[int]]:
    """Return the ascending times at which the ranges of each pair of nodes start and end.

    ION ignores a range that overlaps one of the opposite direction, unless their starts are equal.
    So both directions have the same bounds: around overlapping contacts, and where a delay changes.
    """
    bounds: dict[frozenset[str], list[int]] = defaultdict(list)
    latest: dict[tuple[str, str], Contact] = {}  # by direction
    for contact in sorted(contacts, key=_get_start):
        times, previous = bounds[frozenset(contact[:2])], latest.get(contact[:2], contact)
        if not times or contact.start >= times[-1]:
            times += [contact.start, contact.end]
        elif previous.delay != contact.delay and previous.end > times[-2]:
            times[-1:] = contact.start, max(times[-1], contact.end)
        else:
            times[-1] = max(times[-1], contact.end)
        latest[contact[:2]] = contact
    return {pair: sorted(set(times)) for pair, times in bounds.items()}


def split_contacts(contacts: list[Contact]) -> Iterator[tuple[Contact, int, int]]:
    """Yield the parts of `contacts` with the start and end of the range of each.

    ION routes over a contact only during the range that is in force at its start.
    """
    bounds = _find_range_bounds(contacts)
    for contact in contacts:
        times = bounds[frozenset(contact[:2])]
        first = bisect.bisect_right(times, contact.start)
        for start, end in pairwise(times[first - 1 : bisect.bisect_left(times, contact.end) + 1]):
            part = contact._replace(start=max(start, contact.start), end=min(end, contact.end))
            yield part, start, end


def _format_contacts(contacts: list[Contact]) -> Iterator[str]:
    ranges = set[str]()
    for part, start, end in split_contacts(contacts):
        pair = f"{part.source} {part.destination}"
        yield f"a contact +{part.start // SECOND} +{part.end // SECOND} {pair} {part.rate // 8}"
        line = f"a range +{start // SECOND} +{end // SECOND} {pair} {part.delay // SECOND}"
        if line not in ranges:
            ranges.add(line)
            yield line


def format_ion(contacts: ContactList, nodes: list[Node]) -> tuple[str, list[str]]:
    """Return `ionrc` commands for `contacts`, which are indexed by `nodes`, and what they lose."""
    losses: list[str] = []
    contacts = reduce_for_flight_software(contacts, nodes, losses)
    byte_rates = np.clip(contacts.rate // 8, 1, _MAX_INTEGER)
    if count := np.count_nonzero(byte_rates * 8 != contacts.rate):
        losses.append(f"{count} rates that are not a 32-bit number of whole bytes per second")
    lines = [
        f"# node {node.number}: {node.name}" for node in nodes if node.name != str(node.number)
    ]
    if contacts.epoch is not None:
        lines.append(f"@ {times.convert_to_datetime(contacts.epoch):%Y/%m/%d-%H:%M:%S}")
        if contacts.epoch % SECOND:
            losses.append("the epoch's fraction of a second")
        if count := np.count_nonzero(contacts.end >= _MAX_DATE - contacts.epoch):
            losses.append(f"{count} contacts that end after 2038-01-19, the last date in ION")
    lines += _format_contacts(replace(contacts, rate=8 * byte_rates).list_contacts())
    return "\n".join([*lines, ""]), losses
