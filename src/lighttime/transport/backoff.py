"""The delays between the attempts to reconnect."""

import random


class Backoff:
    """Doubles from `min_seconds` to `max_seconds`, with jitter that separates the processes."""

    def __init__(self, min_seconds: float, max_seconds: float) -> None:
        self.min_seconds = min_seconds
        self.max_seconds = max_seconds
        self._seconds = 0.0

    def draw_delay(self) -> float:
        """Return the seconds to wait after a failed attempt."""
        self._seconds = max(self.min_seconds, min(2 * self._seconds, self.max_seconds))
        return self._seconds * random.uniform(0.5, 1.5)

    def reset_delay(self) -> None:
        self._seconds = 0.0
