"""Samples: the scenario with other losses and outages."""

from dataclasses import dataclass, field, replace

import msgspec
import numpy as np
import xxhash

from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.scenario.damage import sample_actual_contacts
from lighttime.scenario.intervals import overlay_contacts, remove_windows, select_rows
from lighttime.scenario.model import MAX_SEED, ErrorModel, Scenario
from lighttime.tuner.search.targets import Target

Outages = tuple[IntArray, IntArray, IntArray]  # `offsets`, `start` and `end` of `remove_windows`


class Sample(msgspec.Struct, frozen=True):
    seed: int
    is_recorded: bool = False  # the contacts are those of `lighttime run --seed`
    run_index: int | None = None  # repeat this measured run's outages instead of drawing any
    period: tuple[int, int] | None = None  # only the submissions in `start:end` are replayed

    @property
    def is_observed(self) -> bool:
        """Whether its outages did happen, rather than being drawn."""
        return self.is_recorded or self.run_index is not None


def find_traffic_period(plan: Plan) -> tuple[int, int]:
    """Return the shortest `start:end` that contains all submissions."""
    times = [
        flow.get_time(index)
        for flow in plan.flows
        if (count := flow.count_submissions(plan.end))
        for index in (0, count - 1)
    ]
    return min(times, default=0), max(times, default=0) + 1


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
            or any(table.loss.any() for table in tables if table)
            or any(fault.loss for fault in self.scenario.faults)
        )

    def build_scenario(self, sample: Sample) -> Scenario:
        return replace(self.scenario, actual=self._sample_contacts(sample), seed=sample.seed)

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


@dataclass(frozen=True)
class Sampler:
    """Draws samples, each with the traffic of one of `period_count` equal periods."""

    model: SampleModel
    seed: int
    period_count: int = 1

    def draw_samples(self, purpose: str, count: int) -> list[Sample]:
        """Return at most `count` samples. Each `purpose` has its own sequence."""
        if not self.model.is_random() and self.period_count == 1:
            return [Sample(self.seed & MAX_SEED)]
        keys = (f"{self.seed} {purpose} {index}".encode() for index in range(count))
        seeds = [xxhash.xxh3_64_intdigest(key) & MAX_SEED for key in keys]
        periods = self.list_periods()
        return [Sample(seed, period=periods[seed % len(periods)]) for seed in seeds]

    def draw_search_samples(self, count: int) -> list[Sample]:
        """Begin with the outages that did happen: the recorded ones and each measured run's."""
        model, replace_fields = self.model, msgspec.structs.replace
        (first,) = self.draw_samples("known", 1)
        known = [replace_fields(first, run_index=run) for run in range(len(model.measured_outages))]
        if model.scenario.actual and model.has_random_outages():
            known.insert(0, replace_fields(first, is_recorded=True))
        return known + self.draw_samples("search", max(1, count - len(known)))

    def list_periods(self) -> list[tuple[int, int] | None]:
        """Return the periods that have submissions."""
        if self.period_count == 1:
            return [None]
        plan = self.model.scenario.plan
        start, end = find_traffic_period(plan)
        bounds = start + ((end - start) // self.period_count + 1) * np.arange(self.period_count + 1)
        counts = np.diff(np.sum([flow.count_before(bounds) for flow in plan.flows], axis=0))
        return [(int(bounds[index]), int(bounds[index + 1])) for index in np.flatnonzero(counts)]
