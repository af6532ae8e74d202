"""Messages between a client and a node.

A message is a uint32 size, a MessagePack structure of that size, and then the payloads that the
structure describes. The node answers each request once, in order.
"""

import struct
from pathlib import Path
from typing import Annotated, Final, Literal, TypeVar

import msgspec
from msgspec import Meta

from lighttime.plan.constants import BULK, EXPEDITED, NEVER

PROTOCOL_VERSION: Final = 2
CLIENT_SERVICE_PREFIX: Final = "client-"
MAX_PAYLOAD_SIZE: Final = 100_000_000_000
# A larger payload travels in parts of this size, with `Upload` and `Download`.
CHUNK_SIZE: Final = 4_000_000
MAX_KEY_SIZE: Final = 512
MAX_METADATA_SIZE: Final = 4096
MAX_SERVICE: Final = (1 << 32) - 1
# A batch ends once it reaches either limit.
MAX_BATCH_COUNT: Final = 512
MAX_BATCH_SIZE: Final = 2_000_000
MAX_WAIT_SECONDS: Final = 1.0

_SIZE: Final = struct.Struct("<I")

Natural = Annotated[int, Meta(ge=0, le=NEVER)]
Service = Annotated[int, Meta(ge=0, le=MAX_SERVICE)]
MailboxKind = Literal["bundles", "reports"]
FailureReason = Literal[
    "invalid",
    "key_conflict",
    "storage_full",
    "disk_full",
    "interrupted",
    "starting",
    "down",
    "ended",
    "busy",
]
MessageT = TypeVar("MessageT")


class Message(msgspec.Struct, array_like=True, tag=True, gc=False):
    pass


class Offer(msgspec.Struct, array_like=True, gc=False):
    """The parameters of one submission. Nodes are indexes into the plan."""

    key: Annotated[bytes, Meta(min_length=1, max_length=MAX_KEY_SIZE)]
    source_service: Service
    destination: Natural
    destination_service: Service
    report_to: Natural
    report_to_service: Service
    priority: Annotated[int, Meta(ge=BULK, le=EXPEDITED)]
    lifetime: Natural  # 0 lasts beyond the plan's end
    size: Annotated[int, Meta(ge=0, le=MAX_PAYLOAD_SIZE)]
    green_size: Natural
    metadata: Annotated[bytes, Meta(max_length=MAX_METADATA_SIZE)]


class Hello(Message):
    """The first request, and its reply."""

    version: int


class Submit(Message):
    offers: list[Offer]
    released_keys: list[tuple[Service, bytes]]  # keys that the client will never send again


class Upload(Message):
    """The next chunk of one submission. `Submitted` has no result until it is decided.

    The failure "interrupted" means that the node lacks the earlier chunks.
    """

    offer: Offer
    offset: Natural


class Receive(Message):
    """Read unacknowledged mailbox entries with numbers above `after`."""

    receiver_id: bytes
    kind: MailboxKind
    service: Service
    after: Natural
    max_count: Annotated[int, Meta(ge=0, le=MAX_BATCH_COUNT)]
    wait_seconds: Annotated[float, Meta(ge=0, le=MAX_WAIT_SECONDS)]


class Acknowledge(Message):
    """Remove the mailbox entries up to and including `number`. The reply is `Entries`."""

    receiver_id: bytes
    kind: MailboxKind
    service: Service
    number: Natural


class Download(Message):
    """Read a chunk of a bundle. The reply is `Entries`, with no bytes if the bundle is corrupt."""

    receiver_id: bytes
    kind: MailboxKind
    service: Service
    number: Natural
    offset: Natural


class Failure(Message):
    reason: FailureReason
    text: str


class Accepted(Message):
    stream: int
    sequence: int
    created: int
    is_duplicate: bool


class Submitted(Message):
    results: list[Accepted | Failure]


class BundleEntry(Message):
    """The payload accompanies it, unless it is corrupt or exceeds `CHUNK_SIZE`."""

    number: int
    stream: int
    sequence: int
    source: int
    source_service: int
    priority: int
    created: int
    lifetime: int
    delivered: int
    size: int
    gaps: list[int]  # missing green ranges, as in `protocol.ranges`
    metadata: bytes
    is_corrupt: bool


class ReportEntry(Message):
    number: int
    stream: int
    sequence: int
    reporter: int
    time: int
    flags: int = 0  # as in `ReportSubject`


class Entries(Message):
    acknowledged_number: int
    bundles: list[BundleEntry] = []
    reports: list[ReportEntry] = []


MailboxRequest = Receive | Download | Acknowledge
Request = Hello | Submit | Upload | MailboxRequest
Reply = Hello | Submitted | Entries | Failure

REQUEST_DECODER: Final[msgspec.msgpack.Decoder[Request]] = msgspec.msgpack.Decoder(Request)
REPLY_DECODER: Final[msgspec.msgpack.Decoder[Reply]] = msgspec.msgpack.Decoder(Reply)


def get_client_socket_path(runtime_directory: Path, node_index: int) -> Path:
    return runtime_directory / f"{CLIENT_SERVICE_PREFIX}{node_index}.sock"


def encode_message(message: Message) -> bytes:
    """Return the part of a message that precedes its payloads."""
    encoded = msgspec.msgpack.encode(message)
    return _SIZE.pack(len(encoded)) + encoded


def decode_message(
    data: memoryview, decoder: msgspec.msgpack.Decoder[MessageT]
) -> tuple[MessageT, memoryview]:
    """Return the structure and the payload bytes of `data`, or raise `msgspec.DecodeError`."""
    end = _SIZE.size + int.from_bytes(data[: _SIZE.size], "little")
    return decoder.decode(data[_SIZE.size : end]), data[end:]
