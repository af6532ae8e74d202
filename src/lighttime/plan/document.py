"""Conversion of parsed TOML and JSON to typed structs, reporting every problem with its line.

A struct field annotated with `Meta(extra={"unit": ...})` is read as a quantity in `UNITS`.
"""

import difflib
import re
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from functools import cache
from pathlib import Path
from typing import Any, Final, NamedTuple, TypeVar

import msgspec
import msgspec.inspect

from lighttime.plan import plugins, units
from lighttime.plan.errors import InputError, group_messages

KeyPath = tuple[str | int, ...]
StructT = TypeVar("StructT", bound=msgspec.Struct)
_MAX_NAME_COMPARISONS: Final = 5000
_SCALAR_TYPES: Final = (str, int, float)
_STRUCT_TYPE: Final = msgspec.inspect.StructType


class Unit(NamedTuple):
    parse: Callable[[str], Any]
    format: Callable[[int], str]


UNITS: Final = {
    "duration": Unit(units.parse_duration, units.format_duration),
    "size": Unit(units.parse_size, units.format_size),
    "rate": Unit(units.parse_rate, units.format_rate),
    "probability": Unit(units.parse_probability, str),
    "ratio": Unit(units.parse_ratio, str),
    "router": Unit(plugins.ROUTERS.check_name, str),
    "timer policy": Unit(plugins.TIMER_POLICIES.check_name, str),
    "loss model": Unit(plugins.LOSS_MODELS.check_name, str),
}


class FieldSchema(NamedTuple):
    annotation: Any
    type_info: msgspec.inspect.Type  # without `Annotated` and `| None`
    unit: Unit | None
    required: bool


@cache
def get_field_schemas(struct_type: type[msgspec.Struct]) -> dict[str, FieldSchema]:
    schemas = {}
    for struct_field in msgspec.structs.fields(struct_type):
        type_info = msgspec.inspect.type_info(struct_field.type)
        unit = None
        if isinstance(type_info, msgspec.inspect.UnionType):
            type_info = type_info.types[0]
        if isinstance(type_info, msgspec.inspect.Metadata):
            unit = UNITS.get((type_info.extra or {}).get("unit", ""))
            type_info = type_info.type
        schemas[struct_field.name] = FieldSchema(
            struct_field.type, type_info, unit, struct_field.required
        )
    return schemas


def read_text(path: Path) -> str:
    if path.suffix.lower() in (".xlsx", ".xls", ".ods"):
        raise InputError(f"{path}: only a table can be a workbook, of the type .xlsx")
    try:
        text = path.read_text(encoding="utf-8-sig")
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        line = error.object.count(b"\n", 0, error.start) + 1
        raise InputError(f"{path}:{line}: not UTF-8 text; save the file as UTF-8") from error
    except ValueError as error:
        raise InputError(f"{str(path)!r}: {error}") from error
    if re.match(r"\s*<[?!\w]", text) and text.rstrip().endswith(">"):
        raise InputError(
            f"{path}:1: the only XML format is the CCSDS simple schedule; "
            "give such a plan the extension .xml, or the format ssf"
        )
    return text


def describe_unknown_name(kind: str, name: str, known_names: Iterable[str]) -> str:
    """Return a message for an undefined `name` that suggests the closest known one."""
    candidates = list(known_names)
    by_lowercase = {candidate.lower(): candidate for candidate in candidates}
    if matches := difflib.get_close_matches(name.lower(), by_lowercase, n=1):
        return f"unknown {kind} {name!r}; did you mean {by_lowercase[matches[0]]!r}?"
    if 0 < len(candidates) <= 16:
        return f"unknown {kind} {name!r}; expected one of {', '.join(candidates)}"
    return f"unknown {kind} {name!r}"


class NameSuggester:
    """Describes unknown names. Only the first few get a suggestion, which takes a slow search."""

    def __init__(self, kind: str, known_names: Collection[str]) -> None:
        self._kind = kind
        self._known_names = known_names
        self._messages: dict[str, str] = {}

    def describe_name(self, name: str) -> str:
        if name not in self._messages:
            comparison_count = len(self._messages) * len(self._known_names)
            candidates = self._known_names if comparison_count < _MAX_NAME_COMPARISONS else ()
            self._messages[name] = describe_unknown_name(self._kind, name, candidates)
        return self._messages[name]


def raise_problems(problems: list[str]) -> None:
    if problems:
        raise InputError(*group_messages(problems))


@dataclass
class Document:
    """Parsed `data`, and `locate`, which maps a key path in it to "FILE:LINE"."""

    data: Any
    locate: Callable[[KeyPath], str]
    problems: list[str] = field(default_factory=list)
    # The valid strings and numbers so far, by the `id` of their schema and their `repr`.
    _scalars: dict[tuple[int, str], Any] = field(default_factory=dict, init=False, repr=False)

    def report_problem(self, key_path: KeyPath, message: str) -> None:
        self.problems.append(f"{self.locate(key_path)}: {message}")

    def convert_struct(
        self,
        table: object,
        struct_type: type[StructT],
        key_path: KeyPath = (),
        key_names: dict[str, str] | None = None,
    ) -> StructT | None:
        """Convert `table`. Invalid fields take their defaults; without one, return None."""
        values = self.convert_table(table, struct_type, key_path, key_names)
        try:
            return msgspec.convert(values, struct_type)
        except msgspec.ValidationError:
            return None

    def convert_table(
        self,
        table: object,
        struct_type: type[msgspec.Struct],
        key_path: KeyPath = (),
        key_names: dict[str, str] | None = None,
    ) -> dict[str, Any]:
        """Return the valid entries of `table` in base units, and report the others.

        `key_names` maps field names to the keys that the file uses for them, where they differ.
        """
        if not isinstance(table, dict):
            self.report_problem(key_path, f"expected a table of keys, got {table!r:.60}")
            return {}
        fields = get_field_schemas(struct_type)
        field_names = {(key_names or {}).get(name, name): name for name in fields}
        schemas = {key: fields[name] for key, name in field_names.items()}
        values = {}
        for key, value in table.items():
            if key not in schemas:
                self.report_problem((*key_path, key), describe_unknown_name("key", key, schemas))
                continue
            try:
                values[field_names[key]] = self._convert_field(value, schemas[key], key_path, key)
            except (InputError, msgspec.ValidationError) as error:
                self.report_problem((*key_path, key), f"{key}: {error}")
        for key, schema in schemas.items():
            if schema.required and key not in table:
                self.report_problem(key_path, f"missing key {key!r}")
        return values

    def _convert_field(self, value: Any, schema: FieldSchema, key_path: KeyPath, key: str) -> Any:
        """As `_convert_value`, but convert each scalar once: the entries of a list repeat most."""
        if not isinstance(value, _SCALAR_TYPES) or isinstance(schema.type_info, _STRUCT_TYPE):
            return self._convert_value(value, schema, (*key_path, key))
        scalar = id(schema), repr(value)
        if scalar not in self._scalars:
            self._scalars[scalar] = self._convert_value(value, schema, (*key_path, key))
        return self._scalars[scalar]

    def _convert_value(self, value: Any, schema: FieldSchema, key_path: KeyPath) -> Any:
        match schema.type_info:
            case msgspec.inspect.StructType(cls=struct_type):
                return self.convert_table(value, struct_type, key_path)
            case msgspec.inspect.DictType(
                value_type=msgspec.inspect.StructType(cls=struct_type)
            ) if isinstance(value, dict):
                return {
                    name: self.convert_table(table, struct_type, (*key_path, name))
                    for name, table in value.items()
                }
            case msgspec.inspect.ListType(
                item_type=msgspec.inspect.StructType(cls=struct_type)
            ) if isinstance(value, list):
                return [
                    self.convert_table(table, struct_type, (*key_path, index))
                    for index, table in enumerate(value)
                ]
            case msgspec.inspect.LiteralType(values=choices) if value not in choices:
                if isinstance(value, str) and value.strip().lower() in choices:
                    return value.strip().lower()
                raise InputError(f"expected one of {', '.join(map(str, choices))}, got {value!r}")
        quantity = schema.unit.parse(str(value)) if schema.unit and value is not None else value
        try:
            return msgspec.convert(quantity, schema.annotation, strict=False)
        except msgspec.ValidationError as error:
            raise InputError(f"invalid value {value!r:.60}. {error}") from error
