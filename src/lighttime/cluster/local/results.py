"""Exports the ledgers of one host's closed stores, and a remote host's client bundles."""

from lighttime.analysis.audit.run_directory import export_stores
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.manifest import RunError
from lighttime.store.errors import StoreError


def export_results(host: LocalHost) -> None:
    """Write the ledgers as Parquet, audit them locally, and delete the empty logs.

    If a store is missing, corrupt or not the closed one, restart the nodes and raise `RunError`.
    """
    state = host.state
    assignment = state.read_assignment()
    assert assignment is not None
    stores = {
        node: state.get_store_directory(assignment.layout.node_names[node])
        for node in assignment.get_nodes()
    }
    try:
        export_stores(stores, state.directory)
        if assignment.layout.hosts and assignment.layout.speed is not None:
            from lighttime.client.held_bundles import export_held_bundles  # imports Numba

            for node, directory in stores.items():
                export_held_bundles(directory, state.directory, node)
    except StoreError as error:
        host.reopen_nodes()
        raise RunError(str(error)) from error
    for path in state.log_directory.iterdir():
        if not path.stat().st_size:
            path.unlink()
