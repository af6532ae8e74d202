"""Samples: the scenario with other losses and outages."""

from dataclasses import dataclass, field, replace
from functools import reduce
from typing import Final

import msgspec
import numpy as np
import xxhash

from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.settings_file import list_hop_names
from lighttime.scenario.branch_samples import (
    list_seed_branches,
    remove_future_damage,
    sample_contacts,
    tabulate_link_values,
)
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.conditions import ErrorModel, LinkModel
from lighttime.scenario.damage import apply_fault, bound_rates
from lighttime.scenario.intervals import (
    clip_to_windows,
    overlay_contacts,
    remove_windows,
    subtract_contacts,
)
from lighttime.scenario.link_values import apply_link_values, transfer_link_values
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
    is_intact: bool = False  # no random outage or crash begins after the branch


def list_link_names(plan: Plan) -> list[str]:
    pairs = zip(list_hop_names(plan), plan.link_type.tolist(), strict=True)
    return [f"{hop} ({plan.link_types[link_type]})" for hop, link_type in pairs]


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
        stated = [tabulate_link_values(scenario, self.contacts)] if scenario.actual else []
        if (model := self._build_error_model(is_recorded=False)).has_rate_factors:
            tables += filter(None, [self.contacts])  # some samples have measured rates instead
            past_models = [scenario.error_model] * bool(list_seed_branches(scenario))
            table, *others = (
                apply_link_values(bound, scenario.plan, values, item)
                for item in (model, *past_models)
                for bound in [bound_rates(plan, scenario.plan.contacts, item, 1)]
                for values in (self.contacts or scenario.plan.contacts, *stated)
            )
            tables += others
        tables += stated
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

    def _has_random_losses(self) -> bool:
        """Return whether the replays of the same contacts can differ by their seed."""
        scenario = self.scenario
        tables = scenario.plan.contacts, scenario.actual, self.contacts
        return (
            scenario.settings.loss_model != "poisson"
            or bool(scenario.error_model.crashes)
            or any(table.loss.any() for table in tables if table)
            or any(fault.loss for fault in scenario.faults)
        )

    def is_random(self) -> bool:
        """Return whether samples with different seeds can differ."""
        return self.has_random_outages() or self._has_random_losses()

    @property
    def own_sample(self) -> Sample:
        """The scenario itself, as `lighttime run` replays it."""
        return Sample(self.scenario.seed, is_recorded=True)

    @property
    def corrected_sample(self) -> Sample:
        """The scenario itself, with the measured delays, rates and losses."""
        return Sample(self.scenario.seed, is_recorded=True, is_corrected=self.has_corrections())

    def replace_scenario(self, scenario: Scenario) -> "SampleModel":
        """Return the model of `scenario`, which is `self.scenario` with further changes.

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
            planned = select_links(self.scenario.plan.contacts)
            contacts = transfer_link_values(scenario.plan.contacts, planned, select_links(contacts))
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
        scenario = replace(scenario, seed=sample.seed)
        if (actual := self._sample_contacts(sample)) is not None:
            scenario = replace(scenario, actual=actual, is_sampled=True)
        return remove_future_damage(scenario) if sample.is_intact else scenario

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

    def draw_validation_samples(self, seed: int, purpose: str, count: int) -> list[Sample]:
        """Return `draw_samples`, each followed by its recorded sample if that can be worse.

        `lighttime run` keeps the outages of the actual contacts, which drawn samples replace.
        """
        samples, scenario = self.draw_samples(seed, purpose, count), self.scenario
        has_both_kinds = self.has_random_outages() and self._has_random_losses()
        if not (scenario.actual and has_both_kinds) or list_seed_branches(scenario):
            return samples
        outages = subtract_contacts(scenario.plan.contacts, scenario.actual)
        if not (len(outages.start) or scenario.error_model.has_rate_factors):
            return samples
        recorded = self.corrected_sample
        return [
            item
            for sample in samples
            for item in (sample, msgspec.structs.replace(recorded, seed=sample.seed))
        ]

    def list_observed_samples(self) -> list[Sample]:
        """Return the outages and link values that did happen, and that drawn samples lack."""
        samples = [self.own_sample] if self.scenario.actual and self.has_random_outages() else []
        samples += [self.corrected_sample] * self.has_corrections()
        run_indexes = range(len(self.measured_outages))
        return samples + [Sample(self.scenario.seed, run_index=index) for index in run_indexes]

    def _build_error_model(self, is_recorded: bool) -> ErrorModel:
        """Add the learned rules. A recorded sample keeps its damage, and gets only their rates."""
        rules = [rule for rule in self.link_models if rule.rate_factor or not is_recorded]
        model = self.scenario.error_model
        return msgspec.structs.replace(model, links=model.links + rules)

    def _sample_contacts(self, sample: Sample) -> ContactTable | None:
        """Return the sample's actual contacts, or None for those of `lighttime run --seed`."""
        scenario = self.scenario
        if sample.run_index is not None:
            table = tabulate_link_values(scenario, self.contacts)
            table = remove_windows(table, *self.measured_outages[sample.run_index])
            if not self.measured_rates:
                return table
            rates = self.measured_rates[sample.run_index]
            parts, rows = clip_to_windows(table, rates.offsets, rates.start, rates.end)
            return overlay_contacts(table, replace(parts, rate=rates.rate[rows]))
        is_measured = bool(self.contacts or self.link_models)
        replaces_actual = scenario.actual and not list_seed_branches(scenario)
        if not (sample.is_corrected if sample.is_recorded else is_measured or replaces_actual):
            return None
        return sample_contacts(
            scenario,
            sample.seed,
            future_model=self._build_error_model(sample.is_recorded),
            measured=self.contacts,
            is_recorded=sample.is_recorded,
        )
