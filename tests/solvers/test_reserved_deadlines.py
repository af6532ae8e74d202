"""Reservations do not cost a deadline that a path with smaller margins meets."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from lighttime.protocol.routing.search import RouteSearch
from lighttime.solvers.resources import Margins, Resources, Submission
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

HOUR = 3600


@pytest.mark.parametrize("priority", [BULK, NORMAL, EXPEDITED])
def test_track_without_a_prompt_report_is_reserved_for_a_deadline(priority):
    contacts = [
        *make_bidirectional_contacts("rover", "early", HOUR, HOUR + 600, 256_000, 0.01),
        *make_bidirectional_contacts("rover", "late", HOUR, HOUR + 600, 256_000, 0.01),
        # The first track is shorter than the round trip, and neither carries `large`.
        *make_bidirectional_contacts("early", "earth", 2 * HOUR, 2 * HOUR + 600, 32_000, 900),
        *make_bidirectional_contacts("early", "earth", 20 * HOUR, 20 * HOUR + 600, 32_000, 900),
        *make_bidirectional_contacts("late", "earth", 10 * HOUR, 12 * HOUR, 32_000, 900),
    ]
    options = {"lifetime": 24 * HOUR, "priority": priority}
    flows = [
        make_flow("rover", "earth", name="large", size=12_000_000, **options),
        make_flow("rover", "earth", name="urgent", size=2000, deadline=4 * HOUR, **options),
    ]
    run_config = make_run_config(contacts, flows)
    assert "reservations" in run_config.routing_tables
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.has_passed
    assert summary.is_on_time


@pytest.mark.parametrize(("planner", "routine_count"), [("auto", 0), ("none", 1), ("auto", 1)])
def test_product_spans_two_passes_for_a_deadline(planner, routine_count):
    contacts = [
        *make_bidirectional_contacts("rover", "early", HOUR, HOUR + 300, 256_000, 0.01),
        *make_bidirectional_contacts("rover", "early", 2 * HOUR, 2 * HOUR + 300, 256_000, 0.01),
        *make_bidirectional_contacts("early", "earth", 3 * HOUR, 5 * HOUR, 256_000, 900),
        *make_bidirectional_contacts("rover", "late", 8 * HOUR, 8 * HOUR + 1200, 256_000, 0.01),
        *make_bidirectional_contacts("late", "earth", 10 * HOUR, 12 * HOUR, 256_000, 900),
    ]
    options = {"size": 12_000_000, "lifetime": 24 * HOUR}
    flows = [make_flow("rover", "earth", name="urgent", deadline=6 * HOUR, **options)]
    flows += [make_flow("rover", "earth", name="routine", **options)] * routine_count
    run_config = make_run_config(contacts, flows, settings=[f"routing.planner={planner}"])
    assert audit_ledgers(run_config, run_in_process(run_config)).is_on_time


def replay_lossy_track(source, seed):
    """Return the summary of four products whose repair would arrive after their deadline."""
    contacts = [
        *make_bidirectional_contacts("rover", "orbiter", HOUR, HOUR + 600, 1_000_000, 0.01),
        *make_bidirectional_contacts(
            "orbiter", "earth", 2 * HOUR, 12 * HOUR, 1_000_000, 900, 0.001
        ),
        # The cheapest route does not carry `large`, so the plan gets reservations.
        *make_bidirectional_contacts("lander", "earth", 600, 700, 32_000, 900),
        *make_bidirectional_contacts("lander", "orbiter", HOUR, HOUR + 600, 1_000_000, 0.01),
    ]
    options = {"lifetime": 24 * HOUR}
    flows = [
        make_flow("lander", "earth", name="large", size=2_000_000, **options),
        make_flow(source, "earth", size=1_000_000, count=4, deadline=2.5 * HOUR, **options),
    ]
    run_config = make_run_config(contacts, flows, seed=seed, payload_mode="virtual")
    assert "reservations" in run_config.routing_tables
    return audit_ledgers(run_config, run_in_process(run_config))


@pytest.mark.parametrize("seed", range(3))
@pytest.mark.parametrize("source", ["rover", "orbiter"])
def test_reserved_block_is_repeated_if_its_repair_would_miss_the_deadline(source, seed):
    summary = replay_lossy_track(source, seed)
    assert summary.has_passed
    assert summary.is_on_time


@pytest.mark.parametrize(("gap", "expected_relay"), [(0, "early"), (HOUR, "late")])
def test_rate_change_does_not_end_the_pass_that_a_report_needs(gap, expected_relay):
    # The submission ends less than a round trip before the first window does.
    contacts = [
        ("rover", "early", HOUR, HOUR + 600, 32_000, 300),
        ("rover", "early", HOUR + 600 + gap, 3 * HOUR, 16_000, 300),
        ("early", "rover", HOUR, 3 * HOUR, 32_000, 300),
        *make_bidirectional_contacts("early", "earth", 4 * HOUR, 5 * HOUR),
        *make_bidirectional_contacts("rover", "late", 8 * HOUR, 12 * HOUR, 32_000, 300),
        *make_bidirectional_contacts("late", "earth", 12 * HOUR, 13 * HOUR),
    ]
    run_config = make_run_config(contacts)
    plan, size = run_config.plan, 1_500_000
    names = [node.name for node in plan.nodes]
    nodes = names.index("rover"), names.index("earth")
    submission = Submission(0, 0, *nodes, NORMAL, 0, plan.end, size, size, size, 0)
    windows = RouteSearch(run_config.routing_tables, 0).windows
    path = Resources(plan, run_config.settings, windows).find_path(submission, Margins(), None)
    assert names[path[0].receiver] == expected_relay


def test_airtime_margin_yields_to_a_deadline():
    # The first pass carries all of `urgent` at 90% utilization, and not with the margin.
    contacts = [
        *make_bidirectional_contacts("rover", "early", HOUR, HOUR + 360, 256_000, 0.01),
        *make_bidirectional_contacts("early", "earth", 3 * HOUR, 5 * HOUR, 256_000, 900),
        *make_bidirectional_contacts("rover", "late", 2 * HOUR, 2 * HOUR + 1200, 256_000, 0.01),
        *make_bidirectional_contacts("late", "earth", 10 * HOUR, 12 * HOUR, 256_000, 900),
    ]
    options = {"lifetime": 24 * HOUR}
    flows = [
        make_flow(
            "rover", "earth", name="urgent", size=1_000_000, count=10, deadline=6 * HOUR, **options
        ),
        make_flow("rover", "earth", name="routine", size=12_000_000, **options),
    ]
    run_config = make_run_config(contacts, flows, payload_mode="virtual")
    assert "reservations" in run_config.routing_tables
    assert audit_ledgers(run_config, run_in_process(run_config)).is_on_time


def test_rerouted_bundle_precedes_reserved_ones_that_are_due_later():
    contacts = [
        *make_bidirectional_contacts("rover", "lost", 100, 700, 256_000, 0.01),
        *make_bidirectional_contacts("rover", "relay", 1000, 1600, 1e6, 0.01),
        *make_bidirectional_contacts("lost", "earth", 2000, 2600, 64_000, 10),
        *make_bidirectional_contacts("relay", "earth", 3000, 4000, 32_000, 10),
        *make_bidirectional_contacts("relay", "earth", 20_000, 21_000, 32_000, 10),
        # The cheapest route of `large` cannot carry it, so the plan gets reservations.
        *make_bidirectional_contacts("probe", "earth", 100, 110, 32_000, 10),
        *make_bidirectional_contacts("probe", "far", 200, 800, 1e6, 0.01),
        *make_bidirectional_contacts("far", "earth", 1000, 1600, 1e6, 10),
    ]
    options = {"size": 500_000, "lifetime": 24 * HOUR}
    flows = [
        make_flow("rover", "earth", name="urgent", deadline=3400, **options),
        make_flow("probe", "earth", name="large", **options),
        make_flow("relay", "earth", name="routine", count=8, deadline=22_000, **options),
    ]
    faults = [make_fault("rover", "lost", 0, 800), make_fault("lost", "rover", 0, 800)]
    run_config = make_run_config(contacts, flows, faults=faults, payload_mode="virtual")
    assert "reservations" in run_config.routing_tables
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.has_passed
    assert summary.is_on_time


def test_products_that_each_need_several_passes_are_reserved():
    contacts = []
    for start in range(0, 16 * HOUR, HOUR):
        contacts += make_bidirectional_contacts("rover", "slow", start, start + 600, 2e6, 0.01)
        contacts += make_bidirectional_contacts(
            "rover", "fast", start + 1200, start + 1800, 40_000, 0.01
        )
        contacts += make_bidirectional_contacts(
            "slow", "earth", start + 600, start + 1200, 20_000, 60
        )
        contacts += make_bidirectional_contacts(
            "fast", "earth", start + 1800, start + 3000, 1e6, 60
        )
    flows = [make_flow("rover", "earth", count=6, size=5_000_000, interval=600)]
    run_config = make_run_config(contacts, flows, payload_mode="virtual", non_transit=["rover"])
    node, _, sequence, *_ = run_config.routing_tables["reservations"]
    assert sorted(sequence[node == 0]) == list(range(6))
    assert audit_ledgers(run_config, run_in_process(run_config)).is_fully_delivered


@pytest.mark.parametrize("loss", [0, 0.001])
def test_late_product_takes_no_airtime_of_timely_ones(loss):
    # The first track carries 27 MB. `large` is late in any order, and the others fit without it.
    contacts = [
        *make_bidirectional_contacts("rover", "earth", HOUR, 2 * HOUR, 60_000, 60, loss),
        *make_bidirectional_contacts("rover", "relay", 10 * HOUR, 13 * HOUR, 60_000, 60, loss),
        *make_bidirectional_contacts("relay", "earth", 10 * HOUR, 20 * HOUR),
    ]
    flows = [
        make_flow("rover", "earth", name="large", size=20_000_000, deadline=1.5 * HOUR),
        make_flow("rover", "earth", name="small", size=4_000_000, count=6, deadline=4 * HOUR),
    ]
    run_config = make_run_config(contacts, flows, payload_mode="virtual")
    assert "reservations" in run_config.routing_tables
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.is_fully_delivered
    assert [flow.late for flow in summary.flows] == [1, 0]
