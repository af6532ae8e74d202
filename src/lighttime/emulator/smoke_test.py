"""Fault-free replays for `check`: of all traffic, and of each flow's first submission.

They find what bounds on volume and light time omit: store-and-forward airtime, headers, planned
loss, storage reserves, and fragments that fit no contact or store.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import reduce
from typing import Final, NamedTuple

import numpy as np
from msgspec import structs

from lighttime.emulator.in_process import Simulation
from lighttime.ledger.columns import FIRST_FIELD_COLUMN, KIND_COLUMN, TIME_COLUMN, convert_rows
from lighttime.ledger.schema import DELIVER
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.model import Flow, IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.scenario.branches import insert_scripted_change
from lighttime.scenario.change_types import Branch, Change
from lighttime.scenario.model import Scenario
from lighttime.scenario.products import change_products
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import PlanRevision

_MAX_NODE_COUNT: Final = 200
_MAX_CONTACT_COUNT: Final = 250_000
_MAX_FLOW_COUNT: Final = 32
_MAX_BUNDLE_COUNT: Final = 2000
_MAX_EVENT_COUNT: Final = 50_000
_STEP_COUNT: Final = 1000


class Delivery(NamedTuple):
    size: int  # of the payload
    late_count: int  # of submissions


def _count_bundles(flow: Flow, plan_end: int, settings: Settings) -> int:
    return flow.count_submissions(plan_end) + flow.count_bytes(plan_end) // get_base_bundle_size(
        settings
    )


def _select_samples(flows: list[Flow], plan_end: int, settings: Settings) -> list[Flow]:
    samples, bundle_count = [], 0
    for flow in flows[:: 1 + len(flows) // _MAX_FLOW_COUNT]:
        sample = flow.select_period(0, flow.start + 1)
        count = _count_bundles(sample, plan_end, settings)
        if 0 < count <= _MAX_BUNDLE_COUNT - bundle_count:
            samples.append(sample)
            bundle_count += count
    return samples


def _replay_flows(
    plan: Plan,
    settings: Settings,
    revisions: Sequence[PlanRevision],
    seed: int,
    end: int,
    changes: Sequence[Change] = (),
) -> IntArray | None:
    """Return the columns of the DELIVER records up to `end`, or None if that would take long."""
    if len(plan.nodes) > _MAX_NODE_COUNT or len(plan.contacts.start) > _MAX_CONTACT_COUNT:
        return None
    settings = structs.replace(settings, flows={})  # `plan` has their lifetimes already
    scenario = Scenario("smoke test", plan, seed=seed, revisions=list(revisions))
    scenario = reduce(insert_scripted_change, changes, replace(scenario, settings=settings))
    simulation = Simulation(build_run_config(scenario, settings, payload_mode="virtual"))
    for step in range(1, _STEP_COUNT + 1):
        if simulation.event_count > _MAX_EVENT_COUNT:
            return None
        simulation.run_until(end * step // _STEP_COUNT)
    columns = convert_rows(b"".join(simulation.close()))
    return columns[:, columns[KIND_COLUMN] == DELIVER]


def measure_delivery(
    plan: Plan,
    settings: Settings,
    revisions: Sequence[PlanRevision] = (),
    seed: int = 0,
    branches: Sequence[Branch] = (),
) -> Delivery | None:
    """Return what a replay of all flows delivers; None if it would take long.

    `plan` has the contacts after `branches`, and the flows before them. Those are after time 0.
    """
    changes = [
        Change("", item.change.assignments, time=item.time, products=item.change.products)
        for item in branches
    ]
    flows = plan.flows
    for item in branches:
        flows = change_products(flows, item.change.products, item.time)
    bundle_count = sum(_count_bundles(flow, plan.end, settings) for flow in flows)
    if not bundle_count:
        return Delivery(0, 0)
    if bundle_count > _MAX_BUNDLE_COUNT:
        return None
    columns = _replay_flows(plan, settings, revisions, seed, plan.end, changes)
    if columns is None:
        return None
    streams, firsts, counts, sizes, missing_sizes, *_ = columns[FIRST_FIELD_COLUMN:]
    late_count = 0
    for time, stream, first, count in zip(
        columns[TIME_COLUMN], streams, firsts, counts, strict=True
    ):
        flow, sequence_numbers = flows[stream], np.arange(first, first + count)
        latencies = time - flow.get_times(sequence_numbers)
        late_count += int((latencies > flow.get_deadlines(sequence_numbers)).sum())
    return Delivery(int(counts @ (sizes - missing_sizes)), late_count)


def find_undelivered_flows(
    plan: Plan, settings: Settings, revisions: Sequence[PlanRevision] = (), seed: int = 0
) -> list[Flow]:
    """Return the sampled flows that delivered nothing; none if the replay would take long."""
    samples = _select_samples(plan.flows, plan.end, settings)
    if not samples:
        return []
    end = min(plan.end, max(flow.start + flow.lifetime for flow in samples))
    columns = _replay_flows(replace(plan, flows=samples), settings, revisions, seed, end)
    if columns is None:
        return []
    return [
        flow for stream, flow in enumerate(samples) if stream not in columns[FIRST_FIELD_COLUMN]
    ]
