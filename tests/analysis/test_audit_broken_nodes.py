"""Every check of a promise fails on a run of the real core with one defect patched in."""

import msgspec
import pytest

from lighttime.analysis.audit.checks import CHECKS
from lighttime.emulator import traffic
from lighttime.emulator.channel import Channel
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.payloads import Payloads
from lighttime.ledger import schema
from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import BULK, EXPEDITED, NEVER, NORMAL, SECOND
from lighttime.plan.cursor import ContactCursor
from lighttime.protocol import neighbor
from lighttime.protocol.agent import Agent
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.holdings import Holding
from lighttime.protocol.custody.transfers import Transfer, TransferTable
from lighttime.protocol.delivery import Delivery
from lighttime.protocol.forwarder import Forwarder
from lighttime.protocol.ltp.export_session import ExportSession
from lighttime.protocol.ltp.layout import Burst
from lighttime.protocol.ltp.span import Span
from tests.support import audit_cases
from tests.support.audit_cases import EARTH, RELAY, ROVER
from tests.support.scenarios import both_ways, make_fault, make_flow, make_run_config

DEFECTS = []


def register_defect(make_case, *checks):
    """Register a function that patches in a defect, which must fail `checks` on `make_case()`."""

    def append_defect(inject_defect):
        DEFECTS.append(pytest.param(make_case, inject_defect, checks, id=inject_defect.__name__))
        return inject_defect

    return append_defect


class Patcher:
    def __init__(self, monkeypatch):
        self.replace_attribute = monkeypatch.setattr

    def wrap_function(self, owner, name, wrapper):
        """Replace a function with `wrapper`, whose first argument is the original function."""
        original = getattr(owner, name)
        self.replace_attribute(owner, name, lambda *arguments: wrapper(original, *arguments))

    def call_after(self, owner, name, callback):
        self.wrap_function(
            owner, name, lambda call, *arguments: (call(*arguments), callback(*arguments))[0]
        )


def make_announced_outage_run_config():
    return audit_cases.make_relay_run_config(
        faults=[make_fault("rover", "relay", 50, 100, announced=True)]
    )


def make_lost_signal_run_config():
    """The rover retransmits bundles that the relay still holds."""
    return audit_cases.make_relay_run_config(
        faults=[make_fault("relay", "rover", 0, 400)],
        settings=["timers.policy=fixed", "timers.round_trip=5s", "timers.custody_timeout=60s"],
        payload_mode="virtual",
    )


def make_source_crash_run_config():
    return audit_cases.make_relay_run_config(crashes=[("rover", 70, 1)])


def make_short_lifetime_run_config():
    """The link is slower than planned, so the bundle arrives after its lifetime."""
    flow = make_flow("rover", "relay", lifetime=20)
    fault = make_fault("rover", "relay", delay=30)
    return make_run_config(both_ways("rover", "relay", 0, 900), [flow], faults=[fault])


@register_defect(audit_cases.make_full_run_config, "delivery.undecided")
def refuse_silently(patcher):
    patcher.replace_attribute(Agent, "refuse_submissions", lambda *_: None)


@register_defect(make_source_crash_run_config, "delivery.decided_twice")
def restart_flow_after_crash(patcher):
    def reset_cursor(source, *_):
        source._recorded_count = source._decided_count = 0

    patcher.call_after(traffic.FlowSource, "__init__", reset_cursor)


@register_defect(audit_cases.make_relay_run_config, "delivery.unplanned", "storage.accounting")
def truncate_submissions(patcher):
    def truncate_header(call, header, size):
        return call(msgspec.structs.replace(header, total_length=100, length=100), size)

    patcher.wrap_function(traffic, "fragment_header", truncate_header)


@register_defect(audit_cases.make_relay_run_config, "delivery.unaccepted")
def store_without_accepting(patcher):
    patcher.replace_attribute(Agent, "_record_offer", lambda *_: None)


@register_defect(audit_cases.make_duplicate_run_config, "delivery.duplicate")
def forget_deliveries(patcher):
    patcher.replace_attribute(Delivery, "find_delivered", lambda *_: [])


@register_defect(audit_cases.make_relay_run_config, "delivery.wrong_node")
def deliver_at_relay(patcher):
    def dispatch_range(call, agent, run, reason):
        if agent.context.node == RELAY:
            return agent.delivery.receive_range(run)
        return call(agent, run, reason)

    patcher.wrap_function(Agent, "dispatch_range", dispatch_range)


@register_defect(make_short_lifetime_run_config, "delivery.outside_lifetime")
def ignore_lifetimes(patcher):
    patcher.call_after(Holding, "__init__", lambda self, *_: setattr(self, "first_expiry", NEVER))


@register_defect(audit_cases.make_fragment_run_config, "delivery.incomplete")
def deliver_first_fragment(patcher):
    patcher.replace_attribute(
        Delivery, "receive_range", lambda self, run: self._deliver_ranges([run])
    )


@register_defect(audit_cases.make_relay_run_config, "delivery.corrupt")
def zero_received_payloads(patcher):
    def spool_zeros(call, payloads, peer, session, pieces, data):
        call(payloads, peer, session, pieces, memoryview(bytes(len(data))))

    patcher.wrap_function(Payloads, "spool_frame", spool_zeros)


@register_defect(audit_cases.make_expiry_run_config, "delivery.early_expiry")
def expire_early(patcher):
    def shorten_lifetime(holding, *_):
        holding.first_expiry -= 100 * SECOND

    patcher.call_after(Holding, "__init__", shorten_lifetime)


@register_defect(audit_cases.make_expiry_run_config, "delivery.overdue")
def disable_expiry(patcher):
    patcher.replace_attribute(Custodian, "schedule_expiry", lambda *_: None)


@register_defect(audit_cases.make_expiry_run_config, "delivery.report_lost", "custody.undelivered")
def discard_arriving_reports(patcher):
    def release_report(delivery, run, _):
        delivery._custodian.release_range(run, schema.RELEASED_DELIVERED)

    patcher.replace_attribute(Delivery, "_deliver_report", release_report)


@register_defect(audit_cases.make_expiry_run_config, "delivery.false_report")
def report_other_submissions(patcher):
    def shift_subject(call, delivery, run, subject):
        call(delivery, run, msgspec.structs.replace(subject, first=subject.first + 1))

    patcher.wrap_function(Delivery, "_deliver_report", shift_subject)


@register_defect(audit_cases.make_expiry_run_config, "custody.unreported", "delivery.lost")
def expire_without_report(patcher):
    def release_expired(agent, holding):
        for run in holding.select_ranges(0, holding.find_first_alive(agent.context.now)):
            agent.custodian.release_range(run, schema.RELEASED_EXPIRED)

    patcher.replace_attribute(Agent, "expire_bundles", release_expired)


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


@register_defect(make_source_crash_run_config, "custody.reused_id")
def reuse_custody_ids(patcher):
    patcher.call_after(
        TransferTable, "__init__", lambda self, *_: setattr(self, "_next_custody_id", 1 << 32)
    )


@register_defect(audit_cases.make_relay_run_config, "custody.unsent", "delivery.lost")
def release_instead_of_routing(patcher):
    def release_range(forwarder, run, _):
        forwarder._agent.custodian.release_range(run, schema.RELEASED_CUSTODY, RELAY, 1, run.first)

    patcher.replace_attribute(Forwarder, "route_range", release_range)


@register_defect(audit_cases.make_relay_run_config, "custody.premature_signal")
def signal_before_commit(patcher):
    patcher.replace_attribute(EmulatedNode, "_commit_now", lambda _: None)


@register_defect(audit_cases.make_relay_run_config, "custody.unconfirmed")
def release_on_ltp_report(patcher):
    patcher.call_after(
        Transfer, "handle_completed", lambda self, _: self.apply_disposition(0, NEVER, True)
    )


@register_defect(audit_cases.make_relay_run_config, "custody.undelivered", "delivery.lost")
def acknowledge_new_bundles_as_duplicates(patcher):
    patcher.replace_attribute(Delivery, "find_delivered", lambda _, __, first, end: [first, end])


@register_defect(audit_cases.make_crash_run_config, "custody.not_recovered", "delivery.lost")
def recover_nothing(patcher):
    patcher.replace_attribute(Agent, "recover_bundles", lambda *_: None)


@register_defect(audit_cases.make_relay_run_config, "custody.final_holdings", "delivery.lost")
def drop_copies_without_record(patcher):
    patcher.replace_attribute(
        Delivery, "receive_range", lambda _, run: run.holding.remove_range(run)
    )


@register_defect(audit_cases.make_full_run_config, "storage.over_budget")
def ignore_budget(patcher):
    patcher.wrap_function(
        StorageBudget, "__init__", lambda call, self, node, _, *rest: call(self, node, 10**9, *rest)
    )


@register_defect(audit_cases.make_relay_run_config, "storage.dropped", "delivery.lost")
def evict_received_copies(patcher):
    def evict_run(call, agent, run, reason):
        if agent.context.node == EARTH:
            return agent.custodian.release_range(run, schema.RELEASED_EXPIRED + 1)
        return call(agent, run, reason)

    patcher.wrap_function(Agent, "dispatch_range", evict_run)


@register_defect(audit_cases.make_priority_run_config, "priority.bulk_first")
def disable_preemption(patcher):
    patcher.replace_attribute(Span, "has_urgent_work", lambda *_: False)


@register_defect(audit_cases.make_priority_run_config, "priority.interleaved")
def resume_bulk_at_contact_start(patcher):
    def prefer_bulk(call, span, priority, type_bit):
        is_contact_start = span.context.now == 21 * SECOND and priority == EXPEDITED
        return call(span, BULK if is_contact_start else priority, type_bit)

    patcher.wrap_function(Span, "find_export", prefer_bulk)


@register_defect(audit_cases.make_priority_run_config, "priority.unqueued")
def omit_queue_records(patcher):
    patcher.replace_attribute(neighbor, "record_queueing", lambda *_: None)


@register_defect(audit_cases.make_priority_run_config, "priority.mislabeled")
def promote_bulk_blocks(patcher):
    def promote_block(export, _):
        export.pending[0].priority = max(export.priority, NORMAL)

    patcher.call_after(ExportSession, "start", promote_block)


@register_defect(audit_cases.make_relay_run_config, "link.wrong_node", "link.untransmitted")
def record_the_reverse_link(patcher):
    def append_record(call, ledger, time, kind, *fields):
        if kind == schema.TRANSMIT and fields[0] == 0:
            fields = (1, *fields[1:])
        call(ledger, time, kind, *fields)

    patcher.wrap_function(LedgerWriter, "append", append_record)


@register_defect(make_announced_outage_run_config, "link.outside_plan")
def radiate_during_announced_outage(patcher):
    def use_planned_contacts(channel, _, run_config, link, *__):
        channel.schedule = ContactCursor(run_config.plan.contacts, link)

    patcher.call_after(Channel, "__init__", use_planned_contacts)


@register_defect(audit_cases.make_relay_run_config, "link.rate")
def exceed_rate(patcher):
    patcher.call_after(Burst, "__init__", lambda self, *_: setattr(self, "rate", self.rate + 1))


@register_defect(audit_cases.make_priority_run_config, "link.overlap")
def preempt_within_segment(patcher):
    def clear_busy_time(channel, _):
        if channel._context.node == ROVER:
            channel.busy_until = channel._context.now

    patcher.call_after(Channel, "finish_burst", clear_busy_time)


@register_defect(audit_cases.make_expiry_run_config, "link.outside_contact")
def carry_segments_during_outage(patcher):
    def use_planned_contacts(channel, _, run_config, link, *__):
        channel._actual = ContactCursor(run_config.plan.contacts, link)

    patcher.call_after(Channel, "__init__", use_planned_contacts)


@register_defect(audit_cases.make_relay_run_config, "link.delay")
def shorten_delay_by_two_percent(patcher):
    def advance_arrival(_, __, frame):
        frame.arrival -= SECOND // 50

    patcher.call_after(EmulatedNode, "emit_frame", advance_arrival)


def test_every_check_of_a_promise_has_a_defect():
    covered = {check for defect in DEFECTS for check in defect.values[2]}
    assert covered == {check for check in CHECKS if not check.startswith("evidence.")}


@pytest.mark.parametrize(("make_case", "inject_defect", "checks"), DEFECTS)
def test_defect_is_detected(monkeypatch, make_case, inject_defect, checks):
    run_config = make_case()
    assert audit_cases.run_and_audit(run_config).violations == []
    inject_defect(Patcher(monkeypatch))
    summary = audit_cases.run_and_audit(run_config)
    for check in checks:
        audit_cases.assert_violation(summary, check)
