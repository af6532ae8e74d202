"""Defects that conceal an expedited bundle's next hop."""

from lighttime.plan.constants import EXPEDITED
from lighttime.protocol.forwarder import Forwarder
from tests.support import audit_cases
from tests.support.defects.registry import register_defect


@register_defect(audit_cases.make_priority_run_config, "priority.withheld")
def leave_expedited_bundles_unrouted(patcher):
    def route_range(call, forwarder, bundle_range, *arguments):
        if bundle_range.holding.priority != EXPEDITED:
            call(forwarder, bundle_range, *arguments)

    patcher.wrap_function(Forwarder, "route_range", route_range)
