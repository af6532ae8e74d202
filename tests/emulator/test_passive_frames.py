"""A report acknowledgement has no effect that other processes would have to wait for."""

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from lighttime.protocol.bp.header import Header, make_stream
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from verification.simulated_clients import store_submission

BUNDLE_COUNT = 40


def drive_clients(simulation):
    """As in a paced run, the event for an acknowledgement comes some time after it."""
    simulation.run_until(0)
    source, sink = simulation.nodes
    stream = make_stream(schema.CLIENT_STREAM, 0, 1)
    for sequence in range(BUNDLE_COUNT):
        header = Header(stream, 0, 1, 1, 1, 0, 1, 1, sequence, 0, 9000 * SECOND, 2000, 0, 2000)
        store_submission(source, header, sequence, 2000, SECOND)
    source.commit_if_requested()
    simulation.schedule_node(0, SECOND)
    delivery = sink.agent.delivery
    for time in range(7 * SECOND, 2000 * SECOND, 7 * SECOND):
        simulation.run_until(time)
        sink.advance_clock(time)
        delivery.move_to_mailbox(1)
        delivery.acknowledge_bundles(1, delivery.get_mailbox("bundles", 1).get_last_number())
        sink.agent.schedule_dispatch(time + 6 * SECOND, schema.QUEUED_NEW)
        sink.commit_if_requested()
        simulation.schedule_node(1, sink.get_next_time())


def test_storage_that_a_client_frees_is_advertised_only_by_an_active_event():
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 3000, 1e6, 11), storage={"b": 20_000}
    )
    run = RecordedRun(run_config, drive_simulation=drive_clients)
    assert audit_ledgers(run_config, run.ledgers).has_passed
    assert run.sum_field(schema.DELIVER) == BUNDLE_COUNT


def test_acknowledgement_is_no_event_but_keeps_its_time():
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 3000), [make_flow("a", "b", priority=2)]
    )
    _, acknowledgement = RecordedRun(run_config).select_records(schema.RECEIVE, node="b")[:2]
    assert acknowledgement.time == acknowledgement.arrival + SECOND
    simulation = Simulation(run_config)
    simulation.run_until(acknowledgement.time - 1)
    assert simulation.nodes[1].get_next_time() > acknowledgement.time
