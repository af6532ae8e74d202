"""Keeps the confirmed commits of an open store whose files another process has changed."""

import logging
import time
from collections.abc import Callable
from contextlib import closing, suppress
from pathlib import Path
from typing import Final

from lighttime.store import layout
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.history import check_replacement
from lighttime.store.identity import ReplicaIdentity, verify_identity, write_identity
from lighttime.store.interface import FrameId
from lighttime.store.layout import RESTORED_NAME, FileRange
from lighttime.store.replica import Replica, install_replica, open_replica
from lighttime.store.watermark import raise_watermark

# The restore or deletion may still be in progress, and would also change the new files.
_DELAY_SECONDS: Final = 0.5

_logger: Final = logging.getLogger(__name__)


def preserve_commits(
    replica: Replica,
    frame: FrameId,
    identity: ReplicaIdentity,
    watermark_paths: list[Path],
    report_progress: Callable[[], None],
) -> None:
    """Make the next recovery reach the confirmed `frame`, or fail.

    The watermarks, which may have been restored too, are raised to `frame`. If the open files
    of `replica` are intact, a copy of them replaces those in its directory.
    """
    directory = replica.files_directory.parent
    _logger.warning("the files of the store in %s were changed while it was open", directory)
    time.sleep(_DELAY_SECONDS)
    try:
        verify_identity(directory, identity)
        for path in watermark_paths:
            raise_watermark(path, frame)
        _install_open_files(replica, report_progress)
        write_identity(directory, identity)
    except (StoreError, OSError) as error:
        _logger.warning("cannot rewrite the store in %s from its open files: %s", directory, error)


def _install_open_files(replica: Replica, report_progress: Callable[[], None]) -> None:
    directory = replica.files_directory.parent
    with suppress(CorruptStoreError):
        if present := open_replica(directory, report_progress):
            with closing(present):
                names = f"the store in {directory}", "its open files"
                check_replacement(present.get_history(), replica.get_history(), *names)
    staging = layout.create_staging_directory(directory)
    layout.stage_ranges(staging, [FileRange(RESTORED_NAME)])
    for file_range in replica.export_files():
        layout.stage_ranges(staging, [file_range])
        report_progress()
    replica.verify_content()  # the copy of an overwritten log may be valid, but old
    install_replica(staging, report_progress, can_retry=False).close()
