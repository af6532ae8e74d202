"""Loading a `scenario.toml` or a CCSDS scenario directory."""

import os
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from pathlib import Path
from typing import Any, TypeVar

import msgspec

from lighttime.plan.constants import DAY, DTN_EPOCH, MILLISECOND, NEVER
from lighttime.plan.document import (
    Document,
    KeyPath,
    StructT,
    describe_unknown_name,
    raise_problems,
    read_text,
)
from lighttime.plan.errors import InputError, group_messages
from lighttime.plan.model import ContactTable, IntArray, Node, Plan
from lighttime.plan.overrides import WILDCARD, matches_pattern
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import apply_settings_table, load_settings
from lighttime.plan.toml_file import read_toml
from lighttime.plan.units import describe_duration, format_duration, parse_duration
from lighttime.scenario import schema
from lighttime.scenario.branches import require_later_time, script_branch
from lighttime.scenario.change_files import (
    ChangeReader,
    apply_option,
    list_new_contacts,
    read_contact_list,
)
from lighttime.scenario.change_types import NewContact
from lighttime.scenario.contact_checks import (
    check_link_types,
    check_not_empty,
    describe_omitted_contacts,
    describe_unplanned_contacts,
    find_first_rows,
)
from lighttime.scenario.contact_list import (
    ContactList,
    build_contact_list,
)
from lighttime.scenario.contact_times import ContactAligner, replace_date, replace_dates
from lighttime.scenario.error_model_checks import check_error_model, read_error_model
from lighttime.scenario.faults import build_faults
from lighttime.scenario.formats import times
from lighttime.scenario.formats.json_file import parse_json_array
from lighttime.scenario.formats.options import PlanOptions, parse_column_mapping
from lighttime.scenario.formats.reader import read_contacts
from lighttime.scenario.formats.submission_file import read_backlog_table, read_submission_table
from lighttime.scenario.later_start import shift_scenario
from lighttime.scenario.link_types import apply_link_types
from lighttime.scenario.listed_flows import build_backlog_flows, build_listed_flows
from lighttime.scenario.model import ErrorModel, Scenario
from lighttime.scenario.nodes import (
    NodeResolver,
    build_nodes,
    format_node_number,
    parse_node_number,
)
from lighttime.scenario.partial_files import (
    apply_coverage,
    describe_partial_updates,
)
from lighttime.scenario.pass_losses import list_loss_warnings
from lighttime.scenario.revisions import (
    PlanUpdate,
    build_revised_plan,
    merge_revisions,
)
from lighttime.scenario.run_config import PlanRevision
from lighttime.scenario.schema import Entry
from lighttime.scenario.time_reference import (
    NodeMask,
    match_reference_nodes,
)
from lighttime.scenario.traffic import build_flows, build_policies
from lighttime.scenario.usable_time import reduce_to_usable_time

ResultT = TypeVar("ResultT")


def derive_nodes(contacts: ContactList, problems: list[str]) -> list[Node]:
    """Return a node for each label in `contacts`; invalid labels are added to `problems`."""
    document = Document(None, lambda key_path: contacts.locate_row(int(key_path[0])), problems)
    entries: dict[int | str, Entry[schema.NodeTable]] = {}
    for label, row in find_first_rows(contacts).items():
        number = parse_node_number(label)
        table = schema.NodeTable(format_node_number(number) if number and ":" in label else label)
        entry = Entry(table, document, (row,), {})
        first_name = entries.setdefault(number or label.casefold(), entry).table.name
        if not number and first_name != label:
            entry.report_problem("", f"nodes {first_name!r} and {label!r} differ only in case")
    return build_nodes(list(entries.values()))


def _open_document(path: Path) -> tuple[Document, Path]:
    """Return the scenario's top-level table and the directory that its paths are relative to."""
    if not path.is_dir():
        if path.is_file() and path.suffix.lower() != ".toml":
            raise InputError(
                f"{path}: expected a scenario.toml or a directory; "
                "`lighttime init` writes a scenario for a plan file"
            )
        return read_toml(path), path.parent
    if (path / schema.SCENARIO_FILE_NAME).exists():
        return read_toml(path / schema.SCENARIO_FILE_NAME), path
    file_names = msgspec.structs.asdict(schema.CCSDS_FILES)
    file_names["submissions"] = schema.SUBMISSIONS_FILE_NAME
    files = {key: name for key, name in file_names.items() if name and (path / name).exists()}
    if "planned_contacts" not in files:
        raise InputError(
            f"{path}: found neither {schema.SCENARIO_FILE_NAME} "
            f"nor {schema.CCSDS_FILES.planned_contacts}"
        )
    return Document({"files": files}, lambda _: str(path)), path


class _ScenarioLoader:
    """Reads all files of a scenario, continuing after a problem wherever that is possible."""

    def __init__(self, document: Document, directory: Path) -> None:
        self.document, self.directory = document, directory
        self.problems = self.document.problems
        self.warnings: list[str] = []
        table = self.document.convert_struct(self.document.data, schema.ScenarioTable)
        if table is None:
            raise InputError(*group_messages(self.problems))
        self.table = table
        self.has_linear_delays = table.linear_delays
        self.first_day: int | None = None  # of the planned contacts
        self.time_reference: NodeMask | None = None  # of files that state none
        self.epoch = self._parse_key("epoch", lambda value: times.parse_timestamp(str(value)))

    def _parse_key(self, key: str, parse: Callable[[Any], int]) -> int | None:
        try:
            return None if (value := getattr(self.table, key)) is None else parse(value)
        except InputError as error:
            self.document.report_problem((key,), f"{key}: {error}")
            return None

    def _resolve_path(self, name: str) -> Path:
        return self.directory / name.replace("\\", "/")

    def _read_file(self, name: str | None, read: Callable[[Path], ResultT]) -> ResultT | None:
        try:
            return None if name is None else read(self._resolve_path(name))
        except InputError as error:
            self.problems += error.problems
            return None

    def _read_contacts(self, path: Path) -> ContactList:
        """Read a plan file. `files.format` covers those with the planned contacts' extension."""
        files = self.table.files
        has_format = path.suffix.lower() == Path(files.planned_contacts).suffix.lower()
        options = self._get_plan_options()._replace(
            format=files.format if has_format else None,
            is_main_plan=path == self._resolve_path(files.planned_contacts),
        )
        return read_contacts(path, options)

    def _get_plan_options(self) -> PlanOptions:
        files = self.table.files
        layout = (*files.columns.items(),), files.two_way, files.reverse_rate
        return PlanOptions(files.format, files.rate, files.delay, (), *layout, is_main_plan=False)

    def _read_entries(
        self, key: str, struct_type: type[StructT], file_name: str | None = None
    ) -> list[Entry[StructT]]:
        """Return the entries of the JSON file `file_name`, then the `[[key]]` tables."""
        entries = []

        def add_entry(document: Document, key_path: KeyPath, item: object) -> None:
            key_names = {} if document is self.document else schema.CCSDS_KEYS[struct_type]
            if isinstance(item, dict):
                item = {
                    name: value
                    for name, value in item.items()
                    if value is not None and not (name == "end_time" and value in (-1, "-1"))
                }
                if not replace_dates(document, key_path, item, self.epoch):
                    return
            problem_count = len(self.problems)
            if table := document.convert_struct(item, struct_type, key_path, key_names):
                is_complete = len(self.problems) == problem_count
                entries.append(Entry(table, document, key_path, key_names, is_complete))

        array = self._read_file(
            file_name, lambda path: parse_json_array(str(path), read_text(path))
        )
        if array:
            array.problems = self.problems
            for index, item in enumerate(array.data):
                add_entry(array, (index,), item)
        for index, item in enumerate(getattr(self.table, key)):
            add_entry(self.document, (key, index), item)
        return entries

    def _find_first_day(self, planned: ContactList) -> int | None:
        """Return the number of the day that begins at plan time 0, if `planned` numbers days."""
        if planned.first_day is None or not planned.has_days_of_year or self.epoch is None:
            return planned.first_day
        return (
            None if self.epoch % DAY else times.convert_to_datetime(self.epoch).timetuple().tm_yday
        )

    def _read_time_reference(
        self, value: list[Any] | str | int | None, key_path: KeyPath, nodes: list[Node]
    ) -> NodeMask | None:
        if value is None or value == []:
            return None
        try:
            return match_reference_nodes(value if isinstance(value, list) else [value], nodes)
        except InputError as error:
            self.document.report_problem(key_path, f"{key_path[-1]}: {error}")
            return match_reference_nodes([WILDCARD], nodes)

    def _check_contacts(
        self, contacts: ContactList, nodes: list[Node] | None, *, sets_epoch: bool = False
    ) -> ContactList:
        """Return `contacts` indexed by `nodes` and in plan time, and record their problems."""
        aligner = ContactAligner(self.epoch, self.first_day, self.time_reference)
        contacts = aligner.align_contacts(contacts, nodes, may_move_epoch=sets_epoch)
        is_inherited = self.time_reference is not None and not self.table.files.time_reference
        if is_inherited and not contacts.reference_statements:
            self.warnings.append(
                f"{contacts.path}: the file states no time reference, so it takes that of the "
                "planned contacts; to confirm that, set `time_reference` under [files]"
            )
        if sets_epoch:
            self.epoch = contacts.epoch
        self.problems += contacts.problems
        self.warnings += contacts.warnings
        self.has_linear_delays |= contacts.has_linear_delays
        return apply_link_types(contacts, self.table.link_types)

    def _read_update(
        self, entry: Entry[schema.PlanUpdateTable], nodes: list[Node]
    ) -> PlanUpdate | None:
        table = entry.table
        contacts = self._read_file(table.planned_contacts, self._read_contacts)
        if contacts is None:
            return None
        self.problems += check_not_empty(contacts)
        contacts = self._check_contacts(contacts, nodes)
        try:
            informed_nodes = [*map(NodeResolver(nodes).find_node, table.nodes or ())]
        except InputError as error:
            entry.report_problem("nodes", str(error))
            return None
        if not (contacts.end > table.at).any():
            self.warnings.append(
                f"{entry.locate_key('at')}: {table.planned_contacts!r} has no contact after "
                f"{format_duration(table.at)}, so the update cancels all; its times count from the "
                "plan's start, not from `at`"
            )
        return PlanUpdate(table.at, contacts, informed_nodes or None)

    def _find_plan_end(
        self, contacts: ContactList, updates: list[PlanUpdate], flows: list[Entry[schema.FlowTable]]
    ) -> int:
        end = self._parse_key(
            "end", lambda value: parse_duration(str(replace_date(value, self.epoch)))
        )
        if end is None:
            lists = [contacts, *(update.contacts for update in updates)]
            end = max(times.find_last_end(*lists), *(item.last_receive_time or 0 for item in lists))
            if (contacts.end == NEVER).any():  # permanent contacts can carry later traffic
                end = max([end, *(entry.table.end or 0 for entry in flows)])
            if (contacts.end == NEVER).all():
                self.warnings.append(
                    f"{contacts.path}:1: no contact ends, so the plan lasts "
                    f"{describe_duration(end)}; set `end` in scenario.toml to change that"
                )
        if not 0 < end <= times.MAX_PLAN_TIME:
            message = "the plan must end after its epoch, and within 10 years of it"
            self.document.report_problem(("end",), message)
            return times.MAX_PLAN_TIME
        omissions = describe_omitted_contacts(contacts, end)
        has_contacts = ((contacts.end > 0) & (contacts.start < end)).any()
        (self.warnings if has_contacts else self.problems).extend(omissions)
        for update in updates:
            self.warnings += describe_omitted_contacts(update.contacts, end)
        return end

    def _parse_start(self, plan_end: int) -> int:
        start = self._parse_key(
            "start", lambda value: times.parse_plan_time(str(value), self.epoch)
        )
        if start and start >= plan_end:
            message = f"start: the plan has ended by then, at {format_duration(plan_end)}"
            self.document.report_problem(("start",), message)
            return 0
        return start or 0

    def _read_error_model(self) -> tuple[ErrorModel, Document]:
        """Return the model of `files.error_model` or else of the table, and its document."""
        document = self._read_file(self.table.files.error_model, read_toml)
        if document is None:
            return read_error_model(self.document, self.table.error_model), self.document
        if self.table.error_model is not None:
            self.warnings.append(
                f"{self.document.locate(('error_model',))}: the table is ignored, because "
                f"{self.table.files.error_model!r} replaces it"
            )
        document.problems = self.problems
        table = document.convert_struct(document.data, schema.ErrorModelFile)
        return read_error_model(document, table and table.error_model), document

    def _add_link_types(self, plan: Plan) -> Plan:
        """Return `plan` with what its contacts already have, and check the names of link types."""
        for name in self.table.link_types.keys() - plan.link_types:
            message = describe_unknown_name("link type", name, plan.link_types)
            self.document.report_problem(("link_types", name), message)
        self.warnings += [
            f"{self.document.locate(('nodes',))}: the antennas {pattern!r} of {node.name!r} match "
            f"none of the link types {', '.join(plan.link_types)}"
            for node in plan.nodes
            for pattern in (node.antennas if isinstance(node.antennas, dict) else ())
            if not any(matches_pattern(pattern, name) for name in plan.link_types)
        ]
        return replace(
            plan, type_properties=self.table.link_types, has_linear_delays=self.has_linear_delays
        )

    def _read_settings(self, plan: Plan) -> Settings:
        base = self._read_file(
            self.table.files.settings, lambda path: load_settings(path, plan=plan)
        )
        table = self.table.settings or {}
        return apply_settings_table(base or Settings(), self.document, table, plan, ("settings",))

    def _read_nodes(self, planned: ContactList) -> list[Node] | None:
        """Return the nodes, or None if a declaration is unreadable."""
        problem_count = len(self.problems)
        if entries := self._read_entries("nodes", schema.NodeTable, self.table.files.nodes):
            return build_nodes(entries)
        return derive_nodes(planned, self.problems) if len(self.problems) == problem_count else None

    def _add_traffic(
        self, plan: Plan, entries: list[Entry[schema.FlowTable]]
    ) -> tuple[Plan, dict[str, str]]:
        """Return `plan` with its periodic and listed flows, and their locations by name."""
        flows = build_flows(entries, plan, self.warnings)
        plan = replace(plan, flows=[flow for flow, _ in flows])
        locations = {flow.name: entry.locate_key() for flow, entry in flows}
        if submissions := self._read_file(self.table.files.submissions, read_submission_table):
            listed_flows = build_listed_flows(
                submissions, plan, self.first_day, self.warnings, self.table.files.keep_empty_flows
            )
            plan = replace(plan, flows=plan.flows + listed_flows)
            self.problems += submissions.list_problems()
            locations |= {flow.name: submissions.path for flow in listed_flows}
        return plan, locations

    def _add_backlog(
        self, plan: Plan, start: int, locations: dict[str, str]
    ) -> tuple[Plan, dict[str, IntArray]]:
        """Return `plan` with its backlog flows, and `Scenario.backlog_lines`."""
        table = self._read_file(self.table.files.backlog, read_backlog_table)
        if table is None:
            return plan, {}
        flows, lines = build_backlog_flows(table, plan, self.first_day, start, self.warnings)
        self.problems += table.list_problems()
        locations |= dict.fromkeys(lines, table.path)
        return replace(plan, flows=plan.flows + flows), lines

    def _build_actual(
        self, actual: ContactList, plan: Plan, revisions: list[PlanRevision], start: int
    ) -> ContactTable:
        coverage = self.table.files.actual_coverage
        table, warnings = apply_coverage(plan, revisions, actual, coverage, start)
        self.warnings += describe_unplanned_contacts(actual, merge_revisions(plan, revisions))
        self.warnings += [f"{actual.path}: {warning}" for warning in warnings]
        return table

    def _add_candidates(self, scenario: Scenario) -> Scenario:
        def read_candidates(path: Path) -> list[NewContact]:
            contacts = read_contact_list(path, scenario)
            self.warnings += contacts.warnings
            return list_new_contacts(contacts, scenario.plan)

        rows = self._read_file(self.table.files.candidate_passes, read_candidates) or ()
        future = (row._replace(start=max(0, row.start)) for row in rows)
        contacts = tuple(row for row in future if row.start < row.end)
        return replace(scenario, candidate_contacts=contacts)

    def _apply_branches(self, scenario: Scenario) -> Scenario:
        for index, item in enumerate(self.table.changes):
            keeps_seed = not (isinstance(item, dict) and "past_seed" in item)
            branched = self._apply_branch(scenario, ("changes", index), item)
            scenario = script_branch(branched, keeps_seed)
        return self._apply_branch(scenario, ("branch",), self.table.branch)

    def _apply_branch(self, scenario: Scenario, key_path: KeyPath, item: object) -> Scenario:
        if item is None or self.problems:
            return scenario
        if isinstance(item, dict) and not replace_dates(self.document, key_path, item, self.epoch):
            return scenario
        if not (table := self.document.convert_struct(item, schema.BranchTable, key_path)):
            return scenario
        if not 0 <= (time := table.at - scenario.start) < scenario.plan.end:
            self.document.report_problem((*key_path, "at"), "at: expected a time within the plan")
            return scenario
        try:
            require_later_time(scenario, time)
        except InputError as error:
            self.document.report_problem((*key_path, "at"), f"at: {error}")
            return scenario
        steps: list[tuple[schema.ChangeTable | None, KeyPath]] = [(table, key_path)]
        for index, step_item in enumerate(table.steps):
            path = (*key_path, "steps", index)
            steps.append((self.document.convert_struct(step_item, schema.ChangeTable, path), path))
        for step, path in steps:
            reader = ChangeReader(self.document, self.directory, scenario, time)
            change = reader.read_change(step or schema.ChangeTable(), path, "")
            if self.problems:
                break
            scenario = apply_option(scenario, change, table.past_seed)
        return self._apply_request_keys(scenario, table, key_path)

    def _apply_request_keys(
        self, scenario: Scenario, table: schema.BranchTable, key_path: KeyPath
    ) -> Scenario:
        reference = self._read_time_reference(
            table.request_time_reference, (*key_path, "request_time_reference"), scenario.plan.nodes
        )
        if reference is not None:
            scenario = replace(scenario, time_reference=tuple(reference.nonzero()[0].tolist()))
        if (files := table.request_files) is None:
            return scenario
        try:
            layout = parse_column_mapping(files.columns), files.two_way, files.reverse_rate
        except InputError:
            message = f"columns: expected a list of 'COLUMN=TITLE', got {files.columns}"
            self.document.report_problem((*key_path, "request_files", "columns"), message)
            return scenario
        options = PlanOptions(
            files.format, files.rate, files.delay, (), *layout, is_main_plan=False
        )
        return replace(
            scenario,
            plan_options=options,
            first_day=files.first_day,
            plan_extension=files.extension,
        )

    def load_files(self) -> Scenario:
        files = self.table.files
        with ThreadPoolExecutor(1) as executor:  # Polars and NumPy release the GIL
            pending = files.actual_contacts and executor.submit(
                self._read_contacts, self._resolve_path(files.actual_contacts)
            )
            planned = self._read_file(files.planned_contacts, self._read_contacts)
        actual = (
            self._read_file(files.actual_contacts, lambda _: pending.result()) if pending else None
        )
        sets_epoch = self.epoch is None
        if planned:
            self.epoch = self.epoch or planned.epoch
            self.first_day = self._find_first_day(planned)
            self.problems += check_not_empty(planned)
        nodes = self._read_nodes(planned or build_contact_list([]))
        if nodes:
            key_path = "files", "time_reference"
            self.time_reference = self._read_time_reference(files.time_reference, key_path, nodes)
        planned = planned and self._check_contacts(planned, nodes, sets_epoch=sets_epoch)
        if planned and self.time_reference is None:
            self.time_reference = planned.time_reference
        actual = actual and self._check_contacts(actual, nodes or None)
        flow_entries = self._read_entries("flows", schema.FlowTable, files.traffic)
        policy_entries = self._read_entries("policies", schema.PolicyTable, files.policy)
        fault_entries = self._read_entries("faults", schema.FaultTable)
        update_entries = self._read_entries("plan_updates", schema.PlanUpdateTable)
        error_model, model_document = self._read_error_model()
        if planned is None or not nodes:
            raise InputError(*group_messages(self.problems))

        updates = [
            update for entry in update_entries if (update := self._read_update(entry, nodes))
        ]
        check_link_types(planned, *(update.contacts for update in updates))
        end = self._find_plan_end(planned, updates, flow_entries)
        for entry in update_entries:
            if entry.table.at >= end:
                entry.report_problem("at", f"the plan has ended by then, at {format_duration(end)}")
        plan, revisions = build_revised_plan(nodes, planned, updates, end)
        plan = self._add_link_types(plan)
        if self.epoch is not None:
            plan = replace(
                plan, epoch_ms=max(0, self.epoch - DTN_EPOCH) // MILLISECOND, has_epoch=True
            )
        plan, flow_locations = self._add_traffic(plan, flow_entries)
        start = self._parse_start(end)
        plan, backlog_lines = self._add_backlog(plan, start, flow_locations)
        self.warnings += describe_partial_updates(plan, updates, revisions)
        plan = replace(plan, policies=build_policies(policy_entries, plan, self.warnings))
        faults, crashes = build_faults(fault_entries, plan, revisions)
        self.warnings += check_error_model(model_document, error_model, plan)
        settings = self._read_settings(plan)
        actual_table = self._build_actual(actual, plan, revisions, start) if actual else None
        directory_name = Path(resolve_source_path(self.directory)).name
        reference = planned.time_reference
        scenario = Scenario(
            name=self.table.name or directory_name,
            plan=plan,
            actual=actual_table,
            faults=faults,
            crashes=crashes,
            error_model=error_model,
            settings=settings,
            seed=self.table.seed,
            flow_locations=flow_locations,
            revisions=revisions,
            backlog_lines=backlog_lines,
            time_reference=() if reference is None else tuple(reference.nonzero()[0].tolist()),
            plan_options=self._get_plan_options(),
            first_day=self.first_day,
            plan_extension=Path(files.planned_contacts).suffix.lower() if files.format else "",
        )
        scenario = reduce_to_usable_time(scenario, self.table.acquisition_time)
        scenario = self._apply_branches(self._add_candidates(shift_scenario(scenario, start)))
        self.warnings += [f"{planned.path}: {text}" for text in list_loss_warnings(scenario.plan)]
        return replace(scenario, warnings=group_messages(self.warnings))


def inspect_scenario(path: Path) -> tuple[Scenario, list[str]]:
    """Return the valid part of a scenario, and the problems of the rest.

    Raises `InputError` only if the planned contacts or the nodes are unreadable.
    """
    loader = _ScenarioLoader(*_open_document(path))
    return loader.load_files(), loader.problems


def load_document(document: Document, directory: Path) -> Scenario:
    """Load the keys of a `scenario.toml`, whose paths are relative to `directory`."""
    scenario = _ScenarioLoader(document, directory).load_files()
    raise_problems(document.problems)
    return scenario


def resolve_source_path(path: Path | str) -> str:
    """msgspec cannot encode the surrogates that stand for a path's undecodable bytes."""
    return os.fsencode(Path(path).resolve()).decode(errors="replace")


def load_scenario(path: Path | str) -> Scenario:
    """Load a `scenario.toml`, a directory that holds one, or a CCSDS scenario directory.

    Raises one `InputError` that lists every problem with its file and line.
    """
    scenario = load_document(*_open_document(Path(path)))
    return replace(scenario, source_path=resolve_source_path(path))
