"""A model of the bundles that HDTN's pipeline holds when a pass ends.

The trials route them again at once. HDTN does so only when their LTP sessions are cancelled.
"""

from functools import partial
from itertools import pairwise

import numpy as np

from lighttime.plan.constants import NEVER
from lighttime.plan.model import Flow, IntArray
from lighttime.tuner.export.hdtn import compute_pipeline_size
from lighttime.tuner.export.link_timing import clip_hdtn_passes
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.export.queue_model import BundleGroup, HopContact, QueueModel, Timing


class HdtnPipelineModel(QueueModel):
    def __init__(self, model: ExportModel, timing: Timing) -> None:
        self._lifetime = max(flow.lifetime for flow in model.plan.flows)
        super().__init__(plan := model.plan, model.bundles, timing)
        self._model = model
        self._spans = {
            (node.index, span.peer_index): span for node in model.nodes for span in node.spans
        }
        usable = clip_hdtn_passes(plan, model.settings, plan.contacts)
        for node, peers in self._hops.items():
            for peer, hop in peers.items():
                for contact in hop.contacts:
                    contact.opening_time = NEVER
                for link in plan.find_links(node, peer):
                    for row in range(*usable.offsets[link : link + 2]):
                        start, end = usable.start.item(row), usable.end.item(row)
                        first, last = hop.find_index(start), hop.find_index(end - 1)
                        for contact in hop.contacts[first : last + 1]:
                            contact.opening_time = min(contact.opening_time, start)
                for successor, contact in pairwise(reversed(hop.contacts)):
                    if contact.end == successor.start:
                        contact.completion_time = successor.completion_time

    def _get_exported_lifetimes(self, flow: Flow, sequence_numbers: IntArray) -> IntArray:
        return np.full_like(sequence_numbers, self._lifetime)

    def _forward_or_hold(self, node: int, batch: BundleGroup) -> None:
        """Queue `batch` for the earliest route. Without one, it stays undelivered."""
        if self._now <= batch.expiry and (
            route := self._find_route(-1, node, batch.destination, self._now)
        ):
            batch.booked_contact = route.contacts[0]
            self._queue_batch(node, route.contacts[0].peer, batch)

    def _end_contact(self, node: int, contact: HopContact) -> None:
        hop, span = self._hops[node][contact.peer], self._spans[node, contact.peer]
        index = hop.find_index(contact.end)
        successor = hop.contacts[index] if index < len(hop.contacts) else None
        max_size = compute_pipeline_size(self._model, span.export_sessions, span.window_size)
        size = count = 0.0
        for batch in self._take_overdue(node, contact):
            is_in_pipeline = (
                contact.opening_time < contact.end == contact.completion_time
                and (node, batch.destination) not in self._static_routes
                and count < span.export_sessions
                and size < max_size
            )
            if not is_in_pipeline:
                self._forward_or_hold(node, batch)
                continue
            size, count = size + batch.size * batch.count, count + batch.count
            batch.deciding_node = node
            time = self._now + size * contact.byte_time + (span.max_retries + 1) * span.timeout
            if successor and successor.opening_time < min(time, successor.end):
                batch.booked_contact = successor  # a retry succeeds in that contact
                self._queue_batch(node, contact.peer, batch)
            else:
                self._schedule_event(time, partial(self._forward_or_hold, node, batch))
