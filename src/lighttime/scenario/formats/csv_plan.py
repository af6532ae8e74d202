"""Contact CSV files: the CCSDS layout, and tables saved from spreadsheets."""

import re
from dataclasses import replace
from typing import Final

import numpy as np
import polars as pl

from lighttime.plan.constants import MILLISECOND, NEVER, SECOND
from lighttime.plan.csv_text import escape_formula
from lighttime.plan.errors import InputError
from lighttime.plan.model import UNSTATED, IntArray
from lighttime.scenario.contact_list import DEFAULT_LINK_TYPE, ContactList
from lighttime.scenario.formats import times
from lighttime.scenario.formats.access_report import remove_stk_path
from lighttime.scenario.formats.column_mapping import MappedFields
from lighttime.scenario.formats.csv_columns import assign_other_columns
from lighttime.scenario.formats.csv_header import (
    DATE_FIELDS,
    Field,
    Header,
    build_header,
    find_header,
)
from lighttime.scenario.formats.csv_status import CONTACT_STATUSES
from lighttime.scenario.formats.csv_table import PROBABILITY_SCALE, CsvTable
from lighttime.scenario.formats.csv_times import TimeParser
from lighttime.scenario.formats.options import PlanOptions, describe_option

CCSDS_HEADER: Final = (
    "source",
    "destination",
    "contact_start(s)",
    "contact_end(s)",
    "data_rate(bps)",
    "delay(s)",
    "link_type",
    "loss_rate",
)
_CCSDS_LETTERS: Final = re.sub(r"[\W_]", "", "".join(CCSDS_HEADER[:7]))
_NODE_SUFFIX: Final = "(node|object)?(label|name|id)?"
_DELAY_TITLE: Final = "((oneway|propagation)?(delay|lighttime)|owlt|latency)"
_RANGE_TITLE: Final = "((slant)?range|distance)"
# The title of the quantity {0} at a contact's start, and at its end. An "AOS delay" is a lateness.
_AT_START: Final = "(start|aos(?!delay)|initial)?{0}|{0}(at)?(start|aos)"
_AT_END: Final = "(end|stop|los(?!delay)|final){0}|{0}(at)?(end|stop|los)"
CONTACT_FIELDS: Final = {
    "source": Field(rf"(source|src|from|sender|transmitter|tx){_NODE_SUFFIX}", "label"),
    "destination": Field(rf"(destination|dest|dst|to|receiver|rx|target){_NODE_SUFFIX}", "label"),
    "start": Field(r"(contact)?(start|begin|aos)(time)?", "time"),
    "end": Field(r"(contact)?(end|stop|los)(time)?", "time"),
    "rate": Field(r"(data|bit|link)?rate|bandwidth|bw", "rate"),
    "delay": Field(_AT_START.format(_DELAY_TITLE), "duration"),
    "end_delay": Field(_AT_END.format(_DELAY_TITLE), "duration"),
    "link_type": Field(r"(link)?type|(frequency|freq|rf)?band", "label"),
    "loss": Field(r"(segment|frame|packet)?loss(rate|ratio|probability)?|plr", "probability"),
    "duration": Field(r"(contact)?duration", "duration"),
    "range": Field(_AT_START.format(_RANGE_TITLE), "range"),
    "end_range": Field(_AT_END.format(_RANGE_TITLE), "range"),
    "acquisition_time": Field(r"(acquisition|acq)(time|duration|delay)?", "duration"),
    **DATE_FIELDS,
}
_TWO_WAY_FIELDS: Final = {"reverse_rate": Field(r"reverse(data|bit)?rate", "rate")}
_COLUMNS_OPTION: Final = "--column, or `columns` under [files] in a scenario"
_END_MEANINGS: Final = ("end_delay", "end_range")
_ERROR_RATE_TITLE: Final = re.compile(r"loss(?!.*db)|error.?rate|\b[bf]er\b|^per\b", re.IGNORECASE)
_DIRECTIONAL_RATE_TITLE: Final = re.compile(
    r"(forward|fwd|return|rtn|reverse|uplink|downlink).*(rate|bps|bit/s)", re.IGNORECASE
)


def _has_ccsds_titles(header: Header) -> bool:
    return re.sub(r"[\W_]", "", "".join(header.titles[:7]).lower()) == _CCSDS_LETTERS


def _find_mapped_header(path: str, text: str, options: PlanOptions) -> Header:
    """Return the complete header, with the titles of `options.columns` if the file has them."""
    fields = CONTACT_FIELDS | (_TWO_WAY_FIELDS if options.two_way else {})
    if options.columns:
        mapped = MappedFields(options.columns, fields)
        if header := mapped.find_header(path, text, 4, is_required=options.is_main_plan):
            return assign_other_columns(path, text, header, mapped.fields, CONTACT_STATUSES)
    header = _find_contact_header(path, text, fields)
    return assign_other_columns(path, text, header, fields, CONTACT_STATUSES)


def _find_contact_header(path: str, text: str, fields: dict[str, Field]) -> Header:
    """Find the header below any title rows. A file without one must have the CCSDS columns."""
    header = find_header(path, text, fields, min_title_count=4)
    if header is None:
        if re.match(r"([^,\n]+,){2}( *-?[\d.]+ *,){4}[^,\n]+(,[^,\n]*)?(\n|$)", text):
            return build_header(path, 0, ",", list(CCSDS_HEADER), CONTACT_FIELDS)
        header = find_header(path, text, fields, min_title_count=2)
    if header is None:
        raise InputError(
            f"{path}:1: no header row such as {','.join(CCSDS_HEADER[:7])}; "
            f"map other titles with {_COLUMNS_OPTION}; "
            f"if the file is not CSV, give {describe_option('format')}"
        )
    titles = header.titles
    if not _has_ccsds_titles(header):
        return header
    # The CCSDS layout defines "BPS", and the meaning of an eighth column.
    if not any(titles[7:]):
        titles = [*titles[:7], CCSDS_HEADER[7], *titles[8:]]
        header = replace(
            build_header(path, header.line, header.separator, titles, CONTACT_FIELDS),
            zone_statement=header.zone_statement,
            reference_statements=header.reference_statements,
        )
    if (rate := header.columns["rate"]).unit == "BPS":
        header.columns["rate"] = rate._replace(scale=1)
    return header


def _check_header(path: str, header: Header, defaults: dict[str, str]) -> list[str]:
    """Raise `InputError` if a column is missing; return warnings about ignored columns."""
    meanings = {*header.columns, *defaults}
    alternatives = {"end": "duration", "delay": "range"}
    examples = {
        "source": "'source'",
        "destination": "'destination'",
        "start": "'start (UTC)'",
        "end": "'end (UTC)'",
        "rate": f"'rate (kbit/s)'; add one, or give {describe_option('rate')}",
        "delay": f"'delay (s)'; add one, or give {describe_option('delay')}",
    }
    problems = [
        f"no {meaning} column with a known title and unit, such as {example}"
        for meaning, example in examples.items()
        if meanings.isdisjoint((meaning, alternatives.get(meaning)))
    ]
    notes = [
        f"the column {title!r} is ignored: a row is one direction, from its source to its "
        f"destination, unless you give {describe_option('two_way')}, and map `reverse rate`"
        for position in header.other_cells
        if _DIRECTIONAL_RATE_TITLE.search(title := header.titles[position])
    ]
    if "rate" not in meanings:
        problems += notes
    if problems:
        problems.append(f"to use a column with another title, give {_COLUMNS_OPTION}")
    if problems:
        raise InputError(*(f"{path}:{header.line}: {problem}" for problem in problems))
    notes += [
        f"the column {title!r} is ignored, so no segment is lost; "
        "a column 'loss' gives the probability per 1,400-byte segment"
        for title in header.titles
        if "loss" not in meanings and _ERROR_RATE_TITLE.search(title)
    ]
    notes += [
        f"the column {title!r} has no known unit, so {describe_option(meaning)} replaces it"
        for meaning in ("rate", "delay")
        for title in header.titles
        if meaning not in header.columns and meaning in defaults and meaning in title.lower()
    ]
    return [f"{path}:{header.line}: {note}" for note in notes]


def _parse_acquisition_times(table: CsvTable) -> IntArray:
    """Return the `acquisition_time` column, with `UNSTATED` for a cell that is empty or -1."""
    numbers = table.cells["acquisition_time"].cast(pl.Float64, strict=False)
    is_stated = numbers.ne_missing(-1).to_numpy()
    values = table.parse_column("acquisition_time", "duration")
    table.reject_cells(
        "acquisition_time",
        is_stated & ((values < 0) | (values > times.MAX_PLAN_TIME)),
        lambda cell: f"{cell!r} is not a duration from 0 to 10 years",
    )
    return np.where(is_stated, values, UNSTATED)


def _parse_end_delays(table: CsvTable, delay: IntArray) -> IntArray | None:
    """Return the delay at each row's end. It is `delay` for a cell that is empty or -1."""
    for meaning in filter(table.header.columns.__contains__, _END_MEANINGS):
        is_stated = table.cells[meaning].cast(pl.Float64, strict=False).ne_missing(-1).to_numpy()
        values = table.parse_column(meaning, table.header.columns[meaning].kind)
        return np.where(is_stated, values, delay)
    return None


def _add_reverse_rows(contacts: ContactList, rates: IntArray) -> ContactList:
    """Follow each row by its other direction. A rate of 0 omits a direction."""
    both = contacts.select_rows(np.arange(len(rates)).repeat(2))
    both.source[1::2], both.destination[1::2] = contacts.destination, contacts.source
    both.rate[1::2] = rates
    is_kept = both.rate != 0
    is_kept[::2] |= rates == 0  # such a row is refused later
    skipped_links = [*contacts.skipped_links]
    skipped_links += [(peer, node, link_type) for node, peer, link_type in contacts.skipped_links]
    nodes, omitted = both.node_names, both.select_rows(~is_kept)
    skipped_links += [
        (nodes[source], nodes[destination], both.link_types[link_type])
        for source, destination, link_type in np.unique(
            [omitted.source, omitted.destination, omitted.link_type], axis=1
        ).T
    ]
    return replace(both.select_rows(is_kept), has_two_way_passes=True, skipped_links=skipped_links)


def parse_csv(path: str, text: str, options: PlanOptions) -> ContactList:
    if options.reverse_rate is not None and not options.two_way and options.is_main_plan:
        raise InputError(f"{path}: `reverse_rate` needs {describe_option('two_way')}")
    header = _find_mapped_header(path, text, options)
    is_two_way = options.two_way and (options.is_main_plan or not _has_ccsds_titles(header))
    columns = header.columns
    has_range = "range" in columns and "delay" not in columns
    if not has_range:
        columns.pop("range", None)
    if "end_delay" in columns:
        columns.pop("end_range", None)
    elif not has_range and "end_range" in columns:  # a delay may include more than the light time
        header.other_cells[columns.pop("end_range").position] = []
    defaults = {"link_type": DEFAULT_LINK_TYPE} | ({"loss": "0"} if "loss" in columns else {})
    defaults |= {key: "-1" for key in ("acquisition_time", *_END_MEANINGS) if key in columns}
    if options.rate is not None:
        defaults["rate"] = f"{options.rate} bit/s"
    if options.delay is not None:
        defaults["delay"] = f"{options.delay} ns"
    if "reverse_rate" in columns or (is_two_way and options.reverse_rate is not None):
        defaults["reverse_rate"] = f"{options.reverse_rate or 0} bit/s"
    warnings = _check_header(path, header, defaults)
    table = CsvTable(path, text, header, defaults, CONTACT_STATUSES)
    table.reject_empty_cells("source", "destination")
    labels, (source, destination) = table.encode_labels("source", "destination")
    link_types, (link_type,) = table.encode_labels("link_type")
    table.reject_cells(
        "link_type",
        np.isin(link_type, [index for index, name in enumerate(link_types) if " # " in name]),
        lambda cell: f"{cell!r} may end in a comment; put that on a line of its own",
    )
    parser = TimeParser(table)
    if "end" in columns:
        start, end = parser.parse_intervals()
    else:
        start = parser.parse_instants("start")
        end = start + table.parse_column("duration", "duration")
    loss = np.zeros(len(start))
    if "loss" in columns:
        loss += table.parse_column("loss", "probability") / PROBABILITY_SCALE
    delay = table.parse_column(*(("range", "range") if has_range else ("delay", "duration")))
    node_names = list(map(remove_stk_path, labels))
    explained = {warning.partition(" is ignored")[0] for warning in warnings}
    warnings += [
        item for item in table.list_warnings() if item.removesuffix(" is ignored") not in explained
    ]
    skipped_links = table.skipped_cells.select("source", "destination", "link_type")
    contacts = ContactList(
        node_names if len(set(node_names)) == len(labels) else labels,
        link_types,
        source,
        destination,
        start,
        end,
        table.parse_column("rate", "rate"),
        delay,
        loss,
        link_type,
        table.cells["line"].to_numpy(),
        path,
        warnings=warnings,
        first_day=parser.first_day,
        has_days_of_year="day_of_year" in columns and "date" not in columns,
        acquisition_time=_parse_acquisition_times(table) if "acquisition_time" in columns else None,
        end_delay=_parse_end_delays(table, delay),
        reference_statements=table.list_reference_statements("start", "end"),
        skipped_links=[
            (remove_stk_path(source), remove_stk_path(destination), link_type)
            for source, destination, link_type in skipped_links.iter_rows()
        ],
    )
    rates = (
        table.parse_column("reverse_rate", "rate") if "reverse_rate" in defaults else contacts.rate
    )
    if problems := table.list_problems():
        contacts = replace(contacts.select_rows(table.is_valid), problems=problems)
    contacts = times.anchor_times(contacts)
    return _add_reverse_rows(contacts, rates[table.is_valid]) if is_two_way else contacts


def _format_seconds(values: IntArray) -> pl.Series:
    """Format nanoseconds as exact decimal seconds, and `NEVER` as -1."""
    digit_count = 9 if (values[values != NEVER] % MILLISECOND).any() else 3
    column = pl.lit(pl.Series(values))
    fraction = (column % SECOND // 10 ** (9 - digit_count)).cast(pl.String).str.zfill(digit_count)
    text = pl.concat_str(column // SECOND, fraction, separator=".")
    return pl.select(pl.when(column == NEVER).then(pl.lit("-1")).otherwise(text)).to_series()


def format_csv(contacts: ContactList) -> str:
    """Format `contacts` in the CCSDS layout, with `loss_rate` only if some contact has loss."""
    node_names = pl.Series(contacts.node_names, dtype=pl.String)
    link_types = pl.Series(map(escape_formula, contacts.link_types), dtype=pl.String)
    columns = [
        node_names.gather(contacts.source),
        node_names.gather(contacts.destination),
        _format_seconds(contacts.start),
        _format_seconds(contacts.end),
        pl.Series(contacts.rate),
        _format_seconds(contacts.delay),
        link_types.gather(contacts.link_type),
    ]
    if contacts.loss.any():
        columns.append(pl.Series(contacts.loss))
    titled_columns = dict(zip(CCSDS_HEADER, columns, strict=False))
    if (values := contacts.acquisition_time) is not None:
        cells = _format_seconds(values.clip(0))
        titled_columns["acquisition_time(s)"] = cells.scatter(
            np.flatnonzero(values == UNSTATED), None
        )
    return pl.DataFrame(titled_columns).write_csv()
