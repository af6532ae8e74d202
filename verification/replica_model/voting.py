"""Carries the requests of the product's proposers to the model's voters, one at a time."""

from collections.abc import Generator
from typing import TypeVar

from lighttime.cluster.consensus import voter as voter_rules
from lighttime.cluster.consensus.proposer import Answers, Procedure
from lighttime.cluster.consensus.voter import Accept, Vote, VoterRequest
from lighttime.cluster.placement.layout import HostEntry
from verification.replica_model.cluster import Cluster, Process, Voter
from verification.replica_model.oracle import Oracle

ResultT = TypeVar("ResultT")
FAILURE_PROBABILITY = 0.03  # of each kind, for a message of a lossy cluster


class Electorate:
    """The voters that `source` addresses, by target."""

    def __init__(self, cluster: Cluster, oracle: Oracle, source: Voter) -> None:
        self._cluster, self._oracle, self._source = cluster, oracle, source
        self.voters: dict[str, Voter] = {}
        self.has_changed_disk = False

    def add_hosts(self, hosts: list[HostEntry]) -> None:
        for host in hosts:
            self.voters.setdefault(host.name, self._cluster.machines[host.port])

    def run_procedure(self, procedure: Procedure[ResultT]) -> Generator[None, None, ResultT]:
        answers: Answers | None = None
        while True:
            try:
                requests = list(procedure.send(answers).items())
            except StopIteration as end:
                return end.value
            answers = {}
            self._cluster.random.shuffle(requests)
            for target, request in requests:
                yield
                self._send_request(target, request, answers)

    def _send_request(self, target: str, request: VoterRequest, answers: Answers) -> None:
        cluster, voter = self._cluster, self.voters[target]
        if not cluster.can_reach(self._source, voter):
            return
        outcome = "answered"
        if cluster.is_lossy and voter is not self._source:
            outcomes = ["lost", "delayed", "unanswered", "answered"]
            index = int(cluster.random.random() / FAILURE_PROBABILITY)
            outcome = outcomes[min(index, len(outcomes) - 1)]
        if outcome == "delayed":
            message = self._deliver_later(voter, request)
            cluster.network.processes[str(next(cluster.numbers))] = message
        elif outcome != "lost":
            vote = self._answer_request(voter, request)
            if outcome == "answered":
                answers[target] = vote

    def _deliver_later(self, voter: Voter, request: VoterRequest) -> Process:
        for _ in range(self._cluster.random.choice([1, 5, 30])):
            yield
        if voter.is_up:
            self._answer_request(voter, request)

    def _answer_request(self, voter: Voter, request: VoterRequest) -> Vote | None:
        if (old_vote := voter.get_vote()) is None:
            return None
        vote = voter_rules.apply_request(old_vote, request)
        voter.is_trusted = vote.is_trusted
        if vote.state != old_vote.state:
            voter.disk.voter, self.has_changed_disk = vote.state, True
            self._oracle.record_vote(voter)
            if isinstance(request, Accept):
                self._oracle.record_acceptance(voter, request.base, request.proposal)
        return vote
