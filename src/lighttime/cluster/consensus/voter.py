"""The rules of one voter, without I/O: an acceptor of single-decree Paxos for the next record."""

from collections.abc import Sequence
from typing import NamedTuple

import msgspec
from msgspec.structs import replace

from lighttime.cluster.consensus.record import EpochRecord


class Ballot(NamedTuple):
    number: int = 0
    nonce: int = 0  # random, so that two proposers never share a ballot


class Proposal(msgspec.Struct, frozen=True):
    ballot: Ballot
    record: EpochRecord


class VoterState(msgspec.Struct, frozen=True):
    """Is synced before the voter answers. `promised` and `accepted` concern the next record."""

    record: EpochRecord  # the newest that it knows to be chosen
    promised: Ballot = Ballot()
    accepted: Proposal | None = None
    is_held: bool = False  # the next record may have a command, so the host's clock waits for it


class Vote(msgspec.Struct, frozen=True):
    """A voter's answer to every request. A host without an assignment answers None instead."""

    name: str
    state: VoterState
    is_trusted: bool = False  # False from a restart, after which its disk may be old, to `Restore`
    incarnation: str = ""  # random, for each restart
    hold_time: int | None = None  # if `is_held`: the result of `CommandPublisher.hold_clock`
    uptime: float = 0.0  # seconds since `incarnation` began


class _Request(msgspec.Struct, frozen=True, tag=True):
    pass


class Read(_Request, frozen=True):
    """Changes nothing."""


class Learn(_Request, frozen=True):
    record: EpochRecord


class Restore(_Request, frozen=True):
    """`state` includes whatever the voter may have lost before `incarnation` began."""

    state: VoterState
    incarnation: str


class Prepare(_Request, frozen=True):
    base: EpochRecord
    ballot: Ballot
    holds_clock: bool = False


class Accept(_Request, frozen=True):
    base: EpochRecord
    proposal: Proposal


VoterRequest = Read | Learn | Restore | Prepare | Accept


def merge_states(states: Sequence[VoterState]) -> VoterState:
    """Return the newest record of `states`, with the highest promise and proposal after it."""
    record = max((state.record for state in states), key=EpochRecord.get_version)
    current = [state for state in states if state.record.get_version() == record.get_version()]
    proposals = (state.accepted for state in current if state.accepted)
    accepted = max(proposals, key=lambda proposal: proposal.ballot, default=None)
    is_held = any(state.is_held for state in current)
    return VoterState(record, max(state.promised for state in current), accepted, is_held)


def apply_request(vote: Vote, request: VoterRequest) -> Vote:
    """Return the voter after `request`. The proposer sees a refusal in the unchanged state."""
    state = vote.state
    match request:
        case Learn(record):
            state = merge_states([state, VoterState(record)])
        case Restore(other, incarnation) if incarnation == vote.incarnation:
            return replace(vote, state=merge_states([state, other]), is_trusted=True)
        case Prepare(base, ballot, holds_clock) if vote.is_trusted:
            state = merge_states([state, VoterState(base, ballot, None, holds_clock)])
        # Unlike in Paxos, a lower promise does not suffice: the proposer may be counting on one
        # that this voter has lost with its disk.
        case Accept(base, proposal) if has_promised(vote, base, proposal.ballot):
            state = replace(state, accepted=proposal)
    return replace(vote, state=state)


def has_promised(vote: Vote, base: EpochRecord, ballot: Ballot) -> bool:
    is_current = vote.state.record.get_version() == base.get_version()
    return vote.is_trusted and is_current and vote.state.promised == ballot
