from contextlib import closing
from dataclasses import replace

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.deferred_commits import DeferredCommits
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.recomputation import create_initial_node, replay_frame_log
from lighttime.ledger import schema
from lighttime.ledger.columns import view_rows
from lighttime.plan.constants import EXPEDITED, HOUR, NEVER, SECOND
from lighttime.store.disk import DiskStore
from tests.support.local_nodes import start_local_nodes
from tests.support.scenarios import both_ways, make_flow, make_run_config

FLOW_SIZE = 150_000


def make_chain_run_config(contact_start_s, crashes):
    contacts = both_ways("a", "b", contact_start_s, 10_000) + both_ways("b", "c", 0, 10_000)
    flow = make_flow("a", "c", count=3, size=FLOW_SIZE // 3, priority=EXPEDITED)
    return make_run_config(contacts, [flow], crashes=crashes)


def replay_source(simulation, end_time):
    """Like `Simulation.run_until`, but label the source's frames as an inbox does a replay's."""
    nodes = simulation.nodes
    while (node := min(nodes, key=lambda node: node.get_next_time())).get_next_time() <= end_time:
        node.run_event(node.get_next_time())
        for _, frame, _ in node.outbox if node.index == 0 else []:
            if frame.pieces is not None:
                frame.pieces.loss_cause = schema.LOST_IN_TRANSIT
        simulation._flush_node(node)
        if node.has_crashed:
            simulation.stores[node.index].close()
            nodes[node.index] = node.create_successor(simulation.stores[node.index])
    for node in nodes:
        simulation.schedule_node(node.index, node.get_next_time())


def run_with_recomputed_source(run_config, end_time_s):
    """Check the audit of the run, and return the source's ledger rows."""
    simulation = Simulation(run_config)
    simulation.nodes[0].record_failure(-1, schema.FAILED_PROCESS)
    simulation.nodes[0].payloads.is_recomputing = True
    replay_source(simulation, end_time_s * SECOND)
    simulation.nodes[0].finish_recomputing()
    simulation.run_until(run_config.plan.end)
    ledgers = simulation.close()
    summary = audit_ledgers(run_config, ledgers)
    assert (summary.violations, summary.bundles.delivered) == ([], 3)
    return view_rows(ledgers[0])


def sum_regenerated_sizes(rows):
    return rows[rows[:, 1] == schema.REGENERATE, 2].sum()


@pytest.mark.parametrize("end_time_s", [150, 250, 350])
def test_replay_that_ends_before_during_or_after_a_downtime_leaves_intact_payloads(end_time_s):
    rows = run_with_recomputed_source(make_chain_run_config(500, [("a", 200, 100)]), end_time_s)
    assert sum_regenerated_sizes(rows) == FLOW_SIZE


def test_crash_that_reverts_recomputed_releases_finds_their_payloads():
    run_config = make_chain_run_config(0, [("a", 200, 100), ("a", 300.001, 100)])
    rows = run_with_recomputed_source(run_config, 150)
    assert rows[rows[:, 1] == schema.RECOVER, 4].sum() == 2 * 3
    assert sum_regenerated_sizes(rows) == FLOW_SIZE  # after the first crash only


@pytest.mark.parametrize("crashes", [[], [("a", 200, 100)]])
def test_bytes_of_a_killed_process_stay_until_the_node_and_its_neighbors_have_synced(crashes):
    with start_local_nodes(make_chain_run_config(5000, crashes)) as host:
        context, sync, table = host.contexts[0], host.syncs[0], host.table
        content = b"released" * 100_000
        store = context.open_store()
        position = store.allocate_extent(len(content))
        store.write_payload(position, content, mirrored=False)
        store.close()
        sync.inbox.log.write_chunk(400 * SECOND)

        with closing(DiskStore(context.store_directory)) as store:
            context = replace(context, open_store=lambda: store)
            store.recover()
            sync.replace_node(create_initial_node(context, store))
            replay_frame_log(context, sync, None)
            commits = DeferredCommits(context, sync)
            end_time = 400 * SECOND + HOUR
            table.logged_times[0] = NEVER
            for own_time, neighbor_time, is_kept in [
                (NEVER, end_time, True),
                (end_time, NEVER, True),
                (NEVER, NEVER, False),
            ]:
                sync.clock.safe_time, table.unsynced_times[1] = own_time, neighbor_time
                commits.write_commit(True)
                assert (store.copy_payload(position, len(content)) == content) == is_kept
