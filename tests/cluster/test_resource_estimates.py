"""The estimates against peaks that `benchmarks/resource_peaks.py` measures on 32 cores."""

import os

import pytest

from lighttime.cluster.launch.preflight import estimate_resources
from lighttime.scenario.resolve import build_run_config
from tests.support.scenarios import both_ways, make_flow, make_scenario

DAY_S = 86_400
MEGABYTE = 10**6


def make_chain(days, size, interval, rate, period=7200, pass_duration=900, track_duration=14_400):
    end, delay = int((days + 1.5) * DAY_S), 600
    contacts = both_ways("station", "operations", 0, end, 1e9, 0.02)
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
        (ONE_FILE, "virtual", "expected_disk_bytes", 14),
        (ONE_FILE, "real", "expected_memory_bytes", 289),
        (MANY_FILES, "real", "expected_disk_bytes", 3041),
        (MANY_FILES, "real", "in_process_memory_bytes", 1042),
        (MANY_WEEKS, "virtual", "expected_disk_bytes", 1098),
        (MANY_WEEKS, "virtual", "expected_memory_bytes", 1739),
        (MANY_WEEKS, "virtual", "in_process_memory_bytes", 6946),
    ],
)
def test_estimate_is_within_a_factor_of_the_measured_peak(
    chain, payload_mode, field, measured_megabytes, monkeypatch
):
    plan = build_run_config(make_chain(*chain)).plan
    monkeypatch.setattr(os, "sched_getaffinity", lambda _: range(32))
    estimate = getattr(estimate_resources(plan, payload_mode), field)
    assert 1 / 1.5 < estimate / (measured_megabytes * MEGABYTE) < 1.5


def test_slow_disk_estimate_covers_the_spread_of_repeated_runs():
    plan = build_run_config(make_chain(42, 64_000, 60, 1e6)).plan
    estimate = estimate_resources(plan, "real")
    assert 1145 * MEGABYTE < estimate.lagging_disk_bytes < 4000 * MEGABYTE  # measured: 545 to 1145
    estimate = estimate_resources(plan, "virtual")
    assert estimate.lagging_disk_bytes == estimate.expected_disk_bytes
