import re
import shutil
from random import Random

import numpy as np
import pytest

from lighttime.analysis.audit.run_directory import audit_run
from lighttime.analysis.formatting import format_percent
from lighttime.analysis.report.run_page import build_run_page
from lighttime.analysis.report.timeline import measure_utilization
from lighttime.analysis.tables import Table
from lighttime.plan.units import parse_size
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.commands import capture_command
from tests.support.finished_runs import create_run, get_block
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config
from tests.support.small_networks import make_random_run_config


@pytest.mark.parametrize("seed", range(10, 14))
def test_charts_agree_with_the_audit(tmp_path, seed):
    run = create_run(tmp_path, make_random_run_config(Random(seed), payload_mode="virtual"))
    chart = get_block(build_run_page(run), "Offered against delivered")
    totals = {"refused": 0, "expired": 0} | {trace["name"]: trace["y"][-1] for trace in chart.data}
    sizes = run.summary.bytes
    assert totals.pop("capacity bound") <= sizes.offered
    assert totals == {
        "offered": sizes.offered,
        "delivered": sizes.delivered,
        "refused": sizes.refused,
        "expired": sizes.expired + sizes.report_pending,
    }
    for node, summary in enumerate(run.summary.nodes):
        edges = np.array([0, run.end_time + 1, run.end_time + 2])
        peak, final = run.find_peak_storage(node, edges)
        assert summary.final_storage_bytes == final <= peak <= summary.peak_storage_bytes


def test_utilization_splits_bursts_at_bin_edges():
    bursts = Table(start=np.array([5, 25, 28]), end=np.array([22, 28, 30]))
    fractions = measure_utilization(bursts, np.array([0, 10, 20, 30, 40]))
    assert fractions.tolist() == [0.5, 1, 0.7, 0]


def test_percentages_do_not_round_a_loss_away():
    parts = (0, 1, 500_000, 999_999, 10**6)
    expected = ["0%", "<0.1%", "50.0%", ">99.9%", "100%"]
    assert [format_percent(part, 10**6) for part in parts] == expected


def test_large_plan_is_ranked_and_the_failing_link_is_first(tmp_path):
    names = [f"node{index}" for index in range(60)]
    contacts = [
        contact for name in names for contact in make_bidirectional_contacts(name, "hub", 100, 200)
    ]
    flows = [make_flow(name, "hub", size=5000) for name in names[:-1]]
    flows.append(make_flow(names[-1], "hub", lifetime=10))
    page = build_run_page(create_run(tmp_path, make_run_config(contacts, flows)))
    timeline = get_block(page, "Contacts")
    assert timeline.layout["yaxis"]["ticktext"][0] == "node59-&gt;hub"
    assert "48 of 120 links" in timeline.caption
    assert get_block(page, "Flows").rows[0][0] == "flow59"
    assert [len(get_block(page, title).rows) for title in ("Flows", "Links", "Nodes")] == [
        60,
        120,
        61,
    ]
    assert page.verdict.endswith("Undelivered: 100% of flow59 (1 of 1 bundle).")
    network = get_block(page, "Traffic").network
    assert len(set(zip(network["x"], network["y"], strict=True))) == 61
    assert network["names"][network["x"].index(1)] == "hub"


@pytest.mark.parametrize("size", [600, 120_000])
def test_utilization_covers_the_period_with_traffic(tmp_path, size):
    flows, settings = [make_flow("a", "b", count=200, size=size)], ["ltp.aggregation_time=0s"]
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 90_000),
        flows,
        settings=settings,
        payload_mode="virtual",
    )
    page = build_run_page(create_run(tmp_path, run_config))
    percent = float(get_block(page, "Links").rows[0][-1].rstrip("%"))
    assert percent == pytest.approx(100 * 8 * (size + 100) / 1e6, rel=0.2)


@pytest.mark.parametrize(
    ("storage", "fault", "expected"),
    [
        ("1 GB", "", "rover->relay ("),
        ("2 MB", "", "relay storage (2 MB"),
        (
            "6 MB",
            '{kind = "outage", link = "relay->earth", start = 0, end = 5000}',
            "relay storage",
        ),
    ],
)
def test_check_and_the_page_name_one_bottleneck(tmp_path, capsys, storage, fault, expected):
    rows = ["from,to,start,end,rate_bps,delay", "relay,earth,0,9000,1e6,300"]
    rows.append("earth,relay,0,9000,1e6,300")
    for start in (1000, 3000):
        rows += [f"{ends},{start},{start + 100},1e6,0" for ends in ("rover,relay", "relay,rover")]
    (tmp_path / "plan.csv").write_text("\n".join(rows))
    (tmp_path / "scenario.toml").write_text(f"""
        files.planned_contacts = "plan.csv"
        flows = [{{source = "rover", destination = "earth", size = "10 MB", count = 1}}]
        settings.nodes.relay.storage = "{storage}"
        faults = [{fault}]
    """)
    _, output = capture_command(capsys, "check", tmp_path)
    bound, bottleneck = re.search(r"Capacity bound: (.*)\nProved limit: +(.*)", output).groups()
    run_config = build_run_config(load_scenario(tmp_path), payload_mode="virtual")
    run = create_run(tmp_path / "run", run_config)
    page = build_run_page(run)
    assert bottleneck.startswith(expected) and page.bottleneck == bottleneck
    assert bound in get_block(page, "Offered").caption
    assert (bound == "at most 10 MB of 10 MB can be delivered") == run.summary.is_fully_delivered
    assert "bottleneck" not in str(page.sections).lower()


def test_outage_table_has_the_lost_volume_and_the_wasted_bytes(failing_run):
    (row,) = get_block(build_run_page(failing_run), "Outages").rows
    assert row[:6] == ("relay->earth", "lost", "T+0:25:00", "T+0:26:40", "1.67 min", "12.5 MB")
    assert parse_size(row[6]) >= 250_000


def test_run_without_traffic_is_reported_and_compared(tmp_path, passing_run, capsys):
    create_run(
        tmp_path,
        make_run_config(
            make_bidirectional_contacts("a", "b", 0, 10), settings=["timers.margin=7s"]
        ),
    )
    status, output = capture_command(capsys, "report", tmp_path)
    assert status == 0 and "No traffic was offered" in output
    arguments = ("compare", tmp_path, passing_run.directory, "--out", tmp_path / "both.html")
    status, output = capture_command(capsys, *arguments)
    assert status == 0 and output.startswith("The runs are not ranked")
    assert "hops.a-&gt;b.margin" in (tmp_path / "both.html").read_text()


def test_failed_audit_leads_the_report(tmp_path, failing_run, capsys):
    directory = shutil.copytree(failing_run.directory, tmp_path / "run")
    (directory / "ledger" / "00001.parquet").unlink()
    status, output = capture_command(capsys, "report", directory)
    assert status == 2 and "lighttime audit" in output
    audit_run(directory)
    status, output = capture_command(capsys, "report", directory)
    assert status == 0 and output.startswith("AUDIT FAILED")
    assert "evidence.unreadable" in (directory / "report.html").read_text()
    assert (
        "AUDIT FAILED in run."
        in capture_command(capsys, "compare", directory, failing_run.directory)[1]
    )


def test_report_replaces_only_an_earlier_report(tmp_path, failing_run, capsys):
    path = tmp_path / "notes.html"
    command = ("report", failing_run.directory, "--out", path, "--budget=0")
    assert [capture_command(capsys, *command)[0] for _ in range(2)] == [0, 0]
    path.write_text("<!DOCTYPE html>\nnotes")
    assert capture_command(capsys, *command)[0] == 2
    assert path.read_text().endswith("notes")


def test_directory_without_a_finished_run_is_an_input_error(tmp_path, passing_run, capsys):
    for message in ("not a run directory", "has no summary.json"):
        for command in (["report"], ["explain"], ["compare", passing_run.directory]):
            status, output = capture_command(capsys, *command, tmp_path)
            assert status == 2 and message in output
        (tmp_path / "input").mkdir(exist_ok=True)
