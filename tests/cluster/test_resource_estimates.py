"""The estimates against peaks that `benchmarks/resource_peaks.py` measures on 32 cores."""

import os
from dataclasses import replace

import pytest
from msgspec import structs

from lighttime.cluster.launch.preflight import estimate_resources
from lighttime.plan.constants import UNLIMITED
from lighttime.scenario.resolve import build_run_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

DAY_S = 86_400
MEGABYTE = 10**6


def make_chain(days, size, interval, rate, period=7200, pass_duration=900, track_duration=14_400):
    end, delay = int((days + 1.5) * DAY_S), 600
    contacts = make_bidirectional_contacts("station", "operations", 0, end, 1e9, 0.02)
    for start in range(600, end, period):
        contacts.append(("rover", "orbiter", start, start + pass_duration, rate, 0.01, 0.001))
        contacts.append(("orbiter", "rover", start, start + pass_duration, rate / 10, 0.01, 0.001))
    for start in range(0, end, 28_800):
        track_end = start + track_duration
        contacts.append(("orbiter", "station", start, track_end, rate / 2, delay, 0.001))
        contacts.append(("station", "orbiter", start, track_end + 1200, rate / 100, delay, 0.001))
    count = max(1, int(days * DAY_S / interval))
    flow = make_flow(
        "rover", "operations", count=count, size=size, interval=interval, lifetime=3 * DAY_S
    )
    return make_scenario(contacts, [flow])


ONE_FILE = 0.01, 300 * MEGABYTE, DAY_S, 50e6
MANY_FILES = 3, 50 * MEGABYTE, 7200, 50e6
MANY_WEEKS = 300, 2000, 30, 1e6, 3600, 3000, 25_920


@pytest.mark.parametrize(
    ("chain", "payload_mode", "field", "measured_megabytes"),
    [
        (ONE_FILE, "real", "expected_disk_bytes", 1294),
        (ONE_FILE, "virtual", "expected_disk_bytes", 1.4),
        (ONE_FILE, "real", "expected_memory_bytes", 289),
        (MANY_FILES, "real", "expected_disk_bytes", 1930),
        (MANY_FILES, "real", "in_process_memory_bytes", 1042),
        (MANY_WEEKS, "virtual", "expected_disk_bytes", 1098),
        (MANY_WEEKS, "virtual", "expected_memory_bytes", 1739),
        (MANY_WEEKS, "virtual", "in_process_memory_bytes", 1810),
    ],
)
def test_estimate_is_within_a_factor_of_the_measured_peak(
    chain, payload_mode, field, measured_megabytes, monkeypatch
):
    plan = build_run_config(make_chain(*chain)).plan
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))
    estimate = getattr(estimate_resources(plan, payload_mode), field)
    assert 1 / 1.5 < estimate / (measured_megabytes * MEGABYTE) < 1.5


def limit_storage(scenario, size):
    nodes = [structs.replace(node, storage_bytes=size) for node in scenario.plan.nodes]
    return replace(scenario, plan=replace(scenario.plan, nodes=nodes))


@pytest.mark.parametrize(
    ("chain", "storage_bytes", "measured_megabytes"),
    [
        (ONE_FILE, UNLIMITED, 1300),
        (MANY_FILES, UNLIMITED, 1930),
        ((42, 64_000, 60, 1e6), UNLIMITED, 1180),
        ((4, 20 * MEGABYTE, 1800, 50e6), 200 * MEGABYTE, 2030),
        ((3, 64_000, 4, 50e6, 1800, 1500, 27_000), 30 * MEGABYTE, 1520),
        ((6, MEGABYTE, 60, 50e6, 1800, 1500, 27_000), 100 * MEGABYTE, 1400),
    ],
)
def test_disk_bounds_enclose_the_measured_peak(chain, storage_bytes, measured_megabytes):
    plan = build_run_config(limit_storage(make_chain(*chain), storage_bytes)).plan
    estimate = estimate_resources(plan, "real")
    assert estimate.min_disk_bytes < measured_megabytes * MEGABYTE < estimate.max_disk_bytes
    assert estimate.min_disk_bytes < estimate.expected_disk_bytes < estimate.max_disk_bytes
    assert estimate.expected_disk_bytes > 0.9 * measured_megabytes * MEGABYTE
    estimate = estimate_resources(plan, "virtual")
    assert estimate.max_disk_bytes == estimate.expected_disk_bytes


def test_released_bytes_of_many_nodes_are_limited_by_the_disk_rate():
    leaves = [f"leaf{index}" for index in range(200)]
    contacts = [
        row for leaf in leaves for row in make_bidirectional_contacts(leaf, "hub", 0, DAY_S, 1e8)
    ]
    flows = [make_flow(leaf, "hub", count=20, size=10 * MEGABYTE, interval=4000) for leaf in leaves]
    plan = build_run_config(make_scenario(contacts, flows)).plan
    # 80 GB are stored in all.
    assert estimate_resources(plan).expected_disk_bytes < 15_000 * MEGABYTE


def test_upper_disk_bound_follows_the_budgets_and_not_the_traffic():
    plan = build_run_config(limit_storage(make_chain(30, 64_000, 4, 50e6), 30 * MEGABYTE)).plan
    payload_size = estimate_resources(plan).max_disk_bytes
    payload_size -= estimate_resources(plan, "virtual").max_disk_bytes
    assert payload_size == pytest.approx(4 * (2 * (30 + 256 + 2) + 34) * MEGABYTE, rel=0.01)


@pytest.mark.parametrize(
    ("flow", "storage_bytes"),
    [
        pytest.param(make_flow("a", "b", size=10**11), 10**10, id="refused-submission"),
        pytest.param(make_flow("a", "a", count=100, size=10**8), UNLIMITED, id="local-delivery"),
        pytest.param(
            make_flow(
                "a", "b", submissions=[(0, 1, 9000), *((10 * i, 10**8, 5) for i in range(1, 100))]
            ),
            UNLIMITED,
            id="rows-with-short-lifetimes",
        ),
    ],
)
def test_run_is_not_refused_for_bytes_that_no_store_holds(flow, storage_bytes):
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 5000, 5100), [flow], storage={"a": storage_bytes}
    )
    assert estimate_resources(scenario.plan).min_disk_bytes < 110 * MEGABYTE
