"""Carries the requests of the product's proposers to the model's voters, one at a time."""

from collections.abc import Generator
from typing import TypeVar

from lighttime.cluster.consensus import proposer
from lighttime.cluster.consensus import voter as voter_rules
from lighttime.cluster.consensus.proposer import Answers, Procedure, Role, Survey
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Accept, Read, Restore, Vote, VoterRequest
from lighttime.cluster.placement.layout import HostEntry
from lighttime.plan.errors import InputError
from verification.replica_model.cluster import Cluster, Machine, Process, RunDirectory, Voter
from verification.replica_model.oracle import Oracle

ResultT = TypeVar("ResultT")
FAILURE_PROBABILITY = 0.03  # of each kind, for a message of a lossy cluster


class Electorate:
    """The model of `launch.voters.Voters`: the voters that `source` addresses, by target."""

    def __init__(
        self, cluster: Cluster, oracle: Oracle, source: Voter, known: EpochRecord, role: Role
    ) -> None:
        self._cluster, self._oracle, self._source = cluster, oracle, source
        self._known, self._role = known, role
        self.voters: dict[str, Voter] = {}
        self.has_changed_disk = False
        self._moved_names: set[str] = set()

    def add_hosts(self, hosts: list[HostEntry]) -> None:
        """A name that has another address already gets a second target."""
        for host in hosts:
            machine = self._cluster.machines[host.port]
            if self.voters.setdefault(host.name, machine) is not machine:
                self.voters[f"{host.name} at port {host.port}"] = machine
                self._moved_names.add(host.name)

    def list_answering_voters(self, survey: Survey) -> set[Voter]:
        return {self.voters[target] for target in survey.votes}

    def survey_voters(self) -> Generator[None, None, Survey]:
        return self.run_procedure(proposer.survey_voters(self.voters, self._known, self._role))

    def check_moved_hosts(self, survey: Survey) -> None:
        survey.check_moved_hosts(self._moved_names)

    def confirm_epoch(self, survey: Survey) -> Generator[None, None, bool]:
        return self.run_procedure(proposer.confirm_epoch(survey, self._known))

    def agree_on_start(self) -> Generator[None, None, bool]:
        survey = yield from self.survey_voters()
        procedure = proposer.agree_on_start(survey, self._known, next(self._cluster.numbers))
        return (yield from self.run_procedure(procedure))

    def propose_record(
        self, survey: Survey, record: EpochRecord
    ) -> Generator[None, None, EpochRecord | None]:
        self.check_moved_hosts(survey)
        nonce = next(self._cluster.numbers)
        return self.run_procedure(proposer.propose_record(survey, record, nonce))

    def run_procedure(self, procedure: Procedure[ResultT]) -> Generator[None, None, ResultT]:
        answers: Answers | None = None
        while True:
            try:
                requests = list(procedure.send(answers).items())
            except StopIteration as end:
                return end.value
            answers = {}
            self._cluster.random.shuffle(requests)
            breakpoints = self._cluster.breakpoints
            requests.sort(key=lambda item: item[0] in breakpoints.get(self._source.label, ()))
            for target, request in requests:
                yield
                kind = type(request).__name__
                while breakpoints.get(self._source.label) in ((kind,), (kind, target)):
                    yield
                self._send_request(target, request, answers)

    def _send_request(self, target: str, request: VoterRequest, answers: Answers) -> None:
        cluster, voter = self._cluster, self.voters[target]
        if isinstance(voter, RunDirectory) and self._role is Role.DAEMON:
            if not (isinstance(request, Read) and cluster.can_reach(self._source, voter)):
                return
        elif not cluster.can_reach(self._source, voter):
            if isinstance(voter, RunDirectory) and self._role is Role.OWNER:
                raise InputError("the vouching run directory is unreadable")
            return
        outcome = "answered"
        if cluster.is_lossy and isinstance(voter, Machine) and voter is not self._source:
            outcomes = ["lost", "delayed", "unanswered", "answered"]
            index = int(cluster.random.random() / FAILURE_PROBABILITY)
            outcome = outcomes[min(index, len(outcomes) - 1)]
        if outcome == "delayed":
            message = self._deliver_later(voter, request)
            cluster.network.processes[str(next(cluster.numbers))] = message
        elif outcome != "lost":
            vote = self._answer_request(voter, request)
            if outcome == "answered" and (vote or not voter.disk.layout):
                answers[target] = vote

    def _deliver_later(self, voter: Voter, request: VoterRequest) -> Process:
        for _ in range(self._cluster.random.choice([1, 5, 30])):
            yield
        if voter.is_up:
            self._answer_request(voter, request)

    def _answer_request(self, voter: Voter, request: VoterRequest) -> Vote | None:
        if (old_vote := voter.get_vote()) is None:
            return None
        if isinstance(request, Restore) and not voter.is_trusted:
            if self._cluster.has_running_original(voter):
                return None
            if (original := self._cluster.find_addressee(voter)) is not voter:
                self._oracle.record_copy_vote(voter, original, self._source)
        vote = voter_rules.apply_request(old_vote, request)
        voter.is_trusted = vote.is_trusted
        if vote.state != old_vote.state:
            voter.disk.voter, self.has_changed_disk = vote.state, True
            self._oracle.record_vote(voter)
        if isinstance(request, Accept) and vote.state.accepted == request.proposal:
            self._oracle.record_acceptance(voter, request.base, request.proposal)
        return vote
