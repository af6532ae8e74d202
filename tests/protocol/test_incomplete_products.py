"""An overloaded pass carries whole products, not fragments of one that cannot complete."""

import pytest

from lighttime.ledger import schema
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import both_ways, make_flow

SENDS_FRAGMENTS = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/fragments-of-incomplete-products.md"
)


@pytest.mark.parametrize(
    ("sizes", "expected_size"),
    [
        ([800_000, 1_500_000], 800_000),
        ([600_000, 300_000, 600_000], 900_000),
        pytest.param([1_500_000, 800_000], 800_000, marks=SENDS_FRAGMENTS),
        pytest.param([600_000, 600_000, 300_000], 900_000, marks=SENDS_FRAGMENTS),
    ],
)
def test_pass_of_one_megabyte_delivers_the_products_that_fit(sizes, expected_size):
    """`sizes` is in order of expiry. The lifetimes are close, so the products share a class."""
    flows = [
        make_flow("rover", "earth", size=size, lifetime=1000 + 10 * index)
        for index, size in enumerate(sizes)
    ]
    run = replay_audited(both_ways("rover", "earth", 100, 200, 80_000), flows, end=3000)
    assert run.sum_field(schema.DELIVER, "size") == expected_size
