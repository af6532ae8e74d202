"""Creates and deletes the marker of a host's old disk; see `RestoreGuard`."""

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.inventory import list_verified_nodes, read_commit_extents
from lighttime.cluster.placement.commit_extents import has_old_disk
from lighttime.cluster.placement.layout import Assignment
from lighttime.store.restore_guard import mark_old_disk, read_exempt_nodes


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
    own = read_commit_extents(state, layout.epoch)
    for node, replicas in own.replicas.items():
        names = {member.host for replica in replicas for member in replica.history.members}
        for name in names or map(layout.get_host_name, layout.get_replica_hosts(node)):
            host_nodes.setdefault(name, []).append(node)
    host_nodes.pop(layout.get_host_name(assignment.host), None)
    peers = voters.read_commit_extents(host_nodes, layout.epoch).values()
    # Running nodes may have advanced since `own`, which can only disprove a rollback.
    if has_old_disk(own, peers) and has_old_disk(read_commit_extents(state, layout.epoch), peers):
        mark_old_disk(state.old_disk_path)


def update_old_disk_marker(state: HostState) -> None:
    """Exempt the replicas of the serving epoch that have caught up, or delete it if all have."""
    path = state.old_disk_path
    exempt_nodes = read_exempt_nodes(path)
    assignment = None if exempt_nodes is None else state.read_assignment()
    if assignment is None or state.read_served_epoch() != (epoch := assignment.layout.epoch):
        return
    verified = list_verified_nodes(state, assignment)
    nodes = {node for node, is_verified in verified.items() if is_verified}
    is_complete = len(nodes) == len(verified)
    if (nodes == exempt_nodes and not is_complete) or _has_suspects(state, epoch, nodes):
        return
    if is_complete:
        path.unlink(missing_ok=True)
    else:
        mark_old_disk(path, nodes)
    if _has_suspects(state, epoch, nodes):  # another restore has intervened
        mark_old_disk(path)


def _has_suspects(state: HostState, epoch: int, nodes: set[int]) -> bool:
    return read_commit_extents(state, epoch, nodes).has_suspects()
