"""Stalls and leaks that the fault simulation found, each reduced to a small scenario."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from verification.leaks import find_residual_state


def run_scenario(contacts, flows, **options):
    return RecordedRun(make_run_config(contacts, flows, **options))


def list_residual_state(run):
    return [name for node in run.simulation.nodes for name in find_residual_state(node)]


def test_block_size_above_the_neighbor_budget_does_not_stall():
    run = run_scenario(
        make_bidirectional_contacts("a", "b", 100, 10_000),
        [make_flow("a", "b", count=50, size=1000)],
        storage={"b": 20_000},
        settings=["ltp.block_size=1 MB"],
    )
    assert run.sum_field(schema.DELIVER) == 50
    assert not run.select_records(schema.CANCEL)


def test_green_end_of_block_may_overtake_the_red_part_on_parallel_one_way_links():
    run = run_scenario(
        [("a", "b", 0, 1000, 1e6, 1, 0, link_type) for link_type in ("x", "y")],
        [make_flow("a", "b", size=1400, green_size=700)],
    )
    assert run.sum_field(schema.DELIVER) == 1


@pytest.mark.parametrize("crashes", [[], [("a", 100.001, 5)]])
def test_fragments_of_one_submission_are_sent_consecutively(crashes):
    run = run_scenario(
        make_bidirectional_contacts("a", "b", 100, 20_000),
        [make_flow("a", "b", count=40, size=12_000)],
        storage={"b": 100_000},
        crashes=crashes,
        settings=["max_bundle_size=4 kB", "routing.algorithm=sabr"],
    )
    assert run.sum_field(schema.DELIVER) == 40
    assert not run.select_records(schema.DECLINE)


def test_partial_submissions_do_not_fill_their_destination():
    sources = [f"source{index}" for index in range(12)]
    run = run_scenario(
        [
            contact
            for source in sources
            for contact in make_bidirectional_contacts(source, "sink", 0, 50_000)
        ],
        [make_flow(source, "sink", size=40_000) for source in sources],
        storage={"sink": 120_000},
        settings=["max_bundle_size=4 kB"],
    )
    assert run.sum_field(schema.DELIVER) == len(sources)


def test_reassembly_does_not_wait_for_the_outbound_bundles_of_the_destination():
    sources = [f"source{index}" for index in range(12)]
    contacts = [
        contact
        for source in sources
        for contact in make_bidirectional_contacts(source, "sink", 100, 50_000)
    ]
    flows = [make_flow(source, "sink", size=20_000) for source in sources]
    run = run_scenario(
        contacts,
        [*flows, make_flow("sink", "unreachable", count=100, size=4000)],
        storage={"sink": 300_000},
        settings=["max_bundle_size=4 kB"],
    )
    assert run.sum_field(schema.DELIVER) == len(sources)


def test_submission_that_needs_the_destination_reserves_is_reassembled():
    run = run_scenario(
        make_bidirectional_contacts("a", "b", 0, 10_000),
        [make_flow("a", "b", size=22_000)],
        storage={"b": 24_000},
        settings=["max_bundle_size=4 kB"],
    )
    assert run.sum_field(schema.DELIVER) == 1


def test_node_with_an_oversized_submission_accepts_local_deliveries():
    run = run_scenario(
        make_bidirectional_contacts("a", "b", 100, 10_000),
        [make_flow("a", "b", size=23_000), make_flow("b", "a", size=100)],
        storage={"a": 25_000, "b": 25_000},
    )
    assert run.sum_field(schema.DELIVER) == 2


def test_refused_expedited_fragments_do_not_starve_the_submission_that_blocks_them():
    run = run_scenario(
        [
            *make_bidirectional_contacts("a", "b", 0, 54, 10_000, 0.01),
            *make_bidirectional_contacts("a", "b", 100, 5000),
        ],
        [
            make_flow("a", "b", size=70_000, priority=BULK),
            make_flow("a", "b", size=70_000, priority=EXPEDITED, green_size=70_000, start=90),
        ],
        storage={"b": 100_000},
        settings=["max_bundle_size=4 kB", "routing.algorithm=cgr"],
    )
    assert run.sum_field(schema.DELIVER) == 2
    assert max(record.attempt for record in run.select_records(schema.FORWARD)) <= 2


def test_sessions_end_after_the_last_contact_of_their_link():
    run = run_scenario(
        make_bidirectional_contacts("a", "b", 0, 40, 10_000),
        [make_flow("a", "b", size=40_000, lifetime=100)],
        faults=[make_fault("a", "b", 10)],
        end=200_000,
    )
    assert run.select_records(schema.FORWARD)
    assert list_residual_state(run) == []


def test_cancellation_without_a_return_contact_is_discarded():
    run = run_scenario(
        [("a", "b", 0, 40, 10_000), ("b", "a", 0, 200_000)],
        [make_flow("a", "b", size=40_000, lifetime=100)],
        faults=[make_fault("a", "b", 10)],
    )
    assert run.select_records(schema.CANCEL, node="b")
    assert list_residual_state(run) == []


def test_green_timeout_closes_a_session_whose_report_has_no_link_left():
    contacts = [("a", "b", 0, 30, 8000), ("a", "b", 5000, 30_000, 8000), ("b", "a", 0, 30)]
    run = run_scenario(
        [*contacts, ("b", "a", 6000, 7000)],
        [make_flow("a", "b", size=40_000, green_size=39_900)],
        faults=[make_fault("a", "b", 2)],
        plan_updates=[(100, contacts)],
    )
    assert run.sum_field(schema.DELIVER) == 1
    assert list(find_residual_state(run.simulation.nodes[1])) == []
