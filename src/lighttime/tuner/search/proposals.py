"""The changes to the protocol settings that are worth a replay."""

import math
from collections import defaultdict
from collections.abc import Iterable, Iterator
from itertools import compress
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.constants import SECOND
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.name_classes import classify_names
from lighttime.plan.overrides import matches_pattern
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import list_hop_names
from lighttime.plan.units import format_size
from lighttime.replay.outcome import Outcome, list_flow_classes
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.derived import compute_mean_bundle_size
from lighttime.solvers.derived_hops import HOP_REASONS, derive_hop_values, round_up_significant
from lighttime.solvers.derived_profiles import HopProfile, build_hop_profiles
from lighttime.tuner.search.keys import flatten_settings, format_assignments

# Properties of the nodes and links, which are never tuned.
MODEL_KEYS: Final = ("processing_delay", "loss_model", "ltp.segment_size")
BUSY_CLASS_COUNT: Final = 2
BLOCK_SIZE_SCALE: Final = 0.25
BUNDLE_SIZE_DIVISORS: Final = (5, 25)
DEADLINE_GROUP: Final = "deadline"
MIN_SEGMENTS_PER_BUNDLE: Final = 4
_DEFAULT_REASONS: Final = {
    "routing.algorithm": "Route by contact volume, deadlines and downstream storage",
    "routing.planner": "Plan the forecast where sources compete for relays",
    "timers.policy": "Compute each timeout from the light time and the return contacts",
}
_PLANNER_REASONS: Final = {
    "quotas": "Divide the contacts among the sources before the run",
    "reservations": "Reserve a path for each submission if all fit, and use no quotas",
    "none": "Let each node choose its routes without quotas or reservations",
}
_SHORT_AGGREGATION_TIME: Final = 5  # seconds
_SHORT_SIGNAL_DELAY: Final = 15  # seconds


class HopClasses:
    """Hops with the same pattern of names and similar delays, which share their settings."""

    def __init__(self, plan: Plan, settings: Settings) -> None:
        self.plan = plan
        profiles = sorted(build_hop_profiles(plan), key=lambda hop: hop.delay)
        patterns = classify_names(hop.name for hop in profiles)
        by_pattern = defaultdict[str, list[list[HopProfile]]](list)
        for hop in profiles:
            groups = by_pattern[patterns[hop.name]]
            if not groups or hop.delay > 2 * groups[-1][0].delay + SECOND:
                groups.append([])
            groups[-1].append(hop)
        self.groups = [group for groups in by_pattern.values() for group in groups]
        bundle_size = compute_mean_bundle_size(plan, get_base_bundle_size(settings))
        self._values = {
            hop.name: derive_hop_values(plan, settings, hop, bundle_size) for hop in profiles
        }

    def derive_change(
        self, field: str, scale: float = 1, groups: Iterable[list[HopProfile]] | None = None
    ) -> Change:
        """Give each class `scale` times the derived value of `field` that suits all its hops."""
        pool_values = min if field == "block_size" else max
        values: dict[str, int] = {}
        for group in groups or self.groups:
            value = math.ceil(scale * pool_values(self._values[hop.name][field] for hop in group))
            values |= {hop.name: value for hop in group}
        reason = HOP_REASONS[field] + f", times {scale:g}" * (scale != 1)
        assignments = format_assignments(self.plan, "hops", field, values)
        return Change(reason, assignments, "" if groups else field)

    def derive_session_limit(self) -> Change:
        """Return one `ltp.max_sessions` that suits all hops."""
        count = max(values["max_sessions"] for values in self._values.values())
        return Change(HOP_REASONS["max_sessions"], (f"ltp.max_sessions={count}",), "max_sessions")

    def get_block_size(self, group: list[HopProfile]) -> int:
        return min(self._values[hop.name]["block_size"] for hop in group)

    def list_busiest(self, outcomes: list[Outcome]) -> list[list[HopProfile]]:
        airtime = defaultdict[str, float](float)
        means = np.mean([outcome.airtime for outcome in outcomes], axis=0)
        for name, value in zip(list_hop_names(self.plan), means, strict=True):
            airtime[name] += value
        used = [group for group in self.groups if any(airtime[hop.name] for hop in group)]
        return sorted(used, key=lambda group: -sum(airtime[hop.name] for hop in group))


def _list_removals(settings: Settings, base: Settings, field: str) -> tuple[str, ...]:
    """Remove the overrides of `field` that `base` lacks. `--settings` cannot remove the others."""
    base_keys = {key for key, value in flatten_settings(base) if value is not None}
    return tuple(
        f"{key}="
        for key, value in flatten_settings(settings)
        if value is not None and key.endswith(f".{field}") and key not in base_keys
    )


def _list_limits(plan: Plan, table: str) -> tuple[list[str], IntArray]:
    """Return the names in `table`, and the least and the greatest lifetime or budget of each."""
    if table == "flows":
        rows = [(flow.class_name, flow.min_lifetime, flow.lifetime) for flow in plan.flows]
    else:
        rows = [(node.name, node.storage_bytes, node.storage_bytes) for node in plan.nodes]
    return [row[0] for row in rows], np.array([row[1:] for row in rows], np.int64).reshape(-1, 2)


def restore_stated_limits(plan: Plan, settings: Settings, base: Settings) -> Iterator[Change]:
    """Yield changes that undo the lifetimes and budgets of `settings` below those of `plan`.

    They reduce no value, and raise none above the stated one.
    """
    for table, field in ("flows", "lifetime"), ("nodes", "storage"):
        names, stated = _list_limits(plan, table)
        _, current = _list_limits(resolve_plan(plan, settings), table)
        is_reduced = map(np.any, current < stated)
        keys = [f"{table}.{name}.{field}=" for name in compress(names, is_reduced)]
        removals = tuple(
            item
            for item in _list_removals(settings, base, field)
            if any(matches_pattern(item, key) for key in keys)
        )
        rest = change_settings(settings, [Change("", removals)])
        _, remaining = _list_limits(resolve_plan(plan, rest), table)
        if ((remaining < current) | (remaining > np.maximum(current, stated))).any():
            removals, remaining = (), current
        # An assignment gives one value to all submissions of a class.
        members = defaultdict[str, list[int]](list)
        for index, name in enumerate(names):
            members[name].append(index)
        values = {
            name: value
            for name, rows in members.items()
            if remaining[rows].min() < (value := int(stated[rows].min()))
            and remaining[rows].max() <= value
        }
        if assignments := removals + format_assignments(plan, table, field, values):
            yield Change(f"Restore the {field} that the scenario states", assignments, field)


def list_corrections(hops: HopClasses, settings: Settings, base: Settings) -> Iterator[Change]:
    """Yield a change that undoes each override of `settings`. `base` is the scenario's own."""
    values = dict(flatten_settings(settings))
    for key, default in flatten_settings(Settings()):
        if default not in (None, values[key]) and key not in (*MODEL_KEYS, "timers.round_trip"):
            reason = _DEFAULT_REASONS.get(key, f"Restore the default of {key}")
            yield Change(reason, (f"{key}={default}",), key.rpartition(".")[2])
    for field in ("block_size", "max_sessions", "max_retries"):
        removals = tuple(
            item for item in _list_removals(settings, base, field) if item != "ltp.max_retries="
        )
        rest = change_settings(settings, [Change("", removals)])
        is_global = field == "block_size" and rest.ltp.block_size
        if is_global or any(getattr(hop, field) is not None for hop in rest.hops.values()):
            yield hops.derive_change(field)
        elif field == "max_sessions" and rest.ltp.max_sessions:
            change = hops.derive_session_limit()
            yield structs.replace(change, assignments=change.assignments + removals)
        elif removals:
            yield Change(f"Remove the overrides of {field}", removals, f"{field} overrides")
    yield from restore_stated_limits(hops.plan, settings, base)
    if settings.timers.policy == "fixed":
        timers = hops.derive_change("round_trip"), hops.derive_change("custody_timeout")
        reason = "Set fixed timers from the light times and contact gaps of each class of hops"
        yield Change(reason, timers[0].assignments + timers[1].assignments, "policy")


def _find_longest_pass(plan: Plan, passes: ContactTable, hop: HopProfile) -> int:
    is_on_hop = np.isin(passes.link, plan.find_links(hop.source, hop.destination))
    return int((passes.end - passes.start)[is_on_hop].max())


def _limit_late_lifetimes(plan: Plan, outcomes: list[Outcome]) -> tuple[str, ...]:
    """Return assignments that give each class with late submissions its longest deadline."""
    late_classes = {
        (item.name, item.priority)
        for outcome in outcomes
        for item in outcome.classes
        if item.late_count
    }
    pairs = zip(plan.flows, list_flow_classes(plan), strict=True)
    names = {flow.class_name for flow, key in pairs if key in late_classes}
    flows = [flow for flow in plan.flows if flow.class_name in names]
    deadlines = defaultdict[str, int](int)
    for flow in flows:
        deadlines[flow.class_name] = max(deadlines[flow.class_name], flow.deadline)
    lifetimes = {
        flow.class_name: deadline
        for flow in flows
        if (deadline := deadlines[flow.class_name]) < flow.min_lifetime
    }
    return format_assignments(plan, "flows", "lifetime", lifetimes)


def list_delivery_changes(
    hops: HopClasses, settings: Settings, outcomes: list[Outcome]
) -> Iterator[Change]:
    """Yield the changes that only a gain in delivery justifies. `outcomes` have `settings`."""
    if settings.routing.algorithm != "sabr":
        reason = "Route by earliest arrival within each contact's volume"
        yield Change(reason, ("routing.algorithm=sabr",), "algorithm")
    for name in settings.routing.list_other_planners():
        yield Change(_PLANNER_REASONS[name], (f"routing.planner={name}",), "planner")
    yield hops.derive_change("max_retries", 3)
    if settings.timers.policy == "fixed":
        yield from (hops.derive_change("round_trip", scale) for scale in (2, 4))
    passes = find_passes(hops.plan.contacts)
    one_way_hops = [hop for group in hops.groups for hop in group if not hop.return_rate]
    if one_way_hops and settings.timers.policy != "fixed":
        reason = "Resend on a fixed timer, which needs no return contact"
        yield Change(reason, ("timers.policy=fixed",), "policy")
    # A hop can lose too few segments for a measured rate, so its `loss` may be 0.
    lossy_hops = [hop for hop in one_way_hops if hop.loss]
    for selected_hops in filter(None, [lossy_hops, one_way_hops * (one_way_hops != lossy_hops)]):
        repetitions = {
            hop.name: _find_longest_pass(hops.plan, passes, hop) for hop in selected_hops
        }
        assignments = format_assignments(hops.plan, "hops", "custody_timeout", repetitions)
        reason = "Repeat each bundle in every pass of hops that have no return link"
        yield Change(reason, ("timers.policy=fixed", *assignments), "policy")
    max_size = max(flow.max_size for flow in hops.plan.flows)
    bundle_size = min(get_base_bundle_size(settings), max_size)
    if assignments := _limit_late_lifetimes(resolve_plan(hops.plan, settings), outcomes):
        reason = "Expire at the deadline, because routing and queues act on the expiry"
        yield Change(reason, assignments, DEADLINE_GROUP)
    if max_size > bundle_size:
        assignment = f"max_bundle_size={format_size(round_up_significant(max_size))}"
        yield Change("Send each submission as one bundle", (assignment,), "max_bundle_size")
    min_size = MIN_SEGMENTS_PER_BUNDLE * settings.ltp.segment_size
    sizes = (round_up_significant(bundle_size / divisor) for divisor in BUNDLE_SIZE_DIVISORS)
    for size in dict.fromkeys(max(size, min_size) for size in sizes):
        if size < bundle_size:
            reason = "Use smaller fragments, which fit short contacts and small stores"
            yield Change(reason, (f"max_bundle_size={format_size(size)}",), "max_bundle_size")


def propose_changes(hops: HopClasses, settings: Settings, outcomes: list[Outcome]) -> list[Change]:
    """`outcomes` are those of `settings`."""
    changes = []
    if settings.ltp.aggregation_time > _SHORT_AGGREGATION_TIME * SECOND:
        assignment = f"ltp.aggregation_time={_SHORT_AGGREGATION_TIME} s"
        changes.append(Change("Wait less for a block to fill", (assignment,), "aggregation_time"))
    if settings.custody_signal_delay > _SHORT_SIGNAL_DELAY * SECOND:
        assignment = f"custody_signal_delay={_SHORT_SIGNAL_DELAY} s"
        changes.append(Change("Release copies sooner", (assignment,), "custody_signal_delay"))
    for group in hops.list_busiest(outcomes)[:BUSY_CLASS_COUNT]:
        min_size = MIN_SEGMENTS_PER_BUNDLE * settings.ltp.segment_size
        if hops.get_block_size(group) * BLOCK_SIZE_SCALE >= min_size:
            changes.append(hops.derive_change("block_size", BLOCK_SIZE_SCALE, [group]))
    if not all(outcome.is_on_time for outcome in outcomes):
        changes += list_delivery_changes(hops, settings, outcomes)
    return changes
