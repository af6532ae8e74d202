"""`files.backlog`, `start` and `report --backlog-at`."""

import polars as pl
import pytest
from msgspec import structs

from lighttime.analysis.backlog import find_backlog
from lighttime.analysis.explain.bundle import explain_bundle
from lighttime.analysis.submission_table import read_submissions
from lighttime.ledger import schema
from lighttime.plan.constants import HOUR, NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.backlog_table import tabulate_backlog
from lighttime.scenario.changes import Change, change_scenario
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config, resolve_plan
from lighttime.scenario.run_config import Crash
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.solvers.derived import derive_storage
from lighttime.solvers.derived_forecast import forecast_traffic
from lighttime.solvers.path_bound import compute_path_bound
from tests.support.commands import capture_command
from tests.support.finished_runs import create_run
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

CONTACTS = """from,to,start,end,rate_bps,delay,type
rover,relay,100,200,1000000,1,uhf
relay,rover,100,200,1000000,1,uhf
rover,relay,4000,4100,1000000,1,uhf
relay,rover,4000,4100,1000000,1,uhf
relay,earth,1000,3000,100000,100,x
earth,relay,1000,3000,100000,100,x
relay,earth,5000,7200,100000,100,x
earth,relay,5000,7200,100000,100,x
"""
SCENARIO = """nodes = [{name = "rover"}, {name = "relay", storage = "4 MB"}, {name = "earth"}]
[files]
planned_contacts = "contacts.csv"
backlog = "backlog.csv"
"""
HEADER = "node,age,source,destination,size,lifetime,deadline,flow,name\n"
FLOW = '[[flows]]\nname = "data"\nsource = "rover"\ndestination = "earth"\n'
PERIODIC_FLOW = FLOW + 'size = "50 kB"\ninterval = 50\ncount = 40\n'
CRASH = '[[faults]]\nkind = "crash"\nnode = "relay"\nat = {}\nduration = 500\n'


@pytest.fixture
def load_backlog(tmp_path):
    def load_files(text=HEADER, keys="", tables="", has_center=False):
        contacts, scenario = CONTACTS, SCENARIO
        if has_center:
            contacts += "earth,center,5500,5600,1000000,1,x\ncenter,earth,5500,5600,1000000,1,x\n"
            scenario = scenario.replace("}]", '}, {name = "center"}]')
        (tmp_path / "contacts.csv").write_text(contacts)
        (tmp_path / "backlog.csv").write_text(text)
        (tmp_path / "scenario.toml").write_text(f"{keys}\n{scenario}{tables}")
        return load_scenario(tmp_path)

    return load_files


def replay_scenario(scenario, directory, **options):
    return create_run(directory, build_run_config(scenario, **options))


@pytest.mark.parametrize(
    "text",
    [
        "node,age,destination,size\nrelay,90 min,earth,1500\n",
        "\ufeffToday;;\r\nCustodian;Age (h);To;Size [kB]\r\nrelay;1,5;earth;1,5\r\n",
        "time,source,destination,size,node\n-1800,relay,earth,1500,relay\n",
        "created,destination,size,node\n2029-12-31T23:30:00Z,earth,1.5 kB,ipn:2.0\n",
    ],
)
def test_every_spelling_gives_the_same_backlog(load_backlog, text):
    scenario = load_backlog(text, 'epoch = 2030-01-01T00:00:00Z\nstart = "1 h"')
    (row,) = tabulate_backlog(scenario.plan, scenario.plan.flows).rows()
    assert row[:8] == ("relay", 5400, "relay:1", "earth:1", 1500, "normal", None, None)
    assert scenario.warnings == []


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("node,age,destination,size\nrelai,1 h,earth,1\n", r":2: node: .*'relay'"),
        ("node,age,destination,size\nrelay,-5,earth,1\n", r":2: age: .*after the run's start"),
        ("node,time,destination,size\nrelay,5 h,earth,1\n", r":2: time: .*after the run's start"),
        ("node,time,age,destination,size\nrelay,0,0,earth,1\n", ":1: expected a time column or"),
        ("source,age,destination,size\nrelay,0,earth,1\n", ":1: no node column"),
        ("node,destination,size,green_size\nrelay,earth,1,2\n", ":2: green_size: '2' is not 0 B"),
        ("node,destination,size,report_to\nrelay,earth,1,erth\n", ":2: report_to: .*'earth'"),
        ("node,destination,size,part_of\nrelay,earth,1,a\nrelay,rover,1,a\n", ":3: part_of: an ea"),
    ],
)
def test_invalid_backlog_is_refused_with_its_line(load_backlog, text, message):
    with pytest.raises(InputError, match=rf"backlog\.csv{message}"):
        load_backlog(text)


def test_backlog_above_the_budget_is_refused_at_the_first_excess_row(
    load_backlog, tmp_path, capsys
):
    rows = [f"relay,{age},rover,earth,1.5 MB,,,{flow}\n" for age, flow in enumerate("baba")]
    scenario = load_backlog(HEADER + "".join(rows))
    message = "backlog.csv:4: the backlog at 'relay' exceeds its storage"
    with pytest.raises(InputError, match=message):
        build_run_config(scenario)
    status, output = capture_command(capsys, "check", tmp_path)
    assert status == 2
    assert message in output
    build_run_config(scenario, load_settings(assignments=["nodes.relay.storage=7MB"]))


@pytest.mark.parametrize("fault", ["", CRASH.format(0)])
def test_backlog_that_fills_a_store_precedes_new_submissions(load_backlog, tmp_path, fault):
    flow = FLOW.replace('"rover"', '"relay"') + 'size = "1 MB"\ncount = 1\npriority = "expedited"\n'
    scenario = load_backlog(HEADER + "relay,0,rover,earth,395 kB\n" * 10, tables=flow + fault)
    sizes = replay_scenario(scenario, tmp_path / "run").summary.bytes
    assert (sizes.delivered, sizes.refused) == (3_950_000, 1_000_000)


def test_ages_count_toward_lifetimes_deadlines_latency_and_the_bound(load_backlog, tmp_path):
    scenario = load_backlog(
        HEADER + "relay,30 d,rover,earth,1 kB,,,data,old\n"
        "relay,1 h,rover,earth,2 kB,2 h,70 min,data,late\n"
        "relay,1 h,rover,earth,40 kB,70 min,,data,expiring\n"
        "relay,2 h,rover,earth,80 kB,1 h,,data,expired\n"
    )
    run = replay_scenario(scenario, tmp_path / "run")
    rows = read_submissions(run).select("name", "outcome", "late", pl.col("latency_s") // 100)
    assert sorted(rows.rows()) == [
        ("expired", "expired", False, None),
        ("expiring", "expired", False, None),
        ("late", "delivered", True, 36 + 11),
        ("old", "delivered", False, 30 * 864 + 11),
    ]
    assert [(flow.name, flow.late) for flow in run.summary.flows] == [("data", 1)]
    bound = compute_path_bound(run.plan, scenario.settings)
    assert (bound.offered_bytes, bound.deliverable_bytes) == (123_000, 3000)


def test_load_and_duration_keep_the_backlog_and_settings_set_its_lifetime(load_backlog):
    scenario = load_backlog(HEADER + "relay,1 h,rover,earth,7 kB,,,data\n", tables=PERIODIC_FLOW)
    settings = load_settings(assignments=["flows.data.lifetime=3h"])
    plan = resolve_plan(scenario.plan, settings, duration=100 * SECOND, load=3)
    assert [flow.count_bytes(NEVER) for flow in plan.flows] == [300_000, 7000]
    assert plan.flows[1].first_expiry == 2 * HOUR


def test_a_change_can_remove_the_backlog_of_a_lost_node(load_backlog):
    scenario = load_backlog(HEADER + "relay,1 h,rover,earth,7 kB\nrover,0,rover,earth,1 kB\n")
    plan = build_run_config(change_scenario(scenario, Change("", kept_counts=((0, 0),)))).plan
    assert [flow.count_bytes(NEVER) for flow in plan.flows] == [0, 1000]


def test_derived_budgets_hold_the_backlog(load_backlog):
    rows = "rover,30 d,rover,earth,10 kB\n" * 50 + "earth,1 h,rover,earth,10 kB\n" * 400
    scenario = load_backlog(HEADER + rows)
    forecast = forecast_traffic(scenario.plan, scenario.settings)
    assert forecast.peak_storage[0] == pytest.approx(50 * 10_256)
    assert derive_storage(scenario.plan, scenario.settings, forecast)[2] >= 400 * 10_256


def test_policies_refer_to_the_original_source(load_backlog, tmp_path):
    policy = '[[policies]]\nnode = "relay"\nsource = "rover"\ndestination = "earth"\n'
    text = HEADER + "relay,0,rover,earth,1 kB\nrelay,0,relay,earth,2 kB\n"
    scenario = load_backlog(text, tables=policy + 'link_types = ["uhf"]')
    sizes = replay_scenario(scenario, tmp_path / "run").summary.bytes
    assert (sizes.held, sizes.delivered, scenario.warnings) == (1000, 2000, [])


def test_start_shifts_contacts_traffic_faults_and_updates(load_backlog, tmp_path):
    outage = '[[faults]]\nkind = "outage"\nlink = "relay->earth"\nstart = 1100\nend = 2000\n'
    updates = [
        f'[[plan_updates]]\nat = {at}\nplanned_contacts = "contacts.csv"\n' for at in (9, 4500)
    ]
    scenario = load_backlog(
        HEADER + "relay,1 h,rover:5,earth,7 kB,2 h,90 min,data,=image\n",
        "epoch = 2030-01-01T00:00:00Z\nstart = 2030-01-01T00:20:10Z",
        "".join([PERIODIC_FLOW, CRASH.format(1000), outage, *updates]),
    )
    write_files(tmp_path / "copy", format_scenario(scenario))
    for item in (scenario, load_scenario(tmp_path / "copy")):
        run_config = build_run_config(item)
        plan, (flow, backlog) = run_config.plan, run_config.plan.flows
        assert (plan.end, plan.start_unix_time % HOUR) == (5990 * SECOND, 1210 * SECOND)
        assert (flow.start, flow.count_submissions(NEVER)) == (40 * SECOND, 15)
        assert (backlog.get_time(0), backlog.lifetime, backlog.deadline) == (
            -HOUR,
            2 * HOUR,
            1.5 * HOUR,
        )
        assert (backlog.bundle_source.service, backlog.get_submission_name(0)) == (5, "=image")
        assert run_config.crashes == [Crash(1, 0, 290 * SECOND)]
        assert [revision.time for revision in run_config.revisions] == [0, 3290 * SECOND]
        assert sorted(set(run_config.actual.start // SECOND)) == [0, 790, 2790, 3790]


@pytest.mark.parametrize(("start", "expected_seconds"), [(900, 160), (1020, 40), (1500, 0)])
def test_start_keeps_the_progress_of_an_acquisition(
    load_backlog, tmp_path, start, expected_seconds
):
    keys = f"start = {start}\nacquisition_time = 60"
    scenario = load_backlog(HEADER + "relay,0,rover,earth,1 kB\n", keys)
    summary = replay_scenario(scenario, tmp_path / "run").summary
    assert summary.flows[0].max_latency_s == pytest.approx(expected_seconds + 102, abs=2)


def test_continuation_delivers_each_remaining_byte_once(load_backlog, tmp_path):
    run = replay_scenario(load_backlog(tables=PERIODIC_FLOW), tmp_path / "run")
    # Four bundles are in flight at 1,050 s. At 1,150 s they await only their custody signal.
    for seconds, expected_counts, delivered_count in [
        (0, {}, 0),
        (1050, {"rover": 17, "relay": 4}, 0),
        (1150, {"rover": 19}, 4),
    ]:
        rows = find_backlog(run, seconds * SECOND).rows
        assert dict(rows["node"].value_counts().rows()) == expected_counts
        scenario = load_backlog(rows.write_csv(), f"start = {seconds}", PERIODIC_FLOW)
        rest = replay_scenario(scenario, tmp_path / f"rest-{seconds}")
        assert (
            rest.summary.bundles.offered == rest.summary.bundles.delivered == 40 - delivered_count
        )
        latency = run.summary.flows[0].max_latency_s
        assert rest.summary.flows[0].max_latency_s == pytest.approx(latency, rel=0.05)
        assert find_backlog(rest, 0).rows.equals(rows)


def test_continuation_delivers_a_pending_expiry_report(load_backlog, tmp_path):
    tables = FLOW + 'size = "1 kB"\ncount = 1\nstart = 7000\n'
    text = HEADER + "relay,0,rover,earth,1 kB,500,,data\n"  # its report leaves at 4,000 s
    run = replay_scenario(load_backlog(text, tables=tables), tmp_path / "run")
    assert len(run.read_records(schema.REPORT, 0)) == 1
    rows = find_backlog(run, 1000 * SECOND).rows
    scenario = load_backlog(rows.write_csv(), "start = 1000", tables)
    rest = replay_scenario(scenario, tmp_path / "rest")
    assert len(rest.read_records(schema.REPORT, 0)) == 1, "the report was lost"


@pytest.mark.parametrize(
    ("seconds", "expected_nodes"),
    [(505, ["relay"] * 3), (700, ["relay"]), (1050, ["relay"]), (1200, ["earth"]), (6000, [])],
)
def test_pending_report_has_one_row_at_its_custodian(
    load_backlog, tmp_path, seconds, expected_nodes
):
    tables = FLOW + 'size = "1 kB"\ncount = 1\nstart = 7190\n'
    header = "node,source,destination,size,lifetime,flow,report_to\n"
    text = header + "relay,rover,earth,1 MB,501,data,center\n" * 3
    scenario = load_backlog(text, tables=tables, has_center=True)
    run = replay_scenario(scenario, tmp_path / "run")
    rows = find_backlog(run, seconds * SECOND).rows
    assert rows["node"].to_list() == expected_nodes
    assert rows["size (B)"].sum() == len(rows)
    scenario = load_backlog(rows.write_csv(), f"start = {seconds}", tables, has_center=True)
    rest = replay_scenario(scenario, tmp_path / "rest")
    assert (rest.summary.has_passed, rest.summary.bundles.expired) == (True, len(rows))
    assert find_backlog(rest, 0).rows.equals(rows)


def test_longer_lifetime_does_not_turn_a_report_into_data(load_backlog, tmp_path):
    scenario = load_backlog(
        HEADER + "relay,600,rover,earth,1,500,,data\nrelay,0,rover,earth,1,500,,data\n"
    )
    settings = load_settings(assignments=["flows.data.lifetime=3d"])
    counts = replay_scenario(scenario, tmp_path / "run", settings=settings).summary.bundles
    assert (counts.expired, counts.delivered) == (1, 1)


def test_store_that_is_full_of_reports_gives_a_backlog_that_fits(load_backlog, tmp_path):
    tables = FLOW + 'size = "1 kB"\ncount = 1\nstart = 7190\n'
    header = "node,source,destination,size,lifetime,flow\n"
    text = header + "".join(f"relay,rover,earth,1,300,data{index}\n" for index in range(20))
    run = replay_scenario(load_backlog(text, tables=tables), tmp_path / "run")
    relay = structs.replace(run.plan.nodes[1], storage_bytes=20 * 256, input_buffer_count=0)
    run.plan.nodes[1] = relay
    backlog = find_backlog(run, 500 * SECOND)
    assert (len(backlog.rows), backlog.report_count, backlog.omitted_report_count) == (19, 19, 1)


def test_fragments_are_listed_once_at_their_newest_custodian(load_backlog, tmp_path):
    tables = FLOW + 'size = "3 MB"\ncount = 1\n[settings]\nmax_bundle_size = "100 kB"\n'
    run = replay_scenario(load_backlog(tables=tables + CRASH.format(1190)), tmp_path / "run")
    node_sets = set()
    for seconds in (*range(100, 130, 3), 1150, 1280):
        rows, split_count, *_ = find_backlog(run, seconds * SECOND)
        assert (rows["size (B)"].sum(), split_count) == (3_000_000, len(rows) - 1)
        node_sets.add(tuple(rows["node"]))
    assert node_sets >= {("rover", "relay"), ("relay", "earth")}


def test_submissions_that_await_a_retry_are_not_in_custody(load_backlog, tmp_path):
    tables = (
        FLOW.replace('"rover"', '"relay"')
        + 'size = "300 kB"\ninterval = 1\ncount = 20\nretry = true\n'
    )
    run = replay_scenario(load_backlog(tables=tables), tmp_path / "run")
    rows, _, omitted_count, *_ = find_backlog(run, 500 * SECOND)
    assert (len(rows), omitted_count) == (12, 8)
    build_run_config(load_backlog(rows.write_csv(), "start = 500", tables))
    scenario = load_backlog(tables=tables.replace("retry = true", ""))
    assert replay_scenario(scenario, tmp_path / "no-retry").summary.bundles.accepted == len(rows)


@pytest.mark.parametrize(
    ("sizes", "row_counts"), [((2168, 4466), [40, 20]), ((99_000, 4466), [1, 18])]
)
def test_retry_submissions_leave_headroom_unless_first(tmp_path, sizes, row_counts):
    flows = [
        make_flow(*pair, size=size, count=60, interval=0.1, retry=True)
        for pair, size in zip(("ab", "ba"), sizes, strict=True)
    ]
    contacts = make_bidirectional_contacts("a", "b", 1000, 20_000)
    config = make_run_config(contacts, flows, storage={"a": 100_000, "b": 100_000})
    rows = find_backlog(create_run(tmp_path / "run", config), 500 * SECOND).rows
    assert [(rows["node"] == node).sum() for node in "ab"] == row_counts


def test_waiting_retry_flow_leaves_the_rows_of_other_flows(tmp_path, capsys):
    flows = [
        make_flow("a", "b", name="images", size=30_000_000, count=4, interval=60, retry=True),
        make_flow(
            "a",
            "b",
            name="telemetry",
            size=4000,
            count=100,
            interval=60,
            lifetime=604_800,
            retry=True,
        ),
    ]
    contacts = make_bidirectional_contacts("a", "b", 7200, 20_000, 2e6)
    config = make_run_config(contacts, flows, storage={"a": 10**8}, payload_mode="virtual")
    run = create_run(tmp_path / "run", config)
    rows, _, omitted_count, *_ = find_backlog(run, 7000 * SECOND)
    assert (len(rows), omitted_count) == (103, 1)
    text = capture_command(capsys, "explain", run.directory, "images:3")[1]
    assert "accepted at once or on a retry" in text


def test_retry_submission_in_the_reserve_displaces_no_accepted_ones(tmp_path):
    options = {"lifetime": 259_200, "retry": True}
    flows = [
        make_flow("a", "b", size=7_000_000, count=14, interval=10, **options),
        make_flow("a", "b", size=40_000, count=150, interval=20, start=300, **options),
    ]
    contacts = make_bidirectional_contacts("a", "b", 5000, 9000, 2e6)
    config = make_run_config(contacts, flows, storage={"a": 10**8}, payload_mode="virtual")
    rows, _, omitted_count, *_ = find_backlog(create_run(tmp_path / "run", config), 4900 * SECOND)
    assert (len(rows), omitted_count) == (163, 1)


def test_report_writes_a_backlog_that_explain_and_report_show(load_backlog, tmp_path, capsys):
    text = HEADER + "relay,2 h,rover,earth,1 kB,1 h,,data\nrelay,1 h,rover,earth,1 kB,,,data,pan\n"
    run = replay_scenario(load_backlog(text, tables=PERIODIC_FLOW), tmp_path / "run").directory
    path = tmp_path / "held.parquet"
    options = ("--backlog-at", "1min", "--backlog-out", path)
    status, output = capture_command(capsys, "report", run, *options)
    assert status == 0
    assert 'start = "1 min"' in output
    assert pl.read_parquet(path)["age (s)"].to_list() == [60, 10, 7260, 3660]
    assert "T-1:00:00" in capture_command(capsys, "explain", run, "pan")[1]
    for bundle_id in ("data:0", "data@relay:0"):
        assert capture_command(capsys, "explain", run, bundle_id)[0] == 0
    assert (
        "offered 42 together with 'data@relay'"
        in capture_command(capsys, "explain", run, "data:40")[1]
    )
    assert capture_command(capsys, "report", run, "--budget", "0")[0] == 0
    for invalid_options, message in [
        (options[:2], "must be given together"),
        (("--backlog-at", "3h", *options[2:]), "after the run's end"),
        ((*options[:3], tmp_path / "contacts.csv"), "the file exists"),
    ]:
        status, output = capture_command(capsys, "report", run, *invalid_options)
        assert status == 2
        assert message in output


def test_source_of_a_backlog_row_is_not_its_custodian(load_backlog, tmp_path):
    scenario = load_backlog(HEADER + "relay,1 h,rover,earth,1 kB,,,data,pan\n")
    run = replay_scenario(scenario, tmp_path / "run")
    assert read_submissions(run)["source"].to_list() == ["rover"]
    assert "from rover to earth" in explain_bundle(run, "pan").description


@pytest.mark.parametrize(("lifetime", "expected_size"), [(1250, 0), (7000, 3_000_000)])
@pytest.mark.parametrize("fault", ["", CRASH.format(1170).replace("relay", "earth")])
def test_continuation_delivers_all_parts_of_a_submission_or_none(
    load_backlog, tmp_path, lifetime, expected_size, fault
):
    tables = FLOW + f'size = "3 MB"\ncount = 1\nlifetime = {lifetime}\n{fault}'
    tables += '[settings]\nmax_bundle_size = "100 kB"\n'
    run = replay_scenario(load_backlog(tables=tables), tmp_path / "run")
    assert run.summary.bytes.delivered == expected_size
    for start, offset in (1150, 1150), (1160, 10):  # the second continues the first
        rows = find_backlog(run, offset * SECOND).rows
        assert set(rows["node"]) == {"relay", "earth"}
        assert set(rows["part_of"]) == {1}
        scenario = load_backlog(rows.write_csv(), f"start = {start}", tables)
        run = replay_scenario(scenario, tmp_path / f"rest-{start}")
        assert run.summary.bytes.delivered == expected_size
        assert read_submissions(run)["delivered"].n_unique() == 1


def test_parts_that_fill_the_destination_are_evicted(load_backlog, tmp_path):
    rows = "".join(
        f"earth,rover,earth,400 kB,{name}\nrelay,rover,earth,400 kB,{name}\n" for name in "ab"
    )
    scenario = load_backlog("node,source,destination,size,part_of\n" + rows)
    settings = load_settings(assignments=["nodes.earth.storage=1.1MB"])
    run = replay_scenario(scenario, tmp_path / "run", settings=settings)
    assert run.summary.bytes.delivered == 1_600_000


def test_backlog_keeps_green_size_and_report_to(load_backlog, tmp_path):
    tables = FLOW + 'size = "3 MB"\ninterval = 1000\ncount = 2\ngreen_size = "250 kB"\n'
    tables += 'report_to = "earth:7"\n[settings]\nmax_bundle_size = "100 kB"\n'
    run = replay_scenario(load_backlog(tables=tables), tmp_path / "run")
    rows = find_backlog(run, 1150 * SECOND).rows
    scenario = load_backlog(rows.write_csv(), "start = 1150", tables)
    write_files(tmp_path / "copy", format_scenario(scenario))
    for plan in (scenario.plan, load_scenario(tmp_path / "copy").plan):
        assert {
            flow.name: (flow.green_size, plan.describe_endpoint(flow.report_to))
            for flow in plan.flows
            if flow.is_backlog
        } == {
            "data@earth": (0, "earth:7"),
            "data@relay": (250_000, "earth:7"),
            "data@rover": (250_000, "earth:7"),
        }
    assert replay_scenario(scenario, tmp_path / "rest").summary.bytes.delivered == 6_000_000


def test_report_replaces_a_backlog_file_without_the_newer_columns(load_backlog, tmp_path, capsys):
    run = replay_scenario(load_backlog(tables=PERIODIC_FLOW), tmp_path / "run")
    rows, path = find_backlog(run, 60 * SECOND).rows, tmp_path / "held.parquet"
    rows.drop("green_size (B)", "report_to", "part_of").write_parquet(path)
    options = ("--backlog-at", "1min", "--backlog-out", path)
    assert capture_command(capsys, "report", run.directory, *options)[0] == 0
    assert pl.read_parquet(path).equals(rows)
