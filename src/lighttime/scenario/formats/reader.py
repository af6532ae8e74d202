"""Reading a contact plan in any supported format."""

import re
from collections.abc import Callable, Iterable
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Final

from lighttime.plan.errors import InputError
from lighttime.scenario.contact_list import ContactList
from lighttime.scenario.formats.access_report import parse_access_report
from lighttime.scenario.formats.asabr import parse_asabr
from lighttime.scenario.formats.ccp import parse_ccp
from lighttime.scenario.formats.csv_plan import parse_csv
from lighttime.scenario.formats.hdtn import parse_hdtn
from lighttime.scenario.formats.ion import detect_dialect, parse_ion
from lighttime.scenario.formats.options import PlanOptions
from lighttime.scenario.formats.reference_statements import find_text_statements
from lighttime.scenario.formats.simple_schedule import read_simple_schedule
from lighttime.scenario.formats.simulator_json import parse_pons, parse_tvg
from lighttime.scenario.formats.workbook import is_workbook, read_table_text

FORMATS_BY_EXTENSION: Final = {
    "csv": "csv",
    "ionrc": "ion",
    "rc": "ion",
    "json": "hdtn",
    "ccp": "ccp",
}
_Parser = Callable[[str, str, PlanOptions], ContactList]
_PARSERS: Final[dict[str, _Parser]] = {
    "csv": parse_csv,
    "ion": partial(parse_ion, dialect="ion"),
    "dtnsim": partial(parse_ion, dialect="dtnsim"),
    "pycgr": partial(parse_ion, dialect="pycgr"),
    "hdtn": parse_hdtn,
    "tvg": parse_tvg,
    "pons": parse_pons,
    "ccp": parse_ccp,
    "asabr": parse_asabr,
    "access": parse_access_report,
}
_JSON_PATTERNS: Final = {"tvg": r'\A\s*\{(?s:.*?)"edges"\s*:', "pons": r"\A\s*\[\s*\{"}
_CONTENT_PATTERNS: Final = _JSON_PATTERNS | {
    "hdtn": r"\A\s*\{",
    "ccp": r"^[ \t]*a[ \t]+(fixed|contact([ \t]+[^\s#]+){8})",
    "ion": r"^[ \t]*a[ \t]+o?(contact|range)[ \t]",
    "asabr": r"^[ \t]*contact([ \t]+[\d.]+){4}",
    "access": r"^[ \t]*(Pass Number +)?Observer(:|\s.*Time \()"
    r'|^[ \t"]*+[\w -]+-To-[\w -]++[\t", ]*$',
}


def get_format_name(path: Path) -> str | None:
    return FORMATS_BY_EXTENSION.get(path.name.lower().rpartition(".")[2])


def _check_format_name(name: str) -> str:
    if name.lower() not in _PARSERS:
        raise InputError(f"unknown format {name!r}; expected one of {', '.join(_PARSERS)}, ssf")
    return name.lower()


def _match_content(text: str, patterns: dict[str, str], default: str) -> str:
    return next(
        (name for name in patterns if re.search(patterns[name], text, re.MULTILINE)), default
    )


def _select_parser(path: Path, text: str, options: PlanOptions) -> _Parser:
    format_name = get_format_name(path)
    if options.format is not None:
        format_name = _check_format_name(options.format)
    elif is_workbook(path):
        format_name = "csv"
    elif format_name == "hdtn":
        format_name = _match_content(text, _JSON_PATTERNS, "hdtn")
    elif format_name is None:
        format_name = _match_content(text, _CONTENT_PATTERNS, "csv")
        if format_name == "ion":
            return partial(parse_ion, dialect=detect_dialect(text))
    return _PARSERS[format_name]


def _check_table_options(path: Path, options: PlanOptions) -> None:
    for name in "columns", "two_way", "reverse_rate":
        if options.is_main_plan and getattr(options, name):
            raise InputError(f"{path}: `{name}` applies only to CSV files and workbooks")


def read_contacts(path: Path, options: PlanOptions) -> ContactList:
    """Read the plan at `path` in the format of `options`, of its extension or of its content."""
    if (options.format or path.suffix).lower() in ("ssf", ".xml"):
        _check_table_options(path, options._replace(reverse_rate=None))
        return read_simple_schedule(path, options)
    text = read_table_text(path).replace("\N{NO-BREAK SPACE}", " ")
    if (parse := _select_parser(path, text, options)) is not parse_csv:
        _check_table_options(path, options)
    contacts = parse(str(path), text, options)
    if parse is parse_csv:  # which separates its titles and comments from names in its cells
        return contacts
    lines: Iterable[tuple[int, str]] = enumerate(text.split("\n"), 1)
    if parse is not parse_access_report:
        lines = ((number, line.partition("#")[2]) for number, line in lines if "#" in line)
    return replace(contacts, reference_statements=find_text_statements(lines))
