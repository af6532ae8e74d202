"""What a trial measures. Times are nanoseconds, and counts are submissions."""

import msgspec

from lighttime.plan.model import Plan
from lighttime.plan.name_classes import MAX_CLASS_COUNT, classify_names
from lighttime.replay.missed_traffic import MissedRange


class ClassOutcome(msgspec.Struct, frozen=True):
    """The submissions of one priority, in one class of flows or in all.

    Late and partial submissions are delivered, but their missing best-effort bytes are not.
    """

    name: str
    priority: int
    offered_count: int
    offered_bytes: int
    delivered_count: int
    delivered_bytes: int
    late_count: int
    late_bytes: int
    mean_latency: int
    median_latency: int
    p99_latency: int
    max_latency: int
    max_deadline_share: float  # the largest ratio of a latency to its deadline
    partial_count: int = 0  # on time, but with missing best-effort bytes
    lateness: int = 0  # the sum of the times by which submissions missed their deadlines
    late_share_sum: float = 0  # the sum of each late submission's lateness divided by its latency

    @property
    def missed_count(self) -> int:
        return self.offered_count - self.delivered_count + self.late_count + self.partial_count


class Pass(msgspec.Struct, frozen=True):
    link: int
    start: int
    end: int


class CancelledSession(msgspec.Struct, frozen=True):
    """An LTP session from `node` to `peer` that ION would cancel at `end`."""

    node: int
    peer: int
    start: int
    end: int


class FirstMisses(msgspec.Struct, frozen=True):
    """What a replay had missed before plan time `end`, whatever follows."""

    end: int
    refused_count: int  # by a full source
    expired_count: int
    blocked_count: int  # of the expired ones, those that waited for a full next hop
    resent_airtime_share: float  # of retransmissions after a timeout

    @property
    def missed_count(self) -> int:
        return self.refused_count + self.expired_count


class Outcome(msgspec.Struct, frozen=True):
    priorities: list[ClassOutcome]  # indexed by priority
    classes: list[ClassOutcome]  # in order of first occurrence in `list_flow_classes`
    undelivered_counts: list[int]  # per flow
    airtime: list[int]  # per link
    wasted_airtime: int  # of repairs, retransmissions and control segments
    sent_bytes: list[int]  # per node
    peak_storage: list[int]  # per node
    critical_passes: list[Pass]  # whose loss would probably delay the most traffic the longest
    used_pass_count: int = 0  # of the scheduled passes with any transmission, per link
    burst_count: int = 0  # of `TRANSMIT` records: the replay's cost, independent of the machine
    missed_ranges: list[MissedRange] = []
    first_cancellation: CancelledSession | None = None  # only in a trial for ION

    @property
    def offered_bytes(self) -> int:
        return sum(item.offered_bytes for item in self.priorities)

    @property
    def delivered_bytes(self) -> int:
        return sum(item.delivered_bytes for item in self.priorities)

    @property
    def undelivered_bytes(self) -> int:
        return self.offered_bytes - self.delivered_bytes

    @property
    def missed_bytes(self) -> int:
        return self.undelivered_bytes + sum(item.late_bytes for item in self.priorities)

    @property
    def missed_count(self) -> int:
        """The number of undelivered, late or partial submissions."""
        return sum(item.missed_count for item in self.priorities)

    @property
    def late_count(self) -> int:
        return sum(item.late_count for item in self.priorities)

    @property
    def lateness(self) -> int:
        return sum(item.lateness for item in self.priorities)

    @property
    def partial_count(self) -> int:
        return sum(item.partial_count for item in self.priorities)

    @property
    def undelivered_count(self) -> int:
        return sum(item.offered_count - item.delivered_count for item in self.priorities)

    @property
    def max_latency(self) -> int:
        return max(item.max_latency for item in self.priorities)

    @property
    def is_complete(self) -> bool:
        return not (self.undelivered_count or self.undelivered_bytes)

    @property
    def is_on_time(self) -> bool:
        return self.is_complete and not self.late_count


def list_flow_classes(plan: Plan) -> list[tuple[str, int]]:
    """Return the name and priority of each flow's `ClassOutcome`. Many names are pooled."""
    patterns = classify_names(flow.class_name for flow in plan.flows)
    is_pooled = len(patterns) > MAX_CLASS_COUNT
    return [
        (patterns[flow.class_name] if is_pooled else flow.class_name, flow.priority)
        for flow in plan.flows
    ]
