"""Conversion of a submissions list to flows: one per class, source, destination and priority.

A backlog also has one per node, `green_size` and `report_to`.
"""

import unicodedata
from collections import Counter
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from typing import TypeVar

import numpy as np
import polars as pl
from msgspec import structs

from lighttime.plan.backlog import convert_to_backlog
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import Flow, IntArray, Plan, SubmissionList
from lighttime.plan.submissions import MAX_SUBMISSION_SIZE, attach_submissions
from lighttime.plan.units import describe_size, format_duration
from lighttime.scenario.formats.csv_table import CsvTable
from lighttime.scenario.formats.submission_times import parse_submission_times
from lighttime.scenario.formats.times import MAX_PLAN_TIME, describe_plan_time, format_timestamp
from lighttime.scenario.nodes import MAX_SERVICE, NodeResolver
from lighttime.scenario.traffic import derive_name_stem

ValueT = TypeVar("ValueT")


def _parse_labels(
    table: CsvTable, meaning: str, parse_label: Callable[[str], ValueT]
) -> tuple[list[ValueT], IntArray]:
    """Return the distinct results of `parse_label` for a column, and each row's index in them."""
    value_indexes: dict[ValueT, int] = {}

    def get_index(label: str) -> int:
        return value_indexes.setdefault(parse_label(label), len(value_indexes))

    cells = table.cells[meaning]
    indexes = table.map_cells(meaning, np.ones(len(cells), dtype=np.bool_), cells, get_index)
    return list(value_indexes), indexes


def _parse_priority(label: str) -> int:
    if label.lower() not in PRIORITY_NAMES:
        raise InputError(f"expected one of {', '.join(PRIORITY_NAMES)}, got {label!r}")
    return PRIORITY_NAMES.index(label.lower())


def _parse_rows(table: CsvTable, plan: Plan, first_day: int | None, start: int) -> SubmissionList:
    """Return the rows in file order, with every optional column filled, and times from `start`."""

    def require_values(meaning: str, is_valid: np.ndarray, message: str) -> None:
        table.reject_cells(meaning, table.is_valid & ~is_valid, lambda cell: f"{cell!r} {message}")

    times, lifetimes, deadlines = parse_submission_times(table, plan, first_day, start)
    times = times - start
    sizes = table.parse_column("size", "size")
    origin = "plan time 0"
    if plan.has_epoch:
        origin = f"the epoch, {format_timestamp(plan.start_unix_time)}; set an earlier `epoch`"
    if "node" not in table.cells:
        require_values("time", times >= 0, f"is before {origin}")
    else:
        meaning = "time" if "time" in table.cells else "age"
        message = f"puts the creation after the run's start, {describe_plan_time(plan, start)}"
        require_values(meaning, times <= 0, f"{message}; later data belongs in `submissions`")
        require_values(meaning, times >= -MAX_PLAN_TIME, "gives an age above 10 years")
        deadlines = np.where(deadlines == MAX_PLAN_TIME, NEVER, deadlines)
    is_valid_size = (sizes > 0) & (sizes <= MAX_SUBMISSION_SIZE)
    require_values("size", is_valid_size, f"is not 1 B to {describe_size(MAX_SUBMISSION_SIZE)}")
    for meaning, values in (("lifetime", lifetimes), ("deadline", deadlines)):
        is_unstated = table.cells[meaning].cast(pl.Float64, strict=False).to_numpy() == -1
        require_values(meaning, (values > 0) | is_unstated, "does not end after the submission")

    stated_lifetimes = np.where(lifetimes > 0, lifetimes, NEVER)
    default_lifetime = plan.end - start + SECOND - times.min(initial=0, where=table.is_valid)
    return SubmissionList(
        times,
        sizes,
        np.where(lifetimes > 0, lifetimes.clip(max=MAX_PLAN_TIME + SECOND), default_lifetime),
        np.where(deadlines > 0, deadlines, stated_lifetimes),
    )


def _parse_green_sizes(table: CsvTable, sizes: IntArray) -> IntArray:
    green_sizes = table.parse_column("green_size", "size")
    is_invalid = table.is_valid & ((green_sizes < 0) | (green_sizes > sizes))
    table.reject_cells("green_size", is_invalid, lambda cell: f"{cell!r} is not 0 B to the size")
    return green_sizes


def _parse_part_groups(table: CsvTable, shared_columns: list[IntArray]) -> IntArray:
    """Return `SubmissionList.part_groups`. The rows of a group must agree in `shared_columns`."""
    labels = table.cells["part_of"]
    groups = (labels.rank("dense").cast(pl.Int64) * (labels != "")).to_numpy() * table.is_valid
    _, first_rows, ranks = np.unique(groups, return_index=True, return_inverse=True)
    differs = np.any([column != column[first_rows[ranks]] for column in shared_columns], axis=0)
    table.reject_cells(
        "part_of",
        differs & (groups > 0),
        lambda cell: f"an earlier part of {cell!r} has another flow, destination, age or lifetime",
    )
    return np.asarray(groups)


class _NameTable:
    """Encoded names, from which each flow takes only the text of its own rows."""

    def __init__(self, names: pl.Series) -> None:
        self._offsets = np.append(0, names.str.len_bytes().to_numpy().cumsum(dtype=np.int64))
        self._text = np.frombuffer(names.str.join().item().encode(), dtype=np.uint8)

    def add_names(self, rows: SubmissionList, first_row: int) -> SubmissionList:
        offsets = self._offsets[first_row : first_row + len(rows.times) + 1]
        bounds = np.stack((offsets[:-1], offsets[1:]), axis=1) - offsets[0]
        return structs.replace(
            rows, name_bounds=bounds, name_text=self._text[offsets[0] : offsets[-1]]
        )


def _list_warnings(table: CsvTable, times: IntArray, plan: Plan) -> list[str]:
    warnings = table.list_warnings()
    if len(rows := np.flatnonzero(table.is_valid & (times >= plan.end))):
        warnings.append(
            f"{table.path}:{table.cells['line'][rows.item(0)]}: submissions after the plan's end "
            f"at {format_duration(plan.end)} are not offered ({len(rows):,} of {len(times):,})"
        )
    return warnings


def _name_shared_classes(flows: list[Flow], plan: Plan) -> list[Flow]:
    """Give unique names to the `flows` whose class has another flow, here or in `plan`."""

    def rename_flow(flow: Flow) -> Flow:
        route = "->".join(map(plan.describe_endpoint, (flow.bundle_source, flow.destination)))
        details = [route, PRIORITY_NAMES[flow.priority]]
        if flow.green_size:
            details.append(f"{flow.green_size} B green")
        if flow.report_to != flow.bundle_source:
            details.append(f"reports to {plan.describe_endpoint(flow.report_to)}")
        name = f"{flow.name} ({', '.join(details)})"
        return structs.replace(flow, name=name, shared_class=flow.class_name)

    counts = Counter(flow.name for flow in (*plan.flows, *flows))
    return [rename_flow(flow) if counts[flow.name] > 1 else flow for flow in flows]


def _group_rows(
    table: CsvTable, plan: Plan, rows: SubmissionList, warnings: list[str]
) -> list[tuple[Flow, IntArray]]:
    """Return each flow of the valid `rows` of `table`, with the line of each of its submissions."""
    resolver = NodeResolver(plan.nodes)
    find_endpoint = partial(resolver.find_endpoint, max_service=MAX_SERVICE)
    nodes, node_indexes = list[int](), np.zeros_like(rows.times)
    if "node" in table.cells:
        nodes, node_indexes = _parse_labels(table, "node", resolver.find_node)
    classes, class_indexes = _parse_labels(table, "flow", partial(unicodedata.normalize, "NFC"))
    sources, source_indexes = _parse_labels(table, "source", find_endpoint)
    destinations, destination_indexes = _parse_labels(table, "destination", find_endpoint)
    priorities, priority_indexes = _parse_labels(table, "priority", _parse_priority)
    report_tos, report_to_indexes, green_sizes = sources, source_indexes, np.zeros_like(rows.times)
    if "node" in table.cells:
        green_sizes = _parse_green_sizes(table, rows.sizes)
    if "report_to" in table.header.columns:
        report_tos, report_to_indexes = _parse_labels(table, "report_to", find_endpoint)
    if "part_of" in table.header.columns and rows.lifetimes is not None:
        shared_columns = [class_indexes, destination_indexes, rows.times, rows.lifetimes]
        rows = structs.replace(rows, part_groups=_parse_part_groups(table, shared_columns))
    warnings += _list_warnings(table, rows.times, plan)

    if "" in classes:
        is_derived = table.is_valid & (class_indexes == classes.index(""))
        pair_keys = (source_indexes * len(destinations) + destination_indexes)[is_derived]
        pairs, pair_indexes = np.unique(pair_keys, return_inverse=True)
        indexes, derived_indexes = {name: index for index, name in enumerate(classes)}, []
        for pair in pairs.tolist():
            ends = sources[pair // len(destinations)], destinations[pair % len(destinations)]
            name = derive_name_stem(" ".join(plan.nodes[end.node].name for end in ends))
            derived_indexes.append(indexes.setdefault(name, len(indexes)))
        classes, class_indexes = list(indexes), class_indexes.copy()
        class_indexes[is_derived] = np.take(derived_indexes, pair_indexes)

    indexes_by_key = class_indexes, source_indexes, destination_indexes, priority_indexes
    keys = pl.DataFrame([*indexes_by_key, node_indexes, report_to_indexes, green_sizes])
    groups = (
        keys.with_columns(time=rows.times, is_valid=table.is_valid)
        .with_row_index("row")
        .filter("is_valid", pl.col("time") < plan.end)
        .sort("time", maintain_order=True)
        .group_by(keys.columns, maintain_order=True)
        .agg("row")
    )
    order = groups["row"].explode().drop_nulls().to_numpy().astype(np.int64)
    rows = rows.select_rows(order)
    names = _NameTable(table.cells["name"].gather(order)) if "name" in table.cells else None
    lines = table.cells["line"].to_numpy()[order]
    flows, first_row = [], 0
    for *key, row_count in groups.with_columns(pl.col("row").list.len()).iter_rows():
        source, destination = sources[key[1]], destinations[key[2]]
        name, report_to = classes[key[0]], report_tos[key[5]]
        flow = Flow(name, source, destination, report_to, 0, 0, 0, 0, 0, priorities[key[3]], key[6])
        flow_rows = rows.select_rows(slice(first_row, first_row + row_count))
        if names:
            flow_rows = names.add_names(flow_rows, first_row)
        flow = attach_submissions(flow, flow_rows)
        if nodes:
            node = nodes[key[4]]
            flow = structs.replace(flow, name=f"{name}@{plan.nodes[node].name}", shared_class=name)
            flow = convert_to_backlog(flow, node)
        flows.append((flow, lines[first_row : first_row + row_count]))
        first_row += row_count
    # The flow index is a stream number, which must not depend on the order or spelling of rows.
    return sorted(flows, key=lambda item: _get_sort_key(item[0]))


def build_listed_flows(
    table: CsvTable,
    plan: Plan,
    first_day: int | None,
    warnings: list[str],
    keeps_empty_flows: bool = False,
) -> list[Flow]:
    """Return the flows of the valid rows of `table`, which records the problems of the others.

    `first_day` is that of the planned contacts' `ContactList`. With `keeps_empty_flows`, a row at
    `plan.end` declares its flow.
    """
    rows = _parse_rows(table, plan, first_day, 0)
    groups = _group_rows(table, replace(plan, end=plan.end + keeps_empty_flows), rows, warnings)
    return _name_shared_classes([flow.select_period(0, plan.end) for flow, _ in groups], plan)


def build_backlog_flows(
    table: CsvTable, plan: Plan, first_day: int | None, start: int, warnings: list[str]
) -> tuple[list[Flow], dict[str, IntArray]]:
    """Like `build_listed_flows`, with times from `start`. Also return `Scenario.backlog_lines`."""
    groups = _group_rows(table, plan, _parse_rows(table, plan, first_day, start), warnings)
    flows = _name_shared_classes([flow for flow, _ in groups], plan)
    return flows, {flow.name: lines for flow, (_, lines) in zip(flows, groups, strict=True)}


def _get_sort_key(flow: Flow) -> tuple[object, ...]:
    endpoints = flow.bundle_source, flow.destination, flow.report_to
    source, destination, report_to = map(structs.astuple, endpoints)
    return flow.name, source, destination, flow.priority, flow.green_size, report_to
