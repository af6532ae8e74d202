"""Reading TOML with line numbers, and writing structs as commented TOML."""

import re
import textwrap
import tomllib
from collections import Counter
from collections.abc import Iterator, Mapping
from functools import cache
from pathlib import Path
from typing import Final

import msgspec

from lighttime.plan.document import Document, KeyPath, get_field_schemas, read_text
from lighttime.plan.errors import InputError

_KEY_PART: Final = r"""[\w-]+|"[^"]*"|'[^']*'"""
_STATEMENT: Final = re.compile(
    rf"\s*+(\[{{0,2}})\s*((?:{_KEY_PART})(?:\s*\.\s*(?:{_KEY_PART}))*)\s*[=\]]"
)


def _index_key_lines(text: str) -> dict[KeyPath, int]:
    """Map each table and key to its first line; `tomllib` does not keep positions."""
    lines: dict[KeyPath, int] = {}
    array_lengths: Counter[KeyPath] = Counter()
    table: KeyPath = ()
    last_key: KeyPath = ()
    item_count = 0  # of the inline tables in the array of `last_key`
    for line_number, line in enumerate(text.split("\n"), 1):
        if not (match := _STATEMENT.match(line)):
            if line.lstrip().startswith("{"):
                for index in range(item_count, item_count := item_count + line.count("{")):
                    lines.setdefault((*last_key, index), line_number)
            continue
        key_path: KeyPath = () if match[1] else table
        parts = [part.strip("\"'") for part in re.findall(_KEY_PART, match[2])]
        for part in parts:
            if match[1] and key_path in array_lengths:  # a subtable of the array's last table
                key_path = (*key_path, array_lengths[key_path] - 1)
            key_path = (*key_path, part)
        if match[1] == "[[":
            array_lengths[key_path] += 1
            key_path = (*key_path, array_lengths[key_path] - 1)
        table = key_path if match[1] else table
        last_key, item_count = key_path, line.count("{")
        for length in range(len(key_path) + 1):
            lines.setdefault(key_path[:length], line_number)
    return lines


def read_toml(path: Path) -> Document:
    text = read_text(path)
    try:
        data = tomllib.loads(text)
    except (ValueError, RecursionError) as error:
        position = re.search(r"at line (\d+)", str(error))
        line = position[1] if position else text.count("\n") + 1
        raise InputError(
            f'{path}:{line}: invalid TOML: {error}; text and quantities need quotes, as in "10 min"'
        ) from error
    get_lines = cache(lambda: _index_key_lines(text))

    def locate_key(key_path: KeyPath) -> str:
        while key_path and key_path not in get_lines():
            key_path = key_path[:-1]
        return f"{path}:{get_lines().get(key_path, 1)}"

    return Document(data, locate_key)


def format_toml_value(value: object) -> str:
    """Format a string, number, boolean or list. JSON differs only in leaving DEL unescaped."""
    try:
        return msgspec.json.encode(value).decode().replace("\x7f", "\\u007f")
    except UnicodeEncodeError as error:
        raise InputError(f"{value!r} is not UTF-8, so a TOML file cannot hold it") from error


def format_comment(text: str) -> list[str]:
    text = re.sub(r"[\x00-\x08\x0e-\x1f\x7f]", " ", text)  # TOML forbids these in comments
    return [f"# {line}" for part in text.splitlines() for line in textwrap.wrap(part, 98)]


def _format_key(key: str) -> str:
    return key if re.fullmatch(r"[A-Za-z0-9_-]+", key) else format_toml_value(key)


def _format_table(
    struct: msgspec.Struct, key_path: tuple[str, ...], comments: Mapping[str, str], defaults: bool
) -> Iterator[str]:
    subtables: list[tuple[str, tuple[str, ...], msgspec.Struct]] = []
    for struct_field in msgspec.structs.fields(struct):
        value = getattr(struct, struct_field.name)
        field_path = (*key_path, struct_field.name)
        if isinstance(value, msgspec.Struct):
            subtables.append(("[{}]", field_path, value))
        elif isinstance(value, dict):
            subtables += [("[{}]", (*field_path, name), entry) for name, entry in value.items()]
        elif isinstance(value, list) and all(isinstance(item, msgspec.Struct) for item in value):
            subtables += [("[[{}]]", field_path, entry) for entry in value]
        elif value is not None and (defaults or value != struct_field.default):
            unit = get_field_schemas(type(struct))[struct_field.name].unit
            yield from format_comment(comments.get(".".join(field_path), ""))
            if unit and not isinstance(value, float):  # a probability stays a TOML number
                value = unit.format(value)
            text = format_toml_value(value)
            yield f"{struct_field.name} = {text}"
    for header, table_path, table in subtables:
        if lines := list(_format_table(table, table_path, comments, defaults)):
            yield ""
            yield from format_comment(comments.get(".".join(table_path), ""))
            yield header.format(".".join(map(_format_key, table_path)))
            yield from lines


def format_toml(
    struct: msgspec.Struct, comments: Mapping[str, str], header: str, *, defaults: bool
) -> str:
    """Format `struct`, with `comments` by dotted key. `defaults` includes default values."""
    heading = [*format_comment(header), ""] if header else []
    return "\n".join([*heading, *_format_table(struct, (), comments, defaults), ""])
