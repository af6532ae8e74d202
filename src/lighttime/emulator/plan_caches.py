"""Builds, before nodes are forked, all that they would each derive from the whole plan."""

from lighttime.emulator.node import EmulatedNode
from lighttime.plan.flow_table import pin_flow_table
from lighttime.protocol.routing.policies import get_endpoint_numbers
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.timeline import Timeline
from lighttime.store.memory import MemoryStore


def fill_plan_caches(run_config: RunConfig) -> None:
    """A cache that grows with the plan must be filled here, since some nodes may not use it."""
    plan = run_config.plan
    # A revision's plan has these same objects, which checkpoints then recognize as input.
    _ = plan.link_offsets, plan.storage_budgets, plan.bundle_capacities, plan.contacts.min_rate
    for revision in run_config.revisions:
        _ = revision.contacts.min_rate
    plan.get_inbound_index()
    get_endpoint_numbers(plan)
    for stage in Timeline(run_config).stages:
        pin_flow_table(stage.flows)
    EmulatedNode(run_config, 0, MemoryStore())  # fills the caches that every node uses
