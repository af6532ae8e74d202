"""The model's machines, disks, run directories and network."""

import itertools
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from random import Random
from typing import NamedTuple, Self

from msgspec import structs

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.consensus.voter import Vote, VoterState, merge_states
from lighttime.cluster.host import HostStatus
from lighttime.cluster.placement import commit_extents, shares
from lighttime.cluster.placement.commit_extents import CommitExtents
from lighttime.cluster.placement.epochs import HostInventory
from lighttime.cluster.placement.layout import DirectoryIdentity, HostEntry, Layout
from lighttime.emulator.mirror.ownership import Owner
from lighttime.plan.errors import InputError
from lighttime.store import quorum, restore_guard
from lighttime.store.history import History
from lighttime.store.identity import NO_EPOCH
from lighttime.store.interface import NO_FRAME, FrameId
from lighttime.store.quorum import ReplicaState

HOST_NAMES = "abcd"
NODE_NAMES = ["x", "y"]

Process = Iterator[None]


class Operation(NamedTuple):
    """A client's request that changes a store."""

    number: int
    node: int
    sequence: int  # of its frame
    bundle: int  # `number` for a submission; otherwise the submission that is acknowledged

    def is_delivery(self) -> bool:
        return self.bundle != self.number


@dataclass(frozen=True)
class Replica:
    history: History = field(default_factory=History)
    operations: frozenset[Operation] = frozenset()
    identity_epoch: int = NO_EPOCH
    identity_host: str = ""
    store_sync: FrameId = NO_FRAME  # of a mirror

    def is_sole_mirror(self) -> bool:
        return [mirror.host for mirror in self.history.get_mirrors()] == [self.identity_host]


@dataclass(frozen=True)
class WitnessedFrame:
    frame: FrameId = NO_FRAME
    operations: frozenset[Operation] = frozenset()  # up to `frame`; only the oracle reads them


@dataclass
class Disk:
    """The dictionaries are by node, `witnesses` also by first epoch. Their values are immutable."""

    layout: Layout | None = None
    host: int = 0
    is_active: bool = False
    is_standby: bool = False
    failure: str = ""
    rollback: str = ""
    served_epoch: int = NO_EPOCH
    voter: VoterState | None = None
    stores: dict[int, Replica] = field(default_factory=dict)
    watermarks: dict[int, FrameId] = field(default_factory=dict)
    terms: dict[int, int] = field(default_factory=dict)
    mirrors: dict[int, Replica] = field(default_factory=dict)
    owners: dict[int, Owner] = field(default_factory=dict)
    witnesses: dict[tuple[int, int], WitnessedFrame] = field(default_factory=dict)
    has_old_disk_marker: bool = False
    exempt_nodes: frozenset[int] = frozenset()  # in that marker
    lost_sequences: dict[tuple[int, bool], int] = field(default_factory=dict)  # as `versions`

    def copy_files(self) -> Self:
        return replace(self, **{k: dict(v) for k, v in vars(self).items() if isinstance(v, dict)})

    def get_name(self) -> str:
        return self.layout.get_host_name(self.host) if self.layout else ""

    def get_inventory(self) -> HostInventory:
        if self.layout is None:
            return HostInventory()
        stores, mirrors = (
            {node: r.identity_epoch for node, r in replicas.items() if r.identity_epoch > NO_EPOCH}
            for replicas in (self.stores, self.mirrors)
        )
        replicas = (*self.stores.values(), *self.mirrors.values())
        epochs = (r.identity_epoch for r in replicas if r.history.confirmed_sequence)
        return HostInventory(
            *(self.get_name(), self.layout.epoch, self.served_epoch),
            *(stores, mirrors, max(epochs, default=NO_EPOCH)),
        )

    def record_term(self, node: int, term: int) -> None:
        """The steps of `recovery.record_term`."""
        self.terms[node] = max(term, self.terms.get(node, 0))

    def get_replicas(self, is_mirror: bool) -> dict[int, Replica]:
        return self.mirrors if is_mirror else self.stores

    def demote_stores(self) -> list[int]:
        """The steps of `store_moves.demote_stores`. Return the nodes whose stores have moved."""

        def get_version(replica: Replica) -> tuple[int, int, int]:
            history = replica.history
            return max(replica.identity_epoch, history.get_epoch()), history.term, history.sequence

        nodes = []
        for node in shares.list_demoted_nodes(self.layout, self.host):
            store, mirror = self.stores.get(node, Replica()), self.mirrors.get(node, Replica())
            is_newer = mirror.identity_epoch == NO_EPOCH or get_version(store) >= get_version(
                mirror
            )
            if store.identity_epoch >= self.layout.required_epoch and is_newer:
                self.mirrors[node] = self.stores.pop(node)
                self.owners.pop(node, None)
                nodes.append(node)
        return nodes

    def list_replicas(self, min_epoch: int) -> list[tuple[int, Replica]]:
        items = (*self.stores.items(), *self.mirrors.items())
        return [(node, replica) for node, replica in items if replica.identity_epoch >= min_epoch]

    def list_operations(self) -> set[Operation]:
        """Return the operations of which this disk has a copy or a witnessed frame."""
        items = (*self.stores.values(), *self.mirrors.values(), *self.witnesses.values())
        return {operation for item in items for operation in item.operations}

    def list_unsent_operations(self) -> set[Operation]:
        """Return the operations that, for all this disk shows, have never left their node."""
        copies = (*self.mirrors.values(), *self.witnesses.values())
        return {
            operation
            for node, store in self.stores.items()
            for operation in store.operations.difference(*(item.operations for item in copies))
            if operation.sequence > store.history.confirmed_sequence
            if operation.sequence > self.watermarks.get(node, NO_FRAME).sequence
        }


@dataclass(eq=False)
class Voter:
    """A machine or a run directory."""

    label: str  # in traces and partitions
    disk: Disk = field(default_factory=Disk)
    is_up: bool = True
    is_trusted: bool = False
    incarnation: str = ""
    processes: dict[str, Process] = field(default_factory=dict)

    def get_name(self) -> str:
        return self.disk.get_name()

    def get_vote(self) -> Vote | None:
        disk = self.disk
        if disk.layout is None:
            return None
        states = filter(None, [disk.voter, VoterState(self.get_record())])
        return Vote(self.get_name(), merge_states([*states]), self.is_trusted, self.incarnation)

    def get_record(self) -> EpochRecord:
        """Return the record that the assignment or `run.json` implies."""
        return EpochRecord(self.disk.layout)


@dataclass(eq=False)
class Machine(Voter):
    has_supervisor: bool = False
    has_clock: bool = False
    running_nodes: set[int] = field(default_factory=set)
    # Of each `RestoreGuard`, by node and whether the replica is a mirror.
    versions: dict[tuple[int, bool], tuple[int, int]] = field(default_factory=dict)
    retained_versions: dict[tuple[int, bool], tuple[int, int, int]] = field(default_factory=dict)
    acknowledged_sequences: dict[tuple[int, bool], int] = field(default_factory=dict)
    installed_epoch: int | None = None  # since the daemon started

    def get_inventory(self) -> HostInventory:
        inventory = self.disk.get_inventory()
        return structs.replace(inventory, is_continuous=inventory.epoch == self.installed_epoch)

    def get_replica_state(self, node: int, is_mirror: bool) -> ReplicaState:
        disk = self.disk
        replica = disk.get_replicas(is_mirror).get(node, Replica())
        version = self.versions.get((node, is_mirror))
        is_disk_old = disk.has_old_disk_marker and node not in disk.exempt_nodes
        host = replica.identity_host or self.get_name()
        history = quorum.confirm_synced_frame(replica.history, host, replica.store_sync)
        state = ReplicaState(history, replica.identity_epoch, host, not is_mirror)
        sequence = self._get_acknowledged_sequence(node, is_mirror, replica.history)
        state = structs.replace(state, acknowledged_sequence=sequence)
        is_restored = self.is_behind(node, is_mirror)
        return restore_guard.classify_replica(state, version, is_restored or is_disk_old)

    def _get_acknowledged_sequence(self, node: int, is_mirror: bool, history: History) -> int:
        records = self.acknowledged_sequences, self.disk.lost_sequences
        retained, lost = (record.get((node, is_mirror), 0) for record in records)
        return restore_guard.select_acknowledged_sequence(history, retained, lost)

    def is_behind(self, node: int, is_mirror: bool) -> bool:
        history = self.disk.get_replicas(is_mirror).get(node, Replica()).history
        return restore_guard.is_behind(history, self.retained_versions.get((node, is_mirror)))

    def inspect_replica(self, node: int, is_mirror: bool) -> ReplicaState:
        """The steps of `RestoreGuard.inspect_replica`."""
        state = self.get_replica_state(node, is_mirror)
        has_evidence = (node, is_mirror) in self.versions or self.is_behind(node, is_mirror)
        if state.is_suspect and has_evidence and state.history.sequence:
            self.mark_disk()
        if state.acknowledged_sequence > state.history.sequence:
            self.disk.lost_sequences[node, is_mirror] = state.acknowledged_sequence
        return state

    def mark_disk(self) -> None:
        self.disk.has_old_disk_marker, self.disk.exempt_nodes = True, frozenset()

    def get_commit_extents(self, min_epoch: int) -> CommitExtents:
        """The steps of `inventory.read_commit_extents`."""
        disk, layout = self.disk, self.disk.layout
        if layout is None:
            return CommitExtents()
        extents = CommitExtents(
            min_epoch,
            rollback=disk.rollback,
            epoch=layout.epoch,
            epoch_id=layout.epoch_id,
            is_forced=layout.is_forced,
        )
        for node in range(len(layout.node_names)):
            witnessed = disk.witnesses.get((node, 0), WitnessedFrame())
            frames = [disk.watermarks.get(node, NO_FRAME), witnessed.frame]
            extents.witnessed_frames[node], extents.confirmed_frames[node] = frames, []
            sequences = [max(frames).sequence]
            for is_mirror in (False, True):
                state = self.get_replica_state(node, is_mirror)
                if state.identity_epoch > NO_EPOCH:
                    frame = commit_extents.find_confirmed_frame(state.history, frames[0])
                    extents.confirmed_frames[node].append(frame)
                if state.identity_epoch >= max(0, min_epoch):
                    extents.replicas.setdefault(node, []).append(state)
                    if (node, is_mirror) not in self.versions:
                        extents.unverified_nodes.add(node)
                    sequences.append(state.history.confirmed_sequence)
                    if is_mirror and state.history.confirmed_sequence:
                        sequences.append(state.history.sequence)
            extents.acknowledged[node] = max(sequences)
            extents.retained_sequences[node] = max(
                self._get_acknowledged_sequence(node, is_mirror, History())
                for is_mirror in (False, True)
            )
        return extents

    def record_rollback(self, reason: str) -> None:
        if self.disk.layout and not self.disk.layout.is_forced:
            self.disk.failure, self.disk.rollback = self.disk.failure or reason, reason
            self.kill_processes()

    def kill_processes(self) -> None:
        self.processes, self.running_nodes, self.versions = {}, set(), {}
        self.has_supervisor = self.has_clock = False

    def kill_nodes(self, epoch: int) -> None:
        """Deactivate the run, unless the assignment is later than `epoch`."""
        if self.disk.layout and self.disk.layout.epoch <= epoch:
            self.disk.is_active = self.disk.is_standby = False
            self.kill_processes()

    def suspend_nodes(self, epoch: int) -> None:
        is_watched = self.disk.is_active or self.disk.is_standby
        self.kill_nodes(epoch)
        self.disk.is_standby = is_watched and not self.disk.is_active

    def start_nodes(self) -> None:
        self.disk.is_active, self.disk.is_standby = self.disk.layout is not None, False

    def install_assignment(self, layout: Layout, host: int) -> None:
        disk = self.disk
        if disk.layout and disk.layout.epoch >= layout.epoch:
            raise InputError(f"{self.label} belongs to epoch {disk.layout.epoch} already")
        self.kill_nodes(layout.epoch)
        disk.layout, disk.host, disk.failure = layout, host, ""
        self.installed_epoch = layout.epoch
        disk.is_standby = bool(layout.base_epoch_id)
        for node in disk.demote_stores():
            self.retained_versions.pop((node, True), None)
            if version := self.retained_versions.pop((node, False), None):
                self.retained_versions[node, True] = version
            sequences = self.acknowledged_sequences
            sequences[node, True] = sequences.pop((node, False), 0)

    def get_status(self) -> HostStatus:
        disk = self.disk
        if disk.layout is None:
            return HostStatus()
        known = self.get_vote().state.record.layout
        return HostStatus(
            epoch=disk.layout.epoch,
            epoch_id=disk.layout.epoch_id,
            known_epoch=known.epoch,
            base_epoch_id=known.base_epoch_id,
            is_standby=disk.is_standby,
            host_name=self.get_name(),
            is_active=disk.is_active,
            has_served=disk.served_epoch == disk.layout.epoch,
            failure=disk.failure,
        )

    def has_epoch_of(self, layout: Layout) -> bool:
        return self.disk.layout is not None and self.get_record().has_epoch_of(layout)


@dataclass(eq=False)
class RunDirectory(Voter):
    """`disk` has the `layout`, `served_epoch` and `failure` of `run.json`, and its vote."""

    is_trusted: bool = True
    identity: DirectoryIdentity = field(default_factory=DirectoryIdentity)
    is_deployed: bool = False
    is_rebuilt: bool = False
    has_endpoints: bool = False
    has_started_nodes: bool = False  # of its last launcher; it is not on the disk

    def get_name(self) -> str:
        return self.identity.get_voter_name()

    def copy_manifest(self, source: Self) -> None:
        self.disk, self.is_deployed = source.disk.copy_files(), source.is_deployed
        self.is_rebuilt, self.has_endpoints = source.is_rebuilt, source.has_endpoints

    def get_record(self) -> EpochRecord:
        return EpochRecord(self.disk.layout, self.disk.served_epoch == self.disk.layout.epoch)


class Configuration(NamedTuple):
    host_count: int
    node_hosts: tuple[int, ...]
    is_mirrored: bool
    voter_only_names: str = ""
    is_directory_local: bool = False  # daemons and other launchers can open a run directory
    is_detached: bool = False  # each launcher is killed once it has started the nodes
    is_lossy: bool = False  # voters' messages are also lost and delayed without a partition


class Cluster:
    """`machines` is indexed by port. The last one is a spare for copied disks."""

    def __init__(self, configuration: Configuration) -> None:
        self.configuration = configuration
        self.is_lossy = configuration.is_lossy
        self.machines = [Machine(label) for label in (*HOST_NAMES, "spare")]
        self.ports = {name: port for port, name in enumerate(HOST_NAMES)}  # in the operator's file
        self.directories: dict[str, RunDirectory] = {}
        self.isolated_labels: set[str] = set()
        self.cut_links: set[tuple[str, str]] = set()  # the first cannot connect to the second
        # By label: the type of the request, and perhaps its target, before which a proposer waits.
        self.breakpoints: dict[str, tuple[str, ...]] = {}
        self.stalled_names: set[str] = set()  # a node will give up its mirror on each
        self.network = Voter("network")  # its processes are delayed messages
        self.numbers = itertools.count(1)
        self.random = Random()
        self.trace: list[str] = []
        self.action_count = 0
        self._events: set[str] = set()

    def log_action(self, text: str) -> None:
        self.trace.append(text)
        self.action_count += 1
        self._events.clear()

    def log_event(self, text: str) -> None:
        if text not in self._events:
            self._events.add(text)
            self.trace.append(f"    {text}")

    def list_hosts(self, names: str) -> list[HostEntry]:
        voter_only_names = self.configuration.voter_only_names
        hosts = [HostEntry("", self.ports[name], name, name in voter_only_names) for name in names]
        return sorted(hosts, key=lambda host: host.voter_only)

    def create_directory(self, label: str) -> RunDirectory:
        identity = self._create_identity(label)
        self.directories[label] = RunDirectory(label, identity=identity)
        return self.directories[label]

    def _create_identity(self, label: str) -> DirectoryIdentity:
        return DirectoryIdentity(f"{label}{next(self.numbers)}", path=label)

    def replace_identity(self, directory: RunDirectory) -> None:
        """The effect of a stamp that does not match; see `directory_stamps`."""
        directory.identity = self._create_identity(directory.label)

    def can_reach(self, source: Voter, target: Voter) -> bool:
        labels = self.isolated_labels
        is_connected = (source.label in labels) == (target.label in labels)
        return target.is_up and is_connected and (source.label, target.label) not in self.cut_links

    def find_machine(self, source: Voter, host: HostEntry) -> Machine | None:
        machine = self.machines[host.port]
        return machine if self.can_reach(source, machine) else None

    def reach_machines(self, source: Voter, hosts: list[HostEntry]) -> list[Machine]:
        machines = [self.find_machine(source, host) for host in hosts]
        if not all(machines):
            raise InputError("a listed host does not answer")
        return machines

    def poll_hosts(self, source: Voter, layout: Layout) -> list[Machine]:
        """Return the machines that answer at the addresses of `layout`."""
        return list(filter(None, (self.find_machine(source, host) for host in layout.hosts)))

    def find_addressee(self, machine: Machine) -> Machine:
        """Return the machine at the address in the assignment of `machine`."""
        return self.machines[machine.disk.layout.hosts[machine.disk.host].port]

    def has_running_original(self, machine: Machine) -> bool:
        """The steps of `VotingHost._check_recorded_address`."""
        original = self.find_addressee(machine)
        is_other = original is not machine and original.get_name() == machine.get_name()
        return is_other and machine.installed_epoch is None and self.can_reach(machine, original)

    def find_original_directory(self, source: Voter, layout: Layout) -> RunDirectory | None:
        """Return the run directory that began the epoch, if `source` can open it."""
        for directory in self.directories.values():
            is_local = self.configuration.is_directory_local and self.can_reach(source, directory)
            if directory.identity == layout.directory and is_local:
                return directory
        return None

    def restart_daemon(self, machine: Machine) -> None:
        machine.kill_processes()
        machine.installed_epoch, machine.retained_versions = None, {}
        machine.acknowledged_sequences = {}
        machine.is_trusted, machine.incarnation = False, str(next(self.numbers))
