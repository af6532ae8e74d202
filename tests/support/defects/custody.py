"""Defects of admission, custody and storage."""

from lighttime.emulator import traffic
from lighttime.emulator.node import EmulatedNode
from lighttime.ledger import schema
from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import NEVER, SECOND
from lighttime.protocol import admission
from lighttime.protocol.agent import Agent
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import Holding
from lighttime.protocol.delivery import Delivery
from lighttime.protocol.expiry import Expiry
from lighttime.protocol.forwarding.class_forwarder import ClassForwarder
from tests.support import audit_cases
from tests.support.audit_cases import RELAY
from tests.support.defects.registry import register_defect
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def make_lost_signal_run_config():
    """The rover retransmits bundles that the relay still holds."""
    return audit_cases.make_relay_run_config(
        faults=[make_fault("relay", "rover", 0, 400)],
        settings=["timers.policy=fixed", "timers.round_trip=5s", "timers.custody_timeout=60s"],
        payload_mode="virtual",
    )


def make_short_lifetime_run_config():
    """The link is slower than planned, so the bundle arrives after its lifetime."""
    flow = make_flow("rover", "relay", lifetime=20)
    fault = make_fault("rover", "relay", delay=30)
    return make_run_config(
        make_bidirectional_contacts("rover", "relay", 0, 900), [flow], faults=[fault]
    )


@register_defect(audit_cases.make_full_run_config, "delivery.undecided")
def refuse_silently(patcher):
    patcher.replace_attribute(LedgerWriter, "record_refusal", lambda *_: None)


@register_defect(audit_cases.make_source_crash_run_config, "delivery.decided_twice")
def restart_flow_after_crash(patcher):
    def reset_cursor(source, *_):
        source._recorded_count = source._decided_count = 0

    patcher.call_after(traffic.FlowSource, "__init__", reset_cursor)


@register_defect(audit_cases.make_relay_run_config, "delivery.unplanned", "storage.accounting")
def truncate_submissions(patcher):
    def truncate_header(call, header, size):
        header.total_length = header.length = 100
        return call(header, size)

    patcher.wrap_function(admission, "fragment_header", truncate_header)


@register_defect(audit_cases.make_relay_run_config, "delivery.unaccepted")
def store_without_accepting(patcher):
    patcher.replace_attribute(LedgerWriter, "record_acceptance", lambda *_: None)


@register_defect(audit_cases.make_relay_run_config, "delivery.wrong_node")
def deliver_at_relay(patcher):
    def route_ranges(call, forwarder, ranges, reason):
        if forwarder.context.node != RELAY:
            return call(forwarder, ranges, reason)
        for bundle_range in ranges:
            forwarder._delivery.receive_range(bundle_range)

    patcher.wrap_function(ClassForwarder, "_route_ranges", route_ranges)


@register_defect(make_short_lifetime_run_config, "delivery.outside_lifetime")
def ignore_lifetimes(patcher):
    patcher.call_after(Holding, "__init__", lambda self, *_: setattr(self, "first_expiry", NEVER))


@register_defect(audit_cases.make_expiry_run_config, "delivery.early_expiry")
def expire_early(patcher):
    def shorten_lifetime(holding, *_):
        holding.first_expiry -= 100 * SECOND

    patcher.call_after(Holding, "__init__", shorten_lifetime)


@register_defect(audit_cases.make_expiry_run_config, "delivery.overdue")
def disable_expiry(patcher):
    patcher.replace_attribute(Custodian, "schedule_expiry", lambda *_: None)


@register_defect(audit_cases.make_expiry_run_config, "custody.unreported", "delivery.lost")
def expire_without_report(patcher):
    def release_expired(expiry, holding):
        for run in holding.select_ranges(0, holding.find_first_alive(expiry._context.now)):
            expiry._custodian.release_range(run, schema.RELEASED_EXPIRED)

    patcher.replace_attribute(Expiry, "expire_bundles", release_expired)


@register_defect(audit_cases.make_relay_run_config, "custody.unheld_copy")
def forward_without_storing(patcher):
    patcher.replace_attribute(Custodian, "store_range", lambda self, run, _: self._add_range(run))


@register_defect(make_lost_signal_run_config, "custody.stored_twice")
def store_instead_of_merging(patcher):
    def record_merge_as_store(call, holding, kind, *fields):
        call(holding, schema.STORE if kind == schema.MERGE else kind, *fields)

    patcher.wrap_function(Holding, "record", record_merge_as_store)


@register_defect(audit_cases.make_relay_run_config, "custody.transfer_depth", "custody.depth_rule")
def forget_depth(patcher):
    patcher.call_after(Custodian, "store_range", lambda _, run, __: setattr(run, "depth", 0))


@register_defect(audit_cases.make_relay_run_config, "custody.premature_signal")
def signal_before_commit(patcher):
    patcher.replace_attribute(EmulatedNode, "_commit_now", lambda _: None)


@register_defect(audit_cases.make_crash_run_config, "custody.not_recovered", "delivery.lost")
def recover_nothing(patcher):
    patcher.replace_attribute(Agent, "recover_bundles", lambda *_: None)


@register_defect(audit_cases.make_full_run_config, "storage.over_budget")
def ignore_budget(patcher):
    patcher.wrap_function(
        StorageBudget, "__init__", lambda call, self, _, *rest: call(self, 10**9, *rest)
    )


@register_defect(audit_cases.make_relay_run_config, "storage.dropped", "delivery.lost")
def evict_received_copies(patcher):
    def drop_range(delivery, bundle_range):
        delivery._custodian.release_range(bundle_range, schema.RELEASED_CORRUPT + 1)

    patcher.replace_attribute(Delivery, "receive_range", drop_range)


@register_defect(audit_cases.make_priority_run_config, "priority.unqueued")
def omit_queue_records(patcher):
    patcher.replace_attribute(Holding, "record_queueing", lambda *_: None)


@register_defect(audit_cases.make_relay_run_config, "link.wrong_node", "link.untransmitted")
def record_the_reverse_link(patcher):
    def append_record(call, ledger, time, kind, *fields):
        if kind == schema.TRANSMIT and fields[0] == 0:
            fields = (1, *fields[1:])
        call(ledger, time, kind, *fields)

    patcher.wrap_function(LedgerWriter, "append", append_record)


@register_defect(audit_cases.make_relay_run_config, "link.delay")
def shorten_delay_by_two_percent(patcher):
    def advance_arrival(_, __, frame):
        frame.arrival -= SECOND // 50

    patcher.call_after(EmulatedNode, "emit_frame", advance_arrival)
