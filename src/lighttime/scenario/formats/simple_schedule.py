"""The Simple Schedule Format of CCSDS 902.1, whose times are those at the stations."""

from collections import Counter
from dataclasses import replace
from pathlib import Path
from typing import Final, NamedTuple
from xml.parsers import expat

from lighttime.plan.errors import InputError
from lighttime.scenario.contact_list import DEFAULT_LINK_TYPE, Contact, ContactList
from lighttime.scenario.formats.line_reader import LineReader
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.formats.reference_statements import ReferenceStatement
from lighttime.scenario.formats.times import parse_timestamp
from lighttime.scenario.formats.xml_file import create_xml_parser

MAX_FILE_SIZE: Final = 200_000_000
_UNALLOCATED_USERS: Final = ("UNALLOCATED", "PROVIDER-CSSS")
_UNBOOKED_STATUSES: Final = ("AVAILABLE", "UNAVAILABLE")
_IS_DOWNLINK: Final = {"TELEMETRY": True, "OFFLINE-TMRECORDING": True, "TELECOMMAND": False}
_SERVICES_WITHOUT_DATA: Final = (
    "APA-AZ/EL", "APA-X/Y", "DELTADOR", "DOPPLER", "OFFLINE-TMPROVISION", "RANGING", "RESERVED",
    "RF-ONLY", "TEST", "UNUSED", "VLBI",
)  # fmt: skip


class _Element(NamedTuple):
    name: str
    line: int
    attributes: dict[str, str]
    children: list["_Element"]

    def get_value(self, key: str) -> str:
        if not (value := self.attributes.get(key, "").strip()):
            raise InputError(f"{self.name} has no {key}")
        return value

    def find_all(self, name: str) -> list["_Element"]:
        """Return the descendants called `name`."""
        found, pending = [], self.children[::-1]
        while pending:
            element = pending.pop()
            if element.name == name:
                found.append(element)
            else:
                pending += element.children[::-1]
        return found


def _read_root(path: Path) -> _Element:
    """ElementTree has no line numbers."""
    parser, stack = create_xml_parser(str(path)), [_Element("", 0, {}, [])]

    def open_element(name: str, attributes: dict[str, str]) -> None:
        element = _Element(name.rpartition(" ")[2], parser.CurrentLineNumber, attributes, [])
        stack[-1].children.append(element)
        stack.append(element)

    parser.StartElementHandler = open_element
    parser.EndElementHandler = lambda _: stack.pop()
    try:
        if path.stat().st_size > MAX_FILE_SIZE:
            raise InputError(f"{path}: a schedule may have at most {MAX_FILE_SIZE // 10**6} MB")
        parser.Parse(path.read_bytes(), True)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except expat.ExpatError as error:
        reason = expat.ErrorString(error.code)
        raise InputError(f"{path}:{error.lineno}: malformed XML: {reason}") from error
    except (LookupError, ValueError) as error:
        raise InputError(f"{path}:1: {error}; save the file as UTF-8") from error
    (root,) = stack[0].children
    if root.name != "simpleSchedule":
        raise InputError(f"{path}:{root.line}: expected a simpleSchedule, got {root.name!r}")
    return root


def _get_aperture(activity: _Element) -> tuple[str, str]:
    attributes = activity.attributes
    return attributes.get("siteRef", "").strip(), attributes.get("apertureRef", "").strip()


def _add_activity(
    reader: LineReader, user: str, station: str, activity: _Element, bands: dict[str, str]
) -> bool:
    """Return whether `activity` is booked. `bands` has the first spelling of each, in uppercase."""
    status = activity.get_value("activityStatus").upper()
    if user.upper() in _UNALLOCATED_USERS or status in _UNBOOKED_STATUSES:
        reader.add_warning(f"an activity of {user} that is {status} is skipped")
        return False
    if status == "TENTATIVE":
        reader.add_warning("a TENTATIVE activity is kept")
    elif status != "COMMITTED":
        raise InputError(
            f"unknown activityStatus {status!r}; expected COMMITTED, TENTATIVE, AVAILABLE or "
            "UNAVAILABLE"
        )
    activity.get_value("apertureRef")
    start, end = (
        parse_timestamp(activity.get_value(key)) for key in ("beginningOfTrack", "endOfTrack")
    )
    services = []
    for service in activity.find_all("serviceInfo"):
        if (kind := service.get_value("serviceType").upper()) in _IS_DOWNLINK:
            band = service.attributes.get("frequencyBand", "").strip()
            services.append((_IS_DOWNLINK[kind], bands.setdefault(band.upper(), band)))
        elif kind not in _SERVICES_WITHOUT_DATA:
            reader.add_warning(
                f"the serviceType {kind!r} gives no contact; only {', '.join(_IS_DOWNLINK)} do"
            )
    if not services:
        reader.add_warning(f"an activity without {' or '.join(_IS_DOWNLINK)} is skipped")
    directions = {is_downlink for is_downlink, band in services if band}
    for is_downlink, band in dict.fromkeys(services):
        if not band and is_downlink in directions:  # it names no carrier of its own
            continue
        source, destination = (user, station) if is_downlink else (station, user)
        rate = None if is_downlink else reader.options.reverse_rate
        rate = reader.get_default_rate() if rate is None else rate
        delay = reader.get_default_delay("a schedule has no light times")
        link_type = band or DEFAULT_LINK_TYPE
        if rate:
            reader.add_contact(Contact(source, destination, start, end, rate, delay, 0, link_type))
    return True


def read_simple_schedule(path: Path, options: PlanOptions) -> ContactList:
    root, reader = _read_root(path), LineReader(str(path), options)
    apertures = {*map(_get_aperture, root.find_all("scheduledActivity"))}
    site_counts = Counter(aperture for _, aperture in apertures)
    stations = {
        (site, aperture): aperture if site_counts[aperture] == 1 else f"{site}-{aperture}"
        for site, aperture in apertures
    }
    bands, skipped_links = {"N/A": ""}, []
    for package in root.find_all("scheduledPackage"):
        for activity in package.find_all("scheduledActivity"):
            with reader.read_line(activity.line):
                user, station = package.get_value("user"), stations[_get_aperture(activity)]
                if not _add_activity(reader, user, station, activity, bands):
                    skipped_links += [(user, station, DEFAULT_LINK_TYPE)]
                    skipped_links += [(station, user, DEFAULT_LINK_TYPE)]
    contacts = replace(reader.build_list(), skipped_links=skipped_links)
    names = ", ".join(sorted({*stations.values()} & {*contacts.node_names}))
    return replace(contacts, reference_statements=[ReferenceStatement(root.line, names, "nodes")])
