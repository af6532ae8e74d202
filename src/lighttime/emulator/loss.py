"""Which segments a link loses: the `loss_model` setting."""

import math
import struct
from typing import Final

from mypy_extensions import mypyc_attr
from xxhash import xxh3_64_intdigest

from lighttime.plan.constants import DAY
from lighttime.plan.cursor import ContactCursor, compute_airtime
from lighttime.plan.plugins import LOSS_MODELS
from lighttime.protocol.ltp.layout import Burst
from lighttime.protocol.ranges import add_range

REFERENCE_SEGMENT_SIZE: Final = 1400
MAX_CELL_LENGTH: Final = DAY
_pack_draw: Final = struct.Struct("<qq").pack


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
        self._key: int = xxh3_64_intdigest(f"{seed}/{link}".encode()) >> 4
        self._row = -1
        self._mean_gap = 1.0
        self._cell_length = 1
        self._event_length = 0

    def find_lost_segments(
        self, contact: ContactCursor, burst: Burst, first: int, end: int
    ) -> list[int]:
        if contact.loss <= 0.0:
            return []
        if contact.loss >= 1.0:
            return [first, end]
        if contact.row != self._row:
            self._configure(contact)
        start_time = burst.get_start_time(first) - self._event_length
        end_time = burst.get_start_time(end)
        lost: list[int] = []
        cell_start = start_time - start_time % self._cell_length
        while cell_start < end_time:
            cell_end = min(cell_start + self._cell_length, end_time)
            time = cell_start
            draw = 0
            while True:
                bits: int = xxh3_64_intdigest(_pack_draw(cell_start, draw), self._key) >> 12
                time += int(min(-math.log((bits + 1) / 2.0**52) * self._mean_gap, 1e18))
                if time >= cell_end:
                    break
                if time >= start_time:
                    last = burst.find_segment(time + self._event_length)
                    add_range(lost, burst.find_segment(time), last + 1)
                draw += 1
            cell_start += self._cell_length
        return lost

    def _configure(self, contact: ContactCursor) -> None:
        airtime = compute_airtime(REFERENCE_SEGMENT_SIZE, contact.rate)
        self._row = contact.row
        self._event_length = (contact.burst - 1) * airtime
        self._mean_gap = airtime * contact.burst / -math.log1p(-contact.loss)
        self._cell_length = max(1, min(MAX_CELL_LENGTH, int(self._mean_gap)))


def create_loss_model(name: str, seed: int, link: int) -> LossModel:
    if name == "poisson":
        return PoissonLoss(seed, link)
    model: LossModel = LOSS_MODELS.load_factory(name)(seed, link)
    return model
