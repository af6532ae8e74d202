"""Checks that a rollback which has taken effect does not pass an audit beside a witness."""

from random import Random

from lighttime.cluster.placement import commit_extents
from lighttime.cluster.placement.layout import Layout
from verification.replica_model.cluster import HOST_NAMES, Cluster, Machine
from verification.replica_model.liveness import end_faults
from verification.replica_model.oracle import ViolationError, describe_epoch
from verification.replica_model.schedules import SETTLING_STEP_COUNT, Action
from verification.replica_model.simulation import Simulation


def _list_holders(cluster: Cluster, layout: Layout) -> dict[str, Machine]:
    machines = {host.name: cluster.machines[host.port] for host in layout.list_copy_holders()}
    return {name: machine for name, machine in machines.items() if machine.is_up}


def _list_serving_layouts(cluster: Cluster) -> list[Layout]:
    """Return the unforced epochs whose nodes all run, so that `stop` would audit them."""

    def is_running(layout: Layout, node: int) -> bool:
        machine = cluster.machines[layout.hosts[layout.node_hosts[node]].port]
        return machine.has_epoch_of(layout) and machine.has_clock and node in machine.running_nodes

    layouts = {m.disk.layout.epoch_id: m.disk.layout for m in cluster.machines if m.disk.layout}
    return [
        layout
        for layout in layouts.values()
        if not layout.is_forced
        and all(is_running(layout, node) for node in range(len(layout.node_names)))
    ]


def _is_audit_refused(cluster: Cluster, layout: Layout) -> bool:
    """The steps of `rollback_checks.compare_closed_stores`."""
    holders = _list_holders(cluster, layout)
    witnesses = {name: item.get_commit_extents(layout.epoch) for name, item in holders.items()}
    histories = commit_extents.select_store_histories(layout, witnesses)
    return bool(commit_extents.describe_lost_commit(layout, witnesses, histories))


def _check_audit(simulation: Simulation, layout: Layout) -> None:
    """A witness counts if this epoch knows its address, or it runs and knows this epoch's."""
    cluster, oracle = simulation.cluster, simulation.oracle
    node_machines = [cluster.machines[layout.hosts[host].port] for host in layout.node_hosts]
    machines = set(_list_holders(cluster, layout).values())
    machines.update(
        machine
        for machine in cluster.machines
        if machine.has_supervisor
        if set(node_machines) & set(_list_holders(cluster, machine.disk.layout).values())
    )
    for operation in sorted(oracle.confirmed):
        if operation not in node_machines[operation.node].disk.stores[operation.node].operations:
            labels = sorted(m.label for m in machines if oracle.has_evidence(m, operation))
            if labels:
                raise ViolationError(
                    f"audit: {describe_epoch(layout)} passes without operation {operation.number}, "
                    f"although it is witnessed by {', '.join(labels)}"
                )


def check_detection(simulation: Simulation, seed: int) -> str:
    """End the faults, perhaps list all hosts again, and audit. Return the outcome."""
    cluster = simulation.cluster
    end_faults(simulation, HOST_NAMES)
    if Random(seed).random() < 0.5:
        directories = [item for item in cluster.directories.values() if item.disk.layout]
        newest = max(directories, key=lambda item: item.disk.layout.epoch, default=None)
        simulation.apply_action(Action("resume", (newest.label if newest else "new", HOST_NAMES)))
    simulation.run_steps(SETTLING_STEP_COUNT)
    layouts = [x for x in _list_serving_layouts(cluster) if not _is_audit_refused(cluster, x)]
    for layout in layouts:
        _check_audit(simulation, layout)
    return "limit" if layouts else "detected"
