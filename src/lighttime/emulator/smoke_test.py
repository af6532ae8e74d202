"""A fault-free replay of each flow's first submission.

It finds what bounds on volume and light time omit: store-and-forward airtime, headers, planned
loss, and fragments that fit no contact or store.
"""

from dataclasses import replace
from typing import Final

from msgspec import structs

from lighttime.emulator.in_process import Simulation
from lighttime.ledger.columns import FIRST_FIELD_COLUMN, KIND_COLUMN, convert_rows
from lighttime.ledger.schema import DELIVER
from lighttime.plan.model import Flow, Plan
from lighttime.plan.settings import Settings
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config

_MAX_NODE_COUNT: Final = 200
_MAX_CONTACT_COUNT: Final = 250_000
_MAX_FLOW_COUNT: Final = 32
_MAX_BUNDLE_COUNT: Final = 2000
_MAX_EVENT_COUNT: Final = 50_000
_STEP_COUNT: Final = 1000


def _select_samples(flows: list[Flow], plan_end: int, settings: Settings) -> list[Flow]:
    samples, bundle_count = [], 0
    for flow in flows[:: 1 + len(flows) // _MAX_FLOW_COUNT]:
        sample = flow.select_period(0, flow.start + 1)
        count = sample.count_submissions(plan_end)
        count += sample.count_bytes(plan_end) // settings.max_bundle_size
        if 0 < count <= _MAX_BUNDLE_COUNT - bundle_count:
            samples.append(sample)
            bundle_count += count
    return samples


def find_undelivered_flows(plan: Plan, settings: Settings) -> list[Flow]:
    """Return the sampled flows that delivered nothing; none if the replay would take long."""
    samples = _select_samples(plan.flows, plan.end, settings)
    is_large = len(plan.nodes) > _MAX_NODE_COUNT or len(plan.contacts.start) > _MAX_CONTACT_COUNT
    if is_large or not samples:
        return []
    settings = structs.replace(settings, flows={})  # `plan` has their lifetimes already
    scenario = Scenario("smoke test", replace(plan, flows=samples))
    simulation = Simulation(build_run_config(scenario, settings, payload_mode="virtual"))
    end = min(plan.end, max(flow.start + flow.lifetime for flow in samples))
    for step in range(1, _STEP_COUNT + 1):
        if simulation.event_count > _MAX_EVENT_COUNT:
            return []
        simulation.run_until(end * step // _STEP_COUNT)
    columns = convert_rows(b"".join(simulation.close()))
    streams = columns[FIRST_FIELD_COLUMN, columns[KIND_COLUMN] == DELIVER]
    return [flow for stream, flow in enumerate(samples) if stream not in streams]
