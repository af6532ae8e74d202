"""The `[[options]]` of `lighttime whatif`, each read as a change."""

import re
from collections.abc import Mapping, Sequence
from pathlib import Path
from typing import Any, Final

import msgspec

from lighttime.plan.document import Document, raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.toml_file import read_toml
from lighttime.scenario.change_files import ChangeReader
from lighttime.scenario.change_types import Change
from lighttime.scenario.in_memory import TableFiles, format_key_path, open_table_files
from lighttime.scenario.model import Scenario
from lighttime.scenario.schema import ChangeTable

MAX_OPTION_COUNT: Final = 100
_MAX_NAME_SIZE: Final = 200  # bytes; the name is that of a directory
_NAME: Final = re.compile(r"[^\s./\\]([^/\\]*\S)?")

OptionsSource = Path | str | Sequence[Mapping[str, Any]]


class _OptionTable(ChangeTable):
    name: str | None = None


class _OptionsTable(msgspec.Struct):
    options: list[Any]


def _open_document(source: OptionsSource) -> tuple[Document, Path]:
    """Return the options, and the directory that their paths are relative to."""
    if isinstance(source, Path | str):
        return read_toml(Path(source)), Path(source).parent
    if not isinstance(source, Sequence):
        raise InputError(f"options: expected a path or a list of mappings, got {source!r:.60}")

    return Document({"options": list(source)}, format_key_path), Path()


def _check_name(name: str, used_names: set[str]) -> str:
    """Return why `name` cannot name an option, or ""."""
    if not (_NAME.fullmatch(name) and name.isprintable() and len(name.encode()) <= _MAX_NAME_SIZE):
        return (
            f"{name!r} cannot name a directory; use 1 to {_MAX_NAME_SIZE} bytes, without a slash, "
            "leading dot, outer space, no-break space or unprintable character"
        )
    return f"duplicate option name {name!r}" if name.casefold() in used_names else ""


def read_options(
    source: OptionsSource, scenario: Scenario, time: int
) -> tuple[list[Change], list[str]]:
    """Return each option as a change from `time` on, described by its name, and the warnings.

    Raises one `InputError` that lists every problem with its line.
    """
    with open_table_files() as files:
        changes, warnings = _read_document(*_open_document(source), files, scenario, time)
    return changes, files.shorten_paths(warnings)


def _read_document(
    document: Document, directory: Path, files: TableFiles, scenario: Scenario, time: int
) -> tuple[list[Change], list[str]]:
    table = document.convert_struct(document.data, _OptionsTable)
    items = table.options if table else []
    if not (document.problems or 0 < len(items) <= MAX_OPTION_COUNT):
        document.report_problem(("options",), f"expected 1 to {MAX_OPTION_COUNT} [[options]]")
    reader = ChangeReader(document, directory, scenario, time)
    changes, used_names = [], set[str]()
    for index, item in enumerate(items[:MAX_OPTION_COUNT]):
        key_path = ("options", index)
        rows = item.get("add_contacts") if isinstance(item, dict) else None
        is_path_list = isinstance(rows, list) and any(isinstance(row, str) for row in rows)
        if rows is not None and not is_path_list:  # `convert_struct` refuses that with its line
            item = item | {"add_contacts": files.save_table(f"add_contacts-{index + 1}", rows)}
        if (option := document.convert_struct(item, _OptionTable, key_path)) is None:
            continue
        name = f"option-{index + 1}" if option.name is None else option.name
        if problem := _check_name(name, used_names):
            document.report_problem((*key_path, "name"), problem)
        used_names.add(name.casefold())
        problem_count = len(document.problems)
        changes.append(change := reader.read_change(option, key_path, name))
        if len(document.problems) == problem_count:
            reader.report_unused_patterns(change, key_path)
    raise_problems(document.problems)
    return changes, reader.warnings
