"""Routes received bundles when their aggregation would end.

All nodes then search for routes in the same instants, in parallel, instead of making each other
wait in turn (journal/bundle-cost.md).
"""

from typing import Final

from lighttime.ledger.schema import QUEUED_NEW, STATE_NO_ROUTE
from lighttime.plan.constants import EXPEDITED, NEVER
from lighttime.protocol.aggregation import MIN_SLACK_PERIODS
from lighttime.protocol.context import Context
from lighttime.protocol.custody.holdings import BundleRange, RangeList
from lighttime.protocol.forwarder import Forwarder
from lighttime.protocol.routing.interface import Decision
from lighttime.protocol.timers import Timer, round_up

MAX_DEFERRED_SIZE: Final = 256_000  # of one block's bundles; more could leave a link idle


class RouteDeferral(Timer):
    def __init__(self, context: Context, forwarder: Forwarder) -> None:
        super().__init__()
        self._context = context
        self._forwarder = forwarder
        self._period: int = context.settings.ltp.aggregation_time
        self._ranges = RangeList(STATE_NO_ROUTE, -1)
        self._decisions: dict[int, Decision] = {}  # the latest, by class

    def route_ranges(self, ranges: list[BundleRange], charge: int, may_defer: bool) -> None:
        """Route `ranges` of `charge` bytes now, unless their latest routes will still be open."""
        time = round_up(self._context.now, self._period)
        if not may_defer or charge > MAX_DEFERRED_SIZE or time == self._context.now:
            self._route_now(ranges)
            return
        urgent: list[BundleRange] = []
        for bundle_range in ranges:
            if self._can_wait(bundle_range, time):
                bundle_range.move_to(self._ranges)
                self._context.advance_timer(self, time)
            else:
                urgent.append(bundle_range)
        if urgent:
            self._route_now(urgent)

    def apply_plan_update(self) -> None:
        self._decisions.clear()
        self.fire()

    def fire(self) -> None:
        self._route_now(self._ranges.list_ranges())

    def _can_wait(self, bundle_range: BundleRange, time: int) -> bool:
        decision = self._decisions.get(bundle_range.holding.traffic_class)
        return (
            decision is not None
            and time <= decision.flush_deadline < NEVER
            and max(time, decision.arrival) + MIN_SLACK_PERIODS * self._period < bundle_range.expiry
        )

    def _route_now(self, ranges: list[BundleRange]) -> None:
        self._forwarder.route_ranges(ranges, QUEUED_NEW)
        for bundle_range in ranges:
            if bundle_range.decision is not None and bundle_range.holding.priority < EXPEDITED:
                self._decisions[bundle_range.holding.traffic_class] = bundle_range.decision
