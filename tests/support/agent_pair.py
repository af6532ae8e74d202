"""Two agents that pass segments to each other, with no driver, channel or store."""

from collections import deque

import numpy as np

from lighttime.ledger import schema
from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import NEVER, NORMAL, SECOND
from lighttime.plan.cursor import ContactCursor
from lighttime.protocol.agent import Agent
from lighttime.protocol.bp.header import Header, make_stream
from lighttime.protocol.context import Context
from lighttime.protocol.custody.journal import Journal
from lighttime.protocol.ltp.layout import DataTransmission
from lighttime.protocol.ltp.messages import Batch
from lighttime.protocol.ltp.radio import Radio
from lighttime.protocol.range_vectors import NO_RANGES, create_range
from tests.support.scenarios import make_bidirectional_contacts, make_run_config

SERVICE = 1


class NoPayloads:
    def __getattr__(self, name):
        return lambda *_: True


class _LosslessRadio(Radio):
    def __init__(self, plan, link, outbox):
        super().__init__(link, ContactCursor(plan.contacts, link))
        self._outbox = outbox

    def start_burst(self, burst):
        pass

    def finish_burst(self, burst):
        sent = burst.transmission
        self.busy_until = burst.get_start_time(burst.end)
        is_data = isinstance(sent, DataTransmission)
        segments = create_range(burst.first, burst.end)
        ranges = sent.find_data_ranges(segments) if is_data else NO_RANGES
        tail = sent.tail if burst.end == sent.count else None
        charge = sent.data_format.charge if is_data else 0
        batch = Batch(sent.session, sent.priority, charge, ranges, tail)
        self._outbox.append((self.busy_until + SECOND, self.link, batch))


class AgentPair:
    """Agents 0 and 1 on a link of 1 Mbit/s and 1 s, with the budgets in `capacities`."""

    def __init__(self, capacities):
        storage = dict(zip("ab", capacities, strict=True))
        self._config = make_run_config(
            make_bidirectional_contacts("a", "b", 0, 100_000), storage=storage
        )
        self._inboxes = [deque(), deque()]
        self.agents = [self._create_agent(node) for node in (0, 1)]

    def submit_bundle(self, node, size, priority=NORMAL):
        """Offer a client bundle for the other node, and return whether `node` accepts it."""
        agent = self.agents[node]
        stream = make_stream(schema.CLIENT_STREAM, node, 1 - node)
        endpoints = (node, SERVICE, 1 - node, SERVICE, node, SERVICE)
        header = Header(stream, *endpoints, priority, agent.context.now, 0, NEVER, size, 0, size)
        fragments = agent.admission.fragment_submission(header)
        if not agent.admission.count_admissible(fragments):
            return False
        sequence = agent.admission.allocate_sequence(stream)
        agent.dispatch_ranges(
            agent.admission.accept_submissions(fragments, sequence, 1), schema.QUEUED_NEW
        )
        agent.finish_event()
        return True

    def read_bundles(self, node, max_count=NEVER):
        """Hand over and acknowledge the bundles that have arrived at `node`; return their count."""
        delivery = self.agents[node].delivery
        count = 0
        while count < max_count and delivery.move_to_mailbox(SERVICE):
            count += 1
        delivery.acknowledge_bundles(SERVICE, NEVER)
        self.agents[node].finish_event()
        return count

    def run_for(self, seconds):
        end = self.agents[0].context.now + seconds * SECOND
        while True:
            time, node = min((self._get_next_time(node), node) for node in (0, 1))
            for agent in self.agents:
                agent.context.now = min(time, end)
            if time > end:
                return
            agent, inbox = self.agents[node], self._inboxes[node]
            if inbox and inbox[0][0] == time:
                _, link, batch = inbox.popleft()
                agent.receive_batch(1 - node, link, time, batch)
            else:
                agent.context.fire_next()
            agent.finish_event()

    def take_records(self, node, *kinds):
        """Empty the ledger of `node`, and return its records of `kinds` as dictionaries."""
        ledger = self.agents[node].context.ledger
        rows = np.frombuffer(ledger.take_rows(ledger.row_count), "<i8").reshape(
            -1, schema.ROW_WIDTH
        )
        return [
            dict(zip(schema.FIELDS[row[1]], row[2:], strict=False))
            for row in rows.tolist()
            if row[1] in kinds
        ]

    def _get_next_time(self, node):
        inbox = self._inboxes[node]
        return min(self.agents[node].context.get_next_deadline(), inbox[0][0] if inbox else NEVER)

    def _create_agent(self, node):
        config = self._config
        context = Context(0, config.plan, config.settings, node, 0, LedgerWriter(), NoPayloads())

        def create_radios(links):
            return [_LosslessRadio(config.plan, link, self._inboxes[1 - node]) for link in links]

        return Agent(context, Journal({}), {}, create_radios, config.routing_tables, lambda: None)
