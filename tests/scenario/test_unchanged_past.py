"""A change alters no rate before its time, and cuts no segment in progress."""

import pytest

from lighttime import load_scenario
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import SECOND
from lighttime.scenario.resolve import build_run_config, resolve_contacts

SCENARIO = """
end = 7000
files = {{ planned_contacts = "plan.csv", actual_contacts = "actual.csv" }}
nodes = [{{ name = "probe" }}, {{ name = "moon" }}, {{ name = "station", antennas = {antennas} }}]
flows = [{{ source = "probe", destination = "station", size = "100 kB", interval = 20 }}]
"""


def write_passes(path, passes, rate=100):
    """Write both directions of each (node, start, end, delay), at `rate` kbit/s."""
    rows = [
        f"{source},{destination},{start},{end},{rate} kbit/s,{delay}\n"
        for node, start, end, delay in passes
        for source, destination in ((node, "station"), ("station", node))
    ]
    path.write_text("".join(["source,destination,start,end,rate,delay\n", *rows]))


def list_failed_checks(directory, text):
    (directory / "scenario.toml").write_text(text)
    run_config = build_run_config(load_scenario(directory), payload_mode="virtual")
    return [item.check for item in audit_ledgers(run_config, run_in_process(run_config)).violations]


@pytest.mark.parametrize("time", [1700, 4700])
def test_branch_after_the_end_of_a_log_keeps_the_past_rates(tmp_path, time):
    passes = [("probe", start, start + 500, 1) for start in range(0, 7000, 1000)]
    write_passes(tmp_path / "plan.csv", [*passes, ("moon", 600, 700, 1)])
    write_passes(tmp_path / "actual.csv", [*passes[:3], ("moon", 600, 700, 1)], rate=80)
    text = SCENARIO.format(antennas=2) + 'error_model = { late = "1%" }\n'
    text += 'changes = [{ at = 700, past_seed = 5, settings = { timers.margin = "3 s" } }]\n'
    assert list_failed_checks(tmp_path, text + f"branch = {{ at = {time} }}\n") == []


def test_later_cancellation_keeps_the_median_rate_of_the_past(tmp_path):
    passes = [("probe", start, start + 500, 1) for start in range(0, 7000, 1000)]
    write_passes(tmp_path / "plan.csv", [*passes, ("moon", 600, 700, 1)])
    rows = (tmp_path / "plan.csv").read_text().splitlines(keepends=True)
    slow_rows = [row.replace("100 kbit/s", "50 kbit/s") for row in rows[7:]]  # from 3,000 s
    (tmp_path / "actual.csv").write_text("".join(rows[:3] + rows[5:7] + slow_rows))
    text = SCENARIO.format(antennas=2) + 'error_model = { late = "0.001%" }\n'
    text += '[[changes]]\nat = 700\npast_seed = 5\nsettings = { timers.margin = "3 s" }\n'
    cancellation = '[[changes]]\nat = 2700\ncancel = [{ link = "probe<->station" }]\n'
    for suffix in "", cancellation:
        (tmp_path / "scenario.toml").write_text(text + suffix)
        scenario = load_scenario(tmp_path)
        actual = resolve_contacts(scenario, scenario.seed)[1]
        assert actual.rate[actual.start == 1000 * SECOND].tolist() == [50_000, 50_000]


def write_antenna_plans(directory, actual_rate):
    """`extra.csv` takes the station's antenna from the probe, and `update.csv` includes it."""
    passes, extra = [("probe", 1000, 2000, 300), ("moon", 100, 200, 1)], ("moon", 1150, 1500, 1)
    write_passes(directory / "extra.csv", [extra])
    write_passes(directory / "plan.csv", passes)
    write_passes(directory / "actual.csv", passes, actual_rate)
    write_passes(directory / "update.csv", [*passes, extra])
    for path in directory.glob("*.csv"):
        rows = path.read_text().splitlines(keepends=True)
        # An uplink would keep the station's antenna for the probe.
        path.write_text("".join(row for row in rows if "station,probe" not in row))


@pytest.mark.parametrize(("antenna_count", "actual_rate"), [(2, 80), (1, 100), (1, 80)])
def test_change_that_takes_an_antenna_passes_the_audit(tmp_path, antenna_count, actual_rate):
    write_antenna_plans(tmp_path, actual_rate)
    text = SCENARIO.format(antennas=antenna_count)
    text += 'changes = [{ at = 1100, add_contacts = "extra.csv" }]\n'
    assert list_failed_checks(tmp_path, text) == []


@pytest.mark.parametrize(
    ("update", "cancelled_link"),
    [
        ("at = 1120", "moon<->station"),  # the signals in flight regain the antenna
        ('at = 1050, nodes = ["station", "moon"]', "probe->station"),  # they have none
    ],
)
def test_cancellation_with_an_update_that_takes_an_antenna_passes_the_audit(
    tmp_path, update, cancelled_link
):
    write_antenna_plans(tmp_path, 80)
    text = SCENARIO.format(antennas=1).replace(', actual_contacts = "actual.csv"', "")
    text += 'faults = [{ kind = "change", link = "probe->station", rate = "80 kbit/s" }]\n'
    text += f'plan_updates = [{{ {update}, planned_contacts = "update.csv" }}]\n'
    text += f'changes = [{{ at = 1100, cancel = [{{ link = "{cancelled_link}" }}] }}]\n'
    assert list_failed_checks(tmp_path, text) == []


def test_change_at_the_time_of_two_updates_keeps_the_segment_in_progress(tmp_path):
    write_antenna_plans(tmp_path, 100)
    write_passes(tmp_path / "moon.csv", [("moon", 100, 200, 1)])
    text = SCENARIO.format(antennas=1)
    text += 'changes = [{ at = 1100, add_contacts = "extra.csv" }]\n'
    for name in "moon.csv", "plan.csv":
        text += f'[[plan_updates]]\nat = 1100\nplanned_contacts = "{name}"\n'
    assert list_failed_checks(tmp_path, text) == []


@pytest.mark.parametrize("time", [590, 599.95, 600])
def test_cancellation_at_a_rate_step_keeps_the_segment_in_progress(tmp_path, time):
    (tmp_path / "plan.csv").write_text(
        "source,destination,start,end,rate,delay\n"
        "a,b,0,600,100 kbit/s,1\na,b,600,1200,10 kbit/s,1\nb,a,0,1200,100 kbit/s,1\n"
    )
    text = 'files = { planned_contacts = "plan.csv" }\n'
    text += 'flows = [{ source = "a", destination = "b", size = "1 MB", interval = 60 }]\n'
    text += f'changes = [{{ at = {time}, cancel = [{{ link = "a<->b" }}] }}]\n'
    assert list_failed_checks(tmp_path, text) == []


@pytest.mark.parametrize(
    "time",
    [
        pytest.param(
            601,
            marks=pytest.mark.xfail(
                strict=True,
                raises=AssertionError,
                reason="journal/bugs/open-cancellation-after-rate-increase.md",
            ),
        ),
        620,
    ],
)
def test_cancellation_after_a_rate_increase_keeps_the_segment_in_progress(tmp_path, time):
    (tmp_path / "plan.csv").write_text(
        "source,destination,start,end,rate,delay\n"
        "a,b,0,599.9,100 kbit/s,2\na,b,599.9,600,1 kbit/s,1\na,b,600,1200,100 kbit/s,1\n"
        "b,a,0,1200,100 kbit/s,1\n"
    )
    text = 'files = { planned_contacts = "plan.csv" }\n'
    text += 'flows = [{ source = "a", destination = "b", size = "1 MB", interval = 60 }]\n'
    text += f'changes = [{{ at = {time}, cancel = [{{ link = "a<->b" }}] }}]\n'
    assert list_failed_checks(tmp_path, text) == []
