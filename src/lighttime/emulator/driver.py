"""What the callers of an in-process replay use, whether it has one process or several."""

from pathlib import Path
from typing import Final, NamedTuple, Protocol

from lighttime.plan.constants import HOUR

_MIN_STEP_COUNT: Final = 2000
_MAX_STEP_DURATION: Final = HOUR  # the ledger rows of a step are in memory


class NodeCounters(NamedTuple):
    delivered_count: int
    delivered_bytes: int
    stored_bytes: int
    miss_count: int  # see `LedgerWriter.miss_count`


class ChildUsage(NamedTuple):
    """What a replay takes outside the calling process."""

    memory_bytes: int = 0
    cpu_seconds: float = 0  # without the time for which it has polled


class Driver(Protocol):
    """Its lists have one entry for each node."""

    now: int

    def run_until(self, end: int) -> None:
        """Process all events up to and including plan time `end`."""

    def take_ledger_rows(self) -> list[bytes]:
        """Return and forget the rows that the nodes have written to their stores."""

    def list_counters(self) -> list[NodeCounters]: ...

    def get_child_usage(self) -> ChildUsage: ...

    def save_nodes(self, directory: Path) -> list[bytes]:
        """Write the `Snapshot` of `now`, and return the ledger rows that it no longer has.

        The driver must have started from a `Snapshot`, and loaded no other timeline.
        """

    def close(self) -> list[bytes]:
        """End the run at `now`, and return the remaining ledger rows."""


def list_step_ends(plan_end: int) -> list[int]:
    """Return the plan times at which a caller should take rows and check its limits."""
    step_count = max(_MIN_STEP_COUNT, plan_end // _MAX_STEP_DURATION)
    return [plan_end * step // step_count for step in range(1, step_count + 1)]
