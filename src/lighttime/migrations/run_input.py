"""Converts `input/replay.json` as it is read. A field that it lacks then gets its default."""

from typing import Final

import msgspec

from lighttime.plan.model import Plan

_LAST_SHARED_MAILBOX_VERSION: Final = 2


def migrate_run_input(encoded: bytes, version: int) -> bytes:
    """Return `encoded`, which has the earlier `version`, in the current format."""
    manifest = msgspec.json.decode(encoded)
    try:
        if manifest["plan"]["epoch_ms"] != Plan.epoch_ms:  # version 1 lacks `has_epoch`
            manifest["plan"]["has_epoch"] = True
        if version <= _LAST_SHARED_MAILBOX_VERSION:
            for listener in manifest["replay"].get("tcpcl_listeners", []):
                listener["has_shared_mailboxes"] = True
    except (KeyError, TypeError, AttributeError) as error:
        raise ValueError(f"the manifest of version {version} is malformed: {error!r}") from None
    return msgspec.json.encode(manifest)
