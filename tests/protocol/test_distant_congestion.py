"""Flow control with minutes of light time, passes that are hours apart, and links that end."""

from contextlib import suppress

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, SECOND
from lighttime.plan.errors import InputError
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from verification.fault_simulation import check_seed, merge_ledgers
from verification.progress import find_stalls

HOUR_S = 3600
DAY_S = 24 * HOUR_S


def run_scenario(contacts, flows, **options):
    return RecordedRun(make_run_config(contacts, flows, payload_mode="virtual", **options))


def count_exchanged(run):
    return run.sum_field(schema.QUEUE, reason=schema.QUEUED_EXCHANGE)


@pytest.mark.parametrize("delay", [240, 600, 1080])
def test_hop_that_accepts_bundles_in_every_round_trip_is_not_claimed(delay):
    contacts = []
    for start in range(HOUR_S, 7 * DAY_S, 2 * HOUR_S):
        contacts += make_bidirectional_contacts(
            "earth", "relay", start - 1200, start + HOUR_S, 256_000, 1100
        )
        contacts += make_bidirectional_contacts(
            "relay", "probe", start, start + 600, 256_000, delay
        )
    run = run_scenario(
        contacts,
        [
            make_flow("earth", "probe", count=150, size=8000, priority=EXPEDITED),
            make_flow("probe", "earth", count=75, size=16_000),
        ],
        storage={"relay": 1_000_000, "probe": 1_000_000},
    )
    assert run.sum_field(schema.DELIVER) == run.sum_field(schema.ACCEPT) > 200
    assert not count_exchanged(run)


@pytest.mark.parametrize("delay", [240, 420, 1320])
@pytest.mark.parametrize("upload_size", [40_000, 46_000])
def test_node_that_is_under_half_full_grants_a_claim_for_a_reassembly(delay, upload_size):
    run = run_scenario(
        make_bidirectional_contacts("orbiter", "earth", 0, DAY_S, 2e6, delay),
        [
            make_flow("orbiter", "earth", size=66_000),
            make_flow("earth", "orbiter", size=upload_size, priority=BULK),
        ],
        storage={"orbiter": 100_000, "earth": 100_000},
    )
    assert run.sum_field(schema.DELIVER) == 2


def test_duplicate_checks_leave_the_credit_for_an_eviction():
    contacts = [
        ("rover", "orbiter", 1634, 2 * DAY_S, 2e6, 0.01),
        ("orbiter", "rover", 1634, 2 * DAY_S, 256_000, 0.01),
        ("orbiter", "earth", 1397, 2 * DAY_S, 2e6, 1320),
        ("earth", "orbiter", 1397, 2 * DAY_S, 256_000, 1320),
    ]
    alarms = {"size": 1_926_914, "count": 5, "start": 2415, "priority": EXPEDITED}
    flows = [
        make_flow("rover", "earth", interval=60, **alarms),
        make_flow("earth", "rover", size=1_452_719, start=1178, priority=BULK),
        make_flow("earth", "rover", size=714_502, count=10, interval=60),
    ]
    run = run_scenario(contacts, flows, storage={"orbiter": 10_000_000, "earth": 10_000_000})
    assert run.sum_field(schema.DELIVER) == 16


def test_declined_fragments_wait_for_space_for_their_submission():
    stations = ["station1", "station2", "station3"]
    contacts = [
        ("rover", "center", 0, 3, 2e6),
        ("rover", "center", 1500, 1600, 2e6),
        ("center", "rover", 0, 4 * HOUR_S, 2e6),
    ]
    options = {"size": 3_000_000, "priority": EXPEDITED}
    flows = [make_flow("rover", "center", **options)]
    for station in stations:
        contacts += make_bidirectional_contacts(station, "center", 0, 4 * HOUR_S, 1e8, 0.05)
        flows.append(make_flow(station, "center", start=100, count=4, **options))
    run = run_scenario(contacts, flows, storage={"center": 3_300_000})
    assert run.sum_field(schema.DELIVER) == 13
    assert run.sum_field(schema.TRANSMIT, "size") < 20 * 13 * options["size"]


def test_expedited_submission_displaces_incomplete_bulk_within_its_lifetime():
    run_config = make_run_config(
        [
            *make_bidirectional_contacts("a", "earth", 0, 2000, 8e6),
            *make_bidirectional_contacts("b", "earth", 100, 180),
        ],
        [
            make_flow("b", "earth", size=8_000_000, priority=BULK),
            make_flow("a", "earth", size=8_000_000, priority=EXPEDITED, start=500, lifetime=600),
        ],
        actual=[
            *make_bidirectional_contacts("a", "earth", 0, 2000, 8e6),
            *make_bidirectional_contacts("b", "earth", 100, 160),
        ],
        storage={"a": 8_500_000, "earth": 8_500_000},
        payload_mode="virtual",
    )
    run_config.routing_tables.pop("reservations", None)  # they would withhold the bulk
    run = RecordedRun(run_config)
    assert count_exchanged(run)
    assert run.sum_field(schema.DELIVER, stream=1) == 1


@pytest.mark.parametrize("algorithm", ["cgr", "sabr", "balanced"])
def test_credit_ends_with_the_last_return_contact(algorithm):
    contacts = [
        ("rover", "orbiter", 0, DAY_S, 2e6, 0.01),
        ("orbiter", "rover", 0, 1800, 256_000, 0.01),
        *make_bidirectional_contacts("orbiter", "earth", HOUR_S, DAY_S, 2e6, 240),
    ]
    options = {"size": 64_000, "lifetime": 6 * HOUR_S}
    flows = [
        make_flow("rover", "earth", count=240, interval=5, **options),
        make_flow("rover", "earth", count=24, start=8 * HOUR_S, interval=600, **options),
    ]
    run = run_scenario(
        contacts,
        flows,
        storage={"orbiter": 10_000_000},
        settings=[f"routing.algorithm={algorithm}"],
    )
    assert run.sum_field(schema.DELIVER, stream=1) == 24


def run_opposing_backlogs(size, count, lifetime=10 * DAY_S, contacts=(), orbiter_storage=1_000_000):
    options = {"submissions": [(0, size)] * count, "is_backlog": True, "lifetime": lifetime}
    return run_scenario(
        [*make_bidirectional_contacts("orbiter", "earth", 0, 7 * DAY_S, 256_000, 240), *contacts],
        [make_flow("orbiter", "earth", **options), make_flow("earth", "orbiter", **options)],
        storage={"orbiter": orbiter_storage, "earth": 1_000_000},
    )


@pytest.mark.parametrize(("size", "count"), [(64_000, 15), (64_400, 15), (120_000, 8)])
def test_backlogs_that_leave_no_space_for_a_bundle_are_exchanged_in_fragments(size, count):
    assert run_opposing_backlogs(size, count).sum_field(schema.DELIVER) == 2 * count


def test_backlogs_that_leave_no_space_for_a_fragment_are_refused_unless_they_expire():
    with pytest.raises(InputError, match="the backlog at 'orbiter' can never leave"):
        run_opposing_backlogs(9744, 100)
    assert run_opposing_backlogs(9744, 100, lifetime=DAY_S).sum_field(schema.EXPIRE)


def test_backlogs_are_fragmented_although_a_third_node_has_space():
    run = run_opposing_backlogs(
        64_000, 15, contacts=make_bidirectional_contacts("orbiter", "rover", 0, 100)
    )
    assert run.sum_field(schema.DELIVER) == 30


def test_full_backlogs_strand_no_bundle_at_a_third_node_whose_link_ends():
    """The first block from "earth" needs the freed storage 140 s after the rover's last contact."""
    contacts = make_bidirectional_contacts("orbiter", "rover", 0, 100)
    run = run_opposing_backlogs(9744, 100, contacts=contacts, orbiter_storage=1_010_101)
    assert [node.bundle_capacity for node in run.run_config.plan.nodes[:2]] == [1_000_000] * 2
    assert [run.sum_field(schema.HELD, node=node) for node in ("orbiter", "earth")] == [100, 100]


def run_unequal_backlogs(first_sizes, second_sizes, max_bundle_size, storage=100_000):
    first_rows, second_rows = (
        [(0, size) for size in sizes] for sizes in (first_sizes, second_sizes)
    )
    return run_scenario(
        make_bidirectional_contacts("a", "b", 100, 7 * DAY_S, 1e6, 1060),
        [
            make_flow("a", "b", submissions=first_rows, is_backlog=True, priority=BULK),
            make_flow("b", "a", submissions=second_rows, is_backlog=True),
        ],
        storage={"a": storage, "b": storage},
        settings=[f"max_bundle_size={max_bundle_size} B"],
    )


def test_nearly_full_backlogs_of_unequal_fragments_drain():
    assert run_unequal_backlogs([4141] * 21, [4986] * 18, 4000).sum_field(schema.DELIVER) == 39


def test_backlogs_with_space_to_fragment_only_their_first_rows_drain():
    run = run_unequal_backlogs([10_266] * 9, [8231] * 11, 1_000_000)
    assert run.sum_field(schema.DELIVER) == 20


@pytest.mark.parametrize("seed", [205_891, 207_044, 209_483])
def test_distant_network_with_nearly_full_backlogs_drains(seed):
    result = check_seed(seed, is_distant=True)
    assert result.failures == []
    assert result.counts["submissions delivered"]


def test_backlogs_that_leave_space_for_under_two_fragments_drain():
    run = run_unequal_backlogs([107_407] * 9, [99_200] * 10, 40_000, storage=1_000_000)
    assert run.sum_field(schema.DELIVER) == 19


def test_backlogs_of_which_only_last_fragments_could_move_are_refused():
    with pytest.raises(InputError, match="'a' can never leave: each row has a bundle of 4"):
        run_unequal_backlogs([4185] * 21, [9160] * 10, 4000)


def test_backlogs_that_cannot_move_in_their_first_choice_of_fragments_are_refused():
    with pytest.raises(InputError, match="'a' can never leave: its smallest bundle"):
        run_unequal_backlogs([7911] * 12, [7768] * 12, 1_000_000)


@pytest.mark.xfail(strict=True, reason="journal/bugs/backlog-deadlock.md")
def test_backlogs_with_space_for_only_their_smallest_rows_drain_or_are_refused():
    first_sizes = [5427, 13_368, 10_735, 8177, 15_864, 4628, 9507, 11_458, 12_817, 3708]
    second_sizes = [8629, 7973, 4237, 7933, 3498, 3449, 7611, 6969]
    second_sizes += [1514, 3249, 8667, 1579, 8312, 8586, 8537, 3754]
    with suppress(InputError):
        run = run_unequal_backlogs(first_sizes, second_sizes, 1_000_000)
        assert run.sum_field(schema.DELIVER) == 26


def test_bundles_are_not_evicted_to_a_neighbor_whose_link_ends():
    contacts = [
        *make_bidirectional_contacts("a", "b", 100, 5 * DAY_S, 1e6, 1320),
        *(("b", "z", 0, DAY_S), ("z", "b", 0, 6 * HOUR_S)),
    ]
    run = run_scenario(
        contacts,
        [make_flow("a", "b", size=70_000), make_flow("b", "a", size=80_000, priority=BULK)],
        storage={"a": 100_000, "b": 100_000},
        settings=["routing.algorithm=cgr"],
    )
    assert count_exchanged(run)
    assert run.sum_field(schema.DELIVER) == 2


@pytest.mark.parametrize("seed", range(1, 9))
def test_distant_congested_network_drains(seed):
    assert check_seed(seed, is_distant=True).failures == []


def test_eviction_avoids_an_early_link_for_which_no_bundle_waits():
    assert check_seed(1_301_266, is_distant=True).failures == []


def test_progress_check_detects_a_sender_that_stops():
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 100, 5 * DAY_S, 1e6, 600), [make_flow("a", "b")]
    )
    rows = merge_ledgers(RecordedRun(run_config).simulation)
    assert not list(find_stalls(run_config, rows))
    assert list(find_stalls(run_config, [row for row in rows if row[1] <= 100 * SECOND]))


@pytest.mark.parametrize("algorithm", ["cgr", "balanced"])
def test_neighbor_whose_pass_comes_first_does_not_take_all_credit(algorithm):
    contacts = []
    for start in range(0, DAY_S, 4 * HOUR_S):
        for hop, offset in (
            (("a", "relay"), 3600),
            (("b", "relay"), 8000),
            (("relay", "c"), 12_000),
        ):
            contacts += make_bidirectional_contacts(*hop, start + offset, start + offset + 600)
    flows = [
        make_flow("a", "c", size=10_000, count=700, interval=0.1),
        make_flow("b", "c", size=10_000, count=40, start=5000),
    ]
    settings = [f"routing.algorithm={algorithm}"]
    run = run_scenario(contacts, flows, storage={"relay": 1_000_000}, settings=settings)
    assert run.sum_field(schema.DELIVER, stream=1) >= 12  # 1/8 of the relay
    assert run.sum_field(schema.DELIVER) >= 6 * 94


@pytest.mark.parametrize("max_bundle_size", [10_000, 1_000_000])
def test_submissions_that_fit_beside_a_granted_claim_do_not_wait_for_their_own(max_bundle_size):
    """One eviction takes four passes, so 145 evictions would take seven weeks."""
    contacts = []
    for start in range(800, 10 * DAY_S, 2 * HOUR_S):
        contacts += make_bidirectional_contacts("a", "b", start, start + 840, 1e6, 1200)
    run = run_scenario(
        contacts,
        [
            make_flow("a", "b", count=4, size=300_000, retry=True),
            make_flow("a", "b", count=140, size=30_000, retry=True),
            make_flow("b", "a", size=750_000, start=600),
        ],
        storage={"a": 1_000_000, "b": 1_000_000},
        settings=[f"max_bundle_size={max_bundle_size} B"],
    )
    assert count_exchanged(run)
    assert run.sum_field(schema.DELIVER) == 145
