"""Builders for small scenarios. Times are in seconds and nodes are named by strings.

run_config = make_run_config(
    contacts=[
        *make_bidirectional_contacts("rover", "relay", 0, 600),
        ("relay", "earth", 900, 1500, 2e6, 240),
    ],
    flows=[make_flow("rover", "earth", count=10, size=64_000)],
    faults=[make_fault("rover", "relay", 100, 200)],
    crashes=[("relay", 700, 30)],
    storage={"relay": 1_000_000},
    settings=["routing.algorithm=cgr"],
)

A contact is (source, destination, start, end[, rate[, delay[, loss[, link_type]]]]). Node
indexes follow `nodes`, then first appearance; the node with index `i` is ipn:(i + 1).
"""

from dataclasses import replace

import numpy as np
from msgspec import structs

from lighttime.plan.constants import NEVER, NORMAL, SECOND, UNLIMITED
from lighttime.plan.model import Endpoint, Flow, Node, SubmissionList
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings
from lighttime.plan.submissions import attach_submissions
from lighttime.scenario.contact_list import (
    DEFAULT_LINK_TYPE,
    Contact,
    build_actual_table,
    build_contact_list,
)
from lighttime.scenario.model import ErrorModel, LinkFault, Scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.revisions import PlanUpdate, build_revised_plan
from lighttime.scenario.run_config import Crash
from lighttime.scenario.usable_time import reduce_to_usable_time


def to_nanoseconds(seconds):
    return NEVER if seconds is None else round(seconds * SECOND)


def make_bidirectional_contacts(first, second, *values):
    """Return a contact tuple for each direction between two nodes."""
    return [(first, second, *values), (second, first, *values)]


def make_flow(source, destination, **options):
    """Describe a flow; `options` are the keyword parameters of `_build_flow`."""
    return {"source": source, "destination": destination, **options}


def make_fault(source, destination, start=0, end=None, *, announced=False, **changes):
    """Describe a one-way outage or, with `changes`, a changed rate, delay, loss or burst."""
    if "delay" in changes:
        changes["delay"] = to_nanoseconds(changes["delay"])
    window = {"start": to_nanoseconds(start), "end": to_nanoseconds(end)}
    return source, destination, {"outage": not changes, "announced": announced, **window, **changes}


def _build_contact(
    source, destination, start, end, rate=1_000_000, delay=1, loss=0.0, link_type=DEFAULT_LINK_TYPE
):
    start, end, delay = map(to_nanoseconds, (start, end, delay))
    return Contact(source, destination, start, end, int(rate), delay, loss, link_type)


def _build_flow(
    index,
    node_indexes,
    plan_end,
    *,
    source,
    destination,
    count=1,
    size=1000,
    start=0,
    interval=1,
    lifetime=None,
    priority=NORMAL,
    report_to=None,
    green_size=0,
    retry=False,
    name=None,
    deadline=None,
    submissions=None,
    is_backlog=False,
):
    """`submissions`, a list of (time, size) or of (time, size, lifetime), makes a listed flow."""
    deadline = to_nanoseconds(deadline or lifetime)
    start, interval = to_nanoseconds(start), to_nanoseconds(interval)
    endpoints = [
        Endpoint(node_indexes[node], index + 1)
        for node in (source, destination, report_to or source)
    ]
    lifetime = plan_end + SECOND if lifetime is None else to_nanoseconds(lifetime)
    timing = (start, start + count * interval, interval)
    name = name or f"flow{index}"
    flow = Flow(name, *endpoints, *timing, size, lifetime, priority, green_size, retry, deadline)
    if is_backlog:
        flow = structs.replace(flow, original_source=flow.source)
    if submissions is None:
        return flow
    times, sizes, *lifetimes = zip(*submissions, strict=True)
    times, *lifetimes = (np.array([*map(to_nanoseconds, column)]) for column in (times, *lifetimes))
    deadlines = lifetimes if deadline == NEVER else []
    return attach_submissions(flow, SubmissionList(times, np.array(sizes), *lifetimes, *deadlines))


def _assert_disjoint(table):
    overlaps = (table.link[1:] == table.link[:-1]) & (table.start[1:] < table.end[:-1])
    assert not overlaps.any(), "contacts of one link overlap"


def make_scenario(
    contacts,
    flows=(),
    *,
    nodes=(),
    actual=None,
    faults=(),
    crashes=(),
    storage=None,
    non_transit=(),
    antennas=None,
    acquisition_time=0,
    plan_updates=(),
    end=None,
    error_model=None,
    settings=(),
    seed=0,
):
    """Build a `Scenario`.

    `crashes` holds (node, time, downtime) and `storage` maps node names to budgets. `settings` is
    a `Settings` or a list of "KEY=VALUE". `end` defaults to 60 s after the last possible arrival.
    `plan_updates` holds (time, contacts, informed node...); without a node, all are informed.
    """
    rows = [_build_contact(*contact) for contact in contacts]
    names = [*nodes, *(name for row in rows for name in row[:2])]
    names += [flow[key] for flow in flows for key in ("source", "destination")]
    indexes = {name: index for index, name in enumerate(dict.fromkeys(names))}
    if end is None:
        plan_end = max(row.end + row.delay for row in rows if row.end < NEVER) + 60 * SECOND
    else:
        plan_end = to_nanoseconds(end)
    budgets, antennas = storage or {}, antennas or {}
    updates = [
        PlanUpdate(
            to_nanoseconds(time),
            build_contact_list(_build_contact(*contact) for contact in revised_contacts),
            [indexes[name] for name in informed_nodes] or None,
        )
        for time, revised_contacts, *informed_nodes in plan_updates
    ]
    plan, revisions = build_revised_plan(
        [
            Node(
                name,
                index + 1,
                budgets.get(name, UNLIMITED),
                name not in non_transit,
                antennas.get(name),
            )
            for name, index in indexes.items()
        ],
        build_contact_list(rows),
        updates,
        plan_end,
    )
    flows = [_build_flow(index, indexes, plan_end, **flow) for index, flow in enumerate(flows)]
    plan = replace(plan, flows=flows)
    _assert_disjoint(plan.contacts)
    if actual is not None:
        actual_rows = [_build_contact(*contact) for contact in actual]
        actual = build_actual_table(plan, build_contact_list(actual_rows))
        _assert_disjoint(actual)

    def find_links(source, destination):
        return plan.find_links(indexes[source], indexes[destination])

    if not isinstance(settings, Settings):
        settings = load_settings(assignments=settings or ())
    scenario = Scenario(
        name="test",
        plan=plan,
        actual=actual,
        faults=[LinkFault(find_links(*hop), **fields) for *hop, fields in faults],
        crashes=[Crash(indexes[node], *map(to_nanoseconds, times)) for node, *times in crashes],
        error_model=error_model or ErrorModel(),
        settings=settings,
        seed=seed,
        revisions=revisions,
    )
    return reduce_to_usable_time(scenario, to_nanoseconds(acquisition_time))


def make_run_config(contacts, flows=(), *, payload_mode="real", speed=None, **options):
    """Build a `RunConfig`; `options` are the keyword parameters of `make_scenario`."""
    scenario = make_scenario(contacts, flows, **options)
    return build_run_config(scenario, payload_mode=payload_mode, speed=speed)
