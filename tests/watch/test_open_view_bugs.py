"""Open bugs in which a view of a running node states what is not so."""

import pytest

from lighttime.analysis.explain import live
from lighttime.analysis.explain.live import LiveRun, explain_live_bundle
from lighttime.emulator.in_process import Simulation
from lighttime.emulator.sampler import take_sample
from lighttime.plan.constants import SECOND
from lighttime.scenario.run_config_files import save_run_config
from tests.support.open_bugs import require_setup
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

pytestmark = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-false-live-views.md"
)


def test_products_that_wait_for_their_reserved_route_are_not_at_risk():
    contacts = make_bidirectional_contacts("rover", "orbiter", 0, 36_000, 2e6, 1)
    for start in range(3600, 36_000, 3600):
        contacts += make_bidirectional_contacts("orbiter", "earth", start, start + 600, 2e6, 10)
    flow = make_flow(
        "rover", "earth", count=3, size=10**7, interval=10, deadline=21_600, lifetime=28_800
    )
    storage = {"orbiter": 12 * 10**6}
    simulation = Simulation(
        make_run_config(contacts, [flow], storage=storage, payload_mode="virtual")
    )
    simulation.run_until(200 * SECOND - 1)
    risks = take_sample(simulation.nodes[0], 200 * SECOND).risks
    simulation.run_until(21_600 * SECOND)
    require_setup(simulation.list_counters()[2].delivered_count == 3, "all arrive on time")
    assert not risks


def test_explain_projects_no_arrival_for_a_submission_to_a_crashed_source(tmp_path, monkeypatch):
    contacts = make_bidirectional_contacts("earth", "rover", 0, 36_000)
    flow = make_flow("earth", "rover", name="commands", count=100, interval=20)
    run_config = make_run_config(contacts, [flow], crashes=[("earth", 200, 28_800)])
    save_run_config(run_config, tmp_path / "input")
    simulation = Simulation(run_config)
    simulation.run_until(1000 * SECOND)
    for node in simulation.nodes:
        node.committer.write_commit(node.now, True)
    rows = dict(zip(("earth", "rover"), simulation.take_ledger_rows(), strict=True))
    for name in rows:
        (tmp_path / name).mkdir()
    monkeypatch.setattr(live, "read_ledger_chunks", lambda path: [rows[path.name]])
    run = LiveRun(tmp_path, 1000 * SECOND, lambda name: tmp_path / name)
    require_setup(explain_live_bundle(run, "commands:1").outcome == "delivered", "stores are read")
    assert "Projected arrival" not in explain_live_bundle(run, "commands:20").conclusion
