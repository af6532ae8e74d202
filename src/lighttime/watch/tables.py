"""The tables of the live page: links, stores, backlog and deadlines."""

from functools import lru_cache
from typing import Final

import numpy as np

from lighttime.analysis.formatting import format_percent, format_time
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.emulator.samples import MAX_RISK_COUNT, NodeSample, rank_risk
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, UNLIMITED
from lighttime.plan.model import ContactTable, IntArray
from lighttime.plan.units import describe_duration, describe_rate, describe_size
from lighttime.protocol import stored_totals
from lighttime.watch.observer import Observation, RunInput

FULL_SHARE: Final = 0.9  # of a store's capacity
_MAX_CACHED_ROW_COUNT: Final = 1 << 16
_BACKLOG_COLUMNS: Final = {
    "not routed yet": (stored_totals.STATE_COUNT,),
    "queued": (schema.STATE_QUEUED,),
    "no next hop": (schema.STATE_NO_ROUTE,),
    "next hop full": (schema.STATE_NEIGHBOR_FULL,),
    "sent, unconfirmed": (schema.STATE_UNCONFIRMED,),
    "at destination": (schema.STATE_AT_DESTINATION, schema.STATE_HANDED_OVER),
}
_RISK_TEXTS: Final = {
    stored_totals.RISK_PASSED: "deadline has passed",
    stored_totals.RISK_NO_ROUTE: "no route",
    stored_totals.RISK_LATE_ARRIVAL: "projected to be late",
    stored_totals.RISK_ABANDONED: "no route in time",
    stored_totals.RISK_UNCONFIRMED: "sent but unconfirmed; a repeat on that hop would be late",
}


def list_known_samples(observation: Observation) -> list[NodeSample]:
    """Return the samples of the nodes that are neither silent nor down."""
    return [sample for sample in observation.samples.values() if not sample.is_down]


def sum_backlog(samples: list[NodeSample]) -> IntArray:
    """Return payload bytes by priority and STATE_* value; the last column has the unrouted."""
    shape = len(samples), len(PRIORITY_NAMES)
    routed = np.array([s.sizes for s in samples], np.int64).reshape(
        *shape, stored_totals.STATE_COUNT
    )
    unrouted = np.array([s.unrouted_sizes for s in samples], np.int64).reshape(*shape, 1)
    sizes: IntArray = np.concatenate([routed, unrouted], axis=2).sum(axis=0)
    return sizes


def find_open_rows(table: ContactTable, time: int) -> IntArray:
    return np.flatnonzero((table.start <= time) & (time < table.end))


def _format_size(size: int) -> str:
    return describe_size(size) if size else NO_VALUE


def tabulate_backlog(observation: Observation) -> TextTable:
    sizes = sum_backlog(list_known_samples(observation))
    rows = [
        (
            name,
            describe_size(int(row.sum())),
            *(_format_size(int(row[list(states)].sum())) for states in _BACKLOG_COLUMNS.values()),
        )
        for name, row in zip(PRIORITY_NAMES, sizes, strict=True)
    ]
    caption = (
        "Payload bytes of all stored copies. A bundle that is sent but unconfirmed may also be at "
        "the next node. A source routes its submissions when it could first send them."
    )
    headers = ("priority", "total", *_BACKLOG_COLUMNS)
    return TextTable("Backlog by priority", headers, rows[::-1], caption)


def tabulate_risks(observation: Observation) -> TextTable:
    plan = observation.run_input.run_config.plan
    risks = [(risk, s.node) for s in list_known_samples(observation) for risk in s.risks]
    risks.sort(key=lambda item: rank_risk(item[0].reason, item[0].deadline))
    rows = []
    for risk, node in risks:
        flow = plan.flows[risk.stream]
        name = flow.get_submission_name(risk.sequence) or f"{flow.name}:{risk.sequence}"
        arrival = format_time(plan, risk.arrival) if risk.arrival < NEVER else NO_VALUE
        cause = (format_time(plan, risk.deadline), arrival, _RISK_TEXTS[risk.reason])
        rows.append((name, plan.nodes[node].name, describe_size(risk.size), *cause))
    caption = (
        f"A row is one flow at one node, which lists up to {MAX_RISK_COUNT}, and names its "
        "earliest deadline. Projections are the router's, which knows neither later outages nor "
        "other nodes' queues. An unconfirmed bundle may have arrived. Bundles that are not routed "
        "yet have no projection, and clients' bundles have no deadline."
    )
    headers = ("first bundle", "at", "bytes", "deadline", "projected arrival", "risk")
    return TextTable("Deadlines at risk", headers, rows, caption)


def tabulate_stores(observation: Observation) -> TextTable:
    """List the nodes without figures first, and then the fullest."""
    items = []
    for index, node in enumerate(observation.run_input.run_config.plan.nodes):
        sample, capacity = observation.samples.get(index), node.bundle_capacity
        budget = describe_size(capacity)
        if sample is None or sample.is_down:
            state = "silent" if sample is None else "down"
            items.append((np.inf, 0, (node.name, NO_VALUE, budget, NO_VALUE, state)))
        else:
            size, is_limited = sample.used_size, capacity < UNLIMITED
            percent = format_percent(size, capacity) if is_limited else NO_VALUE
            share = size / max(1, capacity) * is_limited
            items.append((share, size, (node.name, describe_size(size), budget, percent, "up")))
    items.sort(key=lambda item: (-item[0], -item[1]))
    highlighted = range(sum(item[0] >= FULL_SHARE for item in items))
    caption = "With bundle overhead and partial blocks. The capacity excludes input buffers."
    headers = ("node", "used", "capacity", "full", "state")
    return TextTable("Stores", headers, [item[2] for item in items], caption, highlighted)


@lru_cache(_MAX_CACHED_ROW_COUNT)
def _format_contact(run_input: RunInput, row: int) -> tuple[str, ...]:
    plan, actual = run_input.run_config.plan, run_input.run_config.actual
    rate, delay = describe_rate(actual.rate.item(row)), describe_duration(actual.delay.item(row))
    return plan.format_link(actual.link.item(row)), "open", rate, delay


def tabulate_links(observation: Observation) -> TextTable:
    """List the outages first. No cell reveals a fault that has not begun."""
    run_input, time = observation.run_input, observation.plan_time
    plan, actual = run_input.run_config.plan, run_input.run_config.actual
    passes, outages = run_input.planned_passes, run_input.outages
    ends = {
        passes.link.item(row): format_time(plan, passes.end.item(row))
        for row in find_open_rows(passes, time).tolist()
    }
    down_links = outages.link[find_open_rows(outages, time)].tolist()
    rows: list[tuple[str, ...]] = [
        (plan.format_link(link), "down", NO_VALUE, NO_VALUE, ends[link]) for link in down_links
    ]
    rows += [
        (*_format_contact(run_input, row), ends.get(actual.link.item(row), NO_VALUE))
        for row in find_open_rows(actual, time).tolist()
    ]
    caption = f"At {format_time(plan, time)}, at the sender. A link is down if it is only planned."
    headers = ("link", "state", "rate", "delay", "planned end")
    return TextTable("Open links", headers, rows, caption, range(len(down_links)))
