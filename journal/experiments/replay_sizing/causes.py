"""Estimates which limits made a replay fail. A wrong estimate costs replays, not correctness."""

from collections import Counter
from typing import Final

from lighttime.plan.model import Plan
from lighttime.tuner.outcome import Outcome

BACK_PRESSURE_LOAD: Final = 0.45  # of a budget, from about which a node slows its senders
FULL_LOAD: Final = 0.85
MIN_DECLINED_SHARE: Final = 0.3  # of the most bytes that any suspected node declined
DECLINE_OFFSETS: Final = range(-2, 3)  # in periods from the creation of an undelivered submission


class CauseFinder:
    """An expiry or refusal identifies a *primary* limit: a lifetime, or the budget of a source.

    A source is a node that submits more than it receives. The other budgets are *secondary*, or
    with `separates_distant`, *distant* unless a source has a link to their node.
    """

    def __init__(self, plan: Plan, separates_distant: bool) -> None:
        self._flow_count = flow_count = len(plan.flows)
        self._source_indexes = [flow_count + flow.source.node for flow in plan.flows]
        net_sizes = Counter[int]()
        for flow in plan.flows:
            size = flow.size * flow.count_submissions(plan.end)
            net_sizes[flow_count + flow.source.node] += size
            net_sizes[flow_count + flow.destination.node] -= size
        indexes = range(flow_count, flow_count + len(plan.nodes))
        self.primary = [*range(flow_count), *(index for index in indexes if net_sizes[index] > 0)]
        links = zip(plan.link_source + flow_count, plan.link_destination + flow_count, strict=True)
        next_hops = {receiver for sender, receiver in links if net_sizes[sender] > 0}
        others = [index for index in indexes if net_sizes[index] <= 0]
        self.distant = [index for index in others if separates_distant and index not in next_hops]
        self.secondary = sorted(set(others) - set(self.distant))

    def find_direct_causes(self, outcome: Outcome) -> set[int]:
        """Return the lifetimes of the flows that lost submissions, and the sources that refused."""
        causes = set()
        for flow, refused_count in enumerate(outcome.refused_counts):
            if outcome.undelivered_counts[flow] > refused_count:
                causes.add(flow)
            if refused_count:
                causes.add(self._source_indexes[flow])
        return causes

    def find_declining_nodes(self, outcome: Outcome | None, indexes: list[int]) -> list[int]:
        """Return the budgets at `indexes` whose nodes declined the most when flows failed."""
        if outcome is None:
            return indexes
        periods = {
            period + offset
            for counts in outcome.undelivered_by_period
            for period in counts
            for offset in DECLINE_OFFSETS
        }
        sizes = {
            index: outcome.declined_bytes[index - self._flow_count]
            for index in indexes
            if periods.intersection(outcome.decline_periods[index - self._flow_count])
        }
        min_size = MIN_DECLINED_SHARE * max(sizes.values(), default=0)
        return [index for index, size in sizes.items() if size >= min_size]

    def find_causes(
        self, limits: list[int], outcome: Outcome | None, loads: dict[int, float]
    ) -> list[int]:
        """`loads` has, for each limit that may be returned, its largest use over its value."""
        if outcome and (causes := sorted(self.find_direct_causes(outcome) & loads.keys())):
            return causes
        stores = [
            index
            for index, load in loads.items()
            if index >= self._flow_count and load >= BACK_PRESSURE_LOAD
        ]
        full_stores = outcome and list_full_stores(limits, outcome, stores)
        return full_stores or sorted(stores, key=loads.__getitem__)[-1:]


def list_full_stores(limits: list[int], outcome: Outcome, indexes: list[int]) -> list[int]:
    return [index for index in indexes if outcome.demands[index] >= FULL_LOAD * limits[index]]
