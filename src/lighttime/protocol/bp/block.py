"""The content of an LTP block, described by ranges of bundles."""

from mypy_extensions import mypyc_attr


@mypyc_attr(acyclic=True, free_list_len=1)
class Entry:
    """`count` consecutive bundles of `encoded_size` bytes each, or at most with a table."""

    def __init__(
        self,
        packed_header: bytes,
        first: int,
        count: int,
        depth: int,
        encoded_size: int,
        gaps: tuple[int, ...],
    ) -> None:
        self.packed_header = packed_header
        self.first = first
        self.count = count
        self.depth = depth  # custody depth of this transfer
        self.encoded_size = encoded_size
        self.gaps = gaps  # green payload ranges lost on earlier hops


@mypyc_attr(acyclic=True, free_list_len=1)
class SignalBundle:
    """A bundle without custody that carries a custody signal and the source's storage state."""

    def __init__(
        self,
        source: int,
        destination: int,
        created: int,
        sequence: int,
        hop_count: int,
        accepted: list[int],
        refused: list[int],
        scope_start: int,
        query_start: int,
        status: bytes,
    ) -> None:
        self.source = source
        self.destination = destination
        self.created = created
        self.sequence = sequence
        self.hop_count = hop_count
        self.accepted = accepted  # ranges of custody identifiers
        self.refused = refused
        # `accepted` has all that the source has accepted from this identifier on.
        self.scope_start = scope_start
        # Unless 0, the source asks for a signal with this `scope_start`.
        self.query_start = query_start
        self.status = status  # CBOR: the storage status extension block

    def copy_for_next_hop(self) -> "SignalBundle":
        return SignalBundle(
            self.source,
            self.destination,
            self.created,
            self.sequence,
            self.hop_count + 1,
            self.accepted,
            self.refused,
            self.scope_start,
            self.query_start,
            self.status,
        )


@mypyc_attr(acyclic=True, free_list_len=1)
class Block:
    """Either bundles under custody, numbered from `custody_id`, or one signal."""

    def __init__(
        self,
        length: int,
        red_length: int,
        custody_id: int,
        entries: list[Entry],
        signal: SignalBundle | None = None,
        expedited_distance: int = 0,
    ) -> None:
        self.length = length
        self.red_length = red_length
        self.custody_id = custody_id
        self.entries = entries
        self.signal = signal
        # Bulk: this session number less that of the oldest unconfirmed expedited block, or 0.
        self.expedited_distance = expedited_distance
