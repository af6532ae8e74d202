"""The random input of a scenario with branches: one seed before a branch, another after it.

Every draw refers to the passes and links of the scenario without the changes, so that all changes
get the same damage and losses wherever they keep a contact.
"""

from functools import reduce
from typing import Final

import numpy as np

from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.scenario.branches import get_base_scenario, get_past_scenario
from lighttime.scenario.change_types import Branch
from lighttime.scenario.contact_list import compute_link_keys
from lighttime.scenario.damage import draw_damage, draw_rates, remove_damage, sample_crashes
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import (
    find_passes,
    overlay_contacts,
    select_rows,
    splice_contacts,
    subtract_contacts,
)
from lighttime.scenario.model import MAX_SEED, Scenario
from lighttime.scenario.outages import Past, draw_outages
from lighttime.scenario.partial_files import describe_links, find_logged_period
from lighttime.scenario.revisions import merge_revisions
from lighttime.scenario.run_config import Crash

_MAX_DRAW_COUNT: Final = 16  # per pass in progress; it stays intact after that many contradictions
_SEED_STRIDE: Final = 0x9E3779B97F4A7C15


def _list_schedules(scenario: Scenario) -> list[Plan]:
    """Return the scheduled plan before each branch, and that after the last."""
    scenarios = [get_past_scenario(scenario, item.time) for item in scenario.list_branches()]
    return [item.plan.get_scheduled_plan() for item in (*scenarios, scenario)]


def _list_seed_branches(scenario: Scenario) -> list[Branch]:
    return [branch for branch in scenario.list_branches() if not branch.keeps_seed]


def _draw_branch_damage(scenario: Scenario, seed: int, times: IntArray) -> ContactTable:
    """Return the damage of `seed`, on the condition that none starts before its link's `times`."""
    (base, *later_plans), model = _list_schedules(scenario), scenario.error_model
    passes, known_contacts = find_passes(base.contacts), base.contacts
    damage = select_rows(passes, np.arange(0))
    for plan in later_plans:
        if len((added := subtract_contacts(plan.contacts, known_contacts)).start):
            damage = overlay_contacts(damage, draw_damage(base, find_passes(added), model, seed))
            known_contacts = overlay_contacts(known_contacts, added)
    for index in range(_MAX_DRAW_COUNT):
        drawn = draw_damage(base, passes, model, (seed + index * _SEED_STRIDE) & MAX_SEED)
        is_past = drawn.start < times[drawn.link]
        damage = overlay_contacts(damage, select_rows(drawn, np.flatnonzero(~is_past)))
        is_open = (passes.start < times[passes.link]) & (passes.end > times[passes.link])
        is_redrawn = np.zeros(len(times), np.bool_)  # by link
        open_starts = np.full(len(times), np.iinfo(np.int64).max)
        open_starts[passes.link[is_open]] = passes.start[is_open]
        is_redrawn[drawn.link[is_past & (drawn.start >= open_starts[drawn.link])]] = True
        passes = select_rows(passes, np.flatnonzero(is_open & is_redrawn[passes.link]))
        if not len(passes.start):
            break
    return damage


def _draw_contacts(
    scenario: Scenario, seed: int, times: IntArray, past: Past | None
) -> ContactTable:
    """Return the planned contacts with the damage, the outages and the rates of `seed`."""
    plans, model = _list_schedules(scenario), scenario.error_model
    damage = _draw_branch_damage(scenario, seed, times)
    if model.outages:
        damage = overlay_contacts(damage, draw_outages(plans[-1], model, seed, past))
    table = remove_damage(scenario.plan, damage)
    if not model.has_rate_factors:
        return table
    passes = reduce(overlay_contacts, (find_passes(plan.contacts) for plan in reversed(plans)))
    return draw_rates(plans[0], table, passes, model, seed)


def _has_log_ended(base: Scenario, time: int) -> bool:
    """Return whether `base` has planned passes after `time`, and actual contacts without any."""
    if base.actual is None:
        return False
    tables = base.actual, base.plan.contacts
    logged_end, planned_end = (find_logged_period(base.plan, table)[1] for table in tables)
    return logged_end <= time < planned_end


def _find_open_outages(
    base: Scenario, past: ContactTable, time: int, times: IntArray
) -> ContactTable:
    """Return the outages of `past` that start before `time`, and end after their link's `times`.

    The end of an `actual_contacts` file is no outage. A log ends when its signals arrive.
    """
    outages = find_passes(subtract_contacts(base.plan.contacts, past))
    is_open = (outages.start < time) & (outages.end > times[outages.link])
    if base.actual:
        last_ends = np.zeros_like(times)
        np.maximum.at(last_ends, base.actual.link, base.actual.end)
        is_seen = outages.start + outages.delay < min(time, last_ends.max())
        is_open &= is_seen | (last_ends[outages.link] > outages.start)
    return select_rows(outages, np.flatnonzero(is_open))


def sample_branch_contacts(scenario: Scenario, seed: int) -> ContactTable:
    """Return the actual contacts before faults. An outage in progress lasts as in the past."""
    branches = _list_seed_branches(scenario)
    first_seed, *later_seeds = *(branch.past_seed for branch in branches), seed
    contacts = scenario.actual or scenario.plan.contacts
    if scenario.error_model.has_outages and not scenario.actual:
        times = np.zeros(len(scenario.plan.link_source), np.int64)
        contacts = _draw_contacts(scenario, first_seed, times, None)
    for branch, later_seed in zip(branches, later_seeds, strict=True):
        contacts = _draw_future(scenario, branch, later_seed, contacts)
    return contacts


def _draw_future(scenario: Scenario, branch: Branch, seed: int, past: ContactTable) -> ContactTable:
    """Return the actual contacts `past` until `branch`, and those of `seed` after it."""
    times, base = branch.link_times.copy(), get_past_scenario(scenario, branch.time)
    is_redrawn = scenario.error_model.has_outages and seed != branch.past_seed
    if not (is_redrawn or _has_log_ended(base, branch.time)):
        return past
    outages = _find_open_outages(base, past, branch.time, times)
    times[outages.link] = outages.end
    past_seed = None if scenario.actual else branch.past_seed
    outage_past = Past(branch.time, past_seed, base.plan.get_scheduled_plan().contacts)
    future = _draw_contacts(scenario, seed, times, outage_past if branch.time else None)
    return splice_contacts(past, future, times) if branch.time else future


def describe_actual_contacts(scenario: Scenario, time: int) -> list[str]:
    """Return warnings of how the samples after `time` use the scenario's `actual_contacts`."""
    base = get_base_scenario(scenario)
    plan, has_log_ended = base.plan, _has_log_ended(base, time)
    if base.actual is None or not (base.error_model.has_outages or has_log_ended):
        return []
    warnings = [
        f"the actual contacts record no pass after {describe_plan_time(plan, time)}; unlike a run "
        "of the scenario, the samples follow the plan and the error model from then on"
    ] * has_log_ended
    outages = _find_open_outages(base, base.actual, time, np.full(len(plan.link_source), time))
    is_down = np.zeros(len(plan.link_source), np.bool_)
    is_down[outages.link[outages.end == plan.end]] = True
    if is_down.any():
        warnings.append(
            f"the actual contacts have an outage of {describe_links(plan, is_down)} from before "
            f"{describe_plan_time(plan, time)} to the plan's end, which all samples keep"
        )
    return warnings


def sample_branch_crashes(scenario: Scenario, seed: int) -> list[Crash]:
    """Return the crashes that the error model draws."""
    plan, model = scenario.plan, scenario.error_model
    crashes = sample_crashes(plan, model, seed)
    for branch in reversed(_list_seed_branches(scenario)):
        past = sample_crashes(plan, model, branch.past_seed)
        crashes = [item for item in past if item.time < branch.time] + [
            item for item in crashes if item.time >= branch.time
        ]
    return crashes


def number_loss_links(base: Scenario) -> IntArray:
    """Return `ResolvedBranch.loss_links`. A link that `base` never plans gets its sort key."""
    plan = base.plan
    tables = merge_revisions(plan, base.revisions).contacts, plan.get_scheduled_plan().contacts
    is_planned = np.any([np.diff(table.offsets) > 0 for table in tables], axis=0)
    keys = compute_link_keys(plan.link_source, plan.link_destination, plan.link_type)
    return np.where(is_planned, is_planned.cumsum() - 1, keys)
