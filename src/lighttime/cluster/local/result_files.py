"""Selects the exported files that a host sends to a launcher. It imports nothing heavy."""

from collections.abc import Iterable
from pathlib import Path

from lighttime.cluster.local.host_state import HostState
from lighttime.emulator.capture.pcap_file import MAX_CAPTURE_SOURCE_SIZE
from lighttime.plan.file_system import shorten_name
from lighttime.store.layout import encode_file_name


def list_held_files(state: HostState, nodes: Iterable[int]) -> list[Path]:
    """Return the files of those `nodes` that have an index; each index follows its payloads.

    The payload files exist only as `PayloadRanges`.
    """
    paths = (state.directory / "held" / f"{node:05}.index" for node in nodes)
    return [p for path in paths if path.exists() for p in (path.with_suffix(".payload"), path)]


def list_result_files(state: HostState) -> list[Path]:
    """Return the results of the host's nodes.

    The host may also have outdated files of nodes that have moved, which must not replace those of
    their current host. The captures of a paced run are not written again after a move, so the
    earlier ones are moved to a subdirectory with the host's name.
    """
    assignment = state.read_assignment()
    assert assignment is not None
    layout, nodes = assignment.layout, assignment.get_nodes()
    names = {layout.node_names[node] for node in nodes}
    paths = [state.ledger_directory / f"{node:05}.parquet" for node in nodes]
    paths += state.ledger_directory.glob("evidence/*")
    paths += filter(Path.exists, map(state.get_log_path, names))
    paths += state.log_directory.glob("*.txt")
    earlier_directory = state.capture_directory / encode_file_name(
        layout.get_host_name(assignment.host)
    )
    sources = {shorten_name(name, MAX_CAPTURE_SOURCE_SIZE) for name in names}
    for path in list(state.capture_directory.glob("*.pcap")):
        if path.name.partition(",")[0] in sources:
            paths.append(path)
        elif layout.speed is not None:
            earlier_directory.mkdir(exist_ok=True)
            path.rename(earlier_directory / path.name)
    return [*paths, *earlier_directory.glob("*.pcap"), *list_held_files(state, nodes)]
