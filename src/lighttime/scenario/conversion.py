"""Conversion of a contact plan from one file format to another."""

from dataclasses import replace
from pathlib import Path
from typing import Final

from lighttime.plan.document import describe_unknown_name, raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.model import Node
from lighttime.scenario.acquisition import mark_acquired
from lighttime.scenario.contact_checks import (
    check_not_empty,
    remove_invalid_contacts,
    resolve_node_labels,
)
from lighttime.scenario.contact_list import ContactList, list_table_contacts
from lighttime.scenario.formats.ccp import format_ccp
from lighttime.scenario.formats.csv_plan import format_csv
from lighttime.scenario.formats.hdtn import format_hdtn
from lighttime.scenario.formats.ion import format_ion
from lighttime.scenario.formats.options import NO_OPTIONS, PlanOptions
from lighttime.scenario.formats.reader import read_contacts
from lighttime.scenario.formats.times import format_timestamp
from lighttime.scenario.linear_delays import divide_linear_delays
from lighttime.scenario.loader import derive_nodes, load_scenario
from lighttime.scenario.time_reference import convert_to_transmit_times, match_reference_nodes

_LOSSY_FORMATTERS: Final = {"ion": format_ion, "hdtn": format_hdtn, "ccp": format_ccp}


def load_plan_file(path: Path, options: PlanOptions = NO_OPTIONS) -> tuple[ContactList, list[Node]]:
    """Return the validated contacts of a plan file, and the nodes that index them."""
    contacts = read_contacts(path, options)
    problems = check_not_empty(contacts)
    nodes = derive_nodes(contacts, problems)
    contacts = resolve_node_labels(contacts, nodes)
    if nodes:
        try:
            patterns = options.time_reference
            reference = match_reference_nodes(patterns, nodes) if patterns else None
        except InputError as error:
            raise InputError(*problems, f"{path}: --time-reference: {error}") from error
        contacts = convert_to_transmit_times(contacts, nodes, reference, may_move_epoch=True)
    contacts = divide_linear_delays(remove_invalid_contacts(contacts))
    raise_problems(problems + contacts.problems)
    return contacts, nodes


def load_planned_contacts(
    path: Path, options: PlanOptions = NO_OPTIONS
) -> tuple[ContactList, list[Node]]:
    """Like `load_plan_file`, but `path` may also be a scenario, which supplies node numbers."""
    if not path.is_dir() and path.suffix.lower() != ".toml":
        return load_plan_file(path, options)
    if options != NO_OPTIONS:
        raise InputError(f"{path}: a scenario takes the options of its plan files under [files]")
    scenario = load_scenario(path)
    plan = scenario.plan
    epoch = plan.start_unix_time if plan.has_epoch else None
    usable = mark_acquired(plan.contacts, plan.get_scheduled_plan().contacts)
    contacts = list_table_contacts(plan, usable)
    losses = ["all of the scenario except its planned contacts, which are in transmit times"]
    if plan.type_properties:
        losses.append("[link_types]: the rates exclude framing and coding, so use no `efficiency`")
    return replace(contacts, epoch=epoch, warnings=scenario.warnings, losses=losses), plan.nodes


def format_plan(
    contacts: ContactList, nodes: list[Node], format_name: str
) -> tuple[str, list[str]]:
    """Return the text of `contacts` in the format `format_name`, and what that format loses."""
    losses: list[str] = []
    if format_name == "csv":
        text = format_csv(contacts)
    elif format_name in _LOSSY_FORMATTERS:
        text, losses = _LOSSY_FORMATTERS[format_name](contacts, nodes)
        times = contacts.acquisition_time
        if times is not None and (count := (times > 0).sum()):
            losses.append(
                f"the acquisition times of {count} contacts; convert a scenario to subtract them"
            )
    else:
        raise InputError(describe_unknown_name("format", format_name, ["csv", *_LOSSY_FORMATTERS]))
    if contacts.epoch is not None and format_name != "ion":
        losses.append(f"dates: times are seconds since {format_timestamp(contacts.epoch)}")
    if contacts.has_linear_delays:
        losses.append(
            "linear delays, which become steps; set `linear_delays = true` with this file"
        )
    if contacts.last_receive_time is not None:
        losses.append(
            "the time reference: all times are transmit times, so use none with this file"
        )
    return text, contacts.losses + losses
