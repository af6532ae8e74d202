"""A host's daemon: it confirms its epoch, supervises its nodes and starts the clock."""

from collections.abc import Generator

from lighttime.cluster.consensus import proposer
from lighttime.cluster.consensus.proposer import Role
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.launch import deployment
from lighttime.cluster.placement import commit_extents, failover
from lighttime.cluster.placement.failover import Heartbeat
from lighttime.cluster.placement.layout import Layout
from verification.replica_model.cluster import NODE_NAMES, Cluster, Machine, Process, Voter
from verification.replica_model.nodes import Clients, Node
from verification.replica_model.oracle import Oracle, describe_epoch
from verification.replica_model.voting import Electorate

PEER_CHECK_INTERVAL = 6  # steps
REPORT_ATTEMPT_COUNT = 10


class Daemon:
    """The steps of `RunRegistry._maintain_run`."""

    def __init__(
        self, cluster: Cluster, oracle: Oracle, clients: Clients, machine: Machine
    ) -> None:
        self._cluster, self._oracle, self._clients = cluster, oracle, clients
        self._machine, self._layout = machine, machine.disk.layout

    def run_process(self) -> Process:
        cluster, machine, layout = self._cluster, self._machine, self._layout
        while machine.disk.is_active:
            yield
            statuses = [peer.get_status() for peer in cluster.poll_hosts(machine, layout)]
            if deployment.describe_takeover(layout, statuses):
                yield from self._leave_epoch()
            elif machine.has_supervisor or (yield from self._confirm_assignment()):
                machine.has_supervisor = True
                for node in layout.get_nodes(machine.disk.host):
                    if NODE_NAMES[node] not in machine.processes:
                        process = Node(cluster, self._oracle, self._clients, machine, node)
                        machine.processes[NODE_NAMES[node]] = process.run_process()
                self._update_old_disk_marker()
                yield from self._announce_epoch()
                voters = self._open_voters() if machine.disk.host == layout.node_hosts[0] else None
                yield from synchronize_pace(cluster, machine, layout, voters)
                for _ in range(PEER_CHECK_INTERVAL * machine.has_clock):
                    yield

    def _open_voters(self) -> Electorate:
        """The steps of `Voters.open_for_daemon`."""
        cluster, machine, layout = self._cluster, self._machine, self._layout
        electorate = Electorate(cluster, self._oracle, machine, machine.get_record(), Role.DAEMON)
        electorate.add_hosts(layout.hosts)
        electorate.voters[machine.get_name()] = machine
        if len(layout.hosts) % 2 == 0 and (
            original := cluster.find_original_directory(machine, layout)
        ):
            electorate.voters["original directory"] = original
        return electorate

    def _announce_epoch(self) -> Process:
        """The steps of `EpochAnnouncer`."""
        cluster, machine, layout = self._cluster, self._machine, self._layout
        heartbeats = {
            host.name: Heartbeat(known_epoch=peer.get_status().known_epoch)
            for host in layout.list_members()
            if (peer := cluster.find_machine(machine, host)) and peer.disk.layout
        }
        hosts = failover.list_uninformed_hosts(layout, machine.get_name(), heartbeats)
        voters = Electorate(cluster, self._oracle, machine, machine.get_record(), Role.DAEMON)
        voters.add_hosts(hosts)
        yield from voters.run_procedure(
            proposer.announce_record(voters.voters, EpochRecord(layout))
        )

    def _report_lost_commits(self) -> Process:
        """The steps of `superseded_commits.report_lost_commits`."""
        cluster, machine, layout = self._cluster, self._machine, self._layout
        own, incarnation = machine.get_commit_extents(layout.epoch), machine.incarnation
        for _ in range(REPORT_ATTEMPT_COUNT):
            if (machine.disk.layout, machine.incarnation) != (layout, incarnation):
                return
            hosts = [*layout.list_copy_holders(), *machine.get_vote().state.record.layout.hosts]
            peers = {p.label: p for host in hosts if (p := cluster.find_machine(machine, host))}
            extents = {
                label: peer.get_commit_extents(layout.epoch) for label, peer in peers.items()
            }
            later_hosts = commit_extents.list_later_hosts(own, extents)
            for histories in later_hosts.values():
                witnesses = {machine.label: own}
                if reason := commit_extents.describe_lost_commit(layout, witnesses, histories):
                    cluster.log_event(f"{machine.label} reports a rollback")
                    self._oracle.check_failure(peers[min(later_hosts)], reason)
                    for label in later_hosts:
                        peers[label].record_rollback(reason)
                    return
            for _ in range(PEER_CHECK_INTERVAL):
                yield

    def _leave_epoch(self) -> Process:
        machine, voters = self._machine, self._open_voters()
        self._cluster.log_event(f"{machine.label} leaves {describe_epoch(self._layout)}")

        def learn_record() -> Process:
            survey = yield from voters.survey_voters()
            yield from voters.run_procedure(proposer.announce_record([name], survey.record))
            if not survey.record.layout.is_failover_of(self._layout):
                machine.kill_nodes(self._layout.epoch)
            network = self._cluster.network
            network.processes[str(next(self._cluster.numbers))] = self._report_lost_commits()

        name = machine.get_name()
        machine.suspend_nodes(self._layout.epoch)
        machine.processes["learner"] = learn_record()
        yield

    def _confirm_assignment(self) -> Generator[None, None, bool]:
        machine, layout = self._machine, self._layout
        addressee = self._cluster.find_machine(machine, layout.hosts[machine.disk.host])
        is_copy = addressee not in (None, machine) and addressee.get_name() == machine.get_name()
        if is_copy and addressee.has_epoch_of(layout):
            self._cluster.log_event(f"{machine.label} is a copy of {addressee.label}")
            machine.kill_nodes(layout.epoch)
            return False
        voters = self._open_voters()
        survey = yield from voters.survey_voters()
        if not survey.record.has_epoch_of(layout):
            yield from self._leave_epoch()
            return False
        if not (yield from voters.confirm_epoch(survey)):
            return False
        if survey.record.has_started:
            yield from self._check_disk()
            machine.disk.served_epoch = layout.epoch
        return True

    def _check_disk(self) -> Process:
        """The steps of `disk_check.check_disk`."""
        machine, layout, peers = self._machine, self._layout, []
        for host in layout.hosts if layout.mirror_hosts else ():
            yield
            if (peer := self._cluster.find_machine(machine, host)) and peer is not machine:
                peers.append(peer.get_commit_extents(layout.epoch))
        if commit_extents.has_old_disk(machine.get_commit_extents(layout.epoch), peers):
            machine.mark_disk()

    def _update_old_disk_marker(self) -> None:
        """The steps of `disk_check.update_old_disk_marker`."""
        disk, epoch = self._machine.disk, self._layout.epoch
        if disk.has_old_disk_marker and disk.served_epoch == epoch:
            extents = self._machine.get_commit_extents(epoch)
            nodes = frozenset(extents.replicas.keys() - extents.unverified_nodes)
            if not any(item.is_suspect for node in nodes for item in extents.replicas[node]):
                disk.has_old_disk_marker, disk.exempt_nodes = bool(extents.unverified_nodes), nodes


def synchronize_pace(
    cluster: Cluster, source: Voter, layout: Layout, voters: Electorate | None
) -> Process:
    """The steps of `Deployment.synchronize_pace`. Without `voters`, it cannot start the clock."""

    def find_host(host: int) -> Machine | None:
        machine = cluster.find_machine(source, layout.hosts[host])
        is_host = machine and machine.has_epoch_of(layout) and machine.disk.host == host
        return machine if is_host and machine.has_supervisor else None

    machines = list(map(find_host, range(len(layout.hosts))))
    if not any(machine and machine.has_clock for machine in machines):
        for node, host in enumerate(layout.node_hosts):
            if not (machines[host] and node in machines[host].running_nodes):
                return
        for host in layout.list_replica_hosts():
            yield
            if not (machine := find_host(host)):
                return
            machine.disk.served_epoch = layout.epoch
        if not (voters and (yield from voters.agree_on_start())):
            return
    for host in range(len(layout.hosts)):
        if (machine := find_host(host)) and not machine.has_clock:
            machine.disk.served_epoch, machine.has_clock = layout.epoch, True
            yield
