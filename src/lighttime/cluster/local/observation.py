"""Asks the running nodes of one host for samples and ledgers. No store or state is changed."""

import contextlib
import time
from pathlib import Path
from typing import Final

import msgspec
import zstandard

from lighttime.cluster.errors import RunError
from lighttime.cluster.local.host_state import HostState, StatusTable
from lighttime.emulator.context import STATUS_ROWS_REQUEST, STATUS_SAMPLE_REQUEST
from lighttime.emulator.samples import (
    BufferedRows,
    NodeSample,
    get_buffered_rows_path,
    get_stored_rows_path,
    read_samples,
)
from lighttime.plan.constants import MILLISECOND, SECOND
from lighttime.store.errors import StoreError
from lighttime.store.ledger_archive import read_ledger_chunks

ANSWER_TIMEOUT: Final = 10 * SECOND
_ANSWER_TIMEOUT_PER_NODE: Final = 3 * MILLISECOND  # see `compute_commit_period`
_POLL_INTERVAL_S: Final = 0.05
_READ_ATTEMPT_COUNT: Final = 5  # a read can overlap the node's switch to its other log file


def _send_request(state: HostState, column: int) -> int:
    """Return the request's `time.monotonic_ns()`. Other releases have other status rows."""
    request_time = time.monotonic_ns()
    assignment = state.read_assignment()
    if assignment and state.has_runtime_directory() and state.get_release_path().exists():
        table = StatusTable(state.table_path)
        for node in assignment.get_nodes():
            table.get_row(node)[column] = request_time
    return request_time


def sample_nodes(state: HostState) -> list[NodeSample]:
    """Return the nodes' latest samples, with a relative `next_sample_time`, and request others."""
    samples = []
    with contextlib.suppress(FileNotFoundError):
        now = _send_request(state, STATUS_SAMPLE_REQUEST)
        samples = read_samples(state.runtime_directory)
        for sample in samples:
            sample.next_sample_time -= now
    return samples


def _copy_buffered_rows(state: HostState, node: int, request_time: int, directory: Path) -> bool:
    """Return whether `node` has answered the request."""
    with contextlib.suppress(FileNotFoundError):
        data = get_buffered_rows_path(state.runtime_directory, node).read_bytes()
        if msgspec.msgpack.decode(data, type=BufferedRows).capture_time >= request_time:
            get_buffered_rows_path(directory, node).write_bytes(data)
            return True
    return False


def _copy_stored_rows(store_directory: Path, path: Path) -> None:
    for _ in range(_READ_ATTEMPT_COUNT):
        try:
            with zstandard.open(path, "wb", zstandard.ZstdCompressor(1)) as file:
                for chunk in read_ledger_chunks(store_directory):
                    file.write(chunk)
            return
        except (StoreError, zstandard.ZstdError) as error:
            message = str(error)
    raise RunError(message)


def export_live_ledgers(state: HostState, directory: Path) -> None:
    """Write each node's `BufferedRows` to `directory`, and then the rows that its store has."""
    assignment = state.read_assignment()
    if assignment is None:
        raise RunError(f"{state.directory} has no assignment")
    nodes, names = assignment.get_nodes(), assignment.layout.node_names
    statuses = state.read_statuses(nodes)
    request_time = _send_request(state, STATUS_ROWS_REQUEST)
    deadline = request_time + ANSWER_TIMEOUT + len(nodes) * _ANSWER_TIMEOUT_PER_NODE
    pending = nodes
    while pending := [
        n for n in pending if not _copy_buffered_rows(state, n, request_time, directory)
    ]:
        if time.monotonic_ns() > deadline:
            raise RunError(f"node {names[pending[0]]} does not answer")
        time.sleep(_POLL_INTERVAL_S)
    for node in nodes:
        store_directory = state.get_store_directory(names[node])
        _copy_stored_rows(store_directory, get_stored_rows_path(directory, node))
    for before, after in zip(statuses, state.read_statuses(nodes), strict=True):
        if before.start_count != after.start_count or after.phase < before.phase:
            raise RunError(f"node {names[after.node]} has restarted while its ledger was read")
