"""A seeded search over omitted, returned, swapped, copied, old and empty hosts.

Disks and processes are abstract, and every process can be interrupted at each `yield`. All
decisions are those of the product: `plan_epoch`, `ReplicaSelection` and `find_blocking_term`.

Usage: python -m verification.replica_model [--first-seed N] [--count N]
"""

import argparse
import copy
import itertools
from collections import Counter
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from random import Random

from lighttime.cluster.placement import epochs
from lighttime.cluster.placement.epochs import HostInventory, LaunchRecord
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.emulator.mirror import ownership
from lighttime.emulator.mirror.ownership import Owner
from lighttime.plan.errors import InputError
from lighttime.store import history as histories
from lighttime.store.errors import StoreError
from lighttime.store.history import History, ReplicaSelection
from lighttime.store.identity import NO_EPOCH
from lighttime.store.log_format import Incarnation

HOST_NAMES = ("a", "b", "c")
NODE_NAMES = ["x", "y"]
FAULT_COUNT = 14
SETTLING_STEP_COUNT = 600

Process = Iterator[None]


class ViolationError(AssertionError):
    """An acknowledged bundle was lost, or a run whose disks suffice cannot continue."""


@dataclass(frozen=True)
class Replica:
    history: History = field(default_factory=History)
    bundles: frozenset[int] = frozenset()
    identity_epoch: int = NO_EPOCH


@dataclass
class Disk:
    layout: Layout | None = None
    host: int = 0
    is_active: bool = False
    served_epoch: int = NO_EPOCH
    stores: dict[int, Replica] = field(default_factory=dict)
    mirrors: dict[int, Replica] = field(default_factory=dict)
    owners: dict[int, Owner] = field(default_factory=dict)

    def get_inventory(self) -> HostInventory:
        if self.layout is None:
            return HostInventory()
        stores, mirrors = (
            {node: r.identity_epoch for node, r in replicas.items() if r.identity_epoch > NO_EPOCH}
            for replicas in (self.stores, self.mirrors)
        )
        name = self.layout.get_host_name(self.host)
        return HostInventory(name, self.layout.epoch, self.served_epoch, stores, mirrors)


@dataclass(eq=False)
class Machine:
    disk: Disk
    is_up: bool = True
    has_clock: bool = False
    processes: dict[int, Process] = field(default_factory=dict)
    running_nodes: set[int] = field(default_factory=set)

    def kill_processes(self) -> None:
        self.processes, self.running_nodes, self.has_clock = {}, set(), False

    def is_serving_epoch(self, epoch: int) -> bool:
        disk = self.disk
        return self.is_up and disk.is_active and disk.layout.epoch == epoch


class Cluster:
    """`machines` is indexed by port; any beyond those of `HOST_NAMES` run on a copied disk."""

    def __init__(self, seed: int) -> None:
        self.random = Random(seed)
        self.machines = [Machine(Disk()) for _ in HOST_NAMES]
        self.ports = {name: port for port, name in enumerate(HOST_NAMES)}  # the true ones
        node_hosts = self.random.choice([[0], [0, 0], [0, 1]])
        self.layout = Layout(
            *(
                "0" * 16,
                NODE_NAMES[: len(node_hosts)],
                node_hosts,
                1.0,
                self.list_hosts(HOST_NAMES[:2]),
            ),
            mirror_hosts=[1 - host for host in node_hosts],
            has_identities=True,
        )
        self.record = LaunchRecord(is_deployed=False, has_served=False)
        self.launcher: Process | None = self.deploy_run()
        self.acknowledged: list[set[int]] = [set() for _ in node_hosts]
        self.served_epoch = NO_EPOCH
        self.snapshots: list[tuple[str, Disk]] = []
        self.numbers = itertools.count(1)
        self.is_recoverable = True
        self.trace: list[str] = []
        self.counts: Counter[str] = Counter()

    def list_hosts(self, names: tuple[str, ...] | list[str]) -> list[HostEntry]:
        return [HostEntry("model", self.ports[name], name) for name in names]

    def reach_machines(self, hosts: list[HostEntry]) -> list[Machine]:
        machines = [self.machines[host.port] for host in hosts]
        if not all(machine.is_up for machine in machines):
            raise InputError("a host is down")
        return machines

    def resume_run(self, hosts: list[HostEntry]) -> Process:
        """The steps of `renew_epoch`, when it begins an epoch."""
        layout = self.layout
        inventories = [machine.disk.get_inventory() for machine in self.reach_machines(hosts)]
        epochs.check_host_names(layout, hosts, [inventory.name for inventory in inventories])
        next_layout = epochs.plan_epoch(layout, hosts, inventories, self.record)
        yield
        if not epochs.may_have_served(layout, inventories, self.record):
            for host in hosts:
                (machine,) = self.reach_machines([host])
                machine.disk.is_active = False
                machine.kill_processes()
                yield
            inventories = [machine.disk.get_inventory() for machine in self.reach_machines(hosts)]
            next_layout = epochs.plan_epoch(layout, hosts, inventories, self.record)
            yield
        self.layout, self.record = next_layout, LaunchRecord(is_deployed=False, has_served=False)
        yield from self.deploy_run()

    def deploy_run(self) -> Process:
        layout = self.layout
        for host in self.random.sample(range(len(layout.hosts)), len(layout.hosts)):
            yield
            (machine,) = self.reach_machines([layout.hosts[host]])
            machine.kill_processes()
            # An empty disk at a wrong address gets a wrong name, which `repair_run` would not use.
            self.is_recoverable &= machine is self.machines[self.ports[layout.get_host_name(host)]]
            machine.disk.layout, machine.disk.host, machine.disk.is_active = layout, host, False
        self.record = self.record._replace(is_deployed=True)
        for host in layout.hosts:
            yield
            (machine,) = self.reach_machines([host])
            machine.disk.is_active = machine.disk.layout is not None
        while not any(machine.has_clock for machine in self.reach_machines(layout.hosts)):
            yield
        if any(m.has_clock and m.is_serving_epoch(layout.epoch) for m in self.machines):
            self.record = self.record._replace(has_served=True)

    def start_clock(self, layout: Layout) -> Process:
        """The steps of `Deployment.synchronize_pace`, which each daemon repeats."""

        def find_machine(host: int) -> Machine | None:
            machine = self.machines[layout.hosts[host].port]
            is_host = machine.is_serving_epoch(layout.epoch) and machine.disk.host == host
            return machine if is_host else None

        machines = list(map(find_machine, range(len(layout.hosts))))
        if not any(machine and machine.has_clock for machine in machines):
            for node, host in enumerate(layout.node_hosts):
                if not (machines[host] and node in machines[host].running_nodes):
                    return
            for host in layout.list_replica_hosts():
                yield
                if not (machine := find_machine(host)):
                    return
                machine.disk.served_epoch = layout.epoch
        for host in range(len(layout.hosts)):
            yield
            if machine := find_machine(host):
                machine.disk.served_epoch, machine.has_clock = layout.epoch, True
                self.served_epoch = max(self.served_epoch, layout.epoch)

    def connect_mirror(self, layout: Layout, host: int) -> Iterator[None]:
        """Wait until the host with the expected name answers, and return its disk."""
        while True:
            yield
            machine = self.machines[layout.hosts[host].port]
            is_expected = machine.disk.get_inventory().name == layout.get_host_name(host)
            if machine.is_up and machine.disk.is_active and is_expected:
                return machine.disk

    def open_mirror(self, disk: Disk, node: int, claim: Owner) -> int | None:
        history = disk.mirrors.get(node, Replica()).history
        owner = disk.owners.get(node, Owner())
        term = ownership.find_blocking_term(claim, owner, history, disk.layout.epoch)
        if term is None:
            disk.owners[node] = claim
        return term

    def replace_replica(self, replicas: dict[int, Replica], node: int, source: Replica) -> None:
        old = replicas.get(node, Replica())
        if lost := old.bundles & self.acknowledged[node] - source.bundles:
            raise ViolationError(f"node {node} overwrote the acknowledged bundles {sorted(lost)}")
        replicas[node] = replace(source, identity_epoch=old.identity_epoch)

    def run_node(self, machine: Machine, node: int) -> Process:
        """The steps of `DiskStore.recover`, followed by a commit for each bundle."""
        disk, layout = machine.disk, machine.disk.layout
        has_served = disk.served_epoch == layout.epoch
        required_epoch = layout.epoch if has_served else layout.required_epoch
        store = disk.stores.get(node, Replica())
        selection = ReplicaSelection(
            "store", store.history, store.identity_epoch, required_epoch, int(layout.has_stores)
        )
        claim = Owner(layout.epoch, store.history.term + 1, next(self.numbers))
        previous_hosts = [] if has_served else layout.get_previous_mirrors(node)
        for host in (*previous_hosts, layout.mirror_hosts[node]):
            mirror_disk = yield from self.connect_mirror(layout, host)
            while (term := self.open_mirror(mirror_disk, node, claim)) is not None:
                claim = claim._replace(term=term + 1)
            mirror = mirror_disk.mirrors.get(node, Replica())
            if selection.is_superseded_by("mirror", mirror.history, mirror.identity_epoch):
                yield
                self.replace_replica(disk.stores, node, mirror)
                selection.record_replacement(mirror.history)
        if not selection.can_continue():
            raise StoreError("no replica is current")
        history = selection.history
        incarnations = [*history.incarnations, Incarnation(*claim, history.sequence + 1)]
        history = History(
            incarnations, claim.term, history.sequence + 1, history.confirmed_sequence
        )
        store = replace(disk.stores.get(node, Replica()), history=history)
        yield from self.commit_frame(disk, node, claim, store)
        disk.stores[node] = replace(store, identity_epoch=layout.epoch)
        machine.running_nodes.add(node)
        while True:
            yield
            if machine.has_clock:
                yield from self.commit_bundle(machine, node, claim)

    def commit_bundle(self, machine: Machine, node: int, claim: Owner) -> Process:
        """A node that no client can reach commits generated traffic. Each frame has a successor."""
        disk, bundle = machine.disk, next(self.numbers)
        for bundles in ({bundle}, set()):
            store = disk.stores[node]
            sequence = store.history.sequence
            history = History(store.history.incarnations, claim.term, sequence + 1, sequence)
            store = replace(store, history=history, bundles=store.bundles | bundles)
            yield from self.commit_frame(disk, node, claim, store)
            address = self.layout.hosts[self.layout.node_hosts[node]].port
            if bundles and disk.layout is self.layout and self.machines[address] is machine:
                if lost := self.acknowledged[node] - store.bundles:
                    raise ViolationError(f"node {node} serves without the bundles {sorted(lost)}")
                self.acknowledged[node].add(bundle)

    def commit_frame(self, disk: Disk, node: int, claim: Owner, store: Replica) -> Process:
        """Write the last frame of `store` to both replicas, in either order."""
        if self.random.random() < 0.5:
            yield
            disk.stores[node] = store
        mirror_disk = yield from self.connect_mirror(disk.layout, disk.layout.mirror_hosts[node])
        if self.open_mirror(mirror_disk, node, claim) is not None:
            raise StoreError("fenced")
        mirror = mirror_disk.mirrors.get(node, Replica())
        histories.check_replacement(mirror.history, store.history, "mirror", "store")
        self.replace_replica(mirror_disk.mirrors, node, store)
        yield
        mirror = mirror_disk.mirrors[node]
        if mirror_disk.owners[node] != claim:
            raise StoreError("fenced")
        mirror_disk.mirrors[node] = replace(mirror, identity_epoch=mirror.history.get_epoch())
        yield
        disk.stores[node] = store

    def run_step(self) -> None:
        """Advance one process of a random machine, or the launcher."""
        machine = self.random.choice([None, *self.machines])
        if machine is None:
            try:
                next(self.launcher or iter(()))
            except (StopIteration, InputError) as error:
                self.counts["refusals"] += "omits" in str(error)
                self.launcher = None
        elif machine.is_up and machine.disk.is_active:
            layout = machine.disk.layout
            node = self.random.choice([-1, *layout.get_nodes(machine.disk.host)])
            if node not in machine.processes:
                process = self.start_clock(layout) if node < 0 else self.run_node(machine, node)
                machine.processes[node] = process
            try:
                next(machine.processes[node])
            except (StopIteration, StoreError) as error:
                self.counts[type(error).__name__] += node >= 0
                del machine.processes[node]
                machine.running_nodes.discard(node)

    def run_steps(self, count: int) -> None:
        for _ in range(count):
            self.run_step()

    def repair_run(self) -> bool:
        """Resume on all hosts, and return whether every node serves a client again."""
        del self.machines[len(HOST_NAMES) :]
        for machine in self.machines:
            machine.is_up = True
        self.launcher = self.resume_run(self.list_hosts(HOST_NAMES))
        epoch = self.layout.epoch
        while self.launcher and self.layout.epoch == epoch:
            self.run_step()
        if self.layout.epoch == epoch:  # refused, so a host may still mirror itself
            return False
        counts = list(map(len, self.acknowledged))
        for _ in range(SETTLING_STEP_COUNT * 5):
            self.run_step()
            if all(len(a) > count for a, count in zip(self.acknowledged, counts, strict=True)):
                return True
        return False

    def replace_disk(self, name: str, disk: Disk) -> None:
        """Give host `name` an old or empty disk.

        A disk from the last epoch that served looks current, and is safe only beside the other
        replica. That fault is therefore injected alone.
        """
        looks_current = disk.layout is not None and disk.layout.epoch >= self.served_epoch
        is_alone = looks_current or self.random.random() < 0.5
        if is_alone and not self.repair_run():
            return
        machine = self.machines[self.ports[name]]
        machine.kill_processes()
        machine.disk = copy.deepcopy(disk) if disk.layout else Disk()
        # An earlier epoch's self-mirrored host can run on, and so diverge.
        is_isolated = disk.layout is not None and len(disk.layout.hosts) == 1
        self.is_recoverable &= is_alone and not is_isolated
        if is_alone:
            self.run_steps(self.random.choice([0, 20, 200]))
            self.check_recovery()

    def roll_back_disk(self) -> None:
        """Restore a snapshot, or start a copy, of a host in the epoch that is running."""
        if not self.repair_run():
            return
        machine = self.random.choice(self.machines)
        snapshot = copy.deepcopy(machine.disk)
        snapshot.layout = machine.disk.layout
        self.run_steps(self.random.choice([5, 60]))
        if self.random.random() < 0.5:
            self.machines.append(Machine(snapshot))
            self.run_steps(self.random.choice([20, 60, 200]))
            if self.random.random() < 0.5:
                snapshot = machine.disk
        machine.kill_processes()
        machine.disk = snapshot
        self.run_steps(self.random.choice([0, 20, 200]))
        self.check_recovery()

    def inject_fault(self) -> None:
        random = self.random
        name = random.choice(HOST_NAMES)
        machine = self.machines[self.ports[name]]
        weights = {"resume": 8, "crash": 2, "boot": 3, "kill": 2, "detach": 1, "swap": 1}
        weights |= {"snapshot": 2, "old": 1, "empty": 1, "copy": 1}
        (fault,) = random.choices(list(weights), list(weights.values()))
        self.trace.append(f"epoch {self.layout.epoch}: {fault} {name}")
        match fault:
            case "resume":
                hosts = self.list_hosts(random.sample(HOST_NAMES, random.randint(1, 3)))
                if random.random() < 0.2:  # an outdated file
                    hosts = [*{h.name: h for h in (*hosts, *self.layout.hosts)}.values()]
                self.trace.append(f"  with {[(host.name, host.port) for host in hosts]}")
                self.launcher = self.resume_run(hosts)
            case "crash" | "boot":
                machine.kill_processes()
                machine.is_up = fault == "boot"
            case "kill":
                node = random.randrange(len(self.acknowledged))
                machine.processes.pop(node, None)
                machine.running_nodes.discard(node)
            case "detach":
                self.launcher = None
            case "swap":
                other = random.choice(HOST_NAMES)
                first, second = self.ports[name], self.ports[other]
                self.ports[name], self.ports[other] = second, first
                self.machines[first], self.machines[second] = self.machines[second], machine
            case "snapshot":
                self.snapshots.append((name, copy.deepcopy(machine.disk)))
            case "old" if self.snapshots:
                self.replace_disk(*random.choice(self.snapshots))
            case "empty":
                self.replace_disk(name, Disk())
            case "copy":
                self.roll_back_disk()

    def check_recovery(self) -> None:
        has_recovered = self.repair_run()
        self.counts["recoveries" if has_recovered else "reported losses"] += 1
        if self.is_recoverable and not has_recovered:
            self.trace += map(repr, (self.layout, *(machine.disk for machine in self.machines)))
            raise ViolationError("the run cannot continue, although its disks suffice")


def check_seed(seed: int) -> Counter[str]:
    """Return the numbers of outcomes, or raise `ViolationError`."""
    cluster = Cluster(seed)
    try:
        for _ in range(FAULT_COUNT):
            cluster.run_steps(cluster.random.choice([3, 10, 30, 60, 120, SETTLING_STEP_COUNT]))
            cluster.inject_fault()
        cluster.check_recovery()
    except ViolationError as error:
        error.add_note("\n".join([f"seed {seed}", *cluster.trace]))
        raise
    return cluster.counts + Counter(bundles=sum(map(len, cluster.acknowledged)))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--count", type=int, default=10_000)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.count)
    print(dict(sum(map(check_seed, seeds), Counter())))
