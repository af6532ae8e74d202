"""Checks that a run on hosts of two releases is refused, and that the error says why."""

import re

from verification.upgrade_check import scenario
from verification.upgrade_check.workspace import CURRENT_PROGRAM


def check_mixed_hosts(workspace, program):
    scenario.write_scenario(1200)
    workspace.start_daemons([CURRENT_PROGRAM, program])
    arguments = ("run", "scenario", "--hosts", "hosts.toml", "--out")
    workspace.run_command(program, *arguments, "old", statuses=(2,))
    output = workspace.run_command(CURRENT_PROGRAM, *arguments, "current", statuses=(2,))
    assert re.search(r"host b: .* is lighttime \d", output), output
