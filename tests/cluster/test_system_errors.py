"""An operating system's error ends a command with one line that names the right path."""

import errno
import os
import shutil
import subprocess
import sys
from pathlib import Path

import pytest

from lighttime.analysis.audit.evidence_file import EvidenceWriter
from lighttime.analysis.audit.run_directory import StoreExporter
from lighttime.cluster import errors
from lighttime.cluster.launch import launcher
from lighttime.emulator.capture.pcap_file import CaptureFile
from lighttime.store import file_io
from tests.support.cluster import TIMEOUT_S, find_local_hosts, read_summary, wait_for_status
from tests.support.commands import capture_command, run_main
from tests.support.live_run import LiveRun, make_chain_scenario

PLAN = "source,destination,start,end,rate (kbit/s),delay (s)\na,b,0,900,200,1\nb,a,0,900,200,1\n"
LATIN_NAME = os.fsdecode(b"l\xe4ufe")
FAILING_SNAPSHOTS = """
import errno, os, sys
def fail_rename(event, arguments):
    if event == "os.rename" and os.fspath(arguments[1]).endswith("/status.json"):
        raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))
sys.addaudithook(fail_rename)
"""


def raise_disk_full(*_):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def fail_first_call(monkeypatch, owner, name):
    function = getattr(owner, name)

    def fail_once(*arguments):
        if getattr(owner, name) is function:
            return function(*arguments)
        monkeypatch.setattr(owner, name, function)
        return raise_disk_full()

    monkeypatch.setattr(owner, name, fail_once)


def run_with_output(descriptor, *arguments):
    environment = {key: value for key, value in os.environ.items() if key != "PYTHONUNBUFFERED"}
    command = [sys.executable, "-m", "lighttime", *arguments]
    result = subprocess.run(
        command, stdout=descriptor, stderr=subprocess.PIPE, env=environment, timeout=TIMEOUT_S
    )
    return result.returncode, result.stderr.decode()


def test_failed_standard_output_is_no_broken_promise(reference_directory):
    with open("/dev/full", "wb") as output:
        result = run_with_output(output, "audit", reference_directory)
    assert result == (2, "error: standard output: No space left on device\n")
    reader, writer = os.pipe()
    os.close(reader)
    assert run_with_output(writer, "audit", reference_directory) == (141, "")
    os.close(writer)


def test_audit_names_its_full_temporary_directory(reference_directory, monkeypatch, capsys):
    monkeypatch.setattr(EvidenceWriter, "finish", raise_disk_full)
    status, output = capture_command(capsys, "audit", reference_directory)
    assert (status, "lighttime-audit-" in output, output.count("\n")) == (2, True, 1)


@pytest.mark.parametrize("command", ["check", "audit", "stop", "report"])
def test_overlong_path_is_bad_input(command, capsys):
    status, output = capture_command(capsys, command, "r" * 300)
    assert (status, "r" * 300 in output, output.count("\n")) == (2, True, 1)


def test_resume_of_an_audited_run_writes_nothing(reference_directory, tmp_path):
    directory = shutil.copytree(reference_directory, tmp_path / "run")
    shutil.rmtree(directory / "control")  # like a read-only mount, this makes every lock fail
    assert [run_main(command, directory) for command in ("resume", "stop")] == [0, 0]


def test_results_are_read_from_a_path_that_is_not_utf8(reference_directory, tmp_path):
    directory = shutil.copytree(reference_directory, tmp_path / LATIN_NAME)
    for _ in range(2):
        assert run_main("report", directory, "--submissions", directory / "table.csv") == 0


def test_sweep_writes_to_the_path_as_typed(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("HOME", str(tmp_path / "home"))
    Path("plan.csv").write_text(PLAN)
    assert run_main("init", "plan.csv") == 0
    assert run_main("sweep", ".", "--seeds", 1, "--jobs", 1, "--out", f"~/{LATIN_NAME}") == 0
    assert Path("~", LATIN_NAME, "sweep.parquet").exists()


@pytest.mark.parametrize("name", [f"{LATIN_NAME}.csv", "a\\b.csv"])
def test_init_refuses_a_path_that_a_scenario_cannot_hold(tmp_path, name):
    (tmp_path / name).write_text(PLAN)
    assert run_main("init", tmp_path / name, "--out", tmp_path) == 2


@pytest.mark.parametrize(("command", "name"), [("init", "loop.toml"), ("convert", "loop.csv")])
def test_output_to_a_symbolic_link_loop_is_bad_input(tmp_path, command, name):
    (tmp_path / "plan.csv").write_text(PLAN)
    (tmp_path / name).symlink_to(name)
    output = ["--out", tmp_path / name] if command == "init" else [tmp_path / name]
    assert run_main(command, tmp_path / "plan.csv", *output, "--force") == 2


def test_key_file_of_an_unknown_user_is_bad_input(scenario_directory, tmp_path):
    path = tmp_path / "hosts.toml"
    path.write_text('key_file = "~nosuchuser/key"\n[[hosts]]\naddress = "127.0.0.1"\n')
    assert run_main("run", scenario_directory, "--hosts", path, "--out", tmp_path / "run") == 2


def test_capture_waits_for_disk_space(tmp_path, monkeypatch):
    segments = [(1, b"first"), (2, b"second")]
    CaptureFile(tmp_path / "expected", 0, 1).append_segments(segments)
    capture = CaptureFile(tmp_path / "capture", 0, 1)
    write_at = os.pwrite

    def write_partially(descriptor, data, offset):
        monkeypatch.setattr(os, "pwrite", write_at)
        fail_first_call(monkeypatch, os, "pwrite")
        return write_at(descriptor, data[:10], offset)

    monkeypatch.setattr(os, "pwrite", write_partially)
    capture.append_segments(segments)
    assert os.pwrite is write_at
    assert (tmp_path / "capture").read_bytes() == (tmp_path / "expected").read_bytes()


def test_export_and_audit_wait_for_disk_space(
    testbed, scenario_directory, expected_digest, monkeypatch, capsys
):
    monkeypatch.setattr(errors, "_DISK_FULL_RETRY_INTERVAL_S", 0)
    directory = testbed.directory / "run"
    with monkeypatch.context() as patch:
        patch.setattr(file_io, "DISK_FULL_TIMEOUT_SECONDS", 0)
        patch.setattr(StoreExporter, "export_stores", raise_disk_full)
        arguments = ("run", scenario_directory, "--payload", "virtual", "--out", directory)
        status, output = capture_command(capsys, *arguments)
    assert (status, "error: the disk at /" in output) == (1, True)
    fail_first_call(monkeypatch, StoreExporter, "export_stores")
    fail_first_call(monkeypatch, launcher, "audit_run")
    assert run_main("resume", directory) == 0
    assert read_summary(directory)["digest"] == expected_digest


def test_run_ends_although_no_snapshot_can_be_written(
    testbed, scenario_directory, expected_digest, customize_python
):
    customize_python(FAILING_SNAPSHOTS)
    testbed.run_command("run", scenario_directory, "--payload", "virtual", "--out", "run")
    assert read_summary(testbed.directory / "run")["digest"] == expected_digest
    (host,) = find_local_hosts(testbed.directory)
    assert not host.state.runtime_directory.exists()


def test_launcher_restarts_nodes_that_were_ended_without_a_record(testbed):
    """Another launcher has killed them, and could not write its failure to a full disk."""
    run = LiveRun(testbed, make_chain_scenario(), 1000, ())
    wait_for_status(run.directory, "running")
    (host,) = find_local_hosts(testbed.directory)
    host.kill_nodes(0)
    wait_for_status(run.directory, "running")
    run.stop()
