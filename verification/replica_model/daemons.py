"""A host's daemon: it confirms its epoch, supervises its nodes and starts the clock."""

from lighttime.cluster.consensus import proposer
from lighttime.cluster.consensus.proposer import Role
from lighttime.cluster.placement.layout import Layout
from verification.replica_model.cluster import NODE_NAMES, Cluster, Machine, Process, Voter
from verification.replica_model.nodes import Clients, Node
from verification.replica_model.oracle import Oracle, describe_epoch
from verification.replica_model.voting import Electorate

PEER_CHECK_INTERVAL = 10  # steps, once the host has the clock


def run_daemon(cluster: Cluster, oracle: Oracle, clients: Clients, machine: Machine) -> Process:
    disk, layout, known = machine.disk, machine.disk.layout, machine.get_record()
    electorate = Electorate(cluster, oracle, machine)
    electorate.add_hosts(layout.hosts)
    if cluster.configuration.is_directory_local:
        for directory in cluster.directories.values():
            if directory.identity == layout.directory:
                electorate.voters[directory.get_name()] = directory
    if electorate.voters[machine.get_name()] is not machine:
        cluster.log_event(f"{machine.label} is not at its recorded address")
        return machine.deactivate_run()
    while True:
        survey = yield from electorate.run_procedure(
            proposer.survey_voters(electorate.voters, known, Role.DAEMON)
        )
        if not survey.record.has_epoch_of(layout):
            yield from electorate.run_procedure(
                proposer.announce_record([machine.get_name()], survey.record)
            )
            cluster.log_event(f"{machine.label} leaves {describe_epoch(layout)}")
            return machine.deactivate_run()
        if (yield from electorate.run_procedure(proposer.confirm_epoch(survey, known))):
            if survey.record.has_started:
                disk.served_epoch = layout.epoch
            machine.has_supervisor = True
        if machine.has_supervisor:
            for node in layout.get_nodes(disk.host):
                if NODE_NAMES[node] not in machine.processes:
                    process = Node(cluster, oracle, clients, machine, node).run_process()
                    machine.processes[NODE_NAMES[node]] = process
            yield from synchronize_pace(cluster, machine, electorate, layout, Role.DAEMON)
        for _ in range(PEER_CHECK_INTERVAL if machine.has_clock else 1):
            yield


def synchronize_pace(
    cluster: Cluster, source: Voter, electorate: Electorate, layout: Layout, role: Role
) -> Process:
    """The steps of `Deployment.synchronize_pace`, which daemons and launchers repeat."""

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
        known = proposer.EpochRecord(layout)
        survey = yield from electorate.run_procedure(
            proposer.survey_voters(electorate.voters, known, role)
        )
        procedure = proposer.agree_on_start(survey, known, next(cluster.numbers))
        if not (yield from electorate.run_procedure(procedure)):
            return
    for host in range(len(layout.hosts)):
        if (machine := find_host(host)) and not machine.has_clock:
            machine.disk.served_epoch, machine.has_clock = layout.epoch, True
            yield
