"""The credit that a node's neighbors have requested."""

from typing import Final

from lighttime.protocol.custody.classes import is_expedited_class
from lighttime.protocol.custody.storage_status import CreditRequest

_NO_REQUESTS: Final[dict[int, CreditRequest]] = {}  # read-only


def _is_new(request: CreditRequest, known: CreditRequest) -> bool:
    if is_expedited_class(request.traffic_class):
        return request.size != known.size or request.charge != known.charge
    return request.charge > known.charge or request.size > 2 * known.size


class RequestTable:
    def __init__(self) -> None:
        self.by_peer: dict[int, dict[int, CreditRequest]] = {}  # and then by class
        self._times: dict[int, int] = {}  # by peer
        self._sizes: dict[int, int] = {}  # of all peers, by class
        # By class and peer, oldest first: since when the peer has requested and sent nothing.
        self._wait_starts: dict[int, dict[int, int]] = {}

    def get_requests(self, peer: int) -> dict[int, CreditRequest]:
        return self.by_peer.get(peer, _NO_REQUESTS)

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
        previous = self.by_peer.pop(peer, _NO_REQUESTS)
        current: dict[int, CreditRequest] = {}
        has_changed, repeated_count = len(previous) != len(requests), 0
        for request in requests:
            key = request.traffic_class
            current[key] = request
            known = previous.get(key)
            if known is None:
                has_changed = True
                self._sizes[key] = self._sizes.get(key, 0) + request.size
                self._wait_starts.setdefault(key, {})[peer] = now
                continue
            has_changed, repeated_count = has_changed or _is_new(request, known), repeated_count + 1
            if request.size != known.size:
                self._sizes[key] += request.size - known.size
        if repeated_count < len(previous):
            for key, request in previous.items():
                if key not in current:
                    self._sizes[key] -= request.size
                    del self._wait_starts[key][peer]
        if requests:
            self.by_peer[peer], self._times[peer] = current, now
        return has_changed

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
