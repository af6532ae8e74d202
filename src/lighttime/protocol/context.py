"""What all parts of one node's protocol core share."""

from librt import vecs
from librt.vecs import vec
from mypy_extensions import i64

from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.model import Plan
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
        # For `Agent.finish_event`: unhandled events, and the neighbors whose links need service.
        self.events = vec[Event]()
        self.due_peers = vec[i64]()
        self._session = incarnation << 32

    def emit_event(self, event: Event) -> None:
        self.events = vecs.append(self.events, event)

    def allocate_session(self) -> int:
        """Return an LTP session number that no incarnation of this node has used."""
        self._session += 1
        return self._session
