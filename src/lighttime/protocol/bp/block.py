"""The content of an LTP block, described by ranges of bundles."""

import msgspec


class Entry(msgspec.Struct, array_like=True, gc=False):
    """`count` consecutive bundles of `encoded_size` bytes each."""

    packed_header: bytes
    first: int
    count: int
    depth: int  # custody depth of this transfer
    encoded_size: int
    gaps: tuple[int, ...]  # green payload ranges lost on earlier hops


class SignalBundle(msgspec.Struct, frozen=True, array_like=True, gc=False):
    """A bundle without custody that carries a custody signal and the source's storage state."""

    source: int
    destination: int
    created: int
    sequence: int
    hop_count: int
    accepted: list[int]  # ranges of custody identifiers
    refused: list[int]
    scope_start: int  # `accepted` has all that the source has accepted from this identifier on
    query_start: int  # unless 0, the source asks for a signal with this `scope_start`
    status: bytes  # CBOR: the storage status extension block


class Block(msgspec.Struct, array_like=True, gc=False):
    """Either bundles under custody, numbered from `custody_id`, or one signal."""

    length: int
    red_length: int
    custody_id: int
    entries: list[Entry]
    signal: SignalBundle | None = None
    # Bulk: this session number less that of the oldest unconfirmed expedited block, or 0.
    expedited_distance: int = 0
