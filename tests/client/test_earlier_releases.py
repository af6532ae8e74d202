"""Run directories of earlier releases with client bundles in custody; see data/write_runs.py."""

from pathlib import Path

import pytest

from lighttime.emulator.live_changes import build_apply_command
from lighttime.plan.errors import InputError
from tests.client.test_send_recv import read_files
from tests.support.archives import extract_archive
from tests.support.cluster import Testbed, read_summary
from tests.support.commands import capture_command

AT_DESTINATION = ["handed over", "green"]
AT_RELAY = ["fragmented", *map(str, range(300))]


@pytest.fixture(params=["version-1-runs.tar.xz", "version-2-runs.tar.xz"])
def fetch_files(request, tmp_path, capsys):
    """Unpack the runs. Return a function that checks the files which a command saves."""
    extract_archive(Path(__file__).parent / "data" / request.param, tmp_path)

    def fetch_files(run_name, command, expected_names):
        options = ["--endpoint", "earth:7"] if command == "recv" else []
        run, out = tmp_path / run_name, tmp_path / command
        status, output = capture_command(capsys, command, run, "--out", out, *options)
        assert status == 0, output
        assert read_files(out) == {name: name.encode() * 200 for name in expected_names}
        if command == "recv":
            _, output = capture_command(capsys, "recv", run, "--endpoint", "rover:7", "--reports")
        assert output.count("client/rover/earth:3: expired at rover") == 1

    return fetch_files


def test_finished_run_passes_its_audit_and_yields_every_bundle(fetch_files, tmp_path, capsys):
    status, output = capture_command(capsys, "audit", tmp_path / "finished")
    assert status == 0, output
    fetch_files("finished", "extract", AT_DESTINATION + AT_RELAY)
    fetch_files("finished", "recv", AT_DESTINATION)


def test_interrupted_run_resumes_and_delivers_every_bundle(fetch_files, tmp_path):
    with Testbed(tmp_path) as testbed:
        testbed.run_command("resume", "interrupted")
    summary = read_summary(tmp_path / "interrupted")
    assert summary["flows"][0]["bundles"]["delivered"] == 40
    assert not any(node["repaired_payloads"] for node in summary["nodes"])
    fetch_files("interrupted", "recv", AT_DESTINATION + AT_RELAY)


def test_change_is_refused_with_its_reason(fetch_files, tmp_path):
    change = {"settings": {"routing": {"algorithm": "sabr"}}}
    with pytest.raises(InputError, match="an earlier release started the run"):
        build_apply_command(tmp_path / "interrupted", [], change, 0)
