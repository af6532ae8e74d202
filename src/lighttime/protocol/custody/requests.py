"""The credit that a node's neighbors have requested."""

from lighttime.protocol.custody.classes import is_expedited_class
from lighttime.protocol.custody.storage_status import CreditRequest


def _is_new(request: CreditRequest, previous: dict[int, CreditRequest]) -> bool:
    known = previous.get(request.traffic_class)
    if known is None or request.charge > known.charge or is_expedited_class(request.traffic_class):
        return request != known
    return request.size > 2 * known.size


class RequestTable:
    def __init__(self) -> None:
        self.by_peer: dict[int, dict[int, CreditRequest]] = {}  # and then by class
        self._times: dict[int, int] = {}  # by peer
        self._sizes: dict[int, int] = {}  # of all peers, by class
        # By class and peer, oldest first: since when the peer has requested and sent nothing.
        self._wait_starts: dict[int, dict[int, int]] = {}

    def get_requests(self, peer: int) -> dict[int, CreditRequest]:
        return self.by_peer.get(peer, {})

    def measure_backlog(self, traffic_class: int, next_hop: int) -> int:
        """Return the bytes of a class that wait upstream, which excludes `next_hop`."""
        request = self.get_requests(next_hop).get(traffic_class)
        return self._sizes.get(traffic_class, 0) - (0 if request is None else request.size)

    def measure_starved(self, traffic_class: int, peer: int, time: int) -> int:
        """Return the size of the oldest request, unless it is of `peer` or newer than `time`."""
        wait_starts = self._wait_starts.get(traffic_class)
        if wait_starts:
            for other, start in wait_starts.items():
                is_starved = other != peer and start <= time
                return self.by_peer[other][traffic_class].size if is_starved else 0
        return 0

    def replace_requests(self, peer: int, requests: list[CreditRequest], now: int) -> bool:
        """Replace the requests of `peer`; return whether they differ enough to change shares."""
        previous = self.by_peer.pop(peer, {})
        for key, request in previous.items():
            self._sizes[key] -= request.size
        if requests:
            self.by_peer[peer] = {request.traffic_class: request for request in requests}
            self._times[peer] = now
            for key, size, _ in requests:
                self._sizes[key] = self._sizes.get(key, 0) + size
                self._wait_starts.setdefault(key, {}).setdefault(peer, now)
        for key in previous:
            if key not in self.get_requests(peer):
                del self._wait_starts[key][peer]
        return len(previous) != len(requests) or any(
            _is_new(request, previous) for request in requests
        )

    def record_arrival(self, peer: int, traffic_class: int, size: int, now: int) -> bool:
        """Deduct `size` bytes from a request of `peer`; return whether that has met it."""
        requests = self.by_peer.get(peer)
        if requests is None or traffic_class not in requests:
            return False
        request = requests.pop(traffic_class)
        self._sizes[traffic_class] -= min(size, request.size)
        del self._wait_starts[traffic_class][peer]
        if request.size > size:
            self._wait_starts[traffic_class][peer] = now
            requests[traffic_class] = CreditRequest(
                traffic_class, request.size - size, request.charge
            )
        return request.size <= size

    def remove_before(self, time: int) -> None:
        for peer in [peer for peer in self.by_peer if self._times[peer] < time]:
            self.replace_requests(peer, [], time)
