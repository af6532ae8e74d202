"""Tells one neighbor what this node's store would admit."""

from typing import Final

from lighttime.plan.constants import MAX_SHORT_DELAY, SECOND
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.classes import LOCAL_CLASS, UNKNOWN_CLASS
from lighttime.protocol.custody.division import StorageDivision
from lighttime.protocol.custody.signaling import MAX_DIRECT_WAIT, SignalAggregator
from lighttime.protocol.custody.storage_status import Credit
from lighttime.protocol.ltp.span import Span
from lighttime.protocol.timers import Timer, round_up

MAX_FORECAST_CLASSES: Final = 32  # in one advertisement, beside the requested ones
# Without a request, credit is advertised again once it has grown by 1/n of the store.
GROWTH_DIVISOR: Final = 8
CHECK_PERIOD: Final = 30 * SECOND  # unless the neighbor is one of few that wait for credit
MAX_PROMPT_REQUESTERS: Final = 8


class Advertiser(Timer):
    """While it is in `advertisers`, it waits for a release of storage, which calls `check_credit`.

    Its timer then defers the check until an advertisement could be sent.
    """

    def __init__(
        self,
        span: Span,
        budget: StorageBudget,
        division: StorageDivision,
        advertisers: "dict[int, Advertiser]",
        signals: SignalAggregator,
    ) -> None:
        super().__init__()
        self._span = span
        self._budget = budget
        self._division = division
        self._advertisers = advertisers
        self._signals = signals
        self.reserved_size = 0  # for the peer's partial blocks, which it counts as in flight
        self._is_watching = False
        self._shares: dict[int, int] = {}  # from which `_forecast_classes` were chosen
        self._forecast_classes: list[tuple[int, int]] = []
        self._overflow_count = 0  # how often credit came into force since storage was ample
        self._free_size = 0  # as advertised

    def build_credit(self, is_required: bool) -> Credit | None:
        """Return the credit to send now, if storage is scarce or `is_required`."""
        budget = self._budget
        division = self._division
        peer = self._span.peer
        if not is_required and not self._needs_credit():
            if self._is_watching:
                self._is_watching = False
                self._advertisers.pop(peer, None)
                division.open_credits.pop(peer, None)
                self.cancel()
            return None
        self._overflow_count += not self._is_watching
        self._watch_storage()
        division.update_shares()
        used = budget.used - self.reserved_size
        self._free_size = budget.capacity - used
        class_sizes = division.open_credits[peer] = {
            key: division.measure_space(peer, key, charge, used)
            for key, charge in self._list_classes()
        }
        default_sizes = [
            budget.measure_space(key, is_expedited, 0, used)
            for key in (UNKNOWN_CLASS, LOCAL_CLASS)
            for is_expedited in (False, True)
        ]
        return Credit(self._free_size, default_sizes, class_sizes)

    def is_passing_through(self) -> bool:
        """Return whether a long link's partial blocks, and not stored bundles, fill the store.

        Most bytes in flight will then leave on arrival, so credit would only idle the link.
        """
        return (
            self._budget.is_mostly_reserved()
            and self._span.round_trip.inbound.get_delay() > MAX_SHORT_DELAY
        )

    def check_credit(self) -> None:
        """Advertise again, at the next contact, if the credit has grown enough."""
        context = self._span.context
        round_trip = self._span.round_trip
        time = context.now
        division = self._division
        # A distant neighbor's request would come too late.
        is_awaited = round_trip.inbound.get_delay() > MAX_SHORT_DELAY or bool(
            division.requests.get_requests(self._span.peer)
        )
        if not is_awaited or len(division.requests.by_peer) > MAX_PROMPT_REQUESTERS:
            time = round_up(time, CHECK_PERIOD)
        start, _ = round_trip.outbound.find_window(time)
        if start > round_trip.inbound.find_window(time)[0] + MAX_DIRECT_WAIT:
            start = time  # other nodes can relay the advertisement
        context.advance_timer(self, start)

    def handle_requests(self) -> None:
        """Answer new requests, if one of them can now be met."""
        self._is_watching = True
        self.check_credit()

    def apply_plan_update(self) -> None:
        if self._is_watching:
            self.check_credit()

    def fire(self) -> None:
        self._watch_storage()
        if self._has_credit_grown():
            self._signals.request_signal(0)

    def _watch_storage(self) -> None:
        self._is_watching = True
        self._advertisers[self._span.peer] = self

    def _needs_credit(self) -> bool:
        budget = self._budget
        if not self._division.is_credit_enforced():
            self._overflow_count = 0
            return False
        if self.is_passing_through():
            return False
        if self._overflow_count > 1:  # ending the credit has failed once
            return True
        if (
            budget.used > budget.scarcity_level
            or self._span.round_trip.inbound.get_delay() <= MAX_SHORT_DELAY
        ):
            return True
        # Credit would limit a relay that forwards at once to one store per round trip.
        self._division.update_shares()
        return any(
            self._division.measure_space(self._span.peer, key, charge, budget.used)
            < max(charge, budget.get_usage(key))
            for key, charge in self._list_classes()
        )

    def _list_classes(self) -> list[tuple[int, int]]:
        """Return the classes to advertise, each with the charge of a bundle."""
        peer = self._span.peer
        shares = self._budget.shares
        if shares is not self._shares:
            self._shares = shares
            forecast = self._division.forecast
            largest = sorted(
                [(-shares.get(key, 0), key) for key in forecast.peer_classes.get(peer, ())]
            )
            self._forecast_classes = [
                (key, forecast.loads[key].charge) for _, key in largest[:MAX_FORECAST_CLASSES]
            ]
        requests = self._division.requests.get_requests(peer).values()
        return self._forecast_classes + [
            (request.traffic_class, request.charge) for request in requests
        ]

    def _has_credit_grown(self) -> bool:
        budget = self._budget
        used = budget.used - self.reserved_size
        growth = budget.capacity - used - self._free_size
        if not self._needs_credit():
            return True
        if growth > budget.capacity // GROWTH_DIVISOR or (growth > 0 and not used):
            return True
        self._division.update_shares()
        open_credits = self._division.open_credits.get(self._span.peer, {})
        for request in self._division.requests.get_requests(self._span.peer).values():
            key, charge = request.traffic_class, request.charge
            space = self._division.measure_space(self._span.peer, key, charge, used)
            if space // charge > max(0, open_credits.get(key, 0)) // charge:
                return True
        return False
