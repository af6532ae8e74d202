"""One node's `balanced` forwarder, which plans for bundles that it never transmits."""

from collections import Counter

from lighttime.ledger import schema
from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import BULK, NEVER, SECOND
from lighttime.protocol.agent import Agent
from lighttime.protocol.bp.header import Header, make_stream
from lighttime.protocol.context import Context
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.forwarding.planned_queue import PlannedQueue
from lighttime.protocol.routing.outages import Outage
from tests.support.agent_pair import NoPayloads


class ClassPlanner:
    def __init__(self, run_config, node, destination, now=0):
        plan, settings = run_config.plan, run_config.settings
        self._context = Context(now, plan, settings, node, 0, LedgerWriter(), NoPayloads())
        self._agent = Agent(self._context, Journal({}), {}, None, run_config.routing_tables, None)
        self._destination = destination

    def get_state(self, peer):
        return self._agent.forwarder.get_hop(peer).state

    def set_silence(self, peer, seconds):
        """Presume that `peer` does not answer until plan time `seconds`."""
        forwarder = self._agent.forwarder
        self.get_state(peer).unavailable_until = seconds * SECOND
        forwarder.handle_silence(forwarder.get_hop(peer))

    def receive_outage(self, sender, receiver, seconds):
        """Receive the report that a hop is presumed down until plan time `seconds`."""
        outage = Outage(sender, receiver, self._context.now, seconds * SECOND)
        self._agent.forwarder.handle_outage(outage)

    def add_bundles(
        self, count=1, size=10_000, priority=BULK, expiry=NEVER - 1, previous_hop=-1, depth=0
    ):
        """Store and route `count` bundles, and return the range of the first one."""
        node, now, admission = self._context.node, self._context.now, self._agent.admission
        stream = make_stream(schema.CLIENT_STREAM, node, self._destination)
        endpoints = (node, 1, self._destination, 1, node, 1)
        header = Header(stream, *endpoints, priority, now, 0, expiry - now, size, 0, size)
        first, *_ = [admission.allocate_sequence(stream) for _ in range(count)]
        (bundles,) = admission.accept_submissions([header], first, count)
        bundles.previous_hop, bundles.depth = previous_hop, depth
        self.dispatch_bundles(bundles)
        return bundles

    def dispatch_bundles(self, bundles):
        """Route `bundles` as a range that has just arrived."""
        self._agent.dispatch_ranges([bundles], schema.QUEUED_NEW)

    def advance_clock(self, time):
        self._context.now = time
        while self._context.get_next_deadline() <= time:
            self._context.fire_next()
        self._agent.forwarder.drain_work()


def list_allocations(bundles):
    """Return the allocations of the queue that has `bundles`, most preferred first."""
    queue = bundles.owner
    return [item.allocation for item in queue.planned] if isinstance(queue, PlannedQueue) else []


def get_next_hop(bundles):
    return bundles.owner.peer


def count_allocated(bundles):
    """Return how many bundles of the size of `bundles` each next hop may take from their queue."""
    counts = Counter()
    for allocation in list_allocations(bundles):
        if not allocation.is_excess:
            counts[allocation.route.next_hop] += allocation.size // bundles.encoded_size
    return counts
