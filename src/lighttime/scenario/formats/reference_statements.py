"""Statements in a file's titles and comments of where its times hold, such as "times are ERT"."""

import re
from collections.abc import Iterable
from typing import Final, Literal, NamedTuple

_EARTH_TERM: Final = (
    r"E[RT]T|(?i:(?:earth|ground)[- _](?:received?|reception|receipt|transmit(?:ted)?|transmission)"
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
# The words that may qualify a plan's own times, unlike "light" or "deadline".
_TIME_QUALIFIER: Final = (
    r"(?:the|these|of|and|aos|los|start|end|stop|contact|pass|track|window|schedule|plan|station"
    r"|listed|utc|dsn|note|link|ground|view|period|access)"
)
_SUBJECT: Final = (
    rf"(?:(?:^|[^\w\s'])\s*|\b(?=all ))(?:all )?(?:{_TIME_QUALIFIER}[ /]+){{0,5}}"
    r"(?:time[ _]?(?:system|scale|base|basis|frame|zone|ref(?:erence)?)|time[ ]?(?:stamp|tag)s"
    r"|times?|dates|(?:start|aos)(?: and |/)(?:end|stop|los)|(?<=all )in"
    r"|(?:schedule|plan)(?= i[ns] ))\b"
)
_CONNECTOR: Final = (
    r"(?:[\s:=,;(\[/|\"-]|\b(?:are|is|all|in|as|the|utc|gmt|given|listed|shown|expressed|stated"
    r"|specified|reported|recorded|referenced|referred|to|below|here(?:in)?|this"
    r"|file|table|plan|schedule|report)\b)"
)
_TERM_GROUP: Final = rf"(?<![A-Za-z])(?P<term>{REFERENCE_TERM})"
# In "times are UTC; ERT is 20 min later", the term starts another clause.
_CLAUSE_END: Final = (
    r"(?=\s*(?:$|[^\w\s=:-]|- |= ?SCET|(?:times?|utc|at|and|for|in|on|unless|throughout)\b))"
)
# The forms of a statement: "times are ERT", "downlinks: ERT", "ERT times" and "Week 9 (ERT)".
_STATEMENT_FORMS: Final = tuple(
    re.compile(pattern, re.IGNORECASE)
    for pattern in (
        rf"{_SUBJECT}{_CONNECTOR}{{1,40}}{_TERM_GROUP}{_CLAUSE_END}",
        rf"\bdownlink(?:s| times)\b{_CONNECTOR}{{1,40}}(?=ERT|earth.rece){_TERM_GROUP}",
        rf"^\W*(?:all )?{_TERM_GROUP} times\W*$",
        rf"(?:{_SUBJECT}|\b(?:schedule|plan|week|passes|tracks|contacts)\b)[^(),;]{{0,60}}"
        rf"\((?:UTC\W+)?{_TERM_GROUP}(?: times?)?(?:\W+UTC)?\)\W*$",
    )
)
# The line then describes the times before a conversion, or only some of them.
_CONVERSION: Final = re.compile(
    r"(?i)\b(?:if|except|minus|plus|convert|shift|subtract|correct|adjust)(?:ed)?\b(?! from\b)"
)
_COLUMN_TITLE: Final = re.compile(
    r"(?:time|timing|clock)?(?:ref(?:erence)?|basis|base|frame|system|scale|type|tag|standard)?"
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


def find_column_statements(line: int, title: str, cells: list[str]) -> list[ReferenceStatement]:
    """Return the statements in a column such as `time reference`, with the distinct `cells`."""
    if not _COLUMN_TITLE.fullmatch(re.sub(r"[\W_]", "", title.lower())):
        return []
    terms = [cell for cell in cells if cell != "UTC"]
    return find_title_statements(line, terms) if all(map(is_reference_cell, terms)) else []


def find_text_statements(lines: Iterable[tuple[int, str]]) -> list[ReferenceStatement]:
    """Return the statements in title rows and comments, which are given with their line numbers."""
    statements = []
    for number, line in lines:
        if mention := _TERM_IN_TEXT.search(line):
            forms = () if _CONVERSION.search(line) else _STATEMENT_FORMS
            terms = [match["term"] for form in forms for match in form.finditer(line)]
            found = [_build_statement(number, term) for term in terms]
            statements += found or [ReferenceStatement(number, mention[0], "mention")]
        elif match := _NODE_LIST.search(line):
            statements.append(ReferenceStatement(number, match[1].strip(' \t\n",;|'), "nodes"))
    return statements
