"""The durable records of a node. A commit is a MessagePack array of them."""

import msgspec


class _Record(msgspec.Struct, array_like=True, gc=False):
    pass


class Hold(_Record, tag=1):
    """Bundles are in custody, with this depth and these green gaps."""

    packed_header: bytes
    first: int
    count: int
    depth: int
    gaps: tuple[int, ...]


class Drop(_Record, tag=2):
    """Bundles left custody."""

    packed_header: bytes
    first: int
    count: int


class Delivered(_Record, tag=3):
    """Submissions were handed to the application."""

    stream: int
    first: int
    count: int


class Value(_Record, tag=4):
    """A named counter or tuple; empty `numbers` delete it."""

    name: str
    numbers: tuple[int, ...]


class Location(_Record, tag=5):
    """Payloads of `length` bytes each lie back to back from `position`, inside an extent."""

    stream: int
    offset: int
    first: int
    count: int
    length: int
    position: int
    extent_position: int
    extent_size: int


class Clock(_Record, tag=6):
    """The plan time of the commit, and the largest lag so far in wall nanoseconds."""

    time: int
    max_lag: int = 0
    paced_time: int = 0  # the plan time up to which a paced node had run all events


Record = Hold | Drop | Delivered | Value | Location | Clock
SnapshotItem = Record | msgspec.Raw  # `Raw` has records that are already encoded
