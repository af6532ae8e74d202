"""Finds where segments can overtake each other: on parallel links, or when a delay drops."""

from lighttime.emulator.horizon import LinkHorizon
from lighttime.plan.constants import NEVER


class OvertakingTracker:
    """Shared by the channels from one node to another. Times are the receiver's frame times."""

    def __init__(self) -> None:
        self.horizons: list[LinkHorizon] = []

    def find_earliest_frame(self, now: int) -> int:
        """Return the earliest time of a segment that has not started before `now`."""
        earliest = NEVER
        for horizon in self.horizons:
            earliest = min(earliest, horizon.find_earliest_frame(now))
        return earliest
