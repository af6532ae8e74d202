"""The comparison of a host's replicas with the other ones, which records an old disk."""

from lighttime.cluster.consensus.record import EpochRecord
from lighttime.cluster.durable_files import write_record
from lighttime.cluster.launch.voters import Voters
from lighttime.cluster.local.inventory import read_commit_extents
from lighttime.cluster.placement.commit_extents import (
    compute_catch_up_targets,
    describe_outdated_store,
    list_shared_nodes,
)
from lighttime.cluster.placement.layout import Assignment
from lighttime.cluster.remote.voting_host import VotingHost


def check_disk(
    host: VotingHost, assignment: Assignment, record: EpochRecord, voters: Voters
) -> list[str]:
    """Describe the hosts that must answer first. If there is none, record the result.

    The run fails if the disk is old and has the only replica of a store.
    """
    layout, state = assignment.layout, host.state
    shared_nodes = list_shared_nodes(layout, assignment.host, record.has_started)
    if not shared_nodes:
        if layout.is_forced or record.has_started:
            state.old_disk_path.unlink(missing_ok=True)
        return []
    host_nodes = {layout.get_host_name(peer): nodes for peer, nodes in shared_nodes.items()}
    min_epoch = layout.epoch if record.has_started else layout.required_epoch
    had_marker = state.old_disk_path.exists()  # a later one needs later answers
    peers = voters.read_commit_extents(host_nodes, min_epoch)
    if silent_names := sorted(host_nodes.keys() - peers.keys()):
        return [
            f"host {name}, which has other replicas of its stores ({voters.errors[name]})"
            for name in silent_names
        ]
    own = read_commit_extents(state, min_epoch, set().union(*shared_nodes.values()))
    targets = compute_catch_up_targets(own, peers.values())
    sources = peers | {layout.get_host_name(assignment.host): own}
    with host.lock:
        if targets != own.catch_up_targets:
            write_record(state.catch_up_path, targets)
        problem = describe_outdated_store(layout, peers, sources)
        if problem and state.read_assignment() == assignment:
            state.record_failure(problem)
        if had_marker and not problem:
            state.old_disk_path.unlink(missing_ok=True)
    return []
