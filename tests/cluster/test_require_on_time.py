"""`--require-on-time` fails a run in which any byte is late or undelivered."""

import pytest

import lighttime
from tests.support.commands import run_main

CONTACTS = "from,to,start,end,rate_bps,delay\na,b,100,200,1e6,1\nb,a,100,200,1e6,1\n"


@pytest.mark.parametrize(
    ("limits", "delivery_status", "on_time_status"),
    [("deadline = 150", 0, 0), ("deadline = 50", 0, 3), ("lifetime = 50", 3, 3)],
)
def test_exit_status_follows_the_deadline(tmp_path, limits, delivery_status, on_time_status):
    (tmp_path / "plan.csv").write_text(CONTACTS)
    (tmp_path / "scenario.toml").write_text(f"""
        files.planned_contacts = "plan.csv"
        flows = [{{source = "a", destination = "b", size = 100, count = 1, {limits}}}]
    """)
    directory = tmp_path / "run"
    arguments = "run", tmp_path, "--in-process", "--out", directory, "--require-on-time"
    assert run_main(*arguments) == on_time_status
    for command in ("audit", "resume"):
        assert run_main(command, directory, "--require-on-time") == on_time_status
        assert run_main(command, directory, "--require-delivery") == delivery_status
    summary = lighttime.open_run(directory).summary
    assert summary.is_on_time == (on_time_status == 0)
    assert summary.get_exit_status(require_on_time=True) == on_time_status
