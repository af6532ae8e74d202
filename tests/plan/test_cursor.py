from random import Random

from lighttime.plan.constants import SECOND
from lighttime.plan.cursor import compute_volume


def test_volume_is_exact_at_every_rate():
    """A compiled build uses 64-bit products, whose overflow would be silent."""
    random = Random(0)
    for duration_bits in range(1, 61):
        for rate_bits in range(1, 51):
            for offset in (1, random.randrange(1 << min(duration_bits, rate_bits))):
                duration, rate = (1 << duration_bits) - offset, (1 << rate_bits) - offset
                assert compute_volume(duration, rate) == duration * rate // (8 * SECOND)
    duration, rate = (8 * SECOND << 16) - 1, (1 << 46) - 1
    assert compute_volume(duration, rate) == duration * rate // (8 * SECOND)
