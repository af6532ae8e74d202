"""Checks that a run on hosts of two releases is refused, and that the error says why."""

import re

from verification.upgrade_check import scenario
from verification.upgrade_check.workspace import CURRENT_PROGRAM


def check_mixed_hosts(workspace, program):
    scenario.write_scenario(1200)
    workspace.start_daemons([CURRENT_PROGRAM, program])
    for index, launcher in enumerate([CURRENT_PROGRAM, program]):
        arguments = ("run", "scenario", "--out", f"run-{index}", "--hosts", "hosts.toml")
        output = workspace.run_command(launcher, *arguments, statuses=(2,))
        assert re.search("install the same|version", output), output
