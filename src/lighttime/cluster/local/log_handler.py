"""The log handler of daemons, supervisors and their forks."""

import logging
import sys
from typing import TextIO


class LogHandler(logging.StreamHandler[TextIO]):
    """Writes to standard error, and reports no failed write, as on a full disk."""

    def handleError(self, record: logging.LogRecord) -> None:  # noqa: N802
        if not isinstance(sys.exception(), OSError):
            super().handleError(record)
