"""What the LTP spans of a node report. They call nothing in the bundle layer."""

from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr

from lighttime.protocol.bp.block import Block, SignalBundle


class Event:
    """Something that concerns the neighbor `peer`."""

    def __init__(self, peer: int) -> None:
        self.peer = peer
        self.next: Event | None = None  # in the queue of `Context`


class ExportEvent(Event):
    """`owner` is the value with which the export session was created."""

    def __init__(self, peer: int, owner: object) -> None:
        super().__init__(peer)
        self.owner = owner


class ExportRadiated(ExportEvent):
    """Every byte of the block has left once, and the timer policy has a `custody_deadline`."""

    def __init__(self, peer: int, owner: object, custody_deadline: int) -> None:
        super().__init__(peer, owner)
        self.custody_deadline = custody_deadline


class ExportResumable(ExportEvent):
    """The block has left on a long-delay link, and only a report can cause a further segment."""

    def __init__(self, peer: int, owner: object, departure: int) -> None:
        super().__init__(peer, owner)
        self.departure = departure


@mypyc_attr(free_list_len=1)
class RepairQueued(ExportEvent):
    """A report has listed missing data, which is now queued."""


class CopyQueued(ExportEvent):
    """A copy of the block precedes other blocks, although no loss has been reported."""


@mypyc_attr(free_list_len=1)
class ExportCompleted(ExportEvent):
    """The session closed normally; if the block reached the peer, it did so by `arrival`."""

    def __init__(self, peer: int, owner: object, arrival: int) -> None:
        super().__init__(peer, owner)
        self.arrival = arrival


class ExportCancelled(ExportEvent):
    """Either side cancelled the session."""

    def __init__(self, peer: int, owner: object, reason: int) -> None:
        super().__init__(peer, owner)
        self.reason = reason


@mypyc_attr(acyclic=True, free_list_len=1)
class Reservation:
    """The storage for the block of an import session. The client reduces `size` as it stores."""

    def __init__(self, session: int, size: int) -> None:
        self.session = session
        self.size = size
        self.due_time = 0  # on a long link: later bundles have awaited a repair


class ImportEvent(Event):
    def __init__(self, peer: int, reservation: Reservation) -> None:
        super().__init__(peer)
        self.reservation = reservation


@mypyc_attr(free_list_len=1)
class ImportOpened(ImportEvent):
    """The session needs its reservation. If the size is 0, there is no such event."""


class ImportRefused(Event):
    """The session was cancelled, because the node had no storage for `charge` bytes."""

    def __init__(self, peer: int, session: int, priority: int, charge: int) -> None:
        super().__init__(peer)
        self.session = session
        self.priority = priority
        self.charge = charge


@mypyc_attr(free_list_len=1)
class BundlesReceived(ImportEvent):
    """The bundles in the index ranges `indexes` are intact in the byte ranges `received`."""

    def __init__(
        self,
        peer: int,
        reservation: Reservation,
        block: Block,
        received: vec[i64],
        indexes: vec[i64],
    ) -> None:
        super().__init__(peer, reservation)
        self.block = block
        self.received = received
        self.indexes = indexes


@mypyc_attr(free_list_len=1)
class ImportEnded(ImportEvent):
    """A session that was opened with a reservation delivers no further bundles."""


@mypyc_attr(free_list_len=1)
class SignalReceived(Event):
    def __init__(self, peer: int, signal: SignalBundle) -> None:
        super().__init__(peer)
        self.signal = signal


class SilenceDetected(Event):
    """A timer expired while the peer has not answered for several timeouts."""


class SilenceEnded(Event):
    """A silent peer has answered, or no request is overdue any more."""
