"""Statements in a file's titles and comments that its times are not UTC."""

import re
from typing import Final, NamedTuple

from lighttime.scenario.formats.reference_statements import REFERENCE_TERM
from lighttime.scenario.formats.times import TIME_UNITS, UTC_FORMATS

# The abbreviations of zones and time scales, and UTC with an offset.
_OFFSET: Final = r" ?[-+\u2212] ?0*[1-9]"
ZONE_NAME: Final = (
    rf"(?!SCET)(?:(?:[A-Z]{{1,2}}[SDE]|[ECMPT])T|TAI|TDB|GPS|UT1|(?:UTC|GMT){_OFFSET}[\d:]*)(?!\w)"
)
_UTC: Final = (
    rf"(?:{UTC_FORMATS}|{REFERENCE_TERM}|z|(?:coordinated )?universal|greenwich|0+)\b(?!{_OFFSET})"
)
# A name before this is that of a spacecraft, as in "HST (UTC)".
_UTC_SUFFIX: Final = rf"(?i: \(UTC\)(?!{_OFFSET})|(?:,|, all|,? in) UTC\W*$)"
_UNIT: Final = rf"(?:{'|'.join(TIME_UNITS)}|h+:mm|yyyy|unix)\b"
MONTH: Final = r"(?:jan|feb|mar|apr|may|jun|jul|aug|sep|oct|nov|dec)[a-z]*\b"
# These state the zone of the times: a name, or anything but UTC where one is expected.
_DECLARATION: Final = re.compile(
    rf"(?i:\btimes\b).{{0,20}}?\b(?:{ZONE_NAME}(?!{_UTC_SUFFIX})|(?i:local\b))"
    rf"|(?i:\b(?:time[ _]?(?:zone|system|scale)|(?:tz|(?:utc|gmt) offset)(?= ?[:=,;\t]))\b"
    rf"(?: is\b)?+\W*+(?!{_UTC})\w+)"
    rf"|(?i:\ball times(?: \w+){{0,2}}? in\b\W*+(?!{_UTC}|{_UNIT}|this\b|the\b)\w+)"
)
# These may do so, unless the line also has UTC.
_MENTION: Final = re.compile(
    rf"(?:\(|\bin ){ZONE_NAME}\)?|(?i:\blocal time\b)"
    rf"|(?i:\btimes(?: \w+){{0,2}}? in\b\W*+(?!{_UTC}|{_UNIT}|{MONTH}|\d)\w+)"
    rf"|\b(?i:all times|times are)(?: are)? (?!{REFERENCE_TERM})[A-Z]\w*\W*$"
)
PLAIN_UTC: Final = re.compile(rf"(?i)\b(?:utc|gmt|zulu)\b(?!{_OFFSET})")


class ZoneStatement(NamedTuple):
    line: int
    text: str
    is_certain: bool  # otherwise it is void if the times themselves state UTC


def find_zone_statement(lines: list[tuple[int, str]]) -> ZoneStatement | None:
    """Return the most certain statement in the numbered title rows and comments `lines`."""
    for number, line in lines:
        if match := _DECLARATION.search(line):
            return ZoneStatement(number, match[0], True)
    for number, line in lines:
        if (match := _MENTION.search(line)) and not PLAIN_UTC.search(line):
            return ZoneStatement(number, match[0].rstrip(" \t\n,;|"), False)
    return None
