"""Reads the keys of a change: an option of `lighttime whatif`, or the `[branch]` of a scenario."""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import replace
from functools import cache, partial
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import structs

from lighttime.plan.document import (
    Document,
    KeyPath,
    StructT,
    describe_unknown_name,
    raise_problems,
)
from lighttime.plan.errors import InputError
from lighttime.plan.model import UNSTATED, Plan
from lighttime.plan.settings_file import (
    apply_settings_table,
    describe_unused_patterns,
    load_settings,
)
from lighttime.plan.units import format_count, format_duration
from lighttime.scenario.branches import (
    TIME_FIELDS,
    branch_scenario,
    check_new_contact,
    describe_immutable_key,
    get_base_scenario,
    list_immutable_keys,
    resolve_cancellation,
    resolve_fault,
    shift_table,
)
from lighttime.scenario.change_types import Change, NewContact
from lighttime.scenario.contact_checks import check_not_empty
from lighttime.scenario.contact_list import DEFAULT_LINK_TYPE, ContactList
from lighttime.scenario.contact_times import ContactAligner, replace_dates
from lighttime.scenario.formats.reader import read_contacts
from lighttime.scenario.formats.times import describe_plan_time, shift_times
from lighttime.scenario.link_types import apply_link_types
from lighttime.scenario.model import Scenario
from lighttime.scenario.pass_losses import list_loss_warnings
from lighttime.scenario.products import check_product_rule, count_matches, is_applicable_rule
from lighttime.scenario.schema import CancellationTable, ChangeTable, FaultTable, ProductTable


def get_file_epoch(scenario: Scenario) -> int | None:
    """Return the Unix time from which the times in the scenario's files count."""
    return scenario.plan.start_unix_time - scenario.start if scenario.plan.has_epoch else None


def _choose_link_type(plan: Plan, source: int, destination: int, name: str) -> int:
    """Return the index of the type `name`. A row without one takes the only type possible."""
    if name in plan.link_types:
        return plan.link_types.index(name)
    if name != DEFAULT_LINK_TYPE:
        raise InputError(describe_unknown_name("link type", name, plan.link_types))
    types = plan.link_type[plan.find_links(source, destination)].tolist()
    types = types or range(len(plan.link_types))
    if len(types) > 1:
        names = ", ".join(plan.link_types[index] for index in types)
        raise InputError(f"{plan.format_hop(source, destination)} needs a link type: {names}")
    return int(types[0])


def resolve_link_types(contacts: ContactList, plan: Plan) -> ContactList:
    """Index `contacts` by the link types of `plan`, or raise `InputError` with all problems."""
    problems, indexes = [*contacts.problems], []
    choose_type = cache(partial(_choose_link_type, plan))
    columns = contacts.source.tolist(), contacts.destination.tolist(), contacts.link_type.tolist()
    for row, (source, destination, link_type) in enumerate(zip(*columns, strict=True)):
        try:
            indexes.append(choose_type(source, destination, contacts.link_types[link_type]))
        except InputError as error:
            problems.append(f"{contacts.locate_row(row)}: {error}")
    raise_problems(problems)
    return replace(contacts, link_types=plan.link_types, link_type=np.array(indexes, np.int64))


def _read_plan_file(path: Path, scenario: Scenario) -> ContactList:
    """A file with the plan's extension has the plan's `format`, unless that finds no contact."""
    options = scenario.plan_options
    if options.format and path.suffix.lower() == scenario.plan_extension:
        with suppress(InputError):
            if len((contacts := read_contacts(path, options)).start):
                return contacts
    return read_contacts(path, options._replace(format=None))


def read_contact_list(path: Path, scenario: Scenario) -> ContactList:
    """Read a plan file as the scenario reads its own, in plan times and on its node indexes.

    The result has the file's problems and warnings.
    """
    nodes, reference = scenario.plan.nodes, None
    if scenario.time_reference:
        reference = np.isin(np.arange(len(nodes)), scenario.time_reference)
    aligner = ContactAligner(get_file_epoch(scenario), scenario.first_day, reference)
    contacts = _read_plan_file(path, scenario)
    raise_problems(check_not_empty(contacts))
    return shift_times(aligner.align_contacts(contacts, nodes), -scenario.start)


def list_new_contacts(contacts: ContactList, plan: Plan) -> list[NewContact]:
    """Convert each row of a result of `read_contact_list`, or raise `InputError`."""
    if contacts.has_linear_delays and not plan.has_linear_delays:
        raise InputError(
            f"{contacts.path}:1: a delay changes over a contact, but none of the scenario's does; "
            "set `linear_delays = true` in scenario.toml"
        )
    contacts = apply_link_types(resolve_link_types(contacts, plan), plan.type_properties)
    times = contacts.acquisition_time
    times = np.full_like(contacts.start, UNSTATED) if times is None else times
    columns = contacts.source, contacts.destination, contacts.link_type, contacts.start
    columns += contacts.end.clip(max=plan.end), contacts.rate, contacts.delay, contacts.loss, times  # type: ignore[assignment]
    return list(map(NewContact, *(column.tolist() for column in columns)))


def _describe_added_contacts(base: Plan, changed: Plan, contacts: list[NewContact]) -> list[str]:
    """Return warnings of `contacts`. `changed` has them if a node of `base` has `antennas`."""
    hops = dict.fromkeys((item.source, item.destination) for item in contacts)
    warnings = [
        f"only one direction of {base.format_hop(*hop)} is listed; the other one is not added"
        for hop in hops
        if hop[::-1] not in hops
    ]
    blocked_times = [
        (plan.schedule.blocked.end - plan.schedule.blocked.start).sum() if plan.schedule else 0
        for plan in (base, changed)
    ]
    if blocked_times[1] > blocked_times[0]:
        warnings += list_loss_warnings(changed)
    return warnings


class ChangeReader:
    """Converts tables of `document` to changes from `time` on, and reports their problems."""

    def __init__(self, document: Document, directory: Path, scenario: Scenario, time: int) -> None:
        self._document = document
        self._directory = directory
        self._scenario = scenario
        self._base = get_base_scenario(scenario)
        self._time = time
        self.warnings: list[str] = []

    @contextmanager
    def _report_errors(self, key_path: KeyPath) -> Iterator[None]:
        try:
            yield
        except InputError as error:
            for problem in error.problems:
                self._document.report_problem(key_path, problem)

    def _read_tables(
        self, items: list[Any], struct_type: type[StructT], key_path: KeyPath
    ) -> Iterator[tuple[StructT, KeyPath]]:
        """Yield the valid tables of `items`, in plan times, with their key paths."""
        document, start = self._document, self._scenario.start
        for index, item in enumerate(items):
            item_path, problem_count = (*key_path, index), len(document.problems)
            if isinstance(item, dict):
                item = dict(item)
                if not replace_dates(document, item_path, item, get_file_epoch(self._scenario)):
                    continue
            table = document.convert_struct(item, struct_type, item_path)
            if table is None or len(document.problems) > problem_count:
                continue
            table = shift_table(table, -start)
            if any((getattr(table, name, None) or 0) < 0 for name in TIME_FIELDS):
                message = f"this changes the past: the scenario starts at {format_duration(start)}"
                document.report_problem(item_path, message)
            else:
                yield table, item_path

    def _read_new_contacts(self, name: str | None, key_path: KeyPath) -> list[NewContact]:
        if name is None:
            return []
        plan, valid_rows = self._scenario.plan, []
        with self._report_errors(key_path):
            contacts = read_contact_list(self._directory / name.replace("\\", "/"), self._scenario)
            self.warnings += contacts.warnings
            for row, contact in enumerate(list_new_contacts(contacts, plan)):
                try:
                    check_new_contact(plan, contact, self._time)
                    valid_rows.append(contact)
                except InputError as error:
                    self._document.report_problem(key_path, f"{contacts.locate_row(row)}: {error}")
        return valid_rows

    def _read_assignments(self, value: object, key_path: KeyPath) -> list[str]:
        """Return a table of settings, or a list of "KEY=VALUE", as such a list."""
        settings, plan = self._scenario.settings, self._base.plan
        problem_count = len(self._document.problems)
        if isinstance(value, list):
            located = [(str(item), key_path) for item in value]
        else:
            apply_settings_table(settings, self._document, value, plan, key_path)
            located = [*_list_assignments(value, key_path, len(key_path))]
        if len(self._document.problems) > problem_count:
            return []
        for assignment, item_path in located:
            with self._report_errors(item_path):
                changed = load_settings(assignments=[assignment], base=settings, plan=plan)
                keys = list_immutable_keys(settings, changed) if self._time else []
                raise_problems([*map(describe_immutable_key, keys)])
        return [assignment for assignment, _ in located]

    def _check_dropped_products(self, rule: ProductTable, key_path: KeyPath) -> None:
        """Report the products of `rule` that the scenario's scripted changes have removed."""
        plan, time = self._base.plan, self._time
        if not self._base.scripted_changes:
            return
        stated_count, kept_count = (
            count_matches(rule, flows, time)[1]
            for flows in (self._base.scripted_changes[0].flows, plan.flows)
        )
        if (count := stated_count - kept_count) <= 0:
            return
        text = (
            f"an earlier entry of [[changes]] drops {format_count(count, 'product')} of "
            f"{rule.name or rule.flow!r} created from {describe_plan_time(plan, time)} on, which "
            "no later change can restore; edit that entry instead"
        )
        if not is_applicable_rule(rule, plan, time):
            raise InputError(text)
        if rule.priority:
            self.warnings.append(f"{self._document.locate(key_path)}: {text}")

    def _read_products(self, items: list[Any], key_path: KeyPath) -> list[ProductTable]:
        plan, rules = self._base.plan, []
        for rule, item_path in self._read_tables(items, ProductTable, key_path):
            with self._report_errors(item_path):
                self._check_dropped_products(rule, item_path)
                check_product_rule(rule, plan, self._time)
                rules.append(rule)
                if rule.drop and (count := count_matches(rule, plan.flows, self._time)[0]):
                    self.warnings.append(
                        f"{self._document.locate(item_path)}: the rule skips "
                        f"{format_count(count, 'product')} of {rule.name or rule.flow!r} created "
                        f"before {describe_plan_time(plan, self._time)}; an accepted product "
                        "cannot be dropped, but can get a lower priority"
                    )
        return rules

    def report_unused_patterns(self, change: Change, key_path: KeyPath) -> None:
        """Report the settings of a valid `change` that would silently change nothing."""
        settings, plan = self._scenario.settings, self._scenario.plan
        known_warnings = describe_unused_patterns(settings, plan)
        changed = load_settings(assignments=change.assignments, base=settings)
        for text in describe_unused_patterns(changed, plan):
            if text not in known_warnings:
                self._document.report_problem((*key_path, "settings"), text)

    def read_change(self, table: ChangeTable, key_path: KeyPath, description: str) -> Change:
        """Return the valid parts of `table`."""
        cancellations, faults = [], []
        for item, path in self._read_tables(table.cancel, CancellationTable, (*key_path, "cancel")):
            with self._report_errors(path):
                resolve_cancellation(self._scenario, self._base, item, self._time)
                cancellations.append(item)
        new_contacts = self._read_new_contacts(table.add_contacts, (*key_path, "add_contacts"))
        change = Change(
            description,
            time=self._time,
            cancellations=tuple(cancellations),
            new_contacts=tuple(new_contacts),
        )
        changed = self._scenario
        if table.faults or (new_contacts and any(node.antennas for node in changed.plan.nodes)):
            changed = branch_scenario(self._scenario, change)
        for text in _describe_added_contacts(self._scenario.plan, changed.plan, new_contacts):
            self.warnings.append(f"{self._document.locate((*key_path, 'add_contacts'))}: {text}")
        for fault, path in self._read_tables(table.faults, FaultTable, (*key_path, "faults")):
            with self._report_errors(path):
                resolve_fault(changed, fault, self._time)
                faults.append(fault)
        settings = {} if table.settings is None else table.settings
        return structs.replace(
            change,
            faults=tuple(faults),
            products=tuple(self._read_products(table.products, (*key_path, "products"))),
            assignments=tuple(self._read_assignments(settings, (*key_path, "settings"))),
        )


def _list_assignments(
    value: object, key_path: KeyPath, depth: int
) -> Iterator[tuple[str, KeyPath]]:
    """Yield each value below `key_path` as "KEY=VALUE", without the first `depth` key parts."""
    if isinstance(value, dict):
        for name, item in value.items():
            yield from _list_assignments(item, (*key_path, name), depth)
    else:
        text = str(value).lower() if isinstance(value, bool) else value
        yield f"{'.'.join(map(str, key_path[depth:]))}={text}", key_path


def apply_option(scenario: Scenario, change: Change, past_seed: int | None = None) -> Scenario:
    """Return `branch_scenario`, with the assignments of a change at plan time 0 as its settings."""
    changed = branch_scenario(scenario, change, past_seed)
    if change.time:
        return changed
    settings = load_settings(assignments=change.assignments, base=scenario.settings)
    return replace(changed, settings=settings)
