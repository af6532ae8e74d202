"""Checks that a run continues if it has a majority and its disks suffice."""

from collections.abc import Callable
from random import Random

from lighttime.store.history import History
from verification.replica_model.cluster import HOST_NAMES, Machine, Replica, RunDirectory
from verification.replica_model.oracle import Oracle, ViolationError
from verification.replica_model.schedules import SETTLING_STEP_COUNT, Action
from verification.replica_model.simulation import REQUEST_COUNT, Simulation

MAX_STEP_COUNT = 10_000
POLL_STEP_COUNT = 100


def _has_majority(
    simulation: Simulation, machines: list[Machine], directory: RunDirectory | None
) -> bool:
    """A restarted host counts if all hosts answer, or the epoch's own `directory` vouches."""
    layout = simulation.oracle.chain[-1].layout
    names = {host.name for host in layout.hosts}
    vote_count = sum(machine.get_name() in names for machine in machines)
    voter_count = len(names) | 1
    votes = filter(None, (voter.get_vote() for voter in filter(None, [*machines, directory])))
    if not any(vote.state.record.has_epoch_of(layout) for vote in votes):
        return False  # only the voters of its predecessor that are down know it
    if directory:
        return 2 * (vote_count + voter_count - len(names)) > voter_count
    if not all(simulation.get_machine(name) in machines for name in names):
        vote_count = sum(machine.is_trusted and machine.get_name() in names for machine in machines)
    return 2 * vote_count > voter_count


def _list_reliable_replicas(machines: list[Machine], min_epoch: int) -> list[tuple[int, Replica]]:
    """One outdated replica shows that a disk is old, which makes its others doubtful."""
    replicas = [item for machine in machines for item in machine.disk.list_replicas(min_epoch)]
    reliable = []
    for machine in machines:
        own = machine.disk.list_replicas(min_epoch)
        is_old = machine.disk.has_old_disk_marker or any(
            node == other_node and _find_synced_sequence(other) > replica.history.sequence
            for node, replica in own
            for other_node, other in replicas
            if _is_store(replica) or replica.is_sole_mirror()
        )
        is_old |= any(
            replica.history.get_version()[1:] < version
            for (node, is_mirror), version in machine.versions.items()
            if (replica := machine.disk.get_replicas(is_mirror).get(node))
        )
        is_old |= any(
            machine.is_behind(node, is_mirror)
            for is_mirror in (False, True)
            for node in machine.disk.get_replicas(is_mirror)
        )
        reliable += [] if is_old else own
    return reliable


def _find_synced_sequence(replica: Replica) -> int:
    """Return the last frame that `replica` knows its store to have synced under the clock."""
    confirmed = replica.history.confirmed_sequence
    return confirmed and max(confirmed, replica.store_sync.sequence)


def _is_store(replica: Replica) -> bool:
    return all(member.host == replica.identity_host for member in replica.history.members[:1])


def _lacks_read_quorum(oracle: Oracle, machines: list[Machine], min_epoch: int, node: int) -> bool:
    """One of two mirrors may lag, so it needs the other one that the newest replica names.

    Only after a disk fault may a mirror be too old for that.
    """
    reliable = [item for n, item in _list_reliable_replicas(machines, min_epoch) if n == node]
    if not reliable:
        return True
    histories = (
        r.history for m in machines for n, r in m.disk.list_replicas(min_epoch) if n == node
    )
    mirrors = max(histories, key=History.get_version).get_mirrors()
    sequences = {item.identity_host: item.history.sequence for item in reliable}
    faulty_names = {voter.get_name() for voter in oracle.faulty_voters}
    min_sequences = {m.host: m.synced_sequence if m.host in faulty_names else 0 for m in mirrors}
    return not (
        any(_is_store(item) or item.identity_epoch > min_epoch for item in reliable)
        or all(sequences.get(host, -1) >= sequence for host, sequence in min_sequences.items())
    )


def _has_lost_acknowledged_frame(oracle: Oracle, machines: list[Machine], node: int) -> bool:
    """Only the shared memory of an intact store can show that it never had that frame.

    The record of a host without a disk fault excuses no stall.
    """
    keys = (node, False), (node, True)
    faulty = [machine for machine in machines if machine in oracle.faulty_voters]
    records = [r for m in faulty for r in (m.acknowledged_sequences, m.disk.lost_sequences)]
    sequences = [
        replica.history.sequence
        for machine in machines
        for other_node, replica in machine.disk.list_replicas(0)
        if other_node == node
    ]
    is_lost = any(r.get(key, 0) > max(sequences, default=0) for r in records for key in keys)
    return is_lost and not any(
        m.acknowledged_sequences.get(keys[0]) and not m.is_behind(*keys[0]) for m in machines
    )


def _has_sufficient_disks(
    simulation: Simulation, machines: list[Machine], is_deployed: bool
) -> bool:
    """Each node has a replica of the last epoch that may have served, with all its operations."""
    oracle = simulation.oracle
    has_disk_fault = oracle.has_disk_fault()
    if len(machines) == len(HOST_NAMES) and not has_disk_fault:
        return True
    # A recorded rollback outlasts the diverged replica. Without an old disk, it is a false alarm.
    if oracle.has_old_disk() and any(machine.disk.rollback for machine in machines):
        return False
    layout = oracle.chain[-1].layout
    epochs = [record.layout.epoch for record in oracle.chain if record.has_started]
    epochs += [layout.required_epoch, *(machine.disk.served_epoch for machine in machines)]
    replica_hosts = layout.list_replica_hosts()
    if is_deployed and not any(
        m.disk.layout == layout and m.disk.host in replica_hosts for m in machines
    ):
        epochs.append(layout.epoch)  # no disk is left to show that it has not served
    if max(epochs) < 0:
        return True
    for node in range(len(layout.node_names)):
        if _lacks_read_quorum(oracle, machines, max(epochs), node):
            return False
        if _has_lost_acknowledged_frame(oracle, machines, node):
            return False
        operations = {item for item in oracle.confirmed if item.node == node}
        replicas = [m.disk.stores[node] for m in machines if node in m.disk.stores]
        replicas += [m.disk.mirrors[node] for m in machines if node in m.disk.mirrors]
        # A frame that a witness has recorded may have been confirmed to a neighbor.
        frames = [
            m.disk.witnesses[node, 0].frame for m in machines if (node, 0) in m.disk.witnesses
        ]
        frames += [m.disk.watermarks[node] for m in machines if node in m.disk.watermarks]
        # A later epoch may have recovered from an older replica, and so diverged.
        newest_epoch = max((replica.history.get_epoch() for replica in replicas), default=0)
        # A restore can also undo a durable frame whose client has no answer yet.
        synced = [(r.history, _find_synced_sequence(r)) for r in replicas]
        if not any(
            replica.history.get_epoch() == newest_epoch
            and operations <= replica.operations
            and all(replica.history.has_frame_of(*item) for item in synced if has_disk_fault)
            for replica in replicas
        ):
            return False
        if not any(
            replica.identity_epoch >= max(epochs)
            and all(map(replica.history.has_frame, frames))
            and operations <= replica.operations
            for replica in replicas
        ):
            return False
    return True


def _wait_until(simulation: Simulation, predicate: Callable[[], bool]) -> None:
    for _ in range(MAX_STEP_COUNT // POLL_STEP_COUNT):
        if predicate():
            return
        simulation.run_steps(POLL_STEP_COUNT)


def end_faults(simulation: Simulation, names: str) -> None:
    """Leave only the hosts `names` up, on a reliable network and without a launcher."""
    cluster = simulation.cluster
    cluster.is_lossy = False
    cluster.stalled_names.clear()
    cluster.network.processes.clear()
    for label in cluster.directories:
        simulation.detach(label)
    simulation.heal()
    simulation.unpause()
    for machine in cluster.machines:
        machine.is_up = machine in map(simulation.get_machine, names)
        if not machine.is_up:
            cluster.restart_daemon(machine)
    simulation.run_steps(SETTLING_STEP_COUNT)


def _find_owner(simulation: Simulation) -> RunDirectory | None:
    identity = simulation.oracle.chain[-1].layout.directory
    directories = simulation.cluster.directories.values()
    return next((directory for directory in directories if directory.identity == identity), None)


def _is_deployed(oracle: Oracle, directory: RunDirectory | None) -> bool:
    layout = oracle.chain[-1].layout
    return bool(directory and directory.is_deployed and directory.disk.layout == layout)


def _resume_run(simulation: Simulation, kind: str, names: str) -> bool:
    """Return whether the launcher starts the nodes, and each of them then serves a client.

    It uses the run directory that began the last epoch, or else rebuilds one.
    """
    if not (owner := _find_owner(simulation)):
        simulation.lose_directory("rebuilt")
    label = owner.label if owner else "rebuilt"
    simulation.apply_action(Action(kind, (label, names), 0))
    directory, clients = simulation.cluster.directories[label], simulation.clients
    _wait_until(simulation, lambda: directory.has_started_nodes or not directory.processes)
    if not directory.has_started_nodes:
        return False
    machines = list(map(simulation.get_machine, names))
    clients.request_counts = dict.fromkeys(clients.request_counts, REQUEST_COUNT)

    def has_served() -> bool:
        return max(clients.request_counts.values()) <= 0

    _wait_until(simulation, lambda: has_served() or any(m.disk.failure for m in machines))
    return has_served()


def check_recovery(simulation: Simulation, seed: int) -> str:
    """End the faults, perhaps with one host down for good, and resume. Return the outcome."""
    oracle, random = simulation.oracle, Random(seed)
    names = HOST_NAMES
    if random.random() < 0.5:
        names = names.replace(random.choice(oracle.chain[-1].layout.hosts).name, "")
    end_faults(simulation, names)
    if any(simulation.get_machine(name).get_name() not in ("", name) for name in HOST_NAMES):
        return "misnamed disk"  # an empty disk at a recorded address has received its name
    machines = list(map(simulation.get_machine, names))
    votes = (voter.get_vote() for voter in (*machines, *simulation.cluster.directories.values()))
    if any(vote and vote.state.accepted for vote in votes):
        # Completing the proposal may change the voters, and the directory that can vouch.
        _resume_run(simulation, "resume", names)
        end_faults(simulation, names)
    if oracle.is_forced or oracle.rollback:
        return "forced"
    directory = _find_owner(simulation)
    outcome = "recovered"
    if not _has_majority(simulation, machines, directory):
        outcome = "no majority"
    elif not _has_sufficient_disks(simulation, machines, _is_deployed(oracle, directory)):
        outcome = "insufficient disks"
    if outcome == "recovered":
        unmarked = [machine for machine in machines if not machine.disk.has_old_disk_marker]
        if _resume_run(simulation, "resume", names) or oracle.rollback:
            return outcome
        # Only a node that saw one of two mirrors sync a frame can tell its restore from a lag.
        if not any(
            machine.disk.has_old_disk_marker and oracle.has_lost_operations(machine)
            for machine in unmarked
        ) or _has_sufficient_disks(simulation, machines, is_deployed=False):
            raise ViolationError("stall: the run has a majority and sufficient disks")
        outcome = "insufficient disks"
    if directory or any(machine.disk.layout for machine in machines):
        # The first one has no effect on a rollback that no node has reported yet.
        has_continued = any(_resume_run(simulation, "force", names) for _ in range(2))
        # The operator must choose between diverged replicas, by omitting a host.
        has_diverged = any("diverged" in machine.disk.failure for machine in machines)
        if not (has_continued or has_diverged or oracle.rollback):
            raise ViolationError(f"forced stall: `resume --force` does not continue ({outcome})")
    return outcome
