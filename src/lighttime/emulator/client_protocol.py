"""Messages between a client and a node.

A message is a uint32 size, a MessagePack structure of that size, and then the payloads that the
structure describes. The node answers each request once, in order.
"""

import struct
from pathlib import Path
from typing import Annotated, Final, Literal, TypeVar

import msgspec
from msgspec import Meta
from xxhash import xxh3_64

from lighttime.plan.constants import BULK, EXPEDITED, NEVER
from lighttime.plan.fragments import compute_charge, get_base_bundle_size, limit_to_relays
from lighttime.plan.units import describe_size
from lighttime.scenario.run_config import RunConfig
from lighttime.store.interface import NO_FRAME, FrameId

PROTOCOL_VERSION: Final = 3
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
    "damaged",
    "starting",
    "down",
    "ended",
    "busy",
    "replaced",
    "rolled_back",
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
    """The first request, and its reply.

    The request names the node that the client expects, and the reply the one that it has reached.
    A connection ends the connection with the same `client_id` and a lower `connection_number`.
    `frame` is, in a reply of any type, the last durable frame of the node's store; in the request,
    it is the latest one that the client has seen. Releases up to 0.5.0 ignore the later fields.
    """

    version: int
    run_id: str
    epoch: int
    node: int
    client_id: bytes = b""
    connection_number: int = 0
    frame: FrameId = NO_FRAME
    receiver_scope: Natural = 0  # receivers of one scope can tell whether the others are open
    receiver_id: Natural = 0
    has_mailbox: bool = False  # the receiver has had a reply, so no other may have read since
    closed_receiver_id: Natural = 0  # a receiver of its scope that is no longer open

    def is_served_by(self, reply: "Hello") -> bool:
        """Return whether `reply` is from the expected node, in that epoch or a later one."""
        return (
            reply.version == self.version
            and (reply.run_id, reply.node) == (self.run_id, self.node)
            and reply.epoch >= self.epoch
        )


class Submit(Message):
    offers: list[Offer]
    released_keys: list[tuple[Service, bytes]]  # keys that the client will never send again


class Upload(Message):
    """The next chunk of one submission. `Submitted` has a result only if it fails.

    The failure "interrupted" means that the node lacks the earlier chunks.
    """

    offer: Offer
    offset: Natural


class FinishUpload(Message):
    """Accept the uploaded payload, or return the receipt that the offer's key has for `digest`.

    The node reads the payload back in steps. Repeat the request until `Submitted` has a result.
    """

    offer: Offer
    digest: Annotated[int, Meta(ge=0)]


class Receive(Message):
    """Read unacknowledged mailbox entries with numbers above `after`."""

    kind: MailboxKind
    service: Service
    after: Natural
    max_count: Annotated[int, Meta(ge=0, le=MAX_BATCH_COUNT)]
    wait_seconds: Annotated[float, Meta(ge=0, le=MAX_WAIT_SECONDS)]


class Acknowledge(Message):
    """Remove the mailbox entries up to and including `number`. The reply is `Entries`."""

    kind: MailboxKind
    service: Service
    number: Natural


class Download(Message):
    """Read a chunk of a bundle. The reply is `Entries`, with no bytes if the bundle is corrupt."""

    kind: MailboxKind
    service: Service
    number: Natural
    offset: Natural


class EndCall(Message):
    """A receiver is active from each mailbox request until it sends this. There is no reply."""

    is_closing: bool = False  # it also gives up its mailbox


class Failure(Message):
    reason: FailureReason
    text: str
    receiver_id: int = 0  # with "busy": the disconnected receiver for which the mailbox is reserved


class Accepted(Message):
    stream: int
    sequence: int
    created: int
    is_duplicate: bool


class Submitted(Message):
    results: list[Accepted | Failure]
    frame: FrameId = NO_FRAME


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
    source_service: int = -1  # of the submission; releases up to 0.3.0 stored none


class Entries(Message):
    acknowledged_number: int
    bundles: list[BundleEntry] = []
    reports: list[ReportEntry] = []
    frame: FrameId = NO_FRAME


MailboxRequest = Receive | Download | Acknowledge
Request = Hello | Submit | Upload | FinishUpload | MailboxRequest
Reply = Hello | Submitted | Entries | Failure

REQUEST_DECODER: Final[msgspec.msgpack.Decoder[Request | EndCall]] = msgspec.msgpack.Decoder(
    Request | EndCall
)
REPLY_DECODER: Final[msgspec.msgpack.Decoder[Reply]] = msgspec.msgpack.Decoder(Reply)


def get_client_socket_path(runtime_directory: Path, node_index: int) -> Path:
    return runtime_directory / f"{CLIENT_SERVICE_PREFIX}{node_index}.sock"


def create_digest(offer: Offer) -> xxh3_64:
    """Return the hash that, updated with the payload, is stored with the offer's key."""
    return xxh3_64(msgspec.msgpack.encode(offer))


def create_busy_failure(kind: MailboxKind, endpoint: str, receiver_id: int = 0) -> Failure:
    return Failure("busy", f"another receiver is reading the {kind} of {endpoint}", receiver_id)


def create_replaced_failure(kind: MailboxKind, endpoint: str) -> Failure:
    return Failure(
        "replaced",
        f"another receiver has taken the {kind} of {endpoint} while this one was disconnected, "
        "and may also have got those that this one had not acknowledged",
    )


def describe_oversized_payload(
    run_config: RunConfig, source: int, destination: int, size: int
) -> str:
    """Say why the node `destination` can never get a payload of `size` bytes, or return ""."""
    plan, max_bundle_size = run_config.plan, get_base_bundle_size(run_config.settings)
    node = plan.nodes[destination]
    if compute_charge(size, max_bundle_size) > node.bundle_capacity:
        return (
            f"node {node.name} cannot reassemble a payload of {size} bytes in its storage of "
            f"{describe_size(node.bundle_capacity)}"
        )
    if not limit_to_relays(plan, source, destination, size, max_bundle_size):
        return (
            f"a payload of {size} bytes fits in the storage of its source and destination only as "
            "fragments that are too large for the relays of every path"
        )
    return ""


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
