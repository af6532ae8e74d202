"""Visibility reports of GMAT's ContactLocator and of STK's Access tool. A pass is two-way."""

import re
from typing import Final

from lighttime.plan.errors import InputError
from lighttime.scenario.contact_list import Contact, ContactList
from lighttime.scenario.formats.line_reader import LineReader
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.formats.times import parse_timestamp

_STK_CLASS: Final = (
    "(?:Satellite|Facility|Place|Target|Aircraft|Ship|GroundVehicle|LaunchVehicle|Planet)"
)
_TIMESTAMP: Final = re.compile(
    r"\b(?:\d\d? [A-Za-z]{3} \d{4} |\d{4}-\d\d-\d\d[T ])\d\d:\d\d:\d\d(?:\.\d+)?"
)


def remove_stk_path(label: str, separator: str = "/") -> str:
    """Return the vehicle or site in an STK object path such as "Satellite/Sat1/Sensor/Dish"."""
    part = rf"{separator}(?:Sensor|Transmitter|Receiver|Antenna){separator}.*"
    match = re.fullmatch(rf"(?:.*/)?{_STK_CLASS}{separator}(.+?)(?:{part})?", label)
    return match[1] if match else label


def parse_access_report(path: str, text: str, options: PlanOptions) -> ContactList:
    reader = LineReader(path, options)
    names = {"Target": "", "Observer": ""}
    for line_number, line in enumerate(text.split("\n"), 1):
        line = line.strip(' \t",')
        with reader.read_line(line_number):
            if match := re.fullmatch(r"(Target|Observer):\s*(.+)", line):
                names[match[1]] = match[2]
            elif match := re.match(r"([^\s:,]+)-To-([^\s:,]+)", line):
                labels = (remove_stk_path(label, "-") for label in match.groups())
                names = dict(zip(names, labels, strict=True))
            elif len(timestamps := _TIMESTAMP.findall(line)) >= 2 and line[0].isdigit():
                if not all(names.values()):
                    raise InputError("no `Target:` and `Observer:`, or `A-To-B`, precede the pass")
                start, end = map(parse_timestamp, timestamps[:2])
                rate, delay = reader.get_default_rate(), reader.get_default_delay("no delay")
                contact = Contact(names["Target"], names["Observer"], start, end, rate, delay)
                reader.add_contact(contact, is_two_way=True)
            elif re.match(r"\d.*\d:\d\d.*\s\d+:\d\d", line):
                raise InputError("expected a start and a stop such as 03 Mar 2031 02:10:00.000")
    return reader.build_list()
