"""The CCSDS compressed custody signal and the storage status block that travels with it."""

from typing import Final, NamedTuple

import cbor2

STATUS_SCARCE: Final = 2  # bytes in flight to the source count against its free storage
STATUS_STALLED: Final = 8  # a `Stall` ends the status

# (rank, creation time, stream, sequence number): the lowest is the most senior.
Seniority = tuple[int, ...]


class Stall(NamedTuple):
    """What a node whose bundles all wait for storage reports to a neighbor."""

    distance: int  # hops to a node that can free storage
    seniority: Seniority  # of the source's most senior submission
    size: int  # the charge of that submission's bundles that are held for the neighbor
    bundle_charge: int  # of the largest of these bundles
    is_waiting: bool  # the source holds bundles for the neighbor
    is_yielding: bool  # the source admits the neighbor's most senior submission
    eviction_depth: int  # 1 + its hops from a yielding node if the source must evict, else 0
    eviction_charge: int  # the free storage that the neighbor needs for that eviction
    awaited: dict[int, list[int]]  # see `SeniorityOrder`


def encode_status(
    flags: int, used: int, congested_classes: list[int], stall: Stall | None
) -> bytes:
    if stall is None:
        return cbor2.dumps([flags, used, *congested_classes])
    return cbor2.dumps([flags | STATUS_STALLED, used, *congested_classes, list(stall)])


def decode_status(status: bytes) -> tuple[int, int, list[int], Stall | None]:
    values = cbor2.loads(status)
    stall = None
    if values[0] & STATUS_STALLED:
        distance, seniority, *others = values.pop()
        stall = Stall(distance, tuple(seniority), *others)
    return values[0], values[1], values[2:], stall
