"""Exhaustive model check of deadlock freedom: `python verification/storage_model.py`.

The model shares no code with the product. Bundles have one size, and each node stores `capacity` of
them. Sources submit without end, in any order, and any permitted transfer may happen next. A class
is a destination and a priority. A node keeps one bundle's storage for each class that passes it,
and lends the rest. A bulk bundle stays while an expedited one waits for the same next hop.

The checked property is that every reachable state with a bundle permits a transfer. Each transfer
shortens a route, so the network then drains from any state.
"""

import sys
from collections.abc import Iterator
from itertools import pairwise
from typing import NamedTuple

# Each mutation removes one rule, and must deadlock one of the networks.
MUTATIONS = ("no-guarantees", "priorities-share-a-class", "submissions-ignore-guarantees")


class Route(NamedTuple):
    path: str  # one letter per node
    is_expedited: bool = False


class Position(NamedTuple):
    node: str
    next_hop: str
    destination: str
    is_expedited: bool


class Result(NamedTuple):
    state_count: int
    deadlock: dict[Position, int] | None  # the bundles of a deadlocked state


NETWORKS = {
    "line": [Route("abcd"), Route("dcba")],
    "line with priorities": [
        Route("abcd"),
        Route("dcba"),
        Route("abcd", True),
        Route("dcba", True),
    ],
    "ring": [Route("abc"), Route("bcd"), Route("cda"), Route("dab")],
    "ring with priorities": [
        Route("abc"),
        Route("bca"),
        Route("cab"),
        Route("abc", True),
        Route("bca", True),
        Route("cab", True),
    ],
    "two paths": [Route("abd"), Route("acd"), Route("dba"), Route("dca"), Route("bac", True)],
    "priorities on opposite paths": [Route("abc"), Route("bac", True)],
}
State = tuple[int, ...]  # the number of bundles at each position


class StorageModel:
    def __init__(self, routes: list[Route], spare_count: int, mutation: str | None = None) -> None:
        """Each node stores `spare_count` bundles more than it has classes."""
        self._mutation = mutation
        hops = [
            [Position(*hop, route.path[-1], route.is_expedited) for hop in pairwise(route.path)]
            for route in routes
        ]
        self._positions = sorted({position for path in hops for position in path})
        self._sources = [self._positions.index(path[0]) for path in hops]
        self._classes: dict[str, set] = {}
        for position in self._positions:
            self._classes.setdefault(position.node, set()).add(self._get_class(position))
        self._spare_count = spare_count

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

    def _get_class(self, position: Position) -> tuple[str, bool]:
        is_separate = self._mutation != "priorities-share-a-class"
        return position.destination, position.is_expedited and is_separate

    def _list_stored(self, state: State, node: str) -> list[Position]:
        counts = zip(self._positions, state, strict=True)
        return [
            position for position, count in counts if position.node == node for _ in range(count)
        ]

    def _is_admitted(self, state: State, position: Position, keeps_guarantees: bool = True) -> bool:
        stored = self._list_stored(state, position.node)
        classes = self._classes[position.node]
        free_count = len(classes) + self._spare_count - len(stored)
        if keeps_guarantees and self._mutation != "no-guarantees":
            free_count -= len(classes - set(map(self._get_class, [position, *stored])))
        return free_count > 0

    def _list_submissions(self, state: State) -> Iterator[State]:
        keeps_guarantees = self._mutation != "submissions-ignore-guarantees"
        for index in self._sources:
            if self._is_admitted(state, self._positions[index], keeps_guarantees):
                yield _add_bundles(state, index, 1)

    def _list_transfers(self, state: State) -> Iterator[State]:
        for index, position in enumerate(self._positions):
            if not state[index] or any(
                other.next_hop == position.next_hop and other.is_expedited > position.is_expedited
                for other in self._list_stored(state, position.node)
            ):
                continue
            remainder = _add_bundles(state, index, -1)
            if position.next_hop == position.destination:
                yield remainder
            for target_index, target in enumerate(self._positions):
                is_next = target.node == position.next_hop and target[2:] == position[2:]
                if is_next and self._is_admitted(state, target):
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
