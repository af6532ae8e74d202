from msgspec import structs

from lighttime.analysis.audit.run_directory import audit_run
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.report.run_page import build_run_page
from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import SECOND
from tests.support.audit_cases import write_run_directory
from tests.support.finished_runs import get_block
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def test_page_of_a_stopped_run_has_its_stop_time_and_offered_traffic(tmp_path):
    flows = [make_flow("a", "b", count=10, size=1000, interval=500)]
    run_config = make_run_config(make_bidirectional_contacts("a", "b", 0, 9000), flows)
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


def test_page_of_a_stopped_run_omits_what_follows_the_stop(tmp_path):
    contacts = make_bidirectional_contacts("a", "b", 0, 5000) + make_bidirectional_contacts(
        "a", "b", 6000, 7000
    )
    actual = make_bidirectional_contacts("a", "b", 0, 5000) + make_bidirectional_contacts(
        "a", "b", 6000, 7000, 1e6, 100
    )
    run_config = make_run_config(
        contacts,
        [make_flow("a", "b", count=10, interval=500)],
        actual=actual + make_bidirectional_contacts("a", "b", 5400, 5500),
        faults=[make_fault("a", "b", 1100, 4000), make_fault("b", "a", 1300, 1400)],
        crashes=[("b", 1400, 50)],
        plan_updates=[(1300, contacts)],
    )
    simulation = Simulation(run_config)
    simulation.run_until(1200 * SECOND)
    write_run_directory(tmp_path, run_config, simulation.close())
    audit_run(tmp_path)
    run = FinishedRun(tmp_path)
    run.end_time = 6500 * SECOND  # one node was ahead
    page = build_run_page(run)
    assert [row[:6] for row in get_block(page, "Outages").rows] == [
        ("a->b", "down at the stop", "T+0:18:20", "T+0:20:00", "1.67 min", "12.5 MB")
    ]
    assert (page.bottleneck, page.callouts) == ("", [])
    timeline = get_block(page, "Contacts")
    assert timeline.layout["xaxis"]["range"] == [0, 20]
    assert len(timeline.data[-1]["x"]) == 1  # outage markers
