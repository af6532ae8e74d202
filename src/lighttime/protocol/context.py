"""What all parts of one node's protocol core share."""

from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.bp.payload_port import PayloadPort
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
        self._session = incarnation << 32

    def allocate_session(self) -> int:
        """Return an LTP session number that no incarnation of this node has used."""
        self._session += 1
        return self._session
