"""Builds and changes scenarios from Python values, which have the keys and columns of the files."""

import tempfile
from collections.abc import Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import replace
from pathlib import Path
from typing import Any

import polars as pl

from lighttime.plan.document import Document, KeyPath, raise_problems
from lighttime.plan.errors import InputError
from lighttime.scenario.branch_input import parse_branch_time
from lighttime.scenario.change_files import ChangeReader, apply_option
from lighttime.scenario.loader import load_document
from lighttime.scenario.model import Scenario
from lighttime.scenario.schema import ChangeTable
from lighttime.scenario.writer import format_scenario, write_files

Rows = pl.DataFrame | Sequence[Mapping[str, Any]]


class TableFiles:
    """Temporary CSV files, so that tables in memory have the readers and checks of files."""

    def __init__(self, directory: Path) -> None:
        self._directory = directory

    def save_table(self, name: str, rows: object) -> str:
        """Return the path of a file with `rows`, or `rows` itself if that is a path."""
        if isinstance(rows, Path | str):
            return str(rows)
        try:
            frame = pl.DataFrame(rows, strict=False, infer_schema_length=None)  # type: ignore[arg-type]
            durations = pl.selectors.duration().dt.total_nanoseconds().cast(pl.String) + " ns"
            text = frame.with_columns(durations).write_csv()
        except (TypeError, ValueError, pl.exceptions.PolarsError) as error:
            raise InputError(f"{name}: expected a path, a DataFrame or rows: {error}") from error
        (path := self._directory / f"{name}.csv").write_bytes(text.encode())
        return str(path)

    def shorten_paths(self, messages: Sequence[str]) -> list[str]:
        return [text.replace(f"{self._directory}/", "") for text in messages]


@contextmanager
def open_table_files() -> Iterator[TableFiles]:
    """An `InputError` of the block names the files without their directory."""
    with tempfile.TemporaryDirectory(prefix="lighttime-") as directory:
        files = TableFiles(Path(directory))
        try:
            yield files
        except InputError as error:
            raise InputError(*files.shorten_paths(error.problems)) from None


def format_key_path(key_path: KeyPath) -> str:
    """Return "flows[0]['size']" for ("flows", 0, "size")."""
    first, *rest = key_path or ("arguments",)
    return str(first) + "".join(f"[{part!r}]" for part in rest)


def build_scenario(
    contacts: Rows | Path | str,
    *,
    submissions: Rows | Path | str | None = None,
    actual_contacts: Rows | Path | str | None = None,
    backlog: Rows | Path | str | None = None,
    candidate_passes: Rows | Path | str | None = None,
    **keys: Any,
) -> Scenario:
    """Return the scenario with these tables, and with the `keys` of `scenario.toml`."""
    tables = {
        "planned_contacts": contacts,
        "submissions": submissions,
        "actual_contacts": actual_contacts,
        "backlog": backlog,
        "candidate_passes": candidate_passes,
    }
    with open_table_files() as files:
        paths = {
            key: files.save_table(key, rows) for key, rows in tables.items() if rows is not None
        }
        data = {"name": "scenario"} | keys | {"files": dict(keys.get("files", {})) | paths}
        scenario = load_document(Document(data, format_key_path), Path())
    locations = files.shorten_paths([*scenario.flow_locations.values()])
    return replace(
        scenario,
        warnings=files.shorten_paths(scenario.warnings),
        flow_locations=dict(zip(scenario.flow_locations, locations, strict=True)),
    )


def apply_changes(scenario: Scenario, at: object = None, **keys: Any) -> Scenario:
    """Return `scenario` with the `keys` of an option of `lighttime whatif`, from `at` on."""
    time = parse_branch_time(scenario, at)
    with open_table_files() as files:
        if keys.get("add_contacts") is not None:
            keys["add_contacts"] = files.save_table("add_contacts", keys["add_contacts"])
        document = Document(keys, format_key_path)
        reader = ChangeReader(document, Path(), scenario, time)
        table = document.convert_struct(keys, ChangeTable) or ChangeTable()
        change = reader.read_change(table, (), "")
        raise_problems(document.problems)
    warnings = scenario.warnings + files.shorten_paths(reader.warnings)
    return replace(apply_option(scenario, change), warnings=warnings)


def save_scenario(scenario: Scenario, directory: Path | str, *, overwrite: bool = False) -> None:
    """Write `scenario` as files that all commands load."""
    write_files(Path(directory), format_scenario(scenario), overwrite=overwrite)
