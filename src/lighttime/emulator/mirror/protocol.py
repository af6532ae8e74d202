"""The messages between a node and its mirror or witness. See docs/internals/storage.md."""

from collections.abc import Iterable
from typing import Annotated, Final

import msgspec

from lighttime.store.history import History
from lighttime.store.interface import FrameId
from lighttime.store.layout import FileRange
from lighttime.store.log_format import Frame, Offset, Piece
from lighttime.store.quorum import ReplicaState
from lighttime.transport.blocking import BlockingConnection
from lighttime.transport.framing import MAX_MESSAGE_SIZE, ProtocolError

MIRROR_SERVICE: Final = "mirror"
# A mirror connection is cheap to reopen, so it is dropped instead of waiting out TCP's backoff.
UNACKNOWLEDGED_TIMEOUT_SECONDS: Final = 10.0
CHUNK_SIZE: Final = MAX_MESSAGE_SIZE // 4


class _Message(msgspec.Struct, array_like=True, tag=True):
    pass


class Open(_Message):
    """Takes over the mirror of `node`. The reply is `Opened`, `TermRejected` or `Refused`.

    A node repeats it on the same connection after its recovery, with its sequence numbers.
    """

    run_id: str
    node: Offset
    host: str  # the name of the host that the node expects at this address
    epoch: Offset
    term: Offset
    nonce: Offset
    sequence: Offset = 0  # of the store's last frame
    confirmed_sequence: Offset = 0  # of the store
    synced_sequence: Offset = 0  # the node knows that this mirror has synced that frame
    is_optional: bool = False  # another mirror can commit, so this one fails if its disk is full


class TermRejected(_Message):
    """Another incarnation has requested `term`. A recovering node then requests a higher one."""

    term: int


class Opened(_Message):
    replica: ReplicaState
    damaged_pieces: list[Piece]  # the node sends a `FileRange` for each one that it has intact


class Refused(_Message):
    """The mirror cannot serve this node, and reconnecting will not help."""

    reason: str
    is_fenced: bool


class Failed(_Message):
    """An error has ended the session. The node reconnects, because the cause may be repaired."""

    reason: str
    is_disk_full: bool = False


class Append(_Message):
    """The next frames; a `FileRange` for each new piece precedes them. The reply is `Synced`."""

    frames: Annotated[list[Frame], msgspec.Meta(min_length=1)]
    is_synced: bool = True  # by the store; otherwise the reply follows `StoreSynced`


class StoreSynced(_Message):
    """The store has synced all frames of the mirror. The reply is `Synced`."""


class Synced(_Message):
    sequence: int


class DiskStatus(_Message):
    """Sent by the mirror, unrequested, when its disk becomes full or has space again."""

    full_disk: str  # its description, or ""


class Verifying(_Message):
    """Sent for each part that the mirror verifies before it replies to `Open` or `EndCopy`."""


class Fetch(_Message):
    """Requests a copy of the mirror's replica."""

    has_payloads: bool = True


class FetchPieces(_Message):
    """Replaces `Open`. The reply is a copy of only those `pieces` that the mirror has intact.

    An empty `FileRange` in it is the offset of a page that the mirror could not read.
    """

    node: Offset
    pieces: list[Piece]


class BeginCopy(_Message):
    """The `FileRange` messages up to `EndCopy` replace the receiver's replica."""


class EndCopy(_Message):
    """Ends a copy. A mirror replies with `Synced`."""


class OpenWitness(_Message):
    """Replaces `Open` at a node's witness. The reply is `Witnessed` or `Refused`."""

    node: Offset
    host: str  # as in `Open`
    epoch: Offset
    first_epoch: Offset  # each has a record of its own


class Witnessed(_Message):
    frame: FrameId  # the witness has synced it
    sequence: int = 0  # of the last frame of the `RecordHistory` that this answers


class RecordHistory(_Message):
    """The node has synced `history`. One `Witnessed` may answer several of these."""

    history: History


class _Chunk(_Message):
    """A part of an encoded message above `CHUNK_SIZE`, such as the snapshot of a large backlog."""

    data: bytes
    is_last: bool


_CopyMessage = Fetch | FetchPieces | BeginCopy | FileRange | EndCopy
_OpenMessage = Open | Opened | TermRejected | Refused
_FrameMessage = Append | StoreSynced | Synced | DiskStatus | Verifying
_WitnessMessage = OpenWitness | Witnessed | RecordHistory
Message = _OpenMessage | Failed | _FrameMessage | _CopyMessage | _WitnessMessage

_decode: Final = msgspec.msgpack.Decoder(Message | _Chunk).decode


def send_message(connection: BlockingConnection, message: Message) -> None:
    data = msgspec.msgpack.encode(message)
    if len(data) <= CHUNK_SIZE:
        connection.send(data)
        return
    for start in range(0, len(data), CHUNK_SIZE):
        end = start + CHUNK_SIZE
        connection.send(msgspec.msgpack.encode(_Chunk(data[start:end], end >= len(data))))


def receive_message(connection: BlockingConnection) -> Message:
    message = _decode_message(connection.receive_view())
    if isinstance(message, _Chunk):
        data = bytearray(message.data)
        while not message.is_last:
            message = _decode_message(connection.receive_view())
            if not isinstance(message, _Chunk):
                raise create_order_error(message)
            data += message.data
        message = _decode_message(memoryview(data))
    if isinstance(message, _Chunk):
        raise ProtocolError("malformed mirror message: nested chunks")
    return message


def _decode_message(data: memoryview) -> Message | _Chunk:
    try:
        message: Message | _Chunk = _decode(data)
    except (msgspec.DecodeError, UnicodeDecodeError) as error:
        raise ProtocolError(f"malformed mirror message: {error}") from None
    return message


def send_copy(connection: BlockingConnection, ranges: Iterable[FileRange]) -> None:
    send_message(connection, BeginCopy())
    for file_range in ranges:
        send_message(connection, file_range)
    send_message(connection, EndCopy())


def create_order_error(message: Message) -> ProtocolError:
    return ProtocolError(f"unexpected mirror message {type(message).__name__}")
