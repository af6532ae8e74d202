"""The replica model with the rules of release 0.4.0. It runs on commit c035798 only.

    PYTHONPATH=src python journal/experiments/replica_model_0_4.py [--count N]

For each of six known faults, it draws schedules from a subset of the actions, shrinks those that
lose or repeat a bundle, and prints the first trace of that kind. See journal/replica-model.md.
"""

import argparse
import copy
import itertools
from contextlib import suppress
from dataclasses import dataclass, field, replace
from random import Random
from types import SimpleNamespace

from lighttime.cluster.errors import RolledBackHostError
from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.deployment import Deployment, describe_takeover
from lighttime.cluster.launch.provisioning import _can_continue_epoch
from lighttime.cluster.placement import epochs
from lighttime.cluster.placement.epochs import HostInventory, LaunchRecord
from lighttime.cluster.placement.layout import HostEntry, Layout
from lighttime.emulator.mirror.ownership import Owner, find_blocking_term
from lighttime.plan.errors import InputError
from lighttime.store.errors import FencedError, StoreError
from lighttime.store.history import History, ReplicaSelection, check_replacement
from lighttime.store.identity import NO_EPOCH
from lighttime.store.log_format import Incarnation

HOSTS = {name: HostEntry(name, name=name) for name in "abc"}
ACTION_COUNT = 12


class ViolationError(AssertionError):
    pass


@dataclass(frozen=True)
class Replica:
    history: History = field(default_factory=History)
    accepted: frozenset = frozenset()
    delivered: frozenset = frozenset()
    identity_epoch: int = NO_EPOCH


@dataclass
class Disk:
    layout: Layout | None = None
    host: int = 0
    is_active: bool = False
    is_copy: bool = False  # the ctime of the assignment has changed
    failure: str = ""
    served_epoch: int = NO_EPOCH
    stores: dict = field(default_factory=dict)
    mirrors: dict = field(default_factory=dict)
    owners: dict = field(default_factory=dict)
    watermarks: dict = field(default_factory=dict)

    def get_inventory(self):
        if self.layout is None:
            return HostInventory()
        stores, mirrors = (
            {node: r.identity_epoch for node, r in replicas.items() if r.identity_epoch > NO_EPOCH}
            for replicas in (self.stores, self.mirrors)
        )
        replicas = [*self.stores.values(), *self.mirrors.values()]
        confirmed_epochs = (r.identity_epoch for r in replicas if r.history.confirmed_sequence)
        name = self.layout.get_host_name(self.host)
        versions = self.served_epoch, stores, mirrors, max(confirmed_epochs, default=NO_EPOCH)
        return HostInventory(name, self.layout.epoch, *versions)

    def get_status(self):
        if self.layout is None:
            return HostStatus()
        return HostStatus(
            epoch=self.layout.epoch,
            host_name=self.layout.get_host_name(self.host),
            is_active=self.is_active,
            has_served=self.served_epoch == self.layout.epoch,
            failure=self.failure,
        )


@dataclass(eq=False)
class Machine:
    name: str
    disk: Disk = field(default_factory=Disk)
    is_up: bool = True
    has_clock: bool = False
    processes: dict = field(default_factory=dict)
    running_nodes: set = field(default_factory=set)

    def kill_processes(self):
        self.processes, self.running_nodes, self.has_clock = {}, set(), False

    def deactivate(self):
        self.disk.is_active = False
        self.kill_processes()


@dataclass
class RunDirectory:
    layout: Layout
    record: LaunchRecord = field(default=LaunchRecord(is_deployed=False, has_served=False))


def check_rollback(layout, machines, has_clock, is_recorded):
    """Call the product's check with `machines` as the hosts that answer."""
    disks = [machine.disk for machine in machines]
    deployment = SimpleNamespace(map_hosts=lambda call: list(map(call, itertools.count(), disks)))
    indexes = range(len(disks))
    Deployment.check_rollback(
        deployment, layout, indexes, has_clock=has_clock, is_recorded=is_recorded
    )


class Cluster:
    def __init__(self, host_count, node_hosts, is_mirrored):
        self.machines = {name: Machine(name) for name in HOSTS}
        layout = Layout(
            *("0" * 16, ["x", "y"][: len(node_hosts)], node_hosts, 1.0),
            hosts=list(HOSTS.values())[:host_count],
            mirror_hosts=[(host + 1) % host_count for host in node_hosts if is_mirrored],
            has_identities=True,
        )
        self.directories = {"run": RunDirectory(layout)}
        self.launchers = {"run": self.deploy_run("run", self.directories["run"])}
        self.isolated_names = set()
        self.backups = {}
        self.accepted = [set() for _ in node_hosts]
        self.delivered = [set() for _ in node_hosts]
        self.served_layouts = []
        self.numbers = itertools.count(1)
        self.random = Random()
        self.trace = []

    def log_event(self, text):
        if f"    {text}" not in self.trace:
            self.trace.append(f"    {text}")

    def find_machine(self, source, name):
        is_cut_off = (source in self.isolated_names) != (name in self.isolated_names)
        return self.machines[name] if self.machines[name].is_up and not is_cut_off else None

    def reach_machines(self, source, hosts):
        machines = [self.find_machine(source, host.name) for host in hosts]
        if not all(machines):
            raise InputError("a host does not answer")
        return machines

    def resume_run(self, name, hosts):
        """`fetch_run` and `renew_epoch`."""
        disks = [machine.disk for machine in self.reach_machines(name, hosts)]
        if name not in self.directories:
            if not (layouts := [disk.layout for disk in disks if disk.layout]):
                raise InputError("the hosts have no run")
            layout = max(layouts, key=lambda layout: layout.epoch)
            self.directories[name] = RunDirectory(layout, LaunchRecord(True, False))
            self.log_event(f"{name} is rebuilt in epoch {layout.epoch}")
            yield
        directory = self.directories[name]
        layout = directory.layout
        if not layout.mirror_hosts and set(map(id, layout.hosts)) <= set(map(id, hosts)):
            hosts = layout.hosts
        machines = self.reach_machines(name, hosts)
        statuses = [machine.disk.get_status() for machine in machines]
        if describe_takeover(layout, statuses):
            raise InputError("the run directory is out of date")
        if hosts != layout.hosts or not _can_continue_epoch(layout, statuses):
            check_rollback(layout, machines, False, directory.record.has_served)
            inventories = [machine.disk.get_inventory() for machine in machines]
            next_layout = epochs.plan_epoch(layout, hosts, inventories, directory.record)
            yield
            if not epochs.may_have_served(layout, inventories, directory.record):
                for machine in self.reach_machines(name, hosts):
                    if machine.disk.layout and machine.disk.layout.epoch <= layout.epoch:
                        machine.deactivate()
                inventories = [machine.disk.get_inventory() for machine in machines]
                next_layout = epochs.plan_epoch(layout, hosts, inventories, directory.record)
                yield
            directory.layout, directory.record = next_layout, LaunchRecord(False, False)
            self.log_event(f"{name} begins epoch {next_layout.epoch}")
        yield from self.deploy_run(name, directory)

    def deploy_run(self, name, directory):
        """`deploy_run`, and the monitor's `_record_decisions`."""
        layout = directory.layout
        for host in self.random.sample(range(len(layout.hosts)), len(layout.hosts)):
            yield
            (machine,) = self.reach_machines(name, [layout.hosts[host]])
            disk = machine.disk
            if (disk.layout, disk.host) != (layout, host):
                if disk.layout and disk.layout.epoch >= layout.epoch:
                    raise InputError("the host belongs to that epoch already")
                machine.deactivate()
                disk.layout, disk.host, disk.failure = layout, host, ""
            disk.is_copy = False
        directory.record = directory.record._replace(is_deployed=True)
        for host in layout.hosts:
            yield
            (machine,) = self.reach_machines(name, [host])
            machine.disk.is_active = machine.disk.layout is not None
        machines = self.reach_machines(name, layout.hosts)
        while not any(m.has_clock and m.disk.layout == layout for m in machines):
            yield
        directory.record = directory.record._replace(has_served=True)

    def run_daemon(self, machine):
        """`_confirm_assignment`, then `_consult_peers` without end."""
        layout = machine.disk.layout
        if layout.is_self_mirrored() and machine.disk.is_copy:
            return machine.deactivate()
        for hosts in itertools.chain([layout.former_hosts], itertools.repeat([])):
            peers = [self.find_machine(machine.name, h.name) for h in (*layout.hosts, *hosts)]
            if describe_takeover(layout, [peer.disk.get_status() for peer in peers if peer]):
                self.log_event(f"{machine.name} logs that epoch {layout.epoch} is superseded")
                return machine.deactivate()
            for node in layout.get_nodes(machine.disk.host):
                machine.processes.setdefault(node, self.run_node(machine, node))
            yield
            yield from self.synchronize_pace(machine, layout)

    def synchronize_pace(self, source, layout):
        def find_host(host):
            machine = self.find_machine(source.name, layout.hosts[host].name)
            is_current = machine and machine.disk.is_active and machine.disk.layout == layout
            return machine if is_current else None

        machines = list(map(find_host, range(len(layout.hosts))))
        has_clock = any(machine and machine.has_clock for machine in machines)
        if not source.has_clock:
            check_rollback(layout, list(filter(None, machines)), has_clock, False)
        if not has_clock:
            for node, host in enumerate(layout.node_hosts):
                if not (machines[host] and node in machines[host].running_nodes):
                    return
            for host in layout.list_replica_hosts():
                yield
                if not (machine := find_host(host)):
                    return
                machine.disk.served_epoch = layout.epoch
        for host in range(len(layout.hosts)):
            if (machine := find_host(host)) and not machine.has_clock:
                machine.disk.served_epoch, machine.has_clock = layout.epoch, True
                yield

    def connect_mirror(self, source, host):
        while True:
            yield
            machine = self.find_machine(source.name, source.disk.layout.hosts[host].name)
            if machine and machine.disk.is_active:
                return machine.disk

    def open_mirror(self, disk, node, claim):
        history = disk.mirrors.get(node, Replica()).history
        term = find_blocking_term(claim, disk.owners.get(node, Owner()), history, disk.layout.epoch)
        if term is None:
            disk.owners[node] = claim
        return term

    def run_node(self, machine, node):
        """`DiskStore.recover`, followed by submissions and deliveries."""
        disk, layout = machine.disk, machine.disk.layout
        has_served = disk.served_epoch == layout.epoch
        store = disk.stores.get(node, Replica())
        selection = ReplicaSelection(
            *("the store", store.history, store.identity_epoch),
            layout.epoch if has_served else layout.required_epoch,
            max(int(layout.has_stores or has_served), disk.watermarks.get(node, 0)),
        )
        claim = Owner(layout.epoch, store.history.term + 1, next(self.numbers))
        previous_hosts = [] if has_served else layout.get_previous_mirrors(node)
        for host in (*previous_hosts, *layout.mirror_hosts[node : node + 1]):
            mirror_disk = yield from self.connect_mirror(machine, host)
            while (term := self.open_mirror(mirror_disk, node, claim)) is not None:
                claim = claim._replace(term=term + 1)
            mirror = mirror_disk.mirrors.get(node, Replica())
            if selection.is_superseded_by("its mirror", mirror.history, mirror.identity_epoch):
                yield
                disk.stores[node] = replace(mirror, identity_epoch=store.identity_epoch)
                selection.record_replacement(mirror.history)
        if not selection.can_continue():
            raise StoreError("no replica is current")
        history = selection.history
        incarnations = [*history.incarnations, Incarnation(*claim, history.sequence + 1)]
        history = History(
            incarnations, claim.term, history.sequence + 1, history.confirmed_sequence
        )
        store = replace(disk.stores.get(node, Replica()), history=history)
        yield from self.commit_frame(machine, node, claim, store)
        disk.stores[node] = replace(store, identity_epoch=layout.epoch)
        machine.running_nodes.add(node)
        while True:
            yield
            if machine.has_clock:
                yield from self.serve_client(machine, node, claim)

    def serve_client(self, machine, node, claim):
        """Accept a bundle or deliver the oldest. The client may be a TCPCL peer, without epochs."""
        store, layout = machine.disk.stores[node], machine.disk.layout
        missing = self.accepted[node] - self.delivered[node] - store.accepted
        held = store.accepted - store.delivered
        is_delivery = bool(held) and self.random.random() < 0.45
        bundle = min(held) if is_delivery else next(self.numbers)
        sequence = store.history.sequence
        history = History(store.history.incarnations, claim.term, sequence + 1, sequence)
        store = replace(store, history=history, accepted=store.accepted | {bundle})
        if is_delivery:
            store = replace(store, delivered=store.delivered | {bundle})
        yield from self.commit_frame(machine, node, claim, store)
        machine.disk.watermarks[node] = sequence + 1
        server = f"node {layout.node_names[node]} on {machine.name}, epoch {layout.epoch},"
        self.log_event(f"{server} serves")
        if layout not in self.served_layouts:
            self.served_layouts.append(layout)
        if is_delivery and bundle in self.delivered[node]:
            raise ViolationError(f"repeat: {server} delivers bundle {bundle} again")
        if missing and not held & self.delivered[node]:  # otherwise the repeat follows
            raise ViolationError(f"loss: {server} lacks the accepted bundle {min(missing)}")
        (self.delivered if is_delivery else self.accepted)[node].add(bundle)

    def commit_frame(self, machine, node, claim, store):
        disk = machine.disk
        if self.random.random() < 0.5:
            yield
            disk.stores[node] = store
        for host in disk.layout.mirror_hosts[node : node + 1]:
            mirror_disk = yield from self.connect_mirror(machine, host)
            if self.open_mirror(mirror_disk, node, claim) is not None:
                raise FencedError("superseded")
            old = mirror_disk.mirrors.get(node, Replica())
            check_replacement(old.history, store.history, "the mirror", "the store")
            mirror_disk.mirrors[node] = replace(store, identity_epoch=claim.epoch)
        yield
        disk.stores[node] = store

    def run_step(self):
        machines = [m for m in self.machines.values() if m.is_up and m.disk.is_active]
        machines = [machine for machine in machines if not machine.disk.failure]
        actor = self.random.choice([None, *self.launchers, *machines])
        if isinstance(actor, str):
            try:
                next(self.launchers[actor])
            except StopIteration:
                del self.launchers[actor]
            except (InputError, RolledBackHostError) as error:
                self.log_event(f"{actor} refuses: {str(error)[:40]}")
                del self.launchers[actor]
        elif actor:
            actor.processes.setdefault(-1, self.run_daemon(actor))
            key = self.random.choice(list(actor.processes))
            try:
                next(actor.processes[key])
            except (StopIteration, FencedError):
                actor.processes.pop(key, None)
                actor.running_nodes.discard(key)
            except (StoreError, RolledBackHostError) as error:
                self.log_event(f"the run fails on {actor.name}: {str(error)[:40]}")
                actor.disk.failure = str(error)
                actor.kill_processes()

    def apply_action(self, kind, target, names):
        machine = self.machines.get(target)
        match kind:
            case "resume":
                self.launchers[target] = self.resume_run(target, [HOSTS[name] for name in names])
            case "lose_directory":
                self.directories.pop(target, None)
                self.launchers.pop(target, None)
            case "partition":
                self.isolated_names = set(names)
            case "crash" | "boot":
                machine.kill_processes()
                machine.is_up = kind == "boot"
            case "erase":
                machine.kill_processes()
                machine.disk = Disk()
            case "back_up":
                self.backups[target] = copy.deepcopy(machine.disk)
                if layout := machine.disk.layout:
                    state = "after" if machine.disk.served_epoch == layout.epoch else "before"
                    hosts = "its only host" if len(layout.hosts) == 1 else "one of several"
                    self.log_event(f"{state} the clock of epoch {layout.epoch}; {hosts}")
            case "restore_image" | "restore_files" if target in self.backups:
                machine.kill_processes()
                machine.disk = copy.deepcopy(self.backups[target])
                machine.disk.is_copy = kind == "restore_files"
            case "restore_store" if target in self.backups:  # its nodes are killed at once
                backup = copy.deepcopy(self.backups[target])
                machine.disk.stores, machine.disk.watermarks = backup.stores, backup.watermarks
                machine.processes, machine.running_nodes = {}, set()


def run_schedule(configuration, actions):
    """Return the cluster, whose trace ends with the violation if there is one."""
    cluster = Cluster(*configuration)
    try:
        for kind, target, names, step_count, seed in actions:
            hosts = f" {','.join(names)}" if kind in ("resume", "partition") else ""
            cluster.trace.append(f"{kind} {target}{hosts} (+{step_count} steps)")
            cluster.random.seed(seed)
            cluster.apply_action(kind, target, names)
            for _ in range(step_count):
                cluster.run_step()
    except ViolationError as error:
        cluster.trace.append(str(error))
    return cluster


def is_violated(cluster):
    return cluster.trace[-1].startswith(("loss", "repeat"))


def draw_schedule(seed, host_count, kinds, directories):
    random = Random(seed)
    actions = [("run", "run", (), random.randint(5, 80), seed)]
    for _ in range(ACTION_COUNT):
        kind, _, hosts = random.choice(kinds).partition(" ")  # as in "erase b"
        is_directory = kind in ("resume", "lose_directory")
        target = random.choice(directories if is_directory else hosts or "abc"[:host_count])
        names = sorted(random.sample("abc"[:host_count], random.randint(1, host_count)))
        if kind == "partition":
            target, names = "", random.sample([*"abc", *directories], random.randint(0, 3))
        actions.append((kind, target, names, random.choice([0, 5, 150, 150]), random.random()))
    return actions


def shrink_schedule(configuration, actions):
    for index in reversed(range(1, len(actions))):
        shorter = actions[:index] + actions[index + 1 :]
        if is_violated(run_schedule(configuration, shorter)):
            return shrink_schedule(configuration, shorter)
    return actions


def has_events(*parts):
    """Return a predicate: the trace contains `parts` in this order."""

    def check_cluster(cluster):
        lines = iter(cluster.trace)
        return all(any(part in line for line in lines) for part in parts)

    return check_cluster


def has_equal_epochs(cluster):
    return len({layout.epoch for layout in cluster.served_layouts}) < len(cluster.served_layouts)


TWO_MIRRORED, UNMIRRORED = (2, [0], True), (2, [0, 1], False)
# The configuration, the number of machines, the actions, the run directories and the predicate.
CASES = {
    "two directories share an epoch": (
        *(TWO_MIRRORED, 2, ["resume", "crash", "boot", "partition"], ["run", "second"]),
        has_equal_epochs,
    ),
    "a rebuild serves a superseded epoch": (
        *(TWO_MIRRORED, 2, ["resume", "crash", "boot", "lose_directory"], ["run"]),
        has_events("is superseded", "is rebuilt in epoch 0"),
    ),
    "an unmirrored host is restored": (
        *((3, [0, 1], False), 3, ["back_up", "restore_files", "crash", "boot"], ["run"]),
        has_events("after the clock", "restore_files"),
    ),
    "a sole host is restored from an image": (
        *(TWO_MIRRORED, 3, ["resume", "back_up", "restore_image"], ["run"]),
        has_events("its only host", "begins epoch", "restore_image"),
    ),
    "an open store is restored and its mirror is lost": (
        *(TWO_MIRRORED, 2, ["resume", "back_up a", "restore_store a", "erase b"], ["run"]),
        has_events("serves", "back_up a", "restore_store a (+0", "erase b"),
    ),
    "a host is restored after a failed resume": (
        *(UNMIRRORED, 2, ["resume", "back_up b", "restore_files b", "erase b"], ["run"]),
        has_events("before the clock", "erase", "fails", "restore_files", "begins epoch"),
    ),
}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--count", type=int, default=100_000, help="maximum seeds per case")
    seed_count = parser.parse_args().count
    for title, (configuration, host_count, kinds, directories, is_match) in CASES.items():
        violation_count = 0
        with suppress(StopIteration):
            for seed in range(seed_count):
                actions = draw_schedule(seed, host_count, kinds, directories)
                if not is_violated(cluster := run_schedule(configuration, actions)):
                    continue
                violation_count += 1
                if is_match(cluster) and is_match(
                    cluster := run_schedule(configuration, shrink_schedule(configuration, actions))
                ):
                    print(f"{title}: seed {seed}, violation {violation_count}")
                    print(*cluster.trace, "", sep="\n", flush=True)
                    raise StopIteration
            print(f"{title}: not found in {seed_count} seeds", flush=True)


if __name__ == "__main__":
    main()
