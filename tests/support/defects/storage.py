"""Defects in what a receiver admits."""

from lighttime.protocol.custody import reception
from lighttime.protocol.ltp.export_session import ExportSession
from tests.support import audit_cases
from tests.support.defects.registry import register_defect


@register_defect(audit_cases.make_refusal_run_config, "priority.overtaken")
def store_bulk_behind_a_declined_expedited_bundle(patcher):
    patcher.replace_attribute(reception, "is_overtaking", lambda *_: False)


@register_defect(audit_cases.make_distant_children_run_config, "storage.unreserved")
def reserve_storage_only_at_checkpoints(patcher):
    patcher.replace_attribute(ExportSession, "_can_buffer", lambda *_: True)
