"""A node's process: `DiskStore.recover`, and then a commit for each request of a client."""

from collections import deque
from collections.abc import Generator
from contextlib import suppress
from dataclasses import dataclass, field, replace

from msgspec import structs

from lighttime.cluster.placement import mirrors as mirror_placement
from lighttime.cluster.placement import witnesses
from lighttime.emulator.mirror import ownership
from lighttime.emulator.mirror.ownership import Owner
from lighttime.store import history as histories
from lighttime.store import quorum
from lighttime.store.errors import RolledBackStoreError, StoreError
from lighttime.store.history import History
from lighttime.store.interface import NO_FRAME
from lighttime.store.log_format import Incarnation, Member
from lighttime.store.quorum import OWN_REPLICA, ReplicaSelection
from verification.replica_model.cluster import (
    Cluster,
    Machine,
    Operation,
    Process,
    Replica,
    WitnessedFrame,
)
from verification.replica_model.oracle import Oracle


@dataclass
class Clients:
    """Requests go to any node that runs, as those of a TCPCL peer do, which knows no epoch."""

    request_counts: dict[int, int] = field(default_factory=dict)  # by node, still to be answered
    receipts: dict[int, WitnessedFrame] = field(default_factory=dict)  # of the one that keeps them


class RestartRequiredError(Exception):
    """Ends a node's process, which its supervisor then starts again."""


class Node:
    def __init__(
        self, cluster: Cluster, oracle: Oracle, clients: Clients, machine: Machine, node: int
    ) -> None:
        self._cluster, self._oracle, self._clients = cluster, oracle, clients
        self._machine, self._node = machine, node
        self._disk, self._layout = machine.disk, machine.disk.layout
        self._hosts = {host.name: host for host in self._layout.hosts}
        self._witness_hosts = witnesses.list_witness_hosts(self._layout)[self._disk.host]
        # A forced epoch ignores the frames that were witnessed before it.
        self._witness_key = node, self._layout.epoch if self._layout.is_forced else 0
        self._claim = Owner()
        self._links: dict[str, Process] = {}  # by the host of the mirror
        self._spares: deque[str] = deque()
        self._sent_store = Replica()  # its last frame may not be on the node's disk yet
        self._synced_sequences: dict[str, int] = {}
        self._synced_replicas: dict[str, Replica] = {}  # only the oracle needs them
        self._durable_sequence = 0

    def run_process(self) -> Process:
        with suppress(RestartRequiredError):
            for _ in self._run_main_thread():
                yield
                for link in list(self._links.values()):
                    if len(self._links) == 1 or self._cluster.random.random() < 0.7:
                        next(link)
        self._machine.running_nodes.discard(self._node)

    def _run_main_thread(self) -> Process:
        yield from self._recover_store()
        while self._disk.served_epoch != self._layout.epoch and not self._is_redundant():
            yield
            yield from self._update_members()
        self._machine.running_nodes.add(self._node)
        while True:
            yield
            yield from self._update_members()
            if self._machine.has_clock and self._clients.request_counts.get(self._node, 0) > 0:
                yield from self._serve_client()

    def _get_store(self) -> Replica:
        return self._disk.stores.get(self._node, Replica())

    def _find_server(self, name: str) -> Machine | None:
        machine = self._cluster.find_machine(self._machine, self._hosts[name])
        if f"server {name}" in self._cluster.breakpoints:
            return None
        return (
            machine if machine and machine.has_supervisor and machine.get_name() == name else None
        )

    def _connect_host(self, host: int) -> Generator[None, None, Machine]:
        """Wait until the mirror server with the expected name answers."""
        while True:
            yield
            if machine := self._find_server(self._layout.get_host_name(host)):
                return machine

    def _claim_mirror(self, machine: Machine) -> int | None:
        disk, node = machine.disk, self._node
        history, owner = disk.mirrors.get(node, Replica()).history, disk.owners.get(node, Owner())
        term = ownership.find_blocking_term(self._claim, owner, history, disk.layout.epoch)
        if term is None:
            disk.owners[node] = self._claim
        return term

    def _write_replica(self, machine: Machine, replicas: dict[int, Replica], new: Replica) -> None:
        old = replicas.get(self._node, Replica())
        self._oracle.check_replacement(machine, old, new)
        self._oracle.record_catch_up(machine, old, new)
        replicas[self._node] = replace(old, history=new.history, operations=new.operations)
        if old.identity_epoch == self._layout.epoch:
            self._oracle.record_operations(machine, new.operations)

    def _complete_replica(self, machine: Machine, replicas: dict[int, Replica]) -> None:
        replica = replicas[self._node]
        replicas[self._node] = replace(
            replica, identity_epoch=self._layout.epoch, identity_host=machine.get_name()
        )
        self._oracle.record_operations(machine, replica.operations)

    def _recover_store(self) -> Process:
        disk, layout, node = self._disk, self._layout, self._node
        has_served = disk.served_epoch == layout.epoch
        if layout.is_forced and not has_served:
            disk.watermarks.pop(node, None)
        store, watermark = self._get_store(), disk.watermarks.get(node, NO_FRAME)
        own = self._machine.get_replica_state(node, False)
        if layout.mirror_hosts:
            own = self._open_replica(self._machine, False)
        selection = ReplicaSelection(
            *("the store", structs.replace(own, is_suspect=False), layout.epoch),
            layout.epoch if has_served else layout.required_epoch,
            max(int(layout.has_stores or has_served), watermark.sequence),
        )
        term = max(store.history.term, disk.terms.get(node, 0)) + 1
        self._claim = Owner(layout.epoch, term, next(self._cluster.numbers))
        members = []
        if layout.mirror_hosts:
            selection.add_replica(OWN_REPLICA, own)
            members = yield from self._catch_up(selection, has_served)
        frames, witnessed_operations = [watermark], set()
        consulted_hosts = witnesses.list_consulted_hosts(layout, disk.host, has_served)
        for host in consulted_hosts:
            machine = yield from self._connect_host(host)
            ownership.check_epoch(layout.epoch, machine.disk.layout.epoch)
            witnessed = machine.disk.witnesses.get(self._witness_key, WitnessedFrame())
            frames.append(witnessed.frame)
            witnessed_operations |= witnessed.operations
        self._oracle.record_operations(self._machine, witnessed_operations)  # it knows them now
        if consulted_hosts and (frame := histories.find_missing_frame(selection.history, frames)):
            disk.watermarks[node] = frame
        if not selection.can_continue():
            raise StoreError("no replica is current")
        history = selection.history
        for frame in frames:
            histories.check_witnessed_frame(history, frame, "the store", "a witness")
        sequence = history.sequence + 1
        incarnations = [*history.incarnations, Incarnation(*self._claim, sequence)]
        self._durable_sequence = confirmed = history.confirmed_sequence
        history = History(incarnations, self._claim.term, sequence, confirmed, members)
        yield
        self._sent_store = replace(self._get_store(), history=history)
        self._sync_store(self._sent_store)
        hosts = [mirror.host for mirror in history.get_mirrors()]
        hosts += [self._spares.popleft() for _ in layout.get_mirrors(node)[len(hosts) :]]
        self._links = {host: self._run_link(host) for host in hosts}
        yield from self._commit_frame(self._sent_store)
        self._complete_replica(self._machine, disk.stores)

    def _open_replica(self, machine: Machine, is_mirror: bool) -> quorum.ReplicaState:
        self._oracle.record_opening(machine, self._node, is_mirror)
        return machine.inspect_replica(self._node, is_mirror)

    def _open_mirror(self, machine: Machine, synced_sequence: int = 0) -> quorum.ReplicaState:
        """The steps of `_Session._inspect_state`."""
        state, own = machine.get_replica_state(self._node, True), self._get_store().history
        is_behind = state.history.sequence < synced_sequence
        is_behind |= quorum.is_rolled_back(state, own.confirmed_sequence)
        if is_behind and state.history.get_epoch() == self._layout.epoch:
            machine.mark_disk()
        return self._open_replica(machine, True)

    def _catch_up(
        self, selection: ReplicaSelection, has_served: bool
    ) -> Generator[None, None, list[Member]]:
        """The steps of `MirrorClient.catch_up`."""
        layout, node = self._layout, self._node
        members = [Member(layout.get_host_name(host)) for host in layout.get_replica_hosts(node)]
        previous, spares = (
            list(map(layout.get_host_name, hosts))
            for hosts in (layout.get_previous_mirrors(node), layout.list_spare_hosts(node))
        )
        previous = [] if has_served else previous
        candidates = [*(member.host for member in members[1:]), *spares]
        others = mirror_placement.list_unplanned_mirror_hosts(layout, has_served)
        known = list(dict.fromkeys([*previous, *candidates, *map(layout.get_host_name, others)]))
        selection.needs_quorum &= not layout.is_forced
        is_verified = selection.can_skip_mirrors()
        while not is_verified and (hosts := selection.list_pending_hosts(members, previous, known)):
            yield
            hosts += [host for host in candidates if host not in selection.replicas]
            if host := next(filter(self._find_server, hosts), None):
                machine = self._find_server(host)
                while (term := self._claim_mirror(machine)) is not None:
                    self._claim = self._claim._replace(term=term + 1)
                self._disk.record_term(node, self._claim.term)
                selection.add_replica(host, self._open_mirror(machine))
                if selection.is_store_rolled_back():
                    self._machine.mark_disk()
                if selection.list_pending_hosts(members, previous, known) == [host]:
                    mirror = machine.disk.mirrors[node]
                    yield
                    self._write_replica(self._machine, self._disk.stores, mirror)
                    selection.record_replacement(mirror.history)
        members = selection.list_members(members)
        self._spares = deque(h for h in candidates if h not in (item.host for item in members))
        return members

    def _create_frame(self, **changes: object) -> History:
        history = self._get_store().history
        if self._machine.has_clock:
            changes["confirmed_sequence"] = self._durable_sequence
        return structs.replace(history, sequence=history.sequence + 1, **changes)

    def _is_redundant(self) -> bool:
        history = self._get_store().history
        sequences = self._synced_sequences
        return all(sequences.get(m.host, 0) >= history.sequence for m in history.get_mirrors())

    def _update_members(self) -> Process:
        """The steps of `LinkSet._update_membership`, whether or not the other mirror answers."""
        store, sequences = self._get_store(), self._synced_sequences
        mirrors = store.history.get_mirrors()
        hosts = [mirror.host for mirror in mirrors]
        counted = {m.host for m in mirrors if m.first_sequence <= self._durable_sequence}
        for host in list(self._links):
            if not counted - {host}:
                continue
            is_lost = host in self._cluster.stalled_names
            is_late = host not in sequences and self._cluster.random.random() < 0.05
            if is_lost:
                self._cluster.stalled_names.remove(host)
                self._spares.append(host)
                del self._links[host]
                sequences.pop(host, None)
                new_host = self._spares.popleft()
                self._links[new_host] = self._run_link(new_host)
            if host in hosts and (is_lost or is_late):
                hosts.remove(host)
            elif host not in hosts and host in sequences:
                hosts.append(host)
            else:
                continue
            self._cluster.log_event(f"node {self._node} has the mirrors {','.join(hosts)}")
            members = quorum.change_mirrors(
                store.history.members, hosts, store.history.sequence + 1, sequences
            )
            yield from self._commit_frame(
                replace(store, history=self._create_frame(members=members))
            )
            return

    def _serve_client(self) -> Process:
        """Accept a bundle, or deliver the oldest one and commit its acknowledgement."""
        random, node, store = self._cluster.random, self._node, self._get_store()
        keeps_receipts = random.random() < 0.2 and not self._layout.is_forced
        receipt = WitnessedFrame()
        if keeps_receipts:
            receipt = self._clients.receipts.get(node, receipt)
        try:
            histories.check_witnessed_frame(store.history, receipt.frame, "the store", "a client")
        except RolledBackStoreError:
            self._disk.watermarks[node] = receipt.frame
            self._oracle.record_operations(self._machine, receipt.operations)
            raise
        missing = {item for item in self._oracle.confirmed if item.node == node} - store.operations
        delivered = {item.bundle for item in store.operations if item.is_delivery()}
        held = {item.bundle for item in store.operations} - delivered
        number = next(self._cluster.numbers)
        bundle = min(held) if held and random.random() < 0.4 else number
        sequence = store.history.sequence
        operation = Operation(number, node, sequence + 1, bundle)
        history = self._create_frame(confirmed_sequence=sequence)
        store = replace(store, history=history, operations=store.operations | {operation})
        yield from self._commit_frame(store)
        self._disk.watermarks[node] = history.identify_frame(history.sequence)
        self._clients.request_counts[node] -= 1
        mirrors = [
            machine
            for mirror in history.get_mirrors()
            if (machine := self._cluster.machines[self._hosts[mirror.host].port])
            if self._synced_sequences.get(mirror.host) == history.sequence
            if machine.disk.mirrors.get(node) is self._synced_replicas[mirror.host]
        ]
        self._oracle.confirm_operation(
            self._machine, operation, missing, receipt.operations, mirrors
        )
        latest = self._clients.receipts.get(node, WitnessedFrame())
        if keeps_receipts and history.get_servable_frame() > latest.frame:
            receipt = WitnessedFrame(history.get_servable_frame(), store.operations)
            self._clients.receipts[node] = receipt

    def _sync_store(self, store: Replica) -> None:
        self._write_replica(self._machine, self._disk.stores, store)
        if store.history.members:
            self._oracle.record_version(self._machine, self._node, False)

    def _commit_frame(self, store: Replica) -> Process:
        """A mirror may sync the last frame of `store` before the node does, but a witness not."""
        history = store.history
        changes_members = history.members != self._sent_store.history.members
        if quorum.can_send_early(history.members if changes_members else []):
            self._sent_store = store
        for _ in range(self._cluster.random.choice([1, 1, 4])):
            yield
        while changes_members and f"store {self._machine.label}" in self._cluster.breakpoints:
            yield
        self._sync_store(store)
        self._sent_store = store
        while history.members and history.sequence > quorum.find_mirrored_sequence(
            history.get_mirrors(), self._synced_sequences, self._durable_sequence
        ):
            yield
        for host in self._witness_hosts[:1] if store.history.confirmed_sequence else []:
            machine = yield from self._connect_host(host)
            ownership.check_epoch(self._layout.epoch, machine.disk.layout.epoch)
            stored = machine.disk.witnesses.get(self._witness_key, WitnessedFrame()).frame
            frame = histories.advance_witness(stored, store.history, "the store", "its witness")
            if frame == store.history.get_servable_frame():
                operations = frozenset(o for o in store.operations if o.sequence <= frame.sequence)
                machine.disk.witnesses[self._witness_key] = WitnessedFrame(frame, operations)
                self._oracle.record_operations(machine, operations)
        yield
        self._durable_sequence = history.sequence
        if history.members and self._machine.has_clock:
            self._oracle.record_acknowledgement(self._machine, self._node, False)

    def _run_link(self, host: str) -> Process:
        """The steps of `MirrorLink`, and of the sessions of its server."""
        node = self._node
        while True:
            yield
            if not (machine := self._find_server(host)):
                continue
            disk, session = machine.disk, machine.processes
            if (term := self._claim_mirror(machine)) is not None:
                quorum.check_rejected_term(self._sent_store.history, host, node)
                self._disk.record_term(node, term)
                raise RestartRequiredError
            old_history = self._open_mirror(machine, self._synced_sequences.get(host, 0)).history
            histories.check_replacement(
                old_history, self._sent_store.history, "a mirror", "the store"
            )
            store = None
            while self._is_connected(host, machine, session):
                if store is not self._sent_store and not self._is_paused(host):
                    store = self._sent_store
                    self._write_replica(machine, disk.mirrors, store)
                    yield
                    while self._get_store().history.sequence < store.history.sequence:
                        yield
                    if not self._is_connected(host, machine, session):
                        break
                    self._complete_replica(machine, disk.mirrors)
                    frame = store.history.identify_frame(store.history.sequence)
                    disk.mirrors[node] = replace(disk.mirrors[node], store_sync=frame)
                    self._synced_replicas[host] = disk.mirrors[node]
                    self._oracle.record_version(machine, node, True)
                    self._oracle.record_acknowledgement(machine, node, True)
                    self._synced_sequences[host] = store.history.sequence
                yield

    def _is_paused(self, host: str) -> bool:
        is_member = any(mirror.host == host for mirror in self._sent_store.history.get_mirrors())
        return is_member and f"mirror {host}" in self._cluster.breakpoints

    def _is_connected(self, host: str, machine: Machine, session: dict[str, Process]) -> bool:
        is_open = machine.processes is session and self._find_server(host) is machine
        return is_open and machine.disk.owners.get(self._node) == self._claim
