"""Remedies for the settings that a scenario's changes assign, which override the first settings."""

from collections.abc import Iterable, Iterator
from typing import Final

from msgspec import structs

from lighttime.analysis.formatting import join_names
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings, split_assignment
from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import TrialRunner
from lighttime.replay.samples import Sample
from lighttime.scenario.branches import list_immutable_keys
from lighttime.scenario.change_types import Change, SettingEdit
from lighttime.scenario.changed_files import describe_change_entry
from lighttime.scenario.changes import change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.unavailable_time import get_present
from lighttime.tuner.search.combinations import Experiment
from lighttime.tuner.search.keys import FixedKeys, flatten_settings
from lighttime.tuner.search.proposals import HopClasses, list_corrections, list_delivery_changes

LATER_SETTINGS_GROUP: Final = "later-settings"
_HOP_TABLES: Final = {"hops", "ltp", "timers"}  # their fields of one name override each other


def _list_omissions(scenario: Scenario) -> list[SettingEdit]:
    """Return an edit that omits each key of each change."""
    edits = (
        SettingEdit(branch.time, split_assignment(text)[0])
        for branch in scenario.list_branches()
        for text in branch.change.assignments
    )
    return [*dict.fromkeys(edits)]


def _is_same_setting(first_key: str, second_key: str) -> bool:
    first, second = first_key.split("."), second_key.split(".")
    return first == second or (first[-1] == second[-1] and {first[0], second[0]} <= _HOP_TABLES)


def _describe_edits(scenario: Scenario, edits: Iterable[SettingEdit]) -> tuple[str, ...]:
    return tuple(
        f"{f'set {key}={value} in' if value else f'remove {key} from'} "
        + describe_change_entry(scenario, time)
        for time, key, value in edits
    )


def _create_change(scenario: Scenario, edits: Iterable[SettingEdit], group: str) -> Change:
    edits = [*{edit[:2]: edit for edit in edits}.values()]
    details = _describe_edits(scenario, edits)
    return Change(join_names(details), group=group, details=details, setting_edits=tuple(edits))


def list_later_settings(scenario: Scenario) -> list[str]:
    """Name each key that a change of `scenario` assigns, with that change."""
    return [
        f"{key} from {describe_change_entry(scenario, time)} on"
        for time, key, _ in _list_omissions(scenario)
    ]


def describe_overrides(scenario: Scenario) -> list[str]:
    """Return a sentence that names the settings of the changes of `scenario`, if any."""
    texts = list_later_settings(scenario)
    return [f"No settings file changes {join_names(texts)}."] * bool(texts)


def remove_overrides(scenario: Scenario, change: Change) -> Change:
    """Return `change` with the edits that make its assignments hold to the end of `scenario`."""
    keys = [split_assignment(text)[0] for text in change.assignments]
    edits = tuple(
        edit
        for edit in _list_omissions(scenario)
        if any(_is_same_setting(edit.key, key) for key in keys)
    )
    if not edits:
        return change
    details = _describe_edits(scenario, edits)
    description = f"{change.description}, and {join_names(details)}"
    return structs.replace(change, description=description, details=details, setting_edits=edits)


def delay_to_present(scenario: Scenario, settings: Settings, change: Change) -> list[Change]:
    """Return `change` of `settings` as edits of the branch, if running nodes can adopt it."""
    changed, present = change_settings(settings, [change]), get_present(scenario)
    old_values, new_values = dict(flatten_settings(settings)), dict(flatten_settings(changed))
    values = {
        key: new_values.get(key)
        for key in old_values | new_values
        if old_values.get(key) != new_values.get(key)
    }
    if list_immutable_keys(settings, changed) or None in values.values():  # a change only assigns
        return []
    edits = [
        item for item in remove_overrides(scenario, change).setting_edits if item[0] == present
    ]
    edits += (SettingEdit(present, key, value or "") for key, value in values.items())
    return [_create_change(scenario, edits, change.group)]


def list_setting_edits(
    scenario: Scenario, plan: Plan, settings: Settings, outcomes: list[Outcome]
) -> Iterator[Change]:
    """Yield changes that omit a key from the changes of `scenario`, or give it another value.

    `plan` has the values from which to derive timers, and `outcomes` are those of `settings`.
    """
    present = get_present(scenario)
    if not (omissions := [edit for edit in _list_omissions(scenario) if edit.time >= present]):
        return
    for key in dict.fromkeys(edit.key for edit in omissions):
        yield _create_change(scenario, (edit for edit in omissions if edit.key == key), key)
    for branch in scenario.list_branches():
        settings = load_settings(assignments=branch.change.assignments, base=settings)
    hops = HopClasses(plan, settings)
    proposals = [*list_corrections(hops, settings, settings)]
    if not all(outcome.is_on_time for outcome in outcomes):
        proposals += list_delivery_changes(hops, settings, outcomes)
    for proposal in proposals:
        edits = [
            edit
            for key, value in map(split_assignment, proposal.assignments)
            for omission in omissions
            if _is_same_setting(omission.key, key)
            for edit in (omission, SettingEdit(omission.time, key, value))
        ]
        if edits:
            yield _create_change(scenario, edits, edits[0].key)


def find_setting_edits(
    runner: TrialRunner, settings: Settings, failures: dict[Sample, Outcome], fixed_keys: FixedKeys
) -> Change | None:
    """Return the fewest edits of the scenario's changes that miss least in `failures`."""
    scenario, plan = runner.model.scenario, runner.model.derivation_plan
    changes = [
        change
        for change in list_setting_edits(scenario, plan, settings, [*failures.values()])
        if not any(fixed_keys.is_fixed(edit.key) for edit in change.setting_edits)
    ]
    experiment = Experiment(runner, "Looking for remedies", settings, [*failures])
    experiment.seeks_delivery = True
    if not (changes and (best := experiment.find_best_combination(changes))):
        return None
    edits = (edit for change in best for edit in change.setting_edits)
    return _create_change(scenario, edits, LATER_SETTINGS_GROUP)
