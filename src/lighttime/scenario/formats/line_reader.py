"""Shared state of the readers that parse a plan one line or entry at a time."""

import re
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from decimal import Decimal
from functools import lru_cache
from operator import attrgetter
from typing import Final

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.contact_list import Contact, ContactList, build_contact_list
from lighttime.scenario.formats.options import PlanOptions, describe_option
from lighttime.scenario.formats.times import MAX_UNIX_SECONDS, anchor_times
from lighttime.scenario.nodes import parse_node_number
from lighttime.scenario.schema import MAX_RATE

# The end of a permanent contact until `build_list`: `NEVER` is lower than today's Unix times.
OPEN_END: Final = MAX_UNIX_SECONDS * SECOND + 1
_MAX_PLAIN_DIGIT_COUNT: Final = 18


def parse_plain_integer(text: str) -> int | None:
    """Return the value of up to 18 decimal digits without a leading 0 or a `-`, or else None."""
    digits = text.removeprefix("+")
    is_plain = digits.isascii() and digits.isdigit() and len(digits) <= _MAX_PLAIN_DIGIT_COUNT
    return int(digits) if is_plain and (digits[0] != "0" or len(digits) == 1) else None


def parse_number(name: str, value: object, scale: int = 1) -> int:
    """Return the decimal number `value` times `scale`, rounded. `name` is for error messages."""
    integer = parse_plain_integer(value) if type(value) is str else value
    if type(integer) is int and abs(integer * scale) < MAX_UNIX_SECONDS * SECOND:
        return integer * scale
    text = str(value).strip()
    if not re.fullmatch(r"[+-]?([0-9]++(\.[0-9]*+)?|\.[0-9]++)([eE][+-]?[0-9]{1,2})?", text):
        raise InputError(f"{name} {value!r} is not a number")
    number = round(Decimal(text) * scale)
    if abs(number) >= MAX_UNIX_SECONDS * SECOND:
        raise InputError(f"{name} {value!r} is out of range")
    return number


@lru_cache(maxsize=4096)
def require_node_number(value: str) -> int:
    if re.fullmatch(r"0+(\.0+)?", value):
        return 0
    if (number := parse_node_number(value)) is None:
        raise InputError(f"{value!r} is not a node number")
    return number


class LineReader:
    """Collects contacts, problems and warnings. Each distinct warning is reported once."""

    def __init__(self, path: str, options: PlanOptions) -> None:
        self.path = path
        self.options = options
        self.line = 0
        self.contacts: list[Contact] = []
        self._problems: list[tuple[int, str]] = []
        self._warning_lines: dict[str, set[int]] = {}

    @contextmanager
    def read_line(self, line: int) -> Iterator[None]:
        """Attribute warnings to `line`, and record an `InputError` as its problem."""
        self.line = line
        try:
            yield
        except InputError as error:
            self._problems += [(line, problem) for problem in error.problems]

    def add_warning(self, message: str) -> None:
        self._warning_lines.setdefault(message, set()).add(self.line)

    def add_contact(self, contact: Contact, *, is_two_way: bool = False) -> None:
        """Add `contact` as one of the current line, unless it is a loopback contact."""
        source, destination, *values, _ = contact
        if source == destination:
            return
        if contact.rate > MAX_RATE:
            self.add_warning("a rate above the limit is read as 1 Tbit/s")
            self.add_contact(contact._replace(rate=MAX_RATE), is_two_way=is_two_way)
            return
        if "0" in (source, destination):
            self.add_warning("0 is no ipn node number; the node named 0 gets the lowest free one")
        self.contacts.append(Contact._make((source, destination, *values, self.line)))
        if is_two_way:
            self.contacts.append(Contact._make((destination, source, *values, self.line)))

    def get_default_rate(self) -> int:
        if self.options.rate is None:
            raise InputError(f"the contact has no rate; give {describe_option('rate')}")
        return self.options.rate

    def get_default_delay(self, reason: str) -> int:
        if self.options.delay is None:
            self.add_warning(
                f"{reason}, so the delay is 0; to set one, give {describe_option('delay')}"
            )
        return self.options.delay or 0

    def _resolve_overlaps(self) -> list[Contact]:
        """Return the contacts without overlaps on a link, which the formats' programs tolerate."""
        resolved: list[Contact] = []
        get_link = attrgetter("source", "destination", "link_type")
        for contact in sorted(self.contacts, key=lambda item: (get_link(item), item.start)):
            self.line = contact.line
            last = resolved[-1] if resolved else None
            if contact.end < contact.start:
                self.add_warning("the contact ends before it starts, and is skipped")
            elif not last or contact.start >= last.end or get_link(contact) != get_link(last):
                resolved.append(contact)
            elif contact._replace(start=last.start, end=last.end, line=last.line) == last:
                if (contact.start, contact.end) != (last.start, last.end):
                    self.add_warning(
                        "the contact overlaps one of equal rate and delay; they are merged"
                    )
                resolved[-1] = last._replace(end=max(last.end, contact.end))
            else:
                self.add_warning("the part of the contact that overlaps an earlier one is skipped")
                if contact.end > last.end:
                    resolved.append(contact._replace(start=last.end))
        return sorted(resolved, key=attrgetter("line"))

    def build_list(self, epoch: int | None = None) -> ContactList:
        contacts = replace(
            build_contact_list(self._resolve_overlaps()),
            path=self.path,
            epoch=epoch,
            problems=[f"{self.path}:{line}: {problem}" for line, problem in sorted(self._problems)],
            warnings=[
                f"{self.path}:{min(lines)}: {message}"
                + (f" ({len(lines)} lines in all)" if len(lines) > 1 else "")
                for message, lines in self._warning_lines.items()
            ],
        )
        contacts.end[contacts.end == OPEN_END] = NEVER
        return anchor_times(contacts)
