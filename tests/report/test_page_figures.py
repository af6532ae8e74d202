"""The tiles, tables and charts of a page state what happened."""

from msgspec import structs

from lighttime.analysis.compare import Comparison
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.recorded_outcome import measure_run
from lighttime.analysis.report.comparison_page import build_comparison_page
from lighttime.analysis.report.figures import TimeScale
from lighttime.analysis.report.run_page import build_run_page
from lighttime.analysis.report.summary_blocks import build_outcome_chart
from lighttime.analysis.report.volumes import build_delivery_chart
from lighttime.analysis.summary import Outcomes
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.sweep.output import build_frame, build_sweep_page
from lighttime.tuner.sweep.result import SweepResult
from tests.support.finished_runs import create_run, get_block
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def create_page(directory, contacts, flows, **options):
    run_config = make_run_config(contacts, flows, payload_mode="virtual", **options)
    return build_run_page(create_run(directory, run_config), replay_seconds=0)


def get_row(page, title, name):
    table = get_block(page, title)
    return dict(zip(table.headers, next(row for row in table.rows if row[0] == name), strict=True))


def get_callout(page, title):
    return next(callout for callout in page.callouts if callout.title == title)


def test_plan_update_is_listed_with_its_changes(tmp_path):
    first_pass = make_bidirectional_contacts("a", "b", 0, 100)
    update = (150, [*first_pass, ("a", "b", 2000, 2050)])
    contacts = first_pass + make_bidirectional_contacts("a", "b", 500, 600)
    page = create_page(
        tmp_path, contacts, [make_flow("a", "b", start=200)], plan_updates=[update], end=3000
    )
    assert get_callout(page, "Plan updates").evidence == [
        "At T+0:02:30, an update for all nodes removed 3.33 min (25 MB) on a->b, b->a "
        "and added 50 s (6.25 MB) on a->b."
    ]
    assert len(get_block(page, "Plan updates").rows) == 1


def test_redundant_plan_update_is_listed_without_changes(tmp_path):
    contacts = make_bidirectional_contacts("a", "b", 0, 600)
    page = create_page(tmp_path, contacts, [make_flow("a", "b")], plan_updates=[(150, contacts)])
    assert get_callout(page, "Plan updates").evidence == [
        "At T+0:02:30, an update for all nodes changed no contact time."
    ]


def test_backlog_and_its_expired_rows_are_stated(tmp_path):
    (tmp_path / "plan.csv").write_text(
        "from,to,start,end,rate_bps,delay\na,b,0,900,1e6,1\nb,a,0,900,1e6,1"
    )
    rows = "node,age,destination,size,lifetime", "a,500 s,b,3 kB,100 s", "a,10 s,b,1 kB,900 s"
    (tmp_path / "held.csv").write_text("\n".join(rows))
    (tmp_path / "scenario.toml").write_text(
        'files = {planned_contacts = "plan.csv", backlog = "held.csv"}'
    )
    run_config = build_run_config(load_scenario(tmp_path), payload_mode="virtual")
    page = build_run_page(create_run(tmp_path / "run", run_config), replay_seconds=0)
    callout = get_callout(page, "The run started from a backlog")
    assert callout.impact == "4 kB in 2 rows"
    assert callout.evidence[1] == "1 row (3 kB) had expired before the start."


def test_missed_deadlines_are_not_green(tmp_path):
    contacts = make_bidirectional_contacts("a", "b", 100, 900)
    runs = []
    for deadline in (10, 500):
        flows = [
            make_flow("a", "b", size=9000),
            make_flow("a", "b", name="alarm", deadline=deadline),
        ]
        runs.append(create_run(tmp_path / str(deadline), make_run_config(contacts, flows)))
    page = build_run_page(runs[0], replay_seconds=0)
    assert page.level == page.metrics[0].level == "warning"
    assert page.verdict.endswith("Late: 100% of alarm (1 of 1 bundle).")
    flows = get_block(page, "Flows")
    assert [flows.rows[index][0] for index in flows.highlighted_rows] == ["alarm"]
    page = build_comparison_page(Comparison(runs), 0)
    assert [(item.value, item.level) for item in page.metrics] == [
        ("100%, 1\N{NO-BREAK SPACE}late", "warning"),
        ("100%", "ok"),
    ]
    assert get_block(page, "Flows that differ").rows == [["alarm", "1 of 1, 1 late", "1 of 1"]]


def test_flow_without_traffic_has_no_ratio(tmp_path):
    flows = [make_flow("a", "b"), make_flow("a", "b", name="later", start=5000)]
    page = create_page(tmp_path, make_bidirectional_contacts("a", "b", 0, 900), flows)
    assert get_row(page, "Flows", "later")["delivery ratio"] == "-"


def test_utilization_is_of_all_contact_time(tmp_path):
    page = create_page(
        tmp_path,
        make_bidirectional_contacts("a", "b", 0, 1000),
        [make_flow("a", "b", size=750_000)],
    )
    assert get_row(page, "Links", "a->b")["utilization"] == "0.6%"
    assert "a-&gt;b (0.6&#37; busy)" in get_block(page, "Airtime").layout["yaxis"]["ticktext"]


def test_bar_label_does_not_round_a_loss_away():
    chart = build_outcome_chart(["run"], [Outcomes(10**6, 1, 10**6 - 1, 10**6 - 1, 0, 0, 0, 0)])
    assert [bar["text"] for bar in chart.data] == [["&gt;99.9&#37;"], ["&lt;0.1&#37;"]]


def test_bound_includes_the_bytes_of_clients(passing_run):
    run = FinishedRun(passing_run.directory)
    (flow,) = run.summary.flows
    run.summary.flows.append(structs.replace(flow, name="client/rover/earth", stream=1 << 20))
    chart = build_delivery_chart(run, TimeScale(run.end_time), 1000, "")
    assert chart.data[-1]["y"] == [1000 + flow.bytes.offered] * 2
    assert "500 kB that clients offered" in chart.caption


def test_storage_of_nodes_without_a_budget_is_shown(tmp_path):
    contacts = make_bidirectional_contacts(
        "rover", "orbiter", 0, 100
    ) + make_bidirectional_contacts("orbiter", "earth", 200, 900)
    flows = [make_flow("rover", "earth"), make_flow("orbiter", "earth", size=9_000_000)]
    page = create_page(tmp_path, contacts, flows, storage={"rover": 10**9})
    metrics = {metric.label: metric for metric in page.metrics}
    assert metrics["Peak storage"].value.startswith("9")
    assert metrics["Fullest budget"].detail == "of 1 GB at rover"
    peaks = {line["name"]: max(line["y"]) for line in get_block(page, "Storage without").data}
    assert peaks["orbiter"] >= 9_000_000
    assert [line["name"] for line in get_block(page, "Storage against").data] == ["rover (1 GB)"]


def test_series_of_a_sweep_and_a_comparison_have_distinct_colors(passing_run):
    outcome = measure_run(passing_run)
    points = {((("timers.margin", f"{index}s"),), 1.0): {0: outcome} for index in range(12)}
    outcomes = {point: [outcome] for point in points}
    page = build_sweep_page("", SweepResult(build_frame(points), [], outcomes, 2, 14))
    assert len(set(get_block(page, "Bytes on time").layout["colorway"])) == 12
    assert get_block(page, "Missed submissions").data[0]["y"] == (0,)
    assert page.verdict.endswith("2 other replays failed with an error.")
    page = build_comparison_page(Comparison([passing_run] * 9), 0)
    assert len({line["line"]["color"] for line in get_block(page, "Delivered over").data}) == 9
    assert len({bar["marker"]["color"] for bar in get_block(page, "Peak storage").data}) == 9
