"""The custody bound against replays."""

from dataclasses import replace
from random import Random

import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.ledger.columns import KIND_COLUMN, convert_rows
from lighttime.ledger.schema import REFUSE
from lighttime.plan.settings import Settings
from lighttime.protocol.bp.encoder import BundleEncoder
from lighttime.protocol.bp.header import Header
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.resolve import build_run_config
from lighttime.solvers import capacity, path_bound
from lighttime.solvers.bottleneck import assess_capacity
from lighttime.solvers.custody_bound import MIN_HEADER_SIZE, compute_custody_bound
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)
from tests.support.small_networks import make_random_relay_scenario, make_random_scenario

HOUR_S = 3600


def replay_load(scenario, load):
    run_config = build_run_config(scenario, payload_mode="virtual", load=load)
    return measure_replay(run_config, ReplayLimits()).outcome


def is_fully_delivered(scenario, load):
    outcome = replay_load(scenario, load)
    return outcome.delivered_bytes == outcome.offered_bytes


def assess_scenario(scenario, load=1.0):
    run_config = build_run_config(scenario, payload_mode="virtual", load=load)
    return assess_capacity(run_config.plan, run_config.actual, run_config.settings)


def parse_load(text):
    return float(text.split(", at ")[1].split()[0])


def list_refusing_nodes(scenario, load):
    ledgers = run_in_process(build_run_config(scenario, payload_mode="virtual", load=load))
    return [
        node.name
        for node, rows in zip(scenario.plan.nodes, ledgers, strict=True)
        if REFUSE in convert_rows(rows)[KIND_COLUMN]
    ]


def make_conjunction(is_planned=True, extra_flows=()):
    """Return 60 h of downlink, with no uplink from 30 to 44 h, which is after the first expiry."""
    contacts, uplink_gap = [], (30 * HOUR_S, 44 * HOUR_S)
    for start in range(0, 60 * HOUR_S, HOUR_S):
        contacts += make_bidirectional_contacts("rover", "orbiter", start, start + 300, 10**6, 0.01)
        downlink, uplink = make_bidirectional_contacts(
            "orbiter", "earth", start, start + 3000, 10**5, 100
        )
        is_silent = is_planned and uplink_gap[0] <= start < uplink_gap[1]
        contacts += [downlink] if is_silent else [downlink, uplink]
    flows = [
        make_flow("rover", "earth", count=660, size=20_000, interval=300, lifetime=24 * HOUR_S),
        make_flow("earth", "rover", count=5, interval=HOUR_S, lifetime=3 * HOUR_S),
    ]
    return make_scenario(
        contacts,
        [*flows, *extra_flows],
        faults=[] if is_planned else [make_fault("earth", "orbiter", *uplink_gap)],
        storage={"rover": 2_000_000, "orbiter": 3_000_000},
    )


@pytest.mark.parametrize("is_planned", [True, False])
def test_limit_counts_copies_that_await_the_uplink(is_planned):
    scenario = make_conjunction(is_planned)
    text = assess_scenario(scenario).bottleneck
    load = parse_load(text)
    assert text.startswith("orbiter storage (3 MB), rover storage (2 MB), at ")
    assert text.endswith("(with the outages and actual contacts)") != is_planned
    assert is_fully_delivered(scenario, load / 1.1)
    assert not is_fully_delivered(scenario, load)


def test_deliverable_bytes_exclude_the_overflow_of_a_conjunction():
    scenario = make_conjunction()
    bounds, outcome = assess_scenario(scenario, 2), replay_load(scenario, 2)
    lost_bytes = outcome.offered_bytes - outcome.delivered_bytes
    assert 0.75 * lost_bytes < bounds.offered_bytes - bounds.actual_bytes <= lost_bytes


def test_commands_that_expire_in_the_conjunction_do_not_hide_its_limit():
    command = make_flow("earth", "rover", start=32 * HOUR_S, lifetime=HOUR_S)
    text = assess_scenario(make_conjunction(extra_flows=[command])).bottleneck
    assert parse_load(text) == parse_load(assess_scenario(make_conjunction()).bottleneck)
    assert text.endswith("1 kB has no permitted route in time")


def test_store_that_only_unroutable_traffic_fills_is_not_named():
    flows = [make_flow("a", "b", count=100, start=100, lifetime=1000)]
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 10), flows, storage={"a": 50_000}, end=2000
    )
    assert assess_scenario(scenario).bottleneck.startswith("no link or store")


@pytest.mark.parametrize("seed", range(3))
def test_limit_is_the_source_that_overflows_first(seed, monkeypatch):
    # These are the limits that 10,000 nodes meet.
    monkeypatch.setattr(capacity, "_MAX_VERTEX_COUNT", 60)
    monkeypatch.setattr(path_bound, "_MAX_FLOW_COUNT", 0)
    random = Random(seed)
    contacts, flows, storage = (
        make_bidirectional_contacts("relay", "hub", 0, 20_000, 10**7, 0.01),
        [],
        {},
    )
    for index, margin in enumerate(random.sample([1.5, *range(2, 13)], 12)):
        name, period = f"sensor{index}", random.randint(1000, 3000)
        size, interval = random.choice([32, 100, 1000]), random.randint(10, 20)
        for start in range(random.randrange(period // 2), 19_000, period):
            contacts += make_bidirectional_contacts(name, "relay", start, start + 100, 10**5, 0.01)
        flows.append(make_flow(name, "hub", count=10_000 // interval, size=size, interval=interval))
        storage[name] = int(margin * (size + 256) * period / interval)
    scenario = make_scenario(contacts, flows, storage=storage, non_transit=storage)
    text = assess_scenario(scenario).bottleneck
    load = parse_load(text)
    assert list_refusing_nodes(scenario, load) == [text.split(" storage")[0]]
    assert is_fully_delivered(scenario, load / 1.1)


def test_signal_through_another_node_frees_the_store():
    contacts = [("a", "b", 0, 1000), ("b", "c", 0, 1000)]
    flows = [make_flow("b", "c", count=900)]

    def compute_max_load(contacts):
        plan = make_scenario(contacts, flows, storage={"b": 100_000}).plan
        return compute_custody_bound(plan, Settings()).max_load

    assert compute_max_load(contacts) < 0.1
    assert compute_max_load([*contacts, ("c", "a", 0, 1000)]) > 10


@pytest.mark.parametrize(
    ("make_random", "count", "min_replay_count"),
    [(make_random_relay_scenario, 20, 5), (make_random_scenario, 60, 3)],
)
def test_no_replay_exceeds_the_bound(make_random, count, min_replay_count):
    replay_count = 0
    for seed in range(count):
        scenario = make_random(Random(seed))
        run_config = build_run_config(scenario, payload_mode="virtual")
        plan = replace(run_config.plan, contacts=run_config.actual)
        bound = compute_custody_bound(plan, run_config.settings)
        if bound.deliverable_bytes < bound.offered_bytes:
            replay_count += 1
            assert replay_load(scenario, 1).delivered_bytes <= bound.deliverable_bytes, seed
        if bound.max_load < 10:
            replay_count += 1
            assert not is_fully_delivered(scenario, bound.max_load), seed
    assert replay_count >= min_replay_count


def test_min_header_size_is_that_of_the_smallest_fields():
    plan = replace(make_scenario(make_bidirectional_contacts("a", "b", 0, 10)).plan, epoch_ms=0)
    header = Header(0, 0, 1, 1, 1, 0, 1, 0, 0, 0, 0, 1, 0, 1)
    encoded = BundleEncoder(plan, 0).encode_bundle(header, 0, 0, 0, (), b"x")
    assert len(encoded) == MIN_HEADER_SIZE + 1


@pytest.mark.parametrize("contacts", [[], [("b", "a", 0, 10)]])
def test_source_without_contacts_holds_only_its_store(contacts):
    flows = [make_flow("a", "b", count=100, size=744)]
    plan = make_scenario(contacts, flows, storage={"a": 49_000}, end=1000).plan
    assert compute_custody_bound(plan, Settings()).max_load == pytest.approx(0.5)
