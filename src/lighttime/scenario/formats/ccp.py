"""Core contact plans (`.ccp`), as NSE2 plays them."""

import re
from typing import Final

from lighttime.plan.constants import MILLISECOND, NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import Node
from lighttime.plan.units import format_rate, parse_rate
from lighttime.scenario.contact_list import DEFAULT_LINK_TYPE, Contact, ContactList
from lighttime.scenario.formats.export import reduce_contacts
from lighttime.scenario.formats.line_reader import LineReader, parse_number
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.formats.times import format_decimal

_LINK_SYNTAX: Final = "SOURCE DESTINATION RATE LOSS_PERCENT DELAY_MS JITTER_MS"
_SYNTAX: Final = {"contact": f"START END {_LINK_SYNTAX}", "fixed": _LINK_SYNTAX}
_PERCENT_SCALE: Final = 10**12


def parse_tc_rate(word: str) -> int:
    if word.lower().endswith("bps"):
        raise InputError(f"rate {word!r} is ambiguous: tc reads bps as bytes/s; use kbit or mbit")
    return parse_number("rate", word) if word[-1].isdigit() else parse_rate(word)


def _parse_interface(source: str, interface: str) -> tuple[str, str]:
    """Return the far node and the label of "dev:A_B_LABEL", where A or B is `source`."""
    name = re.escape(source)
    for pattern in (rf"{name}_(.+)_([^_]+)", rf"{name}_([^_]+)()", rf"(.+)_{name}(?:_(.+))?"):
        if match := re.fullmatch(f"dev:{pattern}", interface):
            return match[1], match[2] or DEFAULT_LINK_TYPE
    raise InputError(
        f"the interface {interface!r} is not named dev:A_B_LABEL with {source!r} as A or B; "
        "replace it with the node at its far end"
    )


def _add_contacts(reader: LineReader, kind: str, words: list[str]) -> None:
    if kind not in _SYNTAX:
        raise InputError(f"expected `a contact` or `a fixed`, got {kind!r}")
    is_two_way = words[-1:] == ["="]
    fields = words[:-1] if is_two_way else words
    if len(fields) != len(_SYNTAX[kind].split()):
        raise InputError(f"expected `a {kind} {_SYNTAX[kind]} [=]`")
    start, end = fields[:2] if kind == "contact" else ("0", "-1")
    source, destination, rate, loss, delay, jitter = fields[-6:]
    link_type = DEFAULT_LINK_TYPE
    if destination.startswith("dev:"):
        destination, link_type = _parse_interface(source, destination)
    if parse_number("jitter", jitter, MILLISECOND):
        reader.add_warning("jitter is ignored")
    contact = Contact(
        source,
        destination,
        start=parse_number("start", start, SECOND),
        end=NEVER if end == "-1" else parse_number("end", end, SECOND),
        rate=parse_tc_rate(rate),
        delay=parse_number("delay", delay, MILLISECOND),
        loss=parse_number("loss", loss, _PERCENT_SCALE) / (100 * _PERCENT_SCALE),
        link_type=link_type,
    )
    reader.add_contact(contact, is_two_way=is_two_way)


def parse_ccp(path: str, text: str, options: PlanOptions) -> ContactList:
    reader = LineReader(path, options)
    for line_number, line in enumerate(text.split("\n"), 1):
        with reader.read_line(line_number):
            match line.partition("#")[0].split():
                case [] | ["s", "loop", "0"]:
                    pass
                case ["s", "loop", _]:
                    reader.add_warning("`s loop` is ignored; the plan is played once")
                case ["a", kind, *words]:
                    _add_contacts(reader, kind, words)
                case _:
                    reader.add_warning("an unknown directive is skipped")
    return reader.build_list()


def format_ccp(contacts: ContactList, nodes: list[Node]) -> tuple[str, list[str]]:
    """Return the `.ccp` text for `contacts`, which are indexed by `nodes`, and what it loses."""
    losses: list[str] = []
    numbers = {node.name: node.number for node in nodes if " " in node.name}
    if numbers:
        renamed = ", ".join(f"{name}={number}" for name, number in numbers.items())
        losses.append(f"node names with spaces, which become numbers: {renamed}")
    lines = ["s loop 0"]
    for contact in reduce_contacts(contacts, MILLISECOND, losses).list_contacts():
        end = "-1" if contact.end == NEVER else f"+{contact.end // SECOND}"
        is_fixed = (contact.start, contact.end) == (0, NEVER)
        fields = [
            "a fixed" if is_fixed else f"a contact +{contact.start // SECOND} {end}",
            numbers.get(contact.source, contact.source),
            numbers.get(contact.destination, contact.destination),
            re.sub(" |/s", "", format_rate(contact.rate)).lower(),
            format_decimal(round(contact.loss * 100 * _PERCENT_SCALE), _PERCENT_SCALE),
            contact.delay // MILLISECOND,
            0,
        ]
        lines.append(" ".join(map(str, fields)))
    return "\n".join([*lines, ""]), losses
