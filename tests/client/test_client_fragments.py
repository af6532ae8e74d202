"""A client's submission is fragmented for a route that it can still take."""

from dataclasses import replace
from pathlib import Path
from unittest.mock import Mock

import pytest

from lighttime.client import Client, Submission
from lighttime.emulator.client_fragments import FragmentSizer
from lighttime.plan.constants import NORMAL, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.fragments import compute_charge
from lighttime.plan.model import Endpoint, Policy
from lighttime.protocol.bp.header import Header
from lighttime.scenario.model import LinkFault
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import load_run_config
from tests.support.archives import extract_archive
from tests.support.cluster import TIMEOUT_S, wait_until
from tests.support.live_run import PLAN_END, make_chain_scenario, start_live_run
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_flow,
    make_run_config,
    make_scenario,
)

SIZE = 900_000
PASS_VOLUME = 480_000
SHORT_PASSES = [
    contact
    for start in range(0, 300_000, 600)
    for contact in make_bidirectional_contacts("rover", "earth", start, start + 120, 32_000)
]


def make_relay_scenario(start, end, pass_count=1, **options):
    relay = make_bidirectional_contacts("relay", "earth", 0, PLAN_END)
    for offset in range(0, 2000 * pass_count, 2000):
        relay += make_bidirectional_contacts("rover", "relay", start + offset, end + offset, 2e6)
    return make_scenario(SHORT_PASSES + relay, end=PLAN_END, **options)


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
    extract_archive(Path(__file__).parent / "data" / archive_name, tmp_path)
    run_config = load_run_config(tmp_path / "interrupted/input")
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, run_config.plan.end, 2000, 0, 2000, 0)
    assert FragmentSizer(run_config, 0).limit_fragment_size(header, 4000, 0) == 4000


def test_file_arrives_through_short_passes_after_the_only_wide_one(tmp_path):
    scenario = make_relay_scenario(0, 100)
    with start_live_run(tmp_path, scenario, speed=2000) as run, Client(run.directory) as client:
        wait_until(lambda: run.get_status().plan_time_s > 100, "the relay pass has ended")
        client.submit("rover", "earth", bytes(SIZE))
        assert client.open_receiver("earth").receive(30).payload == bytes(SIZE)


def test_size_is_kept_if_the_short_passes_cannot_carry_the_submission():
    contacts = make_bidirectional_contacts(
        "rover", "relay", 0, PLAN_END
    ) + make_bidirectional_contacts("relay", "earth", 0, PLAN_END)
    run_config = build_run_config(make_scenario(SHORT_PASSES[:2] + contacts, end=PLAN_END))
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, 10_000 * SECOND, SIZE, 0, SIZE, 0)
    assert FragmentSizer(run_config, 0).limit_fragment_size(header, 1_000_000, 0) == 1_000_000


def test_size_is_reduced_only_once_the_stored_bytes_fill_the_wide_pass():
    run_config = build_run_config(make_relay_scenario(2000, 3000))
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, 10_000 * SECOND, SIZE, 0, SIZE, 0)
    sizer = FragmentSizer(run_config, 0)
    assert sizer.limit_fragment_size(header, 1_000_000, 0, 200_000_000) == 1_000_000
    assert sizer.limit_fragment_size(header, 1_000_000, 0, 220_000_000) < 1_000_000


def test_size_is_kept_if_the_short_passes_cannot_carry_the_excess_of_the_stored_bytes():
    run_config = build_run_config(make_relay_scenario(2000, 3000))
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, 10_000 * SECOND, SIZE, 0, SIZE, 0)
    sizer = FragmentSizer(run_config, 0)
    assert sizer.limit_fragment_size(header, 1_000_000, 0, 300_000_000) == 1_000_000


@pytest.mark.parametrize("pass_count", [15, 16, 17, 100])
def test_size_is_reduced_if_many_final_wide_passes_are_full(pass_count):
    run_config = build_run_config(make_relay_scenario(10_000, 10_005, pass_count))
    lifetime = (8100 + 2000 * pass_count) * SECOND  # no short pass follows the last wide one
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, lifetime, SIZE, 0, SIZE, 0)
    sizer = FragmentSizer(run_config, 0)
    assert sizer.limit_fragment_size(header, 1_000_000, 0, (pass_count + 1) * SIZE) < 1_000_000
    assert sizer.limit_fragment_size(header, 1_000_000, 0, (pass_count - 1) * SIZE) == 1_000_000


@pytest.mark.parametrize(
    ("pass_count", "is_lost", "file_count"),
    [
        (2, False, 6),
        (1, True, 1),
    ],
)
def test_files_that_miss_the_wide_passes_take_short_ones(tmp_path, pass_count, is_lost, file_count):
    scenario = make_relay_scenario(40_000, 40_010, pass_count)
    if is_lost:
        links = scenario.plan.find_links(0, 2)
        scenario = replace(scenario, faults=[LinkFault(links, outage=True)])
    with start_live_run(tmp_path, scenario, speed=5000) as run, Client(run.directory) as client:
        for _ in range(file_count):
            receipt = client.submit("rover", "earth", bytes(SIZE))
        if is_lost:  # a late submission would not show the expected failure
            assert receipt.creation_time < 40_000
        end_time = max(receipt.creation_time, 40_000) + 30_000
        receiver = client.open_receiver("earth")
        sizes = []
        while len(sizes) < file_count and run.get_status().plan_time_s < end_time:
            sizes += [bundle.size for bundle in receiver.receive_many(timeout=0.5)]
        assert sizes == [SIZE] * file_count


@pytest.mark.parametrize("stored_size", [150_000_000, 10**12])
def test_submissions_behind_a_backlog_take_few_route_searches(monkeypatch, stored_size):
    contacts = make_bidirectional_contacts("a", "b", 0, 10, 256_000)
    for start in range(100, 100_000, 100):
        contacts += make_bidirectional_contacts("a", "b", start, start + 10, 256_000)
    contacts.append(("c", "a", 4000, 4060, 2000))  # 15 kB, on no route from a to b
    sizer = FragmentSizer(make_run_config(contacts, payload_mode="virtual"), 0)
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, 0, 0, 10**6 * SECOND, 100_000, 0, 100_000, 0)
    monkeypatch.setattr(sizer, "_find_route", Mock(wraps=sizer._find_route))
    assert sizer.limit_fragment_size(header, 1_000_000, 0, stored_size) == 1_000_000
    assert sizer._find_route.call_count <= 32


def make_small_pass_sizer():
    """Two passes of 1 MB, and 1,000 passes of 5 kB at intervals of 1,000 s."""
    contacts = make_bidirectional_contacts(
        "rover", "earth", 0, 10, 4000
    ) + make_bidirectional_contacts("relay", "earth", 0, 10**6)
    for start in range(1000, 10**6, 1000):
        contacts += make_bidirectional_contacts("rover", "earth", start, start + 10, 4000)
    for start in (900_000, 901_000):
        contacts += make_bidirectional_contacts("rover", "relay", start, start + 10, 800_000)
    return FragmentSizer(make_run_config(contacts, payload_mode="virtual"), 0)


def make_header(size, origin, lifetime):
    timing = origin * SECOND, 0, lifetime * SECOND
    return Header(0, 0, 1, 1, 1, 0, 1, NORMAL, *timing, size, 0, size, 0)


def test_submissions_beyond_the_large_passes_share_their_route_searches(monkeypatch):
    sizer = make_small_pass_sizer()
    monkeypatch.setattr(sizer, "_find_route", Mock(wraps=sizer._find_route))
    sizes = []
    for index in range(400):
        header = make_header(10_000 + index, 100 + index, 10**6 - 7 * index)
        sizes.append(sizer.limit_fragment_size(header, 10**6, header.origin, index * 10_000))
    assert sizes[0] == sizes[-1] == 10**6
    assert sizes[250] < 5000
    assert sizer._find_route.call_count < 5 * len(sizes)


def test_small_passes_count_only_within_the_lifetime_of_each_submission():
    sizer = make_small_pass_sizer()
    for origin, lifetime, is_reduced in [
        (899_100, 100_000, True),
        (899_200, 10_000, False),
        (899_300, 100_000, True),
    ]:
        header = make_header(10_000, origin, lifetime)
        size = sizer.limit_fragment_size(header, 10**6, header.origin, 2_100_000)
        assert (size < 5000) == is_reduced


def test_small_passes_that_have_ended_do_not_count():
    sizer = make_small_pass_sizer()
    for origin, is_reduced in [(100, True), (899_100, False)]:
        header = make_header(10_000, origin, 10**6)
        size = sizer.limit_fragment_size(header, 10**6, header.origin, 2_600_000)
        assert (size < 5000) == is_reduced


@pytest.mark.parametrize(("endpoint", "size"), [("rover", 988_000), ("earth", 998_000)])
def test_submission_whose_fragments_fit_no_relay_is_refused(tmp_path, endpoint, size):
    scenario = make_chain_scenario(storage={endpoint: 1_000_000, "relay": 100_000})
    with start_live_run(tmp_path, scenario) as run, Client(run.directory) as client:
        with pytest.raises(InputError, match="too large for the relays of every path"):
            client.submit("rover", "earth", bytes(size))
        with pytest.raises(InputError, match="too large for the relays of every path"):
            client.check_submission("rover", Submission("earth", b""), size)
        client.submit("rover", "earth", bytes(980_000))
        assert len(client.open_receiver("earth").receive(TIMEOUT_S).payload) == 980_000


def make_small_relay_scenario(source_storage, relay_storage, direct_pass=(0, 0.001)):
    """The plan has a path without the relay, with one short pass."""
    contacts = make_bidirectional_contacts("rover", "earth", *direct_pass)
    for nodes in (("rover", "relay"), ("relay", "earth")):
        contacts += make_bidirectional_contacts(*nodes, 0, PLAN_END, 1e8)
    storage = {"rover": source_storage, "relay": relay_storage}
    return make_scenario(contacts, end=PLAN_END, storage=storage)


@pytest.mark.parametrize(
    ("direct_pass", "total_size"),
    [((0, 0.001), 9_820_000), ((2000, 2003, 2e6), 9_830_000), ((2000, 2020, 2e6), 9_830_000)],
)
def test_fragments_fit_in_the_relay_although_a_direct_pass_has_ended(direct_pass, total_size):
    """Or that pass is too short for the submission."""
    run_config = build_run_config(make_small_relay_scenario(10_000_000, 50_000, direct_pass))
    now, nodes = 1000 * SECOND, run_config.plan.nodes
    header = Header(0, 0, 1, 1, 1, 0, 1, NORMAL, now, 0, 100 * now, total_size, 0, total_size, 0)
    size = FragmentSizer(run_config, 0).limit_fragment_size(header, 1_000_000, now)
    assert compute_charge(total_size, size) <= nodes[0].bundle_capacity
    assert compute_charge(size, size) <= nodes[2].bundle_capacity


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="journal/bugs/fragments-exceed-relay.md"
)
def test_submission_that_only_an_ended_pass_could_carry_is_refused(tmp_path):
    scenario = make_small_relay_scenario(1_000_000, 100_000)
    with (
        start_live_run(tmp_path, scenario) as run,
        Client(run.directory) as client,
        pytest.raises(InputError, match="too large for the relays"),
    ):
        client.submit("rover", "earth", bytes(988_000))


def test_fragments_fit_in_the_relay_although_a_flow_has_no_route(tmp_path):
    def make_contacts(end):
        return make_bidirectional_contacts(
            "rover", "relay", 0, end, 1e8
        ) + make_bidirectional_contacts("relay", "earth", 0, end, 1e8)

    flow = make_flow("rover", "earth", size=900_000, start=PLAN_END - 1000)
    options = {"storage": {"relay": 100_000}, "end": PLAN_END, "actual": make_contacts(PLAN_END)}
    updates = [(5000, make_contacts(PLAN_END))]
    scenario = make_scenario(make_contacts(0.001), [flow], plan_updates=updates, **options)
    with start_live_run(tmp_path, scenario) as run, Client(run.directory) as client:
        client.submit("rover", "earth:9", bytes(500_000))
        assert len(client.open_receiver("earth:9").receive(TIMEOUT_S).payload) == 500_000
