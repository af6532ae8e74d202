"""A node restarts with enough client bundles to recover them in slices."""

import random
from itertools import chain

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.protocol.bp.header import Header, make_stream
from lighttime.protocol.custody.backlog_table import MIN_BACKLOG_COUNT, BacklogTable
from lighttime.protocol.custody.record_index import RecordIndex
from lighttime.protocol.custody.recovery import DurableState
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_fault, make_run_config
from verification.leaks import find_accounting_errors
from verification.simulated_clients import replace_header, store_submission

BUNDLE_COUNT = 2 * MIN_BACKLOG_COUNT
STREAM = make_stream(schema.CLIENT_STREAM, 0, 2)
UPSTREAM = make_bidirectional_contacts("source", "relay", 0, 20_000, 1e7, 20)


def make_headers(min_lifetime=20_000, max_lifetime=90_000, priorities=(0, 1, 2)):
    generator = random.Random(1)
    headers = []
    for origin in range(BUNDLE_COUNT):
        size = generator.choice([0, generator.randrange(3000)])
        lifetime = generator.randrange(min_lifetime * SECOND, max_lifetime * SECOND)
        timing = (generator.choice(priorities), origin, 0, lifetime)
        headers.append(Header(STREAM, 0, 1, 2, 1, 0, 1, *timing, size, 0, size))
    return headers


def submit_bundles(node, headers):
    for sequence, header in enumerate(headers):
        store_submission(
            node, header, sequence, get_base_bundle_size(node.context.settings), SECOND
        )
    node.commit_if_requested()


def replay_backlog(headers, downstream, crashes=(("relay", 900, 10),), **options):
    """Submit `headers` at the start, read at the sink every 100 s, and audit the run."""

    def drive_clients(simulation):
        simulation.run_until(0)
        submit_bundles(simulation.nodes[0], headers)
        simulation.schedule_node(0, SECOND)
        had_backlog = False
        for time in range(50, 10_000, 100):
            simulation.run_until(time * SECOND)
            _, relay, sink, *_ = simulation.nodes
            had_backlog |= bool(relay.agent.list_slices())
            if relay.has_started:
                assert list(find_accounting_errors(relay)) == []
            for _ in headers:
                sink.agent.delivery.move_to_mailbox(1)
        assert had_backlog

    run_config = make_run_config(
        UPSTREAM + downstream, nodes=["source", "relay", "sink"], crashes=crashes, **options
    )
    run = RecordedRun(run_config, drive_simulation=drive_clients)
    summary = audit_ledgers(run_config, run.ledgers)
    assert summary.has_passed, summary
    return run


def list_sequences(run, kind, **conditions):
    return [record.first for record in run.select_records(kind, stream=STREAM, **conditions)]


@pytest.mark.parametrize("algorithm", ["sabr", "balanced"])
def test_recovered_bundles_leave_in_exact_queue_order(algorithm):
    headers = make_headers()
    downstream = make_bidirectional_contacts("relay", "sink", 2000, 3000)
    run = replay_backlog(headers, downstream, settings=[f"routing.algorithm={algorithm}"])

    def get_queue_key(sequence):
        header = headers[sequence]
        return -header.priority, header.lifetime if algorithm == "balanced" else sequence

    expected = sorted(range(BUNDLE_COUNT), key=get_queue_key)
    assert list_sequences(run, schema.FORWARD, node="relay") == expected
    assert run.sum_field(schema.DELIVER) == BUNDLE_COUNT


def test_fragments_survive_repeated_crashes_and_short_contacts():
    starts = range(1000, 9000, 500)
    downstream = [
        row
        for start in starts
        for row in make_bidirectional_contacts("relay", "sink", start, start + 40, 2e4)
    ]
    crashes = [("relay", time, 10) for time in (900, 1520, 2300, 3010)]
    run = replay_backlog(make_headers(), downstream, crashes, settings=["max_bundle_size=2000"])
    assert run.sum_field(schema.DELIVER) == BUNDLE_COUNT
    assert run.simulation.nodes[1].agent.custodian.budget.used == 0


def test_retransmitted_bundles_merge_with_unexpanded_copies():
    run = replay_backlog(
        make_headers(),
        make_bidirectional_contacts("relay", "sink", 9000, 9500),
        faults=[make_fault("relay", "source", 0, 1000)],
    )
    merges = run.select_records(schema.MERGE, node="relay")
    assert sorted(list_sequences(run, schema.STORE, node="relay")) == list(range(BUNDLE_COUNT))
    assert {merge.first for merge in merges if merge.time > 910 * SECOND} == set(
        range(BUNDLE_COUNT)
    )
    assert run.sum_field(schema.DELIVER) == BUNDLE_COUNT


def test_bundles_of_one_slice_expire_or_arrive_by_their_own_lifetimes():
    headers = make_headers(4000, 4900)[::2] + make_headers(5200, 7000)[1::2]
    downstream = make_bidirectional_contacts(
        "relay", "sink", 2000, 2100
    ) + make_bidirectional_contacts("relay", "sink", 5000, 6000)
    outage = make_fault("relay", "sink", 2000, 2100, announced=True)
    run = replay_backlog(headers, downstream, faults=[outage])
    expired_count = BUNDLE_COUNT // 2
    assert sorted(list_sequences(run, schema.REPORT)) == list(range(expired_count))
    assert sorted(list_sequences(run, schema.DELIVER)) == list(range(expired_count, BUNDLE_COUNT))
    for record in run.select_records(schema.EXPIRE):
        assert (record.node, record.state) == ("relay", schema.STATE_NO_ROUTE)
        assert 0 < record.time - headers[record.first].lifetime <= 61 * SECOND


def test_unexpanded_bundles_are_in_snapshots_and_final_records():
    run = replay_backlog(
        make_headers(),
        make_bidirectional_contacts("relay", "sink", 15_000, 16_000),
        end=16_000,
        faults=[make_fault("relay", "sink", announced=True)],
    )
    agent = run.simulation.nodes[1].agent
    assert agent.list_slices()
    assert agent.custodian.budget.headroom > max(header.length for header in make_headers())
    journal = agent.journal
    agent.write_snapshot()
    journal.add_commit_point()
    index = RecordIndex(journal.take_commit(0, 0, NEVER))
    assert sorted(index.sequences) == list(range(BUNDLE_COUNT))
    assert sorted(list_sequences(run, schema.HELD, node="relay")) == list(range(BUNDLE_COUNT))


def receive_at_crashing_sink(headers):
    """Return the run, what two receivers saw at each step, and whether the sink had slices."""
    observations = []
    backlog_times = []

    def drive_clients(simulation):
        generator = random.Random(2)
        simulation.run_until(0)
        submit_bundles(simulation.nodes[0], headers)
        simulation.schedule_node(0, SECOND)
        for time in range(850, 6000, 100):
            simulation.run_until(time * SECOND)
            sink = simulation.nodes[2]
            sink.advance_clock(time * SECOND)
            delivery = sink.agent.delivery
            if sink.agent.list_slices():
                backlog_times.append(time)
            for service in (1, 2):
                for _ in range(generator.randrange(15)):
                    delivery.move_to_mailbox(service)
                number = delivery.get_mailbox("bundles", service).get_last_number()
                delivery.acknowledge_bundles(service, number - generator.randrange(10))
                observations.append((number, sink.agent.custodian.budget.get_stored_size()))
            sink.commit_if_requested()
            simulation.schedule_node(2, sink.get_next_time())
            assert list(find_accounting_errors(sink)) == []

    run_config = make_run_config(
        UPSTREAM + make_bidirectional_contacts("relay", "sink", 0, 20_000),
        nodes=["source", "relay", "sink"],
        crashes=[("sink", time, 10) for time in (900, 1500, 2500)],
        settings=["max_bundle_size=2500"],
    )
    run = RecordedRun(run_config, drive_simulation=drive_clients)
    summary = audit_ledgers(run_config, run.ledgers)
    assert summary.has_passed, summary
    return run, observations, bool(backlog_times)


def test_destination_behaves_alike_with_and_without_slices(monkeypatch):
    headers = [
        replace_header(header, origin=index, destination_service=1 + index % 2)
        for index, header in enumerate(make_headers(1000, 9000) + make_headers())
    ]
    lazy_run, lazy_observations, had_backlog = receive_at_crashing_sink(headers)
    assert had_backlog
    monkeypatch.setattr("lighttime.protocol.custody.backlog_table.MIN_BACKLOG_COUNT", 10**9)
    eager_run, eager_observations, had_backlog = receive_at_crashing_sink(headers)
    assert not had_backlog
    assert lazy_observations == eager_observations
    assert list_sequences(lazy_run, schema.DELIVER) == list_sequences(eager_run, schema.DELIVER)
    for kind in (schema.RECOVER, schema.EXPIRE, schema.HELD):
        lazy_records, eager_records = (
            sorted(
                (record.time, record.first, record.offset, record.length)
                for record in run.select_records(kind, stream=STREAM)
            )
            for run in (lazy_run, eager_run)
        )
        assert lazy_records == eager_records != []


@pytest.mark.parametrize("algorithm", ["sabr", "balanced"])
def test_recovered_slices_are_divided_between_two_full_neighbors(algorithm):
    """Short passes split the slices, and credit ends while most of them are unexpanded."""
    sizes = [300 * (1 + index % 8) for index in range(BUNDLE_COUNT)]
    headers = [
        replace_header(header, total_length=size, length=size)
        for header, size in zip(make_headers(4000, 9000, (1,)), sizes, strict=True)
    ]
    downstream = []
    for name, duration in (("small", 15), ("other", 2)):
        for start in range(2000, 8000, 120):
            downstream += make_bidirectional_contacts("relay", name, start, start + duration, 3e4)
        downstream += make_bidirectional_contacts(name, "sink", 2500, 9500)
    storage = {"small": 10_000, "other": 10_000}
    settings = [f"routing.algorithm={algorithm}"]
    run = replay_backlog(headers, downstream, storage=storage, settings=settings)
    assert run.select_records(schema.ROUTE, node="relay", reason=schema.HELD_NEIGHBOR_FULL)
    delivered, expired = (
        set(list_sequences(run, kind)) for kind in (schema.DELIVER, schema.EXPIRE)
    )
    assert delivered and delivered | expired == set(range(BUNDLE_COUNT))


def test_slice_that_planning_expands_has_its_queue_records():
    """The first bundles of each slice expire before the remaining contact."""
    downstream = make_bidirectional_contacts(
        "relay", "sink", 700, 800
    ) + make_bidirectional_contacts("relay", "sink", 5000, 6000)
    outage = make_fault("relay", "sink", 700, 800, announced=True)
    run = replay_backlog(make_headers(4950, 5300, (2,)), downstream, faults=[outage])
    queued = run.select_records(schema.QUEUE, node="relay", stream=STREAM, time=910 * SECOND)
    assert {record.first for record in queued} == set(range(BUNDLE_COUNT))


def test_slices_do_not_depend_on_the_order_of_the_stored_records():
    """That order depends on the wall time of the store's last snapshot."""
    header = replace_header(make_headers()[0], origin=0)

    def list_slices(sequences):
        simulation = Simulation(
            make_run_config(UPSTREAM + make_bidirectional_contacts("relay", "sink", 5000, 9000))
        )
        simulation.run_until(0)
        node = simulation.nodes[0]
        for sequence in sequences:
            store_submission(
                node, header, sequence, get_base_bundle_size(node.context.settings), SECOND
            )
            node.commit_if_requested()
        node.committer.write_commit(node.now, True)
        state = DurableState(simulation.stores[0].recover().records)
        table = BacklogTable(state, node.context.plan, 0, 2 * SECOND)
        return [state.index.sequences[rows].tolist() for rows in table.partition_rows(True)]

    sequences = list(range(2 * MIN_BACKLOG_COUNT))
    assert [*chain(*list_slices(sequences[::-1]))] == sequences


def test_slice_has_bundles_of_one_traffic_class():
    """The class changes at a lifetime of 8,796 s. A mixed queue would be replanned without end."""
    headers = [
        replace_header(header, total_length=1000, length=1000)
        for header in make_headers(8700, 8790, (1,))
    ]
    headers[0] = replace_header(headers[0], lifetime=8797 * SECOND, total_length=980, length=980)
    headers = headers[:200] + [replace_header(header, priority=0) for header in headers[200:300]]
    downstream = make_bidirectional_contacts(
        "relay", "small", 2000, 9000
    ) + make_bidirectional_contacts("small", "sink", 2500, 9000)
    run = replay_backlog(headers, downstream, storage={"small": 50_000})
    assert run.sum_field(schema.DELIVER) == 300


def test_restarted_node_knows_the_latest_creation_time_of_its_backlog():
    headers = make_headers()
    contacts = make_bidirectional_contacts("source", "sink", 5000, 6000, 1e7, 20)
    options = {"nodes": ["source", "relay", "sink"], "crashes": [("source", 100, 10)]}
    simulation = Simulation(make_run_config(contacts, **options))
    simulation.run_until(0)
    submit_bundles(simulation.nodes[0], headers)
    simulation.schedule_node(0, SECOND)
    simulation.run_until(200 * SECOND)
    assert simulation.nodes[0].agent.list_slices()
    assert simulation.nodes[0].last_creation_time == headers[-1].origin


def test_bundle_expires_although_another_with_its_header_is_handed_over():
    header = make_headers(min_lifetime=1000, max_lifetime=1001)[0]

    def receive_first_bundle(simulation):
        simulation.run_until(0)
        submit_bundles(simulation.nodes[0], [header, header])
        simulation.schedule_node(0, SECOND)
        simulation.run_until(500 * SECOND)
        assert simulation.nodes[2].agent.delivery.move_to_mailbox(1)

    contacts = UPSTREAM + make_bidirectional_contacts("relay", "sink", 0, 20_000, 1e7, 20)
    run_config = make_run_config(contacts, nodes=["source", "relay", "sink"])
    run = RecordedRun(run_config, drive_simulation=receive_first_bundle)
    summary = audit_ledgers(run_config, run.ledgers)
    assert (summary.violations, summary.bundles.expired) == ([], 1)
