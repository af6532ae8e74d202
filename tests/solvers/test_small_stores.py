"""`check` names a store that holds fewer than six of the submissions that overfill it."""

import pytest

from lighttime.plan.settings import Settings
from lighttime.solvers.small_stores import list_small_store_warnings
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


@pytest.mark.parametrize(
    ("node", "storage", "count", "is_named"),
    [
        ("relay", 500_000, 10, True),
        ("relay", 600_000, 10, False),
        ("relay", 500_000, 4, False),
        ("unused", 200_000, 10, False),
        ("earth", 200_000, 10, False),
    ],
)
def test_only_an_overfilled_store_on_the_route_is_named(node, storage, count, is_named):
    hops = [("rover", "relay"), ("relay", "earth"), ("relay", "unused")]
    contacts = [contact for hop in hops for contact in make_bidirectional_contacts(*hop, 0, 1000)]
    flow = make_flow("rover", "earth", name="images", size=100_000, count=count, interval=1)
    plan = make_scenario(contacts, [flow], storage={node: storage}).plan
    expected = (
        "the store of relay is too small: 500 kB hold fewer than 6 submissions of images, so "
        "traffic can stall there; give it at least 600 kB"
    )
    assert list_small_store_warnings(plan, Settings()) == [expected] * is_named
