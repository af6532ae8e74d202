"""Product selection, deadlines and derived sizes cost no byte that would arrive without them."""

from dataclasses import replace

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import BULK
from lighttime.plan.model import Policy
from lighttime.scenario.resolve import build_run_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

HOUR, MEGABYTE = 3600, 1_000_000
SMALL_FRAGMENTS = ["max_bundle_size=100 kB"]


def replay_flows(scenario):
    """Return the summary of each flow."""
    run_config = build_run_config(scenario, payload_mode="virtual")
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.violations == []
    return summary.flows


def count_delivered(scenario):
    return [flow.bundles.delivered for flow in replay_flows(scenario)]


def make_products(source, count, size=MEGABYTE, destination="earth", **options):
    return make_flow(source, destination, count=count, size=size, **options)


@pytest.mark.parametrize("source", ["orbiter", "rover"])
def test_backlog_that_a_policy_confines_holds_no_flow_of_another_link(source):
    """The policy is that of the orbiter, which is the rover's second hop."""
    contacts = [("earth", "orbiter", 0, 30_000, 32_000, 600, 0, "x")]
    for start in (HOUR, 5 * HOUR):
        contacts.append(("orbiter", "earth", start, start + HOUR, 10_000, 600, 0, "x"))
        contacts.append(("orbiter", "earth", start, start + HOUR, 200_000, 600, 0, "ka"))
    contacts += make_bidirectional_contacts("rover", "orbiter", 0, HOUR, 1e6, 0.01, 0, "x")
    flows = [make_products(source, 200), make_products(source, 100, lifetime=25_000)]
    scenario = make_scenario(contacts, flows, settings=SMALL_FRAGMENTS)
    plan, confined = scenario.plan, scenario.plan.flows[0]
    policy = Policy(1, confined.source, confined.destination, 1 << plan.link_types.index("x"))
    assert plan.nodes[policy.node].name == "orbiter"
    assert count_delivered(replace(scenario, plan=replace(plan, policies=[policy])))[1] == 100


# Each pass of the rover carries 19 products, and the first is the images' only timely one.
ROVER_CONTACTS = [
    *make_bidirectional_contacts("rover", "orbiter", HOUR, HOUR + 800, 200_000, 0.01),
    *make_bidirectional_contacts("rover", "orbiter", 30_000, 30_800, 200_000, 0.01),
    ("orbiter", "earth", HOUR, 8000, 200_000, 1200),
    ("orbiter", "earth", 30_000, 34_000, 200_000, 1200),
    ("earth", "orbiter", 0, 50_000, 256_000, 1200),
]


@pytest.mark.parametrize("destination", ["earth", "base"])
def test_distant_overload_holds_no_product(destination):
    contacts = [
        *ROVER_CONTACTS,
        *make_bidirectional_contacts("lander", "relay", HOUR, 20_000, 200_000, 0.01),
        ("relay", destination, 30_000, 34_000, 200_000, 1200),
        (destination, "relay", 0, 50_000, 256_000, 1200),
    ]
    flows = [
        make_products("rover", 15, start=1000, interval=60, lifetime=2 * HOUR),
        make_products("rover", 18, start=1000, interval=60),
        make_products("lander", 200, destination=destination, interval=60),
    ]
    options = {"storage": {"relay": 100 * MEGABYTE}, "settings": SMALL_FRAGMENTS}
    scenario = make_scenario(contacts, flows, **options)
    assert count_delivered(scenario)[:2] == [15, 18]
    senders = build_run_config(scenario).routing_tables["overloaded_pairs"][0]
    assert [scenario.plan.nodes[node].name for node in senders] == ["lander", "relay"]


def test_overloaded_node_holds_only_the_products_that_do_not_fit():
    """No image has the margin for repairs, but the archive does not need their pass."""
    flows = [
        make_products("rover", 60, start=1000, interval=10, lifetime=2 * HOUR),
        make_products("rover", 18, start=1000, interval=60),
    ]
    scenario = make_scenario(ROVER_CONTACTS, flows, settings=SMALL_FRAGMENTS)
    assert count_delivered(scenario) == [19, 18]


@pytest.mark.parametrize("planner", ["auto", "quotas"])
def test_deadline_strands_no_bundle_at_the_only_timely_relay(planner):
    contacts = [
        *make_bidirectional_contacts("early", "earth", 12_000, 12_900, 200_000, 60),
        *make_bidirectional_contacts("late", "earth", 30_000, 33_600, 200_000, 60),
    ]
    for rover, start in (("rover1", 5000), ("rover2", 6000)):
        for relay, time in (("early", start), ("late", start + 3000)):
            contacts += make_bidirectional_contacts(rover, relay, time, time + 900, 200_000, 0.01)
    options = {"size": 10_000, "interval": 2, "lifetime": 40_000, "deadline": 15_000}
    flows = [make_products(rover, 2000, **options) for rover in ("rover1", "rover2")]
    scenario = make_scenario(contacts, flows, end=50_000, settings=[f"routing.planner={planner}"])
    assert count_delivered(scenario) == [2000, 2000]


def list_downlinks(sender="orbiter", second_duration=HOUR):
    """Return passes that carry 88, 88 and 176 products."""
    times = [(10_000, HOUR), (30_000, second_duration), (60_000, 2 * HOUR)]
    return [
        ("earth", sender, 0, 80_000, 256_000, 600),
        *((sender, "earth", start, start + duration, 200_000, 600) for start, duration in times),
    ]


QUICKLOOK = make_products("orbiter", 85, interval=10, deadline=15_000)
SCIENCE = make_products("orbiter", 160, interval=10, lifetime=40_000)
NO_PLANNER = {"settings": ["routing.planner=none"]}


@pytest.mark.parametrize("planner", ["auto", "none"])
@pytest.mark.parametrize(
    "science",
    [
        [SCIENCE],
        [SCIENCE | {"count": 80}, SCIENCE | {"count": 80, "start": 20_000, "lifetime": 20_000}],
        [SCIENCE | {"count": 16_000, "size": 9800, "interval": 0.1}],
    ],
    ids=["waiting", "created later", "packets"],
)
def test_deadline_takes_no_pass_that_another_flow_needs(science, planner):
    settings = [f"routing.planner={planner}"]
    scenario = make_scenario(list_downlinks(), [QUICKLOOK, *science], settings=settings)
    assert count_delivered(scenario) == [flow["count"] for flow in (QUICKLOOK, *science)]


def test_plan_update_that_removes_the_slack_suspends_a_deadline():
    updates = [(5000, list_downlinks())]
    contacts = list_downlinks(second_duration=3 * HOUR)
    scenario = make_scenario(contacts, [QUICKLOOK, SCIENCE], plan_updates=updates, **NO_PLANNER)
    assert count_delivered(scenario) == [85, 160]


@pytest.mark.parametrize(
    "excess",
    [
        SCIENCE | {"count": 400, "priority": BULK},
        SCIENCE | {"count": 400, "source": "lander"},
    ],
    ids=["lower priority", "other link"],
)
def test_deadline_is_met_beside_an_overload_that_it_cannot_worsen(excess):
    contacts = list_downlinks() + list_downlinks("lander")
    flows = [QUICKLOOK | {"start": 2000}, make_products("orbiter", 60), excess]
    quicklook = replay_flows(make_scenario(contacts, flows, **NO_PLANNER))[0]
    assert (quicklook.bundles.delivered, quicklook.late) == (85, 0)


def test_deadline_is_met_after_an_overload():
    flows = [
        QUICKLOOK | {"start": 20_000},
        make_products("orbiter", 60, start=16_000),
        SCIENCE | {"lifetime": 14_000},
    ]
    quicklook = replay_flows(make_scenario(list_downlinks(), flows, **NO_PLANNER))[0]
    assert (quicklook.bundles.delivered, quicklook.late) == (85, 0)


@pytest.mark.parametrize(
    ("rate", "delay", "size", "lifetime"), [(256e3, 600, 20, 1000), (1e8, 1, 100, 6.5)]
)
def test_product_that_is_late_on_one_link_takes_two(rate, delay, size, lifetime):
    contacts = [("orbiter", "earth", 0, 7 * 86_400, rate, delay, 0, band) for band in ("x", "ka")]
    contacts.append(("earth", "orbiter", 0, 7 * 86_400, rate, delay, 0, "x"))
    flow = make_products("orbiter", 2, size * MEGABYTE, interval=6 * HOUR, lifetime=lifetime)
    assert count_delivered(make_scenario(contacts, [flow])) == [2]


@pytest.mark.parametrize("node", ["orbiter", "earth"])
def test_restarts_discard_little_of_a_product(node):
    contacts = make_bidirectional_contacts("orbiter", "earth", 0, 30 * 86_400, 64_000, 600)
    flow = make_products("orbiter", 1, 100 * MEGABYTE, lifetime=86_400)
    crashes = [(node, hour * HOUR, 60) for hour in range(3, 24, 3)]
    assert count_delivered(make_scenario(contacts, [flow], crashes=crashes)) == [1]


def test_deadline_takes_no_quota_of_a_lower_priority():
    """The images can take either relay, and the bulk at the early one needs all of its pass."""
    contacts = [
        *make_bidirectional_contacts("early", "earth", 12_000, 12_900, 200_000, 60),
        *make_bidirectional_contacts("late", "earth", 30_000, 33_600, 200_000, 60),
        *make_bidirectional_contacts("rover", "early", 5000, 5900, 200_000, 0.01),
        *make_bidirectional_contacts("rover", "late", 8000, 8900, 200_000, 0.01),
    ]
    options = {"size": 10_000, "interval": 2, "lifetime": 40_000}
    flows = [
        make_products("rover", 1200, deadline=15_000, **options),
        make_products("early", 2000, priority=BULK, **options),
    ]
    assert count_delivered(make_scenario(contacts, flows, end=50_000)) == [1200, 2000]


@pytest.mark.parametrize("deadline", [None, 1600])
def test_deadline_keeps_the_copies_that_precede_bulk_in_the_last_pass(deadline):
    """No repair can follow the pass, so a product without a copy is lost."""
    contacts = make_bidirectional_contacts("orbiter", "earth", 0, 900, 1e6, 600, 0.002)
    flows = [
        make_products("orbiter", 3, 5 * MEGABYTE, lifetime=3000, deadline=deadline),
        make_products("orbiter", 4000, 30_000, interval=0.01, priority=BULK),
    ]
    assert count_delivered(make_scenario(contacts, flows, end=5000, **NO_PLANNER))[0] == 3
