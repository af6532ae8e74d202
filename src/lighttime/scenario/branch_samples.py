"""The random input of a sample: one seed before a branch, another after it.

Every draw refers to the passes and links of the scenario without the changes, so that all changes
get the same damage and losses wherever they keep a contact. journal/samples.md has the reasons.
"""

from collections.abc import Callable
from dataclasses import replace
from functools import cache, partial, reduce
from itertools import pairwise
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.scenario.branches import get_base_scenario, get_past_scenario, has_log_ended
from lighttime.scenario.change_types import Branch
from lighttime.scenario.conditions import DAMAGE_KINDS
from lighttime.scenario.contact_list import compute_link_keys
from lighttime.scenario.damage import (
    draw_damage,
    draw_rates,
    remove_damage,
    sample_actual_contacts,
    sample_crashes,
)
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import (
    clip_to_windows,
    find_passes,
    overlay_contacts,
    select_rows,
    splice_contacts,
    subtract_contacts,
)
from lighttime.scenario.link_values import (
    apply_link_values,
    find_slow_links,
    select_worse_values,
    transfer_link_values,
)
from lighttime.scenario.model import MAX_SEED, ErrorModel, Scenario
from lighttime.scenario.outages import Past, draw_outages
from lighttime.scenario.partial_files import describe_links, find_logged_period
from lighttime.scenario.revisions import merge_revisions
from lighttime.scenario.run_config import Crash
from lighttime.scenario.tracks import find_tracks

_MAX_DRAW_COUNT: Final = 16  # per pass in progress; it stays intact after that many contradictions
_SEED_STRIDE: Final = 0x9E3779B97F4A7C15


def _list_schedules(scenario: Scenario) -> list[Plan]:
    """Return the scheduled plan before all branches, after each that adds time, and at the end."""
    branches = scenario.list_branches()
    later = [branch for previous, branch in pairwise(branches) if previous.change.new_contacts]
    scenarios = [get_past_scenario(scenario, item.time) for item in branches[:1] + later]
    return [item.plan.get_scheduled_plan() for item in (*scenarios, scenario)]


def list_seed_branches(scenario: Scenario) -> list[Branch]:
    """Return the branches whose past all seeds share."""
    return [branch for branch in scenario.list_branches() if not branch.keeps_seed]


def _find_draw_times(base: Plan, passes: ContactTable, added: ContactTable) -> IntArray:
    """Return the time that keys each draw for `added`. An extension fails as its pass does."""
    times = added.start.copy()
    padded = replace(added, start=added.start - 1, end=added.end + 1)
    parts, rows = clip_to_windows(padded, passes.offsets, passes.start, passes.end)
    if len(rows):
        indexes = clip_to_windows(parts, padded.offsets, padded.start, padded.end)[1]
        times[indexes] = passes.start[find_tracks(base, passes)][rows]
    return times


def _draw_branch_damage(scenario: Scenario, seed: int, times: IntArray) -> ContactTable:
    """Return the damage of `seed`, on the condition that none starts before its link's `times`."""
    (base, *later_plans), model = _list_schedules(scenario), scenario.error_model
    passes, known_contacts = find_passes(base.contacts), base.contacts
    schedule = get_past_scenario(scenario, 0).plan.schedule
    damage = select_rows(passes, np.arange(0))
    for plan in later_plans:
        if len((added := subtract_contacts(plan.contacts, known_contacts)).start):
            added_passes = find_passes(added)
            draw_times = _find_draw_times(base, passes, added_passes)
            drawn = draw_damage(base, added_passes, model, seed, draw_times)
            damage = overlay_contacts(damage, drawn)
            known_contacts = overlay_contacts(known_contacts, added)
    for index in range(_MAX_DRAW_COUNT):
        drawn = draw_damage(
            base, passes, model, (seed + index * _SEED_STRIDE) & MAX_SEED, schedule=schedule
        )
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
    if not scenario.list_branches():
        return sample_actual_contacts(scenario.plan, scenario.error_model, seed)
    plans, model = _list_schedules(scenario), scenario.error_model
    damage = _draw_branch_damage(scenario, seed, times)
    if model.outages:
        damage = overlay_contacts(damage, draw_outages(plans[-1], model, seed, past))
    table = remove_damage(scenario.plan, damage)
    if not model.has_rate_factors:
        return table
    passes = reduce(overlay_contacts, (find_passes(plan.contacts) for plan in reversed(plans)))
    return draw_rates(plans[0], table, passes, model, seed)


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


def _remove_unlogged_time(scenario: Scenario) -> ContactTable:
    """Return `scenario.actual` without the passes that changes have added after its log's end.

    A change before that end took the log for a complete record, and gave them its shortfall.
    """
    own, actual = get_past_scenario(scenario, 0), scenario.actual
    assert actual
    assert own.actual
    logged_end = find_logged_period(own.plan, own.actual)[1]
    later = select_rows(actual, np.flatnonzero(actual.start >= logged_end))
    return subtract_contacts(actual, subtract_contacts(later, own.actual))


def _tabulate_actual_values(scenario: Scenario, actual: ContactTable) -> ContactTable:
    """Return the planned time with the values of `actual`. No branch alters those before it.

    Time that `actual` lacks has its link's median in the scenario's own files. From the first seed
    branch after the end of a log, it has the planned values.
    """
    planned, own = scenario.plan.contacts, get_past_scenario(scenario, 0)
    values = transfer_link_values(planned, planned, actual, "unchanged")
    unlisted = subtract_contacts(planned, actual)
    medians = transfer_link_values(unlisted, own.plan.contacts, own.actual or actual)
    if medians is not unlisted:
        values = overlay_contacts(values, medians)
    branches = (item for item in list_seed_branches(scenario) if has_log_ended(scenario, item.time))
    if values is planned or (branch := next(branches, None)) is None:
        return values
    logged = transfer_link_values(planned, planned, _remove_unlogged_time(scenario), "unchanged")
    return splice_contacts(values, logged, branch.link_times)


def tabulate_link_values(scenario: Scenario, measured: ContactTable | None) -> ContactTable:
    """Return the planned time, with the values of the actual contacts and of `measured`."""
    planned = scenario.plan.contacts
    values = _tabulate_actual_values(scenario, scenario.actual) if scenario.actual else planned
    return select_worse_values(planned, values, measured or planned)


def _apply_stated_values(
    scenario: Scenario, table: ContactTable, values: ContactTable, model: ErrorModel
) -> ContactTable:
    """The scenario's own files decide which links are slow, so that all options agree."""
    own = get_past_scenario(scenario, 0)
    slow_links = find_slow_links(own.plan, own.actual, model)
    return apply_link_values(table, scenario.plan, values, model, slow_links)


def sample_contacts(
    scenario: Scenario,
    seed: int,
    *,
    future_model: ErrorModel | None = None,
    measured: ContactTable | None = None,
    is_recorded: bool = True,
) -> ContactTable:
    """Return the actual contacts of one sample, before the scripted faults.

    They are the plan after its changes, with the actual and `measured` values, less either the
    recorded outages or drawn ones. `future_model` draws all time that the seeds do not share.
    With `is_recorded`, the actual contacts hold until the first branch that draws.
    """
    if scenario.is_sampled and scenario.actual:
        return scenario.actual
    plan, branches = scenario.plan, list_seed_branches(scenario)
    seeds = [*(branch.past_seed for branch in branches), seed]
    models = [scenario.error_model] * len(branches) + [future_model or scenario.error_model]
    get_values = cache(lambda: tabulate_link_values(scenario, measured))

    def draw_stage(index: int, times: IntArray, past: Past | None) -> ContactTable:
        model = models[index]
        table = _draw_contacts(replace(scenario, error_model=model), seeds[index], times, past)
        return _apply_stated_values(scenario, table, get_values(), model)

    if models[0].has_outages and not (scenario.actual and (is_recorded or branches)):
        contacts = draw_stage(0, np.zeros(len(plan.link_source), np.int64), None)
    else:
        contacts = scenario.actual or plan.contacts
        if measured:
            contacts = apply_link_values(contacts, plan, get_values(), ErrorModel())
    for index, branch in enumerate(branches, 1):
        is_redrawn = models[index].has_outages and seeds[index] != branch.past_seed
        if is_redrawn or has_log_ended(scenario, branch.time):
            contacts = _splice_future(scenario, branch, contacts, partial(draw_stage, index))
    return contacts


def _splice_future(
    scenario: Scenario,
    branch: Branch,
    past: ContactTable,
    draw: Callable[[IntArray, Past | None], ContactTable],
) -> ContactTable:
    """Return `past` until `branch`, and drawn contacts after it. An outage in progress lasts."""
    times, base = branch.link_times.copy(), get_past_scenario(scenario, branch.time)
    if not branch.time:
        return draw(times, None)
    planned = overlay_contacts(scenario.plan.contacts, base.plan.contacts)
    extended = replace(base, plan=replace(base.plan, contacts=planned))
    outages = _find_open_outages(extended, past, branch.time, times)
    times[outages.link] = outages.end
    past_seed = None if scenario.actual else branch.past_seed
    future = draw(times, Past(branch.time, past_seed, base.plan.get_scheduled_plan().contacts))
    return splice_contacts(past, future, times)


def remove_future_damage(scenario: Scenario) -> Scenario:
    """Return `scenario` with no random outage or crash that begins after its branch."""
    branch = scenario.branch
    assert branch
    model, no_damage = scenario.error_model, dict.fromkeys(DAMAGE_KINDS, 0.0)
    rules = [structs.replace(rule, **no_damage) for rule in model.links]
    intact_model = structs.replace(model, **no_damage, links=rules, outages=[], crashes={})
    intact = replace(scenario, error_model=intact_model)

    def draw_future(times: IntArray, past: Past | None) -> ContactTable:
        table = _draw_contacts(intact, scenario.seed, times, past)
        values = tabulate_link_values(scenario, None)
        return _apply_stated_values(scenario, table, values, intact_model)

    contacts = sample_contacts(scenario, scenario.seed)
    crashes = sample_branch_crashes(scenario, scenario.seed)
    return replace(
        scenario,
        actual=_splice_future(scenario, branch, contacts, draw_future),
        is_sampled=True,
        error_model=structs.replace(model, crashes={}),
        crashes=scenario.crashes + [item for item in crashes if item.time < branch.time],
    )


def describe_actual_contacts(scenario: Scenario, time: int) -> list[str]:
    """Return warnings of how the samples after `time` use the scenario's `actual_contacts`."""
    base = get_base_scenario(scenario)
    plan, is_log = base.plan, has_log_ended(base, time)
    if base.actual is None or not (base.error_model.has_outages or is_log):
        return []
    warnings = [
        f"the actual contacts record no pass after {describe_plan_time(plan, time)}; unlike a run "
        "of the scenario, the samples follow the plan and the error model from then on"
    ] * is_log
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
    for branch in reversed(list_seed_branches(scenario)):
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
