"""The models of other DTN software."""

from collections.abc import Callable
from dataclasses import dataclass, replace
from typing import Final, Literal

import numpy as np
from msgspec import structs

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.fragments import BASE_BUNDLE_SIZE, get_base_bundle_size
from lighttime.plan.model import ContactTable, FloatArray, Plan
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import split_assignment
from lighttime.plan.units import format_size
from lighttime.protocol.ltp.parameters import HopParameters
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.intervals import clip_to_windows
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config, resolve_contacts
from lighttime.scenario.run_config import RunConfig
from lighttime.solvers.derived_hops import MIN_SESSIONS, round_up_significant
from lighttime.solvers.derived_profiles import build_hop_profiles
from lighttime.tuner.export.bundles import build_bundle_mix
from lighttime.tuner.export.cancellations import (
    build_session_contacts,
    derive_margins,
    move_margins_to_delays,
)
from lighttime.tuner.export.hdtn import check_hdtn_input
from lighttime.tuner.export.ion import check_ion_input, find_max_ion_bundle_size
from lighttime.tuner.export.link_timing import clip_hdtn_passes, clip_ion_passes, model_ion_contacts
from lighttime.tuner.export.model import compute_window_size
from lighttime.tuner.export.restrictions import merge_queues, remove_parallel_contacts
from lighttime.tuner.search.keys import FixedKeys, format_assignments, list_effective_values
from lighttime.tuner.search.proposals import HopClasses

Target = Literal["lighttime", "ion", "hdtn"]
_MAX_SESSION_COUNT: Final = 1_000_000  # of a pinned value; ION then takes 8 GB per span


@dataclass(frozen=True)
class TargetModel:
    assignments: tuple[str, ...]
    hop_scales: dict[str, float]  # of derived values, by field
    derive_sessions: Callable[[HopClasses, Settings], Change]
    model_contacts: Callable[[Plan, Settings, ContactTable], ContactTable]  # with the same times
    clip_passes: Callable[[Plan, Settings, ContactTable], ContactTable]
    check_input: Callable[[Scenario], list[str]]
    has_priorities: bool

    @property
    def fixed_keys(self) -> list[str]:
        """The keys that the search must not change."""
        keys = [assignment.partition("=")[0] for assignment in self.assignments]
        return [*keys, "ltp.block_size", "ltp.max_sessions"]


def _keep_contacts(_plan: Plan, _settings: Settings, table: ContactTable) -> ContactTable:
    return table


def _derive_block_sessions(hops: HopClasses, _: Settings) -> Change:
    return hops.derive_change("max_sessions")


def _derive_bundle_sessions(hops: HopClasses, settings: Settings) -> Change:
    plan, values = hops.plan, dict[str, int]()
    bundles = build_bundle_mix(plan, settings)
    for group in hops.groups:
        size = max(compute_window_size(plan, settings, hop, bundles) for hop in group)
        count = round_up_significant(MIN_SESSIONS + bundles.count_max_bundles(size))
        values |= {hop.name: count for hop in group}
    reason = "The most bundles that can be unacknowledged, if the smallest ones come together"
    return Change(reason, format_assignments(plan, "hops", "max_sessions", values))


# Both programs run without custody: they release a copy when its LTP session completes.
_NO_CUSTODY: Final = (
    "custody_signal_delay=0 s",
    "custody.partial_blocks=false",
    "custody.selective_resend=false",
)
TARGET_MODELS: Final[dict[Target, TargetModel]] = {
    "ion": TargetModel(
        (
            "routing.algorithm=sabr",
            "timers.policy=plan",
            "ltp.checkpoint_interval=0",
            "ltp.aggregation_time=1 s",  # the minimum; bundles of every priority wait this long
            *_NO_CUSTODY,
        ),
        {"block_size": 1 / 8, "max_retries": 1},  # ION fills a block at the link's rate
        _derive_block_sessions,
        model_ion_contacts,
        clip_ion_passes,
        check_ion_input,
        has_priorities=True,
    ),
    "hdtn": TargetModel(
        (
            "routing.algorithm=cgr",
            "routing.orders_by_expiry=true",
            "timers.policy=fixed",
            "ltp.block_size=1 B",
            "ltp.aggregation_time=0 s",
            *_NO_CUSTODY,
        ),
        # HDTN never resends on a custody timer, so that one must not expire.
        {"round_trip": 1, "custody_timeout": 4, "max_retries": 1},
        _derive_bundle_sessions,
        _keep_contacts,
        clip_hdtn_passes,
        check_hdtn_input,
        has_priorities=False,
    ),
}


def resolve_unannounced_contacts(
    scenario: Scenario, settings: Settings, target: Target
) -> tuple[ContactTable, FloatArray]:
    """Return the actual contacts at the planned rates, which are all that `target` knows.

    Also return the share of the program's transmissions for which each contact is too slow.
    """
    faults = [structs.replace(fault, announced=False) for fault in scenario.faults]
    plan, planned = scenario.plan, scenario.plan.contacts
    actual = resolve_contacts(replace(scenario, faults=faults), scenario.seed)[1]
    actual, rows = clip_to_windows(actual, planned.offsets, planned.start, planned.end)
    used_rates = TARGET_MODELS[target].model_contacts(plan, settings, planned).rate[rows]
    excess_shares = np.maximum(0, 1 - actual.rate / used_rates)
    loss = actual.loss + excess_shares * (1 - actual.loss)
    return replace(actual, rate=planned.rate[rows], loss=loss), excess_shares


def build_target_config(
    scenario: Scenario, settings: Settings, target: Target, has_waits: bool = True
) -> RunConfig:
    """Return the input of a trial, whose nodes know only what an export for `target` contains."""
    if target not in TARGET_MODELS:
        return build_run_config(scenario, settings, payload_mode="virtual")
    model = TARGET_MODELS[target]
    if not has_waits:
        model = replace(model, model_contacts=_keep_contacts, clip_passes=_keep_contacts)
    if not model.has_priorities:  # a lifetime that `settings` changes applies to every flow
        scenario = merge_queues(replace(scenario, settings=settings))
        settings = scenario.settings
    settings = structs.replace(settings, max_bundle_size=get_base_bundle_size(settings))
    # A remedy recomputes the usable time from the schedule, which has the parallel contacts.
    plan = remove_parallel_contacts(scenario.plan)
    scenario = replace(scenario, plan=plan)
    actual, _ = resolve_unannounced_contacts(scenario, settings, target)
    if target == "ion":
        plan, settings = move_margins_to_delays(plan, actual, settings)
    planned, carried = (
        model.model_contacts(plan, settings, item) for item in (plan.contacts, actual)
    )
    undamaged = replace(scenario, plan=replace(plan, contacts=planned), actual=None, faults=[])
    run_config = build_run_config(undamaged, settings, payload_mode="virtual")
    radio, carried = (model.clip_passes(plan, settings, item) for item in (planned, carried))
    return replace(
        run_config,
        radio=radio,
        contact_inputs=None,  # they do not give these contacts
        actual=clip_to_windows(carried, radio.offsets, radio.start, radio.end)[0],
        session_contacts=build_session_contacts(plan, actual, run_config.crashes)
        if target == "ion"
        else None,
    )


def check_fixed_values(
    plan: Plan, settings: Settings, target: Target, fixed_keys: FixedKeys
) -> list[str]:
    """Return a problem for each pinned value of `settings` that `target` cannot have."""
    model, problems = TARGET_MODELS[target], []
    modeled = change_settings(settings, [Change("", model.assignments)])
    for key, _ in map(split_assignment, model.assignments):
        (value,), (expected,) = (
            list_effective_values(plan, item, key) for item in (settings, modeled)
        )
        is_exported = (target, key) == ("ion", "ltp.aggregation_time")
        is_exported &= settings.ltp.aggregation_time >= modeled.ltp.aggregation_time
        if value != expected and fixed_keys.is_fixed(key) and not is_exported:
            problems.append(
                f"--fix pins {key} at {value}, but {target.upper()} works as with {expected}; set "
                "that value, or do not fix the key"
            )
    for hop in build_hop_profiles(plan):
        count = HopParameters(plan, settings, hop.source, hop.destination).max_sessions
        if count > _MAX_SESSION_COUNT and fixed_keys.is_fixed(f"hops.{hop.name}.max_sessions"):
            problem = (
                f"--fix pins max_sessions of {hop.name} at "
                f"{'unlimited' if count >= UNLIMITED else count}, but {target.upper()} allocates "
                f"memory for each session; set ltp.max_sessions to at most {_MAX_SESSION_COUNT:,}, "
                "or do not fix the key"
            )
            return [*problems, problem]
    return problems


def list_target_changes(
    plan: Plan, settings: Settings, target: Target, planned: ContactTable | None = None
) -> list[Change]:
    """Return the changes after which the program `target` can run `settings`.

    If `plan` has measured values, `planned` are the contacts that the export has.
    """
    model = TARGET_MODELS[target]
    assignments = list(model.assignments)
    for assignment in model.assignments:
        key, _, value = assignment.removeprefix("ltp.").partition("=")
        if any(getattr(hop, key, None) is not None for hop in settings.hops.values()):
            assignments.append(f"hops.*.{key}={value}")
    changes = [Change(f"The closest model of {target.upper()}", tuple(assignments))]
    if target == "ion" and (
        size := find_max_ion_bundle_size(plan, settings)
    ) < get_base_bundle_size(settings):
        reason = "ION sends each bundle within one contact, and some passes have several"
        changes.append(Change(reason, (f"max_bundle_size={size} B",)))
    elif settings.max_bundle_size is None and any(
        f.max_size > BASE_BUNDLE_SIZE for f in plan.flows
    ):
        reason = f"A bundle size that the exported memory limits of {target.upper()} support"
        changes.append(Change(reason, (f"max_bundle_size={format_size(BASE_BUNDLE_SIZE)}",)))
    if target == "ion" and planned:
        changes += derive_margins(replace(plan, contacts=planned), plan.contacts, settings)
    hops = HopClasses(plan, change_settings(settings, changes))
    changes += [hops.derive_change(*item) for item in model.hop_scales.items()]
    settings = change_settings(settings, changes)
    return [*changes, model.derive_sessions(HopClasses(plan, settings), settings)]
