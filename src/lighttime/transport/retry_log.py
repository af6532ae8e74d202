"""Rate-limited warnings about an operation that is retried without a limit."""

import logging
from collections.abc import Callable, Iterable
from time import monotonic
from typing import Final

# Shorter outages are normal while processes start.
FIRST_WARNING_SECONDS: Final = 5.0
REPEAT_WARNING_SECONDS: Final = 60.0

_logger: Final = logging.getLogger(__name__)


class RetryLog:
    """`operation` is the subject of each warning, such as "the connection to node 3"."""

    def __init__(self, operation: str) -> None:
        self._operation = operation
        self._failure_count = 0
        self._start_time = self._warning_time = 0.0
        self._reason = ""

    def record_failure(self, reason: object) -> bool:
        """Count a failed attempt, and return whether it was logged. A new `reason` is due early."""
        now = monotonic()
        if not self._failure_count:
            self._start_time = self._warning_time = now
        self._failure_count += 1
        interval = REPEAT_WARNING_SECONDS if str(reason) == self._reason else FIRST_WARNING_SECONDS
        if now < self._warning_time + interval:
            return False
        self._warning_time, self._reason = now, str(reason)
        arguments = (self._operation, self._failure_count, now - self._start_time, reason)
        _logger.warning("%s has failed %d times in %.0f s, and is retried: %s", *arguments)
        return True

    def record_success(self) -> None:
        if self._reason:
            _logger.warning("%s succeeded after %d failures", self._operation, self._failure_count)
        self._failure_count = 0
        self._reason = ""


class OutageTracker:
    """Times each target's outage from the start of its first failed attempt.

    A `RetryLog` for several targets is reset by each success, and ignores the first timeout.
    """

    def __init__(self) -> None:
        self._outages: dict[str, tuple[float, str]] = {}  # by target: its start, and the last error

    def attempt_operation(self, target: str, operation: Callable[[], str]) -> bool:
        """Return whether `operation` has succeeded. It returns the reason of a failure, or ""."""
        start_time, _ = self._outages.pop(target, (monotonic(), ""))
        if reason := operation():
            self._outages[target] = start_time, reason
        return not reason

    def describe_lasting_outage(self, targets: Iterable[str]) -> str:
        """Return the error of one of `targets` that has failed for `FIRST_WARNING_SECONDS`."""
        outages = (self._outages[target] for target in targets if target in self._outages)
        max_time = monotonic() - FIRST_WARNING_SECONDS
        return next((reason for start_time, reason in outages if start_time <= max_time), "")
