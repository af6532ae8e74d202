"""The rules by which a launcher or daemon reads and changes the epoch record, without I/O.

Each procedure is a generator. It yields requests by target, and is sent the answers that arrived.
A target is the name under which the caller addresses a host or a run directory.
"""

import enum
from collections.abc import Callable, Collection, Generator, Iterable
from dataclasses import dataclass
from typing import TypeVar

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import (
    Accept,
    Ballot,
    Learn,
    Prepare,
    Proposal,
    Read,
    Restore,
    Vote,
    VoterRequest,
    VoterState,
    has_promised,
    merge_states,
)
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import HostEntry
from lighttime.plan.errors import InputError
from lighttime.scenario.commands import Command

ResultT = TypeVar("ResultT")
Requests = dict[str, VoterRequest]
Answers = dict[str, Vote | None]
Procedure = Generator[Requests, Answers, ResultT]


class Role(enum.Enum):
    """Who asks the voters, which decides when a restarted one counts."""

    DAEMON = enum.auto()
    LAUNCHER = enum.auto()  # of a copied or rebuilt run directory
    OWNER = enum.auto()  # a launcher of the run directory that began the known epoch


@dataclass(frozen=True)
class Survey:
    votes: dict[str, Vote]  # by target
    state: VoterState  # all of them merged with the record that the caller knew
    counted_names: set[str]
    reached_targets: set[str]  # those that answered, with a vote or from an empty disk

    @property
    def record(self) -> EpochRecord:
        return self.state.record

    def has_majority(self) -> bool:
        return self.record.has_majority(self.counted_names)

    def has_trusted_majority(self) -> bool:
        """Return whether there is a majority without the voters that have restarted."""
        return self.record.has_majority({v.name for v in self.votes.values() if v.is_trusted})

    def has_pending_epoch(self) -> bool:
        """Return whether a proposal of another epoch may have been chosen."""
        proposal = self.state.accepted
        return proposal is not None and not proposal.record.has_epoch_of(self.record.layout)

    def has_reached_hosts(self, hosts: list[HostEntry]) -> bool:
        """An operator declares a host lost by omitting it, so a listed one must have answered."""
        return all(host.name in self.reached_targets for host in hosts)

    def can_add_voters(self, names: set[str]) -> bool:
        """Return whether the hosts `names` may get an epoch whose deployment was interrupted.

        Their empty disks may also have lost a later epoch, so every other host must have answered.
        """
        is_complete = self.has_reached_hosts(self.record.layout.hosts)
        return is_complete and self.record.has_majority(self.counted_names | names)

    def may_lack_start(self, inventories: list[HostInventory]) -> bool:
        """Return whether a majority can have started the clock without `record` showing it.

        It cannot if another majority has run since it received the epoch. A disk that has the
        epoch does not suffice, because it may be a backup from before the start.
        """
        layout = self.record.layout
        names = {
            item.name for item in inventories if item.epoch == layout.epoch and item.is_continuous
        }
        names.add(layout.directory.get_voter_name())
        return not self.record.has_majority(names & {vote.name for vote in self.votes.values()})

    def check_moved_hosts(self, names: Collection[str]) -> None:
        """Raise InputError if two daemons answer as one of the hosts `names`.

        Two majorities could share only that name.
        """
        for name in sorted(names):
            if len({vote.incarnation for vote in self.votes.values() if vote.name == name}) > 1:
                raise InputError(describe_duplicate_host(name))

    def has_forced_record(self) -> bool:
        return any(vote.state.record.layout.is_forced for vote in self.votes.values())


def describe_duplicate_host(name: str) -> str:
    return (
        f"two daemons have the run's files of host {name}, and both would vote under that name; "
        "end the one at the recorded address, and only then copy its disk for `resume --hosts`"
    )


def _select_votes(answers: Answers) -> dict[str, Vote]:
    return {target: vote for target, vote in answers.items() if vote is not None}


def count_voters(record: EpochRecord, answers: Answers, role: Role) -> set[str]:
    """Return the voters of `record` that count. One with an empty disk never does.

    A restarted voter may have an old disk. It counts if all voters have answered, so that any
    witness of a later record is among them, or if a launcher vouches for it. It has no effect
    beside a majority that did not restart, from which `restore_voters` updates it.
    """
    voters = set(record.list_voters())
    votes = [vote for vote in answers.values() if vote is not None and vote.name in voters]
    names = {vote.name for vote in votes}
    host_names = {host.name for host in record.layout.hosts}
    if role is Role.DAEMON:  # with under three hosts, a majority may have had only this one
        is_complete = len(voters) > 1 and (host_names if len(host_names) > 2 else voters) <= names
    else:
        is_complete = host_names <= names | answers.keys()
    if is_complete or role is Role.OWNER:
        return names
    return {vote.name for vote in votes if vote.is_trusted}


def survey_voters(targets: Iterable[str], known: EpochRecord, role: Role) -> Procedure[Survey]:
    """Read the voters' states, and change none. `known` is a record that has been chosen."""
    answers = yield dict.fromkeys(targets, Read())
    first_votes = _select_votes(answers)
    if not all(vote.is_trusted for vote in first_votes.values()):
        # Only an answer from after a restart is certain to include what the restart has lost.
        answers = yield dict.fromkeys(answers, Read())
        for target, vote in _select_votes(answers).items():
            if target not in first_votes or first_votes[target].incarnation != vote.incarnation:
                del answers[target]
    votes = _select_votes(answers)
    states = (vote.state for vote in (*first_votes.values(), *votes.values()))
    state = merge_states([VoterState(known), *states])
    if role is Role.OWNER and not state.record.has_epoch_of(known.layout):
        role = Role.LAUNCHER
    return Survey(votes, state, count_voters(state.record, answers, role), set(answers))


def restore_voters(survey: Survey) -> Procedure[None]:
    """Bring the voters up to date, so that the restarted ones count. `survey` has a majority."""
    assert survey.has_majority()
    version = survey.record.get_version()
    requests: Requests = {
        target: Restore(survey.state, vote.incarnation)
        for target, vote in survey.votes.items()
        if vote.name in survey.record.list_voters()
        and not (vote.is_trusted and vote.state.record.get_version() == version)
    }
    if requests:
        yield requests


def announce_record(targets: Iterable[str], record: EpochRecord) -> Procedure[None]:
    yield dict.fromkeys(targets, Learn(record))


def propose_record(
    survey: Survey, record: EpochRecord, nonce: int
) -> Procedure[EpochRecord | None]:
    """Return the successor of `survey.record`: `record`, or an earlier proposer's.

    Return None if that is unknown, because a voter has failed or another proposer has intervened.
    """
    return (yield from _choose_successor(survey, lambda _: record, nonce, holds_clock=False))


def propose_command(
    survey: Survey, build_command: Callable[[int], Command | None], nonce: int
) -> Procedure[EpochRecord | None]:
    """Act as `propose_record`, for a record that adds the result of `build_command`.

    Its argument is an elapsed time that no node passes before its host has the next record.
    Unless all hosts with nodes promise that, the record only ends the holds.
    """
    base = survey.record
    names = set(map(base.layout.get_host_name, base.layout.node_hosts))

    def build_record(promises: list[Vote]) -> EpochRecord:
        times = {v.name: v.hold_time for v in promises if v.hold_time is not None}
        command = build_command(max(map(times.__getitem__, names))) if names <= set(times) else None
        return base.append_commands(command) if command else base.append_commands()

    return (yield from _choose_successor(survey, build_record, nonce, holds_clock=True))


def end_holds(survey: Survey, known: EpochRecord, nonce: int) -> Procedure[None]:
    """Decide a command whose proposer may have died, in the epoch of `known`."""
    if not survey.record.has_epoch_of(known.layout):
        return
    if not survey.state.is_held:
        yield from announce_record(survey.votes, survey.record)
    elif survey.has_majority() and not survey.has_pending_epoch():  # a failover completes that
        yield from propose_record(survey, survey.record.append_commands(), nonce)


def _choose_successor(
    survey: Survey,
    build_record: Callable[[list[Vote]], EpochRecord],
    nonce: int,
    *,
    holds_clock: bool,
) -> Procedure[EpochRecord | None]:
    yield from restore_voters(survey)
    base, ballot = survey.record, Ballot(survey.state.promised.number + 1, nonce)
    voters = base.list_voters()

    def select_promises(answers: Answers) -> dict[str, Vote]:
        votes = _select_votes(answers).items()
        return {t: vote for t, vote in votes if has_promised(vote, base, ballot)}

    targets = [target for target, vote in survey.votes.items() if vote.name in voters]
    promises = select_promises((yield dict.fromkeys(targets, Prepare(base, ballot, holds_clock))))
    if not base.has_majority({vote.name for vote in promises.values()}):
        return None
    earlier = merge_states([vote.state for vote in promises.values()]).accepted
    proposal = Proposal(
        ballot, earlier.record if earlier else build_record(list(promises.values()))
    )
    votes = select_promises((yield dict.fromkeys(promises, Accept(base, proposal)))).values()
    names = {v.name for v in votes if v.state.accepted and v.state.accepted.ballot == ballot}
    if not base.has_majority(names):
        return None
    yield from announce_record(survey.votes, proposal.record)
    return proposal.record


def confirm_epoch(survey: Survey, known: EpochRecord) -> Procedure[bool]:
    """Return whether a majority shows that the epoch of `known` is still the current one."""
    is_current = survey.record.has_epoch_of(known.layout) and not survey.has_pending_epoch()
    if not (is_current and survey.has_majority()):
        return False
    yield from restore_voters(survey)
    return True


def agree_on_start(survey: Survey, known: EpochRecord, nonce: int) -> Procedure[bool]:
    """Return whether the clock may run in the epoch of `known`, all of whose replicas exist."""
    if not (yield from confirm_epoch(survey, known)):
        return False
    if survey.state.is_held:  # an undecided command has a time of the lost clock
        yield from end_holds(survey, known, nonce)
        return False
    if survey.record.has_started:
        return True
    started = EpochRecord(survey.record.layout, has_started=True)
    chosen = yield from propose_record(survey, started, nonce)
    return chosen is not None and chosen.has_epoch_of(known.layout)
