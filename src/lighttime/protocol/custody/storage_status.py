"""The storage status block of every custody signal (docs/internals/flow-control.md)."""

from typing import Final, NamedTuple

import cbor2
from mypy_extensions import mypyc_attr

from lighttime.protocol.routing.outages import Outage

STATUS_SCARCE: Final = 2  # the source has refused bundles

# Negated priority, creation time, stream and sequence number. The lowest takes precedence.
Precedence = tuple[int, ...]


class Credit(NamedTuple):
    """The bytes that a node with scarce storage would admit."""

    free_size: int  # including reserves and headroom
    # For unlisted classes: in transit, then local; each not expedited, then expedited. The first is
    # also the space that all classes compete for.
    default_sizes: list[int]
    class_sizes: dict[int, int]


@mypyc_attr(acyclic=True)
class CreditRequest:
    """Bundles of one class that lack credit, at a node and upstream of it.

    A hub's signal has dozens of these, and a `NamedTuple` is constructed by the interpreter.
    """

    def __init__(self, traffic_class: int, size: int, charge: int) -> None:
        self.traffic_class = traffic_class
        self.size = size
        self.charge = charge  # that the first of them needs

    def __eq__(self, other: object) -> bool:
        return isinstance(other, CreditRequest) and self.list_fields() == other.list_fields()

    def list_fields(self) -> list[int]:
        return [self.traffic_class, self.size, self.charge]


class EvictionRequest(NamedTuple):
    """Storage that a deadlocked submission needs, itself or `depth` evictions away."""

    precedence: Precedence
    depth: int
    size: int
    charge: int  # of one bundle


class Stall(NamedTuple):
    is_overdue: bool  # the source's bundles wait for the receiver without progress
    distance: int  # hops to a node whose progress would let the receiver's bundles in
    request: EvictionRequest | None  # on the receiver's storage
    grant: EvictionRequest | None  # the receiver's request, if the source admits it


class StorageStatus(NamedTuple):
    flags: int
    credit: Credit | None  # None while storage is not scarce
    requests: list[CreditRequest]
    stall: Stall | None
    outages: list[Outage]  # around which the source diverts bundles to the receiver


EMPTY_STATUS: Final = cbor2.dumps([0])


def encode_status(status: StorageStatus) -> bytes:
    """Return a CBOR array of the fields up to the last one that is not empty."""
    credit = None if status.credit is None else list(status.credit)  # lists encode faster
    requests = [request.list_fields() for request in status.requests]
    fields: list[object] = [status.flags, credit, requests, status.stall, status.outages]
    while len(fields) > 1 and not fields[-1]:
        fields.pop()
    return cbor2.dumps(fields)


def decode_status(encoded: bytes) -> StorageStatus:
    fields = cbor2.loads(encoded)
    flags, credit, requests, stall, outages = fields + [None] * (5 - len(fields))
    if stall is not None:
        evictions = [item and EvictionRequest(tuple(item[0]), *item[1:]) for item in stall[2:]]
        stall = Stall(stall[0], stall[1], evictions[0], evictions[1])
    rows: list[list[int]] = requests or []
    return StorageStatus(
        flags,
        None if credit is None else Credit(*credit),
        [CreditRequest(row[0], row[1], row[2]) for row in rows],
        stall,
        [Outage(*outage) for outage in outages or ()],
    )
