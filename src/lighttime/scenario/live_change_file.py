"""The file of `lighttime control RUN apply`: the keys of one option of `lighttime whatif`."""

from collections.abc import Iterator, Mapping
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from lighttime.plan.document import Document, KeyPath, raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.toml_file import read_toml
from lighttime.scenario.branches import get_past_scenario, script_branch
from lighttime.scenario.change_files import ChangeReader, get_file_epoch
from lighttime.scenario.change_types import Change
from lighttime.scenario.formats.times import describe_plan_time, parse_plan_time
from lighttime.scenario.in_memory import TableFiles, format_key_path, open_table_files
from lighttime.scenario.model import Scenario
from lighttime.scenario.schema import ChangeTable


class _LiveChangeTable(ChangeTable):
    name: str = ""
    at: Any = None


class LiveChangeFile:
    """The keys are at the top level, or in the only `[[options]]` table."""

    def __init__(self, document: Document, directory: Path, files: TableFiles) -> None:
        self._document = document
        self._directory = directory
        self._files = files
        self._key_path: KeyPath = ()
        item = document.data
        if "options" in item:
            options = item["options"]
            if len(item) > 1 or not isinstance(options, list) or len(options) != 1:
                message = "expected one [[options]] table and no other key"
                raise InputError(f"{document.locate(('options',))}: {message}")
            item, self._key_path = options[0], ("options", 0)
        rows = item.get("add_contacts") if isinstance(item, dict) else None
        is_path_list = isinstance(rows, list) and any(isinstance(row, str) for row in rows)
        if rows is not None and not is_path_list:  # `convert_struct` refuses that with its line
            item = item | {"add_contacts": files.save_table("add_contacts", rows)}
        table = document.convert_struct(item, _LiveChangeTable, self._key_path)
        raise_problems(document.problems)
        assert table is not None
        self._table = table

    def parse_time(self, scenario: Scenario, at: object) -> int | None:
        """Return the plan time of `at`, or else of the file's key `at`, or else None."""
        plan, value, location, offset = scenario.plan, at, f"--at {at}", 0
        epoch = plan.start_unix_time if plan.has_epoch else None
        if at is None:  # it counts like the other times of the file
            value, location = self._table.at, self._document.locate((*self._key_path, "at"))
            epoch, offset = get_file_epoch(scenario), scenario.start
        if value is None:
            return None
        try:
            time = parse_plan_time(str(value), epoch) - offset
        except InputError as error:
            raise InputError(f"{location}: {error}") from error
        if time >= plan.end:
            end = describe_plan_time(plan, plan.end)
            raise InputError(f"{location}: expected a time before the plan's end at {end}")
        return max(0, time)

    def read_change(self, scenario: Scenario, time: int) -> tuple[Change, list[str]]:
        """Return the change from `time` on and its warnings, or raise `InputError`."""
        document, key_path, plan = self._document, self._key_path, scenario.plan
        past = script_branch(get_past_scenario(scenario, time), keeps_seed=False)
        reader = ChangeReader(document, self._directory, past, time)
        change = reader.read_change(self._table, key_path, self._table.name)
        raise_problems(document.problems)
        reader.report_unused_patterns(change, key_path)
        for source, destination, link_type in dict.fromkeys(row[:3] for row in change.new_contacts):
            if link_type not in plan.link_type[plan.find_links(source, destination)]:
                document.report_problem(
                    (*key_path, "add_contacts"),
                    f"the plan has no link {plan.format_hop(source, destination)}, and a live run "
                    "cannot add one; give that link a contact in the scenario's plan",
                )
        if change == Change(change.description, time=time):
            keys = ", ".join(ChangeTable.__struct_fields__)
            document.report_problem(key_path, f"this changes nothing; expected one of {keys}")
        raise_problems(document.problems)
        return change, self._files.shorten_paths(reader.warnings)


@contextmanager
def open_change_file(source: Path | str | Mapping[str, Any]) -> Iterator[LiveChangeFile]:
    """`source` is a TOML file, or its keys, whose paths are relative to the working directory."""
    with open_table_files() as files:
        if isinstance(source, Path | str):
            yield LiveChangeFile(read_toml(Path(source)), Path(source).parent, files)
        elif isinstance(source, Mapping):
            yield LiveChangeFile(Document(dict(source), format_key_path), Path(), files)
        else:
            raise InputError(f"changes: expected a path or a mapping, got {source!r:.60}")
