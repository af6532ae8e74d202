"""Samples: the scenario with other losses and outages."""

from collections.abc import Sequence
from dataclasses import dataclass, field, replace
from functools import reduce
from typing import Final

import msgspec
import numpy as np
import xxhash

from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.settings_file import list_hop_names
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.conditions import LinkModel
from lighttime.scenario.damage import (
    apply_fault,
    bound_rates,
    sample_actual_contacts,
)
from lighttime.scenario.intervals import (
    clip_to_windows,
    overlay_contacts,
    remove_windows,
)
from lighttime.scenario.model import MAX_SEED, Scenario
from lighttime.scenario.resolve import TableBuilder, build_run_config
from lighttime.scenario.run_config import RunConfig

Outages = tuple[IntArray, IntArray, IntArray]  # `offsets`, `start` and `end` of `remove_windows`
_MEASURED_COLUMNS: Final = ("delay", "rate", "loss")


class Sample(msgspec.Struct, frozen=True):
    seed: int
    is_recorded: bool = False  # the contacts are those of `lighttime run --seed`
    run_index: int | None = None  # repeat this measured run's outages instead of drawing any
    stress: Change | None = None  # a single loss, or more traffic
    is_corrected: bool = False  # a recorded sample has the measured values too, as all others do


def list_link_names(plan: Plan) -> list[str]:
    pairs = zip(list_hop_names(plan), plan.link_type.tolist(), strict=True)
    return [f"{hop} ({plan.link_types[link_type]})" for hop, link_type in pairs]


def _apply_corrections(
    table: ContactTable, planned: ContactTable, corrected: ContactTable
) -> ContactTable:
    """Return the planned time of `table`, with each value of `corrected` that is not as planned."""
    corrected, planned_rows = clip_to_windows(
        corrected, planned.offsets, planned.start, planned.end
    )
    table, rows = clip_to_windows(table, corrected.offsets, corrected.start, corrected.end)
    for name in _MEASURED_COLUMNS:
        values = getattr(corrected, name)[rows]
        is_corrected = values != getattr(planned, name)[planned_rows[rows]]
        getattr(table, name)[is_corrected] = values[is_corrected]
    return table


@dataclass(frozen=True)
class SampleModel:
    """A scenario, and what runs measured. Every sample has the scripted faults and crashes."""

    scenario: Scenario
    contacts: ContactTable | None = None  # the planned rows, with measured delays, rates and losses
    link_models: list[LinkModel] = field(default_factory=list)  # follow the scenario's rules
    measured_outages: list[Outages] = field(default_factory=list)  # per run
    # Like `contacts`, from the start of the scenario itself. Samples have its faults instead.
    pilot_contacts: ContactTable | None = None
    # Per run: the planned time in which its rate differed from that in `contacts`.
    measured_rates: list[ContactTable] = field(default_factory=list)

    @property
    def derivation_plan(self) -> Plan:
        """The plan from which candidate timers and limits are derived."""
        plan = self.corrected_plan
        return replace(plan, contacts=self.pilot_contacts or plan.contacts)

    @property
    def corrected_plan(self) -> Plan:
        return replace(self.scenario.plan, contacts=self.contacts or self.scenario.plan.contacts)

    def build_best_plan(self) -> Plan:
        """Return the plan without outages, with the best rate and delay that any sample has."""
        plan, scenario = self.corrected_plan, self.scenario
        table, tables = plan.contacts, [*self.measured_rates]
        if scenario.error_model.has_rate_factors:
            tables += filter(None, [self.contacts])  # some samples have measured rates instead
            table = bound_rates(plan, table, scenario.error_model, 1)
        if scenario.actual:
            tables.append(self._sample_contacts(self.corrected_sample) or scenario.actual)
        if faults := [fault for fault in scenario.faults if not fault.outage]:
            tables.append(reduce(apply_fault, faults, table))
        for other in tables:
            parts, rows = clip_to_windows(table, other.offsets, other.start, other.end)
            np.maximum(parts.rate, other.rate[rows], out=parts.rate)
            np.minimum(parts.delay, other.delay[rows], out=parts.delay)
            table = overlay_contacts(table, parts)
        return replace(plan, contacts=table)

    def has_corrections(self) -> bool:
        """Return whether the measured values of some link contradict the plan."""
        return self.contacts is not None and not all(
            np.array_equal(getattr(self.contacts, name), getattr(self.scenario.plan.contacts, name))
            for name in _MEASURED_COLUMNS
        )

    def has_random_outages(self) -> bool:
        return self.scenario.error_model.has_outages or bool(self.link_models)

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

    @property
    def corrected_sample(self) -> Sample:
        """The scenario itself, with the measured delays, rates and losses."""
        return Sample(self.scenario.seed, is_recorded=True, is_corrected=self.has_corrections())

    def replace_scenario(self, scenario: Scenario, changes: Sequence[Change]) -> "SampleModel":
        """Return the model of `scenario`, which is `self.scenario` with `changes`.

        `scenario` may lack links that have no contacts, and have further ones.
        """
        if not (self.contacts or self.measured_outages):
            return replace(self, scenario=scenario)
        old_links = {name: link for link, name in enumerate(list_link_names(self.scenario.plan))}
        known_links = np.array([old_links.get(name, -1) for name in list_link_names(scenario.plan)])
        # A further link gets the offset of the next known one, and thus no rows.
        links = np.where(known_links < 0, len(old_links), known_links)
        links = np.minimum.accumulate(links[::-1])[::-1]

        def select_links(table: ContactTable) -> ContactTable:
            return replace(table, offsets=table.offsets[[*links, -1]])

        contacts = self.contacts
        if contacts:
            corrected = Scenario("", replace(self.corrected_plan, schedule=None))
            additions = (Change("", added_contacts=item.added_contacts) for item in changes)
            contacts = select_links(reduce(change_scenario, additions, corrected).plan.contacts)
            usable = scenario.plan.contacts  # added passes can reallocate antennas
            contacts = overlay_contacts(usable, contacts)
            contacts, _ = clip_to_windows(contacts, usable.offsets, usable.start, usable.end)
        return replace(
            self,
            scenario=scenario,
            contacts=contacts,
            measured_outages=[
                (offsets[[*links, -1]], start, end) for offsets, start, end in self.measured_outages
            ],
            pilot_contacts=None,
            measured_rates=[*map(select_links, self.measured_rates)],
        )

    def build_scenario(self, sample: Sample) -> Scenario:
        scenario = self.scenario
        if sample.stress:  # first, because this restores the actual contacts of a branch
            scenario = change_scenario(scenario, sample.stress)
        return replace(scenario, actual=self._sample_contacts(sample), seed=sample.seed)

    def resolve_scenario(
        self,
        scenario: Scenario,
        variant_index: int | None,
        build_tables: TableBuilder | None = None,
    ) -> RunConfig:
        """Return the input of a replay of `scenario`. Only other software has variants."""
        return build_run_config(scenario, payload_mode="virtual", build_tables=build_tables)

    def draw_samples(self, seed: int, purpose: str, count: int) -> list[Sample]:
        """Return `count` samples, or the only one. Each `purpose` has its own sequence."""
        if not self.is_random():
            return [self.corrected_sample]
        keys = (f"{seed} {purpose} {index}".encode() for index in range(count))
        return [Sample(xxhash.xxh3_64_intdigest(key) & MAX_SEED) for key in keys]

    def list_observed_samples(self) -> list[Sample]:
        """Return the outages and link values that did happen, and that drawn samples lack."""
        samples = [self.own_sample] if self.scenario.actual and self.has_random_outages() else []
        samples += [self.corrected_sample] * self.has_corrections()
        run_indexes = range(len(self.measured_outages))
        return samples + [Sample(self.scenario.seed, run_index=index) for index in run_indexes]

    def _sample_contacts(self, sample: Sample) -> ContactTable | None:
        """Return the sample's actual contacts. Only this method applies measured values."""
        is_measured = self.contacts or self.link_models or self.measured_outages
        is_drawn_by_run = not (is_measured or self.scenario.actual)
        if is_drawn_by_run or (sample.is_recorded and not sample.is_corrected):
            return self.scenario.actual
        table, planned = self._sample_outages(sample), self.scenario.plan.contacts
        if self.contacts:
            table = _apply_corrections(table, planned, self.contacts)
        if sample.run_index is not None and self.measured_rates:
            rates = self.measured_rates[sample.run_index]
            parts, rows = clip_to_windows(table, rates.offsets, rates.start, rates.end)
            table = overlay_contacts(table, replace(parts, rate=rates.rate[rows]))
        return table

    def _sample_outages(self, sample: Sample) -> ContactTable:
        scenario, plan = self.scenario, self.scenario.plan
        if sample.run_index is not None:
            return remove_windows(plan.contacts, *self.measured_outages[sample.run_index])
        if scenario.actual and (sample.is_recorded or not self.has_random_outages()):
            return scenario.actual
        rules = scenario.error_model.links + ([] if sample.is_recorded else self.link_models)
        error_model = msgspec.structs.replace(scenario.error_model, links=rules)
        return sample_actual_contacts(plan, error_model, sample.seed)
