"""Divides a store among traffic classes, from the forecast and the neighbors' requests."""

from itertools import groupby, product
from typing import Final

import numpy as np

from lighttime.plan.constants import HOUR, MINUTE
from lighttime.plan.model import IntArray
from lighttime.protocol.context import Context
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.class_forecast import ClassForecast, Need
from lighttime.protocol.custody.classes import (
    LOCAL_CLASS,
    SOURCE_CLASS,
    URGENCY_COUNT,
    get_class_destination,
    get_class_urgency,
    is_expedited_class,
)
from lighttime.protocol.custody.storage_status import CreditRequest
from lighttime.protocol.timers import CallbackTimer

# Unless several classes have a backlog, one may fill the store to a share in this range, as far as
# the guarantees of shorter-lived classes permit.
MIN_LENDING_SHARE: Final = 0.55
MAX_LENDING_SHARE: Final = 0.9
MAX_NEED_FACTOR: Final = 32  # a backlog counts as at most this many stores
RETAINED_DIVISOR: Final = 4  # a class that lends retains 1/n of its guarantee
FLOOR_DIVISOR: Final = 3  # all floors take at most 1/n of the store
# Among several backlogs, a short-lived class lends unless another lives 2**n times as long.
PROTECTED_URGENCY: Final = 4
_ITEMS_PER_MINUTE: Final = 100  # divisions are a minute apart for this many classes and requesters
REFUSAL_TIMEOUT: Final = MINUTE  # beyond a round trip
_LOAD_ROW_COUNT: Final = 7


def share_by_weight(total: int, limits: dict[int, int], weights: dict[int, int]) -> dict[int, int]:
    """Return the weighted max-min fair shares of `total`, each at most its entry in `limits`."""
    weight_sum = sum(weights.values())
    shares: dict[int, int] = {}
    for _, key in sorted([(limit / weights[key], key) for key, limit in limits.items()]):
        shares[key] = min(limits[key], total * weights[key] // weight_sum)
        total -= shares[key]
        weight_sum -= weights[key]
    return shares


def divide_storage(total: int, needs: dict[int, Need]) -> dict[int, int]:
    """Return guarantees that sum to at most `total`.

    Each class first gets one bundle, in the order of `needs`. Three groups then share up to half of
    the remainder each: the node's own submissions, expedited classes, and others that fit in the
    store. The rest goes to all classes in proportion to their needs.
    """
    capacity = total
    guarantees: dict[int, int] = {}
    own: dict[int, int] = {}
    expedited: dict[int, int] = {}
    small: dict[int, int] = {}
    limits: dict[int, int] = {}  # of what each class may still get
    for key, need in needs.items():
        guarantees[key] = need.charge if need.charge <= total else 0
        total -= guarantees[key]
        limits[key] = max(0, min(need.size, need.max_size) - guarantees[key])
        if key == SOURCE_CLASS:
            own[key] = limits[key]
        elif key >= 0 and is_expedited_class(key):
            expedited[key] = limits[key]
        elif key < 0 or need.size <= capacity:
            small[key] = limits[key]
    for group in (own, expedited, small):
        for key, share in share_by_weight(total // 2, group, dict.fromkeys(group, 1)).items():
            guarantees[key] += share
            limits[key] -= share
            total -= share
    weights = {key: min(needs[key].size, MAX_NEED_FACTOR * capacity) + 1 for key in limits}
    for key, share in share_by_weight(total, limits, weights).items():
        guarantees[key] += share
    _lend_idle_guarantees(guarantees, needs)
    return guarantees


def _lend_idle_guarantees(guarantees: dict[int, int], needs: dict[int, Need]) -> None:
    """Move what a class cannot fill before the store drains to others with its destination."""
    for _, group in groupby(sorted(needs, reverse=True), get_class_destination):
        keys = list(group)
        for lender, borrower in product(keys, keys):
            idle_size = guarantees[lender] - max(needs[lender].charge, needs[lender].inbound_size)
            need = needs[borrower]
            size = min(idle_size, min(need.size, need.inbound_size) - guarantees[borrower])
            if size > 0:
                guarantees[lender] -= size
                guarantees[borrower] += size


def choose_floors(total: int, needs: dict[int, Need]) -> dict[int, int]:
    """Return the storage that is never lent: one bundle for each class, in the order of `needs`."""
    total //= FLOOR_DIVISOR
    floors: dict[int, int] = {}
    for key, need in needs.items():
        floors[key] = need.charge if key >= 0 and need.charge <= total else 0
        total -= floors[key]
    return floors


def compute_lending_levels(total: int, min_level: int, guarantees: dict[int, int]) -> list[int]:
    """Return `StorageBudget.lending_levels`."""
    sizes = np.zeros(URGENCY_COUNT + 1)
    for key, size in guarantees.items():
        sizes[
            URGENCY_COUNT if key == SOURCE_CLASS else 0 if key < 0 else get_class_urgency(key)
        ] += size
    levels = total - sizes[::-1].cumsum()[::-1][1:]
    max_level = int(total * MAX_LENDING_SHARE)
    return [min(max_level, max(min_level, int(level))) for level in levels]


def _is_new(request: CreditRequest, previous: dict[int, CreditRequest]) -> bool:
    """Return whether `request` calls for a division before the periodic one."""
    known = previous.get(request.traffic_class)
    if known is None or request.charge > known.charge or is_expedited_class(request.traffic_class):
        return request != known
    return request.size > 2 * known.size


class StorageDivision:
    """Keeps the guarantees of `budget` current.

    They bind once the store is half full or a neighbor requests credit, so a node with ample
    storage never computes them.
    """

    def __init__(
        self, context: Context, budget: StorageBudget, tables: dict[str, IntArray]
    ) -> None:
        self._context = context
        self._budget = budget
        self._tables = tables
        self._forecast: ClassForecast | None = None
        self._requests: dict[int, dict[int, CreditRequest]] = {}  # by peer and class
        self._refusals: dict[int, tuple[int, int]] = {}  # by peer: expedited charge, and timeout
        self._request_times: dict[int, int] = {}  # by peer
        self.open_credits: dict[int, dict[int, int]] = {}  # advertised, unused; by peer and class
        self._class_request_times: dict[int, int] = {}
        self._scarce_until = -1
        self._division_time = 0  # when the guarantees are next due
        self._min_division_time = 0
        self._claim_timer = CallbackTimer(self._update_claims)
        self._forecast_needs: dict[int, Need] = {}
        self._forecast_time = 0  # when they are next due
        self._received_sizes: dict[int, int] = {}  # by class

    def apply_plan_update(self, tables: dict[str, IntArray]) -> None:
        self._tables = tables
        self._forecast = None
        self._division_time = self._forecast_time = 0

    def is_scarce(self, added_size: int = 0) -> bool:
        """Return whether the guarantees bind, and senders must keep within their credit."""
        budget = self._budget
        return (
            budget.used + added_size > budget.scarcity_level
            or self._context.now <= self._scarce_until
        )

    def count_admissible(self, peer: int, traffic_class: int, charge: int, count: int) -> int:
        """Return how many of `count` received bundles of `charge` bytes each may be stored."""
        if not self.is_scarce(count * charge):
            return count
        self.update_guarantees()
        credit = self.open_credits.get(peer, {}).get(traffic_class, 0)
        return min(count, self._budget.count_admissible(traffic_class, charge, credit))

    def record_arrival(self, peer: int, traffic_class: int, size: int) -> None:
        self._received_sizes[traffic_class] = self._received_sizes.get(traffic_class, 0) + size
        if (
            self._refusals
            and is_expedited_class(traffic_class)
            and size >= self._refusals.get(peer, (0, 0))[0]
        ):
            self._refusals.pop(peer, None)
            self._division_time = 0
        if self.open_credits and traffic_class in self.open_credits.get(peer, {}):
            self.open_credits[peer][traffic_class] -= size
        if self._requests and traffic_class in self.get_requests(peer):
            requests = self._requests[peer]
            request = requests.pop(traffic_class)
            if request.size > size:
                requests[traffic_class] = CreditRequest(
                    traffic_class, request.size - size, request.charge
                )
            else:
                self._division_time = 0

    def record_expedited_refusal(self, peer: int, charge: int, delay: int) -> None:
        """Keep storage for `charge` bytes until the request of `peer` can have arrived."""
        timeout = self._context.now + 2 * delay + REFUSAL_TIMEOUT
        self._refusals[peer] = (max(charge, self._refusals.get(peer, (0, 0))[0]), timeout)
        self._scarce_until = max(self._scarce_until, timeout)
        self._division_time = 0
        self._context.advance_timer(self._claim_timer, timeout)
        self._budget.claimed_size = max(self._budget.claimed_size, charge)

    def count_requesters(self) -> int:
        return len(self._requests)

    def get_requests(self, peer: int) -> dict[int, CreditRequest]:
        return self._requests.get(peer, {})

    def measure_backlog(self, traffic_class: int, next_hop: int) -> int:
        """Return the bytes of a class that wait upstream, which excludes `next_hop`."""
        return sum(
            [
                requests[traffic_class].size
                for peer, requests in self._requests.items()
                if peer != next_hop and traffic_class in requests
            ]
        )

    def set_requests(self, peer: int, requests: list[CreditRequest]) -> None:
        """Replace what `peer` has requested."""
        previous = self._requests.pop(peer, {})
        if len(previous) != len(requests) or any(
            _is_new(request, previous) for request in requests
        ):
            self._division_time = 0
        if requests:
            self._requests[peer] = {request.traffic_class: request for request in requests}
            for request in requests:
                self._class_request_times[request.traffic_class] = self._context.now
            self._request_times[peer] = self._context.now
            self._scarce_until = self._context.now + self._get_request_timeout()
        if requests or self._budget.claimed_size:
            self._update_claims()

    def get_forecast(self) -> ClassForecast:
        if self._forecast is None:
            context = self._context
            loads = self._tables.get("transit_load", np.empty((_LOAD_ROW_COUNT, 0), np.int64))
            start, end = loads[0].searchsorted([context.node, context.node + 1])
            self._forecast = ClassForecast(
                context.plan, context.settings.max_bundle_size, context.node, loads[:, start:end]
            )
        return self._forecast

    def update_guarantees(self) -> None:
        now = self._context.now
        if now < self._division_time or now < self._min_division_time:
            return
        budget = self._budget
        forecast = self.get_forecast()
        if now >= self._forecast_time:
            self._forecast_time = now + forecast.refresh_interval
            self._forecast_needs = forecast.estimate_needs(now, self._received_sizes)
        self._division_time = self._forecast_time
        needs = self._sum_requests()
        for key, need in self._forecast_needs.items():
            requested = needs.get(key, need)
            needs[key] = Need(
                max(need.charge, requested.charge),
                max(need.size, requested.size),
                need.max_size,
                need.inbound_size + budget.class_usage.get(key, 0),
                need.is_short_lived,
            )
        min_time = now - self._get_request_timeout()
        self._class_request_times = {
            key: time for key, time in self._class_request_times.items() if time >= min_time
        }
        item_count = len(needs) + len(self._requests)
        self._min_division_time = now + item_count // _ITEMS_PER_MINUTE * MINUTE
        limit = budget.get_transit_limit()
        guarantees = divide_storage(limit, needs)
        floors = choose_floors(limit, needs)
        backlogs = {key for key, need in needs.items() if need.size > limit}
        backlogs.update(self._class_request_times)
        is_lending = len(backlogs) < 2
        urgency = min([get_class_urgency(key) for key in needs if key >= 0], default=0)
        retained = guarantees.copy()
        for key, need in needs.items():
            is_protected = need.is_short_lived and need.size <= 2 * guarantees[key]
            is_protected &= is_lending or get_class_urgency(key) >= urgency + PROTECTED_URGENCY
            if key >= 0 and not is_protected:
                retained[key] = max(floors[key], guarantees[key] // RETAINED_DIVISOR)
        budget.set_guarantees(guarantees, retained, floors)
        min_level = int(budget.capacity * MIN_LENDING_SHARE) + budget.headroom
        budget.lending_levels = (
            compute_lending_levels(limit, min_level, budget.guarantees) if is_lending else []
        )

    def _update_claims(self) -> None:
        """End outdated claims, which would otherwise refuse submissions at an idle node."""
        self.update_guarantees()
        if self._budget.claimed_size:
            self._context.advance_timer(
                self._claim_timer, max(self._division_time, self._min_division_time)
            )

    def _get_request_timeout(self) -> int:
        return 2 * self.get_forecast().period + HOUR

    def _sum_requests(self) -> dict[int, Need]:
        """Return the needs of the requested classes, and set the budget's `claimed_size`."""
        budget = self._budget
        needs: dict[int, Need] = {}
        claimed_size = claimed_charge = 0
        for peer in list(self._requests):
            if self._context.now > self._request_times[peer] + self._get_request_timeout():
                del self._requests[peer]
            for key, size, charge in self.get_requests(peer).values():
                if is_expedited_class(key):
                    claimed_size += size
                    claimed_charge = max(claimed_charge, charge)
                if get_class_destination(key) == self._context.node:
                    needs[LOCAL_CLASS] = max(Need(0, charge), needs.get(LOCAL_CLASS, Need(0, 0)))
                else:
                    need = needs.get(key, Need(0, budget.class_usage.get(key, 0)))
                    needs[key] = Need(max(need.charge, charge), need.size + size)
                    budget.grow_headroom(charge)
        for peer, (charge, timeout) in list(self._refusals.items()):
            if self._context.now < timeout:
                claimed_charge = max(claimed_charge, charge)
                self._division_time = min(self._division_time, timeout)
            else:
                del self._refusals[peer]
        budget.claimed_size = max(claimed_charge, min(claimed_size, budget.capacity // 4))
        return needs
