"""A paced `lighttime run` for tests of live applications."""

import contextlib
import shutil
import subprocess

import pytest

from lighttime.client import Client
from lighttime.cluster.launch.status import get_run_status
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import (
    Testbed,
    get_node_pids,
    kill_process,
    read_summary,
    wait_for_status,
    wait_until,
)
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

PLAN_END = 2_000_000
TSHARK_ERROR_SEVERITY = str(0x800000)


def make_chain_scenario(loss=0.0, end=PLAN_END, **options):
    """Return the always-connected chain rover (ipn:1), relay (ipn:2), earth (ipn:3)."""
    contacts = make_bidirectional_contacts("rover", "relay", 0, end, 1e8, 0.02)
    contacts += make_bidirectional_contacts("relay", "earth", 0, end, 1e8, 30, loss)
    return make_scenario(contacts, end=end, **options)


class LiveRun:
    def __init__(self, testbed, scenario, speed, options):
        self.testbed = testbed
        self.directory = testbed.directory / "run"
        write_files(testbed.directory / "scenario", format_scenario(scenario))
        self.command = testbed.start_command(
            "run", "scenario", "--out", self.directory, "--speed", speed, *options
        )
        # A client waits only 10 s for a command that is still importing its modules.
        wait_until(
            lambda: (self.directory / "input").exists() or self.command.process.poll() is not None,
            "the run directory exists",
        )

    def get_status(self):
        return get_run_status(self.directory)

    def kill_node(self, name):
        status = wait_for_status(self.directory, "running", lambda s: get_node_pids(s)[name])
        kill_process(get_node_pids(status)[name])

    def wait_for_nodes(self, *names):
        with Client(self.directory) as client:
            for name in names:
                client.open_report_receiver(name).close()

    def stop(self):
        """Stop the run, check that its audit passes, and return its summary."""
        self.command.process.terminate()
        self.command.wait_for_exit()
        return read_summary(self.directory)


@contextlib.contextmanager
def start_live_run(directory, scenario, *options, speed=1000):
    with Testbed(directory) as testbed:
        yield LiveRun(testbed, scenario, speed, options)


def run_tshark(path, fields, *options):
    """Return `fields` of each packet, having checked that tshark reports no error."""
    if shutil.which("tshark") is None:
        pytest.skip("tshark is not installed")
    command = ["tshark", "-n", "-2", "-r", path, "-T", "fields", *options]
    for field in ["_ws.malformed", "_ws.expert.severity", "_ws.expert.message", *fields]:
        command += ["-e", field]
    output = subprocess.run(command, capture_output=True, text=True, check=True).stdout
    packets = [line.split("\t") for line in output.splitlines()]
    assert [packet for packet in packets if packet[0] or TSHARK_ERROR_SEVERITY in packet[1]] == []
    return [packet[3:] for packet in packets]
