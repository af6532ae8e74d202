"""Defects of LTP, custody transfers and channels."""

from lighttime.emulator.channel import Channel
from lighttime.plan.constants import BULK, EXPEDITED, NEVER, NORMAL, SECOND
from lighttime.plan.cursor import ContactCursor
from lighttime.protocol.custody.transfers import Transfer, TransferTable
from lighttime.protocol.link_scheduler import LinkScheduler
from lighttime.protocol.ltp.export_session import ExportSession
from lighttime.protocol.ltp.layout import Burst
from lighttime.protocol.ltp.send_queue import SendQueue
from lighttime.scenario.model import Scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.timeline import Timeline
from tests.support import audit_cases
from tests.support.audit_cases import ROVER
from tests.support.defects.registry import register_defect
from tests.support.scenarios import make_fault


def make_announced_outage_run_config():
    return audit_cases.make_relay_run_config(
        faults=[make_fault("rover", "relay", 50, 100, announced=True)]
    )


@register_defect(audit_cases.make_crash_run_config, "link.no_downtime")
def ignore_crashes(patcher):
    patcher.replace_attribute(Timeline, "list_crashes", lambda *_: [])


@register_defect(audit_cases.make_source_crash_run_config, "custody.reused_id")
def reuse_custody_ids(patcher):
    patcher.call_after(
        TransferTable, "__init__", lambda self, *_: setattr(self, "_next_custody_id", 1 << 32)
    )


@register_defect(audit_cases.make_relay_run_config, "custody.unconfirmed")
def release_on_ltp_report(patcher):
    patcher.call_after(
        Transfer, "handle_completed", lambda self, _: self.apply_disposition(0, NEVER, True)
    )


@register_defect(audit_cases.make_priority_run_config, "priority.bulk_first")
def disable_preemption(patcher):
    patcher.replace_attribute(LinkScheduler, "_has_urgent_work", lambda *_: False)


@register_defect(audit_cases.make_priority_run_config, "priority.interleaved")
def resume_bulk_at_contact_start(patcher):
    def prefer_bulk(call, queue, priority, type_bit):
        # The first burst of the contact follows the segment that spans its start.
        is_contact_start = 0 <= queue.context.now - 21 * SECOND < SECOND // 80
        is_contact_start &= priority == EXPEDITED
        return call(queue, BULK if is_contact_start else priority, type_bit)

    patcher.wrap_function(SendQueue, "find_sender", prefer_bulk)


@register_defect(audit_cases.make_priority_run_config, "priority.mislabeled")
def promote_bulk_blocks(patcher):
    def promote_block(export, _):
        export.pending[0].priority = max(export.priority, NORMAL)

    patcher.call_after(ExportSession, "start", promote_block)


@register_defect(make_announced_outage_run_config, "link.outside_plan")
def radiate_during_announced_outage(patcher):
    def use_planned_contacts(channel, _, timeline, link, *__):
        channel.schedule = ContactCursor(timeline.run_config.plan.contacts, link)

    patcher.call_after(Channel, "__init__", use_planned_contacts)


@register_defect(audit_cases.make_relay_run_config, "link.rate")
def exceed_rate(patcher):
    def increase_rate(call, burst, transmission, start, rate):
        call(burst, transmission, start, rate + 1)

    patcher.wrap_function(Burst, "__init__", increase_rate)


@register_defect(audit_cases.make_priority_run_config, "link.overlap")
def preempt_within_segment(patcher):
    def clear_busy_time(channel, _):
        if channel._context.node == ROVER:
            channel.busy_until = channel._context.now

    patcher.call_after(Channel, "finish_burst", clear_busy_time)


@register_defect(audit_cases.make_expiry_run_config, "link.outside_contact")
def carry_segments_during_outage(patcher):
    def use_planned_contacts(channel, _, timeline, link, *__):
        channel._actual = ContactCursor(timeline.run_config.plan.contacts, link)

    patcher.call_after(Channel, "__init__", use_planned_contacts)


@register_defect(audit_cases.make_handover_run_config, "link.acquisition", "link.antennas")
def use_all_scheduled_time(patcher):
    def replay_schedule(call, run_config):
        plan = run_config.plan.get_scheduled_plan()
        return call(build_run_config(Scenario("test", plan), payload_mode="virtual"))

    patcher.wrap_function(audit_cases, "run_in_process", replay_schedule)


@register_defect(audit_cases.make_relay_run_config, "link.unreceived")
def drop_frames_for_a_minute(patcher):
    def emit_frame(call, channel, burst, *arguments):
        if not 60 * SECOND <= burst.start < 120 * SECOND:
            call(channel, burst, *arguments)

    patcher.wrap_function(Channel, "_emit_frame", emit_frame)
