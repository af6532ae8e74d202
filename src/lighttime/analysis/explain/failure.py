"""The kinds of failure, and the submissions that a diagnosis is about."""

from dataclasses import dataclass
from enum import Enum
from typing import NamedTuple

from lighttime.analysis.metrics.outcomes import Cause, Outcome


class Failure(Enum):
    # Shown by a replay
    RELAY_OVERFLOW = "Relay overflow"
    DESTINATION_FULL = "Destination storage full"
    SOURCE_FULL = "Source storage full"
    STORAGE_LIMIT = "Storage limit"
    DEADLOCK = "Storage deadlock"
    TIMER_STORM = "Timer storm"
    OUTAGE = "Short, interrupted or lost contact"
    REDUCED_RATE = "Reduced rate"
    CHANGED_DELAY = "Light time other than planned"
    SEGMENT_LOSS = "Segment loss"
    NODE_DOWN = "Node down"
    OUTDATED_PLAN = "Outdated plan"
    PLAN_UPDATE = "Plan update"
    SETTING = "Setting"
    ROUTING = "Routing"
    LINK_CHOICE = "Link choice"
    NO_CAPACITY = "Insufficient contact capacity"
    # Shown by a bound or by the ledger
    UNREACHABLE = "No planned route"
    SHORT_LIFETIME = "Lifetime shorter than any route"
    SHORT_DEADLINE = "Deadline shorter than any route"
    EXPIRED_BACKLOG = "Backlog that had expired"
    OVERSIZED = "Submission larger than a store"
    NOT_RECEIVED = "Not handed to the application"
    CORRUPT = "Corrupt payload"
    STOPPED = "Run stopped"
    UNACCOUNTED = "Unaccounted for"
    UNEXPLAINED = "No cause shown"


@dataclass(frozen=True)
class MissedBundle:
    """An undelivered or late submission.

    `node` is its last custodian and `peer` its next hop there; either can be -1.
    """

    stream: int
    sequence: int
    size: int
    created: int
    lifetime: int  # 0 if refused
    destination: int
    outcome: Outcome
    cause: Cause
    node: int
    peer: int
    offset: int = -1  # of the fragment that `node`, `peer` and `cause` describe; -1 for any

    @property
    def expiry(self) -> int:
        return self.created + self.lifetime

    @property
    def is_late(self) -> bool:
        return self.outcome == Outcome.DELIVERED


@dataclass(frozen=True)
class Diagnosis:
    """`failure` at `node`, or on its hop to `peer`."""

    failure: Failure
    node: int = -1
    peer: int = -1


class Visit(NamedTuple):
    """A bundle was at `node` during `start:end`, after `depth` transfers; `peer` was next."""

    node: int
    peer: int
    start: int
    end: int
    depth: int
