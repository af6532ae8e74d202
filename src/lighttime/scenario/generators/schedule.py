"""Building blocks of the Mars benchmarks: passes, tracks, ground links and their damage.

Random numbers come from `numpy.random.RandomState`, whose stream NumPy never changes.
"""

from typing import Final, NamedTuple

import numpy as np
from numpy.random import RandomState

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import DAY, HOUR, MILLISECOND, MINUTE, SECOND
from lighttime.plan.model import Flow, IntArray, Node
from lighttime.scenario.contact_list import ContactList, build_plan
from lighttime.scenario.damage import sample_actual_contacts
from lighttime.scenario.model import ErrorModel, Scenario

RETURN_RATE: Final = 2_000_000  # toward Earth
FORWARD_RATE: Final = 256_000  # toward Mars
GROUND_RATE: Final = 100_000_000
GROUND_DELAY: Final = 150 * MILLISECOND
SPACE_LOSS: Final = 0.001
DEFAULT_LIGHT_TIME: Final = 15 * MINUTE
DRAIN_TIME: Final = DAY
SURFACE_STORAGE: Final = 16 * 10**9
RELAY_STORAGE: Final = 32 * 10**9
ERROR_MODEL: Final = ErrorModel(lost=0.015, late=0.01, cut_short=0.01, interrupted=0.015)

_LINK_TYPES: Final = ["ground", "proximity", "trunk"]
_LIGHT_TIME_DRIFT_DIVISOR: Final = 30_000  # a range rate of 10 km/s, or 2.9 s a day


class Windows(NamedTuple):
    """Sorted, disjoint time intervals, and the node at the other end of each."""

    start: IntArray
    end: IntArray
    peer: IntArray


def draw_times(random: RandomState, low: int, high: int, count: int) -> IntArray:
    """Return `count` uniform times from `low` to `high` inclusive, in whole seconds."""
    return random.randint(low // SECOND, high // SECOND + 1, count, dtype=np.int64) * SECOND


def draw_passes(random: RandomState, relays: IntArray, slot_length: int) -> Windows:
    """Return one pass of 8-15 minutes in each time slot, with `relays[i]` in slot `i`."""
    count = len(relays)
    start = np.arange(count) * slot_length + draw_times(random, 0, slot_length - 16 * MINUTE, count)
    return Windows(start, start + draw_times(random, 8 * MINUTE, 15 * MINUTE, count), relays)


def draw_tracks(random: RandomState, stations: IntArray, plan_end: int) -> Windows:
    """Return a relay's tracks: one per orbit of about 3 hours, between occultations.

    Each of `stations` takes an equal part of every day, in order.
    """
    period = int(draw_times(random, 170 * MINUTE, 190 * MINUTE, 1)[0])
    count = plan_end // period + 2
    start = np.arange(count) * period - draw_times(random, 0, 2 * HOUR, 1)
    end = start + period - draw_times(random, 35 * MINUTE, 45 * MINUTE, count)
    return Windows(start, end, stations[(start + end) // 2 * len(stations) // DAY % len(stations)])


class ContactPlanBuilder:
    """Collects the two-way contacts of a plan that ends at `end`."""

    def __init__(
        self, end: int, light_time: int, pass_row_length: int, track_row_length: int
    ) -> None:
        self.end = end
        self._light_time = light_time
        self._pass_row_length = pass_row_length
        self._track_row_length = track_row_length
        self._chunks: list[IntArray] = []

    def _split_windows(self, windows: Windows, row_length: int) -> tuple[Windows, IntArray]:
        """Split into rows of about `row_length`.

        Also return each row's distance from the middle of its window, from 0 to 100.
        """
        start, end = windows.start.clip(0, self.end), windows.end.clip(0, self.end)
        seconds = (end - start) // SECOND
        row_counts = -(-seconds * SECOND // row_length)
        window, index = expand_counts(row_counts)
        start, seconds, count = start[window], seconds[window], row_counts[window]
        rows = Windows(
            start + seconds * index // count * SECOND,
            start + seconds * (index + 1) // count * SECOND,
            windows.peer[window],
        )
        return rows, np.abs(2 * index + 1 - count) * 100 // count

    def _add_rows(self, node: int, rows: Windows, delay: IntArray | int, link_type: str) -> None:
        """Add both directions; `rows.peer` is the end nearer to Earth."""
        for source, destination, space_rate in (
            (np.full_like(rows.peer, node), rows.peer, RETURN_RATE),
            (rows.peer, np.full_like(rows.peer, node), FORWARD_RATE),
        ):
            rate = GROUND_RATE if link_type == "ground" else space_rate
            columns = (source, destination, rows.start, rows.end, rate, delay)
            self._chunks.append(
                np.stack(np.broadcast_arrays(*columns, _LINK_TYPES.index(link_type)))
            )

    def add_passes(self, asset: int, passes: Windows) -> None:
        """Add passes whose light time falls from 12 ms at the horizon to 4 ms overhead."""
        rows, distance = self._split_windows(passes, self._pass_row_length)
        self._add_rows(asset, rows, (4 + 8 * distance**2 // 100**2) * MILLISECOND, "proximity")

    def add_tracks(self, relay: int, tracks: Windows) -> None:
        """Add tracks whose light time drifts linearly toward the middle of the 4-22 min range."""
        rows, _ = self._split_windows(tracks, self._track_row_length)
        drift = rows.start // _LIGHT_TIME_DRIFT_DIVISOR // MILLISECOND * MILLISECOND
        direction = 1 if self._light_time < 13 * MINUTE else -1
        self._add_rows(relay, rows, self._light_time + direction * drift, "trunk")

    def add_ground_link(self, first: int, second: int) -> None:
        rows = Windows(np.array([0]), np.array([self.end]), np.array([second]))
        self._add_rows(first, rows, GROUND_DELAY, "ground")

    def build_scenario(
        self, name: str, nodes: list[Node], flows: list[Flow], seed: int
    ) -> Scenario:
        source, destination, start, end, rate, delay, link_type = np.hstack(self._chunks)
        contacts = ContactList(
            [node.name for node in nodes],
            _LINK_TYPES,
            *(source, destination, start, end, rate, delay),
            loss=np.where(link_type == _LINK_TYPES.index("ground"), 0.0, SPACE_LOSS),
            link_type=link_type,
            line=np.zeros_like(start),
        )
        plan = build_plan(nodes, contacts, flows, self.end)
        actual = sample_actual_contacts(plan, ERROR_MODEL, seed)
        return Scenario(name, plan, actual, error_model=ERROR_MODEL, seed=seed)
