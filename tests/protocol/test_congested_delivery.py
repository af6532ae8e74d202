"""Delivery by `balanced` where lifetimes or storage bind."""

from itertools import pairwise

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import BULK, BUNDLE_STORAGE_OVERHEAD, EXPEDITED
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def make_mixed_lifetimes(loss=0.0, **options):
    """The early downlink has capacity for one flow. The last 100 of "short" miss the only pass."""
    contacts = [
        *make_bidirectional_contacts("long", "early", 400, 700),
        *make_bidirectional_contacts("short", "early", 897, 1200),
        *make_bidirectional_contacts("long", "late", 2000, 2300),
        *make_bidirectional_contacts("early", "earth", 3000, 3034, 1_000_000, 12, loss),
        *make_bidirectional_contacts("late", "earth", 9000, 9600),
    ]
    flows = [
        make_flow("long", "earth", count=300, size=10_000),
        make_flow("short", "earth", count=500, size=10_000, interval=3, lifetime=3200),
    ]
    return make_run_config(contacts, flows, payload_mode="virtual", **options)


SMALL_STORAGE = 3_050_000
# "flexible" needs no small store, and "captive" can fill it once, less twice its 2% reserve.
SMALL_RELAY_COUNT = 300 + int(0.96 * SMALL_STORAGE) // (10_000 + BUNDLE_STORAGE_OVERHEAD)


def make_small_relay(count=300, **options):
    """The custody signals for the first pass reach "small" after the second pass."""
    contacts = [
        *make_bidirectional_contacts("flexible", "large", 400, 700),
        *make_bidirectional_contacts("captive", "small", 1000, 1300),
        *make_bidirectional_contacts("flexible", "small", 2200, 2500),
        *make_bidirectional_contacts("small", "earth", 2000, 4000, 1_000_000, 600),
        *make_bidirectional_contacts("large", "earth", 9000, 9600),
        *options.pop("contacts", []),
    ]
    flows = [make_flow(node, "earth", count=count, size=10_000) for node in ("captive", "flexible")]
    storage = {"small": SMALL_STORAGE, **options.pop("storage", {})}
    return make_run_config(contacts, flows, storage=storage, payload_mode="virtual", **options)


def run_and_audit(run_config):
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.has_passed
    return summary.bundles


def test_short_lived_bundles_get_the_early_contact():
    run_config = make_mixed_lifetimes()
    assert run_and_audit(run_config).delivered == 700


def test_storage_of_unconfirmed_copies_is_counted():
    assert run_and_audit(make_small_relay()).delivered >= SMALL_RELAY_COUNT


def test_source_that_can_be_full_does_not_overfill_a_relay():
    assert run_and_audit(make_small_relay(storage={"captive": 3_000_000})).delivered >= 540


@pytest.mark.parametrize("count", [160, 240, 260])
def test_quotas_deliver_no_less_than_routing_without_them(count):
    """Only the copies that await a custody signal fill the relay."""
    assert run_and_audit(make_small_relay(count)).delivered == 2 * count


def test_unconfirmed_copies_are_counted_for_too_many_submissions_to_reserve():
    """About 2,160 can arrive, and 1,928 do without quotas."""
    run_config = make_small_relay(1200, storage={"small": 15_000_000})
    assert run_and_audit(run_config).delivered >= 2100


def test_source_that_can_be_full_does_not_overfill_a_relay_with_many_submissions():
    storage = {"small": 15_000_000, "captive": 11_990_000}
    run_config = make_small_relay(1200, storage=storage)
    assert run_and_audit(run_config).delivered >= 1900


@pytest.mark.parametrize("count", [260, 300])
def test_quotas_deliver_nearly_all_of_a_plan_that_just_fits(count):
    run_config = make_small_relay(count, settings=["routing.planner=quotas"])
    assert "quotas" in run_config.routing_tables
    assert run_and_audit(run_config).delivered >= 0.98 * 2 * count


def test_bundles_of_a_lost_contact_take_a_later_one():
    run_config = make_small_relay(
        contacts=make_bidirectional_contacts("flexible", "large", 6000, 6600),
        faults=[make_fault("flexible", "large", 0, 1000)],
    )
    assert run_and_audit(run_config).delivered >= SMALL_RELAY_COUNT


def test_bundles_for_an_ending_downlink_overtake_older_ones():
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 1000, 1100),
        *make_bidirectional_contacts("relay", "near", 1000, 1050),
        *make_bidirectional_contacts("relay", "far", 2000, 2040),
    ]
    flows = [
        make_flow("rover", "far", count=600, size=10_000, interval=0.1, lifetime=2050),
        make_flow("rover", "near", count=300, size=10_000, lifetime=5000),
    ]
    run_config = make_run_config(contacts, flows, payload_mode="virtual")
    far_count = 40 * 1_000_000 // 8 // 10_000  # what its only contact carries without headers
    assert run_and_audit(run_config).delivered >= 300 + 0.94 * far_count


@pytest.mark.parametrize(
    ("uplink_delay", "downlink_delay", "storage", "expected"),
    [
        (0, 0, 300_000, 500),
        (300, 30, 290_000, 250),
        (300, 30, 298_000, 260),
        pytest.param(
            *(300, 30, 300_000, 280),
            marks=pytest.mark.xfail(strict=True, reason="269 arrive: blocks miss the free storage"),
        ),
        (300, 30, 305_000, 260),
        # The store can be filled once, and again per round trip of the downlink; half is required.
        (300, 30, 310_000, 310_000 // (10_000 + BUNDLE_STORAGE_OVERHEAD) * (1 + 1000 / 62) / 2),
        (300, 30, 400_000, 360),
    ],
)
def test_small_relay_forwards_many_times_its_storage_in_one_contact(
    uplink_delay, downlink_delay, storage, expected
):
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 100, 3000, 1_000_000, uplink_delay),
        *make_bidirectional_contacts("relay", "earth", 1500, 2500, 1_000_000, downlink_delay),
    ]
    flows = [make_flow("rover", "earth", count=500, size=10_000, interval=0.1)]
    run_config = make_run_config(
        contacts, flows, storage={"relay": storage}, payload_mode="virtual"
    )
    assert run_and_audit(run_config).delivered >= expected


@pytest.mark.parametrize("bulk_count", [200, 10])
def test_short_outage_strands_no_bulk_bundle_behind_a_small_relay(bulk_count):
    """The relay cannot advertise storage between its second downlink and the last pass."""
    contacts = []
    for start in range(0, 12_000, 2400):
        contacts.append(("lander", "orbiter", start, start + 600, 64_000, 240))
        contacts.append(("orbiter", "lander", start + 700, start + 1300, 300, 240))
    for start in (3900, 8700, 11_100):
        contacts.append(("orbiter", "earth", start, start + 600, 256_000, 60))
        contacts.append(("earth", "orbiter", start, start + 800, 8000, 60))
    size = 2_000_000 // bulk_count
    flows = [
        make_flow("lander", "earth", count=bulk_count, size=size, interval=0.01, priority=BULK),
        make_flow("lander", "earth", count=8, size=300_000, interval=0.01),
    ]
    run_config = make_run_config(
        contacts,
        flows,
        storage={"orbiter": 2_880_000},
        faults=[make_fault("lander", "orbiter", 0, 200)],
        payload_mode="virtual",
    )
    assert run_and_audit(run_config).delivered == bulk_count + 8


def test_hub_after_four_hops_uses_every_detour_pass_beside_a_degraded_relay():
    """`hub` stores 13 bundles, so its queue understates the backlog that needs `detour`."""
    end = 86_400
    contacts = []
    for hop in pairwise(["source", "a", "b", "c", "hub", "relay"]):
        contacts += make_bidirectional_contacts(*hop, 0, end, 1e6, 0.01)
    for node in ("relay", "detour"):
        contacts += make_bidirectional_contacts(node, "earth", 0, end, 256e3, 1200)
    for start in range(2800, end - 600, 3600):
        contacts += make_bidirectional_contacts("hub", "detour", start, start + 600, 256e3, 0.01)
    flows = [
        make_flow("source", "earth", size=50_000, count=80),
        make_flow("source", "earth", size=50_000, count=240, start=16_000),
    ]
    run_config = make_run_config(
        contacts,
        flows,
        faults=[make_fault("relay", "earth", rate=1000)],
        storage={"hub": 700_000, "relay": 1_000_000, "detour": 1_200_000},
        end=end,
        payload_mode="virtual",
    )
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert not summary.violations
    assert summary.bundles.delivered == 320


@pytest.mark.parametrize("seed", range(3))
def test_expedited_refusal_does_not_limit_a_station_to_one_store_per_round_trip(seed):
    """Blocks that await repair fill `station`. With credit in force, it passed 62 to 108 MB."""
    end = 40_000
    contacts = make_bidirectional_contacts("station", "center", 0, end, 1e6, 0.05)
    flows = [make_flow("a", "center", size=100_000, interval=96, count=350, priority=EXPEDITED)]
    for orbiter in "abc":
        contacts += make_bidirectional_contacts(orbiter, "station", 0, end, 1e6, 900, 0.005)
        flows.append(
            make_flow(orbiter, "center", size=50_000, interval=28, count=1200, priority=BULK)
        )
    run_config = make_run_config(
        contacts, flows, storage={"station": 2_000_000}, end=end, payload_mode="virtual", seed=seed
    )
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert not summary.violations
    assert summary.bytes.delivered > 130_000_000


@pytest.mark.parametrize("seed", range(2))
def test_station_whose_blocks_all_need_repair_keeps_credit(seed):
    """The worst expedited latency is 370 to 450 s. Without credit, it was 1,300 to 1,700 s."""
    end = 2500
    contacts = make_bidirectional_contacts("station", "center", 0, end, 8e7, 0.05)
    flows = [
        make_flow(
            "o0", "center", size=108_000, start=300, interval=55, count=30, priority=EXPEDITED
        )
    ]
    for orbiter in (f"o{index}" for index in range(9)):
        contacts.append((orbiter, "station", 0, end, 256_000, 15, 0.05))
        contacts.append(("station", orbiter, 0, end, 240, 15, 0.05))
        flows.append(
            make_flow(orbiter, "center", size=80_000, interval=5, count=100, priority=BULK)
        )
    run_config = make_run_config(
        contacts, flows, storage={"station": 1_117_000}, end=end, payload_mode="virtual", seed=seed
    )
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert not summary.violations
    assert summary.latency["expedited"].count == 30
    assert summary.latency["expedited"].max < 900


def measure_delivery_with_thin_return(seed):
    end = 10_800
    contacts, flows = [], []
    for index, size in enumerate([1_000_000, 500_000, 2_300_000, 1_900_000]):
        orbiter = f"o{index}"
        contacts.append((orbiter, "station", 0, end, 256_000, 300, 0.001))
        contacts.append(("station", orbiter, 0, end, 240, 300, 0.001))
        bulk = {"size": size, "interval": size / 32_000, "count": 24_000 * end // size}
        expedited = {"size": 540_000, "start": 600 + 200 * index, "interval": 580, "count": 12}
        flows.append(make_flow(orbiter, "station", priority=BULK, **bulk))
        flows.append(make_flow(orbiter, "station", priority=EXPEDITED, lifetime=3600, **expedited))
    run_config = make_run_config(
        contacts, flows, storage={"station": 23_000_000}, end=end, payload_mode="virtual", seed=seed
    )
    return audit_ledgers(run_config, run_in_process(run_config)).bytes.delivered


@pytest.mark.xfail(
    strict=True,
    raises=AssertionError,
    reason="journal/bugs/open-station-loses-with-thin-return.md",
)
def test_station_with_thin_return_links_receives_as_much_as_with_credit():
    """0.6.0, where any expedited reserve puts credit in force, delivers 983 MB in all."""
    assert sum(map(measure_delivery_with_thin_return, range(3))) > 880_000_000
