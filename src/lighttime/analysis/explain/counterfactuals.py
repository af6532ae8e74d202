"""The possible causes of a run's misses, and the trials that undo them."""

from collections.abc import Iterable, Iterator
from dataclasses import dataclass, replace
from functools import reduce
from itertools import groupby
from typing import Any, Final

from msgspec import structs

from lighttime.analysis.explain.failure import Diagnosis, Failure
from lighttime.plan.constants import NEVER
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import split_assignment
from lighttime.replay.samples import SampleModel
from lighttime.replay.worker import Trial, build_trial_model, list_trials
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.relaxations import Kind, Relaxation
from lighttime.scenario.run_config import RunConfig

STORAGE_FAILURES: Final = (
    Failure.RELAY_OVERFLOW,
    Failure.DESTINATION_FULL,
    Failure.SOURCE_FULL,
    Failure.STORAGE_LIMIT,
    Failure.DEADLOCK,
)
_RELAXATION_KINDS: Final[dict[Failure, Kind]] = {
    **dict.fromkeys(STORAGE_FAILURES, "storage"),
    Failure.OUTAGE: "outage",
    Failure.REDUCED_RATE: "rate",
    Failure.CHANGED_DELAY: "delay",
    Failure.SEGMENT_LOSS: "loss",
    Failure.NO_CAPACITY: "capacity",
    Failure.LINK_CHOICE: "link",
    Failure.NODE_DOWN: "crash",
    Failure.PLAN_UPDATE: "plan update",
    Failure.OUTDATED_PLAN: "outdated plan",
}


@dataclass(frozen=True)
class Undo:
    """A candidate cause: `diagnosis`, or its part that `links` and `start:end` select."""

    diagnosis: Diagnosis
    links: tuple[int, ...] = ()
    start: int = 0
    end: int = NEVER
    assignments: tuple[str, ...] = ()  # as for `--set`
    reset_key: str = ""  # a setting, or a table of settings, that returns to its default

    @property
    def location(self) -> tuple[Diagnosis, tuple[str, ...], str]:
        """Equal for the parts of one cause."""
        return self.diagnosis, self.assignments, self.reset_key


Undos = tuple[Undo, ...]


def group_locations(undos: Iterable[Undo]) -> list[Undos]:
    return [tuple(group) for _, group in groupby(undos, lambda undo: undo.location)]


def _reset_setting(section: Any, key: str) -> Any:
    name, _, rest = key.partition(".")
    value = _reset_setting(getattr(section, name), rest) if rest else getattr(type(section)(), name)
    return structs.replace(section, **{name: value})


def _undo_setting(settings: Settings, undo: Undo) -> Settings:
    if undo.reset_key:
        settings = _reset_setting(settings, undo.reset_key)
    return change_settings(settings, [Change("", undo.assignments)])


def _list_relaxations(scenario: Scenario, undo: Undo) -> Iterator[Relaxation]:
    """The settings of `undo` hold for the whole run, so no branch of `scenario` may set them."""
    keys = [split_assignment(text)[0] for text in undo.assignments]
    keys += filter(None, [undo.reset_key])
    assignments = (
        text for branch in scenario.list_branches() for text in branch.change.assignments
    )
    for index, text in enumerate(assignments):
        if any(text.startswith((f"{key}.", f"{key}=")) for key in keys):
            yield Relaxation("assignment", index)
    item = undo.diagnosis
    if kind := _RELAXATION_KINDS.get(item.failure):
        nodes = [item.node, item.peer] if item.failure == Failure.DEADLOCK else [item.node]
        yield from (Relaxation(kind, index, undo.start, undo.end) for index in undo.links or nodes)


def build_run_model(run_config: RunConfig) -> SampleModel:
    """Return the scenario of `run_config`, with its contacts and downtimes listed."""
    scenario = rebuild_scenario(replace(run_config, contact_inputs=None))
    settings = structs.replace(scenario.settings, nodes={})  # `plan.nodes` has their budgets
    return SampleModel(replace(scenario, settings=settings))


def build_undo_trial(model: SampleModel, undos: Iterable[Undo]) -> Trial:
    """`model` is from `build_run_model`. Candidates with the same effect give equal trials."""
    undos = list(undos)
    setting_undos = (undo for undo in undos if undo.assignments or undo.reset_key)
    settings = reduce(_undo_setting, setting_undos, model.scenario.settings)
    relaxations = sorted(
        {item for undo in undos for item in _list_relaxations(model.scenario, undo)}
    )
    change = Change("", relaxations=tuple(relaxations))
    return list_trials(settings, [model.own_sample], (change,), records_deliveries=True)[0]


def build_counterfactual(run_config: RunConfig, undos: Iterable[Undo]) -> Scenario:
    model = build_run_model(run_config)
    return build_trial_model(model, build_undo_trial(model, undos)).scenario
