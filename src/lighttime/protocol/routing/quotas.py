"""A node's share of a network-wide flow, on a congested plan."""

from __future__ import annotations

from lighttime.plan.model import IntArray
from lighttime.protocol.routing.search import RouteSearch


class Quota:
    """`size` more bytes may leave on `window` in `start:end`, and then arrive by `arrival`."""

    def __init__(self, end: int, start: int, arrival: int, window: int, size: int) -> None:
        self.end = end
        self.start = start
        self.arrival = arrival
        self.window = window
        self.size = size
        self.siblings: list[Quota] = []  # of its destination and next hop, the first to end last

    def charge_size(self, now: int, size: int) -> None:
        """Subtract sent bytes from the sibling that ends first; it would otherwise lapse."""
        siblings = self.siblings
        while siblings and (siblings[-1].end <= now or siblings[-1].size <= 0):
            siblings.pop()
        (siblings[-1] if siblings and siblings[-1].start <= now else self).size -= size


class QuotaTable:
    """The quotas of `node`. The fields of `table` are node, destination and those of `Quota`."""

    def __init__(self, table: IntArray | None, node: int, search: RouteSearch) -> None:
        self._quotas: dict[int, list[Quota]] = {}  # by destination
        rows: list[list[int]] = [] if table is None else table[:, table[0] == node].T.tolist()
        for _, destination, end, start, arrival, window, size in rows:
            self._quotas.setdefault(destination, []).append(
                Quota(end, start, arrival, window, size)
            )
        for quotas in self._quotas.values():
            siblings: dict[int, list[Quota]] = {}  # by next hop
            for quota in reversed(quotas):
                quota.siblings = siblings.setdefault(search.get_receiver(quota.window), [])
                quota.siblings.append(quota)

    def list_quotas(self, now: int, destination: int) -> list[Quota]:
        """Return the quotas that remain, the one that ends first last."""
        quotas = self._quotas.get(destination)
        if not quotas:
            return []
        excess: dict[int, int] = {}  # by window: bytes that were sent beyond earlier quotas
        for quota in quotas:
            quota.size -= excess.pop(quota.window, 0)
            if quota.size < 0:
                excess[quota.window] = -quota.size
        quotas[:] = [quota for quota in quotas if quota.end > now and quota.size > 0]
        return quotas[::-1]
