"""The components that a node has once, and that all its neighbors share."""

from collections.abc import Callable

from lighttime.protocol.custody.advertiser import Advertiser
from lighttime.protocol.custody.backlog import Backlog
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.division import StorageDivision
from lighttime.protocol.custody.eviction import Evictor
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.signaling import SignalRelay
from lighttime.protocol.delivery import Delivery
from lighttime.protocol.forwarding.forwarder import Forwarder


class NodeServices:
    def __init__(
        self,
        custodian: Custodian,
        journal: Journal,
        delivery: Delivery,
        forwarder: Forwarder,
        division: StorageDivision,
        commit_now: Callable[[], None],
    ) -> None:
        self.context = custodian.context
        self.custodian = custodian
        self.journal = journal
        self.delivery = delivery
        self.forwarder = forwarder
        self.division = division
        self.commit_now = commit_now
        self.signal_relay = SignalRelay(self.context, forwarder.router, custodian.encoder)
        self.evictor = Evictor(custodian, division, delivery, forwarder)
        self.advertisers: dict[int, Advertiser] = {}  # of the neighbors that keep within credit
        self.backlog: Backlog | None = None  # after a restart, until all its slices are expanded
