"""The launcher of `run` and `resume`: it agrees on an epoch, deploys it and watches it."""

from collections.abc import Generator

from msgspec.structs import replace

from lighttime.cluster.consensus import proposer
from lighttime.cluster.consensus.proposer import Role, Survey
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.placement import epochs
from lighttime.cluster.placement.layout import HostEntry, Layout, choose_mirror_host
from lighttime.plan.errors import InputError
from verification.replica_model.cluster import (
    HOST_NAMES,
    NODE_NAMES,
    Cluster,
    Disk,
    Machine,
    Process,
    RunDirectory,
)
from verification.replica_model.daemons import PEER_CHECK_INTERVAL, synchronize_pace
from verification.replica_model.oracle import Oracle, ViolationError
from verification.replica_model.voting import Electorate

MAX_ATTEMPT_COUNT = 20


class Launcher:
    def __init__(self, cluster: Cluster, oracle: Oracle, directory: RunDirectory) -> None:
        self._cluster, self._oracle, self._directory = cluster, oracle, directory
        self._electorate = Electorate(cluster, oracle, directory)

    def start_run(self) -> Process:
        cluster, configuration = self._cluster, self._cluster.configuration
        hosts = cluster.list_hosts(HOST_NAMES[: configuration.host_count])
        host_count = sum(not host.voter_only for host in hosts)
        node_hosts = list(configuration.node_hosts)
        mirror_hosts = [choose_mirror_host(*item, host_count) for item in enumerate(node_hosts)]
        layout = Layout(
            *("0" * 16, NODE_NAMES[: len(node_hosts)], node_hosts, 1.0, hosts),
            mirror_hosts=mirror_hosts if configuration.is_mirrored else [],
            epoch_id="0",
            directory=self._directory.identity,
            has_identities=True,
        )
        self._oracle.record_choice(None, EpochRecord(layout))
        self._write_layout(layout)
        return self._deploy_run()

    def _write_layout(self, layout: Layout) -> None:
        self._directory.disk.layout, self._directory.is_deployed = layout, False
        self._oracle.record_vote(self._directory)

    def _reach_machines(self, hosts: list[HostEntry]) -> list[Machine]:
        machines = [self._cluster.find_machine(self._directory, host) for host in hosts]
        if not all(machines):
            raise InputError("a listed host does not answer")
        return machines

    def _survey_voters(self, hosts: list[HostEntry], role: Role) -> Generator[None, None, Survey]:
        directory, known = self._directory, self._directory.get_record()
        self._electorate.voters = {directory.get_name(): directory}
        self._electorate.add_hosts([*hosts, *known.layout.hosts])
        if known.layout.directory != directory.identity and role is Role.OWNER:
            role = Role.LAUNCHER
        procedure = proposer.survey_voters(self._electorate.voters, known, role)
        return (yield from self._electorate.run_procedure(procedure))

    def _vouch_for_voters(self, hosts: list[HostEntry]) -> Generator[None, None, Survey]:
        survey = yield from self._survey_voters(hosts, Role.OWNER)
        if survey.has_majority():
            answering = {self._electorate.voters[target] for target in survey.votes}
            if survey.record.has_epoch_of(self._directory.disk.layout):
                self._oracle.record_resume(self._directory, answering)
        return survey

    def resume_run(self, hosts: list[HostEntry], *, is_forced: bool = False) -> Process:
        directory = self._directory
        machines = self._reach_machines(hosts)
        is_rebuilt = directory.disk.layout is None
        if is_rebuilt:
            records = [machine.get_record() for machine in machines if machine.disk.layout]
            if not records:
                raise InputError("the hosts have no run")
            self._write_layout(max(records, key=EpochRecord.get_version).layout)
            directory.is_deployed = True
        for _ in range(MAX_ATTEMPT_COUNT):
            layout = directory.disk.layout
            machines = self._reach_machines(hosts)
            epochs.check_host_names(layout, hosts, [machine.get_name() for machine in machines])
            survey = yield from self._vouch_for_voters(hosts)
            record = survey.record
            if not record.has_epoch_of(layout):
                if not (is_rebuilt or record.layout.directory == directory.identity):
                    raise InputError("the run directory is out of date")
                self._write_layout(record.layout)
                directory.is_deployed = True
                continue
            if not survey.has_majority() and not is_forced:
                if directory.is_deployed or layout.directory != directory.identity:
                    raise InputError("no majority")
                for host, entry in enumerate(layout.hosts):
                    if entry in hosts and self._reach_machines([entry])[0].disk.layout is None:
                        yield
                        self._install_assignment(layout, host)
                survey = yield from self._vouch_for_voters(hosts)
                if not survey.has_majority():
                    raise InputError("no majority")
                if not survey.record.has_epoch_of(layout):
                    continue
            if survey.has_majority() and survey.has_pending_epoch():
                yield from self._propose_record(survey, survey.state.accepted.record)
                continue
            if not is_forced and hosts == layout.hosts and all(
                machine.has_epoch_of(layout) and not machine.disk.failure for machine in machines
            ):
                break
            inventories = [machine.disk.get_inventory() for machine in self._reach_machines(hosts)]
            required_epoch = epochs.find_required_epoch(layout, record.has_started, inventories)
            must_force = is_forced and not survey.has_majority()
            next_layout = replace(
                epochs.plan_epoch(layout, hosts, inventories, required_epoch, is_forced=must_force),
                epoch_id=str(next(self._cluster.numbers)),
                directory=directory.identity,
            )
            proposed = EpochRecord(next_layout)
            if must_force:
                self._oracle.record_choice(record, proposed)
                procedure = proposer.announce_record(survey.votes, proposed)
                yield from self._electorate.run_procedure(procedure)
            elif (yield from self._propose_record(survey, proposed)) != proposed:
                continue
            yield
            self._write_layout(next_layout)
            break
        else:
            raise InputError("other proposers keep intervening")
        yield from self._deploy_run()

    def _propose_record(
        self, survey: Survey, record: EpochRecord
    ) -> Generator[None, None, EpochRecord | None]:
        procedure = proposer.propose_record(survey, record, next(self._cluster.numbers))
        return (yield from self._electorate.run_procedure(procedure))

    def _install_assignment(self, layout: Layout, host: int) -> None:
        (machine,) = self._reach_machines([layout.hosts[host]])
        disk = machine.disk
        if (disk.layout, disk.host) == (layout, host):
            return
        if disk.layout and disk.layout.epoch >= layout.epoch:
            raise InputError(f"{machine.label} belongs to epoch {disk.layout.epoch} already")
        machine.deactivate_run()
        disk.layout, disk.host, disk.failure = layout, host, ""
        self._oracle.record_vote(machine)

    def _deploy_run(self) -> Process:
        cluster, directory, layout = self._cluster, self._directory, self._directory.disk.layout
        for host in cluster.random.sample(range(len(layout.hosts)), len(layout.hosts)):
            yield
            self._install_assignment(layout, host)
        directory.is_deployed = True
        survey = yield from self._vouch_for_voters(layout.hosts)
        procedure = proposer.confirm_epoch(survey, directory.get_record())
        yield from self._electorate.run_procedure(procedure)
        for host in layout.hosts:
            yield
            (machine,) = self._reach_machines([host])
            machine.disk.is_active = machine.disk.layout is not None
        if not cluster.configuration.is_detached:
            yield from self._watch_run(layout)

    def _watch_run(self, layout: Layout) -> Process:
        cluster, directory = self._cluster, self._directory
        while True:
            survey = yield from self._survey_voters(layout.hosts, Role.LAUNCHER)
            if not survey.record.has_epoch_of(layout):
                raise InputError("another run directory has taken over")
            procedure = proposer.confirm_epoch(survey, directory.get_record())
            yield from self._electorate.run_procedure(procedure)
            yield from synchronize_pace(cluster, directory, self._electorate, layout, Role.LAUNCHER)
            machines = filter(None, (cluster.find_machine(directory, h) for h in layout.hosts))
            if any(machine.has_clock and machine.has_epoch_of(layout) for machine in machines):
                directory.disk.served_epoch = layout.epoch
                self._oracle.record_vote(directory)
            for _ in range(PEER_CHECK_INTERVAL):
                yield
