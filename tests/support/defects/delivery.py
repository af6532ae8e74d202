"""Defects of delivery and payload handling."""

import msgspec

from lighttime.emulator.payloads import Payloads
from lighttime.ledger import schema
from lighttime.protocol.delivery import Delivery
from tests.support import audit_cases
from tests.support.defects.registry import register_defect


@register_defect(audit_cases.make_duplicate_run_config, "delivery.duplicate")
def forget_deliveries(patcher):
    patcher.replace_attribute(Delivery, "find_delivered", lambda *_: [])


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


@register_defect(audit_cases.make_relay_run_config, "delivery.regenerated")
def send_frames_without_bytes(patcher):
    patcher.replace_attribute(Payloads, "read_outbound", lambda *_: None)


@register_defect(audit_cases.make_relay_run_config, "delivery.regenerated")
def export_blocks_without_payloads(patcher):
    patcher.replace_attribute(Payloads, "open_export", lambda *_: None)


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


@register_defect(audit_cases.make_relay_run_config, "custody.undelivered", "delivery.lost")
def acknowledge_new_bundles_as_duplicates(patcher):
    patcher.replace_attribute(Delivery, "find_delivered", lambda _, __, first, end: [first, end])


@register_defect(audit_cases.make_relay_run_config, "custody.final_holdings", "delivery.lost")
def drop_copies_without_record(patcher):
    patcher.replace_attribute(
        Delivery, "receive_range", lambda _, run: run.holding.remove_range(run)
    )
