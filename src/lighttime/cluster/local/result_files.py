"""Selects the exported files that a host sends to a launcher. It imports nothing heavy."""

from collections.abc import Iterable
from pathlib import Path

from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.placement.layout import Layout
from lighttime.emulator.capture.pcap_file import MAX_CAPTURE_SOURCE_SIZE
from lighttime.plan.file_system import shorten_name
from lighttime.store.layout import encode_file_name


def list_held_files(state: HostState, nodes: Iterable[int]) -> list[Path]:
    """Return the files of those `nodes` that have an index; each index follows its payloads.

    The payload files exist only as `PayloadRanges`.
    """
    paths = (state.directory / "held" / f"{node:05}.index" for node in nodes)
    return [p for path in paths if path.exists() for p in (path.with_suffix(".payload"), path)]


def list_node_files(
    state: HostState, layout: Layout, nodes: Iterable[int], *, has_captures: bool = True
) -> list[Path]:
    """Return the logs and captures of `nodes`, whose names are the same on all hosts."""
    names = [layout.node_names[node] for node in nodes]
    sources = {shorten_name(name, MAX_CAPTURE_SOURCE_SIZE) for name in names}
    captures = state.capture_directory.glob("*.pcap") if has_captures else ()
    logs = filter(Path.exists, map(state.get_log_path, names))
    return [*logs, *(path for path in captures if path.name.partition(",")[0] in sources)]


def get_earlier_path(path: Path, host_name: str) -> Path:
    """Return where a run directory keeps a node's log or capture from an earlier host."""
    return path.parent / shorten_name(encode_file_name(host_name)) / path.name


def list_result_files(state: HostState) -> list[Path]:
    """Return the results of the host's nodes, and the logs of its services."""
    assignment = state.read_assignment()
    assert assignment is not None
    nodes = assignment.get_nodes()
    paths = [state.ledger_directory / f"{node:05}.parquet" for node in nodes]
    paths += state.ledger_directory.glob("evidence/*")
    paths += state.log_directory.glob("*.txt")
    paths += list_node_files(state, assignment.layout, nodes)
    return [*paths, *list_held_files(state, nodes)]


def list_earlier_files(state: HostState, current_nodes: list[int] | None) -> list[Path]:
    """Return the logs and captures that `list_result_files` omits, or all for `current_nodes` None.

    An unpaced run has written its captures again after a move.
    """
    assignment = state.read_assignment()
    if assignment is None:
        return []
    layout = assignment.layout
    nodes = set(range(len(layout.node_names))).difference(current_nodes or ())
    paths = list_node_files(state, layout, nodes, has_captures=layout.speed is not None)
    paths += state.capture_directory.glob("*/*.pcap")  # moved by a collection up to 0.5.0
    paths += state.log_directory.glob("*.txt") if current_nodes is None else ()
    return [path for path in paths if path.stat().st_size]
