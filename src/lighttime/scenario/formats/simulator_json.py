"""The JSON contact plans of dtn-tvg-util and of PONS."""

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.units import parse_probability
from lighttime.scenario.contact_list import DEFAULT_LINK_TYPE, Contact, ContactList
from lighttime.scenario.formats.ccp import parse_tc_rate
from lighttime.scenario.formats.json_file import index_entry_lines, parse_json, parse_json_array
from lighttime.scenario.formats.line_reader import LineReader, parse_number
from lighttime.scenario.formats.options import PlanOptions


def _parse_time(value: object) -> int:
    return parse_number("time", value, SECOND)


def _add_tvg_periods(reader: LineReader, contact: Contact, periods: list[object]) -> None:
    """Add `contact` once for each period, which is [start, bit/s, (bit error rate,) delay]."""
    end = contact.end
    for period in reversed(periods):
        match period:
            case [time, rate, *error_rates, delay]:
                if any(error_rates):
                    reader.add_warning("bit error rates are ignored")
                start = max(contact.start, _parse_time(time))
                rate, delay = parse_number("rate", rate), parse_number("delay", delay, SECOND)
                if start < end and rate:
                    part = contact._replace(start=start, end=end, rate=rate, delay=delay)
                    reader.add_contact(part)
                end = min(start, end)
            case _:
                raise InputError(f"expected [START, RATE, DELAY], got {period!r:.60}")


def _add_tvg_contact(reader: LineReader, vertices: list[str], entry: object) -> None:
    match entry:
        case [start, end, _]:  # the oldest form: two-way, with a probability and no rate
            rate, delay = reader.get_default_rate(), reader.get_default_delay("no delay")
            start, end = _parse_time(start), _parse_time(end)
            contact = Contact(vertices[0], vertices[1], start, end, rate, delay)
            reader.add_contact(contact, is_two_way=True)
            return
        case [source, destination, start, end, *values]:
            start, end = _parse_time(start), _parse_time(end)
            contact = Contact(str(source), str(destination), start, end, 0, 0)
        case _:
            values = []
    match values:
        case [[[_, _, [*periods]], *later_predictions]]:
            if later_predictions:
                reader.add_warning("only the first prediction of a contact is read")
            _add_tvg_periods(reader, contact, periods)
        case [[*periods]]:
            _add_tvg_periods(reader, contact, periods)
        case [[[_, bit_count], *_], _, seconds]:
            duration = max(1, contact.end - contact.start)
            rate = parse_number("capacity", bit_count) * SECOND // duration
            delay = parse_number("delay", seconds, SECOND)
            reader.add_contact(contact._replace(rate=max(1, rate), delay=delay))
        case _:
            raise InputError(f"expected [FROM, TO, START, END, [...]], got {entry!r:.60}")


def parse_tvg(path: str, text: str, options: PlanOptions) -> ContactList:
    data = parse_json(path, text)
    if not isinstance(data, dict) or not isinstance(data.get("edges"), list):
        raise InputError(f'{path}:1: expected a dtn-tvg-util graph: {{"edges": [...]}}')
    reader = LineReader(path, options)
    lines = index_entry_lines(text, "edges")
    for index, edge in enumerate(data["edges"]):
        with reader.read_line(lines.get((index,), 1)):
            match edge:
                case {"vertices": [first, second], "contacts": [*entries]}:
                    for entry in entries:
                        _add_tvg_contact(reader, [str(first), str(second)], entry)
                case _:
                    raise InputError("expected an edge with two 'vertices' and its 'contacts'")
    return reader.build_list()


def _add_pons_contact(reader: LineReader, entry: object) -> None:
    if not isinstance(entry, dict):
        raise InputError(f"expected a contact object, got {entry!r:.60}")

    def get_value(*keys: str, default: object = None) -> str:
        value = next((entry[key] for key in keys if entry.get(key) is not None), default)
        if value is None:
            raise InputError(f"missing key {keys[0]!r}")
        return str(value)

    def get_time(*stems: str, default: int) -> int:
        keys = [stem + suffix for stem in stems for suffix in ("", "_time", "_ts", "_timestamp")]
        keys += [f"contact_{stems[0]}", f"contact_{stems[0]}(s)"]
        return _parse_time(get_value(*keys, default=default if entry.get("fixed") else None))

    source = get_value("src", "source", "node1", "n1")
    destination = get_value("dst", "destination", "node2", "n2")
    end = get_time("end", default=-1)
    rate = get_value("bw", "bandwidth", "data_rate(bps)", default="")
    delay = get_value("delay", "latency", "delay(s)", "latency(s)", default="")
    contact = Contact(
        source,
        destination,
        get_time("start", "begin", default=0),
        NEVER if end < 0 else end,
        parse_tc_rate(rate) if rate else reader.get_default_rate(),
        parse_number("delay", delay, SECOND) if delay else reader.get_default_delay("no 'delay'"),
        parse_probability(get_value("loss", default=0)),
        get_value("label", default="") or DEFAULT_LINK_TYPE,
    )
    reader.add_contact(contact, is_two_way=bool(entry.get("symmetric")))


def parse_pons(path: str, text: str, options: PlanOptions) -> ContactList:
    reader = LineReader(path, options)
    lines = index_entry_lines(text)
    for index, entry in enumerate(parse_json_array(path, text).data):
        with reader.read_line(lines.get((index,), 1)):
            _add_pons_contact(reader, entry)
    return reader.build_list()
