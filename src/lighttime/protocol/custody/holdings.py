"""The bundles in a node's custody, as ranges of consecutive sequence numbers."""

from __future__ import annotations

from typing import Final

from mypy_extensions import mypyc_attr

from lighttime.ledger.schema import (
    EXPIRE,
    FORWARD,
    HELD,
    QUEUE,
    RECOVER,
    RELEASE,
    STATE_NEIGHBOR_FULL,
    STATE_NO_ROUTE,
)
from lighttime.plan.constants import ALL_LINK_TYPES, BUNDLE_STORAGE_OVERHEAD, NEVER
from lighttime.plan.flow_table import get_flow_table
from lighttime.protocol.bp.fragment_series import get_offset, get_sequence, is_series
from lighttime.protocol.bp.header import (
    Header,
    count_within,
    get_creation_time,
    measure_bundles,
    measure_payloads,
)
from lighttime.protocol.context import Context
from lighttime.protocol.custody.classes import LOCAL_CLASS, SOURCE_CLASS, get_traffic_class
from lighttime.protocol.list_splice import MIN_LONG_LENGTH, splice_items
from lighttime.protocol.ltp.events import Event
from lighttime.protocol.routing.interface import Decision
from lighttime.protocol.timers import Timer

NO_GAPS: Final[tuple[int, ...]] = ()


class RangeOwner:
    """Where a range waits. `state` is a STATE_* value; `peer` is the next hop or -1."""

    def __init__(self, state: int, peer: int) -> None:
        self.state = state
        self.peer = peer

    def track_range(self, bundle_range: BundleRange) -> None:
        """Remember a range that joined this owner or was split from one of its ranges."""

    def untrack_range(self, bundle_range: BundleRange) -> None:
        """Forget a range that leaves."""

    def resize_range(self, bundle_range: BundleRange, size: int) -> None:
        """Note that a split or a join has changed a range's encoded bytes by `size`."""

    def add_size(self, size: int) -> None:
        """Account for `size` encoded bytes that joined or, if negative, left."""


@mypyc_attr(free_list_len=1)
class RangeList(RangeOwner):
    """An owner whose ranges are taken all at once."""

    def __init__(self, state: int, peer: int, is_unrouted: bool = False) -> None:
        super().__init__(state, peer)
        self.is_unrouted = is_unrouted  # their route search is scheduled, and has not run yet
        self._ranges: list[BundleRange | None] = []  # in order of arrival; None has left
        self._count = 0
        self.size = 0

    def track_range(self, bundle_range: BundleRange) -> None:
        if len(self._ranges) > 4 * self._count:
            self._compact_ranges()
        bundle_range.owner_index = len(self._ranges)
        self._ranges.append(bundle_range)
        self._count += 1

    def untrack_range(self, bundle_range: BundleRange) -> None:
        self._ranges[bundle_range.owner_index] = None
        self._count -= 1

    def add_size(self, size: int) -> None:
        self.size += size

    def list_ranges(self) -> list[BundleRange]:
        return [bundle_range for bundle_range in self._ranges if bundle_range is not None]

    def get_first_range(self) -> BundleRange:
        """Return the oldest range of a non-empty list."""
        if self._ranges[0] is None:
            self._compact_ranges()
        first = self._ranges[0]
        assert first is not None
        return first

    def _compact_ranges(self) -> None:
        ranges = self.list_ranges()
        for index, bundle_range in enumerate(ranges):
            bundle_range.owner_index = index
        self._ranges = list(ranges)


@mypyc_attr(free_list_len=1)
class BundleRange:
    """Bundles `first:first + count` of a holding, all in the same state.

    Their numbers are sequence numbers, unless the holding is a series of fragments.
    """

    def __init__(
        self, holding: Holding, first: int, count: int, depth: int, previous_hop: int
    ) -> None:
        self.holding = holding
        self.first = first
        self.count = count
        self.depth = depth
        self.previous_hop = previous_hop
        self.expiry = holding.get_expiry(first)
        # While `balanced` plans for the deadline: how long that precedes the expiry. Otherwise 0.
        self.lead_time = 0
        self.gaps: tuple[int, ...] = NO_GAPS
        self.encoded_size = holding.encoded_size  # per bundle; with a table, an upper bound
        self.attempt = 0
        self.is_speculative = False  # it waits to be resent, without evidence of loss
        self.is_recovered = False
        self.has_fallback = True  # when it enters a block: a later route is known to be timely
        self.owner: RangeOwner | None = None
        self.owner_index = 0  # position in the owner's list
        self.queue_key = 0
        self.queue_order = 0
        self.decision: Decision | None = None  # the route, until the range is sent
        self.revisited = -1  # the node on its path through which its class's route leads
        self.split_order = 0  # while it is split from a series: the `queue_order` that it inherits
        self.rank = 0  # position in a first-in, first-out queue
        self.full_peer = -1  # the next hop that had no storage for it when it lost its last route

    @property
    def may_be_forwarded(self) -> bool:
        """Whether a copy may have left this node."""
        return self.attempt > 0 or self.is_recovered

    def get_sequence(self) -> int:
        """Return the sequence number of the first bundle's submission."""
        return self.holding.get_sequence(self.first)

    def count_submissions(self) -> int:
        return 1 if self.holding.is_series else self.count

    def measure_first_submission(self) -> int:
        """Return the encoded bytes that it has of its first submission, or an upper bound."""
        return self.get_size() if self.holding.is_series else self.encoded_size

    def get_offset(self) -> int:
        """Return the offset of the first bundle in its submission."""
        return get_offset(self.holding.header, self.first)

    def get_final_state(self) -> tuple[int, int]:
        """Return the peer and the STATE_* value for an EXPIRE or HELD record."""
        owner = self.owner
        if owner is not None and owner.state != STATE_NO_ROUTE:
            return owner.peer, owner.state
        return self.full_peer, STATE_NEIGHBOR_FULL if self.full_peer >= 0 else STATE_NO_ROUTE

    def move_to(self, owner: RangeOwner | None) -> None:
        size = self.get_size()
        if self.owner is not None:
            self.owner.untrack_range(self)
            self.owner.add_size(-size)
        self.owner = owner
        if owner is not None:
            owner.add_size(size)
            owner.track_range(self)

    def split(self, count: int) -> BundleRange:
        """Keep the first `count` bundles and return the others as a range with the same owner."""
        tail = BundleRange(
            self.holding, self.first + count, self.count - count, self.depth, self.previous_hop
        )
        tail.lead_time = self.lead_time
        tail.gaps = self.gaps
        tail.encoded_size = self.encoded_size
        tail.attempt = self.attempt
        tail.is_speculative = self.is_speculative
        tail.is_recovered = self.is_recovered
        tail.owner = self.owner
        tail.decision = self.decision
        tail.rank = self.rank
        tail.full_peer = self.full_peer
        self.count = count
        self.holding.insert_range(tail)
        if self.owner is not None:
            self.owner.resize_range(self, -tail.get_size())
            tail.split_order = self.queue_order if self.holding.is_series else 0
            self.owner.track_range(tail)
            tail.split_order = 0
        return tail

    def find_joinable(self) -> BundleRange | None:
        """Return the range of fragments that this one continues in the same state and owner."""
        holding = self.holding
        if not (holding.is_series or (holding.is_fragment and holding.interval)):
            return None
        if holding.green_length:
            return None
        previous = holding.get_range(max(0, holding.find_index(self.first) - 1))
        if (
            previous.first + previous.count == self.first
            and previous.owner is self.owner
            and previous.depth == self.depth
            and previous.previous_hop == self.previous_hop
            and previous.is_recovered == self.is_recovered
            and previous.full_peer == self.full_peer
            and not (previous.attempt or self.attempt or previous.lead_time or self.lead_time)
        ):
            return previous
        return None

    def join(self, tail: BundleRange) -> None:
        """Take the bundles of `tail`, whose `find_joinable` is this range."""
        owner = self.owner
        assert owner is not None
        owner.untrack_range(tail)
        tail.owner = None
        self.holding.remove_range(tail)
        self.count += tail.count
        owner.resize_range(self, tail.get_size())

    def get_size(self) -> int:
        """Return the encoded bytes of all its bundles."""
        return measure_bundles(self.holding.table, self.encoded_size, self.first, self.count)

    def get_charge(self) -> int:
        return self.holding.measure_charge(self.first, self.count)

    def count_within(self, size: int) -> int:
        """Return how many of its leading bundles have at most `size` encoded bytes in all."""
        count = count_within(self.holding.table, self.encoded_size, self.first, size)
        return min(self.count, count)

    def get_first_expiry(self) -> int:
        """Return the earliest expiry, which is less than `expiry` only for a placeholder."""
        return self.expiry - self.holding.expiry_spread

    def get_due_time(self) -> int:
        """Return when the first bundle should arrive: its deadline or else its expiry."""
        return self.expiry - self.lead_time

    def get_last_expiry(self) -> int:
        if self.count == 1:
            return self.expiry
        return self.holding.get_expiry(self.first + self.count - 1)

    def get_expiry(self) -> int:
        """Return the last instant of the first bundle's lifetime."""
        return self.expiry


class HoldingDue(Event):
    """The timer of `holding` has fired."""

    def __init__(self, holding: Holding) -> None:
        super().__init__(-1)
        self.holding = holding


class Holding(Timer):
    """All stored bundles that share `header`. Its timer fires after the first expiry.

    With a `table`, `length`, `charge` and `encoded_size` are upper bounds, which suit decisions
    about routes and credit. Accounting must use `measure_charge` and `BundleRange.get_size`.
    """

    def __init__(
        self, context: Context, header: Header, packed_header: bytes, encoded_size: int
    ) -> None:
        super().__init__()
        self._context = context
        self.header = header
        self.table = header.table
        self.packed_header = packed_header
        self.encoded_size = encoded_size
        self.stream: int = header.stream
        self.source: int = header.source
        self.destination: int = header.destination
        self.priority: int = header.priority
        self.is_series = is_series(header)
        self.offset: int = header.offset  # of a series: no offset, but a key
        self.length: int = header.length
        self.total_length: int = header.total_length
        self.is_fragment = self.length < self.total_length
        self.green_length: int = header.green_length
        self.interval: int = header.interval
        self.lifetime: int = header.lifetime
        origin: int = header.origin
        self.first_expiry = min(NEVER, origin + self.lifetime)
        self.expiry_spread = 0  # a `BacklogSlice` has bundles that expire this much earlier
        self.charge = self.length + BUNDLE_STORAGE_OVERHEAD
        self.traffic_class = get_traffic_class(
            self.destination, self.priority, self.lifetime, context.plan_end
        )
        self.storage_class = self.traffic_class
        if self.destination == context.node:
            self.storage_class = LOCAL_CLASS
        elif self.source == context.node:
            self.storage_class = SOURCE_CLASS
        self.link_mask = ALL_LINK_TYPES
        self._ranges: list[BundleRange] = []  # sorted and disjoint, from `_start` on
        self._start = 0  # see `splice_items`
        self._found_index = 0  # the result of the latest search of `_find_slot`
        self.is_registered = False  # in `Custodian.holdings`

    @property
    def ranges(self) -> list[BundleRange]:
        """All ranges, in order. Unlike `has_ranges` and `get_range`, this can take linear time."""
        if self._start:
            del self._ranges[: self._start]
            self._start = 0
        return self._ranges

    def has_ranges(self) -> bool:
        return len(self._ranges) > 0

    def get_range(self, index: int) -> BundleRange:
        return self._ranges[self._start + index]

    def fire(self) -> None:
        self._context.emit_event(HoldingDue(self))

    def expand_ranges(self) -> bool:
        """If the ranges are placeholders, replace them with their bundles and return True."""
        return False

    def check_arrival(self, arrival: int) -> None:
        """React to a route with the projected `arrival` for one of the ranges."""

    def find_index(self, first: int) -> int:
        """Return the index of the first range that does not start before `first`."""
        return self._find_slot(first) - self._start

    def _find_slot(self, first: int) -> int:
        ranges = self._ranges
        low, high = self._start, len(ranges)
        if not high or first <= ranges[low].first:
            return low
        if ranges[high - 1].first < first:
            return high
        # Blocks and signals each take consecutive ranges, which are in no cache.
        hint = max(low, min(self._found_index, high - 1))
        if ranges[hint].first >= first:
            high = hint
            low = hint if ranges[hint - 1].first < first else low
        else:
            low = hint + 1
            high = low if ranges[low].first >= first else high
        while low < high:
            middle = (low + high) >> 1
            if ranges[middle].first < first:
                low = middle + 1
            else:
                high = middle
        self._found_index = low
        return low

    def insert_range(self, bundle_range: BundleRange) -> None:
        ranges, slot = self._ranges, self._find_slot(bundle_range.first)
        if slot == len(ranges):
            ranges.append(bundle_range)
        elif self._start:
            self._start = splice_items(
                ranges, self._start, slot, slot, [bundle_range], bundle_range
            )
        else:
            ranges.insert(slot, bundle_range)

    def remove_range(self, bundle_range: BundleRange) -> None:
        ranges, slot = self._ranges, self._find_slot(bundle_range.first)
        if self._start or len(ranges) > MIN_LONG_LENGTH:
            self._start = splice_items(ranges, self._start, slot, slot + 1, [], bundle_range)
        else:
            ranges.pop(slot)

    def has_bundles(self, first: int, end: int) -> bool:
        """Return whether any of the bundles `first:end` is stored."""
        ranges, slot = self._ranges, self._find_slot(end) - 1
        return slot >= self._start and ranges[slot].first + ranges[slot].count > first

    def select_ranges(self, first: int, end: int) -> list[BundleRange]:
        """Return the stored ranges within `first:end`, splitting those that cross its bounds."""
        selected: list[BundleRange] = []
        index = max(0, self.find_index(first) - 1)
        while self._start + index < len(self._ranges):
            bundle_range = self.get_range(index)
            if bundle_range.first >= end:
                break
            if bundle_range.first >= first:
                if bundle_range.first + bundle_range.count > end:
                    bundle_range.split(end - bundle_range.first)
                selected.append(bundle_range)
            elif bundle_range.first + bundle_range.count > first:
                bundle_range.split(first - bundle_range.first)
            index += 1
        return selected

    def get_sequence(self, number: int) -> int:
        """Return the sequence number of the submission that bundle `number` belongs to."""
        return get_sequence(self.header, number) if self.is_series else number

    def find_current_priority(self, number: int) -> int:
        """Return the priority of a submission, which all its copies get once they are routed."""
        changes = self._context.priority_changes
        if changes is None:
            return self.priority
        return changes.find_priority(self.stream, self.get_sequence(number), self.priority)[0]

    def get_first_part(self, number: int) -> tuple[int, int]:
        """Return the stream and sequence that stand for all parts of a submission in a backlog."""
        sequence = self.get_sequence(number)
        groups = get_flow_table(self._context.plan).parts.get(self.stream)
        return groups[sequence][0] if groups and sequence in groups else (self.stream, sequence)

    def get_expiry(self, sequence: int) -> int:
        return self.first_expiry + (get_creation_time(self.header, sequence) - self.header.origin)

    def measure_charge(self, first: int, count: int) -> int:
        return measure_payloads(self.header, first, count) + count * BUNDLE_STORAGE_OVERHEAD

    def find_first_alive(self, now: int) -> int:
        """Return the lowest sequence number whose lifetime includes `now`."""
        if now <= self.first_expiry:
            return 0
        if self.table is not None:
            return self.table.find_first_created(now - self.lifetime)
        if not self.interval:
            return NEVER
        return (now - self.first_expiry + self.interval - 1) // self.interval

    def record_transfer(
        self, kind: int, first: int, count: int, peer: int, depth: int, custody_id: int
    ) -> None:
        """Record the outcome of a transfer: `kind` is STORE, MERGE, DUPLICATE or DECLINE."""
        self.record(kind, first, count, peer, depth, custody_id)

    def record_queueing(self, first: int, count: int, peer: int, arrival: int, reason: int) -> None:
        self.record(QUEUE, first, count, peer, self.priority, self.link_mask, arrival, reason)

    def record_forwarding(
        self,
        first: int,
        count: int,
        peer: int,
        depth: int,
        custody_id: int,
        session: int,
        attempt: int,
    ) -> None:
        self.record(FORWARD, first, count, peer, depth, custody_id, session, attempt)

    def record_release(
        self, first: int, count: int, peer: int, depth: int, custody_id: int, reason: int
    ) -> None:
        self.record(RELEASE, first, count, peer, depth, custody_id, reason)

    def record_expiry(
        self,
        first: int,
        count: int,
        peer: int,
        state: int,
        report_stream: int,
        report_sequence: int,
        is_unforwarded: bool = False,
    ) -> None:
        self.record(
            EXPIRE, first, count, peer, state, report_stream, report_sequence, int(is_unforwarded)
        )

    def record_recovery(self, first: int, count: int, depth: int) -> None:
        self.record(RECOVER, first, count, -1, depth)

    def record_held(self, first: int, count: int, peer: int, state: int) -> None:
        self.record(HELD, first, count, peer, state)

    def record(
        self,
        kind: int,
        first: int,
        count: int,
        peer: int,
        f6: int,
        f7: int = 0,
        f8: int = 0,
        f9: int = 0,
    ) -> None:
        """Append ledger records about bundles; `f6` to `f9` are the fields after `peer`."""
        ledger, now, stream = self._context.ledger, self._context.now, self.stream
        if self.table is None and not self.is_series:
            ledger.append(
                now, kind, stream, first, count, self.offset, self.length, peer, f6, f7, f8, f9
            )
            return
        if kind != EXPIRE and not ledger.keeps_kind(kind):  # `append` counts misses
            return
        # A record has one offset and length. `f7` of a transfer is its custody identifier.
        is_transfer = peer >= 0 and kind not in (QUEUE, EXPIRE, HELD)
        if self.is_series:
            sequence, length = self.get_sequence(first), self.length
            for number in range(first, first + count):
                offset = number * length
                ledger.append(now, kind, stream, sequence, 1, offset, length, peer, f6, f7, f8, f9)
                f7 += int(is_transfer)
            return
        for sequence in range(first, first + count):
            length = measure_payloads(self.header, sequence, 1)
            ledger.append(now, kind, stream, sequence, 1, 0, length, peer, f6, f7, f8, f9)
            f7 += int(is_transfer)


def get_recovery_rank(origin: int) -> int:
    """Return a negative rank, so that recovered bundles precede new ones, oldest first."""
    return origin - NEVER
