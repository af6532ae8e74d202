"""The host daemon's protocol: typed MessagePack requests, replies and file transfers.

The daemon sends empty messages while it works on a request, so that a client can tell a long
operation from a silent host.
"""

import os
from collections.abc import Callable, Iterable, Iterator
from functools import cache
from pathlib import Path, PurePosixPath
from typing import Annotated, BinaryIO, Final

import msgspec
import zstandard
from xxhash import xxh3_64

from lighttime.cluster.consensus.voter import VoterRequest
from lighttime.cluster.placement.failover import Heartbeat
from lighttime.cluster.placement.layout import Assignment, HostEntry, Layout, Origin, RunId
from lighttime.plan.file_system import replace_file, shorten_name, sync_path
from lighttime.store.file_io import create_directory
from lighttime.store.payload_ranges import read_payload_ranges
from lighttime.transport.blocking import BlockingConnection
from lighttime.transport.framing import ProtocolError

PROTOCOL_VERSION: Final = 13
HEARTBEAT_INTERVAL_S: Final = 0.5
TRIAL_RESULT_NAME: Final = "result"
_CHUNK_SIZE: Final = 1 << 20
_COMPRESSION_LEVEL: Final = 1
_PRIVATE_DIRECTORY_NAMES: Final = ("held", "pcap")  # have clients' payloads


@cache
def get_release() -> str:
    """Return what a daemon and its peer must have in common."""
    from importlib.metadata import version

    return f"lighttime {version('lighttime')} with daemon protocol {PROTOCOL_VERSION}"


def describe_mixed_releases(daemon_release: str, peer_release: str) -> str:
    daemon, peer = (name or "lighttime 0.4.0 or earlier" for name in (daemon_release, peer_release))
    return (
        f"the daemon is {daemon}, and its peer is {peer}; install the same lighttime on all "
        "machines, and restart each daemon after ending it with SIGTERM"
    )


class Request(msgspec.Struct, frozen=True, tag=True, kw_only=True):
    release: str = ""  # the sender's `get_release()`


class DescribeMachine(Request, frozen=True):
    """The reply is a `resources.Machine`."""

    protocol_version: int = PROTOCOL_VERSION  # releases up to 0.4.0 require it to reply


class RunTrial(Request, frozen=True):
    """The input files follow. The file `TRIAL_RESULT_NAME` follows the reply."""

    arguments: bytes


class ListRuns(Request, frozen=True):
    """The reply is a list of `StoredRun`."""


class StoredRun(msgspec.Struct, frozen=True):
    layout: Layout
    origin: Origin
    is_stopping: bool
    is_removed: bool
    host_name: str = ""  # in the assignment


class RunRequest(Request, frozen=True):
    run_id: RunId


class RejoinRun(RunRequest, frozen=True):
    """Continue the run, if the daemon was started without its runs."""


class GetStatus(RunRequest, frozen=True):
    """The reply is a `host.HostStatus`."""

    inspect_processes: bool


class AskVoter(RunRequest, frozen=True):
    """The reply is a `voter.Vote`, or None if the host has no assignment."""

    request: VoterRequest


class ExchangeHeartbeat(RunRequest, frozen=True):
    """The reply is the daemon's `failover.Heartbeat`."""

    name: str  # of the sender, as a voter
    heartbeat: Heartbeat


class CheckRejoin(RunRequest, frozen=True):
    """The reply is whether the daemon can connect to all `hosts`, and its disk has space."""

    hosts: list[HostEntry]


class ListReplicas(RunRequest, frozen=True):
    """The reply is a list of `inventory.ReplicaVersion`."""

    directory: str = ""  # as in `GetCommitExtents`


class GetCommitExtents(RunRequest, frozen=True):
    """The reply is a `commit_extents.CommitExtents`."""

    min_epoch: int
    nodes: list[int] | None = None  # None means all
    directory: str = ""  # one that the daemon has used before; "" means its current one


class RecordRollback(RunRequest, frozen=True):
    """Another host has a confirmed commit that the run has lost."""

    reason: str


class GetInventory(RunRequest, frozen=True):
    """The reply is an `epochs.HostInventory`."""


class CollectStacks(RunRequest, frozen=True):
    """The reply is the text of `stack_dumps.collect_stacks`."""


class SampleNodes(RunRequest, frozen=True):
    """The reply is a list of `samples.NodeSample`."""


class CollectLiveLedgers(RunRequest, frozen=True):
    """The files of `observation.export_live_ledgers` follow the reply."""


class UploadInput(RunRequest, frozen=True):
    """The files of RUN/input follow."""


class CheckInput(RunRequest, frozen=True):
    """The reply is whether the host has an assignment, but cannot load the run's input."""


class DownloadInput(RunRequest, frozen=True):
    """The files of RUN/input follow the reply."""


class InstallAssignment(RunRequest, frozen=True):
    assignment: Assignment


class RecordService(RunRequest, frozen=True):
    epoch: int


class SetElapsedTime(RunRequest, frozen=True):
    epoch: int
    elapsed_time: Annotated[int, msgspec.Meta(ge=-(1 << 62), le=1 << 62)]


class StartNodes(RunRequest, frozen=True):
    reopen: bool = False


class StopNodes(RunRequest, frozen=True):
    has_finished: bool


class KillNodes(RunRequest, frozen=True):
    epoch: int


class SuspendNodes(RunRequest, frozen=True):
    """Like `KillNodes`, but the daemon still takes part in failovers."""

    epoch: int


class CollectResults(RunRequest, frozen=True):
    """Ledger, log and capture files follow the reply."""


class CollectEarlierFiles(RunRequest, frozen=True):
    """The files of `result_files.list_earlier_files` follow the reply."""

    current_nodes: list[int] | None  # None if the host is not in the last epoch


class CollectOpenLedgers(RunRequest, frozen=True):
    """The ledger files of the readable stores follow the reply. The nodes need not have closed."""


class CollectHeldBundles(RunRequest, frozen=True):
    """The files in RUN/held follow the reply, for those of `nodes` whose stores are readable."""

    nodes: list[int]
    has_ended: bool  # False if the run has failed, and its stores may change again
    reads_mirrors: bool
    directory: str = ""  # as in `GetCommitExtents`


class AssignCollector(RunRequest, frozen=True):
    """The reply is whether `collector_id` is the first that has been sent for the run."""

    collector_id: str


class RemoveRun(RunRequest, frozen=True):
    """Delete the files of a run whose results have been collected."""


ExportRequest = CollectResults | CollectOpenLedgers | CollectHeldBundles
# A daemon serves these for a run that it has not rejoined. To all others, it is as if down.
DormantRunRequest = (
    RejoinRun
    | DownloadInput
    | GetCommitExtents
    | ListReplicas
    | CollectHeldBundles
    | CollectEarlierFiles
    | RemoveRun
)
AnyRequest = (
    DescribeMachine
    | RunTrial
    | ListRuns
    | RejoinRun
    | GetStatus
    | AskVoter
    | ExchangeHeartbeat
    | CheckRejoin
    | GetCommitExtents
    | RecordRollback
    | GetInventory
    | ListReplicas
    | CollectStacks
    | SampleNodes
    | CollectLiveLedgers
    | UploadInput
    | CheckInput
    | DownloadInput
    | InstallAssignment
    | RecordService
    | SetElapsedTime
    | StartNodes
    | StopNodes
    | KillNodes
    | SuspendNodes
    | CollectResults
    | CollectEarlierFiles
    | CollectOpenLedgers
    | CollectHeldBundles
    | AssignCollector
    | RemoveRun
)


class Reply(msgspec.Struct, frozen=True):
    value: msgspec.Raw
    error: str = ""
    is_disk_full: bool = False  # `error` is that of a `DiskFullTimeoutError`
    release: str = ""  # the daemon's `get_release()`


class _FileTrailer(msgspec.Struct, frozen=True, array_like=True):
    size: int  # when the file was opened
    checksum: int


def _send_chunks(connection: BlockingConnection, chunks: Iterator[bytes], size: int) -> None:
    digest = xxh3_64()
    for chunk in chunks:
        digest.update(chunk)
        connection.send(zstandard.compress(chunk, _COMPRESSION_LEVEL))
    connection.send(b"")
    connection.send(msgspec.msgpack.encode(_FileTrailer(size, digest.intdigest())))


def _read_chunks(file: BinaryIO, size: int) -> Iterator[bytes]:
    while chunk := file.read(min(size, _CHUNK_SIZE)):
        size -= len(chunk)
        yield chunk


def send_files(connection: BlockingConnection, directory: Path, paths: Iterable[Path]) -> None:
    """Send `paths`, except for directories, with names relative to `directory`.

    The files `held/*.payload` are read from the stores, through their `PayloadRanges`.
    """
    files = [path for path in paths if not path.is_dir()]
    connection.send(msgspec.msgpack.encode([str(path.relative_to(directory)) for path in files]))
    for path in files:
        if path.relative_to(directory).match("held/*.payload"):
            ranges = read_payload_ranges(path)
            _send_chunks(connection, ranges.read_chunks(_CHUNK_SIZE), ranges.measure_size())
            continue
        with path.open("rb") as file:
            size = os.fstat(file.fileno()).st_size
            _send_chunks(connection, _read_chunks(file, size), size)


def _decompress_chunk(chunk: bytes) -> bytes:
    try:
        if (size := zstandard.frame_content_size(chunk)) > _CHUNK_SIZE:
            raise ProtocolError(f"a file chunk has {size} bytes, expected at most {_CHUNK_SIZE}")
        return zstandard.decompress(chunk)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"malformed file chunk: {error}") from error


def _receive_file(connection: BlockingConnection, path: Path, sync: bool) -> None:
    # A repeated transfer overwrites the temporary file that a killed one left.
    partial_path = path.with_name(shorten_name(f".{path.name}.partial"))
    with (
        replace_file(path, sync=sync, temporary_path=partial_path),
        partial_path.open("wb") as file,
    ):
        digest = xxh3_64()
        while message := connection.receive():
            chunk = _decompress_chunk(message)
            digest.update(chunk)
            file.write(chunk)
        received = _FileTrailer(file.tell(), digest.intdigest())
        expected = msgspec.msgpack.decode(connection.receive(), type=_FileTrailer)
        if received != expected:
            raise ProtocolError(
                f"{path}: received {received.size} bytes with checksum {received.checksum:x}, "
                f"expected {expected.size} bytes with checksum {expected.checksum:x}"
            )


def receive_files(
    connection: BlockingConnection,
    directory: Path,
    subdirectories: tuple[str, ...] = (),
    rename: Callable[[Path], Path] = Path,
    *,
    sync: bool = True,
) -> None:
    """Receive `send_files`. Each file is verified, and then replaces its path atomically.

    The files must lie in `subdirectories`, or else in no subdirectory.
    """
    parents = set()
    for name in msgspec.msgpack.decode(connection.receive(), type=list[str]):
        parts = PurePosixPath(name).parts
        is_permitted = len(parts) > 1 and parts[0] in subdirectories
        if not (is_permitted if subdirectories else len(parts) == 1) or {"..", "/"} & set(parts):
            raise ProtocolError(f"unexpected file name {name!r}")
        path = rename(directory / name)
        if path.parent not in parents:
            if len(parts) > 1 and parts[0] in _PRIVATE_DIRECTORY_NAMES:
                create_directory(directory / parts[0], 0o700)
            create_directory(path.parent)
            parents.add(path.parent)
        _receive_file(connection, path, sync)
    if sync:
        for parent in parents:
            sync_path(parent)
