"""Statements in a file's titles and comments that its times are not UTC."""

import re
from typing import Final, NamedTuple

from lighttime.scenario.formats.times import TIME_UNITS, UTC_FORMATS

# The abbreviations of zones and time scales, and UTC with an offset.
ZONE_NAME: Final = (
    r"(?:(?:[A-Z]{1,2}[SDE]|[ECMPT])T|TAI|TDB|GPS|UT1|(?:UTC|GMT) ?[+-]0?[1-9][\d:]*)(?!\w)"
)
_NAMED_ZONE: Final = re.compile(
    rf"(?i:\blocal time\b|\btimes\b.{{0,20}}?\blocal\b)|(?i:\btimes\b).{{0,20}}?\b{ZONE_NAME}"
    rf"|\({ZONE_NAME}\)"
)
# Whatever follows one of these phrases must be UTC, a unit or a format.
_DECLARATION: Final = re.compile(
    r"(?i)\b(?:time[ _]?(?:zone|system|scale)|times(?: \w+){0,2}? in"
    r"|all times(?: are)?(?=\W+\w+\W*$))"
    r"\b\W*+(\w+)[^\n]{0,60}"
)
_UTC: Final = re.compile(rf"(?i)\b(?:{UTC_FORMATS}|z|h+:mm|yyyy|unix)\b(?! ?[+-]0?[1-9])")


class ZoneStatement(NamedTuple):
    line: int
    text: str


def _find_declaration(line: str) -> re.Match[str] | None:
    match = _DECLARATION.search(line)
    if match and (_UTC.search(match[0]) or match[1].lower() in TIME_UNITS):
        return None
    return match


def find_zone_statement(title_rows: list[str], text: str) -> ZoneStatement | None:
    """Return the first such statement in `title_rows`, or in a comment of the file `text`."""
    for line_number, line in enumerate(title_rows, 1):
        if match := _NAMED_ZONE.search(line) or _find_declaration(line):
            return ZoneStatement(line_number, match[0].rstrip(" \t,;|"))
    for comment in re.finditer(r"\n#.*", text):
        if match := _find_declaration(comment[0]):
            return ZoneStatement(text.count("\n", 0, comment.end()) + 1, match[0].rstrip(" \t,;|"))
    return None
