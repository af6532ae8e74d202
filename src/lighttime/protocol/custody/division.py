"""Divides a store among traffic classes, from the forecast and the neighbors' requests."""

from typing import Final

from lighttime.plan.constants import HOUR, MINUTE, UNLIMITED
from lighttime.plan.model import IntArray
from lighttime.protocol.context import Context
from lighttime.protocol.custody.budget import MAX_PLANNED_DIVISOR, StorageBudget
from lighttime.protocol.custody.classes import (
    LOCAL_CLASS,
    SOURCE_CLASS,
    get_storage_class,
    is_expedited_class,
)
from lighttime.protocol.custody.forecast import MIN_PERIOD, TrafficForecast
from lighttime.protocol.custody.requests import RequestTable
from lighttime.protocol.custody.storage_status import CreditRequest
from lighttime.protocol.timers import CallbackTimer

# The floors take at most 1/n of the store, and so do the shares that no neighbor has requested.
FORECAST_DIVISOR: Final = 3
# A class has a firm share if another lives this many times as long.
LIFETIME_RATIO: Final = 8
STARVED_DIVISOR: Final = 8  # at most 1/n of a class's storage is kept for a starved neighbor
ITEMS_PER_MINUTE: Final = 100  # divisions are a minute apart for this many classes and requesters


def share_fairly(total: int, needs: dict[int, int]) -> dict[int, int]:
    """Return the max-min fair shares of `total`, each at most its entry in `needs`."""
    shares: dict[int, int] = {}
    for need, key in sorted([(need, key) for key, need in needs.items()]):
        shares[key] = min(need, total // (len(needs) - len(shares)))
        total -= shares[key]
    return shares


def choose_floors(total: int, charges: dict[int, int]) -> dict[int, int]:
    """Return those of `charges`, taken in their order, that fit in `total`."""
    floors: dict[int, int] = {}
    for key, charge in charges.items():
        if charge <= total:
            floors[key] = charge
            total -= charge
    return floors


def set_floors(
    budget: StorageBudget,
    forecast: TrafficForecast,
    requested_charges: dict[int, int],
    source_share: int = 0,
) -> None:
    """Keep a bundle of each class in transit, then of the node's own, then a reassembly."""
    charges = requested_charges.copy()
    for key, load in forecast.loads.items():
        charges[key] = max(load.charge, charges.get(key, 0))
    if SOURCE_CLASS in charges:
        charges[SOURCE_CLASS] = charges.pop(SOURCE_CLASS)
    reassembly_size = min(forecast.largest_delivery, budget.capacity // MAX_PLANNED_DIVISOR)
    charges[LOCAL_CLASS] = max(0, reassembly_size - budget.headroom)
    budget.set_floors(choose_floors(budget.capacity // FORECAST_DIVISOR, charges), source_share)


def apply_forecast(budget: StorageBudget, forecast: TrafficForecast) -> None:
    """Set the headroom, margins and floors that `forecast` needs."""
    budget.expect_bundle(forecast.largest_bundle)
    budget.expect_submission(forecast.largest_submission)
    budget.expect_delivery(forecast.largest_delivery)
    set_floors(budget, forecast, {})


class StorageDivision:
    """Keeps the floors and shares of `budget` current.

    The shares bind only while storage is scarce, so a node with ample storage never computes them.
    """

    def __init__(
        self, context: Context, budget: StorageBudget, tables: dict[str, IntArray]
    ) -> None:
        self._context = context
        self._budget = budget
        self.requests = RequestTable()
        self.open_credits: dict[int, dict[int, int]] = {}  # advertised, unused; by peer and class
        self._refusals: dict[int, tuple[int, int]] = {}  # by peer: expedited charge, and timeout
        self._scarce_until = -1
        self._division_time = 0  # when the shares are next due
        self._min_division_time = 0
        self._reserve_timer = CallbackTimer(self._update_expedited_reserve)
        self._forecast_shares: dict[int, int] = {}
        self._non_deferrable_sizes: dict[int, int] = {}  # of the traffic that cannot wait elsewhere
        self._forecast_time = 0  # when those two are next due
        self.forecast = self._load_forecast(tables)

    def apply_plan_update(self, tables: dict[str, IntArray]) -> None:
        self.forecast = self._load_forecast(tables)
        self._division_time = self._forecast_time = 0

    def is_credit_enforced(self, added_size: int = 0) -> bool:
        """Return whether the shares bind, and senders must keep within their credit."""
        budget = self._budget
        return (
            budget.used + added_size > budget.scarcity_level
            or self._context.now <= self._scarce_until
        )

    def count_admissible(self, peer: int, traffic_class: int, charge: int, count: int) -> int:
        """Return how many of `count` received bundles of `charge` bytes each may be stored."""
        credit = UNLIMITED
        if self.is_credit_enforced(count * charge):
            self.update_shares()
            credit = self.open_credits.get(peer, {}).get(traffic_class, 0)
        # Other open blocks do not count: each has its reservation, and is judged when it arrives.
        budget = self._budget
        space = self.measure_space(peer, traffic_class, charge, budget.get_stored_size(), credit)
        return min(count, min(space, budget.get_free_size()) // charge)

    def measure_space(
        self, peer: int, traffic_class: int, charge: int, used: int, credit: int = 0
    ) -> int:
        """Apply `StorageBudget.measure_space` to the bundles of `peer`.

        Part of the class's storage is kept for a neighbor that has waited a whole period of
        contacts. A class that holds nothing may still add one bundle.
        """
        key = get_storage_class(traffic_class, self._context.node)
        is_expedited = is_expedited_class(traffic_class)
        space = self._budget.measure_space(key, is_expedited, charge, used, credit)
        if is_expedited or key == LOCAL_CLASS or not self.requests.by_peer:
            return space
        time = self._context.now - self.forecast.get_period()
        usage = self._budget.get_usage(key)
        kept_size = min(
            self.requests.measure_starved(key, peer, time), (usage + space) // STARVED_DIVISOR
        )
        return max(space - kept_size, min(space, max(0 if usage else charge, credit)))

    def measure_backlog(self, traffic_class: int, next_hop: int) -> int:
        return self.requests.measure_backlog(traffic_class, next_hop)

    def record_arrival(self, peer: int, traffic_class: int, size: int) -> None:
        if (
            self._refusals
            and is_expedited_class(traffic_class)
            and size >= self._refusals.get(peer, (0, 0))[0]
        ):
            self._refusals.pop(peer, None)
            self._division_time = 0
        if self.open_credits and traffic_class in self.open_credits.get(peer, {}):
            self.open_credits[peer][traffic_class] -= size
        if self.requests.record_arrival(peer, traffic_class, size, self._context.now):
            self._division_time = 0

    def record_expedited_refusal(self, peer: int, charge: int, delay: int) -> None:
        """Keep storage for `charge` bytes until the request of `peer` can have arrived."""
        timeout = self._context.now + 2 * delay
        self._refusals[peer] = (max(charge, self._refusals.get(peer, (0, 0))[0]), timeout)
        self._scarce_until = max(self._scarce_until, timeout)
        self._division_time = 0
        self._context.advance_timer(self._reserve_timer, timeout)
        self._budget.expedited_reserve = max(self._budget.expedited_reserve, charge)

    def set_requests(self, peer: int, requests: list[CreditRequest]) -> None:
        """Replace what `peer` has requested."""
        if self.requests.replace_requests(peer, requests, self._context.now):
            self._division_time = 0
        if requests:
            self._scarce_until = self._context.now + self._get_request_timeout()
        if requests or self._budget.has_requested_storage():
            self._update_expedited_reserve()

    def update_shares(self) -> None:
        """Give the firm needs up to half of the store, and the others fair shares of the rest."""
        now = self._context.now
        if now < self._division_time or now < self._min_division_time:
            return
        budget = self._budget
        if now >= self._forecast_time:
            self._estimate_needs()
        self._division_time = self._forecast_time
        charges, sizes = self._sum_requests()
        needs = self._forecast_shares.copy()
        for key, size in sizes.items():
            needs[key] = max(needs.get(key, 0), size + budget.get_usage(key))
        firm_needs = self._non_deferrable_sizes.copy()
        own_size = budget.get_usage(SOURCE_CLASS)
        firm_needs[SOURCE_CLASS] = own_size + firm_needs.get(SOURCE_CLASS, 0)
        firm_shares = share_fairly(budget.shared_limit // 2, firm_needs)
        set_floors(budget, self.forecast, charges, firm_shares[SOURCE_CLASS])
        shares = share_fairly(budget.shared_limit - sum(firm_shares.values()), needs)
        for key, size in firm_shares.items():
            shares[key] = size + shares.get(key, 0)
        budget.set_shares(shares, firm_shares)
        item_count = len(needs) + len(self.requests.by_peer)
        self._min_division_time = now + item_count // ITEMS_PER_MINUTE * MINUTE

    def _load_forecast(self, tables: dict[str, IntArray]) -> TrafficForecast:
        context, budget = self._context, self._budget
        # Reserved paths are not those of the forecast, and already fit in the stores.
        has_loads = budget.capacity < UNLIMITED and "reservations" not in tables
        forecast = TrafficForecast(
            context.plan,
            context.settings.max_bundle_size,
            context.node,
            tables if has_loads else {},
        )
        apply_forecast(budget, forecast)
        return forecast

    def _estimate_needs(self) -> None:
        now = self._context.now
        forecast = self.forecast
        forecast.get_period()  # sets that of each load
        self._forecast_time = now + MIN_PERIOD * (1 + forecast.flow_count // ITEMS_PER_MINUTE)
        needs: dict[int, int] = {}
        self._non_deferrable_sizes = {}
        for key, load in forecast.loads.items():
            if key == SOURCE_CLASS:
                end = forecast.find_drain_time(self._forecast_time)
                self._non_deferrable_sizes[key] = load.measure_charge(now, end)
                continue
            need = load.measure_charge(now - load.period, now + load.period)
            if LIFETIME_RATIO * load.lifetime <= forecast.max_lifetime:
                self._non_deferrable_sizes[key] = need
            else:
                needs[key] = need
        self._forecast_shares = share_fairly(self._budget.shared_limit // FORECAST_DIVISOR, needs)

    def _update_expedited_reserve(self) -> None:
        """End an outdated reserve, which would otherwise refuse submissions at an idle node."""
        self.update_shares()
        if self._budget.has_requested_storage():
            self._context.advance_timer(
                self._reserve_timer, max(self._division_time, self._min_division_time)
            )

    def _get_request_timeout(self) -> int:
        return 3 * self.forecast.get_period() + HOUR

    def _sum_requests(self) -> tuple[dict[int, int], dict[int, int]]:
        """Return the requested bundle charges and bytes by class, and set `expedited_reserve`."""
        budget, now = self._budget, self._context.now
        charges: dict[int, int] = {}
        sizes: dict[int, int] = {}
        expedited_size = expedited_charge = 0
        self.requests.remove_before(now - self._get_request_timeout())
        for requests in self.requests.by_peer.values():
            for request in requests.values():
                traffic_class, size, charge = request.traffic_class, request.size, request.charge
                if is_expedited_class(traffic_class):
                    expedited_size += size
                    expedited_charge = max(expedited_charge, charge)
                key = get_storage_class(traffic_class, self._context.node)
                if key == LOCAL_CLASS:
                    sizes[key] = max(charge, sizes.get(key, 0))
                else:
                    sizes[key] = size + sizes.get(key, 0)
                    charges[key] = max(charge, charges.get(key, 0))
        budget.set_requested_charge(max(charges.values(), default=0))
        budget.expedited_charge = expedited_charge
        for peer, (charge, timeout) in list(self._refusals.items()):
            if now < timeout:
                expedited_charge = max(expedited_charge, charge)
                self._division_time = min(self._division_time, timeout)
            else:
                del self._refusals[peer]
        budget.expedited_reserve = max(expedited_charge, expedited_size)
        return charges, sizes
