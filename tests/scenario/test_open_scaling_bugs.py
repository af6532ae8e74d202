"""Open bugs in the limits of large scenarios."""

import pytest

from lighttime import build_scenario, save_scenario
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from tests.support.commands import capture_command
from tests.support.open_bugs import require_setup
from tests.support.pass_plans import list_passes


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/open-check-limits-volume.md"
)
def test_check_accepts_the_offered_volume_that_run_accepts(tmp_path, capsys):
    flow = {"source": "orbiter", "destination": "station", "size": "1 TB", "interval": "1 s"}
    nodes = [{"name": "orbiter", "storage": "2 TB"}, {"name": "station"}]
    contacts = list_passes((0, 6000), rate=10**12)
    scenario = build_scenario(contacts, nodes=nodes, flows=[flow | {"count": 5000}])
    save_scenario(scenario, directory := tmp_path / "scenario")
    build_run_config(load_scenario(directory), payload_mode="virtual")  # `run` accepts it
    exit_status, output = capture_command(capsys, "check", directory)
    require_setup(exit_status != 2 or "4500 TB" in output, f"nothing else is refused: {output}")
    assert exit_status != 2, output
