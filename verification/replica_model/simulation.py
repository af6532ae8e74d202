"""Runs a schedule: it applies each action, and interleaves the processes at random."""

from dataclasses import replace

from lighttime.plan.errors import InputError
from lighttime.store.errors import StoreError
from verification.replica_model.cluster import (
    NODE_NAMES,
    Cluster,
    Configuration,
    Disk,
    Machine,
    RunDirectory,
    Voter,
)
from verification.replica_model.daemons import Daemon
from verification.replica_model.epoch_changes import EpochChange
from verification.replica_model.failovers import Failover
from verification.replica_model.launchers import Launcher
from verification.replica_model.nodes import Clients
from verification.replica_model.oracle import Oracle
from verification.replica_model.schedules import Action

REQUEST_COUNT = 2  # per node and action
BURST_LENGTHS = [1, 1, 2, 4, 12]  # consecutive steps of one process


class Simulation:
    def __init__(self, configuration: Configuration) -> None:
        self.cluster = Cluster(configuration)
        self.oracle = Oracle(self.cluster)
        self.clients = Clients()
        self._backups: dict[str, Disk] = {}
        self._directory_backups: dict[str, RunDirectory] = {}
        self._copied_name = ""
        self._request_count = REQUEST_COUNT

    def apply_action(self, action: Action) -> None:
        self.cluster.log_action(action.format_text())
        self.cluster.random.seed(action.seed)
        node_count = len(self.cluster.configuration.node_hosts)
        self.clients.request_counts = dict.fromkeys(range(node_count), self._request_count)
        getattr(self, action.kind)(*action.arguments)
        self.run_steps(action.step_count)

    def run_steps(self, step_count: int) -> None:
        cluster = self.cluster
        while step_count > 0:
            for machine in cluster.machines:
                is_ready = machine.is_up and machine.disk.is_active and not machine.disk.failure
                if is_ready and "daemon" not in machine.processes:
                    process = Daemon(cluster, self.oracle, self.clients, machine).run_process()
                    machine.processes["daemon"] = process
            owners = [*cluster.machines, *cluster.directories.values(), cluster.network]
            processes = [(owner, name) for owner in owners for name in owner.processes]
            if not processes:
                return
            burst_length = min(step_count, cluster.random.choice(BURST_LENGTHS))
            self._advance_process(*cluster.random.choice(processes), burst_length)
            step_count -= burst_length

    def _advance_process(self, owner: Voter, name: str, step_count: int) -> None:
        process = owner.processes[name]
        try:
            for _ in range(step_count):
                if owner.processes.get(name) is process:  # it may have ended itself
                    next(process)
        except StopIteration:
            owner.processes.pop(name, None)
        except InputError as error:
            self.cluster.log_event(f"{owner.label} refuses: {str(error)[:50]}")
            del owner.processes[name]
            if owner.disk.layout is None:  # its rebuild has failed
                self.lose_directory(owner.label)
        except StoreError as error:
            self.cluster.log_event(f"node {name} on {owner.label} fails: {str(error)[:50]}")
            self.oracle.check_failure(owner, error)
            owner.disk.failure = str(error)
            owner.kill_processes()

    def get_machine(self, name: str) -> Machine:
        return self.cluster.machines[self.cluster.ports[name]]

    def run(self) -> None:
        directory = self.cluster.create_directory("run")
        directory.processes["launcher"] = Launcher(self.cluster, self.oracle, directory).start_run()

    def resume(self, label: str, names: str, *, is_forced: bool = False) -> None:
        """The launchers of one directory exclude each other, so this replaces the last one."""
        cluster = self.cluster
        directory = cluster.directories.get(label) or cluster.create_directory(label)
        launcher = Launcher(cluster, self.oracle, directory)
        change = EpochChange(launcher, cluster.list_hosts(names), is_forced)
        directory.processes["launcher"] = change.resume_run()

    def force(self, label: str, names: str) -> None:
        self.resume(label, names, is_forced=True)

    def fail_over(self, label: str, names: str) -> None:
        """The daemon or launcher `label` has suspected the members that `names` omits."""
        cluster = self.cluster
        if label in cluster.ports:
            source = self.get_machine(label)
            disk, vote = source.disk, source.get_vote()
            known = vote and vote.state.record
            is_ready = source.is_up and (disk.is_active or disk.is_standby) and label in names
            is_ready = is_ready and (
                known.has_epoch_of(disk.layout) or known.layout.is_failover_of(disk.layout)
            )
        else:
            source = cluster.directories.get(label)
            is_ready = source and source.has_started_nodes and source.processes
        if is_ready:
            process = Failover(cluster, self.oracle, source, names).run_process()
            cluster.network.processes[str(next(cluster.numbers))] = process

    def limit_requests(self, count: str) -> None:
        """From now on, each node gets `count` requests per action."""
        self._request_count = int(count)
        self.clients.request_counts = dict.fromkeys(self.clients.request_counts, int(count))

    def expire_lease(self, name: str) -> None:
        """The daemon kills its nodes, as if it cannot fence them, and confirms its epoch again."""
        self.get_machine(name).kill_processes()

    def cut_link(self, source_label: str, target_label: str) -> None:
        if source_label != target_label:
            self.cluster.cut_links.add((source_label, target_label))

    def detach(self, label: str) -> None:
        if directory := self.cluster.directories.get(label):
            directory.processes.clear()

    def pause(self, label: str, *request: str) -> None:
        """Hold the launcher or daemon before a type of request, or before that to one target."""
        self.cluster.breakpoints[label] = request

    def unpause(self, *labels: str) -> None:
        for label in labels or list(self.cluster.breakpoints):
            self.cluster.breakpoints.pop(label, None)

    def lose_directory(self, label: str) -> None:
        if directory := self.cluster.directories.pop(label, None):
            directory.disk, directory.is_up = Disk(), False
            self.oracle.record_disk_fault(directory, is_old_copy=False)

    def copy_directory(self, label: str) -> None:
        """Replace the other directory with a copy of this one."""
        if (source := self.cluster.directories.get(label)) and source.disk.layout:
            other_label = "second" if label == "run" else "run"
            self.lose_directory(other_label)
            self.cluster.create_directory(other_label).copy_manifest(source)

    def back_up_directory(self, label: str) -> None:
        if (directory := self.cluster.directories.get(label)) and directory.disk.layout:
            self._directory_backups[label] = replace(directory, disk=directory.disk.copy_files())

    def restore_directory(self, label: str) -> None:
        """Restore a disk image, which preserves the directory's identity."""
        directory, backup = self.cluster.directories.get(label), self._directory_backups.get(label)
        if directory and backup and backup.identity == directory.identity:
            directory.processes.clear()
            directory.copy_manifest(backup)
            self.oracle.record_disk_fault(directory, is_old_copy=True)

    def restore_changed_files(self, label: str) -> None:
        """Restore a run directory in place, as `rsync` does. A restored vote excuses nothing."""
        directory, backup = self.cluster.directories.get(label), self._directory_backups.get(label)
        if directory and backup and backup.identity == directory.identity:
            has_old_vote = directory.disk.voter != backup.disk.voter
            directory.processes.clear()
            directory.copy_manifest(backup)
            if has_old_vote:
                self.cluster.replace_identity(directory)
            self.oracle.record_disk_fault(directory, is_old_copy=not has_old_vote)

    def partition(self, *labels: str) -> None:
        self.cluster.isolated_labels = set(labels)

    def heal(self) -> None:
        self.partition()
        self.cluster.cut_links.clear()

    def crash(self, name: str) -> None:
        self.boot(name)
        self.get_machine(name).is_up = False

    def boot(self, name: str) -> None:
        self.cluster.restart_daemon(self.get_machine(name))
        self.get_machine(name).is_up = True

    def kill_nodes(self, name: str) -> None:
        machine = self.get_machine(name)
        machine.running_nodes.clear()
        for node_name in NODE_NAMES:
            machine.processes.pop(node_name, None)

    def _replace_disk(self, machine: Machine, disk: Disk) -> None:
        self.cluster.restart_daemon(machine)
        machine.disk, machine.is_up = disk.copy_files(), True
        self.oracle.record_disk_fault(machine, is_old_copy=disk.layout is not None)

    def erase(self, name: str) -> None:
        self._replace_disk(self.get_machine(name), Disk())

    def back_up(self, name: str) -> None:
        self._backups[name] = self.get_machine(name).disk.copy_files()

    def restore(self, name: str) -> None:
        """Restore a disk image, which the host cannot tell from a reboot."""
        if name in self._backups:
            self._replace_disk(self.get_machine(name), self._backups[name])
            self.oracle.record_restore(self.get_machine(name))

    def restore_replicas(self, name: str) -> None:
        """Restore all replicas from a backup of the same epoch, under a running daemon."""
        backup, machine = self._backups.get(name), self.get_machine(name)
        if backup and backup.layout and backup.layout == machine.disk.layout:
            self.kill_nodes(name)
            machine.processes = dict(machine.processes)  # each mirror session notices, and ends
            disk, files = machine.disk, backup.copy_files()
            disk.stores, disk.mirrors = files.stores, files.mirrors
            disk.watermarks, disk.terms = files.watermarks, files.terms
            self.oracle.record_disk_fault(machine, is_old_copy=True)
            self.oracle.record_restore(machine)

    def erase_mirrors(self, name: str, *node_names: str) -> None:
        """Delete the mirrors of `node_names`, or else all, under a running daemon."""
        machine = self.get_machine(name)
        machine.processes = dict(machine.processes)
        for node_name in node_names or NODE_NAMES:
            machine.disk.mirrors.pop(NODE_NAMES.index(node_name), None)
            machine.disk.owners.pop(NODE_NAMES.index(node_name), None)  # in the same directory
        self.oracle.record_disk_fault(machine, is_old_copy=False)

    def stall_mirror(self, name: str) -> None:
        """The next node with two mirrors drops the one on the host, and begins a spare one."""
        self.cluster.stalled_names.add(name)

    def pause_mirror(self, name: str) -> None:
        """The mirrors on the host sync no frame that makes them members, until `unpause`."""
        self.cluster.breakpoints[f"mirror {name}"] = ("Append",)

    def pause_store(self, name: str) -> None:
        """The stores on the host sync no change of their members until `unpause`."""
        self.cluster.breakpoints[f"store {name}"] = ("Sync",)

    def pause_server(self, name: str) -> None:
        """The mirror server of the host accepts no connection until `unpause`."""
        self.cluster.breakpoints[f"server {name}"] = ("Open",)

    def restore_stores(self, name: str) -> None:
        """Restore only the stores and their watermarks, and kill the nodes before they notice."""
        if (backup := self._backups.get(name)) and (machine := self.get_machine(name)).disk.layout:
            self.kill_nodes(name)
            machine.disk.stores, machine.disk.terms = dict(backup.stores), dict(backup.terms)
            machine.disk.watermarks = dict(backup.watermarks)
            self.oracle.record_disk_fault(machine, is_old_copy=True)

    def swap_addresses(self, name: str, other_name: str) -> None:
        """The operator's hosts file follows, but the recorded addresses do not."""
        ports, machines = self.cluster.ports, self.cluster.machines
        first, second = ports[name], ports[other_name]
        ports[name], ports[other_name] = second, first
        machines[first], machines[second] = machines[second], machines[first]
        for port in (first, second):
            self.cluster.restart_daemon(machines[port])
        for label in self.cluster.directories:  # no launcher outlasts it between two requests
            self.detach(label)

    def _find_spare(self) -> tuple[int, Machine]:
        machines = enumerate(self.cluster.machines)
        return next(item for item in machines if item[0] not in self.cluster.ports.values())

    def start_copy(self, name: str) -> None:
        """Start a daemon on a copy of the host's disk, at another address."""
        self._replace_disk(self._find_spare()[1], self.get_machine(name).disk)
        self._copied_name = name

    def list_copy(self, name: str) -> None:
        """From now on, the hosts file has the copy's address. The original keeps running."""
        if self._copied_name == name:
            port, spare = self._find_spare()
            self.oracle.record_substitution(self.get_machine(name), spare)
            self.cluster.ports[name], self._copied_name = port, ""

    def unlist_copy(self, name: str) -> None:
        """Another operator's hosts file still has the address of the original."""
        port, original = self._find_spare()
        if original.get_name() == name:
            self.cluster.ports[name] = port
