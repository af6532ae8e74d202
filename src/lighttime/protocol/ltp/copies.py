"""How often data is sent where no report can ask for a repair in time."""

import math
from typing import Final

from lighttime.protocol.ltp.parameters import MAX_REPETITIONS, scale_loss

# With more missing segments expected, under half of the units arrive, so a second copy pays.
_MAX_MISSING_COUNT: Final = math.log(2)


def count_copies(size: int, segment_size: int, loss: float) -> int:
    """Return how often `size` bytes that are useless in part are sent, at a contact's `loss`."""
    loss = scale_loss(loss, min(size, segment_size))
    count, missing_count = 1, -(-size // segment_size) * loss
    while missing_count > _MAX_MISSING_COUNT and count <= MAX_REPETITIONS:
        count += 1
        missing_count *= loss
    return count
