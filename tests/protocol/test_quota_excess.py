"""A product exceeds its quota only if the quotas cannot carry the whole forecast."""

from tests.protocol.test_incomplete_products import sum_delivered_bytes
from tests.protocol.test_stalls import replay_audited
from tests.support.scenarios import make_bidirectional_contacts, make_flow

# The nodes, the starts of the passes, their duration, the rate and the light time.
LINKS = [
    ("r1", "earth", (698, 6107, 10936, 16430, 21935, 28296, 33274, 39721), 3600, 1e5, 900),
    ("r1", "earth", (5120, 15034, 31350, 39777), 1200, 2e5, 1350, 0, "ka"),
    ("rover", "r1", (3213, 8094, 12691, 20368, 25569, 33530, 41647), 600, 3e5, 0.01),
    ("r2", "earth", (11236, 21846, 31076), 600, 1e5, 900),
    ("rover", "r2", (9449, 11352, 14051, 15486, 17335, 32437), 600, 2e6, 0.01),
]


def test_excess_over_a_quota_loses_no_product_of_a_feasible_plan():
    contacts = []
    for sender, receiver, starts, duration, *arguments in LINKS:
        for start in starts:
            contacts += make_bidirectional_contacts(
                sender, receiver, start, start + duration, *arguments
            )
    relay_options = {"start": 3536, "interval": 2115, "lifetime": 10_800, "deadline": 9000}
    rover_options = {"start": 1683, "interval": 1524, "lifetime": 28_800}
    flows = [
        make_flow("r1", "earth", count=9, size=14_466_273, **relay_options),
        make_flow("rover", "earth", count=10, size=13_019_646, **rover_options),
    ]
    settings = ["max_bundle_size=1 MB"]
    run = replay_audited(contacts, flows, end=50_400, non_transit=["rover"], settings=settings)
    assert sum_delivered_bytes(run) == 9 * 14_466_273 + 10 * 13_019_646
