"""Turns the store of a node that has moved to another host into a mirror of that node."""

import shutil

from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.inventory import read_replica_versions
from lighttime.cluster.local.mirroring import demote_version
from lighttime.cluster.placement.layout import Assignment
from lighttime.cluster.placement.shares import list_demoted_nodes
from lighttime.plan.file_system import sync_path
from lighttime.store.file_io import create_directory
from lighttime.store.identity import read_identity


def demote_stores(state: HostState, assignment: Assignment) -> None:
    """A node asks only mirrors, so the newer of this host's two replicas must be its mirror.

    No process of the run may be alive. The call can be repeated after a crash.
    """
    layout = assignment.layout
    stores = {
        node: directory
        for node in list_demoted_nodes(layout, assignment.host)
        if (
            identity := read_identity(
                directory := state.get_store_directory(layout.node_names[node])
            )
        )
        and identity.epoch >= layout.required_epoch
    }
    if not stores:
        return
    versions = {(item.node, item.is_mirror): item.version for item in read_replica_versions(state)}
    create_directory(state.mirror_directory)
    for node, directory in stores.items():
        if versions.get((node, False), ()) >= versions.get((node, True), ()):
            shutil.rmtree(state.mirror_directory / str(node), ignore_errors=True)
            directory.rename(state.mirror_directory / str(node))
            demote_version(state, node)
    for directory in {state.mirror_directory, *(path.parent for path in stores.values())}:
        sync_path(directory)
