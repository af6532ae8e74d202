"""A stop or a kill while a node is down after a scripted crash."""

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.summary import format_verdict
from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import SECOND
from lighttime.store.memory import MemoryStore
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def make_crashing_run_config():
    """Node a holds all its bundles, and is down from 600 s to 9,600 s."""
    flow = make_flow("a", "b", count=160, interval=60)
    return make_run_config(
        make_bidirectional_contacts("a", "b", 9800, 10_000), [flow], crashes=[("a", 600, 9000)]
    )


def test_stop_ends_a_node_that_is_down_at_the_time_of_the_stop():
    run_config = make_crashing_run_config()
    simulation = Simulation(run_config)
    simulation.run_until(1230 * SECOND)
    summary = audit_ledgers(run_config, simulation.close())
    assert (summary.violations, summary.end_time_s) == ([], 1230)
    assert (summary.bundles.offered, summary.bundles.held) == (21, 11)
    assert not summary.restarts


def test_kill_of_a_node_that_is_down_counts_as_an_unscripted_restart():
    run_config = make_crashing_run_config()
    simulation = Simulation(run_config, [MemoryStore(), MemoryStore()])
    simulation.run_until(1230 * SECOND)
    simulation.restart_node(0)
    simulation.run_until(run_config.plan.end)
    summary = audit_ledgers(run_config, simulation.close())
    assert not summary.violations
    assert [(restart.plan_time_s, restart.scripted) for restart in summary.restarts] == [
        (9600, False)
    ]


def test_verdict_counts_each_kill_in_one_downtime():
    run_config = make_crashing_run_config()
    simulation = Simulation(run_config, [MemoryStore(), MemoryStore()])
    for time in (1230, 2000, 3000):
        simulation.run_until(time * SECOND)
        simulation.restart_node(0)
    simulation.run_until(run_config.plan.end)
    summary = audit_ledgers(run_config, simulation.close())
    summary.process_restarts = {"a": 3}  # from the supervisor, which has started each process
    assert "3 unscripted restarts may have changed the result" in format_verdict(summary)
