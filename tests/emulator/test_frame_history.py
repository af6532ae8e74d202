"""What a paced node stores about its frames, and repeats to a restarted receiver."""

from collections import Counter
from dataclasses import replace
from random import Random

import pytest
from xxhash import xxh3_64_hexdigest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.node_loop import find_earliest_departure
from lighttime.emulator.sync.frame_codec import FRAME_FORMAT
from lighttime.emulator.sync.frame_message import HEADER_SIZE, OutboundMessage
from lighttime.ledger import schema
from lighttime.plan.constants import NORMAL, SECOND
from lighttime.protocol.bp.header import Header, make_stream
from lighttime.protocol.custody.backlog_table import MIN_BACKLOG_COUNT
from lighttime.scenario.run_config import Crash
from lighttime.store.memory import MemoryStore
from tests.emulator.test_frame_codec import make_frames
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from verification.fault_simulation import acknowledge_frames, check_seed, read_rows
from verification.simulated_clients import store_submission

BUNDLE_COUNT = 100
SENDER, RECEIVER = 0, 1


def start_simulation():
    """One pass with blocks of many seconds, which has ended before the first bit arrives."""
    contacts = make_bidirectional_contacts("a", "b", 0, 100, 1e6, 600)
    flow = make_flow("a", "b", size=100_000, count=BUNDLE_COUNT, interval=0.1)
    run_config = make_run_config(contacts, [flow], end=2000)
    simulation = Simulation(run_config, [MemoryStore(), MemoryStore()])
    for node in simulation.nodes:
        node.start_frame_history(0)
    return simulation


def commit_nodes(simulation, time_s):
    simulation.run_until(time_s * SECOND)
    for node in simulation.nodes:
        node.committer.write_commit(node.now, True)
        acknowledge_frames(simulation, node)


def kill_node(simulation, node):
    simulation.stores[node].simulate_power_loss(Random(0))
    simulation.restart_node(node)


def count_delivered(simulation):
    run_config = simulation.nodes[0].timeline.run_config
    simulation.run_until(run_config.plan.end)
    summary = audit_ledgers(run_config, simulation.close())
    assert not summary.violations
    return summary.bundles.delivered


@pytest.mark.parametrize("nodes", [[RECEIVER], [SENDER, RECEIVER], [RECEIVER, RECEIVER]])
@pytest.mark.parametrize("time_s", [300, 610, 625, 655])
def test_restart_loses_no_bundle_even_inside_a_block(nodes, time_s):
    simulation = start_simulation()
    commit_nodes(simulation, time_s)
    simulation.run_until((time_s + 12) * SECOND)
    for node in nodes:
        kill_node(simulation, node)
    assert count_delivered(simulation) == BUNDLE_COUNT


def run_full_pass(loss, bundle_count, killed_nodes, time_s, crashes=()):
    """Return the delivered count, and the data bytes by use, of a pass with room for 148 MB."""
    contacts = make_bidirectional_contacts("a", "b", 0, 2000, 6e5, 600, loss)
    flow = make_flow("a", "b", size=1_000_000, count=bundle_count, interval=0.01)
    run_config = replace(make_run_config(contacts, [flow], end=4000), crashes=list(crashes))
    simulation = Simulation(run_config, [MemoryStore(), MemoryStore()])
    for node in simulation.nodes:
        node.start_frame_history(0)
    commit_nodes(simulation, time_s)
    for node in killed_nodes:
        kill_node(simulation, node)
    delivered_count = count_delivered(simulation)
    rows = read_rows(simulation.stores[SENDER])
    fields = schema.FIELDS[schema.TRANSMIT]
    sizes = Counter()
    for row in rows[rows[:, 1] == schema.TRANSMIT, 2:]:
        sizes[row[fields.index("use")]] += row[fields.index("data_size")]
    return delivered_count, sizes


@pytest.mark.parametrize("nodes", [[SENDER], [SENDER, RECEIVER], [SENDER, SENDER]])
@pytest.mark.parametrize("time_s", [200, 900, 1150])
def test_restarted_sender_spends_no_airtime_on_its_blocks_in_flight(nodes, time_s):
    assert run_full_pass(0, 135, nodes, time_s)[0] == 135


@pytest.mark.xfail(strict=True, reason="journal/bugs/open-resend-after-lazy-release.md")
def test_restarted_sender_continues_the_blocks_that_follow_an_uncommitted_release():
    assert run_full_pass(0, 135, [SENDER], 1500)[0] == 135


def test_restarted_sender_repairs_the_blocks_of_its_previous_incarnation():
    delivered_count, sizes = run_full_pass(1e-3, 20, [SENDER], 500)
    assert delivered_count == 20 and sizes[schema.USE_REPAIR] > 0
    assert sizes[schema.USE_FIRST] + sizes[schema.USE_CUSTODY_RESEND] < 21_000_000


def test_scripted_crash_still_ends_the_transfers():
    _, sizes = run_full_pass(0, 20, [], 100, [Crash(SENDER, 500 * SECOND, SECOND)])
    assert sizes[schema.USE_FIRST] + sizes[schema.USE_CUSTODY_RESEND] >= 40_000_000


@pytest.mark.parametrize(
    ("arrival_s", "departure_s"), [(500, 0), (650, 50), (900, 100), (1005, 100), (1050, 1040)]
)
def test_node_behind_its_restarted_neighbor_may_send_a_light_time_earlier(arrival_s, departure_s):
    contacts = make_bidirectional_contacts("a", "b", 0, 100, 1e6, 600)
    contacts += make_bidirectional_contacts("a", "b", 1000, 1100, 1e6, 10)
    run_config = make_run_config(contacts)
    links = list(run_config.plan.get_outbound_links(SENDER))
    departure = find_earliest_departure(run_config.actual, links, arrival_s * SECOND)
    assert departure == departure_s * SECOND


def test_restarted_sender_continues_the_transfers_of_a_backlog_of_client_bundles():
    run_config = make_run_config(make_bidirectional_contacts("a", "b", 10, 110, 4e4, 600), end=2000)
    simulation = Simulation(run_config, [MemoryStore(), MemoryStore()])
    for node in simulation.nodes:
        node.start_frame_history(0)
    simulation.run_until(SECOND)
    node, stream = simulation.nodes[SENDER], make_stream(schema.CLIENT_STREAM, SENDER, RECEIVER)
    count = MIN_BACKLOG_COUNT + 44
    for origin in range(count):
        header = Header(stream, 0, 7, 1, 7, 0, 7, NORMAL, origin, 0, 3000 * SECOND, 1000, 0, 1000)
        store_submission(node, header, node.agent.admission.allocate_sequence(stream), 1000, SECOND)
    node.commit_if_requested()
    simulation.schedule_node(SENDER, node.get_next_time())
    commit_nodes(simulation, 60)
    kill_node(simulation, SENDER)
    simulation.run_until(run_config.plan.end)
    assert not audit_ledgers(run_config, simulation.close()).violations
    assert (read_rows(simulation.stores[RECEIVER])[:, 1] == schema.STORE).sum() == count


def test_acknowledged_frames_leave_the_store():
    simulation = start_simulation()
    commit_nodes(simulation, 300)
    word_count = simulation.nodes[SENDER].frame_history.word_count
    commit_nodes(simulation, 305)
    kill_node(simulation, SENDER)
    assert simulation.nodes[SENDER].frame_history.word_count == word_count > 0
    for time_s in (1000, 1001):
        commit_nodes(simulation, time_s)
    kill_node(simulation, SENDER)
    assert simulation.nodes[SENDER].frame_history.word_count == 0


def test_full_history_costs_only_the_later_frames():
    simulation = start_simulation()
    simulation.nodes[SENDER].frame_history.max_word_count = 200
    commit_nodes(simulation, 300)
    kill_node(simulation, RECEIVER)
    assert 0 < count_delivered(simulation) < BUNDLE_COUNT


def test_frames_of_another_format_are_discarded():
    simulation = start_simulation()
    commit_nodes(simulation, 300)
    sender = simulation.nodes[SENDER]
    journal = sender.agent.journal
    for name in [name for name in journal.values if name.startswith("sent/")]:
        journal.set_committed_value(name, (FRAME_FORMAT + 1,))
    sender.committer.write_commit(sender.now, True)
    kill_node(simulation, SENDER)
    assert not any(name.startswith("sent/") for name in simulation.nodes[0].agent.journal.values)


def test_frame_format_identifies_the_encoding():
    message = OutboundMessage(0, 0)
    for frame in make_frames():
        message.add_frame(frame, None)
    digest = xxh3_64_hexdigest(message.encode_descriptor(1, 0)[HEADER_SIZE:])
    assert (FRAME_FORMAT, digest) == (1, "62f7c5bfe16bd1e7")


@pytest.mark.parametrize("seed", range(8))
def test_random_faults_with_repeated_frames_pass_the_audit(seed):
    assert not check_seed(seed, repeats_frames=True).failures
