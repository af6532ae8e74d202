"""Exhaustive model check of deadlock freedom: `python verification/storage_model.py`.

Every admission is decided by the product's `StorageBudget`, with the floors that the product's
forecast gives: one bundle for each class that passes a node, and one for its own submissions.
Bundles have one size. Sources submit without end, in any order, and any permitted transfer may
happen next. A bulk bundle stays while an expedited one waits for the same next hop.

The checked property is that every reachable state with a bundle permits a transfer. Each transfer
shortens a route, so the network then drains from any state, without an eviction.
"""

import sys
from collections.abc import Iterator
from functools import cache
from itertools import pairwise
from typing import NamedTuple

from lighttime.plan.constants import BULK, DAY, EXPEDITED
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.classes import LOCAL_CLASS, SOURCE_CLASS, get_traffic_class

CHARGE = 1000
# Each mutation withholds something from the budget, and must deadlock one of the networks.
MUTATIONS = ("no-floors", "priorities-share-a-class", "submissions-ignore-floors")


class Route(NamedTuple):
    path: str  # one letter per node
    is_expedited: bool = False


class Position(NamedTuple):
    node: str
    next_hop: str
    destination: str
    is_expedited: bool
    is_source: bool


class Result(NamedTuple):
    state_count: int
    deadlock: dict[Position, int] | None  # the bundles of a deadlocked state


NETWORKS = {
    "line": [Route("abcd"), Route("dcba")],
    "full sources": [Route("bcd"), Route("cba")],
    "line with priorities": [
        Route("abcd"),
        Route("dcba"),
        Route("abcd", True),
        Route("dcba", True),
    ],
    "ring": [Route("abc"), Route("bcd"), Route("cda"), Route("dab")],
    "ring with priorities": [
        Route(path, is_expedited)
        for path in ("abc", "bca", "cab")
        for is_expedited in (False, True)
    ],
    "relays with priorities": [Route("bcd"), Route("cba"), Route("bcd", True), Route("cba", True)],
    "two paths": [Route("abd"), Route("acd"), Route("dba"), Route("dca"), Route("bac", True)],
    "priorities on opposite paths": [Route("abc"), Route("bac", True)],
}
State = tuple[int, ...]  # the number of bundles at each position


class StorageModel:
    def __init__(self, routes: list[Route], spare_count: int, mutation: str | None = None) -> None:
        """Each node stores `spare_count` bundles more than its floors and its headroom."""
        self._mutation = mutation
        paths = [
            [
                Position(*hop, route.path[-1], route.is_expedited, not index)
                for index, hop in enumerate(pairwise(route.path))
            ]
            for route in routes
        ]
        self._positions = sorted({position for path in paths for position in path})
        self._floors: dict[str, dict[int, int]] = {
            node: {} for route in routes for node in route.path
        }
        for position in self._positions:
            self._floors[position.node][self._get_class(position)] = CHARGE
        self._spare_count = spare_count
        self._can_add = cache(self._ask_budget)

    def check_deadlock_freedom(self) -> Result:
        stack = [(0,) * len(self._positions)]
        visited = set(stack)
        while stack:
            state = stack.pop()
            successors = list(self._list_transfers(state))
            if any(state) and not successors:
                counts = zip(self._positions, state, strict=True)
                return Result(
                    len(visited), {position: count for position, count in counts if count}
                )
            successors += self._list_submissions(state)
            stack += [successor for successor in set(successors) if successor not in visited]
            visited.update(successors)
        return Result(len(visited), None)

    def _get_class(self, position: Position) -> int:
        if position.is_source:
            return SOURCE_CLASS
        is_separate = position.is_expedited and self._mutation != "priorities-share-a-class"
        priority = EXPEDITED if is_separate else BULK
        return get_traffic_class(ord(position.destination), priority, DAY, DAY)

    def _list_stored(self, state: State, node: str) -> tuple[Position, ...]:
        counts = zip(self._positions, state, strict=True)
        return tuple(
            position for position, count in counts if position.node == node for _ in range(count)
        )

    def _ask_budget(
        self, node: str, stored: tuple[Position, ...], storage_class: int, is_expedited: bool
    ) -> bool:
        floors = self._floors[node]
        budget = StorageBudget((len(floors) + 1 + self._spare_count) * CHARGE)
        budget.grow_headroom(CHARGE)
        is_submission = storage_class == SOURCE_CLASS
        if self._mutation != "no-floors" and not (
            is_submission and self._mutation == "submissions-ignore-floors"
        ):
            budget.set_floors(floors)
        for position in stored:
            budget.add_usage(self._get_class(position), CHARGE)
        is_expedited &= self._mutation != "priorities-share-a-class"
        if is_submission:
            return budget.count_submittable(is_expedited, CHARGE, CHARGE) > 0
        return budget.measure_space(storage_class, is_expedited, CHARGE, budget.used) >= CHARGE

    def _is_admitted(self, state: State, node: str, storage_class: int, is_expedited: bool) -> bool:
        return self._can_add(node, self._list_stored(state, node), storage_class, is_expedited)

    def _list_submissions(self, state: State) -> Iterator[State]:
        for index, position in enumerate(self._positions):
            if position.is_source and self._is_admitted(
                state, position.node, SOURCE_CLASS, position.is_expedited
            ):
                yield _add_bundles(state, index, 1)

    def _list_transfers(self, state: State) -> Iterator[State]:
        for index, position in enumerate(self._positions):
            if not state[index] or any(
                other.next_hop == position.next_hop and other.is_expedited > position.is_expedited
                for other in self._list_stored(state, position.node)
            ):
                continue
            remainder = _add_bundles(state, index, -1)
            node, is_expedited = position.next_hop, position.is_expedited
            if node == position.destination:
                if self._is_admitted(state, node, LOCAL_CLASS, is_expedited):
                    yield remainder
                continue
            for target_index, target in enumerate(self._positions):
                is_next = target.node == node and target[2:] == (*position[2:4], False)
                if is_next and self._is_admitted(
                    state, node, self._get_class(target), is_expedited
                ):
                    yield _add_bundles(remainder, target_index, 1)


def _add_bundles(state: State, index: int, count: int) -> State:
    return (*state[:index], state[index] + count, *state[index + 1 :])


def find_deadlock(mutation: str) -> tuple[str, dict[Position, int]] | None:
    """Return the name of a network that `mutation` deadlocks, and the deadlocked state."""
    for name, routes in NETWORKS.items():
        if deadlock := StorageModel(routes, 0, mutation).check_deadlock_freedom().deadlock:
            return name, deadlock
    return None


def main() -> int:
    has_passed = True
    for mutation in MUTATIONS:
        deadlock = find_deadlock(mutation)
        has_passed &= deadlock is not None
        print(f"{mutation}: {deadlock or 'no deadlock'}")
    for name, routes in NETWORKS.items():
        for spare_count in (0, 1):
            result = StorageModel(routes, spare_count).check_deadlock_freedom()
            has_passed &= result.deadlock is None
            verdict = result.deadlock or "no deadlock"
            print(
                f"{name}, {spare_count} spare: {verdict} ({result.state_count:,} states)",
                flush=True,
            )
    return 0 if has_passed else 1


if __name__ == "__main__":
    sys.exit(main())
