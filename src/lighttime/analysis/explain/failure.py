"""The kinds of failure, and the submissions that a diagnosis is about."""

from dataclasses import dataclass
from enum import Enum
from typing import NamedTuple

from lighttime.analysis.explain.shortfalls import Shortfall
from lighttime.analysis.metrics.outcomes import Cause, Outcome


class Failure(Enum):
    RELAY_OVERFLOW = "Next hop's storage full"
    TIMER_STORM = "Timer storm"
    SHORT_CONTACT = "Short, interrupted or lost contact"
    SHORTFALL = "Less capacity than planned"
    SEGMENT_LOSS = "Segment loss"
    SOURCE_FULL = "Source storage full"
    NODE_DOWN = "Node down"
    OUTDATED_PLAN = "Outdated plan"
    UNREACHABLE = "No planned route"
    SHORT_LIFETIME = "Lifetime shorter than any route"
    NO_CAPACITY = "Insufficient contact capacity"
    UNCONFIRMED = "Unconfirmed transfer"
    ROUTING_LOOP = "Routing loop"
    NOT_RECEIVED = "Not handed to the application"
    CORRUPT = "Corrupt payload"
    STOPPED = "Run stopped"
    UNACCOUNTED = "Unaccounted for"


@dataclass(frozen=True)
class UndeliveredBundle:
    """One submission; `node` is its last custodian and `peer` its next hop there, or -1."""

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


@dataclass(frozen=True)
class Diagnosis:
    """`failure` at `node`, or on its hop to `peer`, during `start:end`."""

    failure: Failure
    node: int
    peer: int = -1
    start: int = 0
    end: int = 0
    shortfall: Shortfall | None = None
    waiting_node: int = -1  # the custodian, if that is before `node` on the path
    full_relay: int = -1  # a second cause: the bundle was also held back by this node's storage
    replayed_bundle: UndeliveredBundle | None = None  # its subject, if that is in a replay


class Visit(NamedTuple):
    """A bundle was at `node` during `start:end`, after `depth` transfers; `peer` was next."""

    node: int
    peer: int
    start: int
    end: int
    depth: int
