"""The hops that a node presumes to be down: its own, and those that neighbors have reported.

A node reports an outage to the next hops of the bundles that it diverts. Otherwise they would route
those bundles back toward the same hop (journal/late-binding.md).
"""

from typing import Final, NamedTuple

# An outage is evidence of its receiver's failure for this many times its expected duration.
_EVIDENCE_FACTOR: Final = 4
_MIN_WITNESS_COUNT: Final = 3  # senders, or all of a receiver that has fewer


class Outage(NamedTuple):
    sender: int
    receiver: int
    time: int  # when `sender` judged it; a later judgement replaces an earlier one
    until: int


def _get_evidence_end(outage: Outage) -> int:
    return outage.time + _EVIDENCE_FACTOR * (outage.until - outage.time)


class OutageTable:
    def __init__(self) -> None:
        self._outages: dict[int, dict[int, Outage]] = {}  # by receiver and sender
        self._reported: dict[tuple[int, int], dict[int, int]] = {}  # by hop and peer: `time`
        self._unsent: dict[int, list[Outage]] = {}  # by peer
        self.due_peers: list[int] = []  # those of `_unsent` that still need a signal

    def is_empty(self) -> bool:
        return not self._outages

    def has_remote(self, now: int, node: int) -> bool:
        """Return whether an outage of a sender other than `node` lasts beyond `now`."""
        return any(
            outage.sender != node and outage.until > now
            for outages in self._outages.values()
            for outage in outages.values()
        )

    def get_resume_time(self, sender: int, receiver: int) -> int:
        outages = self._outages.get(receiver)
        outage = None if outages is None else outages.get(sender)
        return 0 if outage is None else outage.until

    def list_receivers(self) -> list[int]:
        return list(self._outages)

    def list_outages(self, receiver: int) -> list[Outage]:
        return list(self._outages.get(receiver, {}).values())

    def has_outage(self, sender: int, receiver: int) -> bool:
        return receiver in self._outages and sender in self._outages[receiver]

    def find_failure_end(self, node: int, receiver: int, sender_count: int) -> int:
        """Return until when `node` presumes that `receiver` is down for all its senders, or 0.

        That needs an outage of its own hop, whose probes then detect the recovery.
        """
        ends = sorted([_get_evidence_end(outage) for outage in self.list_outages(receiver)])
        count = min(sender_count, _MIN_WITNESS_COUNT)
        if len(ends) < count or not self.has_outage(node, receiver):
            return 0
        return min(ends[-count], _get_evidence_end(self._outages[receiver][node]))

    def add_outage(self, now: int, outage: Outage) -> bool:
        """Return whether `outage` is news. Its early end is reported to all who knew of it."""
        self._remove_outdated(now)
        known = self._outages.get(outage.receiver, {}).get(outage.sender)
        if _get_evidence_end(outage) <= now if known is None else known.time >= outage.time:
            return False
        self._outages.setdefault(outage.receiver, {})[outage.sender] = outage
        if known is not None and outage.until < known.until:
            for peer in self._reported.get((outage.sender, outage.receiver), {}):
                self._report_outage(outage, peer)
        return True

    def report_outages(self, now: int, receiver: int, peer: int) -> None:
        """Put the outages of the hops into `receiver` into the next signal to `peer`."""
        for outage in self.list_outages(receiver):
            if _get_evidence_end(outage) > now:
                self._report_outage(outage, peer)

    def take_unsent(self, peer: int) -> list[Outage]:
        return self._unsent.pop(peer, [])

    def _report_outage(self, outage: Outage, peer: int) -> None:
        hop = outage.sender, outage.receiver
        if peer in hop:
            return
        times = self._reported.setdefault(hop, {})
        if times.get(peer, -1) < outage.time:
            times[peer] = outage.time
            self._unsent.setdefault(peer, []).append(outage)
            self.due_peers.append(peer)

    def _remove_outdated(self, now: int) -> None:
        for receiver, outages in list(self._outages.items()):
            for outage in list(outages.values()):
                if _get_evidence_end(outage) < now:
                    del outages[outage.sender]
                    self._reported.pop((outage.sender, receiver), None)
            if not outages:
                del self._outages[receiver]
