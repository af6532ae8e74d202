from msgspec import structs

from lighttime.analysis.audit.run_directory import audit_run
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.report.run_page import build_run_page
from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import SECOND
from tests.support.audit_cases import write_run_directory
from tests.support.scenarios import both_ways, make_flow, make_run_config


def test_page_of_a_stopped_run_has_its_stop_time_and_offered_traffic(tmp_path):
    flows = [make_flow("a", "b", count=10, size=1000, interval=500)]
    run_config = make_run_config(both_ways("a", "b", 0, 9000), flows)
    simulation = Simulation(run_config)
    simulation.run_until(1200 * SECOND)
    write_run_directory(tmp_path, run_config, simulation.close())
    audit_run(tmp_path)
    run = FinishedRun(tmp_path)
    run.summary = structs.replace(run.summary, end_time_s=1500)  # one node was ahead
    page = build_run_page(run)
    assert "stopped at 20 min" in page.verdict
    assert page.level != "ok"
    assert "20 min from" in page.subtitle
    (timeline,) = (section for section in page.sections if section.title == "Timeline")
    assert "at most 3 kB of 3 kB" in timeline.blocks[0].caption
