"""The steps of `failover._Attempt`. The model has no clock, so any host may be suspected."""

from collections.abc import Generator

from lighttime.cluster.consensus.proposer import Role, Survey
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.launch import deployment
from lighttime.cluster.placement import epochs, failover
from lighttime.cluster.placement.layout import Layout
from lighttime.plan.errors import InputError
from verification.replica_model.cluster import (
    HOST_NAMES,
    Cluster,
    Machine,
    Process,
    RunDirectory,
    Voter,
)
from verification.replica_model.epoch_changes import EpochProposal
from verification.replica_model.oracle import Oracle
from verification.replica_model.voting import Electorate


class Failover(EpochProposal):
    """`source`, a daemon or a launcher, proposes an epoch on those members that `names` lists."""

    def __init__(self, cluster: Cluster, oracle: Oracle, source: Voter, names: str) -> None:
        known = source.get_vote().state.record.layout
        layout = known if isinstance(source, Machine) else source.disk.layout
        hosts = [host for host in layout.list_members() if host.name in names]
        super().__init__(cluster, oracle, source, layout, hosts)
        self._incarnations: list[str] = []

    def run_process(self) -> Process:
        """The process belongs to the network, since it outlasts the nodes of its own host."""
        source = self._source
        incarnation, launcher = source.incarnation, source.processes.get("launcher")
        try:
            for _ in self._change_epoch():
                yield
                if (source.incarnation, source.processes.get("launcher")) != (
                    incarnation,
                    launcher,
                ):
                    return
        except InputError as error:
            self._cluster.log_event(f"{source.label} cannot fail over: {str(error)[:50]}")

    def _reach_hosts(self) -> list[Machine]:
        """A daemon's restart ends its connection, and with that the attempt."""
        machines = super()._reach_hosts()
        self._incarnations = self._incarnations or [machine.incarnation for machine in machines]
        if self._incarnations != [machine.incarnation for machine in machines]:
            raise InputError("a connection has ended")
        return machines

    def _deactivate_host(self, machine: Machine) -> None:
        machine.suspend_nodes(self._layout.epoch)

    def _identify_epoch(self, next_layout: Layout) -> Layout:
        return failover.identify_failover(
            self._layout, next_layout, str(next(self._cluster.numbers))
        )

    def _has_outdated_store(
        self, voters: Electorate, survey: Survey, required_epoch: int
    ) -> Generator[None, None, bool]:
        inventories = [machine.disk.get_inventory() for machine in self._reach_hosts()]
        failover.check_replicas(self._layout, inventories, required_epoch)
        return super()._has_outdated_store(voters, survey, required_epoch)

    def _change_epoch(self) -> Process:
        source, layout = self._source, self._layout
        is_launcher = isinstance(source, RunDirectory)
        role = Role.LAUNCHER if is_launcher else Role.DAEMON
        voters = Electorate(self._cluster, self._oracle, source, EpochRecord(layout), role)
        voters.add_hosts(self._cluster.random.choice([self._hosts, layout.list_members()]))
        if is_launcher:
            voters.voters["own directory"] = source
        survey = yield from voters.survey_voters()
        if not (survey.record.has_epoch_of(layout) and survey.has_majority()):
            return
        if survey.has_pending_epoch():
            yield from voters.propose_record(survey, survey.state.accepted.record)
        elif survey.has_reached_hosts(self._hosts) and self._has_kept_worker():
            names = {vote.name for vote in survey.votes.values()}
            self._hosts = failover.limit_added_hosts(layout, self._hosts, names)
            if next_layout := (yield from self._begin_epoch(voters, survey)):
                yield from self._deploy_epoch(next_layout)

    def _has_kept_worker(self) -> bool:
        return any(host in self._layout.hosts and not host.voter_only for host in self._hosts)

    def _begin_epoch(
        self, voters: Electorate, survey: Survey
    ) -> Generator[None, None, Layout | None]:
        layout, hosts = self._layout, self._hosts
        statuses = [machine.get_status() for machine in self._reach_hosts()]
        if deployment.describe_takeover(layout, statuses):
            return None
        if not failover.is_failover_due(layout, hosts, statuses, HOST_NAMES):  # any may be awaited
            return None
        epochs.check_host_names(layout, hosts, [status.host_name for status in statuses])
        return (yield from self._choose_epoch(voters, survey, has_failed=False))

    def _deploy_epoch(self, layout: Layout) -> Process:
        hosts = range(len(layout.hosts))
        for host in self._cluster.random.sample(hosts, len(hosts)):
            yield
            machine = self._reach_hosts()[host]
            machine.install_assignment(layout, host)
            self._oracle.record_vote(machine)
        for host in hosts:
            yield
            self._reach_hosts()[host].start_nodes()
