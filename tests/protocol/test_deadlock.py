"""Storage deadlocks, which only an eviction resolves."""

from itertools import pairwise

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, BUNDLE_STORAGE_OVERHEAD, EXPEDITED, SECOND
from lighttime.plan.fragments import choose_fragment_size, compute_charge
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.storage_status import (
    Credit,
    CreditRequest,
    EvictionRequest,
    Stall,
    StorageStatus,
    decode_status,
    encode_status,
)
from lighttime.protocol.routing.outages import Outage
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from verification.fault_simulation import check_seed


def run_scenario(contacts, flows, **options):
    """Return the audited run's summary and the number of bundles queued for an eviction."""
    run_config = make_run_config(contacts, flows, **options)
    run = RecordedRun(run_config)
    summary = audit_ledgers(
        run_config, [store.get_ledger_rows() for store in run.simulation.stores]
    )
    assert not summary.violations
    records = run.select_records(schema.QUEUE)
    return summary, sum(
        record.count for record in records if record.reason == schema.QUEUED_EXCHANGE
    )


@pytest.mark.parametrize("algorithm", ["cgr", "sabr", "balanced"])
@pytest.mark.parametrize("path", ["ab", "arb", "arsb"])
def test_nodes_exchange_submissions_of_over_half_their_budgets(algorithm, path):
    summary, exchanged_count = run_scenario(
        [
            contact
            for hop in pairwise(path)
            for contact in make_bidirectional_contacts(*hop, 100, 100_000)
        ],
        [make_flow("a", "b", size=70_000), make_flow("b", "a", size=80_000, priority=BULK)],
        storage={name: 100_000 if name in "ab" else 40_000 for name in path},
        settings=[f"routing.algorithm={algorithm}"],
    )
    assert summary.bundles.delivered == 2
    assert exchanged_count


@pytest.mark.parametrize("size", [186_000, 194_000, 197_000])
def test_submission_that_nearly_fills_its_source_passes_a_backlog_for_that_source(size):
    summary, _ = run_scenario(
        make_bidirectional_contacts("a", "b", 100, 100_000),
        [make_flow("a", "b", size=size), make_flow("b", "a", count=32, size=10_000)],
        storage={"a": 200_000, "b": 500_000},
    )
    assert summary.bundles.delivered == 33


@pytest.mark.xfail(strict=True, reason="journal/bugs/nearly-full-source-deadlock.md")
def test_neighbors_exchange_submissions_that_nearly_fill_both():
    summary, _ = run_scenario(
        make_bidirectional_contacts("a", "b", 100, 20_000),
        [make_flow("a", "b", size=970_000), make_flow("b", "a", size=970_000)],
        storage={"a": 1_000_000, "b": 1_000_000},
    )
    assert summary.bundles.delivered + summary.bundles.refused == 2


def test_expedited_backlog_does_not_block_the_delivery_that_frees_its_next_hop():
    summary, _ = run_scenario(
        make_bidirectional_contacts("a", "b", 100, 100_000),
        [
            make_flow("a", "b", count=20, size=1400, priority=EXPEDITED),
            make_flow("b", "a", count=3, size=200),
        ],
        storage={"a": 25_000, "b": 3000},
    )
    assert summary.bundles.delivered == summary.bundles.accepted > 3


def test_chain_of_full_nodes_that_waits_for_a_contact_exchanges_nothing():
    summary, exchanged_count = run_scenario(
        [
            *make_bidirectional_contacts("a", "b", 100, 100_000),
            *make_bidirectional_contacts("b", "c", 100, 100_000),
            *make_bidirectional_contacts("c", "d", 50_000, 100_000),
        ],
        [
            make_flow(source, "d", count=40, size=2000, start=10 * index)
            for index, source in enumerate("abc")
        ],
        storage=dict.fromkeys("abc", 50_000),
        settings=["routing.algorithm=sabr"],
    )
    assert summary.bundles.delivered == summary.bundles.accepted > 0
    assert not exchanged_count


def test_neighbor_with_only_its_headroom_takes_an_evicted_bundle():
    summary, _ = run_scenario(
        [
            contact
            for hop in pairwise("abcd")
            for contact in make_bidirectional_contacts(*hop, 100, 100_000)
        ],
        [
            make_flow("a", "d", size=73879, count=6, priority=BULK),
            make_flow("d", "a", size=83418, count=6, priority=EXPEDITED, retry=True),
            make_flow("b", "a", size=63031, count=6),
            make_flow("d", "b", size=69162, count=6, priority=BULK),
        ],
        storage={"a": 100_000, "b": 100_000, "c": 150_000, "d": 100_000},
        settings=["routing.algorithm=cgr"],
    )
    assert summary.bundles.delivered == summary.bundles.accepted > 0


def test_incomplete_submissions_do_not_slow_a_small_destination():
    """Segment loss fills the destination with incomplete submissions."""
    summary, _ = run_scenario(
        make_bidirectional_contacts("a", "b", 100, 20_000, 1e6, 60, 0.05),
        [make_flow("a", "b", count=60, size=300_000)],
        storage={"b": 1_000_000},
        settings=["routing.algorithm=sabr"],
        payload_mode="virtual",
    )
    assert summary.bundles.delivered == 60


@pytest.mark.parametrize(
    "seed",
    [
        pytest.param(97, id="relay and source hold opposing submissions"),
        pytest.param(16_891, id="relay is full of fragments that the destination refuses"),
        pytest.param(12_176, id="the same on a one-way ring"),
        pytest.param(7819, id="crash restores an exchanged copy"),
        pytest.param(600_145, id="a neighbor grants a request after its last contact"),
        pytest.param(605_347, id="an evicted fragment returns before the requesting one arrives"),
        pytest.param(6017, id="router defers the requesting submission"),
    ],
)
def test_simulated_deadlock_is_resolved(seed):
    assert check_seed(seed).failures == []


@pytest.mark.parametrize(
    "seed",
    [
        *range(10),
        pytest.param(382, id="crashes leave duplicates in both headrooms"),
        pytest.param(614, id="three adjacent nodes lack headroom"),
        pytest.param(634, id="each signal for an evicted fragment arrives after its timeout"),
        pytest.param(645, id="only fragments at their destination can be evicted"),
        pytest.param(820, id="refused bundles alternate between two full neighbors"),
        pytest.param(38_620, id="two relays route one submission to each other"),
        pytest.param(48_382, id="each refusal arrives after the custody timeout"),
        pytest.param(700_594, id="a neighbor falls silent while a local fragment is evicted to it"),
        pytest.param(702_646, id="a second submission would take the headroom"),
        pytest.param(703_784, id="a second submission would take the floor for reassembly"),
        pytest.param(61_006, id="a submission would take the headroom that the neighbor has lost"),
    ],
)
def test_congested_network_drains(seed):
    assert check_seed(seed, is_congested=True).failures == []


@pytest.mark.parametrize(
    "seed",
    [
        *range(1, 5),
        pytest.param(4861, id="the only detour is the previous hop"),
        pytest.param(2_402_988, id="duplicate checks for another neighbor wait during an eviction"),
    ],
)
def test_congested_network_with_clients_drains(seed):
    assert check_seed(seed, has_clients=True).failures == []


def list_local_evictions(simulation):
    """Return the open transfers of fragments away from their destination."""
    return [
        transfer
        for node in simulation.nodes
        for neighbor in node.agent.neighbors.values()
        for transfer in neighbor.transfers.transfers
        if any(run.holding.destination == node.index for run in transfer.ranges.list_ranges())
    ]


def test_late_signal_for_an_evicted_fragment_keeps_its_assembly_consistent():
    def abandon_evictions(simulation):
        abandoned_count = 0
        for time in range(100 * SECOND, 5000 * SECOND, SECOND):
            simulation.run_until(time)
            for transfer in list_local_evictions(simulation):
                transfer._abandon(schema.QUEUED_CUSTODY_TIMEOUT)
                abandoned_count += 1
            for node in simulation.nodes:
                for assembly in node.agent.delivery._assemblies.values():
                    assert (
                        sum(run.holding.length for run in assembly.list_ranges()) == assembly.size
                    )
        assert abandoned_count

    run_config = make_run_config(
        [
            *make_bidirectional_contacts("a", "b", 0, 54, 10_000, 0.01),
            *make_bidirectional_contacts("a", "b", 100, 20_000),
        ],
        [
            make_flow("a", "b", size=70_000, priority=BULK),
            make_flow("a", "b", size=70_000, priority=EXPEDITED, start=90),
        ],
        storage={"b": 100_000},
    )
    del run_config.routing_tables["reservations"]  # they would prevent the eviction
    run = RecordedRun(run_config, drive_simulation=abandon_evictions)
    summary = audit_ledgers(run_config, run.ledgers)
    assert not summary.violations
    assert summary.bundles.delivered == summary.bundles.accepted


def test_submissions_leave_more_headroom_beside_a_full_stalled_neighbor():
    budget = StorageBudget(100_000, 10_000)
    assert budget.count_submittable(True, 10_000, 10_000) == 9
    budget.full_peers.add(1)
    assert budget.count_submittable(True, 10_000, 10_000) == 7


def test_lent_headroom_counts_toward_the_reserve():
    budget = StorageBudget(10_000_000, 10_000)
    budget.full_peers.add(1)
    assert budget.count_submittable(False, 10_000, 10_000) == 980


@pytest.mark.parametrize(
    ("size", "capacity"), [(1400, 3000), (70_000, 100_000), (10**9, 1002 * 10**6)]
)
def test_fragments_leave_space_for_one_more_bundle(size, capacity):
    plan = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 100, 1e10), storage={"b": capacity}
    ).plan
    fragment_size = choose_fragment_size(plan, 10**9, 0, 1, size)
    assert compute_charge(size, fragment_size) + fragment_size + BUNDLE_STORAGE_OVERHEAD <= capacity
    assert choose_fragment_size(plan, 10**9, 0, 1, size // 8) == 10**9


@pytest.mark.parametrize("credit", [None, Credit(900, [1, 2, 3, 4], {517: 300})])
@pytest.mark.parametrize("requests", [[], [CreditRequest(517, 9000, 300)]])
@pytest.mark.parametrize(
    "stall", [None, Stall(True, 3, EvictionRequest((-2, 5, 0, 2), 1, 900, 300), None)]
)
@pytest.mark.parametrize("outages", [[], [Outage(1, 2, 300, 4000)]])
def test_storage_status_round_trip(credit, requests, stall, outages):
    status = StorageStatus(2, credit, requests, stall, outages)
    assert decode_status(encode_status(status)) == status


def test_submission_that_blocks_an_expedited_one_is_overdue_after_the_expedited_timeout():
    options = {"priority": EXPEDITED, "lifetime": 800}
    summary, exchanged_count = run_scenario(
        make_bidirectional_contacts("a", "b", 100, 20_000),
        [make_flow("a", "b", size=70_000, **options), make_flow("b", "a", size=80_000)],
        storage={"a": 100_000, "b": 100_000},
    )
    assert summary.bundles.delivered == 2
    assert exchanged_count


@pytest.mark.xfail(strict=True, reason="journal/bugs/expedited-timeout-delivers-less.md")
def test_expedited_flow_is_delivered_against_opposing_traffic_on_slow_links():
    delays = {"ab": 1, "bc": 60, "cd": 5}
    urgent = {"priority": EXPEDITED, "interval": 0.01, "retry": True}
    summary, _ = run_scenario(
        [
            row
            for pair, delay in delays.items()
            for row in make_bidirectional_contacts(*pair, 300, 8000, 4000, delay)
        ],
        [
            make_flow("a", "d", size=15_000, count=13, start=91, lifetime=2000, **urgent),
            make_flow(
                "d", "a", size=45_000, count=4, start=114, interval=100, lifetime=2000, retry=True
            ),
            make_flow("c", "a", size=30_000, count=2, start=36, interval=0.01, lifetime=1000),
            make_flow("b", "d", size=5000, count=16, start=60, lifetime=1000, **urgent),
        ],
        storage=dict.fromkeys("abcd", 100_000),
    )
    assert summary.flows[0].bundles.delivered == 13


def test_eviction_uses_a_link_that_ends_early_if_there_is_no_other():
    week_s = 7 * 86_400
    contacts = make_bidirectional_contacts(
        "a", "r", 100, week_s, 2e6
    ) + make_bidirectional_contacts("s", "b", 100, week_s, 2e6)
    summary, _ = run_scenario(
        contacts + make_bidirectional_contacts("r", "s", 100, week_s * 3 // 7, 2e6),
        [
            make_flow("a", "b", size=4_000_000, priority=EXPEDITED),
            make_flow("b", "a", size=3_000_000),
        ],
        storage={"r": 500_000, "s": 1_000_000, "b": 5_000_000},
    )
    assert summary.bundles.delivered == 2


def test_fragments_that_fill_a_relay_pass_an_opposing_flow():
    contacts = make_bidirectional_contacts("a", "r", 0, 20_000, 50_000)
    for start in range(1, 20_000, 80):
        contacts += make_bidirectional_contacts("r", "b", start, start + 10, 4000)
    summary, _ = run_scenario(
        contacts,
        [
            make_flow("a", "b", size=47_000),
            make_flow("b", "a", count=60, size=600, interval=300, priority=EXPEDITED),
        ],
        storage={"a": 150_000, "r": 5000, "b": 50_000},
    )
    assert summary.bundles.delivered + summary.bundles.refused == 61
    assert summary.bytes.delivered > 47_000
