"""The segments that wait for a link to one neighbor."""

from librt import vecs
from mypy_extensions import mypyc_attr

from lighttime.plan.constants import CONTROL, NEVER
from lighttime.protocol.context import Context
from lighttime.protocol.ltp.layout import DataTransmission, Transmission
from lighttime.protocol.ltp.link_health import LinkHealth
from lighttime.protocol.ltp.messages import Segment
from lighttime.protocol.ltp.retry import Request
from lighttime.protocol.timers import Timer


@mypyc_attr(free_list_len=1)
class ControlTransmission(Transmission):
    """A control segment. Its departure starts the timer of `request`."""

    def __init__(
        self, session: int, use: int, segment: Segment, size: int, request: Request | None
    ) -> None:
        super().__init__(session, CONTROL, use, segment, size)
        self.request = request
        self.next: ControlTransmission | None = None  # in the queue


class DataSender(Timer):
    """A session that has data segments to send. Within a priority, the least `key` is first."""

    def __init__(self, priority: int, key: int, link_mask: int) -> None:
        super().__init__()
        self.priority = priority
        self.key = key
        self.link_mask = link_mask
        self.expiry = NEVER  # the earliest of its bundles, less the delays of later hops
        self.pending: list[DataTransmission] = []
        self.link: LinkHealth | None = None  # of its latest burst, if there are parallel links

    def measure_unsent(self) -> int:
        """Return the bytes of its first transmission that no finished burst has carried."""
        transmission = self.pending[0]
        return transmission.size - transmission.get_size_before(transmission.sent_count)

    def handle_burst_start(self, arrival: int) -> None:
        """Prepare a burst of `pending[0]` whose last bit is planned to arrive at `arrival`."""
        raise NotImplementedError

    def handle_burst_end(self, departure: int, arrival: int) -> None:
        """Account for that burst, whose last bit leaves at `departure`."""
        raise NotImplementedError


class SendQueue:
    """Control segments in order of arrival, and senders by priority and key."""

    def __init__(self, context: Context, peer: int) -> None:
        self.context = context
        self._peer = peer
        self.needs_service = False
        self.first_control: ControlTransmission | None = None
        self._last_control: ControlTransmission | None = None
        self.has_urgent_control = False  # a control segment may not wait for the end of a burst
        self.sender_count = 0
        # By priority, unless `_single_sender` is the only one. Most blocks find the queue empty.
        self._senders: list[list[DataSender]] = [[], [], [], []]
        self._single_sender: DataSender | None = None

    def request_service(self) -> None:
        """Have the queue examined at the end of the current event."""
        if not self.needs_service:
            self.needs_service = True
            self.context.due_peers = vecs.append(self.context.due_peers, self._peer)

    def add_control(self, transmission: ControlTransmission, is_urgent: bool) -> None:
        if self._last_control is None:
            self.first_control = transmission
        else:
            self._last_control.next = transmission
        self._last_control = transmission
        self.has_urgent_control = self.has_urgent_control or is_urgent
        self.request_service()

    def find_control(self) -> ControlTransmission | None:
        """Return the first control segment, after dropping those whose request has closed."""
        while (control := self.first_control) is not None:
            if control.request is None or not control.request.is_closed:
                break
            self.remove_first_control(control)
        return control

    def remove_first_control(self, control: ControlTransmission) -> None:
        self.first_control = control.next
        if control.next is None:
            self._last_control = None
            self.has_urgent_control = False

    def add_sender(self, sender: DataSender, is_resumed: bool) -> None:
        """Queue `sender` behind those with an equal key or, if `is_resumed`, ahead of them."""
        if not self.sender_count:
            self._single_sender = sender
        else:
            if self._single_sender is not None:
                self._insert_sender(self._single_sender, False)
                self._single_sender = None
            self._insert_sender(sender, is_resumed)
        self.sender_count += 1
        self.request_service()

    def _insert_sender(self, sender: DataSender, is_resumed: bool) -> None:
        senders = self._senders[sender.priority]
        key = sender.key if is_resumed else sender.key + 1
        low = 0
        high = len(senders)
        while low < high:
            middle = (low + high) >> 1
            if senders[middle].key < key:
                low = middle + 1
            else:
                high = middle
        senders.insert(low, sender)

    def remove_sender(self, sender: DataSender) -> None:
        if sender is self._single_sender:
            self._single_sender = None
        else:
            self._senders[sender.priority].remove(sender)
        self.sender_count -= 1

    def find_sender(self, priority: int, type_bit: int) -> DataSender | None:
        """Return the first sender at `priority` that may use the link type `type_bit`."""
        single = self._single_sender
        if single is not None:
            return single if single.priority == priority and single.link_mask & type_bit else None
        if self.sender_count:
            for sender in self._senders[priority]:
                if sender.link_mask & type_bit:
                    return sender
        return None
