"""The inputs and the effective settings in which runs differ."""

from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass
from typing import Any, Final, NamedTuple

import msgspec
import numpy as np
from xxhash import xxh3_64_hexdigest

from lighttime.analysis.change_text import describe_change
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.text_table import NO_VALUE
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND, UNLIMITED
from lighttime.plan.model import ContactTable, Flow, Plan
from lighttime.plan.settings_file import format_settings
from lighttime.plan.units import (
    describe_duration,
    describe_size,
    format_count,
    format_duration,
    format_size,
)
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.scenario.intervals import CONTACT_COLUMNS

# Global keys that take effect only as the defaults of hop settings.
_HOP_DEFAULTS: Final = (
    *("timers.margin", "timers.round_trip", "timers.custody_timeout", "ltp.block_size"),
    *("ltp.checkpoint_interval", "ltp.max_retries", "ltp.max_sessions"),
)


class _Value(NamedTuple):
    family: str  # the key, with "*" for the name of its hop, flow or node
    name: str
    text: str
    checksum: str = ""  # of the details that `text` omits


@dataclass(frozen=True)
class Family:
    """The differing keys that share a pattern, with one value per run."""

    pattern: str
    is_setting: bool
    values: dict[str, list[str]]


def _flatten_table(table: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, str]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _flatten_table(value, f"{prefix}{key}.")
        else:
            yield f"{prefix}{key}", str(value).lower() if isinstance(value, bool) else str(value)


def _list_hop_settings(run: FinishedRun) -> Iterator[_Value]:
    plan = run.plan
    for source, destination in dict.fromkeys(
        zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True)
    ):
        links, table = plan.find_links(source, destination), plan.contacts
        rows = slice(table.offsets[links[0]], table.offsets[links[-1] + 1])
        parameters = HopParameters(plan, run.run_config.settings, source, destination)
        block_size = parameters.get_block_size(
            int(table.rate[rows].max(initial=1)),
            float(table.loss[rows].max(initial=0)),
            bool(plan.find_links(destination, source)),
        )
        sessions = parameters.max_sessions
        values = {
            "margin": format_duration(parameters.margin),
            "block_size": format_size(max(1, block_size)),
            "checkpoint_interval": str(parameters.checkpoint_interval),
            "max_retries": str(parameters.max_retries),
            "max_sessions": "unlimited" if sessions == UNLIMITED else str(sessions),
        }
        if run.run_config.settings.timers.policy != "plan":
            values["round_trip"] = format_duration(parameters.fixed_timeout - 2 * parameters.margin)
            values["custody_timeout"] = format_duration(parameters.fixed_custody_timeout)
        name = plan.format_hop(source, destination)
        for field, text in values.items():
            yield _Value(f"hops.*.{field}", name, text)


def _list_settings(run: FinishedRun) -> Iterator[_Value]:
    settings = msgspec.structs.replace(run.run_config.settings, hops={}, flows={}, nodes={})
    for key, text in _flatten_table(msgspec.toml.decode(format_settings(settings))):
        if key not in _HOP_DEFAULTS:
            yield _Value(key, "", text)
    for flow in run.plan.flows:
        yield _Value("flows.*.lifetime", flow.name, format_duration(flow.lifetime))
    for node in run.plan.nodes:
        yield _Value("nodes.*.storage", node.name, format_size(node.storage_bytes))


def _describe_contacts(table: ContactTable, link: int) -> tuple[str, str]:
    """Return a summary of the rows of `link`, and their checksum."""
    rows = slice(*table.offsets[link : link + 2])
    durations = table.end[rows] - table.start[rows]
    if not len(durations):
        return "none", ""
    volume = describe_size(float(durations / SECOND @ table.rate[rows]) / 8)
    text = f"{describe_duration(durations.sum())} in {format_count(len(durations), 'contact')}"
    text += f", {volume}, delay {describe_duration(table.delay[rows].max())}"
    if loss := table.loss[rows].max():
        text += f", loss {100 * loss:g}%"
    content = b"".join(getattr(table, name)[rows].tobytes() for name in CONTACT_COLUMNS)
    return text, xxh3_64_hexdigest(content)


def _list_contacts(run: FinishedRun) -> Iterator[_Value]:
    tables = run.plan.contacts, run.run_config.actual
    for link in range(len(run.plan.link_source)):
        name = run.format_link(link)
        planned, actual = (_describe_contacts(table, link) for table in tables)
        yield _Value("planned contacts of *", name, *planned)
        text, checksum = ("as planned", "") if actual == planned else actual
        yield _Value("actual contacts of *", name, text, checksum)


def _hash_contacts(run: FinishedRun) -> tuple[str, ...]:
    plan = run.plan
    arrays = [plan.link_source, plan.link_destination, plan.link_type]
    for table in (plan.contacts, run.run_config.actual):
        arrays += [getattr(table, name) for name in ("offsets", *CONTACT_COLUMNS)]
    names = (node.name for node in plan.nodes)
    return (*names, *(xxh3_64_hexdigest(array.tobytes()) for array in arrays))


def _hash_updates(run: FinishedRun) -> str:
    return xxh3_64_hexdigest(
        b"".join(
            repr(revision.nodes).encode() + getattr(revision.contacts, name).tobytes()
            for revision in run.run_config.revisions[1:]
            for name in CONTACT_COLUMNS
        )
    )


def hash_traffic(plan: Plan, flow: Flow) -> str:
    """Return a checksum of what `flow` submits, in terms of nodes, priority, times and sizes."""
    count = flow.count_submissions(plan.end)
    endpoints = flow.source, flow.bundle_source, flow.destination
    names = [plan.nodes[endpoint.node].name for endpoint in endpoints]
    details = repr((names, flow.priority, count)).encode()
    # Two submissions define a periodic flow, or a list that equals one.
    rows = np.arange(count if flow.submissions else min(count, 2))
    times, sizes = flow.get_times(rows), flow.get_sizes(rows)
    if not (np.diff(times, 2).any() or np.diff(sizes).any()):
        times, sizes = times[:2], sizes[:2]
    return xxh3_64_hexdigest(details + times.tobytes() + sizes.tobytes())


def _list_inputs(run: FinishedRun) -> Iterator[_Value]:
    plan, run_config = run.plan, run.run_config
    yield _Value("seed", "", str(run_config.seed))
    yield _Value("speed", "", f"{run_config.speed:g}" if run_config.speed else "max")
    yield _Value("plan start", "", run.format_time(0))
    yield _Value("plan length", "", format_duration(plan.end))
    for flow in plan.flows:
        count, size = flow.count_submissions(plan.end), flow.count_bytes(plan.end)
        route = plan.format_hop(flow.source.node, flow.destination.node)
        text = f"{describe_size(size)} in {format_count(count, 'submission')}"
        text += f", {PRIORITY_NAMES[flow.priority]}, {route}"
        yield _Value("traffic of *", flow.name, text, hash_traffic(plan, flow))
        yield _Value("retry of *", flow.name, str(flow.retry).lower())
        yield _Value("green_size of *", flow.name, f"{flow.green_size:,} B")
        deadline = format_duration(flow.deadline) if flow.deadline < NEVER else "none"
        yield _Value("deadline of *", flow.name, deadline)
    updates = [
        f"{run.format_time(item.time)} at {format_count(len(item.nodes or plan.nodes), 'node')}"
        for item in run_config.revisions[1:]
    ]
    yield _Value("plan updates", "", ", ".join(updates) or "none", _hash_updates(run))
    for branch in run_config.list_branches():
        if time := branch.source.time:
            change = msgspec.structs.replace(branch.source.change, description="")
            checksum = xxh3_64_hexdigest(repr(change).encode())
            text = describe_change(plan, change)
            yield _Value("change at *", run.format_time(time), text, checksum)
    checksum = xxh3_64_hexdigest(repr(plan.policies).encode())
    yield _Value("link policies", "", str(len(plan.policies)), checksum)
    downtimes: dict[int, list[tuple[int, int]]] = {}
    for crash in run_config.crashes:
        downtimes.setdefault(crash.node, []).append((crash.time, crash.downtime))
    for index, node in enumerate(plan.nodes):
        yield _Value("transit at *", node.name, str(node.transit).lower())
        text = "none"
        if crashes := downtimes.get(index):
            total = describe_duration(sum(downtime for _, downtime in crashes))
            text = f"{total} in {format_count(len(crashes), 'restart')}"
        checksum = xxh3_64_hexdigest(repr(crashes).encode())
        yield _Value("downtime of *", node.name, text, checksum)


def _format_cells(values: list[_Value | None]) -> list[str]:
    """Return the texts of `values`, with checksums if only those differ."""
    texts = [value.text if value else NO_VALUE for value in values]
    if len(set(texts)) > 1:
        return texts
    return [f"{value.text} (checksum {value.checksum[:6]})" for value in values if value]


def list_differences(runs: Sequence[FinishedRun]) -> list[Family]:
    """Return the differing inputs, then the settings. The order says nothing of their effect."""
    sources = {_list_inputs: False}  # whether their values are settings
    # Listing every link of a large plan takes seconds, so equal inputs skip it.
    if len(set(map(_hash_contacts, runs))) > 1:
        sources[_list_contacts] = False
    sources[_list_settings] = True
    hop_settings = {
        repr((item.timers, item.ltp, item.hops))
        for item in (run.run_config.settings for run in runs)
    }
    if len(hop_settings) > 1:
        sources[_list_hop_settings] = True
    families: dict[str, Family] = {}
    for list_values, is_setting in sources.items():
        columns = [{value[:2]: value for value in list_values(run)} for run in runs]
        for key in dict.fromkeys(key for column in columns for key in column):
            values = [column.get(key) for column in columns]
            if len({value and (value.text, value.checksum) for value in values}) > 1:
                pattern, name = key
                family = families.setdefault(pattern, Family(pattern, is_setting, {}))
                family.values[pattern.replace("*", name)] = _format_cells(values)
    return list(families.values())
