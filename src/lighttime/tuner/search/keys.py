"""Dotted settings keys: their values, assignments to them, and those that `--fix` pins."""

from collections.abc import Iterable, Iterator, Mapping
from typing import Any, Final

import msgspec

from lighttime.plan.document import describe_unknown_name, get_field_schemas
from lighttime.plan.errors import InputError
from lighttime.plan.model import Flow, Plan
from lighttime.plan.name_classes import compress_names
from lighttime.plan.overrides import (
    WILDCARD,
    get_flow_settings,
    get_hop_settings,
    get_node_settings,
    matches_pattern,
)
from lighttime.plan.settings import FlowSettings, HopSettings, NodeSettings, Section, Settings
from lighttime.plan.settings_file import list_hop_names, split_assignment
from lighttime.scenario.changes import Change

_TABLES: Final[dict[str, type[Section]]] = {
    "hops": HopSettings,
    "flows": FlowSettings,
    "nodes": NodeSettings,
}


def _format_value(struct_type: type[msgspec.Struct], name: str, value: Any) -> str:
    unit = get_field_schemas(struct_type)[name].unit
    return unit.format(value) if unit else str(value).lower()


def flatten_settings(struct: msgspec.Struct, prefix: str = "") -> Iterator[tuple[str, str | None]]:
    """Yield each dotted key with the text of its value, or None if it is not set."""
    for name, value in msgspec.structs.asdict(struct).items():
        if isinstance(value, msgspec.Struct):
            yield from flatten_settings(value, f"{prefix}{name}.")
        elif isinstance(value, dict):
            for key, table in value.items():
                yield from flatten_settings(table, f"{prefix}{name}.{key}.")
        else:
            yield prefix + name, None if value is None else _format_value(type(struct), name, value)


def _list_names(plan: Plan, table: str) -> list[str]:
    if table == "nodes":
        return [node.name for node in plan.nodes]
    names = list_hop_names(plan) if table == "hops" else (flow.class_name for flow in plan.flows)
    return list(dict.fromkeys(names))


def format_assignments(
    plan: Plan, table: str, field: str, values: Mapping[str, int]
) -> tuple[str, ...]:
    """Return assignments of `values`, by name, with one pattern per class whose members agree."""
    texts = {name: _format_value(_TABLES[table], field, value) for name, value in values.items()}
    compressed = compress_names(texts, _list_names(plan, table))
    return tuple(f"{table}.{name}.{field}={text}" for name, text in compressed.items())


def list_effective_values(plan: Plan, settings: Settings, key: str) -> set[str | None]:
    """Return the values that `settings` gives `key`, or each name that its pattern matches."""
    table, _, rest = key.partition(".")
    if table not in _TABLES:
        return {dict(flatten_settings(settings))[key]}
    pattern, _, field = rest.rpartition(".")
    entries: list[Section]
    if table == "flows":
        flows = (
            flow
            for flow in plan.flows
            if matches_pattern(pattern, flow.class_name) or pattern == flow.name
        )
        entries = [get_flow_settings(settings, flow) for flow in flows]
    else:
        get_entry = get_hop_settings if table == "hops" else get_node_settings
        names = (name for name in _list_names(plan, table) if matches_pattern(pattern, name))
        entries = [get_entry(settings, name) for name in names]
    return {dict(flatten_settings(entry))[field] for entry in entries}


def _match_keys(pattern: str, keys: list[str]) -> list[str]:
    return [
        key for key in keys if matches_pattern(pattern, key) or matches_pattern(f"{pattern}.*", key)
    ]


class FixedKeys:
    """The keys that `patterns` match. A global key and its per-hop overrides pin each other."""

    def __init__(self, plan: Plan, patterns: Iterable[str], uncut_plan: Plan | None = None) -> None:
        """`uncut_plan` has the traffic that `--duration` has removed from `plan` too."""
        self.uncut_plan = uncut_plan or plan
        keys = [key for key, _ in flatten_settings(Settings())]
        for table, struct_type in _TABLES.items():
            names, fields = _list_names(plan, table), struct_type.__struct_fields__
            keys += [f"{table}.{name}.{field}" for name in names for field in fields]
        self._keys: set[str] = set()
        for text in patterns:
            pattern = text.strip().replace('"', "")
            matches = _match_keys(text.strip(), keys) or _match_keys(pattern, keys)
            if not matches:
                problem = describe_unknown_name("key", pattern, keys)
                if "=" in pattern:
                    problem = "expected only a key; its value comes from --settings or the scenario"
                raise InputError(f"--fix {text}: {problem}")
            self._keys.update(matches)
        self._hop_fields, self._global_fields = (
            {key.rpartition(".")[2] for key in self._keys if key.startswith(prefixes)}
            for prefixes in (("hops.",), ("timers.", "ltp."))
        )

    def is_fixed(self, key: str) -> bool:
        other_fields = self._global_fields if key.startswith("hops.") else self._hop_fields
        if key in self._keys or key.rpartition(".")[2] in other_fields:
            return True
        return WILDCARD in key and any(matches_pattern(key, fixed) for fixed in self._keys)

    def list_flows(self, key: str) -> list[Flow]:
        """Return the whole flows whose lifetime `key` sets, if it is such a key."""
        table, _, rest = key.partition(".")
        pattern, _, field = rest.rpartition(".")
        is_lifetime = (table, field) == ("flows", "lifetime")
        return [
            flow
            for flow in self.uncut_plan.flows
            if is_lifetime and matches_pattern(pattern, flow.class_name)
        ]

    def filter_changes(self, changes: Iterable[Change]) -> list[Change]:
        """Remove the assignments to fixed keys, and the changes of which nothing remains."""
        permitted = []
        for change in changes:
            assignments = tuple(
                item for item in change.assignments if not self.is_fixed(split_assignment(item)[0])
            )
            if assignments or change.affects_plan:
                permitted.append(msgspec.structs.replace(change, assignments=assignments))
        return permitted
