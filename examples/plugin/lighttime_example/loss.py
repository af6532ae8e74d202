"""`loss_model = "spin"`."""

from lighttime.emulator.loss import LossModel
from lighttime.plan.constants import SECOND
from lighttime.plan.cursor import ContactCursor
from lighttime.protocol.ltp.layout import Burst
from lighttime.protocol.ranges import add_range

SPIN_PERIOD = 12 * SECOND


class SpinLoss(LossModel):
    """A spinning spacecraft, whose antenna has a null for the first `loss` of each revolution."""

    def find_lost_segments(
        self, contact: ContactCursor, burst: Burst, first: int, end: int
    ) -> list[int]:
        lost: list[int] = []
        for index in range(first, end):
            if burst.get_start_time(index) % SPIN_PERIOD < contact.loss * SPIN_PERIOD:
                add_range(lost, index, index + 1)
        return lost
