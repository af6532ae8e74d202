"""Up to 0.3.0, the n-th external nodes of all TCPCL listeners of a node shared one mailbox.

The stores cannot be converted one by one: a fragment at a relay does not name its external node.
The destination therefore sorts the bundles, in runs that such a release has started.
"""

from collections.abc import Callable
from functools import partial
from operator import attrgetter
from typing import TYPE_CHECKING

from lighttime.protocol.bp.decoder import BundleError, decode_destination
from lighttime.protocol.bp.header import Header
from lighttime.protocol.bp.metadata import decode_metadata
from lighttime.protocol.delivery import Delivery

if TYPE_CHECKING:
    from lighttime.emulator.application import ApplicationPort


class SharedMailbox:
    """The mailbox `service`. `find_service` returns the own one of an external node's number."""

    def __init__(
        self, port: "ApplicationPort", service: int, find_service: Callable[[int], int | None]
    ) -> None:
        self._port = port
        self._service = service
        self._find_service = find_service
        self._delivery: Delivery | None = None  # a scripted crash replaces it
        self._sorted_order = 0  # the queue's ranges up to this `queue_order` belong there
        self._sorted_number = 0  # and so do the mailbox's entries up to this one

    def sort_bundles(self) -> None:
        """Move the bundles to their peers, in one request. None is handed over for that."""
        if self._port.begin_request() is None:
            self._sort_queue()
            if not self._port.is_mailbox_locked("bundles", self._service):
                self._sort_entries()
            self._port.finish_request(lambda: None)

    def find_bundle_service(self, data: bytes | memoryview) -> int | None:
        """Return the mailbox that the encoded bundle `data` belongs in, if that is known."""
        try:
            return self._find_service(decode_destination(memoryview(data)).node_number)
        except BundleError:
            return None

    def _find_target(self, header: Header, read_payload: Callable[[], memoryview | None]) -> int:
        """`header` is that of the first fragment of a submission."""
        if destination := decode_metadata(header.metadata).destination:
            return self._find_service(destination[0]) or self._service
        return self.find_bundle_service(read_payload() or b"") or self._service

    def _sort_queue(self) -> None:
        node = self._port.get_node()
        delivery = node.agent.delivery
        queue = delivery.get_queue(self._service)
        if delivery is not self._delivery:
            self._delivery, self._sorted_order, self._sorted_number = delivery, 0, 0
            for head in queue.list_ranges():
                if head.owner is queue:
                    head.holding.expand_ranges()
        heads = [head for head in queue.list_ranges() if head.queue_order > self._sorted_order]
        self._sorted_order = max((head.queue_order for head in heads), default=self._sorted_order)
        for head in heads:
            fragments = delivery.list_handed_over(head.holding.stream, head.first) or [head]
            fragment = min(fragments, key=attrgetter("holding.offset"))
            header = fragment.holding.header
            read_payload = partial(node.payloads.read_bundle, header, fragment.first, fragment.gaps)
            if (target := self._find_target(header, read_payload)) != self._service:
                head.move_to(delivery.get_queue(target))

    def _sort_entries(self) -> None:
        port, service = self._port, self._service
        mailbox = port.get_mailbox("bundles", service)
        numbers = range(mailbox.get_acknowledged_number() + 1, mailbox.get_last_number() + 1)
        targets: dict[int, int] = {}  # by number
        for number in range(max(numbers.start, self._sorted_number + 1), numbers.stop):
            stream, sequence = mailbox.get_entry(number)[:2]
            for fragment in port.list_fragments(stream, sequence)[:1]:
                read_payload = partial(port.read_fragment, fragment, sequence)
                targets[number] = self._find_target(fragment[0], read_payload)
        if any(target != service for target in targets.values()):
            for number in numbers:  # only the first entry can leave, so the others are appended
                port.move_entry(service, number, targets.get(number, service))
        self._sorted_number = mailbox.get_last_number()
