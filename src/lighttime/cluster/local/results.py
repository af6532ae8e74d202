"""Exports the ledgers of one host's closed stores, and a remote host's client bundles."""

from lighttime.analysis.audit.run_directory import StoreExporter
from lighttime.cluster.local.host_state import HostState


def create_exporter(state: HostState) -> StoreExporter:
    assignment = state.read_assignment()
    assert assignment is not None
    stores = {
        node: state.get_store_directory(assignment.layout.node_names[node])
        for node in assignment.get_nodes()
    }
    return StoreExporter(stores, state.directory)


def export_results(state: HostState, exporter: StoreExporter) -> None:
    """Write the ledgers as Parquet, audit them locally, and delete the empty logs.

    If a store is missing, corrupt or not the closed one, raise `StoreError`.
    """
    assignment = state.read_assignment()
    assert assignment is not None
    exporter.export_stores()
    if assignment.layout.hosts and assignment.layout.speed is not None:
        from lighttime.client.held_bundles import export_held_bundles  # imports Numba

        for node, directory in exporter.store_directories.items():
            export_held_bundles(directory, state.directory, node)
    for path in state.log_directory.iterdir():
        if not path.stat().st_size:
            path.unlink()
