"""Defects of forwarding decisions."""

from lighttime.ledger import schema
from lighttime.protocol.forwarder import Forwarder
from tests.support import audit_cases
from tests.support.audit_cases import RELAY
from tests.support.defects.registry import register_defect


@register_defect(audit_cases.make_relay_run_config, "custody.unsent", "delivery.lost")
def release_instead_of_routing(patcher):
    def release_range(forwarder, run, _):
        forwarder._agent.custodian.release_range(run, schema.RELEASED_CUSTODY, RELAY, 1, run.first)

    patcher.replace_attribute(Forwarder, "route_range", release_range)
