"""Defects that conceal an expedited bundle's next hop."""

from lighttime.plan.constants import EXPEDITED
from lighttime.protocol.forwarding.class_forwarder import ClassForwarder
from tests.support import audit_cases
from tests.support.defects.registry import register_defect


@register_defect(audit_cases.make_priority_run_config, "priority.withheld")
def leave_expedited_bundles_unrouted(patcher):
    def route_ranges(call, forwarder, ranges, reason):
        call(forwarder, [item for item in ranges if item.holding.priority != EXPEDITED], reason)

    patcher.wrap_function(ClassForwarder, "_route_ranges", route_ranges)
