"""`balanced` meets deadlines within a priority, and delivers the bundles that cannot."""

from dataclasses import replace

import numpy as np
import pytest
from msgspec import structs

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL, SECOND
from lighttime.scenario.resolve import build_run_config
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)

HOUR = 3600
LIFETIME = 100 * HOUR
MEGABYTE = 1_000_000
# Each pass carries 19 MB.
TWO_PASSES = [
    *make_bidirectional_contacts("rover", "orbiter", HOUR, HOUR + 600, 256_000, 0.01),
    *make_bidirectional_contacts("rover", "orbiter", 10 * HOUR, 10 * HOUR + 1200, 256_000, 0.01),
]


def make_product(name, size=12 * MEGABYTE, destination="orbiter", **options):
    options = {"lifetime": LIFETIME, "size": size, "name": name} | options
    return make_flow("rover", destination, **options)


def replay_scenario(scenario, payload_mode="virtual"):
    """Return the run and its late submissions by flow name. Every submission must arrive."""
    run_config = build_run_config(scenario, payload_mode=payload_mode)
    run = RecordedRun(run_config)
    summary = audit_ledgers(run_config, run.ledgers)
    assert summary.violations == []
    assert summary.is_fully_delivered
    return run, {flow.name: flow.late for flow in summary.flows if flow.late}


def count_late(contacts, flows, **options):
    return replay_scenario(make_scenario(contacts, flows, **options))[1]


def set_row_deadlines(scenario, stream, seconds):
    flows = scenario.plan.flows.copy()
    deadlines = np.array(seconds) * SECOND
    rows = structs.replace(flows[stream].submissions, deadlines=deadlines)
    flows[stream] = structs.replace(flows[stream], submissions=rows, deadline=int(deadlines.max()))
    return replace(scenario, plan=replace(scenario.plan, flows=flows))


@pytest.mark.parametrize("priority", [BULK, NORMAL, EXPEDITED])
@pytest.mark.parametrize(("algorithm", "expected"), [("balanced", {}), ("sabr", {"urgent": 1})])
def test_product_with_a_deadline_passes_an_earlier_one(priority, algorithm, expected):
    flows = [
        make_product("routine", priority=priority),
        make_product("urgent", start=60, deadline=2 * HOUR, priority=priority),
    ]
    assert count_late(TWO_PASSES, flows, settings=[f"routing.algorithm={algorithm}"]) == expected


def test_deadline_does_not_pass_a_higher_priority():
    flows = [make_product("routine"), make_product("urgent", deadline=2 * HOUR, priority=BULK)]
    assert count_late(TWO_PASSES, flows) == {"urgent": 1}


@pytest.mark.parametrize("is_backlog", [False, True])
@pytest.mark.parametrize(("size", "count"), [(12 * MEGABYTE, 2), (30_000, 1000)])
def test_rows_of_one_list_have_their_own_deadlines(is_backlog, size, count):
    rows = [(index / 10 - 500 * is_backlog, size) for index in range(count)]
    flow = make_product("list", submissions=rows, is_backlog=is_backlog)
    deadlines = [50 * HOUR, 2 * HOUR] * (count // 2)
    scenario = set_row_deadlines(make_scenario(TWO_PASSES, [flow]), 0, deadlines)
    assert replay_scenario(scenario)[1] == {}


def test_relay_knows_the_deadline():
    contacts = [
        *make_bidirectional_contacts("rover", "orbiter", 0, 600, 2_000_000, 0.01),
        *[
            contact
            for start in (HOUR, 10 * HOUR)
            for contact in make_bidirectional_contacts(
                "orbiter", "earth", start, start + 600, 256_000, 100
            )
        ],
    ]
    flows = [
        make_product("routine", destination="earth"),
        make_product("urgent", destination="earth", start=200, deadline=2 * HOUR),
    ]
    assert count_late(contacts, flows, crashes=[("orbiter", 2000, 10)]) == {}


@pytest.mark.parametrize("hopeless", [{"deadline": 600}, {"size": 25 * MEGABYTE}])
def test_product_that_cannot_meet_its_deadline_takes_no_airtime_from_one_that_can(hopeless):
    flows = [
        make_product("hopeless", **{"deadline": 1.5 * HOUR} | hopeless),
        make_product("urgent", start=60, deadline=2 * HOUR),
    ]
    assert count_late(TWO_PASSES, flows) == {"hopeless": 1}


def test_overloaded_flow_delivers_what_fits_on_time_and_the_rest_late():
    flows = [make_product("urgent", 3 * MEGABYTE, count=10, deadline=2 * HOUR)]
    assert count_late(TWO_PASSES, flows) == {"urgent": 4}


@pytest.mark.parametrize("urgent_deadline", [1.5 * HOUR, 4 * HOUR])
def test_deadline_yields_to_a_product_that_would_expire(urgent_deadline):
    flows = [
        make_product("perishable", lifetime=3 * HOUR),
        make_product("urgent", deadline=urgent_deadline),
    ]
    assert count_late(TWO_PASSES, flows) == {"urgent": 1}


def test_product_whose_pass_is_lost_arrives_late():
    flows = [make_product("urgent", deadline=2 * HOUR)]
    faults = [make_fault("rover", "orbiter", HOUR, 2 * HOUR)]
    assert count_late(TWO_PASSES, flows, faults=faults) == {"urgent": 1}


def test_added_pass_restores_a_deadline():
    flows = [make_product("routine"), make_product("urgent", start=60, deadline=2 * HOUR)]
    assert count_late(TWO_PASSES[2:], flows, plan_updates=[(600, TWO_PASSES)]) == {}


def list_relay_contacts(name, start, duration, loss):
    """Return a pass to the relay `name` and its downlink, with 12 minutes of light time."""
    return [
        *make_bidirectional_contacts("rover", name, 0, 600, 2_000_000, 0.01),
        (name, "earth", start, start + duration, 200_000, 720, loss),
        ("earth", name, start, start + duration + HOUR, 8000, 720),
    ]


# Plans with green data get no reservations, so the nodes choose the routes.
GREEN_FLOW = make_flow("rover", "short", green_size=1)


@pytest.mark.parametrize("seed", range(3))
def test_route_with_time_for_a_repair_is_preferred_to_an_earlier_one(seed):
    contacts = [
        *list_relay_contacts("short", HOUR, 1100, 0.001),
        *list_relay_contacts("short", 30 * HOUR, 4 * HOUR, 0.001)[2:],
        *list_relay_contacts("long", 3 * HOUR, 4 * HOUR, 0.001),
    ]
    flows = [make_product("urgent", 3 * MEGABYTE, "earth", count=4, deadline=8 * HOUR)]
    assert count_late(contacts, [*flows, GREEN_FLOW], seed=seed) == {}


def test_deadline_does_not_select_a_route_on_which_a_loss_is_final():
    contacts = [
        *list_relay_contacts("short", HOUR, 1100, 0.01),
        *list_relay_contacts("long", 3 * HOUR, 4 * HOUR, 0.01),
    ]
    flows = [make_product("urgent", 3 * MEGABYTE, "earth", count=6, deadline=2 * HOUR)]
    assert count_late(contacts, [*flows, GREEN_FLOW]) == {"urgent": 6}


def replay_short_pass(seed, other_flows=(), deadline=2 * HOUR):
    contacts = [
        *list_relay_contacts("orbiter", HOUR, 1100, 0.001),
        *list_relay_contacts("orbiter", 30 * HOUR, 4 * HOUR, 0.001)[2:],
    ]
    flows = [make_product("urgent", MEGABYTE, "earth", count=4, deadline=deadline), *other_flows]
    return replay_scenario(make_scenario(contacts, flows, seed=seed), "real")


def list_early_repairs(run):
    repairs = run.select_records(schema.TRANSMIT, node="orbiter", use=schema.USE_REPAIR)
    return [record for record in repairs if record.time < 2 * HOUR * SECOND]


@pytest.mark.parametrize("seed", range(3))
def test_idle_airtime_repeats_blocks_whose_repair_would_be_late(seed):
    run, late_counts = replay_short_pass(seed)
    assert list_early_repairs(run)
    assert late_counts == {}


def test_block_is_not_repeated_in_airtime_that_bulk_needs():
    bulk = make_product("bulk", 40 * MEGABYTE, "earth", priority=BULK)
    run, late_counts = replay_short_pass(0, [bulk])
    assert list_early_repairs(run) == []
    assert 0 < late_counts["urgent"] < 4  # about half of the products lose a segment


def test_block_is_not_repeated_if_its_repair_meets_the_deadline():
    run, late_counts = replay_short_pass(0, deadline=33 * HOUR)
    assert list_early_repairs(run) == []
    assert late_counts == {}


def test_interrupted_block_takes_the_only_route_that_meets_its_deadline():
    contacts = [
        *make_bidirectional_contacts("rover", "first", 0, 600, 256_000, 0.01),
        *make_bidirectional_contacts("rover", "first", 1700, 2300, 256_000, 0.01),
        *make_bidirectional_contacts("rover", "second", 1500, 2300, 256_000, 0.01),
        *make_bidirectional_contacts("first", "earth", 0, 3000, 10_000_000, 0.01),
        *make_bidirectional_contacts("second", "earth", 0, 3000, 10_000_000, 0.01),
    ]
    flows = [make_product("urgent", 500_000, "earth", deadline=1600)]
    faults = [make_fault("rover", "first", 5, 600, announced=True)]
    assert count_late(contacts, flows, faults=faults) == {}
