"""A launcher: it deploys the epoch of its run directory, and watches it."""

from lighttime.cluster.consensus.proposer import Role
from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.launch import deployment
from lighttime.cluster.placement.layout import HostEntry, Layout, choose_mirror_host
from lighttime.cluster.placement.mirrors import place_second_mirrors
from lighttime.plan.errors import InputError
from verification.replica_model.cluster import (
    HOST_NAMES,
    NODE_NAMES,
    Cluster,
    Machine,
    Process,
    RunDirectory,
)
from verification.replica_model.daemons import PEER_CHECK_INTERVAL, synchronize_pace
from verification.replica_model.oracle import Oracle
from verification.replica_model.voting import Electorate


class Launcher:
    def __init__(self, cluster: Cluster, oracle: Oracle, directory: RunDirectory) -> None:
        self.cluster, self.oracle, self.directory = cluster, oracle, directory
        directory.has_started_nodes = False

    def start_run(self) -> Process:
        configuration = self.cluster.configuration
        hosts = self.cluster.list_hosts(HOST_NAMES[: configuration.host_count])
        host_count = sum(not host.voter_only for host in hosts)
        node_hosts = list(configuration.node_hosts)
        mirror_hosts = [choose_mirror_host(*item, host_count) for item in enumerate(node_hosts)]
        mirror_hosts = mirror_hosts if configuration.is_mirrored else []
        layout = Layout(
            *("0" * 16, NODE_NAMES[: len(node_hosts)], node_hosts, 1.0, hosts),
            mirror_hosts=mirror_hosts,
            second_mirror_hosts=place_second_mirrors(node_hosts, mirror_hosts, host_count),
            epoch_id="0",
            directory=self.directory.identity,
        )
        self.oracle.record_choice(None, EpochRecord(layout))
        self.write_manifest(layout, is_deployed=False)
        return self.deploy_run()

    def write_manifest(self, layout: Layout, *, is_deployed: bool) -> None:
        self.directory.disk.layout, self.directory.is_deployed = layout, is_deployed
        self.oracle.record_vote(self.directory)

    def reach_machines(self, hosts: list[HostEntry]) -> list[Machine]:
        return self.cluster.reach_machines(self.directory, hosts)

    def open_voters(self, layout: Layout, resume_hosts: list[HostEntry]) -> Electorate:
        """The steps of `Voters.open_for_launcher`."""
        cluster, directory = self.cluster, self.directory
        original = directory.is_rebuilt and cluster.find_original_directory(directory, layout)
        is_owner = layout.directory == directory.identity
        role = Role.OWNER if resume_hosts and (is_owner or original) else Role.LAUNCHER
        known = EpochRecord(layout, directory.disk.served_epoch == layout.epoch)
        electorate = Electorate(cluster, self.oracle, directory, known, role)
        electorate.add_hosts([*resume_hosts, *layout.hosts])
        electorate.voters["own directory"] = directory
        if original and not is_owner:
            electorate.voters["original directory"] = original
        return electorate

    def install_assignment(
        self, entry: HostEntry, layout: Layout, host: int, *, is_deployed: bool = False
    ) -> None:
        (machine,) = self.reach_machines([entry])
        disk = machine.disk
        if (disk.layout, disk.host) == (layout, host):
            return
        if is_deployed and disk.layout is None:
            raise InputError(f"{machine.label} has just lost the run")
        is_empty = disk.layout is None
        machine.install_assignment(layout, host)
        if is_empty:
            self.oracle.record_first_installation(machine, self.directory)
        self.oracle.record_vote(machine)

    def deploy_run(self) -> Process:
        directory, layout = self.directory, self.directory.disk.layout
        for host in self.cluster.random.sample(range(len(layout.hosts)), len(layout.hosts)):
            yield
            self.install_assignment(
                layout.hosts[host], layout, host, is_deployed=directory.is_deployed
            )
        yield from self._confirm_for_daemons(layout)
        directory.is_deployed = directory.has_endpoints = True
        for host in layout.hosts:
            yield
            (machine,) = self.reach_machines([host])
            machine.start_nodes()
        directory.has_started_nodes = True
        while not self.cluster.configuration.is_detached:
            yield from self._poll_run(directory.disk.layout)

    def _confirm_for_daemons(self, layout: Layout) -> Process:
        voters = self.open_voters(layout, [])
        yield from voters.confirm_epoch((yield from voters.survey_voters()))

    def _poll_run(self, layout: Layout) -> Process:
        """The steps of `Monitor._poll_run`."""
        cluster, directory = self.cluster, self.directory
        machines = cluster.poll_hosts(directory, layout)
        statuses = [machine.get_status() for machine in machines]
        for machine in machines:
            known = machine.disk.layout and machine.get_vote().state.record.layout
            if known and known.is_failover_of(layout):
                self.write_manifest(known, is_deployed=False)
                return
        failures = (status.failure for status in statuses if status.epoch == layout.epoch)
        if failure := deployment.describe_takeover(layout, statuses) or "".join(failures):
            for machine in machines:
                machine.kill_nodes(layout.epoch)
            directory.disk.failure = failure
            raise InputError(failure)
        current = [machine for machine in machines if machine.has_epoch_of(layout)]
        if any(machine.has_clock for machine in current):
            directory.disk.served_epoch = layout.epoch
            self.oracle.record_vote(directory)
        is_complete = len(current) == len(layout.hosts)
        directory.is_deployed |= is_complete
        if is_complete and any(m.disk.is_active and not m.has_supervisor for m in current):
            yield from self._confirm_for_daemons(layout)
        yield from synchronize_pace(cluster, directory, layout, self.open_voters(layout, []))
        for machine in [] if layout.base_epoch_id else cluster.poll_hosts(directory, layout):
            machine.kill_nodes(layout.epoch - 1)
        for _ in range(PEER_CHECK_INTERVAL):
            yield
