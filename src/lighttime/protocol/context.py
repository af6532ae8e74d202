"""What all parts of one node's protocol core share."""

from librt.vecs import vec
from mypy_extensions import i64

from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import NEVER
from lighttime.plan.model import Plan
from lighttime.plan.priority_changes import PriorityTable
from lighttime.plan.settings import Settings
from lighttime.protocol.bp.payload_port import PayloadPort
from lighttime.protocol.ltp.events import Event
from lighttime.protocol.timers import Scheduler


class Context(Scheduler):
    """The clock, configuration and output ports of one incarnation of a node."""

    def __init__(
        self,
        now: int,
        plan: Plan,
        settings: Settings,
        node: int,
        incarnation: int,
        ledger: LedgerWriter,
        payloads: PayloadPort,
    ) -> None:
        super().__init__(now)
        self.plan = plan
        self.plan_end: int = plan.end
        self.settings = settings
        self.node = node
        self.incarnation = incarnation
        self.ledger = ledger
        self.payloads = payloads
        self.block_growth_divisor = 0  # see BLOCK_GROWTH_TABLE; with 0, blocks do not grow
        self.detects_silence = True  # False in a trial for ION, which sends to a silent neighbor
        # In a paced run, a transfer that is open after this time gets a `TransferRecord`.
        self.transfer_record_time: int = NEVER
        self.priority_changes: PriorityTable | None = None
        self.due_peers = vec[i64]()  # the neighbors whose links need service
        self._first_event: Event | None = None
        self._last_event: Event | None = None
        self._session = incarnation << 32

    def emit_event(self, event: Event) -> None:
        if self._last_event is None:
            self._first_event = event
        else:
            self._last_event.next = event
        self._last_event = event

    def has_events(self) -> bool:
        return self._first_event is not None

    def take_event(self) -> Event | None:
        """Remove and return the oldest event."""
        event = self._first_event
        if event is not None:
            self._first_event = event.next
            if event.next is None:
                self._last_event = None
        return event

    def allocate_session(self) -> int:
        """Return an LTP session number that no incarnation of this node has used."""
        self._session += 1
        return self._session
