"""Storage margins for client bundles, which no forecast has."""

import pytest

from lighttime.ledger import schema
from lighttime.plan.constants import BULK, DAY, SECOND
from lighttime.protocol.bp.header import Header, make_stream
from tests.support.records import RecordedRun
from tests.support.scenarios import make_bidirectional_contacts, make_run_config
from verification.simulated_clients import store_submission

STORAGE_SIZE = 4_000_000


def submit_payload(simulation, source, destination, size):
    """Return whether the node with index `source` has accepted `size` bytes."""
    node = simulation.nodes[source]
    node.advance_clock(simulation.now)
    stream = make_stream(schema.CLIENT_STREAM, source, destination)
    endpoints = (source, 1, destination, 1, source, 1)
    header = Header(stream, *endpoints, BULK, node.now, 0, DAY, size, 0, size)
    admission = node.agent.admission
    fragments = admission.fragment_submission(header)
    if not admission.count_admissible(fragments):
        return False
    sequence = admission.allocate_sequence(stream)
    store_submission(node, header, sequence, fragments[0].length, node.now + 1)
    node.commit_if_requested()
    simulation.schedule_node(source, node.get_next_time())
    return True


@pytest.mark.parametrize("source", [0, 1], ids=["in transit", "own"])
def test_large_bundle_keeps_no_storage_after_it_has_left(source):
    def fill_relay(simulation):
        simulation.run_until(SECOND)
        assert submit_payload(simulation, source, 2, 450_000)
        simulation.run_until(200 * SECOND)
        while submit_payload(simulation, 1, 2, 10_000):
            pass

    contacts = make_bidirectional_contacts("a", "relay", 0, 150, 8e6) + make_bidirectional_contacts(
        "relay", "b", 0, 150, 8e6
    )
    run_config = make_run_config(contacts, storage={"relay": STORAGE_SIZE}, end=300)
    run = RecordedRun(run_config, drive_simulation=fill_relay)
    assert run.sum_field(schema.STORE, node="b") == 1
    assert run.sum_field(schema.ACCEPT, size=10_000) * 10_256 > 0.96 * STORAGE_SIZE


def test_submission_that_needs_the_expedited_margin_arrives_without_a_claim():
    def submit_file(simulation):
        simulation.run_until(SECOND)
        capacity = simulation.nodes[1].agent.custodian.budget.capacity
        assert submit_payload(simulation, 0, 1, int(0.992 * capacity))

    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 60, 8e6), storage={"b": STORAGE_SIZE}
    )
    run = RecordedRun(run_config, drive_simulation=submit_file)
    assert run.sum_field(schema.STORE, "length", node="b") == run.sum_field(schema.ACCEPT, "size")
