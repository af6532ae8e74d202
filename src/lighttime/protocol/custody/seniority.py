"""The order in which submissions leave a storage deadlock."""

from typing import Final

from lighttime.plan.constants import EXPEDITED
from lighttime.protocol.custody.holdings import BundleRange, Holding
from lighttime.protocol.custody.signal_codec import Seniority

_AWAITED_RANK: Final = -EXPEDITED - 1


class SeniorityOrder:
    """Submissions that a destination awaits come first; the others follow by priority and age."""

    def __init__(self) -> None:
        # By destination: [time of its choice, stream, sequence number].
        self.awaited: dict[int, list[int]] = {}

    def merge_awaited(self, awaited: dict[int, list[int]]) -> None:
        for destination, choice in awaited.items():
            known_choice = self.awaited.get(destination, [])
            if choice > known_choice and choice[1:] != known_choice[1:]:
                self.awaited = {**self.awaited, destination: choice}

    def is_awaited(self, holding: Holding, sequence: int) -> bool:
        return self.awaited.get(holding.destination, [])[1:] == [holding.stream, sequence]

    def get_seniority(self, holding: Holding, sequence: int) -> Seniority:
        rank = _AWAITED_RANK if self.is_awaited(holding, sequence) else -holding.priority
        return rank, holding.header.origin + sequence * holding.interval, holding.stream, sequence

    def get_range_seniority(self, bundle_range: BundleRange) -> Seniority:
        return self.get_seniority(bundle_range.holding, bundle_range.first)

    def split_awaited(self, ranges: list[BundleRange]) -> list[BundleRange]:
        """Return `ranges`, split so that each awaited submission begins a range."""
        tails = []
        for bundle_range in ranges:
            _, stream, sequence = self.awaited.get(bundle_range.holding.destination, [0, -1, 0])
            if (
                stream == bundle_range.holding.stream
                and bundle_range.first < sequence < bundle_range.first + bundle_range.count
            ):
                tails.append(bundle_range.split(sequence - bundle_range.first))
        return ranges + tails
