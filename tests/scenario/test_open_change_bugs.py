"""Changes that make a run's input disagree with the time before them."""

import pytest

from lighttime import load_scenario
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.scenario.resolve import build_run_config

REWRITES_PAST = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-changes-rewrite-the-past.md"
)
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


@pytest.mark.parametrize("time", [1700, pytest.param(4700, marks=REWRITES_PAST)])
def test_branch_after_the_end_of_a_log_keeps_the_past_rates(tmp_path, time):
    passes = [("probe", start, start + 500, 1) for start in range(0, 7000, 1000)]
    write_passes(tmp_path / "plan.csv", [*passes, ("moon", 600, 700, 1)])
    write_passes(tmp_path / "actual.csv", [*passes[:3], ("moon", 600, 700, 1)], rate=80)
    text = SCENARIO.format(antennas=2) + 'error_model = { late = "1%" }\n'
    text += 'changes = [{ at = 700, past_seed = 5, settings = { timers.margin = "3 s" } }]\n'
    assert list_failed_checks(tmp_path, text + f"branch = {{ at = {time} }}\n") == []


@pytest.mark.parametrize(
    ("antenna_count", "actual_rate"),
    [(2, 80), pytest.param(1, 100, marks=REWRITES_PAST), pytest.param(1, 80, marks=REWRITES_PAST)],
)
def test_change_that_takes_an_antenna_passes_the_audit(tmp_path, antenna_count, actual_rate):
    passes = [("probe", 1000, 2000, 300), ("moon", 100, 200, 1)]
    for name, rate in ("plan.csv", 100), ("actual.csv", actual_rate):
        write_passes(tmp_path / name, passes, rate)
        rows = (tmp_path / name).read_text().splitlines(keepends=True)
        # An uplink would keep the station's antenna for the probe.
        (tmp_path / name).write_text("".join(row for row in rows if "station,probe" not in row))
    write_passes(tmp_path / "extra.csv", [("moon", 1150, 1500, 1)])
    text = SCENARIO.format(antennas=antenna_count)
    text += 'changes = [{ at = 1100, add_contacts = "extra.csv" }]\n'
    assert list_failed_checks(tmp_path, text) == []
