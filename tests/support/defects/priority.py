"""Defects that let bulk pass an expedited bundle, or conceal its next hop."""

from lighttime.emulator.in_process import Simulation
from lighttime.ledger.schema import CLIENT_STREAM, QUEUED_RETRY
from lighttime.plan.constants import BULK, EXPEDITED, HOUR, SECOND
from lighttime.protocol.bp.header import Header, make_stream
from lighttime.protocol.custody.overtaking import ExpeditedTransfers
from lighttime.protocol.forwarding import class_forwarder, planned_queue
from lighttime.protocol.forwarding.class_forwarder import ClassForwarder
from lighttime.protocol.forwarding.hop_queue import ClassQueue
from lighttime.protocol.link_scheduler import LinkScheduler
from tests.support import audit_cases, priority_cases
from tests.support.audit_cases import RELAY, ROVER
from tests.support.defects.registry import register_defect
from verification.simulated_clients import store_submission


@register_defect(audit_cases.make_priority_run_config, "priority.withheld")
def leave_expedited_bundles_unrouted(patcher):
    def route_ranges(call, forwarder, ranges, reason):
        call(forwarder, [item for item in ranges if item.holding.priority != EXPEDITED], reason)

    patcher.wrap_function(ClassForwarder, "_route_ranges", route_ranges)


@register_defect(priority_cases.make_split_run_config, "priority.bulk_first")
@register_defect(priority_cases.make_detour_run_config, "priority.bulk_first")
def ignore_additional_hops(patcher):
    patcher.replace_attribute(ClassQueue, "is_waiting_for", lambda queue, peer: queue.peer == peer)


@register_defect(priority_cases.make_split_run_config, "priority.bulk_first")
@register_defect(priority_cases.make_detour_run_config, "priority.bulk_first")
def conceal_additional_hops(patcher):
    ignore_additional_hops(patcher)
    for module in (class_forwarder, planned_queue):
        patcher.replace_attribute(module, "QUEUED_ADDITIONAL_HOP", QUEUED_RETRY)


@register_defect(priority_cases.make_parallel_run_config, "priority.interleaved")
def ignore_parallel_links(patcher):
    patcher.call_after(LinkScheduler, "__init__", lambda self, *_: setattr(self, "_parallel", []))


@register_defect(priority_cases.make_repair_run_config, "priority.before_repair")
def resume_bulk_before_report(patcher):
    patcher.replace_attribute(ExpeditedTransfers, "is_resending", lambda *_: False)


@register_defect(audit_cases.make_relay_run_config, "priority.backdated")
def rewind_creation_times(patcher):
    def run_with_clients(run_config):
        simulation = Simulation(run_config)
        simulation.run_until(SECOND)
        node, stream = simulation.nodes[ROVER], make_stream(CLIENT_STREAM, ROVER, RELAY)
        for priority, created in ((EXPEDITED, 500 * SECOND), (BULK, 2 * SECOND)):
            endpoints = (ROVER, 9, RELAY, 9, ROVER, 9)
            header = Header(stream, *endpoints, priority, created, 0, HOUR, 10, 0, 10)
            sequence = node.agent.admission.allocate_sequence(stream)
            store_submission(node, header, sequence, 10, created)
        node.commit_if_requested()
        simulation.schedule_node(ROVER, node.get_next_time())
        simulation.run_until(run_config.plan.end)
        return simulation.close()

    patcher.replace_attribute(audit_cases, "run_in_process", run_with_clients)
