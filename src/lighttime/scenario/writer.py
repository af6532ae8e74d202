"""Formatting a scenario as CCSDS files plus a `scenario.toml`, and writing them."""

import csv
import io
import json
from collections import Counter
from collections.abc import Mapping, Sequence
from contextlib import ExitStack
from functools import cache
from itertools import compress
from pathlib import Path
from typing import Any, Final

import msgspec
import numpy as np

from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.csv_text import escape_formula
from lighttime.plan.document import UNITS, get_field_schemas, raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import stage_output
from lighttime.plan.model import (
    UNSTATED,
    ContactTable,
    Endpoint,
    Flow,
    Plan,
    Policy,
    SubmissionList,
)
from lighttime.plan.overrides import WILDCARD
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import list_hop_names
from lighttime.plan.toml_file import format_toml
from lighttime.plan.units import format_duration
from lighttime.scenario import schema
from lighttime.scenario.backlog_table import tabulate_backlog
from lighttime.scenario.branches import get_past_scenario, shift_table
from lighttime.scenario.change_types import NewContact
from lighttime.scenario.contact_list import ContactList, list_table_contacts
from lighttime.scenario.faults import CHANGE_KEYS, build_fault, group_faults, list_affected_links
from lighttime.scenario.formats.csv_plan import format_csv
from lighttime.scenario.formats.times import format_decimal, format_timestamp, shift_times
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.later_start import restore_start
from lighttime.scenario.link_types import compute_channel_rate, restore_channel_rates
from lighttime.scenario.model import LinkFault, Scenario
from lighttime.scenario.nodes import format_endpoint_uri, format_ipn_uri
from lighttime.scenario.revisions import merge_revisions
from lighttime.scenario.run_config import PlanRevision
from lighttime.scenario.usable_time import restore_schedule

_SUBMISSION_TITLES: Final = (
    "time (s)", "source", "destination", "size (B)", "priority", "lifetime (s)", "flow",
    "deadline (s)", "name",
)  # fmt: skip


def _build_flow_table(plan: Plan, flow: Flow) -> schema.FlowTable:
    hop = f"{plan.nodes[flow.source.node].name} -> {plan.nodes[flow.destination.node].name}"
    has_default_lifetime = (flow.lifetime, flow.deadline) == (plan.end + SECOND, NEVER)
    has_report_to = flow.report_to != flow.source
    return schema.FlowTable(
        name=flow.name,
        description=f"{flow.name}: {hop}",
        source=format_endpoint_uri(plan.nodes, flow.source),
        destination=format_endpoint_uri(plan.nodes, flow.destination),
        size=flow.size,
        interval=flow.interval,
        start=flow.start,
        end=max(flow.start, min(flow.end, plan.end)),
        lifetime=None if has_default_lifetime else flow.lifetime,
        deadline=None if flow.deadline in (NEVER, flow.lifetime) else flow.deadline,
        priority=PRIORITY_NAMES[flow.priority],
        report_to=format_endpoint_uri(plan.nodes, flow.report_to) if has_report_to else None,
        green_size=flow.green_size,
        retry=flow.retry,
    )


def _build_policy_table(plan: Plan, policy: Policy) -> schema.PolicyTable:
    return schema.PolicyTable(
        node=format_endpoint_uri(plan.nodes, Endpoint(policy.node, 0)),
        source=format_endpoint_uri(plan.nodes, policy.source),
        destination=format_endpoint_uri(plan.nodes, policy.destination),
        link_types=[
            name for bit, name in enumerate(plan.link_types) if policy.link_mask >> bit & 1
        ],
    )


def _list_link_tables(
    plan: Plan, hop_names: list[str], fault: LinkFault, contacts: ContactTable
) -> list[schema.FaultTable]:
    """Return tables that name the links of `fault`. The loader needs a contact in each table."""
    affected_links = list_affected_links(fault, contacts)
    links = [link for link in fault.links if contacts.offsets[link] < contacts.offsets[link + 1]]
    groups = [[link] for link in affected_links]
    if groups and len(groups) < len(links):  # the other links can get added contacts
        groups = [links]
    return [
        schema.FaultTable(
            kind="outage" if fault.outage else "change",
            link=names[0] if len(names) == 1 else names,
            link_type=plan.link_types[types[0]] if len(types) == 1 else None,
            start=fault.start,
            end=None if fault.end == NEVER else fault.end,
            announced=fault.announced or None,
            rate=fault.rate and compute_channel_rate(plan, types[0], fault.rate),
            **{key: getattr(fault, key) for key in CHANGE_KEYS if key != "rate"},
        )
        for group in groups
        for names in [[*dict.fromkeys(hop_names[link] for link in group)]]
        for types in [np.unique(plan.link_type[group]).tolist()]
    ]


def _build_fault_tables(scenario: Scenario, start: int) -> list[schema.FaultTable]:
    """A fault keeps its own table, and thus its pattern, if that has the same effect as before."""
    plan, hop_names = scenario.plan, list_hop_names(scenario.plan)
    passes, contacts = (
        find_passes(plan.contacts),
        merge_revisions(plan, scenario.revisions).contacts,
    )

    def list_effects(faults: list[LinkFault]) -> set[tuple[int, int, int, int | None]]:
        return {
            (link, max(start, fault.start), fault.end, fault.rate)
            for fault in faults
            for link in fault.links
            if fault.end > start
        }

    def has_same_effect(table: schema.FaultTable, faults: list[LinkFault]) -> bool:
        try:
            effect = build_fault(table, plan, passes, contacts)
        except InputError:
            return False
        return isinstance(effect, list) and list_effects(effect) == list_effects(faults)

    link_faults = []
    for table, faults in group_faults(scenario.faults):
        if table and has_same_effect(table, faults):
            link_faults.append(table)
        else:
            for fault in faults:
                link_faults += _list_link_tables(plan, hop_names, fault, contacts)
    return link_faults + [
        schema.FaultTable(
            "crash", plan.nodes[crash.node].name, at=crash.time, duration=crash.downtime
        )
        for crash in scenario.crashes
        if crash.time < plan.end
    ]


@cache
def _list_fields(table_type: type[msgspec.Struct]) -> tuple[msgspec.structs.FieldInfo, ...]:
    return msgspec.structs.fields(table_type)


def _build_json_object(table: msgspec.Struct) -> dict[str, Any]:
    """Return `table` with CCSDS key names and times in seconds, less unused extensions."""
    entry = {}
    for field in _list_fields(type(table)):
        value = getattr(table, field.name)
        if value == field.default and field.name != "start":
            continue
        if get_field_schemas(type(table))[field.name].unit is UNITS["duration"]:
            value = value / SECOND if value % SECOND else value // SECOND
        entry[schema.CCSDS_KEYS[type(table)].get(field.name, field.name)] = value
    return entry


def _format_json(tables: Sequence[msgspec.Struct]) -> str:
    return json.dumps([_build_json_object(table) for table in tables], indent=2) + "\n"


def _format_submissions(plan: Plan, flows: list[Flow]) -> str:
    """Return the rows of the listed `flows`. A lifetime or deadline of -1 is unstated."""
    text = io.StringIO()
    writer = csv.writer(text, lineterminator="\n")
    writer.writerow(_SUBMISSION_TITLES)
    for flow in flows:
        ends = [format_endpoint_uri(plan.nodes, end) for end in (flow.source, flow.destination)]
        if not flow.count_submissions(plan.end):  # a row at the plan's end declares the flow
            declaration = SubmissionList(np.array([plan.end]), np.array([flow.size]))
            flow = msgspec.structs.replace(flow, end=NEVER, submissions=declaration)
        rows = np.arange(max(1, flow.count_submissions(plan.end)))
        for row, deadline in enumerate(flow.get_deadlines(rows).tolist()):
            time, lifetime = format_decimal(flow.get_time(row)), flow.get_lifetime(row)
            is_stated = (lifetime, deadline) != (plan.end + SECOND, NEVER)
            writer.writerow(
                [
                    *(time, *ends, flow.get_size(row), PRIORITY_NAMES[flow.priority]),
                    format_decimal(lifetime) if is_stated else -1,
                    escape_formula(flow.class_name),
                    format_decimal(deadline) if deadline < NEVER else -1,
                    escape_formula(flow.get_submission_name(row)),
                ]
            )
    return text.getvalue()


def is_written_flow(plan: Plan, flow: Flow) -> bool:
    """Return whether the files declare `flow`. A listed flow exists only through its rows."""
    return flow.submissions is None or flow.count_submissions(plan.end) > 0


def _select_written_settings(scenario: Scenario, written_flows: list[Flow]) -> Settings:
    """Return `scenario.settings` for the names of the flows and hops that the files declare."""
    plan, settings = scenario.plan, scenario.settings
    class_sizes = Counter(flow.class_name for flow in written_flows if not flow.is_backlog)
    flow_names = {name for flow in written_flows for name in (flow.class_name, flow.name)}
    flows = {
        key: entry for key, entry in settings.flows.items() if WILDCARD in key or key in flow_names
    }
    for flow in written_flows:  # the only flow of a class has the name of the class
        if not flow.is_backlog and class_sizes[flow.class_name] == 1 and flow.name in flows:
            flows[flow.class_name] = flows.pop(flow.name)
    contact_counts = np.diff(merge_revisions(plan, scenario.revisions).contacts.offsets)
    hop_names = set(compress(list_hop_names(plan), contact_counts))
    hops = {
        key: entry for key, entry in settings.hops.items() if WILDCARD in key or key in hop_names
    }
    return msgspec.structs.replace(settings, flows=flows, hops=hops)


def _format_contacts(plan: Plan, contacts: ContactList) -> str:
    return format_csv(restore_channel_rates(contacts, plan.type_properties))


def _format_new_contacts(scenario: Scenario, rows: tuple[NewContact, ...]) -> str:
    plan = scenario.plan
    arrays = map(np.array, zip(*rows, strict=True))
    columns: dict[str, Any] = dict(zip(NewContact._fields, arrays, strict=True))
    if (columns["acquisition_time"] == UNSTATED).all():
        del columns["acquisition_time"]
    names, lines = [node.name for node in plan.nodes], np.zeros_like(columns["start"])
    contacts = ContactList(names, plan.link_types, line=lines, **columns)
    return _format_contacts(plan, shift_times(contacts, scenario.start))


def _build_request_files(scenario: Scenario) -> schema.RequestFilesTable:
    options = scenario.plan_options
    columns = [f"{name}={title}" for name, title in options.columns]
    layout = columns, options.two_way, options.reverse_rate
    others = scenario.first_day, options.format, scenario.plan_extension
    return schema.RequestFilesTable(options.rate, options.delay, *layout, *others)


def _format_branches(scenario: Scenario) -> tuple[list[schema.BranchTable], dict[str, str]]:
    """Return a table for each branch of `scenario`, and the text of the files that they name."""
    start, tables, files = scenario.start, [], {}
    for number, branch in enumerate(scenario.list_branches(), 1):
        change, steps = branch.change, list[schema.ChangeTable]()
        for step_number, step in enumerate(change.list_steps(), 1):
            name = None
            if step.new_contacts:
                prefix = "" if branch is scenario.branch else f"change{number}_"
                name = (
                    prefix + f"step{step_number}_" * bool(steps) + schema.ADDED_CONTACTS_FILE_NAME
                )
                files[name] = _format_new_contacts(scenario, step.new_contacts)
            cancel = [shift_table(item, start) for item in step.cancellations]
            faults = [shift_table(item, start) for item in step.faults]
            steps.append(schema.ChangeTable(add_contacts=name, cancel=cancel, faults=faults))
        table = schema.BranchTable(
            at=branch.time + start,
            past_seed=None if branch.keeps_seed else branch.past_seed,
            add_contacts=steps[0].add_contacts,
            settings=list(change.assignments),
            cancel=steps[0].cancel,
            faults=steps[0].faults,
            products=list(change.products),
            steps=steps[1:],
        )
        tables.append(table)
    if tables:  # these keys would apply to the files of the later tables
        nodes = scenario.plan.nodes
        tables[-1].request_time_reference = [nodes[node].name for node in scenario.time_reference]
        tables[-1].request_files = _build_request_files(scenario)
    return tables, files


def format_scenario(
    scenario: Scenario, header: str = "", *, keeps_streams: bool = False
) -> dict[str, str]:
    """Return the text of each file of `scenario`, by file name.

    With `keeps_streams`, they also declare the listed flows without rows, so that no index moves.
    """
    change_tables, branch_files = _format_branches(scenario)
    branch_table = change_tables.pop() if scenario.branch else None
    names = schema.CCSDS_FILES
    if candidates := scenario.candidate_contacts:
        names = msgspec.structs.replace(names, candidate_passes=schema.CANDIDATES_FILE_NAME)
        branch_files[schema.CANDIDATES_FILE_NAME] = _format_new_contacts(scenario, candidates)
    scenario = get_past_scenario(scenario, 0)
    start, cut_plan = scenario.start, scenario.plan
    scenario = restore_schedule(restore_start(scenario))
    plan = scenario.plan
    nodes = [
        schema.NodeTable(
            node.name,
            format_ipn_uri(node.number),
            node.storage_bytes,
            node.name,
            node.transit,
            node.antennas,
            node.receivers_per_antenna,
            node.site,
        )
        for node in plan.nodes
    ]
    periodic_flows = [flow for flow in plan.flows if not flow.submissions]
    texts = {
        "nodes": _format_json(nodes),
        "traffic": _format_json([_build_flow_table(plan, flow) for flow in periodic_flows]),
        "policy": _format_json([_build_policy_table(plan, policy) for policy in plan.policies]),
    }
    files = {getattr(names, key): text for key, text in texts.items()}
    flows = [flow for flow in plan.flows if keeps_streams or is_written_flow(plan, flow)]
    if not all(is_written_flow(plan, flow) for flow in flows):
        names = msgspec.structs.replace(names, keep_empty_flows=True)
    if listed_flows := [flow for flow in flows if flow.submissions and not flow.is_backlog]:
        names = msgspec.structs.replace(names, submissions=schema.SUBMISSIONS_FILE_NAME)
        files[schema.SUBMISSIONS_FILE_NAME] = _format_submissions(plan, listed_flows)
    if backlog_flows := [flow for flow in flows if flow.is_backlog]:
        names = msgspec.structs.replace(names, backlog=schema.BACKLOG_FILE_NAME)
        files[schema.BACKLOG_FILE_NAME] = tabulate_backlog(cut_plan, backlog_flows).write_csv()
    original, *revisions = scenario.revisions or [PlanRevision(0, None, plan.contacts)]
    tables, updates = {names.planned_contacts: original.contacts}, []
    for number, revision in enumerate(revisions, 1):
        tables[name := f"plan_update{number}.csv"] = revision.contacts
        node_names = [plan.nodes[node].name for node in revision.nodes or ()]
        updates.append(schema.PlanUpdateTable(revision.time, name, [*node_names] or None))
    comments = {}
    if scenario.actual and names.actual_contacts:
        tables[names.actual_contacts] = scenario.actual
        has_idle_link = not np.diff(scenario.actual.offsets).all()
        if has_idle_link or (plan.contacts.start >= scenario.actual.end.max(initial=0)).any():
            names = msgspec.structs.replace(names, actual_coverage="complete")
        comments["error_model"] = (
            "The probabilities of silent damage per pass that produced actual_contacts.csv. "
            "The tuner draws fresh samples from them."
        )
    else:
        names = msgspec.structs.replace(names, actual_contacts=None)
    for name, item in tables.items():
        files[name] = _format_contacts(plan, list_table_contacts(plan, item))
    links = merge_revisions(plan, scenario.revisions).contacts.link
    type_names = {plan.link_types[index] for index in np.unique(plan.link_type[links])}
    table = schema.ScenarioTable(
        format_version=1,
        name=scenario.name,
        seed=scenario.seed,
        epoch=format_timestamp(plan.start_unix_time) if plan.has_epoch else None,
        start=format_duration(start) if start else None,
        end=format_duration(plan.end),
        linear_delays=plan.has_linear_delays,
        files=names,
        link_types={key: item for key, item in plan.type_properties.items() if key in type_names},
        error_model=scenario.error_model,
        settings=_select_written_settings(scenario, flows),
        faults=_build_fault_tables(scenario, start),
        plan_updates=updates,
        changes=change_tables,
        branch=branch_table,
    )
    files |= branch_files
    return files | {schema.SCENARIO_FILE_NAME: format_toml(table, comments, header, defaults=False)}


def write_files(directory: Path, files: Mapping[str, str], *, overwrite: bool = False) -> None:
    """Write `files` by name. Unless `overwrite`, write none if one exists with other content."""
    contents = {directory / name: text.encode() for name, text in files.items()}
    try:
        raise_problems(
            [
                f"{path}: the file exists; choose another path, or pass --force to replace it"
                for path, content in contents.items()
                if not overwrite and path.exists() and path.read_bytes() != content
            ]
        )
        # No file is replaced until all are written, so a full disk leaves the old set whole.
        with ExitStack() as replacements:
            for path, content in contents.items():
                path.parent.mkdir(parents=True, exist_ok=True)
                replacements.enter_context(stage_output(path, content))
    except OSError as error:
        location = next(iter(contents)) if len(contents) == 1 else directory
        raise InputError(f"{location}: {error.strerror}") from error
