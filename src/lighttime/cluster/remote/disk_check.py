"""Creates and deletes the marker of a host's old disk; see `RestoreGuard`."""

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.inventory import list_unverified_nodes, read_commit_extents
from lighttime.cluster.placement.commit_extents import has_old_disk
from lighttime.cluster.placement.layout import Assignment
from lighttime.store.restore_guard import mark_old_disk


def check_disk(
    state: HostState, assignment: Assignment, record: EpochRecord, voters: Voters
) -> None:
    """Compare the replicas with those peers that answer, before the host's processes start.

    A store whose mirror is empty has no evidence of its own, and must not start before this.
    """
    layout = assignment.layout
    if not (record.has_started and layout.mirror_hosts):
        return
    host_nodes: dict[str, list[int]] = {}
    for node, replicas in read_commit_extents(state, layout.epoch).replicas.items():
        names = {member.host for replica in replicas for member in replica.history.members}
        for name in names or map(layout.get_host_name, layout.get_replica_hosts(node)):
            host_nodes.setdefault(name, []).append(node)
    host_nodes.pop(layout.get_host_name(assignment.host), None)
    peers = voters.read_commit_extents(host_nodes, layout.epoch)
    if has_old_disk(read_commit_extents(state, layout.epoch), peers.values()):
        mark_old_disk(state.old_disk_path)


def clear_old_disk_marker(state: HostState) -> None:
    """Delete the marker once every replica of the serving epoch has caught up."""
    assignment = state.read_assignment() if state.old_disk_path.exists() else None
    if assignment is None or state.read_served_epoch() != (epoch := assignment.layout.epoch):
        return
    if list_unverified_nodes(state, assignment, epoch):
        return
    if not read_commit_extents(state, epoch).has_suspects():
        state.old_disk_path.unlink(missing_ok=True)
        if read_commit_extents(state, epoch).has_suspects():  # another restore has intervened
            mark_old_disk(state.old_disk_path)
