"""A node's process: `DiskStore.recover`, and then a commit for each request of a client."""

from collections.abc import Generator
from dataclasses import dataclass, field, replace

from lighttime.cluster.placement import witnesses
from lighttime.emulator.mirror import ownership
from lighttime.emulator.mirror.ownership import Owner
from lighttime.store import history as histories
from lighttime.store.errors import FencedError, RolledBackStoreError, StoreError
from lighttime.store.history import History, ReplicaSelection
from lighttime.store.interface import NO_FRAME
from lighttime.store.log_format import Incarnation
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


class Node:
    def __init__(
        self, cluster: Cluster, oracle: Oracle, clients: Clients, machine: Machine, node: int
    ) -> None:
        self._cluster, self._oracle, self._clients = cluster, oracle, clients
        self._machine, self._node = machine, node
        self._disk, self._layout = machine.disk, machine.disk.layout
        self._mirror_hosts = self._layout.get_replica_hosts(node)[1:]
        self._witness_hosts = witnesses.list_witness_hosts(self._layout)[self._disk.host]
        # A forced epoch ignores the frames that were witnessed before it.
        self._witness_key = node, self._layout.epoch if self._layout.is_forced else 0
        self._claim = Owner()

    def run_process(self) -> Process:
        yield from self._recover_store()
        self._machine.running_nodes.add(self._node)
        while True:
            yield
            if self._machine.has_clock and self._clients.request_counts.get(self._node, 0) > 0:
                yield from self._serve_client()

    def _get_store(self) -> Replica:
        return self._disk.stores.get(self._node, Replica())

    def _connect_host(self, host: int) -> Generator[None, None, Machine]:
        """Wait until the mirror server with the expected name answers."""
        entry = self._layout.hosts[host]
        while True:
            yield
            machine = self._cluster.find_machine(self._machine, entry)
            if machine and machine.has_supervisor and machine.get_name() == entry.name:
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
        replicas[self._node] = replace(new, identity_epoch=old.identity_epoch)
        if old.identity_epoch == self._layout.epoch:
            self._oracle.record_operations(machine, new.operations)

    def _complete_replica(self, machine: Machine, replicas: dict[int, Replica]) -> None:
        replica = replicas[self._node]
        replicas[self._node] = replace(replica, identity_epoch=self._layout.epoch)
        self._oracle.record_operations(machine, replica.operations)

    def _recover_store(self) -> Process:
        disk, layout, node = self._disk, self._layout, self._node
        has_served = disk.served_epoch == layout.epoch
        if layout.is_forced and not has_served:
            disk.watermarks.pop(node, None)
        store, watermark = self._get_store(), disk.watermarks.get(node, NO_FRAME)
        selection = ReplicaSelection(
            *("the store", store.history, store.identity_epoch),
            layout.epoch if has_served else layout.required_epoch,
            max(int(layout.has_stores or has_served), watermark.sequence),
        )
        self._claim = Owner(layout.epoch, store.history.term + 1, next(self._cluster.numbers))
        previous_hosts = [] if has_served else layout.get_previous_mirrors(node)
        for host in (*previous_hosts, *self._mirror_hosts):
            machine = yield from self._connect_host(host)
            while (term := self._claim_mirror(machine)) is not None:
                self._claim = self._claim._replace(term=term + 1)
            mirror = machine.disk.mirrors.get(node, Replica())
            disk.mark_if_old(node, selection.history, mirror.history)
            machine.disk.mark_if_old(node, mirror.history, selection.history)
            if selection.is_superseded_by("its mirror", mirror.history, mirror.identity_epoch):
                yield
                self._write_replica(self._machine, disk.stores, mirror)
                selection.record_replacement(mirror.history)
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
        history = History(incarnations, self._claim.term, sequence, history.confirmed_sequence)
        yield from self._commit_frame(replace(self._get_store(), history=history))
        self._complete_replica(self._machine, disk.stores)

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
        history = History(store.history.incarnations, self._claim.term, sequence + 1, sequence)
        store = replace(store, history=history, operations=store.operations | {operation})
        yield from self._commit_frame(store)
        self._disk.watermarks[node] = history.identify_frame(history.sequence)
        self._clients.request_counts[node] -= 1
        self._oracle.confirm_operation(self._machine, operation, missing, receipt.operations)
        latest = self._clients.receipts.get(node, WitnessedFrame())
        if keeps_receipts and history.get_servable_frame() > latest.frame:
            receipt = WitnessedFrame(history.get_servable_frame(), store.operations)
            self._clients.receipts[node] = receipt

    def _commit_frame(self, store: Replica) -> Process:
        """A mirror may sync the last frame of `store` before the node does, but a witness not."""
        if self._witness_hosts or self._cluster.random.random() < 0.5:
            yield
            self._write_replica(self._machine, self._disk.stores, store)
        for host in self._mirror_hosts:
            yield from self._write_mirror(host, store)
        for host in self._witness_hosts[:1] if store.history.confirmed_sequence else []:
            machine = yield from self._connect_host(host)
            ownership.check_epoch(self._layout.epoch, machine.disk.layout.epoch)
            stored = machine.disk.witnesses.get(self._witness_key, WitnessedFrame()).frame
            frame = histories.advance_witness(stored, store.history, "the store", "its witness")
            if frame.sequence == store.history.sequence:
                machine.disk.witnesses[self._witness_key] = WitnessedFrame(frame, store.operations)
                self._oracle.record_operations(machine, store.operations)
        yield
        self._write_replica(self._machine, self._disk.stores, store)

    def _write_mirror(self, host: int, store: Replica) -> Process:
        node = self._node
        while True:
            machine = yield from self._connect_host(host)
            disk, session = machine.disk, machine.processes
            if self._claim_mirror(machine) is not None:
                raise FencedError("another incarnation owns its mirror")
            old_history = disk.mirrors.get(node, Replica()).history
            disk.mark_if_old(node, old_history, store.history)
            histories.check_replacement(old_history, store.history, "its mirror", "the store")
            self._write_replica(machine, disk.mirrors, store)
            yield
            if machine.processes is session and disk.owners[node] == self._claim:
                self._complete_replica(machine, disk.mirrors)
                return
