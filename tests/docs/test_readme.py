"""Executes the README's `lighttime` commands, and checks the command reference."""

import os
import re
import subprocess
import sysconfig
from pathlib import Path

from lighttime.analysis.summary import read_summary

ROOT = Path(__file__).parents[2]
SEARCH_PATH = os.pathsep.join([sysconfig.get_path("scripts"), os.environ["PATH"]])


def run_shell(commands, directory):
    environment = os.environ | {"PATH": SEARCH_PATH}
    result = subprocess.run(
        ["sh", "-ec", commands], cwd=directory, env=environment, capture_output=True, text=True
    )
    assert result.returncode == 0, result.stdout + result.stderr
    return result.stdout


def test_readme_commands_deliver_every_byte(tmp_path):
    (commands,) = re.findall(r"```sh\n(lighttime [^`]*)```", (ROOT / "README.md").read_text())
    run_shell(commands, tmp_path)
    assert read_summary(tmp_path / "runs" / "second").is_fully_delivered


def test_command_reference_lists_every_option():
    sections = re.findall(
        r"^## `(\w+)(.*?)(?=^## |\Z)", (ROOT / "docs/commands.md").read_text(), re.M | re.S
    )
    commands = re.findall(r"^  (\w+)  ", run_shell("lighttime --help", ROOT), re.M)
    assert sorted(command for command, _ in sections) == sorted(commands) != []
    for command, section in sections:
        options = re.findall(r"^  (--[\w-]+)", run_shell(f"lighttime {command} --help", ROOT), re.M)
        assert [option for option in options if option not in section] == [], command
