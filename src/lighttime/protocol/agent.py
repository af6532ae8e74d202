"""The bundle agent: the entry point of one node's protocol core."""

from collections.abc import Callable
from functools import partial

from librt import vecs

from lighttime.ledger.schema import (
    QUEUED_RECOVERED,
    STATE_NO_ROUTE,
)
from lighttime.plan.fragments import FRAGMENT_LIMITS_TABLE
from lighttime.plan.model import IntArray
from lighttime.plan.priority_changes import PriorityChange, PriorityTable
from lighttime.plan.settings import Settings
from lighttime.protocol.admission import Admission
from lighttime.protocol.context import Context
from lighttime.protocol.custody.backlog import Backlog, BacklogSlice
from lighttime.protocol.custody.backlog_table import BacklogTable
from lighttime.protocol.custody.custodian import Custodian
from lighttime.protocol.custody.division import StorageDivision
from lighttime.protocol.custody.holdings import (
    BundleRange,
    Holding,
    HoldingDue,
    RangeList,
    get_recovery_rank,
)
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.custody.records import Location
from lighttime.protocol.custody.transfer_records import delete_transfer, read_transfers
from lighttime.protocol.custody.unreadable import UnreadableBundles
from lighttime.protocol.delivery import Delivery
from lighttime.protocol.expiry import Expiry
from lighttime.protocol.forwarding.bundle_forwarder import BundleForwarder
from lighttime.protocol.forwarding.class_forwarder import ClassForwarder
from lighttime.protocol.forwarding.forwarder import Forwarder, sort_for_routing
from lighttime.protocol.ltp.events import (
    SignalReceived,
)
from lighttime.protocol.ltp.messages import Batch, is_passive
from lighttime.protocol.ltp.parameters import BLOCK_GROWTH_TABLE
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.neighbor import Neighbor
from lighttime.protocol.routing.balanced import BalancedRouter
from lighttime.protocol.routing.factory import create_router
from lighttime.protocol.routing.interface import NeighborState, Router, RouterContext
from lighttime.protocol.services import NodeServices
from lighttime.protocol.timers import CallbackTimer


class Agent:
    """One incarnation of a node.

    For each event the driver sets `context.now`, makes one call (`receive_batch`,
    `context.fire_next` or a submission) and then calls `finish_event`. `commit_now` is the
    driver's function that makes a commit point on which later custody signals depend.
    `create_radios` takes the links to a neighbor, when the node first uses that neighbor.
    """

    def __init__(
        self,
        context: Context,
        journal: Journal,
        delivered: dict[int, list[int]],
        create_radios: Callable[[list[int]], list[Radio]],
        routing_tables: dict[str, IntArray],
        commit_now: Callable[[], None],
    ) -> None:
        plan = context.plan
        self.context = context
        self.journal = journal
        self.commit_now = commit_now
        self._checked_size = 0  # storage use at the end of the previous event
        self.custodian: Custodian = Custodian(context, journal)
        self._load_size_limits(routing_tables)
        self.delivery: Delivery = Delivery(context, self.custodian, journal, delivered)
        self.admission = Admission(self.custodian, journal)
        self._create_radios = create_radios
        self._outbound_links, self._inbound_links = plan.group_links_by_neighbor(context.node)
        self._states = {peer: NeighborState() for peer in self._inbound_links}
        self.forwarder: Forwarder = self._create_forwarder(routing_tables)
        self.expiry: Expiry = Expiry(self.custodian, self.admission, self.delivery, self.forwarder)
        self._unreadable = UnreadableBundles(self.custodian, self.forwarder)
        division = StorageDivision(context, self.custodian.budget, routing_tables)
        self._services = NodeServices(
            self.custodian, journal, self.delivery, self.forwarder, division, commit_now
        )
        self.neighbors: dict[int, Neighbor] = {}  # those that the node has used
        self._last_neighbor: Neighbor | None = None

    def recover_bundles(
        self,
        table: BacklogTable,
        restore_location: Callable[[Location], None],
        resumes_transfers: bool = False,
    ) -> None:
        """A scripted crash ends all transfers, so `resumes_transfers` is for other restarts."""
        ranges = [self.custodian.recover_range(hold) for hold in table.other_holds]
        if self._resume_transfers(resumes_transfers):
            holdings = dict.fromkeys([found.holding for found in ranges])
            ranges = [found for item in holdings for found in item.ranges if found.owner is None]
        placeholders: list[BundleRange] = []
        if len(table.rows):
            by_deadline = self.forwarder.router.orders_by_deadline
            self._services.backlog = Backlog(self.custodian, table, by_deadline, restore_location)
            placeholders = self._services.backlog.recover_ranges()
        due_ranges: list[BundleRange] = []
        for bundle_range in sort_for_routing(ranges):
            origin = bundle_range.holding.header.origin
            if bundle_range.holding.destination == self.context.node:
                bundle_range.rank = get_recovery_rank(origin)
            if origin > self.context.now and not bundle_range.holding.interval:
                # A lagging node accepted this client bundle before its clock reached `origin`.
                bundle_range.move_to(self.schedule_dispatch(origin, QUEUED_RECOVERED))
            else:
                due_ranges.append(bundle_range)
        self.dispatch_ranges(due_ranges, QUEUED_RECOVERED)
        for bundle_range in placeholders:
            if bundle_range.holding.destination == self.context.node:
                self.delivery.queue_submission(bundle_range)
            else:
                self.forwarder.submit_range(bundle_range, QUEUED_RECOVERED)

    def _resume_transfers(self, is_enabled: bool) -> bool:
        """Continue or delete each `TransferRecord`. Return whether ranges may have been split."""
        records = read_transfers(self.journal.values)
        for record in records:
            if not (is_enabled and self._get_neighbor(record.peer).resume_transfer(record)):
                delete_transfer(self.journal, record.session)
        return is_enabled and len(records) > 0

    def schedule_dispatch(self, time: int, reason: int) -> RangeList:
        """Return an empty list whose ranges are dispatched at plan time `time`."""
        deferred_ranges = RangeList(STATE_NO_ROUTE, -1, is_unrouted=True)
        self.context.set_timer(
            CallbackTimer(partial(self._dispatch_deferred, deferred_ranges, reason)), time
        )
        return deferred_ranges

    def receive_batch(self, peer: int, link: int, arrival: int, batch: Batch) -> int:
        """Process segments from `link` and return how many of their data bytes were redundant."""
        neighbor = self._last_neighbor
        if neighbor is None or neighbor.peer != peer:
            neighbor = self.neighbors.get(peer)
        if neighbor is None:
            if is_passive(batch):
                return 0  # after a restart; a new neighbor would start timers
            neighbor = self._get_neighbor(peer)
        self._last_neighbor = neighbor
        redundant_size = neighbor.receive_batch(link, arrival, batch)
        self._handle_events()
        return redundant_size

    def dispatch_ranges(self, ranges: list[BundleRange], reason: int) -> None:
        """Deliver or route stored ranges; `reason` is a QUEUED_* value."""
        for bundle_range in ranges:
            self.forwarder.dispatch_range(bundle_range, reason)
        self.forwarder.drain_work()

    def apply_plan_update(self, routing_tables: dict[str, IntArray]) -> None:
        """Route on `context.plan`, whose contacts have changed."""
        services = self._services
        self._load_size_limits(routing_tables)
        routing, router = self._create_router(routing_tables)
        services.signal_relay.router = router
        services.division.apply_plan_update(routing_tables)
        self.forwarder.apply_plan_update(routing, router)
        for neighbor in list(self.neighbors.values()):
            neighbor.apply_plan_update()

    def load_settings(self, routing_tables: dict[str, IntArray], previous: Settings) -> None:
        """Follow `context.settings`, which replace `previous`. `apply_plan_update` must follow."""
        old, new = previous.routing, self.context.settings.routing
        if (old.algorithm, old.orders_by_expiry) != (new.algorithm, new.orders_by_expiry):
            forwarder, services = self._create_forwarder(routing_tables), self._services
            forwarder.replace_forwarder(self.forwarder)
            self.forwarder = forwarder
            self.expiry.forwarder = forwarder
            self._unreadable.forwarder = forwarder
            services.forwarder = forwarder
            services.evictor.forwarder = forwarder
        for neighbor in self.neighbors.values():
            neighbor.load_settings()

    def load_priority_changes(self, changes: list[PriorityChange]) -> None:
        """Route the submissions of `changes` at their new priorities, once they wait."""
        if changes:
            self.context.priority_changes = PriorityTable(changes)
            self.forwarder.submit_reprioritized()

    def list_slices(self) -> list[BacklogSlice]:
        """Return the slices of recovered bundles that are not yet expanded."""
        backlog = self._services.backlog
        return [] if backlog is None else [found for found in backlog.slices if found.ranges]

    def write_snapshot(self) -> None:
        """Journal all stored and delivered bundles again."""
        self.custodian.write_snapshot()
        if self._services.backlog is not None:
            self._services.backlog.write_snapshot(self.journal.writer)
        self.delivery.write_snapshot()

    def record_held(self) -> None:
        self.custodian.record_held(list(self.list_slices()))

    def finish_event(self, is_passive: bool = False) -> None:
        """Start the transmissions that the current event has made possible.

        If it `is_passive`, the next event advertises the storage that clients have freed.
        """
        context = self.context
        forwarder = self.forwarder
        while True:
            self._handle_events()
            forwarder.drain_work()
            while forwarder.changed_hops:
                hop = forwarder.changed_hops.pop()
                hop.is_changed, hop.moving_mask = False, 0
                self._get_neighbor(hop.peer).handle_queue_change()
            while forwarder.outages.due_peers:
                self._get_neighbor(forwarder.outages.due_peers.pop()).signals.request_signal(0)
            if context.has_events():
                continue
            if not len(context.due_peers):
                break
            context.due_peers, peer = vecs.pop(context.due_peers)
            self._get_neighbor(peer).serve_links()
        used = self.custodian.budget.used
        if is_passive:
            used = max(used, self._checked_size)
        if used < self._checked_size and self._services.advertisers:
            for advertiser in self._services.advertisers.values():
                advertiser.check_credit()
            self._services.advertisers.clear()
        self._checked_size = used
        backlog = self._services.backlog
        if backlog is not None and not backlog.remaining_count:
            self._services.backlog = None

    def stop_transmitters(self) -> None:
        for neighbor in list(self.neighbors.values()):
            for transmitter in neighbor.span.transmitters:
                transmitter.preempt()

    def _handle_events(self) -> None:
        """Handle the pending events in order, and those that their handlers emit."""
        context = self.context
        while (event := context.take_event()) is not None:
            if isinstance(event, HoldingDue):
                self._handle_due_holding(event.holding)
            elif not isinstance(event, SignalReceived):
                self._get_neighbor(event.peer).handle_event(event)
            elif event.signal.destination == context.node:
                self._get_neighbor(event.signal.source).receive_signal(event.signal)
            else:
                self._services.signal_relay.relay_signal(event.signal)

    def _handle_due_holding(self, holding: Holding) -> None:
        if isinstance(holding, BacklogSlice):
            for bundle_range in holding.take_late_ranges():
                self.forwarder.submit_range(bundle_range, QUEUED_RECOVERED)
        else:
            self.expiry.expire_bundles(holding)

    def _get_neighbor(self, peer: int) -> Neighbor:
        """Return the state for `peer`, which is created on first use."""
        neighbor = self._last_neighbor
        if neighbor is None or neighbor.peer != peer:
            neighbor = self.neighbors.get(peer)
            if neighbor is None:
                radios = self._create_radios(self._outbound_links.pop(peer))
                neighbor = Neighbor(self._services, peer, radios, self._inbound_links.pop(peer))
                self.neighbors[peer] = neighbor
            self._last_neighbor = neighbor
        return neighbor

    def _load_size_limits(self, routing_tables: dict[str, IntArray]) -> None:
        self.custodian.fragment_limits = routing_tables.get(FRAGMENT_LIMITS_TABLE)
        growth = routing_tables.get(BLOCK_GROWTH_TABLE)
        self.context.block_growth_divisor = 0 if growth is None else growth.item()

    def _create_router(self, routing_tables: dict[str, IntArray]) -> tuple[RouterContext, Router]:
        context = self.context
        routing = RouterContext(
            context.plan, context.settings, routing_tables, context.node, self._states
        )
        return routing, create_router(routing)

    def _create_forwarder(self, routing_tables: dict[str, IntArray]) -> Forwarder:
        routing, router = self._create_router(routing_tables)
        if isinstance(router, BalancedRouter):
            return ClassForwarder(self.custodian, self.delivery, routing, router)
        return BundleForwarder(self.custodian, self.delivery, routing, router)

    def _dispatch_deferred(self, deferred_ranges: RangeList, reason: int) -> None:
        self.dispatch_ranges(deferred_ranges.list_ranges(), reason)
