"""Contacts as a plan file lists them, and their conversion to per-link tables."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any, Final, NamedTuple

import numpy as np
from numpy.typing import NDArray

from lighttime.plan.model import ContactTable, FloatArray, Flow, IntArray, Node, Plan
from lighttime.scenario.formats.reference_statements import ReferenceStatement
from lighttime.scenario.intervals import select_rows

DEFAULT_LINK_TYPE: Final = "default"
ROW_COLUMNS: Final = (
    "source", "destination", "start", "end", "rate", "delay", "loss", "link_type", "line",
)  # fmt: skip


class Contact(NamedTuple):
    """A one-way contact between named nodes, in nanoseconds and bit/s."""

    source: str
    destination: str
    start: int
    end: int
    rate: int
    delay: int
    loss: float = 0.0
    link_type: str = DEFAULT_LINK_TYPE
    line: int = 0


@dataclass(frozen=True)
class ContactList:
    """Unsorted, unvalidated one-way contacts as columns. A permanent contact ends at `NEVER`."""

    node_names: list[str]
    link_types: list[str]
    source: IntArray  # index into `node_names`
    destination: IntArray
    start: IntArray
    end: IntArray
    rate: IntArray
    delay: IntArray
    loss: FloatArray
    link_type: IntArray  # index into `link_types`
    line: IntArray  # line number in `path`
    path: str = "contacts"
    epoch: int | None = None  # Unix time of plan time 0 in nanoseconds, if the file has dates
    first_day: int | None = None  # the number of the day at plan time 0, if the file numbers days
    has_days_of_year: bool = False  # whether `first_day` counts from 1 January
    warnings: list[str] = field(default_factory=list)
    problems: list[str] = field(default_factory=list)  # the rows that they name are omitted
    acquisition_time: IntArray | None = None  # `UNSTATED` for an empty cell
    end_delay: IntArray | None = None  # the delay changes linearly from `delay` to this
    has_linear_delays: bool = False  # whether `end_delay` has been converted to steps
    reference_statements: list[ReferenceStatement] = field(default_factory=list)
    has_two_way_passes: bool = False  # whether one interval gives both directions' times
    time_reference: NDArray[np.bool_] | None = None  # the nodes at which the file's times hold
    last_receive_time: int | None = None  # the latest end that the file gives as a receive time
    # The source, destination and link type of the rows that their status excludes.
    skipped_links: list[tuple[str, str, str]] = field(default_factory=list)
    losses: list[str] = field(default_factory=list)  # what its source has and no plan file holds

    @cached_property
    def link_order(self) -> tuple[IntArray, IntArray]:
        """The rows with time after plan time 0, sorted by link and start, and their link keys."""
        keys = compute_link_keys(self.source, self.destination, self.link_type)
        rows = self.start.argsort(kind="stable")
        for column in (self.link_type, self.destination, self.source):
            # A stable sort of 16-bit keys is a radix sort.
            values = column - column.min(initial=0)
            values = values.astype(np.min_scalar_type(values.max(initial=0)))
            rows = rows[values[rows].argsort(kind="stable")]
        rows = rows[(np.maximum(self.start, 0) < self.end)[rows]]
        return rows, keys[rows]

    def select_rows(self, rows: NDArray[Any]) -> "ContactList":
        names = ROW_COLUMNS + ("acquisition_time",) * (self.acquisition_time is not None)
        names += ("end_delay",) * (self.end_delay is not None)
        return replace(self, **{name: getattr(self, name)[rows] for name in names})

    def locate_row(self, row: int) -> str:
        return f"{self.path}:{self.line[row]}"

    def list_contacts(self) -> list[Contact]:
        columns = {name: getattr(self, name).tolist() for name in ROW_COLUMNS}
        for name in ("source", "destination", "link_type"):
            labels = self.link_types if name == "link_type" else self.node_names
            columns[name] = [labels[index] for index in columns[name]]
        return list(map(Contact, *columns.values()))


def build_contact_list(contacts: Iterable[Contact]) -> ContactList:
    node_indexes: dict[str, int] = {}
    type_indexes: dict[str, int] = {}
    transposed = list(zip(*contacts, strict=True)) or [()] * len(ROW_COLUMNS)
    columns: dict[str, Any] = dict(zip(ROW_COLUMNS, transposed, strict=True))
    for name, values in columns.items():
        if name in ("source", "destination", "link_type"):
            indexes = type_indexes if name == "link_type" else node_indexes
            values = [indexes.setdefault(label, len(indexes)) for label in values]
        columns[name] = np.array(values, dtype=np.float64 if name == "loss" else np.int64)
    return ContactList(list(node_indexes), list(type_indexes), **columns)


def reindex_contacts(
    contacts: ContactList, node_names: list[str], link_types: list[str]
) -> ContactList:
    """Index `contacts` by `node_names` and `link_types`, dropping rows with other names."""
    if (contacts.node_names, contacts.link_types) == (node_names, link_types):
        return contacts

    def map_indexes(old_names: list[str], new_names: list[str]) -> IntArray:
        indexes = {name: index for index, name in enumerate(new_names)}
        return np.array([indexes.get(name, -1) for name in old_names], dtype=np.int64)

    node_map = map_indexes(contacts.node_names, node_names)
    result = replace(
        contacts,
        node_names=node_names,
        link_types=link_types,
        source=node_map[contacts.source],
        destination=node_map[contacts.destination],
        link_type=map_indexes(contacts.link_types, link_types)[contacts.link_type],
    )
    is_known = (result.source >= 0) & (result.destination >= 0) & (result.link_type >= 0)
    return result if is_known.all() else result.select_rows(is_known)


def compute_link_keys(source: IntArray, destination: IntArray, link_type: IntArray) -> IntArray:
    """Return integers that order links by (source, destination, type)."""
    return (source << 42) | (destination << 21) | link_type


def _sort_by_link(contacts: ContactList, end: int) -> tuple[IntArray, IntArray]:
    """Return the rows with time in `0:end`, sorted by link and start, and their link keys."""
    rows, keys = contacts.link_order
    is_inside = (contacts.start < end)[rows]
    return rows[is_inside], keys[is_inside]


def _build_table(contacts: ContactList, rows: IntArray, first: IntArray, end: int) -> ContactTable:
    acquisition_time = contacts.acquisition_time
    return ContactTable(
        offsets=np.append(first, len(rows)),
        start=np.maximum(contacts.start[rows], 0),
        end=np.minimum(contacts.end[rows], end),
        rate=contacts.rate[rows],
        delay=contacts.delay[rows],
        loss=contacts.loss[rows],
        burst=np.ones(len(rows), dtype=np.int64),
        acquisition_time=None if acquisition_time is None else acquisition_time[rows],
    )


def build_plan(nodes: list[Node], contacts: ContactList, flows: Sequence[Flow], end: int) -> Plan:
    """Build a plan whose links are those of `contacts`, which must not overlap on a link."""
    link_types = sorted(contacts.link_types)
    contacts = reindex_contacts(contacts, [node.name for node in nodes], link_types)
    rows, keys = _sort_by_link(contacts, end)
    first = np.flatnonzero(np.diff(keys, prepend=-1))
    return Plan(
        nodes=nodes,
        link_types=link_types,
        link_source=contacts.source[rows[first]],
        link_destination=contacts.destination[rows[first]],
        link_type=contacts.link_type[rows[first]],
        contacts=_build_table(contacts, rows, first, end),
        flows=list(flows),
        policies=[],
        end=end,
    )


def build_actual_table(plan: Plan, contacts: ContactList) -> ContactTable:
    """Return `contacts` as a table on the links of `plan`, dropping rows of other links."""
    contacts = reindex_contacts(contacts, [node.name for node in plan.nodes], plan.link_types)
    rows, keys = _sort_by_link(contacts, plan.end)
    link_keys = compute_link_keys(plan.link_source, plan.link_destination, plan.link_type)
    is_planned = np.append(link_keys, -1)[link_keys.searchsorted(keys)] == keys
    first = keys[is_planned].searchsorted(link_keys)
    return _build_table(contacts, rows[is_planned], first, plan.end)


def move_to_links(plan: Plan, target: Plan) -> ContactTable:
    """Return the contacts of `plan` on the links of `target`, dropping those of other links."""
    type_indexes = {name: index for index, name in enumerate(target.link_types)}
    type_map = np.array(
        [type_indexes.get(name, len(type_indexes)) for name in plan.link_types], dtype=np.int64
    )
    keys = compute_link_keys(plan.link_source, plan.link_destination, type_map[plan.link_type])
    target_keys = compute_link_keys(target.link_source, target.link_destination, target.link_type)
    rows = np.flatnonzero(np.isin(keys, target_keys)[plan.contacts.link])
    first = keys[plan.contacts.link[rows]].searchsorted(target_keys)
    return replace(select_rows(plan.contacts, rows), offsets=np.append(first, len(rows)))


def list_table_contacts(plan: Plan, table: ContactTable) -> ContactList:
    """Return the rows of `table`, which is on the links of `plan`, ordered by start."""
    return ContactList(
        [node.name for node in plan.nodes],
        plan.link_types,
        plan.link_source[table.link],
        plan.link_destination[table.link],
        table.start,
        table.end,
        table.rate,
        table.delay,
        table.loss,
        plan.link_type[table.link],
        np.zeros_like(table.start),
        acquisition_time=table.acquisition_time,
        has_linear_delays=plan.has_linear_delays,
    ).select_rows(np.argsort(table.start, kind="stable"))
