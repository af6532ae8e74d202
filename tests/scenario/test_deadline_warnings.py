"""The warnings about unattainable deadlines, against a brute-force search and against replays."""

import re
from dataclasses import replace
from random import Random

import numpy as np
import pytest
from msgspec import structs

from lighttime.plan.constants import SECOND
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.reachability import find_flow_warnings
from lighttime.scenario.resolve import build_run_config
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)

PLAN_END_S = 600


def make_random_contacts(random):
    """Use whole seconds, so that arrivals often equal deadlines and the ends of contacts."""
    contacts = []
    for pair in ("ab", "ac", "bc", "bd", "cd"):
        start = random.randrange(60)
        while start < PLAN_END_S:
            end = min(PLAN_END_S, start + random.randint(1, 60))
            contacts += make_bidirectional_contacts(
                *pair, start, end, 1e9, random.choice([0, 1, 5, 20])
            )
            start = end + random.randint(1, 120)
    return contacts


def search_arrival(contacts, time, processing_delay):
    """Return the earliest arrival at d in seconds, by relaxing all contacts until none improves."""
    arrivals = dict.fromkeys("bcd", np.inf) | {"a": time}
    for _ in arrivals:
        for source, destination, start, end, _, delay in contacts:
            if arrivals[source] < end:
                arrival = max(arrivals[source], start) + delay + processing_delay
                arrivals[destination] = min(arrivals[destination], arrival)
    return arrivals["d"]


def parse_count(warnings, pattern):
    matches = [match for text in warnings if (match := re.search(pattern, text))]
    return [int(group.replace(",", "")) for group in matches[0].groups()] if matches else [0, 0]


def list_warnings(scenario):
    return find_flow_warnings(scenario.plan, scenario.settings)["flow0"]


def count_on_time(scenario):
    run_config = build_run_config(scenario, payload_mode="virtual")
    outcome = measure_replay(run_config, ReplayLimits()).outcome
    return sum(item.delivered_count - item.late_count for item in outcome.priorities)


def make_random_list(seed, row_count):
    """Return a scenario, and its counts of rows that have no route and that have only late ones."""
    random = Random(seed)
    contacts, processing_delay = make_random_contacts(random), random.choice([1, 2])
    times = sorted(random.randrange(4 * PLAN_END_S) / 4 for _ in range(row_count))
    arrivals = np.array([search_arrival(contacts, time, processing_delay) for time in times])
    latencies = (arrivals.clip(max=PLAN_END_S) - times) * SECOND
    offsets = random.choices([-SECOND, -1, 0, 1, SECOND], k=row_count)
    deadlines = (latencies.astype(np.int64) + offsets).clip(1)
    flow = make_flow("a", "d", submissions=[(time, 10) for time in times])
    settings = [f"processing_delay={processing_delay}s"]
    scenario = make_scenario(contacts, [flow], end=PLAN_END_S, settings=settings)
    (flow,) = scenario.plan.flows
    rows = structs.replace(flow.submissions, deadlines=deadlines)
    flow = structs.replace(flow, submissions=rows, deadline=int(deadlines.max()))
    is_routed = arrivals <= PLAN_END_S
    counts = (~is_routed).sum(), (is_routed & (latencies > deadlines)).sum()
    return replace(scenario, plan=replace(scenario.plan, flows=[flow])), *counts


@pytest.mark.parametrize(("seed", "row_count"), [*enumerate([40] * 20 + [520, 700, 2000])])
def test_counts_of_a_list_equal_those_of_a_brute_force_search(seed, row_count):
    scenario, unrouted_count, late_count = make_random_list(seed, row_count)
    warnings = list_warnings(scenario)
    assert parse_count(warnings, r"for the last ([\d,]+) of ([\d,]+)")[0] == unrouted_count
    counts = parse_count(warnings, r"any planned route for (\d+) of (\d+)")
    assert counts == [late_count, row_count - unrouted_count]


@pytest.mark.parametrize("seed", range(6))
def test_replay_delivers_on_time_no_more_than_the_warnings_admit(seed):
    scenario, unrouted_count, late_count = make_random_list(seed, 40)
    assert 0 < count_on_time(scenario) <= 40 - unrouted_count - late_count


@pytest.mark.parametrize("seed", range(5))
def test_count_of_a_periodic_flow_does_not_depend_on_other_flows(seed):
    contacts = make_random_contacts(Random(seed))
    flows = [make_flow("a", "d", count=400, interval=1, deadline=30)]
    flows += [make_flow("a", "b", count=500, start=index / 50) for index in range(1, 20)]
    arrivals = np.array([search_arrival(contacts, time, 1) for time in range(400)])
    is_late = (arrivals <= PLAN_END_S) & (arrivals - np.arange(400) > 30)
    warnings = list_warnings(make_scenario(contacts, flows, end=PLAN_END_S))
    assert parse_count(warnings, r"any planned route for (\d+) of (\d+)")[0] == is_late.sum()


def test_long_list_states_a_lower_bound_if_its_searches_are_exhausted(monkeypatch):
    monkeypatch.setattr("lighttime.scenario.reachability._MAX_SAMPLES_PER_SOURCE", 20)
    scenario, _, late_count = make_random_list(0, 700)
    count, _ = parse_count(list_warnings(scenario), r"route for at least (\d+) of (\d+)")
    assert 0 < count <= late_count


@pytest.mark.parametrize(("size", "warning_count"), [(9000, 0), (10_002, 1)])
def test_serialization_time_counts_against_the_deadline(size, warning_count):
    flow = make_flow("a", "b", size=size, deadline=100)
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 0, 1000, 800, 0), [flow])
    assert len(list_warnings(scenario)) == warning_count == 1 - count_on_time(scenario)


def test_unsent_green_bytes_count_against_the_deadline():
    flow = make_flow("a", "b", size=100_000, green_size=99_000, deadline=900)
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 0, 20, 8000), [flow], end=1000)
    assert count_on_time(scenario) == 0
    assert "a can send only 20 kB" in list_warnings(scenario)[0]


def test_warning_names_the_planned_routes_since_actual_ones_can_be_faster():
    flow, fault = make_flow("a", "b", deadline=50), make_fault("a", "b", delay=1)
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 1000, 1e6, 100), [flow], faults=[fault]
    )
    assert count_on_time(scenario) == 1
    assert "shorter than any planned route" in list_warnings(scenario)[0]


@pytest.mark.parametrize(
    ("start", "expected"),
    [
        (600, "the deadlines of 10 s to 9 min are shorter than any planned route for 2 of 2"),
        (0, "the deadlines of 10 s to 9 min are too short for 2 of 2"),
    ],
)
def test_warning_states_the_range_of_different_deadlines(start, expected):
    flow = make_flow("a", "b", submissions=[(0, 900_000), (500, 900_000)])
    scenario = make_scenario(make_bidirectional_contacts("a", "b", start, 4000, 8000, 1), [flow])
    (flow,) = scenario.plan.flows
    rows = structs.replace(flow.submissions, deadlines=np.array([540, 10]) * SECOND)
    flow = structs.replace(flow, submissions=rows, deadline=540 * SECOND)
    assert (
        expected in list_warnings(replace(scenario, plan=replace(scenario.plan, flows=[flow])))[0]
    )
