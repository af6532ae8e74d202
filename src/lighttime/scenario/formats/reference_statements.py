"""Statements in a file's titles and comments of where its times hold, such as "times are ERT"."""

import re
from collections.abc import Iterable
from typing import Final, Literal, NamedTuple

_EARTH_TERM: Final = (
    r"E[RT]T|(?i:(?:earth|ground)[- _](?:receiv|transmi|recept|receipt)[a-z]*+"
    r"|earth[- _]times?|received (?:at|on) earth)"
)
_SPACECRAFT_TERM: Final = r"SCET|(?i:spacecraft[- _]event)"
# Earth-received time, Earth transmit time and spacecraft event time are all UTC.
REFERENCE_TERM: Final = rf"(?:{_EARTH_TERM}|{_SPACECRAFT_TERM})(?![A-Za-z]|-?\d)"
_TERM_IN_TEXT: Final = re.compile(rf"(?<![A-Za-z]){REFERENCE_TERM}", re.IGNORECASE)
_TERM_IN_TITLE: Final = re.compile(
    rf"[-/]?(?:(?<![A-Za-z])(?i:{REFERENCE_TERM})|(?<=[a-z]){REFERENCE_TERM})(?i: time\b)?[-/]?"
)
_NODE_LIST: Final = re.compile(r"(?i)\b(?:time[ _]reference|clock host)\s*[:=,;\t](.+)")
_TIME_WORD: Final = re.compile(r"(?i)\b(?:times?|timestamps?|utc)\b")
_QUALIFIER: Final = re.compile(
    r"(?i)\b(?:not?|if|except|minus|plus|was|were|convert|shift|subtract|correct|adjust)(?:ed)?\b"
    rf"|\bfrom\W+{REFERENCE_TERM}"
)


class ReferenceStatement(NamedTuple):
    line: int
    text: str  # the term, or the names of the nodes
    kind: Literal["earth", "spacecraft", "nodes", "mention"]  # a mention may describe other times


def _build_statement(line: int, term: str) -> ReferenceStatement:
    is_earth = re.match(_EARTH_TERM, term, re.IGNORECASE)
    return ReferenceStatement(line, term, "earth" if is_earth else "spacecraft")


def remove_reference_term(title: str) -> str:
    return _TERM_IN_TITLE.sub("", title).strip()


def is_reference_cell(cell: str) -> bool:
    return (rest := remove_reference_term(cell)) != cell and rest.strip("() ") in ("", "UTC")


def find_title_statements(line: int, titles: Iterable[str]) -> list[ReferenceStatement]:
    """Return the statements in the `titles` of time columns, or in cells that name a reference."""
    matches = filter(None, map(_TERM_IN_TITLE.search, titles))
    return [_build_statement(line, match[0].strip("-/")) for match in matches]


def find_text_statements(lines: Iterable[tuple[int, str]]) -> list[ReferenceStatement]:
    """Return the statements in title rows and comments, which are given with their line numbers."""
    statements = []
    for number, line in lines:
        if found := [_build_statement(number, term) for term in _TERM_IN_TEXT.findall(line)]:
            is_certain = (
                (_TIME_WORD.search(line) or f"({found[0].text})" in line)
                and not _QUALIFIER.search(line)
                and len({item.kind for item in found}) == 1
            )
            statements.append(found[0] if is_certain else found[0]._replace(kind="mention"))
        elif match := _NODE_LIST.search(line):
            statements.append(ReferenceStatement(number, match[1].strip(' \t\n",;|'), "nodes"))
    return statements
