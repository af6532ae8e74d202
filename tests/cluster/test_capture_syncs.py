"""A capture is durable before its node counts as closed or, in a paced run, commits."""

from collections import defaultdict
from pathlib import Path

import pytest

from tests.support.commands import run_main

RECORD_SYNCS = """
import os

def record_sync(sync):
    def run_sync(fd):
        sync(fd)
        if (path := os.readlink(f"/proc/self/fd/{fd}")).endswith(".pcap"):
            with open(LOG_PATH, "a") as log:
                log.write(f"{os.fstat(fd).st_size} {path}\\n")
    return run_sync

os.fsync, os.fdatasync = record_sync(os.fsync), record_sync(os.fdatasync)
"""


@pytest.mark.parametrize("speed", ["max", 20_000])
def test_nodes_sync_their_captures(scenario_directory, customize_python, tmp_path, speed):
    """The launcher is this process, whose syncs are not recorded."""
    (log_path := tmp_path / "syncs.log").touch()
    customize_python(f"LOG_PATH = {str(log_path)!r}{RECORD_SYNCS}")
    options = "--pcap", "all", "--speed", speed, "--out", tmp_path / "run"
    assert run_main("run", scenario_directory, *options) == 0
    sizes = defaultdict(set)
    for size, path in (line.split(" ", 1) for line in log_path.read_text().splitlines()):
        sizes[Path(path).name].add(int(size))
    paths = list((tmp_path / "run/pcap").glob("*.pcap"))
    assert paths
    for path in paths:
        assert path.stat().st_size in sizes[path.name]
        assert speed == "max" or len(sizes[path.name]) > 2
