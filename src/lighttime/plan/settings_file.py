"""`settings.toml` and `--set KEY=VALUE`: reading, layering and writing."""

import re
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any, Final

import msgspec

from lighttime.plan.document import Document, KeyPath, NameSuggester, raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.plan.overrides import WILDCARD, compute_specificity, matches_pattern
from lighttime.plan.settings import Settings
from lighttime.plan.toml_file import format_toml, read_toml

_NAMED_TABLES: Final = ("hops", "flows", "nodes")


def list_hop_names(plan: Plan) -> list[str]:
    """Return the key in `Settings.hops` of each link of `plan`."""
    pairs = zip(plan.link_source.tolist(), plan.link_destination.tolist(), strict=True)
    return [plan.format_hop(source, peer) for source, peer in pairs]


def _list_names(plan: Plan, table: str) -> list[str]:
    if table == "flows":
        return [name for flow in plan.flows for name in (flow.class_name, flow.name)]
    return list_hop_names(plan) if table == "hops" else [node.name for node in plan.nodes]


def _remove_unknown_names(
    document: Document, values: dict[str, Any], plan: Plan, key_path: KeyPath
) -> None:
    """Report and remove the names that `plan` lacks. A pattern need not match any name."""
    for table in filter(values.get, _NAMED_TABLES):
        known_names = dict.fromkeys(_list_names(plan, table))
        suggester = NameSuggester(table.removesuffix("s"), known_names)
        valid_entries = {}
        for name, entry in values[table].items():
            if name in known_names or WILDCARD in name:
                valid_entries[name] = entry
            else:
                document.report_problem((*key_path, table, name), suggester.describe_name(name))
        values[table] = valid_entries


def validate_settings(settings: Settings, plan: Plan) -> None:
    """Raise `InputError` if `settings` names a hop, flow or node that `plan` lacks."""
    document = Document(msgspec.structs.asdict(settings), lambda _: "settings")
    _remove_unknown_names(document, document.data, plan, ())
    raise_problems(document.problems)


def describe_unused_patterns(settings: Settings, plan: Plan) -> list[str]:
    """Return a warning for each key with `*` that matches no name in `plan`."""
    warnings = []
    for table in _NAMED_TABLES:
        patterns = [key for key in getattr(settings, table) if WILDCARD in key]
        names = _list_names(plan, table) if patterns else []
        warnings += [
            f"settings: the pattern {pattern!r} matches no {table.removesuffix('s')}"
            for pattern in patterns
            if not any(matches_pattern(pattern, name) for name in names)
        ]
    return warnings


def _merge_tables(base: dict[str, Any], layer: dict[str, Any]) -> dict[str, Any]:
    return base | {
        key: _merge_tables(base.get(key, {}), value) if isinstance(value, dict) else value
        for key, value in layer.items()
    }


def _move_pattern_last(entries: dict[str, Any], pattern: str, fields: dict[str, Any]) -> None:
    """Reorder `entries`, so that the `fields` of `pattern` win among equally specific patterns.

    If that would make its other fields win too, they keep their position under an equivalent key.
    """
    keys = list(entries)
    later_fields = {
        field
        for key in keys[keys.index(pattern) + 1 :]
        if WILDCARD in key and compute_specificity(key) == compute_specificity(pattern)
        for field, value in entries[key].items()
        if value is not None
    }
    if later_fields.isdisjoint(fields):
        return
    entry = entries[pattern]
    if any(entry.get(field) is not None for field in later_fields - fields.keys()):
        equivalent = pattern
        while equivalent in entries:
            equivalent = equivalent.replace(WILDCARD, 2 * WILDCARD, 1)
        items = [(equivalent if key == pattern else key, entries.pop(key)) for key in keys]
        entries.update(items)
    else:
        entries[pattern] = entries.pop(pattern)


def apply_settings_table(
    base: Settings, document: Document, table: object, plan: Plan | None, key_path: KeyPath = ()
) -> Settings:
    """Return `base` with the valid keys of `table` replaced; report the others to `document`."""
    values = document.convert_table(table, Settings, key_path)
    if plan is not None:
        _remove_unknown_names(document, values, plan, key_path)
    merged = msgspec.to_builtins(base)
    for name in filter(values.get, _NAMED_TABLES):
        entries = merged.setdefault(name, {})
        for key, fields in values.pop(name).items():
            if WILDCARD in key and key in entries:
                _move_pattern_last(entries, key, fields)
            entries[key] = entries.get(key, {}) | fields
    return msgspec.convert(_merge_tables(merged, values), Settings)


def split_assignment(assignment: str) -> tuple[str, str]:
    """Return the key and the value of "KEY=VALUE". A flow name may contain "=", but no value."""
    key, _, value = assignment.rpartition("=")
    return key, value


def _unquote_name(name: str, table: str, plan: Plan | None) -> str:
    """Remove the quotes around `name`, unless they are part of a name in `plan`."""
    match = re.fullmatch(r"""(["'])(.*)\1""", name, re.DOTALL)
    if not match or plan is None:
        return name
    is_literal = any(matches_pattern(name, known) for known in _list_names(plan, table))
    return name if is_literal else match[2]


def _parse_assignment(assignment: str, plan: Plan | None) -> Document:
    key, value = split_assignment(assignment)
    if not key:
        raise InputError(f"--set {assignment}: expected KEY=VALUE, such as timers.policy=fixed")
    parts = key.strip().split(".")
    if parts[0] in _NAMED_TABLES and len(parts) > 2:  # the name may contain dots
        parts = [parts[0], _unquote_name(".".join(parts[1:-1]), parts[0], plan), parts[-1]]
    data: object = value.strip().strip("\"'")
    for part in reversed(parts):
        data = {part: data}
    return Document(data, lambda _: f"--set {assignment}")


def load_settings(
    path: Path | None = None,
    assignments: Iterable[str] = (),
    *,
    base: Settings | None = None,
    plan: Plan | None = None,
) -> Settings:
    """Layer the file at `path`, then each "KEY=VALUE" of `assignments`, over `base`.

    With `plan`, hop, flow and node names are checked too, and may be quoted as in TOML.
    """
    if path and path.is_dir():  # the output directory of `lighttime tune`
        path /= "settings.toml"
    documents = [read_toml(path)] if path else []
    documents += [_parse_assignment(assignment, plan) for assignment in assignments]
    settings = base or Settings()
    for document in documents:
        settings = apply_settings_table(settings, document, document.data, plan)
    raise_problems([problem for document in documents for problem in document.problems])
    return settings


def format_settings(
    settings: Settings,
    comments: Mapping[str, str] | None = None,
    header: str = "",
) -> str:
    """Return the text of a `settings.toml`.

    `comments` is keyed by dotted key or table, such as "timers" or "hops.a->b.margin".
    Default values are written too, so that they override a scenario's settings.
    """
    return format_toml(settings, comments or {}, header, defaults=True)
