"""The host daemon's protocol: typed MessagePack requests, replies and file transfers.

The daemon sends empty messages while it works on a request, so that a client can tell a long
operation from a silent host.
"""

from collections.abc import Callable, Iterable
from pathlib import Path, PurePosixPath
from typing import Annotated, Final

import msgspec
import zstandard

from lighttime.cluster.placement.layout import Assignment, Layout, Origin, RunId
from lighttime.transport.blocking import BlockingConnection
from lighttime.transport.framing import ProtocolError

PROTOCOL_VERSION: Final = 5
HEARTBEAT_INTERVAL_S: Final = 0.5
TRIAL_RESULT_NAME: Final = "result"
_CHUNK_SIZE: Final = 1 << 20
_COMPRESSION_LEVEL: Final = 1


class Request(msgspec.Struct, frozen=True, tag=True):
    pass


class DescribeMachine(Request, frozen=True):
    """The reply is a `resources.Machine`."""

    protocol_version: int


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


class RunRequest(Request, frozen=True):
    run_id: RunId


class GetStatus(RunRequest, frozen=True):
    """The reply is a `host.HostStatus`."""

    inspect_processes: bool


class CollectStacks(RunRequest, frozen=True):
    """The reply is the text of `stack_dumps.collect_stacks`."""


class UploadInput(RunRequest, frozen=True):
    """The files of RUN/input follow."""


class DownloadInput(RunRequest, frozen=True):
    """The files of RUN/input follow the reply."""


class InstallAssignment(RunRequest, frozen=True):
    assignment: Assignment


class SetElapsedTime(RunRequest, frozen=True):
    elapsed_time: Annotated[int, msgspec.Meta(ge=-(1 << 62), le=1 << 62)]


class StartNodes(RunRequest, frozen=True):
    pass


class StopNodes(RunRequest, frozen=True):
    has_finished: bool


class KillNodes(RunRequest, frozen=True):
    epoch: int


class CollectResults(RunRequest, frozen=True):
    """Ledger, log and capture files follow the reply."""


class RemoveRun(RunRequest, frozen=True):
    """Delete the files of a run whose results have been collected."""


AnyRequest = (
    DescribeMachine
    | RunTrial
    | ListRuns
    | GetStatus
    | CollectStacks
    | UploadInput
    | DownloadInput
    | InstallAssignment
    | SetElapsedTime
    | StartNodes
    | StopNodes
    | KillNodes
    | CollectResults
    | RemoveRun
)


class Reply(msgspec.Struct, frozen=True):
    value: msgspec.Raw
    error: str = ""


def send_files(connection: BlockingConnection, directory: Path, paths: Iterable[Path]) -> None:
    """Send the regular files among `paths`, with names relative to `directory`."""
    files = [path for path in paths if path.is_file()]
    connection.send(msgspec.msgpack.encode([str(path.relative_to(directory)) for path in files]))
    for path in files:
        with path.open("rb") as file:
            while chunk := file.read(_CHUNK_SIZE):
                connection.send(zstandard.compress(chunk, _COMPRESSION_LEVEL))
        connection.send(b"")


def _decompress_chunk(chunk: bytes) -> bytes:
    try:
        if (size := zstandard.frame_content_size(chunk)) > _CHUNK_SIZE:
            raise ProtocolError(f"a file chunk has {size} bytes, expected at most {_CHUNK_SIZE}")
        return zstandard.decompress(chunk)
    except zstandard.ZstdError as error:
        raise ProtocolError(f"malformed file chunk: {error}") from error


def receive_files(
    connection: BlockingConnection,
    directory: Path,
    subdirectories: tuple[str, ...] = (),
    rename: Callable[[Path], Path] = Path,
) -> None:
    """Receive `send_files`. The files must lie in `subdirectories`, or else in no subdirectory."""
    for name in msgspec.msgpack.decode(connection.receive(), type=list[str]):
        parts = PurePosixPath(name).parts
        is_permitted = len(parts) > 1 and parts[0] in subdirectories
        if not (is_permitted if subdirectories else len(parts) == 1) or {"..", "/"} & set(parts):
            raise ProtocolError(f"unexpected file name {name!r}")
        path = rename(directory / name)
        path.parent.mkdir(parents=True, exist_ok=True)
        with path.open("wb") as file:
            while chunk := connection.receive():
                file.write(_decompress_chunk(chunk))
