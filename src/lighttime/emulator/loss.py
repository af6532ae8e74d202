"""Which segments a link loses: the `loss_model` setting."""

import math
from typing import Any, Final

from librt.strings import BytesWriter, read_i64_be, write_i64_le
from librt.vecs import vec
from mypy_extensions import i64, mypyc_attr
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from lighttime.plan.constants import DAY
from lighttime.plan.cursor import ContactCursor, compute_airtime
from lighttime.plan.plugins import LOSS_MODELS
from lighttime.protocol.ltp.layout import Burst
from lighttime.protocol.ltp.parameters import REFERENCE_SEGMENT_SIZE
from lighttime.protocol.range_vectors import NO_RANGES, append_range, create_range
from lighttime.protocol.ranges import add_range
from lighttime.scenario.run_config import RunConfig

MAX_CELL_LENGTH: Final = DAY
_MAX_EVENT_LENGTH: Final = 3650 * DAY  # no plan is longer
_DRAW_MASK: Final = (1 << 52) - 1
_compute_digest: Final = xxh3_64_digest


@mypyc_attr(allow_interpreted_subclasses=True)
class LossModel:
    """The losses of one link in a run with `seed`."""

    def __init__(self, seed: int, link: int) -> None:
        self.seed = seed
        self.link = link

    def find_lost_segments(
        self, contact: ContactCursor, burst: Burst, first: int, end: int
    ) -> list[int]:
        """Return the ascending index ranges that are lost among segments `first:end` of `burst`.

        `contact` is the actual contact that carries them. A preempted burst is not radiated to its
        end, and a restarted node has a new model, so the result should be a pure function.
        """
        raise NotImplementedError


class PoissonLoss(LossModel):
    """Loss events are a Poisson process in plan time, and lose the segments that they overlap.

    Time is divided into cells that are sampled independently, so the cost follows the number of
    losses and no result depends on what was transmitted earlier.
    """

    def __init__(self, seed: int, link: int) -> None:
        super().__init__(seed, link)
        # As an `int`, compiled code would box it for each draw.
        self._key: Any = xxh3_64_intdigest(f"{seed}/{link}".encode()) >> 4
        self._message = BytesWriter()
        self._row = -1
        self._mean_gap = 1.0
        self._cell_length = 1
        self._event_length = 0
        # No loss event lies in this time range.
        self._clear_start = 0
        self._clear_end = 0

    def find_lost_segments(
        self, contact: ContactCursor, burst: Burst, first: int, end: int
    ) -> list[int]:
        return list(self.find_lost_ranges(contact, burst, first, end))

    def find_lost_ranges(
        self, contact: ContactCursor, burst: Burst, first: int, end: int
    ) -> vec[i64]:
        """Like `find_lost_segments`, without an object per bound."""
        if contact.loss <= 0.0:
            return NO_RANGES
        if contact.loss >= 1.0:
            return create_range(first, end)
        if contact.row != self._row:
            self._configure(contact)
        start_time = burst.get_start_time(first) - self._event_length
        end_time = burst.get_start_time(end)
        if self._clear_start <= start_time and end_time <= self._clear_end:
            return NO_RANGES
        lost = vec[i64]()
        cell_start = start_time - start_time % self._cell_length
        while cell_start < end_time:
            cell_end = cell_start + self._cell_length
            draw = 0
            time = cell_start + self._draw_gap(cell_start, draw)
            while time < min(cell_end, end_time):
                if time >= start_time:
                    index = last = burst.find_segment(time)
                    if self._event_length:
                        last = burst.find_segment(time + self._event_length)
                    lost = append_range(lost, index, last + 1)
                draw += 1
                time += self._draw_gap(cell_start, draw)
            self._clear_start = end_time if len(lost) else start_time
            self._clear_end = min(time, cell_end)
            cell_start = cell_end
        return lost

    def _draw_gap(self, cell_start: i64, draw: i64) -> int:
        """Return the time before loss event number `draw` of a cell."""
        message = self._message
        message.truncate(0)
        write_i64_le(message, cell_start)
        write_i64_le(message, draw)
        bits = read_i64_be(_compute_digest(message.getvalue(), self._key), 0) >> 12 & _DRAW_MASK
        return i64(min(-math.log(float(bits + 1) / 2.0**52) * self._mean_gap, 1e18))

    def _configure(self, contact: ContactCursor) -> None:
        airtime = compute_airtime(REFERENCE_SEGMENT_SIZE, contact.rate)
        self._row = contact.row
        self._clear_start = self._clear_end = 0
        burst = min(contact.burst, _MAX_EVENT_LENGTH // airtime)
        self._event_length = (burst - 1) * airtime
        self._mean_gap = airtime * burst / -math.log1p(-contact.loss)
        max_cell_length = max(MAX_CELL_LENGTH, self._event_length)
        self._cell_length = max(1, min(max_cell_length, int(self._mean_gap)))


class BranchLoss(LossModel):
    """Uses `past` for the segments that start before `time`, and `future` for the others."""

    def __init__(self, seed: int, link: int, past: LossModel, future: LossModel, time: int) -> None:
        super().__init__(seed, link)
        self._past = past
        self._future = future
        self._time = time

    def find_lost_segments(
        self, contact: ContactCursor, burst: Burst, first: int, end: int
    ) -> list[int]:
        if burst.get_start_time(first) >= self._time:
            return self._future.find_lost_segments(contact, burst, first, end)
        if burst.get_start_time(end - 1) < self._time:
            return self._past.find_lost_segments(contact, burst, first, end)
        split = burst.find_segment(self._time - 1) + 1
        lost = self._past.find_lost_segments(contact, burst, first, split).copy()
        later = self._future.find_lost_segments(contact, burst, split, end)
        for index in range(0, len(later), 2):
            add_range(lost, later[index], later[index + 1])
        return lost


def find_lost_ranges(
    model: LossModel, contact: ContactCursor, burst: Burst, first: int, end: int
) -> vec[i64]:
    """Return `model.find_lost_segments` as a vector."""
    if type(model) is PoissonLoss:
        return model.find_lost_ranges(contact, burst, first, end)
    return vec[i64](model.find_lost_segments(contact, burst, first, end))


def create_link_loss(run_config: RunConfig, link: int) -> LossModel:
    """Return the loss model of `link` in the run."""
    name, branches = run_config.settings.loss_model, run_config.list_branches()
    if branches:
        link = int(branches[0].loss_links[link])
    seed = run_config.seed
    model = create_loss_model(name, seed, link)
    for branch in reversed(branches):
        past_seed = branch.source.get_past_seed(seed)
        if branch.source.time and past_seed != seed:
            past = create_loss_model(name, past_seed, link)
            model = BranchLoss(run_config.seed, link, past, model, branch.source.time)
        seed = past_seed
    return model


def create_loss_model(name: str, seed: int, link: int) -> LossModel:
    if name == "poisson":
        return PoissonLoss(seed, link)
    model: LossModel = LOSS_MODELS.load_factory(name)(seed, link)
    return model
