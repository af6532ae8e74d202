"""The rules of voters and proposers, on voters in memory."""

import pytest
from msgspec.structs import replace

from lighttime.cluster.consensus.proposer import (
    Role,
    agree_on_start,
    confirm_epoch,
    end_holds,
    propose_command,
    propose_record,
    survey_voters,
)
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Accept, Restore, Vote, VoterState, apply_request
from lighttime.cluster.placement.layout import DirectoryIdentity, HostEntry, Layout
from lighttime.scenario.commands import Command

DIRECTORY = DirectoryIdentity("d")
DIRECTORY_NAME = DIRECTORY.get_voter_name()


def make_record(host_names, epoch=0, epoch_id="first"):
    hosts = [HostEntry("127.0.0.1", name=name) for name in host_names]
    layout = Layout("0" * 16, ["x"], [0], 1.0, hosts, epoch=epoch, epoch_id=epoch_id)
    return EpochRecord(replace(layout, directory=DIRECTORY))


class Network:
    def __init__(self, host_names):
        self.record = make_record(host_names)
        names = [*host_names, DIRECTORY_NAME]
        self.votes = {name: Vote(name, VoterState(self.record), True) for name in names}

    def restart_voter(self, name):
        """The voter's disk is restored to its first state."""
        incarnation = self.votes[name].incarnation + "+"
        self.votes[name] = Vote(name, VoterState(self.record), False, incarnation)

    def deliver_requests(self, requests):
        for name, request in requests.items():
            self.votes[name] = self.votes[name] and apply_request(self.votes[name], request)
        return {name: self.votes[name] for name in requests}

    def run_procedure(self, procedure, requests=None):
        try:
            requests = requests or next(procedure)
            while True:
                requests = procedure.send(self.deliver_requests(requests))
        except StopIteration as end:
            return end.value

    def survey_voters(self, names, role=Role.LAUNCHER):
        names = [DIRECTORY_NAME if name == "D" else name for name in names]
        return self.run_procedure(survey_voters(names, self.record, role))

    def advance_to_accept(self, names, record, nonce):
        """Return a proposer that has its promises, and its undelivered requests."""
        procedure = propose_record(self.survey_voters(names), record, nonce)
        requests = next(procedure)
        while not isinstance(next(iter(requests.values())), Accept):
            requests = procedure.send(self.deliver_requests(requests))
        return procedure, requests


@pytest.mark.parametrize(
    ("host_names", "answering", "restarted", "role", "expected"),
    [
        ("ab", "a", "", Role.LAUNCHER, False),
        ("ab", "aD", "", Role.LAUNCHER, True),
        ("ab", "aD", "a", Role.LAUNCHER, False),
        ("ab", "aD", "a", Role.OWNER, True),
        ("ab", "ab", "ab", Role.LAUNCHER, True),
        ("ab", "ab", "a", Role.DAEMON, False),
        ("ab", "abD", "ab", Role.DAEMON, True),
        ("abc", "aD", "", Role.OWNER, False),  # the directory votes only beside an even number
        ("abc", "ab", "", Role.DAEMON, True),
        ("abc", "ab", "a", Role.DAEMON, False),
        ("abc", "abc", "abc", Role.DAEMON, True),
        ("abcd", "abcd", "abcd", Role.DAEMON, True),
        ("a", "a", "", Role.DAEMON, True),
        ("a", "a", "a", Role.DAEMON, False),
        ("a", "a", "a", Role.LAUNCHER, True),
    ],
)
def test_restarted_voter_counts_only_with_evidence(
    host_names, answering, restarted, role, expected
):
    network = Network(host_names)
    for name in restarted:
        network.restart_voter(name)
    assert network.survey_voters(answering, role).has_majority() == expected


@pytest.mark.parametrize("role", list(Role))
def test_empty_disk_never_counts(role):
    network = Network("ab")
    network.votes["a"] = None
    assert not network.survey_voters("ab", role).has_majority()


def test_interrupted_deployment_is_completed_only_if_all_hosts_answer():
    network = Network("abc")
    network.votes.update(a=None, b=None)
    assert not network.survey_voters("ab", Role.OWNER).can_add_voters({"a", "b"})
    assert not network.survey_voters("abc", Role.OWNER).can_add_voters(set())
    assert network.survey_voters("abc", Role.OWNER).can_add_voters({"a"})


def test_only_one_of_two_concurrent_epochs_is_chosen():
    network = Network("abc")
    first, second = make_record("a", 1, "x"), make_record("c", 1, "y")
    procedure, requests = network.advance_to_accept("ab", first, 1)
    assert network.run_procedure(propose_record(network.survey_voters("bc"), second, 2)) == second
    assert network.run_procedure(procedure, requests) is None


def test_epoch_that_a_majority_has_accepted_is_chosen_although_its_proposer_died():
    network = Network("abc")
    first = make_record("a", 1, "x")
    network.deliver_requests(network.advance_to_accept("ab", first, 1)[1])
    survey = network.survey_voters("bc")
    assert not network.run_procedure(confirm_epoch(survey, network.record))
    assert not network.run_procedure(agree_on_start(survey, network.record, 3))
    assert network.run_procedure(propose_record(survey, make_record("c", 1, "y"), 2)) == first


def test_restored_voter_regains_the_proposal_that_it_had_accepted():
    network = Network("abc")
    first = make_record("a", 1, "x")
    network.deliver_requests(network.advance_to_accept("ab", first, 1)[1])
    network.restart_voter("b")
    assert not network.survey_voters("bc").has_majority()
    survey = network.survey_voters("abc")
    network.deliver_requests(next(propose_record(survey, first, 2)))  # only `Restore`
    survey = network.survey_voters("bc")
    assert network.run_procedure(propose_record(survey, make_record("c", 1, "y"), 3)) == first


def test_voter_ignores_a_restore_from_before_its_last_restart():
    vote = Vote("a", VoterState(make_record("a")), False, "second")
    assert not apply_request(vote, Restore(vote.state, "first")).is_trusted


def test_next_epoch_learns_of_a_concurrent_start_of_the_clock():
    network = Network("abc")
    survey = network.survey_voters("bc")
    assert network.run_procedure(agree_on_start(network.survey_voters("ab"), network.record, 1))
    assert network.run_procedure(propose_record(survey, make_record("c", 1, "y"), 2)) is None
    assert network.survey_voters("bc").record.has_started


def start_network(hold_time):
    """Host a has the only node, and answers a hold with `hold_time`."""
    network = Network("abc")
    network.run_procedure(agree_on_start(network.survey_voters("abc"), network.record, 1))
    network.votes["a"] = replace(network.votes["a"], hold_time=hold_time)
    return network


def propose_pause(network, names):
    return propose_command(network.survey_voters(names), lambda time: Command("pause", time), 2)


@pytest.mark.parametrize(
    ("names", "hold_time", "expected"),
    [("ab", 7, (Command("pause", 7),)), ("bc", 7, ()), ("abc", None, ())],
)
def test_a_command_needs_the_hold_of_every_host_with_nodes(names, hold_time, expected):
    network = start_network(hold_time)
    assert network.run_procedure(propose_pause(network, names)).list_commands() == expected
    assert not any(vote.state.is_held for vote in network.votes.values())


@pytest.mark.parametrize(("acceptors", "command_count"), [("", 0), ("b", 1)])
def test_a_hold_lasts_until_the_command_of_a_dead_proposer_is_decided(acceptors, command_count):
    network = start_network(7)
    procedure = propose_pause(network, "abc")
    accepts = procedure.send(network.deliver_requests(next(procedure)))
    network.deliver_requests({name: accepts[name] for name in acceptors})
    network.restart_voter("a")
    network.run_procedure(confirm_epoch(network.survey_voters("abc"), network.record))
    assert network.votes["a"].state.is_held

    network.run_procedure(end_holds(network.survey_voters("ab"), network.record, 3))
    assert network.run_procedure(procedure, accepts) is None
    state = network.survey_voters("abc").state
    assert (len(state.record.commands), state.is_held) == (command_count, False)


def test_a_clock_restarts_only_once_the_last_command_is_decided():
    network = start_network(7)
    network.deliver_requests(next(propose_pause(network, "bc")))
    results = [
        network.run_procedure(agree_on_start(network.survey_voters("abc"), network.record, 3))
        for _ in range(2)
    ]
    assert results == [False, True]
