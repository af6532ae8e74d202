"""Resolution of a scenario and the run options into a `RunConfig`."""

from collections.abc import Callable, Sequence
from dataclasses import replace

import numpy as np
from msgspec import structs

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.document import raise_problems
from lighttime.plan.errors import InputError
from lighttime.plan.fragments import FRAGMENT_LIMITS_TABLE
from lighttime.plan.input_buffers import assign_input_buffers
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.plan.overrides import get_flow_settings, get_node_settings
from lighttime.plan.priority_changes import PriorityChange, PriorityTable
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings, validate_settings
from lighttime.plan.units import format_duration
from lighttime.protocol.routing.cost_tables import release_table_ring
from lighttime.scenario.antenna_conflicts import remove_antenna_conflicts
from lighttime.scenario.backlog import (
    check_backlog_deadlock,
    check_backlog_storage,
    choose_backlog_fragments,
)
from lighttime.scenario.branch_samples import (
    number_loss_links,
    sample_branch_crashes,
    sample_contacts,
)
from lighttime.scenario.branches import (
    describe_immutable_key,
    get_past_scenario,
    list_immutable_keys,
)
from lighttime.scenario.change_types import Branch, ResolvedBranch
from lighttime.scenario.damage import apply_fault, remove_reacquisitions
from lighttime.scenario.intervals import (
    clip_to_windows,
    has_equal_contacts,
    overlay_contacts,
    select_rows,
    subtract_contacts,
)
from lighttime.scenario.model import MAX_SEED, Scenario
from lighttime.scenario.products import change_products, list_priority_changes
from lighttime.scenario.revisions import find_sender_known_contacts, merge_revisions
from lighttime.scenario.run_config import Crash, PayloadMode, PlanRevision, RunConfig
from lighttime.scenario.traffic_limit import check_traffic_limit
from lighttime.scenario.traffic_selection import select_plan_traffic, select_scenario_traffic
from lighttime.scenario.usable_time import restore_schedule
from lighttime.solvers.planned_past import PlannedPast
from lighttime.solvers.route_samples import limit_fragment_sizes
from lighttime.solvers.tables import build_routing_tables

TableBuilder = Callable[[Plan, Settings, PlannedPast | None], dict[str, IntArray]]


def resolve_plan(
    plan: Plan, settings: Settings, duration: int | None = None, load: float = 1.0
) -> Plan:
    """Return `plan` with the budgets and lifetimes of `settings`.

    Its traffic is multiplied by `load`, and ends at `duration`. Neither changes its backlog.
    """
    validate_settings(settings, plan)
    nodes = []
    for node in plan.nodes:
        storage = get_node_settings(settings, node.name).storage
        nodes.append(structs.replace(node, storage_bytes=storage or node.storage_bytes))
    nodes = assign_input_buffers(plan, nodes)
    flows = []
    for flow in plan.flows:
        if lifetime := get_flow_settings(settings, flow).lifetime:
            flow = flow.replace_lifetime(lifetime)
        flows.append(flow)
    plan = replace(plan, nodes=nodes, flows=flows, fragment_count_limits=(UNLIMITED,) * len(nodes))
    return select_plan_traffic(plan, duration, load)


def _sample_faulty_contacts(scenario: Scenario, seed: int) -> ContactTable:
    """Return the actual contacts of `seed`, with the scripted faults."""
    actual = sample_contacts(scenario, seed)
    for fault in scenario.faults:
        actual = apply_fault(actual, fault)
    return remove_reacquisitions(actual, scenario.plan, scenario.faults)


def _apply_actual_rates(table: ContactTable, actual: ContactTable) -> ContactTable:
    """Split rows only where the rate changes, so that they do not reveal silent outages."""
    parts, table_rows = clip_to_windows(actual, table.offsets, table.start, table.end)
    rows = np.flatnonzero(parts.rate != table.rate[table_rows])
    if not len(rows):
        return table
    columns = {name: getattr(parts, name)[rows] for name in ("start", "end", "rate")}
    return overlay_contacts(table, select_rows(table, table_rows[rows], **columns))


def _apply_unplanned_rates(scenario: Scenario, seed: int, believed: ContactTable) -> ContactTable:
    """Return `believed`, with actual rates in the time whose signals get no antenna on arrival.

    That depends on later revisions, which must not alter the rate of a transmission.
    """
    plan = scenario.plan
    unplanned = subtract_contacts(believed, plan.contacts)
    if not len(unplanned.start):
        return believed
    extended = replace(plan, contacts=overlay_contacts(plan.contacts, unplanned))
    actual = _sample_faulty_contacts(replace(scenario, plan=extended), seed)
    return _apply_actual_rates(believed, subtract_contacts(actual, plan.contacts))


def resolve_contacts(scenario: Scenario, seed: int) -> tuple[ContactTable, ContactTable]:
    """Return `RunConfig.radio` and `RunConfig.actual`."""
    planned, sampled = scenario.plan.contacts, _sample_faulty_contacts(scenario, seed)
    believed = find_sender_known_contacts(scenario)
    believed, actual = remove_antenna_conflicts(scenario.plan, believed, sampled)
    if actual is planned:
        return believed, actual
    actual = clip_to_windows(actual, planned.offsets, planned.start, planned.end)[0]
    radio = _apply_actual_rates(planned, sampled)
    if believed is not planned:
        radio = subtract_contacts(radio, subtract_contacts(planned, believed))
        radio = overlay_contacts(_apply_unplanned_rates(scenario, seed, believed), radio)
    announced = [fault for fault in scenario.faults if fault.outage and fault.announced]
    for fault in announced:
        radio = apply_fault(radio, fault)
    return remove_reacquisitions(radio, scenario.plan, announced), actual


def _find_unplanned_time(scenario: Scenario) -> ContactTable | None:
    if scenario.actual is None:
        return None
    scheduled = restore_schedule(scenario)
    planned = merge_revisions(scheduled.plan, scheduled.revisions).contacts
    unplanned = subtract_contacts(scenario.actual, planned)
    return unplanned if len(unplanned.start) else None


def resolve_crashes(scenario: Scenario, seed: int) -> list[Crash]:
    """Return `RunConfig.crashes`. Overlapping or adjacent downtimes of one node are merged."""
    crashes, plan_end = scenario.crashes + sample_branch_crashes(scenario, seed), scenario.plan.end
    merged: list[Crash] = []
    for crash in sorted(crashes, key=lambda crash: (crash.node, crash.time)):
        last = merged[-1] if merged else None
        if last and last.node == crash.node and crash.time <= last.time + last.downtime:
            downtime = max(last.downtime, crash.time + crash.downtime - last.time)
            merged[-1] = structs.replace(last, downtime=downtime)
        elif crash.time < plan_end:
            merged.append(crash)
    return sorted(merged, key=lambda crash: crash.time)


def _plan_first_revision(
    scenario: Scenario, plan: Plan, settings: Settings, build_tables: TableBuilder
) -> tuple[Plan, dict[str, IntArray]]:
    """Return `plan` with its fragment sizes, and the routing tables of its first revision."""
    raise_problems(check_traffic_limit(scenario, plan, settings))
    revisions = scenario.revisions
    first_plan = replace(plan, contacts=revisions[0].contacts) if revisions else plan
    tables = build_tables(first_plan, settings, None)
    plan = replace(plan, flows=limit_fragment_sizes(first_plan, settings, tables))
    plan = choose_backlog_fragments(scenario, plan, settings)
    raise_problems(check_traffic_limit(scenario, plan, settings))  # with the routes' fragment sizes
    return plan, tables


def _is_redundant(scenario: Scenario, revision: PlanRevision, earlier: list[PlanRevision]) -> bool:
    """Return whether each node of `revision` already has its contacts, settings and forecast."""
    changes = (item.change for item in scenario.list_branches() if item.time == revision.time)
    if any(change.assignments or change.products for change in changes):
        return False
    all_nodes = range(len(scenario.plan.nodes))
    nodes = set(all_nodes if revision.nodes is None else revision.nodes)
    for known in reversed(earlier):
        if informed_nodes := nodes.intersection(all_nodes if known.nodes is None else known.nodes):
            if not has_equal_contacts(known.contacts, revision.contacts):
                return False
            nodes -= informed_nodes
    return True


def _plan_revision(
    scenario: Scenario,
    plan: Plan,
    settings: Settings,
    revision: PlanRevision,
    earlier: list[PlanRevision],
    build_tables: TableBuilder,
) -> PlanRevision:
    """Return a later `revision` with its routing tables and fragment sizes."""
    earlier = [item for item in earlier if not item.is_redundant]
    # A new plan starts from an estimate of the past, so it can lose what the one in force delivers.
    if _is_redundant(scenario, revision, earlier):
        return structs.replace(revision, routing_tables={}, is_redundant=True)
    revised_plan = replace(plan, contacts=revision.contacts)
    times = [item.time for item in (*earlier, revision)]
    past = PlannedPast(times, [item.routing_tables for item in earlier]) if revision.time else None
    tables = build_tables(revised_plan, settings, past)
    flows = limit_fragment_sizes(revised_plan, settings, tables)
    raise_problems(check_traffic_limit(scenario, replace(plan, flows=flows), settings))
    tables[FRAGMENT_LIMITS_TABLE] = np.array([flow.max_fragment_size for flow in flows], np.int64)
    release_table_ring(tables)
    return structs.replace(revision, routing_tables=tables, is_redundant=False)


def _resolve_past_radios(scenario: Scenario, seed: int, radio: ContactTable) -> list[ContactTable]:
    """Return `ResolvedBranch.radio` of each branch. `radio` holds after the last."""
    radios = []
    for source in reversed(scenario.list_branches()):
        seed = source.get_past_seed(seed)
        base_radio = resolve_contacts(get_past_scenario(scenario, source.time), seed)[0]
        # A replay that tests a cause may have edited the past itself.
        is_past_edited = radio is not base_radio and any(
            (subtract_contacts(*pair).start < source.time).any()
            for pair in ((radio, base_radio), (base_radio, radio))
        )
        radios.append(radio := radio if is_past_edited else base_radio)
    return radios[::-1]


def _resolve_branches(
    scenario: Scenario,
    sources: list[Branch],
    plan: Plan,
    settings: Settings,
    radios: list[ContactTable],
) -> tuple[list[ResolvedBranch], list[Plan]]:
    """Return the branches, and `plan` with the forecast before each and after the last.

    `plan` has the forecast of plan time 0, which includes the change of a branch at that time.
    """
    branches, plans, changes = [], [plan], list[PriorityChange]()
    loss_links = number_loss_links(get_past_scenario(scenario, 0)) if sources else np.arange(0)
    for source, radio in zip(sources, radios, strict=True):
        rules, earlier_settings = source.change.products, settings
        settings = load_settings(assignments=source.change.assignments, base=settings)
        immutable_keys = list_immutable_keys(earlier_settings, settings)
        raise_problems([*map(describe_immutable_key, immutable_keys)])
        if source.time:
            source = structs.replace(source, flows=plan.flows)
            changes = list_priority_changes(plan.flows, rules, source.time, changes)
            plan = replace(plan, flows=change_products(plan.flows, rules, source.time))
        branches.append(ResolvedBranch(source, radio, settings, loss_links, changes))
        plans.append(plan)
    return branches, plans


def _remove_reservations(revision: PlanRevision, changes: list[PriorityChange]) -> PlanRevision:
    """Return `revision` without the paths that were planned for the former priorities."""
    table = revision.routing_tables.get("reservations")
    if table is None or not changes:
        return revision
    priorities = PriorityTable(changes)
    keys = table[1:3].T.tolist()
    is_kept = [priorities.find_priority(stream, number, -1)[0] < 0 for stream, number in keys]
    tables = revision.routing_tables | {"reservations": table.compress(is_kept, axis=1)}
    return structs.replace(revision, routing_tables=tables)


def build_run_config(
    scenario: Scenario,
    settings: Settings | None = None,
    *,
    seed: int | None = None,
    duration: int | None = None,
    payload_mode: PayloadMode = "real",
    speed: float | None = None,
    load: float = 1.0,
    fast_forward: int = 0,
    build_tables: TableBuilder | None = None,
    past_revisions: Sequence[PlanRevision] = (),
) -> RunConfig:
    """Resolve `scenario`. `settings` and `seed` replace its own; `duration` is in nanoseconds.

    `build_tables` replaces `build_routing_tables`, for example with a cache. `past_revisions` are
    the first revisions of the result, or its only plan, if another run has resolved them.
    """
    build_tables = build_tables or build_routing_tables
    settings = settings or scenario.settings
    seed = scenario.seed if seed is None else seed
    if not isinstance(seed, int | np.integer):
        raise InputError(f"seed: expected an integer, got {seed!r}")
    seed = int(seed)
    if not 0 <= seed <= MAX_SEED:
        raise InputError(f"seed {seed} is outside the range 0 to {MAX_SEED}")
    if fast_forward and speed is None:
        raise InputError("--fast-forward needs --speed N; with `max` the whole run is unpaced")
    if not 0 <= fast_forward < scenario.plan.end:
        plan_end = format_duration(scenario.plan.end)
        raise InputError(f"--fast-forward must be before the plan's end at {plan_end}")
    scenario = select_scenario_traffic(scenario, duration, load)
    sources = scenario.list_branches()
    has_initial_branch = bool(sources) and not sources[0].time
    radio, actual = resolve_contacts(scenario, seed)
    # The first plan and forecast determine the input buffers and the fragment sizes.
    first_plan = get_past_scenario(scenario, 1).plan
    if has_initial_branch:
        first_plan = replace(first_plan, flows=sources[0].flows)
    plan = replace(
        resolve_plan(first_plan, settings),
        contacts=scenario.plan.contacts,
        schedule=scenario.plan.schedule,
    )
    if has_initial_branch:
        sources[0] = structs.replace(sources[0], flows=plan.flows)
        plan = replace(plan, flows=change_products(plan.flows, sources[0].change.products, 0))
    build_first = (lambda *_: past_revisions[0].routing_tables) if past_revisions else build_tables
    plan, routing_tables = _plan_first_revision(scenario, plan, settings, build_first)
    radios = _resolve_past_radios(scenario, seed, radio)
    branches, plans = _resolve_branches(scenario, sources, plan, settings, radios)
    revisions = [
        structs.replace(item, routing_tables=routing_tables) for item in scenario.revisions[:1]
    ]
    revisions += past_revisions[1:]
    for revision in scenario.revisions[len(revisions) :]:
        if count := sum(source.time <= revision.time for source in sources):
            branch = branches[count - 1]
            planned = _plan_revision(
                scenario, plans[count], branch.settings, revision, revisions, build_tables
            )
            revisions.append(_remove_reservations(planned, branch.priority_changes))
        else:
            revisions.append(
                _plan_revision(scenario, plan, settings, revision, revisions, build_tables)
            )
    plan = plans[-1]
    raise_problems(check_backlog_storage(scenario, plan, settings))
    raise_problems(check_backlog_deadlock(scenario, plan, settings))
    return RunConfig(
        name=scenario.name,
        plan=plan,
        radio=radio,
        actual=actual,
        crashes=resolve_crashes(scenario, seed),
        settings=settings,
        seed=seed,
        payload_mode=payload_mode,
        speed=speed,
        unplanned=_find_unplanned_time(scenario),
        fast_forward=fast_forward,
        load=float(load),
        revisions=revisions,
        routing_tables={} if revisions else routing_tables,
        contact_inputs=scenario.get_contact_inputs(),
        scripted_changes=tuple(branches[: len(scenario.scripted_changes)]),
        branch=branches[-1] if scenario.branch else None,
    )
