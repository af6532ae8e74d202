"""The hops that a node presumes to be down: its own, and those that neighbors have reported.

A node reports an outage to the next hops of the bundles that it diverts. Otherwise they would route
those bundles back toward the same hop (journal/late-binding.md).
"""

from typing import NamedTuple


class Outage(NamedTuple):
    sender: int
    receiver: int
    time: int  # when `sender` judged it; a later judgement replaces an earlier one
    until: int


class OutageTable:
    def __init__(self) -> None:
        self._outages: dict[tuple[int, int], Outage] = {}
        self._reported: dict[tuple[int, int], dict[int, int]] = {}  # by hop and peer: `time`
        self._unsent: dict[int, list[Outage]] = {}  # by peer
        self.due_peers: list[int] = []  # those of `_unsent` that still need a signal

    def is_empty(self) -> bool:
        return not self._outages

    def has_remote(self, now: int, node: int) -> bool:
        """Return whether an outage of a sender other than `node` lasts beyond `now`."""
        return any(item.sender != node and item.until > now for item in self._outages.values())

    def get_resume_time(self, sender: int, receiver: int) -> int:
        outage = self._outages.get((sender, receiver))
        return 0 if outage is None else outage.until

    def add_outage(self, now: int, outage: Outage) -> bool:
        """Return whether `outage` is news. Its early end is reported to all who knew of it."""
        for hop in [hop for hop, known in self._outages.items() if known.until < now]:
            del self._outages[hop]
            self._reported.pop(hop, None)
        hop = outage.sender, outage.receiver
        known = self._outages.get(hop)
        if outage.until <= now if known is None else known.time >= outage.time:
            return False
        self._outages[hop] = outage
        if known is not None and outage.until < known.until:
            for peer in self._reported.get(hop, {}):
                self.report_outage(hop, peer)
        return True

    def report_outage(self, hop: tuple[int, int], peer: int) -> None:
        """Put the outage of `hop` into the next signal to `peer`, unless that has had it."""
        outage = self._outages.get(hop)
        if outage is None or peer in hop:
            return
        times = self._reported.setdefault(hop, {})
        if times.get(peer, -1) < outage.time:
            times[peer] = outage.time
            self._unsent.setdefault(peer, []).append(outage)
            self.due_peers.append(peer)

    def take_unsent(self, peer: int) -> list[Outage]:
        return self._unsent.pop(peer, [])
