"""Defects of forwarding decisions."""

from lighttime.ledger import schema
from lighttime.protocol.agent import Agent
from lighttime.protocol.custody.eviction import EvictionPeer
from tests.support import audit_cases, priority_cases
from tests.support.audit_cases import RELAY
from tests.support.defects.registry import register_defect


@register_defect(audit_cases.make_relay_run_config, "custody.unsent", "delivery.lost")
def release_instead_of_routing(patcher):
    def release_range(agent, ranges, _):
        for bundles in ranges:
            agent.custodian.release_range(bundles, schema.RELEASED_CUSTODY, RELAY, 1, bundles.first)

    patcher.replace_attribute(Agent, "dispatch_ranges", release_range)


@register_defect(priority_cases.make_eviction_run_config, "custody.transit")
def evict_to_any_neighbor(patcher):
    patcher.replace_attribute(EvictionPeer, "may_store", lambda *_: True)
