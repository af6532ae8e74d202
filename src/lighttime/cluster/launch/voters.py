"""Runs the procedures of `consensus.proposer` against a run's daemons and directories."""

import secrets
import time
from collections.abc import Callable, Mapping
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Final, Self, TypeVar

from msgspec.structs import replace

from lighttime.cluster.consensus import proposer
from lighttime.cluster.consensus.directory_voter import (
    ask_directory,
    find_original_directory,
    get_implied_record,
    has_begun_epoch,
)
from lighttime.cluster.consensus.proposer import Answers, Procedure, Requests, Role, Survey
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Read, Vote, VoterRequest
from lighttime.cluster.errors import DiskFullTimeoutError, RunError
from lighttime.cluster.launch.epoch_announcer import MAX_ANNOUNCEMENT_DELAY_S
from lighttime.cluster.launch.rollback_checks import read_holder_extents
from lighttime.cluster.manifest import Manifest
from lighttime.cluster.placement.commit_extents import CommitExtents
from lighttime.cluster.placement.layout import Assignment, HostEntry
from lighttime.cluster.remote.remote_host import RemoteHost
from lighttime.plan.errors import InputError
from lighttime.scenario.commands import Command
from lighttime.transport.cluster_key import read_key

ResultT = TypeVar("ResultT")
Voter = Callable[[VoterRequest], Vote | None]

# The targets that are not hosts. A host's name is never empty.
_OWN_DIRECTORY: Final = ""
_ORIGINAL_DIRECTORY: Final = "\0"


def _read_directory(run_directory: Path, run_id: str, request: VoterRequest) -> Vote:
    if not isinstance(request, Read):
        raise RunError("a daemon does not write into a run directory")
    return ask_directory(run_directory, run_id, request)


class Voters:
    """Connections to the voters of the `known` record, and to the hosts of a next epoch."""

    def __init__(self, known: EpochRecord, role: Role, hosts: list[HostEntry], key: bytes) -> None:
        self.known = known
        self._role = role
        self.hosts = [RemoteHost(entry, key, known.layout.run_id) for entry in hosts]
        self._voters: dict[str, Voter] = {host.entry.name: host.ask_voter for host in self.hosts}
        self.errors: dict[str, str] = {}  # by target: its last one
        self._key = key
        self._is_resuming = False
        self._moved_names: set[str] = set()  # a hosts file lists them at another address

    @classmethod
    def open_for_launcher(
        cls, run_directory: Path, manifest: Manifest, resume_hosts: list[HostEntry] | None = None
    ) -> Self:
        """Only an operator's command, which gives `resume_hosts`, can vouch for restarted voters.

        A voter that `resume_hosts` omits, or lists elsewhere, is asked at its recorded address too.
        """
        layout = manifest.layout
        hosts = {host.name: host for host in resume_hosts or []}
        moved_names = set()
        for host in layout.hosts:
            listed = hosts.setdefault(host.name, host)
            if (listed.address, listed.port) != (host.address, host.port):
                moved_names.add(host.name)
                name = host.get_qualified_name()
                hosts[name] = replace(host, name=name)
        # A rebuild takes the run over from a directory that may still exist, and may vote.
        original = find_original_directory(layout) if manifest.is_rebuilt else None
        is_owner = has_begun_epoch(run_directory, manifest, layout)
        role = Role.OWNER if resume_hosts and (is_owner or original) else Role.LAUNCHER
        key = read_key(Path(manifest.key_file))
        voters = cls(get_implied_record(manifest), role, list(hosts.values()), key)
        voters._is_resuming, voters._moved_names = bool(resume_hosts), moved_names
        voters._voters[_OWN_DIRECTORY] = partial(ask_directory, run_directory, layout.run_id)
        if original and not is_owner:
            voters._voters[_ORIGINAL_DIRECTORY] = partial(ask_directory, original, layout.run_id)
        return voters

    @classmethod
    def open_for_daemon(cls, assignment: Assignment, key: bytes, own_voter: Voter) -> Self:
        layout = assignment.layout
        voters = cls(EpochRecord(layout), Role.DAEMON, layout.hosts, key)
        voters._voters[layout.get_host_name(assignment.host)] = own_voter
        is_voter = layout.directory.get_voter_name() in voters.known.list_voters()
        if is_voter and (original := find_original_directory(layout)):
            voters._voters[_ORIGINAL_DIRECTORY] = partial(_read_directory, original, layout.run_id)
        return voters

    @classmethod
    def open_for_failover(
        cls, known: EpochRecord, hosts: list[HostEntry], key: bytes, directory: Path | None = None
    ) -> Self:
        """Ask only `hosts`, and the run `directory` of a launcher. Neither vouches for a voter."""
        voters = cls(known, Role.LAUNCHER if directory else Role.DAEMON, hosts, key)
        if directory:
            voters._voters[_OWN_DIRECTORY] = partial(ask_directory, directory, known.layout.run_id)
        voters.errors = {
            host.name: "it misses its heartbeats"
            for host in known.layout.hosts
            if host not in hosts
        }
        return voters

    def run_procedure(self, procedure: Procedure[ResultT]) -> ResultT:
        try:
            requests = next(procedure)
            while True:
                requests = procedure.send(self._send_requests(requests))
        except StopIteration as end:
            result: ResultT = end.value
            return result

    def _send_requests(self, requests: Requests) -> Answers:
        with ThreadPoolExecutor(max(1, len(requests))) as executor:
            futures = {t: executor.submit(self._voters[t], r) for t, r in requests.items()}
        answers: Answers = {}
        for target, future in futures.items():
            try:
                answers[target] = future.result()
            except DiskFullTimeoutError:
                raise
            except (OSError, RunError, InputError) as error:
                self.errors[target] = str(error) or repr(error)
                if self._role is Role.OWNER and target in (_OWN_DIRECTORY, _ORIGINAL_DIRECTORY):
                    raise  # nothing vouches without that directory's record
        return answers

    def survey_voters(self) -> Survey:
        """Before `resume` relies on a restarted voter, a later epoch gets time to reach that."""
        read_votes = partial(proposer.survey_voters, self._voters, self.known, self._role)
        survey = self.run_procedure(read_votes())
        uptimes = [vote.uptime for vote in survey.votes.values() if not vote.is_trusted]
        delay = MAX_ANNOUNCEMENT_DELAY_S - min(uptimes, default=MAX_ANNOUNCEMENT_DELAY_S)
        if self._is_resuming and delay > 0 and not survey.has_trusted_majority():
            time.sleep(delay)
            survey = self.run_procedure(read_votes())
        return survey

    def check_moved_hosts(self, survey: Survey) -> None:
        if survey.record.layout.has_voters():
            survey.check_moved_hosts(self._moved_names)

    def confirm_epoch(self, survey: Survey) -> bool:
        return self.run_procedure(proposer.confirm_epoch(survey, self.known))

    def agree_on_start(self) -> bool:
        procedure = proposer.agree_on_start(self.survey_voters(), self.known, secrets.randbits(63))
        return self.run_procedure(procedure)

    def propose_record(self, survey: Survey, record: EpochRecord) -> EpochRecord | None:
        self.check_moved_hosts(survey)
        return self.run_procedure(proposer.propose_record(survey, record, secrets.randbits(63)))

    def propose_command(
        self, survey: Survey, build_command: Callable[[int], Command | None]
    ) -> EpochRecord | None:
        procedure = proposer.propose_command(survey, build_command, secrets.randbits(63))
        return self.run_procedure(procedure)

    def end_holds(self) -> None:
        self.run_procedure(
            proposer.end_holds(self.survey_voters(), self.known, secrets.randbits(63))
        )

    def read_commit_extents(
        self, host_nodes: Mapping[str, list[int] | None], min_epoch: int
    ) -> dict[str, CommitExtents]:
        """Read the given nodes of each host, or all for None. Omit the hosts that do not answer."""

        def read_host(host: RemoteHost) -> CommitExtents | None:
            try:
                return host.get_commit_extents(min_epoch, host_nodes[host.entry.name])
            except (OSError, RunError) as error:
                self.errors[host.entry.name] = str(error) or repr(error)
                return None

        hosts = [host for host in self.hosts if host.entry.name in host_nodes]
        with ThreadPoolExecutor(max(1, len(hosts))) as executor:
            results = zip(hosts, executor.map(read_host, hosts), strict=True)
        return {host.entry.name: extents for host, extents in results if extents}

    def read_former_hosts(self, min_epoch: int) -> dict[str, CommitExtents]:
        """Read the other hosts that may have a copy. A failover would wait for the silent ones."""
        layout = self.known.layout
        addresses = {(host.entry.address, host.entry.port) for host in self.hosts}
        hosts = [
            replace(host, name=host.get_qualified_name())
            for host in (layout.list_copy_holders() if self._is_resuming else [])
            if (host.address, host.port) not in addresses
        ]
        return read_holder_extents(hosts, self._key, layout.run_id, min_epoch)

    def list_missing_voters(self, survey: Survey) -> list[str]:
        """Describe each voter that does not count, with the reason. Restarted ones are last."""
        layout = survey.record.layout
        names = {vote.name for vote in survey.votes.values()}
        descriptions = []
        for name in sorted(survey.record.list_voters(), key=names.__contains__):
            if name in survey.counted_names:
                continue
            if name == layout.directory.get_voter_name():
                identity = layout.directory
                location = f" {identity.path} on {identity.machine}" if identity.path else ""
                descriptions.append(f"the original run directory{location}")
            elif name in names:
                descriptions.append(f"host {name} (it has restarted, so its disk may be old)")
            elif name in self.errors:
                descriptions.append(f"host {name} (no answer: {self.errors[name]})")
            elif name in self._voters:
                descriptions.append(f"host {name} (its disk lacks the run)")
            else:
                descriptions.append(f"host {name} (the hosts file omits it)")
        return descriptions

    def describe_missing_majority(self, survey: Survey) -> str:
        return (
            f"epoch {survey.record.layout.epoch} has no majority, so another epoch may have served "
            f"clients: {self.describe_needed_voters(survey)}"
        )

    def describe_needed_voters(self, survey: Survey) -> str:
        voter_count = len(survey.record.list_voters())
        return (
            f"it needs {voter_count // 2 + 1} of {voter_count} voters, and lacks "
            f"{'; '.join(self.list_missing_voters(survey))}"
        )

    def close(self) -> None:
        for host in self.hosts:
            host.close()
