"""Samples: the scenario with other losses and outages."""

from dataclasses import dataclass, field, replace

import msgspec
import numpy as np
import xxhash

from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.damage import sample_actual_contacts
from lighttime.scenario.intervals import (
    clip_to_windows,
    overlay_contacts,
    remove_windows,
    select_rows,
)
from lighttime.scenario.model import MAX_SEED, ErrorModel, Scenario
from lighttime.tuner.search.targets import Target

Outages = tuple[IntArray, IntArray, IntArray]  # `offsets`, `start` and `end` of `remove_windows`


class Sample(msgspec.Struct, frozen=True):
    seed: int
    is_recorded: bool = False  # the contacts are those of `lighttime run --seed`
    run_index: int | None = None  # repeat this measured run's outages instead of drawing any
    stress: Change | None = None  # a single loss, or more traffic


def _has_outages(model: ErrorModel) -> bool:
    return bool(model.lost or model.late or model.cut_short or model.interrupted)


@dataclass(frozen=True)
class SampleModel:
    """A scenario, and what runs measured. Every sample has the scripted faults and crashes."""

    scenario: Scenario
    contacts: ContactTable | None = None  # the planned rows, with measured delays, rates and losses
    # For some classes of links: their indexes, and what replaces the scenario's error model.
    error_models: list[tuple[list[int], ErrorModel]] = field(default_factory=list)
    measured_outages: list[Outages] = field(default_factory=list)
    target: Target = "lighttime"  # the software whose link timing the trials have
    # Like `contacts`, from the start of the scenario itself. Samples have its faults instead.
    pilot_contacts: ContactTable | None = None

    @property
    def derivation_plan(self) -> Plan:
        """The plan from which candidate timers and limits are derived."""
        plan = self.corrected_plan
        return replace(plan, contacts=self.pilot_contacts or plan.contacts)

    @property
    def corrected_plan(self) -> Plan:
        return replace(self.scenario.plan, contacts=self.contacts or self.scenario.plan.contacts)

    def has_random_outages(self) -> bool:
        return _has_outages(self.scenario.error_model) or bool(self.error_models)

    def is_random(self) -> bool:
        """Return whether samples with different seeds can differ."""
        tables = self.scenario.plan.contacts, self.scenario.actual, self.contacts
        return (
            self.has_random_outages()
            or bool(self.scenario.error_model.crashes)
            or any(table.loss.any() for table in tables if table)
            or any(fault.loss for fault in self.scenario.faults)
        )

    @property
    def own_sample(self) -> Sample:
        """The scenario itself, as `lighttime run` replays it."""
        return Sample(self.scenario.seed, is_recorded=True)

    def apply_change(self, change: Change) -> "SampleModel":
        scenario = change_scenario(self.scenario, change)
        corrected = Scenario("", replace(self.corrected_plan, schedule=None))
        contacts = self.contacts and change_scenario(corrected, change).plan.contacts
        if contacts and scenario.plan.schedule:  # added passes can reallocate antennas
            usable = scenario.plan.contacts
            contacts = overlay_contacts(usable, contacts)
            contacts, _ = clip_to_windows(contacts, usable.offsets, usable.start, usable.end)
        return replace(self, scenario=scenario, contacts=contacts)

    def build_scenario(self, sample: Sample) -> Scenario:
        scenario = replace(self.scenario, actual=self._sample_contacts(sample), seed=sample.seed)
        return change_scenario(scenario, sample.stress) if sample.stress else scenario

    def draw_samples(self, seed: int, purpose: str, count: int) -> list[Sample]:
        """Return `count` samples, or the only one. Each `purpose` has its own sequence."""
        if not self.is_random():
            return [Sample(self.scenario.seed, is_recorded=self.contacts is None)]
        keys = (f"{seed} {purpose} {index}".encode() for index in range(count))
        return [Sample(xxhash.xxh3_64_intdigest(key) & MAX_SEED) for key in keys]

    def list_observed_samples(self) -> list[Sample]:
        """Return the outages that did happen, and that drawn samples lack."""
        samples = [self.own_sample] if self.scenario.actual and self.has_random_outages() else []
        run_indexes = range(len(self.measured_outages))
        return samples + [Sample(self.scenario.seed, run_index=index) for index in run_indexes]

    def _sample_contacts(self, sample: Sample) -> ContactTable | None:
        scenario, plan = self.scenario, self.corrected_plan
        if sample.run_index is not None:
            return remove_windows(plan.contacts, *self.measured_outages[sample.run_index])
        if sample.is_recorded or (scenario.actual and not self.has_random_outages()):
            return scenario.actual
        table = sample_actual_contacts(plan, scenario.error_model, sample.seed)
        for links, error_model in self.error_models:
            damaged = sample_actual_contacts(plan, error_model, sample.seed)
            table = overlay_contacts(
                select_rows(table, np.flatnonzero(~np.isin(table.link, links))),
                select_rows(damaged, np.flatnonzero(np.isin(damaged.link, links))),
            )
        return table
