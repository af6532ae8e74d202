"""Exports the ledgers of one host's closed stores, and a remote host's client bundles."""

import contextlib
import shutil
from functools import partial
from pathlib import Path

from lighttime.analysis.audit.run_directory import StoreExporter, describe_ledger_damage
from lighttime.cluster.durable_files import read_record, write_record
from lighttime.cluster.errors import RunError
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.placement.layout import Assignment, Layout
from lighttime.ledger.export import get_ledger_path, write_batches
from lighttime.plan.file_system import replace_file
from lighttime.scenario.run_commands import encode_ledger_commands
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.ledger_archive import read_ledger_chunks


def _require_assignment(state: HostState) -> Assignment:
    assignment = state.read_assignment()
    if assignment is None:
        raise RunError(f"{state.directory} has no assignment")
    return assignment


def create_exporter(state: HostState) -> StoreExporter:
    assignment = _require_assignment(state)
    stores = {
        node: state.get_store_directory(assignment.layout.node_names[node])
        for node in assignment.get_nodes()
    }
    return StoreExporter(stores, state.directory, is_forced=assignment.layout.is_forced)


def _has_held_files(layout: Layout) -> bool:
    return bool(layout.hosts) and layout.speed is not None


def _export_bundles(state: HostState, layout: Layout, nodes: list[int]) -> None:
    """Raise `StoreError` once for each damaged payload, of which a mirror may have a copy."""
    from lighttime.client.held_bundles import export_held_bundles  # imports Numba

    damaged = {
        (node, copy.header.stream, copy.sequence, copy.header.offset)
        for node in nodes
        for copy in export_held_bundles(
            state.get_store_directory(layout.node_names[node]), state.directory, node
        )
    }
    path = state.control_directory / "damaged-payloads.json"
    known = read_record(path, set[tuple[int, int, int, int]]) or set()
    if layout.mirror_hosts and damaged - known:
        write_record(path, damaged | known)
        name = layout.node_names[min(damaged - known)[0]]
        raise CorruptStoreError(f"a client payload in the closed store of node {name} is damaged")


def export_readable_bundles(
    state: HostState, nodes: list[int], *, has_ended: bool, reads_mirrors: bool
) -> None:
    """Export the client bundles of `nodes`, and leave no index for an unreadable store."""
    from lighttime.client.held_bundles import export_held_bundles, get_index_path

    assignment = _require_assignment(state)
    for node in nodes:
        directory = state.get_store_directory(assignment.layout.node_names[node])
        try:
            if reads_mirrors:
                directory = state.mirror_directory / str(node)
            if has_ended and not reads_mirrors:
                _export_bundles(state, assignment.layout, [node])
            else:
                export_held_bundles(directory, state.directory, node, has_ended=has_ended)
        except StoreError:
            get_index_path(state.directory, node).unlink(missing_ok=True)


def export_open_ledgers(state: HostState) -> None:
    """Replace all ledger files with those of the readable stores, which may lack END."""
    assignment = _require_assignment(state)
    layout = assignment.layout
    shutil.rmtree(state.ledger_directory, ignore_errors=True)
    state.ledger_directory.mkdir()
    for node in assignment.get_nodes():
        chunks = read_ledger_chunks(state.get_store_directory(layout.node_names[node]))
        path = get_ledger_path(state.ledger_directory, node)
        commands = encode_ledger_commands(state.directory, node)
        with contextlib.suppress(StoreError), replace_file(path) as temporary_path:
            list(
                write_batches(chunks, temporary_path, is_forced=layout.is_forced, commands=commands)
            )


def describe_result_damage(run_directory: Path, layout: Layout) -> str:
    """Verify the collected ledgers and client bundles. Return the first problem, or ""."""
    nodes = range(len(layout.node_names))
    if damage := describe_ledger_damage(run_directory, nodes):
        return damage
    if not _has_held_files(layout):
        return ""
    from lighttime.client.held_bundles import describe_export_damage

    return next(filter(None, (describe_export_damage(run_directory, node) for node in nodes)), "")


def export_results(state: HostState, exporter: StoreExporter) -> None:
    """Write the ledgers as Parquet, audit them locally, and delete the empty logs.

    If a store is missing, corrupt or not the closed one, raise `StoreError`.
    """
    assignment = _require_assignment(state)
    state.write_end_of_run(exporter.export_stores)
    if _has_held_files(assignment.layout):
        export = partial(_export_bundles, state, assignment.layout, assignment.get_nodes())
        state.write_end_of_run(export)
    for path in state.log_directory.iterdir():
        if not path.stat().st_size:
            path.unlink()
