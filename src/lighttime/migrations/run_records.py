"""Converts `run.json` and `assignment.json` of earlier formats as they are read."""

from typing import Any, Final

import msgspec

FORMAT_VERSION: Final = 4  # 3 lacks only fields that have defaults
# Values of `Layout.epoch_format` for epochs that no majority has agreed.
UNRECORDED_EPOCH_FORMAT: Final = 1  # up to 0.3.0: no identities, served epoch or collector
UNAGREED_EPOCH_FORMAT: Final = 2  # 0.4.0: no epoch record
# Stands for the run directory that collected a run without recording that on its hosts.
UNRECORDED_COLLECTOR_ID: Final = "unrecorded"
_LATE_COLLECTOR_ID: Final = "late"  # in 0.4.0, of any directory that another one had preceded


class _Header(msgspec.Struct):
    layout: dict[str, msgspec.Raw]
    format_version: int = 1


def migrate_run_record(data: bytes) -> bytes:
    """Return a manifest or an assignment in the current format. An assignment ignores the keys
    of a manifest. Raise `msgspec.DecodeError` if `data` is neither.
    """
    version = msgspec.json.decode(data, type=_Header).format_version
    if version not in range(1, FORMAT_VERSION):
        return data
    record: dict[str, Any] = msgspec.json.decode(data)
    if version <= UNAGREED_EPOCH_FORMAT:
        _migrate_unagreed_record(record)
    return msgspec.json.encode(record | {"format_version": FORMAT_VERSION})


def _migrate_unagreed_record(record: dict[str, Any]) -> None:
    layout = record["layout"]
    if not layout.get("has_identities"):
        layout["epoch_format"] = UNRECORDED_EPOCH_FORMAT
        if record.get("is_stopping") and not layout.get("speed"):
            # 0.1.0 does not tell the plan's end from a stop. Assuming the end loses nothing.
            record.setdefault("has_finished", True)
        if record.get("closed_nodes") and not record.get("collector_id"):
            record["collector_id"] = UNRECORDED_COLLECTOR_ID
    elif not layout.get("epoch_id"):
        layout["epoch_format"] = UNAGREED_EPOCH_FORMAT
    if record.get("collector_id") == _LATE_COLLECTOR_ID:
        del record["collector_id"]  # the hosts refuse any new one
