import os

import pytest

from lighttime.cluster.launch.launcher import Launcher
from lighttime.plan.constants import EXPEDITED
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import Testbed, read_summary
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from tests.support.ssh_cluster import SshCluster


@pytest.fixture
def testbed(tmp_path):
    with Testbed(tmp_path) as testbed:
        yield testbed


@pytest.fixture
def ssh_cluster(testbed, monkeypatch):
    cluster = SshCluster(testbed, monkeypatch)
    yield cluster
    cluster.shut_down()


@pytest.fixture
def customize_python(tmp_path, monkeypatch):
    """Return a function that makes all later Python processes run `source` at their start."""

    def write_customization(source):
        (tmp_path / "sitecustomize.py").write_text(source)
        monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=os.pathsep)

    return write_customization


def write_scenario(directory, end):
    """Write a lossy plan with traffic in both directions and a scripted crash of the relay."""
    contacts = []
    for start in range(0, end, 1800):
        contacts += make_bidirectional_contacts(
            "rover", "relay", start + 100, start + 500, 2e6, 0.02, 0.01
        )
        contacts += make_bidirectional_contacts(
            "relay", "station", start + 600, start + 1500, 1e6, 120, 0.01
        )
    scenario = make_scenario(
        contacts + make_bidirectional_contacts("station", "operations", 0, end, 1e8, 0.15),
        [
            make_flow("rover", "operations", count=200, size=20_000, interval=60),
            make_flow("operations", "rover", count=20, size=300, interval=600, priority=EXPEDITED),
        ],
        crashes=[("relay", 4000, 60)],
        end=end,
    )
    write_files(directory, format_scenario(scenario))
    return directory


@pytest.fixture(scope="session")
def scenario_directory(tmp_path_factory):
    return write_scenario(tmp_path_factory.mktemp("scenario"), 36_000)


@pytest.fixture(scope="session")
def long_scenario_directory(tmp_path_factory):
    """The same traffic, for a paced run that must not end while processes restart."""
    return write_scenario(tmp_path_factory.mktemp("long-scenario"), 720_000)


@pytest.fixture(scope="session")
def reference_directory(scenario_directory, tmp_path_factory):
    """An in-process run of the scenario with virtual payloads."""
    directory = tmp_path_factory.mktemp("reference")
    run_config = build_run_config(load_scenario(scenario_directory), payload_mode="virtual")
    Launcher(directory).start_run(run_config, in_process=True)
    return directory


@pytest.fixture(scope="session")
def expected_digest(reference_directory):
    summary = read_summary(reference_directory)
    assert summary["bundles"]["delivered"] == 220
    return summary["digest"]
