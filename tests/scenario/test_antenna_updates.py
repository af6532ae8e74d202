"""A distant transmitter does not act on a plan update, or on a light time, before it knows it."""

import itertools
from random import Random

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from lighttime.scenario.resolve import resolve_contacts
from tests.support.records import RecordedRun
from tests.support.scenarios import make_fault, make_flow, make_run_config, make_scenario

MARS_PASS = ("mars", "station", 700, 2000, 1e5, 600)
MOON_PASS = ("moon", "station", 1000, 1800, 1e5, 1)
FLOWS = [make_flow(name, "station", count=100, size=100_000) for name in ("mars", "moon")]


def replay_audited(contacts, antennas, **options):
    options |= {"antennas": antennas, "payload_mode": "virtual", "end": 3000}
    run = RecordedRun(make_run_config(contacts, FLOWS, **options))
    assert audit_ledgers(run.run_config, run.ledgers).violations == []
    return run


@pytest.mark.parametrize(
    ("antennas", "other_passes"),
    [
        ({"station": 1}, []),
        # Between two limited nodes transmit times count, so only an earlier track can displace.
        (
            {"station": 1, "mars": 1},
            [("moon", "station", 0, 500, 1e5, 1), ("station", "moon", 400, 1100, 1e5, 1)],
        ),
    ],
)
@pytest.mark.parametrize("faults", [[], [make_fault("moon", "station", 1100, 1200)]])
def test_transmitter_continues_until_it_learns_that_the_antenna_is_taken(
    antennas, other_passes, faults
):
    updates = [(1000, [MARS_PASS, MOON_PASS, *other_passes])]
    run = replay_audited([MARS_PASS, *other_passes], antennas, plan_updates=updates, faults=faults)
    starts = [burst.start for burst in run.select_records(schema.TRANSMIT, node="mars")]
    assert starts[0] == 700 * SECOND
    assert not any(1000 * SECOND <= start < 1200 * SECOND for start in starts)
    received = run.select_records(schema.RECEIVE, node="station")
    assert not any(700 * SECOND <= record.start < 1000 * SECOND for record in received)


def test_one_antenna_receives_one_neighbor_at_a_time_after_a_change_of_delay():
    contacts = [("mars", "station", 0, 390, 1e5, 600), MOON_PASS]
    faults = [make_fault("mars", "station", delay=900)]
    run = replay_audited(contacts, {"station": 1}, faults=faults)
    received = run.select_records(schema.RECEIVE, node="station")
    mars_end = max(record.arrival for record in received if record.start < 390 * SECOND)
    assert mars_end <= min(record.arrival for record in received if record.start >= 1000 * SECOND)


def test_audit_finds_two_signals_that_arrive_at_one_antenna_after_a_change_of_delay(monkeypatch):
    monkeypatch.setattr(
        "lighttime.scenario.resolve.remove_antenna_conflicts", lambda plan, *tables: tables
    )
    run_config = make_run_config(
        [("mars", "station", 0, 390, 1e5, 600), MOON_PASS],
        FLOWS,
        antennas={"station": 1},
        faults=[make_fault("mars", "station", delay=900)],
        payload_mode="virtual",
        end=3000,
    )
    violations = audit_ledgers(run_config, RecordedRun(run_config).ledgers).violations
    assert [violation.check for violation in violations] == ["link.antennas"]


def test_delay_that_falls_during_the_first_segment_is_no_conflict():
    flows = [
        make_flow("mars", "station", size=10_000, interval=0.01, count=3000),
        make_flow("probe", "station", size=5000, count=1),
    ]
    run_config = make_run_config(
        [("mars", "station", 100, 200, 1e6, 100), ("probe", "station", 260, 400, 2000, 40)],
        flows,
        antennas={"station": 1},
        faults=[make_fault("probe", "station", start=262, delay=39)],
        payload_mode="virtual",
        end=800,
    )
    assert audit_ledgers(run_config, RecordedRun(run_config).ledgers).violations == []


def test_late_signal_is_received_while_the_antenna_is_free():
    contacts = [("mars", "station", 0, 390, 1e5, 600), MOON_PASS]
    faults = [make_fault("mars", "station", delay=900)]
    scenario = make_scenario(contacts, antennas={"station": 1}, faults=faults)
    radio, actual = resolve_contacts(scenario, 0)
    assert (radio.end // SECOND).tolist() == [390, 1800]
    assert (actual.end // SECOND).tolist() == [101, 1800]


def draw_contacts(random, delays):
    contacts = []
    for (source, destination), delay in delays.items():
        times = sorted(random.sample(range(0, 1000, 10), 4))
        for start, end in random.sample([times[:2], times[2:]], random.randint(1, 2)):
            contacts.append((source, destination, start, end, 8000, delay))
    return contacts


@pytest.mark.parametrize("seed", range(12))
def test_updates_and_delay_faults_never_exceed_the_antennas(seed):
    random = Random(seed)
    delays = {hop: random.choice([2, 40, 200]) for hop in itertools.permutations("abcd", 2)}
    updates = [
        (time, draw_contacts(random, delays), *random.sample("abcd", random.choice([0, 0, 2])))
        for time in sorted(random.sample(range(1, 900), random.randint(0, 3)))
    ]
    faults = [
        make_fault(*hop, random.randrange(500), delay=delays[hop] * random.choice([0.5, 1.01, 2]))
        for hop in random.sample(list(delays), 3)
    ]
    limits = {name: random.choice([1, 1, 2]) for name in random.sample("abcd", 3)}
    run_config = make_run_config(
        draw_contacts(random, delays),
        [make_flow(*hop, count=60, size=10_000) for hop in delays],
        antennas=limits,
        acquisition_time=random.choice([0, 15]),
        plan_updates=updates,
        faults=faults,
        payload_mode="virtual",
        end=1500,
    )
    run, plan = RecordedRun(run_config), run_config.plan
    assert audit_ledgers(run_config, run.ledgers).violations == []
    for name, limit in limits.items():
        uses = [
            (burst.start, burst.end, plan.link_destination[burst.link])
            for burst in run.select_records(schema.TRANSMIT, node=name)
        ] + [
            (item.arrival - item.end + item.first_start, item.arrival, plan.link_source[item.link])
            for item in run.select_records(schema.RECEIVE, node=name)
        ]
        for time, _, _ in uses:
            assert len({peer for start, end, peer in uses if start <= time < end}) <= limit
