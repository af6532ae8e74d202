from lighttime.plan.constants import SECOND
from lighttime.solvers.traffic_profile import sample_traffic
from tests.support.scenarios import make_flow, make_scenario


def test_profile_covers_only_traffic_with_a_route():
    contacts = [("a", "b", 0, 10), ("b", "c", 100, 110)]
    flows = [make_flow("a", "c"), make_flow("c", "a"), make_flow("a", "b", count=0)]
    assert sample_traffic(make_scenario(contacts, flows).plan) == (2, 102 * SECOND)
    assert sample_traffic(make_scenario(contacts).plan) == (0, 0)


def test_hop_count_ignores_a_link_that_opens_after_the_arrival():
    contacts = [("a", "b", 0, 10), ("b", "c", 100, 110), ("a", "c", 500, 510)]
    assert sample_traffic(make_scenario(contacts, [make_flow("a", "c")]).plan).hop_count == 2
