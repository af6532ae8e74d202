"""The proved limit against replays at the loads that `--load` creates."""

import re
from dataclasses import replace
from random import Random

import pytest
from msgspec import structs

from lighttime.plan.constants import SECOND
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.resolve import build_run_config
from lighttime.solvers.bottleneck import assess_capacity
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from tests.support.small_networks import make_random_relay_scenario, make_random_scenario

# The first pass carries 120 kB, and the second 12 MB.
PASSES = make_bidirectional_contacts("a", "b", 0, 120, 8000, 1) + make_bidirectional_contacts(
    "a", "b", 1000, 2200, 80_000, 1
)
CONDITION = " if submission times stay the same"


def assess_scenario(scenario):
    run_config = build_run_config(scenario, payload_mode="virtual")
    return assess_capacity(run_config.plan, run_config.actual, run_config.settings)


def parse_limit(text):
    """Return the least multiple of the traffic above which `text` says that data is lost."""
    match = re.search(r"([\d.e-]+) times (?:the forecast|that fits)", text)
    return float(match[1]) if match else 1.0


def is_delivered(scenario, load):
    run_config = build_run_config(scenario, payload_mode="virtual", load=load)
    return measure_replay(run_config, ReplayLimits()).outcome.is_complete


def make_list(urgent_size):
    """Return 10 rows, of which only the second must use the first pass."""
    rows = [(0, 10_000, 3000), (1, urgent_size, 500)]
    rows += [(200 + index, 10_000, 3000) for index in range(8)]
    return make_scenario(PASSES, [make_flow("a", "b", submissions=rows)])


def make_backlog(backlog_size):
    flows = [
        make_flow("a", "b", submissions=[(0, backlog_size)], is_backlog=True),
        make_flow("a", "b", submissions=[(10 * index, 10_000) for index in range(100)]),
    ]
    return make_scenario(PASSES, flows)


@pytest.mark.parametrize(
    ("scenario", "max_limit"),
    [
        pytest.param(make_list(100_000), 2.1, id="row-that-is-not-repeated"),
        pytest.param(make_list(600_000), 1, id="row-that-is-omitted"),
        pytest.param(make_backlog(9_000_000), 4.6, id="backlog-that-is-not-scaled"),
        pytest.param(make_random_relay_scenario(Random(408)), 1, id="thinned-relay-flows"),
        pytest.param(make_random_scenario(Random(397)), 1, id="thinned-flows"),
    ],
)
def test_no_load_above_the_limit_delivers_everything(scenario, max_limit):
    limit = parse_limit(assess_scenario(scenario).bottleneck)
    assert limit <= max_limit
    assert not any(is_delivered(scenario, factor * limit) for factor in (1.005, 1.1, 1.5))


def test_overload_states_the_multiple_if_thinning_confirms_it():
    scenario = make_scenario(PASSES, [make_flow("a", "b", count=303, size=100_000)])
    text = assess_scenario(scenario).bottleneck
    expected = "a->b (12.1 MB), at the forecast traffic; at most 0.4 times that fits"
    assert text == expected + CONDITION


def test_limit_names_no_path_through_a_node_without_transit():
    contacts = make_bidirectional_contacts("lander", "relay", 0, 100) + make_bidirectional_contacts(
        "relay", "rover", 200, 300, 8000
    )
    contacts += make_bidirectional_contacts(
        "rover", "earth", 400, 500
    ) + make_bidirectional_contacts("relay", "earth", 900, 2000)
    flows = [
        make_flow("lander", "earth", size=1_000_000, lifetime=800),
        make_flow("rover", "earth", size=1_250_000),
        make_flow("earth", "rover"),
    ]
    text = assess_scenario(make_scenario(contacts, flows, non_transit=["rover"])).bottleneck
    assert text.startswith("rover->earth") and "1 MB has no permitted route" in text


@pytest.mark.parametrize(("planned_rate", "planned_size"), [(8000, 100_000), (800_000, 500_000)])
def test_planned_bound_is_lower_only_if_the_actual_contacts_are_faster(planned_rate, planned_size):
    planned, actual = (
        make_bidirectional_contacts("a", "b", 0, 100, rate, 0) for rate in (planned_rate, 80_000)
    )
    scenario = make_scenario(planned, [make_flow("a", "b", size=500_000)], actual=actual)
    assessment = assess_scenario(scenario)
    assert (assessment.planned_bytes, assessment.actual_bytes) == (planned_size, 500_000)


def make_random_lists(random):
    """Return up to three short lists with log-normal sizes, and sometimes a backlog."""
    contacts = []
    for *ends, delay in (
        ("rover", "relay", 0.01),
        ("relay", "earth", 200),
        ("lander", "relay", 0.01),
        ("rover", "earth", 200),
    ):
        start = random.uniform(0, 500)
        while start < 8000:
            end = start + random.choice([100, 600])
            contacts += make_bidirectional_contacts(
                *ends, start, end, random.choice([2e4, 2e5]), delay
            )
            start = end + random.uniform(300, 3000)

    def draw_row():
        time, size = random.uniform(0, 5000), int(random.lognormvariate(10.5, 1.3)) + 10
        return time, size, random.choice([3000, 9000, 9000])

    pairs = [("rover", "earth"), ("lander", "earth"), ("earth", "rover")][: random.randint(1, 3)]
    flows = [
        make_flow(*pair, submissions=sorted(draw_row() for _ in range(random.randint(2, 25))))
        for pair in pairs
    ]
    if random.random() < 0.4:
        rows = [(0, random.choice([300_000, 1_500_000]))]
        flows.append(make_flow("relay", "earth", submissions=rows, is_backlog=True))
    storage = {"relay": random.choice([3_000_000, 20_000_000])}
    return make_scenario(contacts, flows, storage=storage, non_transit=["rover", "lander"])


@pytest.mark.parametrize("seed", [1000, 1001, 1002, 1055])
def test_list_does_not_fit_just_above_its_limit(seed):
    scenario = make_random_lists(Random(seed))
    text = assess_scenario(scenario).bottleneck
    assert CONDITION not in text
    limit = parse_limit(text)
    assert not any(is_delivered(scenario, factor * limit) for factor in (1, 1.01, 1.02, 1.04))


def make_short_periodic_flows(seed, periodic_count):
    random = Random(seed)
    scenario = make_random_lists(random)
    flows = scenario.plan.flows[periodic_count:]
    for index, flow in enumerate(scenario.plan.flows[:periodic_count]):
        count = random.randint(2, 25)
        interval = random.randint(50, 5000 // count) * SECOND
        end = flow.start + count * interval
        flows.insert(index, structs.replace(flow, submissions=None, interval=interval, end=end))
    return replace(scenario, plan=replace(scenario.plan, flows=flows))


def multiply_sizes(scenario, factor):
    flows = []
    for flow in scenario.plan.flows:
        rows = flow.submissions
        rows = rows and structs.replace(rows, sizes=(rows.sizes * factor).astype(rows.sizes.dtype))
        flows.append(structs.replace(flow, size=int(flow.size * factor), submissions=rows))
    return replace(scenario, plan=replace(scenario.plan, flows=flows))


def test_short_periodic_flows_do_not_fit_just_above_their_limit():
    scenario = make_short_periodic_flows(73, 3)
    limit = parse_limit(assess_scenario(scenario).bottleneck)
    assert not any(is_delivered(scenario, factor * limit) for factor in (1.003, 1.01, 1.05))


def test_limit_states_its_condition_where_moved_submissions_fit_above_it():
    scenario = make_short_periodic_flows(326, 1)
    text = assess_scenario(scenario).bottleneck
    limit = parse_limit(text)
    assert is_delivered(scenario, 1.05 * limit)
    assert "an upper bound on what fits" + CONDITION in text
    for factor in (1.003, 1.01, 1.05):
        assert not is_delivered(multiply_sizes(scenario, factor * limit), 1)


def test_bound_sees_that_a_large_submission_exceeds_its_pass():
    contacts = []
    for start in range(0, 14_400, 3600):
        contacts += make_bidirectional_contacts("rover", "orbiter", start, start + 600, 1e6, 0.01)
        contacts += make_bidirectional_contacts(
            "orbiter", "earth", start + 1200, start + 2400, 2e5, 300
        )
    rows = [(7000, 40_000_000, 3600), (12_000, 1000, 3600)]
    scenario = make_scenario(contacts, [make_flow("rover", "earth", submissions=rows)])
    assert assess_scenario(scenario).planned_bytes < 31_000_000
