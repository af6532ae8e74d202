"""Ranges that span the fragments of one submission."""

from dataclasses import replace
from random import Random

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.pattern import generate_payloads
from lighttime.ledger import schema
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, SECOND
from lighttime.protocol.admission import measure_charge
from lighttime.protocol.bp.encoder import BundleEncoder
from lighttime.protocol.bp.fragment_series import fragment_into_series, get_bundle_range
from lighttime.protocol.bp.header import Header, fragment_header
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

FRAGMENT_SIZE = 70_000
SETTINGS = [f"max_bundle_size={FRAGMENT_SIZE} B", "routing.planner=none"]
CHAIN = [
    *make_bidirectional_contacts("a", "b", 100, 400, 2e7),
    *make_bidirectional_contacts("b", "c", 500, 800, 2e7),
]
SEQUENCE = 9


def list_bundles(fragments):
    """Return the header and the number of each bundle."""
    ranges = [(header, *get_bundle_range(header, SEQUENCE, 1)) for header in fragments]
    return [(header, first + index) for header, first, count in ranges for index in range(count)]


@pytest.mark.parametrize(
    ("size", "fragment_size", "header_count"),
    [
        (4 * 65_536, 65_536, 3),
        (1_000_001, 100_000, 3),
        (9 << 30, 1 << 30, 4),
        (9_000_000_001, 1_000_000_000, 4),
        (5 << 30, 1 << 30, 3),
        (5 << 32, 1 << 32, 3),
        (300_000, 100_000, 3),
        (600_000, 60_000, 10),
    ],
)
def test_series_encodes_as_its_fragments(size, fragment_size, header_count):
    header = Header(0, 0, 1, 2, 1, 0, 1, 1, SECOND, 0, 900 * SECOND, size, 0, size)
    encoder = BundleEncoder(make_run_config(CHAIN).plan, 0)

    def describe_bundles(fragments):
        return [
            (
                encoder.measure_bundle(fragment, ()),
                fragment.length,
                encoder.encode_bundle(fragment, number, 1 << 32, 1, (), b""),
                bytes(generate_payloads(fragment, number, 1)[0][:32]),
            )
            for fragment, number in list_bundles(fragments)
        ]

    series = fragment_into_series(header, SEQUENCE, fragment_size)
    fragments = fragment_header(header, fragment_size)
    assert len(series) == header_count
    assert describe_bundles(series) == describe_bundles(fragments)
    assert measure_charge(series) == size + len(fragments) * BUNDLE_STORAGE_OVERHEAD


def test_relay_holds_a_submission_in_three_ranges():
    flow = make_flow("a", "c", submissions=[(1, 200 * FRAGMENT_SIZE + 1)])
    simulation = Simulation(make_run_config(CHAIN, [flow], settings=SETTINGS))
    simulation.run_until(450 * SECOND)
    holds = simulation.nodes[1].agent.custodian.list_holds()
    assert sorted(hold.count for hold in holds) == [1, 1, 199]


def test_series_give_the_airtime_storage_and_deliveries_of_single_fragments():
    rows = [(1, 5_000_000), (1, 3_000_001), (150, 900_000)]
    flows = [make_flow("a", "c", submissions=rows), make_flow("a", "c", submissions=rows[:1])]
    run_config = make_run_config(CHAIN, flows, settings=[*SETTINGS, "ltp.block_size=1 MB"])
    tables = {
        name: table for name, table in run_config.routing_tables.items() if "growth" not in name
    }
    series, single = (
        RecordedRun(run_config),
        RecordedRun(replace(run_config, routing_tables=tables)),
    )
    assert len(series.select_records(schema.DELIVER)) == 4
    for kind in (schema.TRANSMIT, schema.STORE, schema.FORWARD, schema.DELIVER, schema.END):
        assert series.select_records(kind) == single.select_records(kind)


def test_each_expired_fragment_is_reported():
    flow = make_flow("a", "c", submissions=[(1, FRAGMENT_SIZE), (2, 500_000)], lifetime=450)
    run_config = make_run_config(CHAIN, [flow], settings=SETTINGS)
    run = RecordedRun(run_config)
    assert audit_ledgers(run_config, run.ledgers).has_passed
    offsets = [record.offset for record in run.select_records(schema.EXPIRE, first=1)]
    assert sorted(offsets) == list(range(0, 500_000, FRAGMENT_SIZE))
    assert run.sum_field(schema.REPORT, first=1) == len(offsets)


def draw_run_config(seed):
    """Return a diamond with losses, outages, crashes, deadlines and stores of a few submissions."""
    random = Random(seed)
    contacts, faults = [], []
    for first, second in ("ab", "ac", "bd", "cd", "bc"):
        values = random.choice([5e5, 4e6]), random.choice([0.01, 40]), random.choice([0, 0.002])
        for start in range(random.randrange(900), 9000, 900):
            contacts += make_bidirectional_contacts(
                first, second, start, start + random.uniform(10, 300), *values
            )
        start = random.uniform(0, 3000)
        faults.append(make_fault(first, second, start, start + random.uniform(5, 1200)))
    flows = [
        make_flow(
            *random.choice(["ad", "ad", "da", "bd"]),
            submissions=sorted(
                (random.uniform(0, 2500), random.randint(1, 2_000_000)) for _ in range(4)
            ),
            priority=random.randrange(3),
            lifetime=random.choice([700, 2500, None]),
            deadline=random.choice([600, None]),
        )
        for _ in range(random.randint(1, 4))
    ]
    return make_run_config(
        contacts,
        flows,
        faults=faults,
        crashes=[(random.choice("abcd"), random.uniform(0, 4000), 60) for _ in range(3)],
        storage={node: random.choice([2_500_000, 6_000_000, 10**9]) for node in "abcd"},
        settings=SETTINGS,
        seed=seed,
    )


@pytest.mark.parametrize("seed", range(12))
def test_series_pass_the_audit_under_faults(seed):
    real = draw_run_config(seed)
    summaries = [
        audit_ledgers(run_config, RecordedRun(run_config).ledgers)
        for run_config in (real, replace(real, payload_mode="virtual"))
    ]
    assert [summary.violations for summary in summaries] == [[], []]
    assert summaries[0].digest == summaries[1].digest
