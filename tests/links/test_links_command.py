"""`lighttime links` on loopback sockets, with a substitute for an export's nodes."""

import json
import re
import shlex
import signal
import socket
import subprocess
import sys

import polars as pl
import pytest

from lighttime.plan.constants import EXPEDITED
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.tuner.export.model import HOST
from lighttime.tuner.export.ports import HopPort, PortsFile
from tests.support.commands import capture_command, run_main
from tests.support.namespaces import require_user_namespaces
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


@pytest.fixture
def receiver():
    with socket.socket(type=socket.SOCK_DGRAM) as receiver:
        receiver.bind((HOST, 0))
        receiver.settimeout(60)
        yield receiver


@pytest.fixture
def port(receiver):
    with socket.socket(type=socket.SOCK_DGRAM) as reserved:
        reserved.bind((HOST, 0))
        return HopPort("a", "b", reserved.getsockname()[1], receiver.getsockname()[1])


@pytest.fixture(autouse=True)
def write_inputs(tmp_path, monkeypatch, port):
    monkeypatch.chdir(tmp_path)
    contacts = [*make_bidirectional_contacts("a", "b", 0, 100, 1e8, 0.001), ("b", "c", 0, 100)]
    flows = [make_flow("a", "b", size=1_500_000, count=2), make_flow("b", "a", priority=EXPEDITED)]
    write_files(tmp_path / "scenario", format_scenario(make_scenario(contacts, flows)))
    (tmp_path / "ports.toml").write_text(PortsFile([port]).format_text())


def test_datagrams_are_relayed_captured_and_audited_until_sigterm(tmp_path, receiver, port):
    command = [sys.executable, "-m", "lighttime", "links", "scenario", "--out", "out"]
    # At this speed, the audit tolerates a wall minute.
    command += ["--ports", "ports.toml", "--speed", "0.01"]
    datagrams = [bytes([index]) * (100 + index) for index in range(20)] + [b""]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        try:
            assert f"on {HOST}" in process.stdout.readline()
            for datagram in datagrams:
                receiver.sendto(datagram, (HOST, port.listen_port))
            assert [receiver.recv(1000) for _ in datagrams] == datagrams
        finally:
            process.terminate()
        assert "Audit passed" in process.stdout.read()
    assert process.returncode == 0
    link = json.loads((tmp_path / "out/summary.json").read_text())["links"][0]
    assert link["bytes"]["delivered"] == sum(map(len, datagrams))
    records = pl.read_parquet("out/datagrams.parquet")
    assert (records["arrival"] - records["end"]).min() >= 1_000_000
    capture = (tmp_path / "out/pcap/a,b.pcap").read_bytes()
    assert all(datagram in capture for datagram in datagrams)


@pytest.mark.parametrize(
    ("pattern", "replacement", "expected_message"),
    [
        ('"b"', '"c"', "ports.toml:2: the plan has no link a->c"),
        ('"b"', '"x"', "ports.toml:2: unknown node 'x'"),
        (r"listen_port = \d+", "listen_port = 0", "ports.toml:5: listen_port"),
        (r"(?s).+", r"\g<0>\g<0>", "ports.toml:8: listen_port"),
        (r"\Z", 'target_address = "1.2"', "ports.toml:2: target_address: expected an IPv4"),
        (r"\d+(\ntarget_port = (\d+))", r"\2\1", "cannot listen on 127.0.0.1"),
    ],
)
def test_invalid_ports_are_refused(tmp_path, capsys, pattern, replacement, expected_message):
    path = tmp_path / "ports.toml"
    path.write_text(re.sub(pattern, replacement, path.read_text()))
    status, output = capture_command(capsys, "links", "scenario", "--out", "out", "--ports", path)
    assert (status, expected_message in output) == (2, True), output
    assert not (tmp_path / "out").exists()


@pytest.mark.parametrize(
    ("options", "expected_message"),
    [
        ("--speed max", "constant speed"),
        ("--out scenario", "not empty"),
        ("--export scenario", "no links/start.sh"),
        ("--start 1000", "already have ended"),
        ("--require-delivery", "need --export"),
    ],
)
def test_invalid_options_are_refused(capsys, options, expected_message):
    status, output = capture_command(capsys, "links", "scenario", "--out", "out", *options.split())
    assert (status, expected_message in output) == (2, True), output


def test_start_is_a_unix_time(tmp_path):
    command = [sys.executable, "-m", "lighttime", "links", "scenario", "--out", "out"]
    command += ["--ports", "ports.toml", "--start", "4000000000.25"]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as process:
        line = process.stdout.readline()
        process.send_signal(signal.SIGHUP)
        process.stdout.read()
    assert ("Unix time 4000000000.250000" in line, process.returncode) == (True, 0)
    assert pl.read_parquet("out/datagrams.parquet").is_empty()


def run_export(tmp_path, capsys, port, program, script):
    require_user_namespaces()
    assert run_main("tune", "scenario", "--target", program, "--plan-only", "--out", "tuned") == 0
    files = {"start.sh": script, "ports.toml": PortsFile([port], program).format_text()}
    write_files(tmp_path / "tuned" / program / "links", files, overwrite=True)
    options = f"--export tuned/{program} --out out --speed 1000 --require-delivery"
    return capture_command(capsys, "links", "scenario", *shlex.split(options))


def test_only_intact_submissions_at_their_destination_count(tmp_path, capsys, port):
    script = """
        outputs=(received-ipn:2.1 received-ipn:1.2)
        for flow in 0 1; do
          mkdir -p sent/$flow
          while read time size name; do
            head -c $size /dev/urandom > sent/$flow/$name
          done < traffic/$flow
          cp -r sent/$flow ${outputs[flow]}
        done
        mv ${outputs[0]}/0-1-0.dat ${outputs[1]}
        echo 0
    """
    status, output = run_export(tmp_path, capsys, port, "ion", script)
    assert status == 3
    assert "delivered 2 of 3 submissions intact, 0 of them late, and 1 duplicate" in output
    assert re.search(r"normal delivered +1 +2 +-50.0% +2", output)
    assert re.search(r"expedited delivered +1 +1 +\+0.0% +1", output)
    assert re.search(r"a->b +0 B +3\.\d+ MB", output)
    submissions = pl.read_parquet("out/submissions.parquet")
    assert submissions["measured_s"].is_null().to_list() == [False, True, False]
    assert (submissions["predicted_s"] > submissions["predicted_without_waits_s"]).all()


def test_failed_start_quotes_the_log(tmp_path, capsys, port):
    status, output = run_export(tmp_path, capsys, port, "ion", "echo ionstart: not found >&2")
    assert (status, "ionstart: not found" in output) == (2, True)


def test_hdtn_runs_only_in_real_time(tmp_path, capsys, port):
    status, output = run_export(tmp_path, capsys, port, "hdtn", "echo 0")
    assert (status, "--speed 1000: HDTN" in output) == (2, True)
