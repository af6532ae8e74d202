"""A client's submission is fragmented for a route that it can still take."""

import tarfile
from dataclasses import replace
from pathlib import Path

import pytest

from lighttime.client import Client
from lighttime.emulator.client_fragments import FragmentSizer
from lighttime.plan.constants import NORMAL, SECOND
from lighttime.plan.model import Endpoint, Policy
from lighttime.protocol.bp.header import Header
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import load_run_config
from tests.support.cluster import wait_until
from tests.support.live_run import PLAN_END, start_live_run
from tests.support.scenarios import both_ways, make_scenario

SIZE = 900_000
PASS_VOLUME = 480_000
SHORT_PASSES = [
    contact
    for start in range(0, 300_000, 600)
    for contact in both_ways("rover", "earth", start, start + 120, 32_000)
]


def make_relay_scenario(start, end):
    relay = both_ways("rover", "relay", start, end, 2e6) + both_ways("relay", "earth", 0, PLAN_END)
    return make_scenario(SHORT_PASSES + relay, end=PLAN_END)


@pytest.mark.parametrize(
    ("relay_pass", "is_forbidden", "is_reduced"),
    [
        ((2000, 3000), False, False),
        ((2000, 3000), True, True),
        ((0, 100), False, True),
        ((50_000, 60_000), False, True),
    ],
    ids=["usable", "forbidden", "ended", "after the lifetime"],
)
def test_size_is_reduced_only_if_the_wide_path_is_unusable(relay_pass, is_forbidden, is_reduced):
    run_config = build_run_config(make_relay_scenario(*relay_pass))
    if is_forbidden:
        policies = [Policy(2, Endpoint(0, 1), Endpoint(1, 1), 0)]
        run_config = replace(run_config, plan=replace(run_config.plan, policies=policies))
    now, lifetime = 1000 * SECOND, 10_000 * SECOND
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, now, 0, lifetime, SIZE, 0, SIZE, 0)
    size = FragmentSizer(run_config, 0).limit_fragment_size(header, 1_000_000, now)
    assert PASS_VOLUME / 16 < size <= PASS_VOLUME / 4 if is_reduced else size == 1_000_000


def test_size_is_kept_if_the_lifetime_is_too_short_for_all_fragments():
    run_config = build_run_config(make_relay_scenario(50_000, 60_000))
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, 60 * SECOND, SIZE, 0, SIZE, 0)
    assert FragmentSizer(run_config, 0).limit_fragment_size(header, 1_000_000, 0) == 1_000_000


@pytest.mark.parametrize("archive_name", ["version-1-runs.tar.xz", "version-2-runs.tar.xz"])
def test_size_is_chosen_with_the_tables_of_an_earlier_release(archive_name, tmp_path):
    with tarfile.open(Path(__file__).parent / "data" / archive_name) as archive:
        archive.extractall(tmp_path, filter="data")
    run_config = load_run_config(tmp_path / "interrupted/input")
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, run_config.plan.end, 2000, 0, 2000, 0)
    assert FragmentSizer(run_config, 0).limit_fragment_size(header, 4000, 0) == 4000


def test_file_arrives_through_short_passes_after_the_only_wide_one(tmp_path):
    scenario = make_relay_scenario(0, 100)
    with start_live_run(tmp_path, scenario, speed=2000) as run, Client(run.directory) as client:
        wait_until(lambda: run.get_status().plan_time_s > 100, "the relay pass has ended")
        client.submit("rover", "earth", bytes(SIZE))
        assert client.open_receiver("earth").receive(30).payload == bytes(SIZE)
