"""The start script of an export, and the manual's commands, with substitutes for the programs."""

import fcntl
import os
import re
import signal
import subprocess
import sys
import time
from functools import partial
from pathlib import Path

import polars as pl
import pytest
from msgspec import structs

from lighttime.scenario.writer import format_scenario, write_files
from tests.support.commands import capture_command, run_main
from tests.support.namespaces import require_user_namespaces
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

ION_PROGRAMS = {
    "ionstart": '[[ -z $TAG ]] && pwd -P >> "$ION_NODE_LIST_DIR/ion_nodes"',
    "ionadmin": '[[ $PWD != *" "* && $(wc -l < ../ion_nodes) -le 3 ]]',
    "bprecvfile": 'grep -qxF "$ION_NODE_WDNAME" ../ion_nodes && exec sleep 600',
    # Only node 2 reaches the destination.
    "bpsendfile": '[[ $PWD != */node2 ]] || cp "$3" "../received-$2/"',
}
LINKS_COMMAND = [sys.executable, "-m", "lighttime", "links", "scenario", "--export", "tuned/ion"]


@pytest.fixture
def write_export(tmp_path, monkeypatch):
    require_user_namespaces()
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("PATH", f"{tmp_path / 'bin'}:{os.environ['PATH']}")
    monkeypatch.setenv("TAG", "v1")  # `ionstart` would read only the sections with this tag
    monkeypatch.setenv("LIGHTTIME_STARTUP_SECONDS", "4")

    def write_export(target="ion", count=3, name="connected", **programs):
        contacts = [
            *make_bidirectional_contacts("a", "e", 0, 600),
            *make_bidirectional_contacts("b", "e", 0, 600),
        ]
        flows = [
            make_flow(source, "e", name=flow, size=1, count=count, interval=0.001)
            for source, flow in (("a", "isolated"), ("b", name))
        ]
        scenario = make_scenario(contacts, flows, nodes="abe")
        first, second = scenario.plan.flows
        scenario.plan.flows[1] = structs.replace(second, destination=first.destination)
        write_files(tmp_path / "scenario", format_scenario(scenario))
        assert (
            run_main("tune", "scenario", "--target", target, "--plan-only", "--out", "tuned") == 0
        )
        (tmp_path / "bin").mkdir()
        for program, text in (ION_PROGRAMS | programs).items():
            path = tmp_path / "bin" / program.replace("_", "-")
            path.write_text(f"#!/bin/bash\n{text}\n")
            path.chmod(0o755)

    return write_export


def wait_until(condition):
    deadline = time.monotonic() + 60
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.05)


def test_each_arrival_counts_for_its_own_submission(write_export, tmp_path):
    """Also with a space in --out, a carriage return in a name, and the state of a manual start."""
    write_export(count=100, name="con\rnected")
    (tmp_path / "tuned/ion/ion_nodes").write_text("1 /elsewhere\n")
    with subprocess.Popen([*LINKS_COMMAND, "--out", "first run"]) as process:
        try:
            pattern = "first run/nodes/received-*/*"
            wait_until(
                lambda: (
                    process.poll() is not None
                    or sum(path.stat().st_size for path in tmp_path.glob(pattern)) == 100
                )
            )
            time.sleep(0.2)  # beyond the last submission's time
        finally:
            process.terminate()
    assert process.returncode == 0
    table = pl.read_parquet("first run/submissions.parquet").drop_nulls("measured_s")
    assert table["flow"].to_list() == ["con\rnected"] * 100


def test_backlog_at_its_destination_is_not_sent_through_ion(write_export, tmp_path):
    write_export(bpsendfile="exit 1")
    (tmp_path / "scenario/held.csv").write_text("node,source,destination,size\ne,a,e,1 kB\n")
    path = tmp_path / "scenario/scenario.toml"
    path.write_text(path.read_text().replace("[files]", '[files]\nbacklog = "held.csv"'))
    assert run_main("tune", "scenario", "--target", "ion", "--plan-only", "--out", "tuned") == 0
    with subprocess.Popen([*LINKS_COMMAND, "--out", "out"]) as process:
        try:
            files = partial(tmp_path.glob, "out/nodes/received-*/*")
            wait_until(lambda: process.poll() is not None or any(p.stat().st_size for p in files()))
        finally:
            process.terminate()
    assert pl.read_parquet("out/submissions.parquet")["measured_s"].count() == 1


def test_ion_gets_the_remaining_lifetime_of_each_row(write_export, tmp_path):
    """With the flow's longest lifetime, ION takes a route that is too slow for the other rows."""
    write_export(bpsendfile='echo "$5" > "../received-$2/$(stat -c %s "$3")-${3##*/}"')
    (tmp_path / "scenario/held.csv").write_text(
        "node,age,destination,size,lifetime,flow\na,30 s,e,10 B,100 s,held\n"
    )
    (tmp_path / "scenario/rows.csv").write_text(
        "time,source,destination,size,lifetime,flow\n"
        "0,a,e,20 B,20 s,rows\n0.1,a,e,30 B,115 s,rows\n"
    )
    path = tmp_path / "scenario/scenario.toml"
    keys = '[files]\nbacklog = "held.csv"\nsubmissions = "rows.csv"'
    path.write_text(path.read_text().replace("[files]", keys))
    assert run_main("tune", "scenario", "--target", "ion", "--plan-only", "--out", "tuned") == 0

    def read_lifetimes():
        paths = tmp_path.glob("out/nodes/received-*/[123]0-*")
        return {int(path.name[:2]): int(text) for path in paths if (text := path.read_text())}

    with subprocess.Popen([*LINKS_COMMAND, "--out", "out"]) as process:
        try:
            wait_until(lambda: process.poll() is not None or len(read_lifetimes()) == 3)
        finally:
            process.terminate()
    assert read_lifetimes() == {10: 70, 20: 20, 30: 115}


def test_bundles_that_cannot_be_told_apart_are_refused(write_export, capsys):
    write_export(count=129)
    status, output = capture_command(capsys, *LINKS_COMMAND[3:], "--out", "out", "--end", 1)
    assert (status, "at most 256 of 1 B" in output) == (2, True)


@pytest.mark.parametrize(
    ("program", "message"),
    [("ionadmin", r"ionadmin of node\d failed"), ("bprecvfile", r"bprecvfile of \S+ has ended")],
)
def test_program_that_fails_is_named(write_export, capsys, program, message):
    write_export(**{program: "exit 1"})
    status, output = capture_command(capsys, *LINKS_COMMAND[3:], "--out", "out", "--end", 1)
    assert status in (1, 2)  # 1 if it ends only after the epoch
    assert re.search(message, output)


def test_ion_daemon_that_ends_is_named(write_export, tmp_path, capsys):
    """The first submission ends it, after the epoch."""
    start = ION_PROGRAMS["ionstart"] + "; mkfifo stop; (ltpclock &); read -r _ < stop"
    write_export(
        count=1,
        ionstart=start,
        ltpclock="echo > stop; read -r _ < stop",
        bpsendfile="[[ $PWD != */node2 ]] || echo > stop",
    )
    status, output = capture_command(capsys, *LINKS_COMMAND[3:], "--out", "out", "--end", 3)
    assert (status, "ltpclock of node2 has ended" in output) == (1, True)


@pytest.mark.parametrize("number", [signal.SIGTERM, signal.SIGKILL])
def test_nodes_end_with_a_command_that_is_still_starting_them(write_export, tmp_path, number):
    write_export(ionstart="exec flock ../lock sh -c 'touch ../locked; sleep 600'")
    with subprocess.Popen([*LINKS_COMMAND, "--out", "out"]) as process:
        try:
            wait_until((tmp_path / "out/nodes/locked").exists)
        finally:
            process.send_signal(number)

    def is_unlocked():
        with (tmp_path / "out/nodes/lock").open() as file:
            try:
                fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
            except BlockingIOError:
                return False
        return True

    assert process.returncode == (1 if number == signal.SIGTERM else -number)
    wait_until(is_unlocked)


def test_hdtn_has_only_a_loopback_interface_of_its_own(write_export, tmp_path):
    record = "(readlink /proc/self/ns/net; cat /proc/net/route) > network-$$; exec sleep 600"
    programs = dict.fromkeys(("hdtn_one_process", "bpsendfile", "bpreceivefile"), record)
    write_export("hdtn", **programs)
    assert (
        run_main("links", "scenario", "--export", "tuned/hdtn", "--out", "out", "--end", 0.1) == 0
    )
    (text,) = {path.read_text() for path in tmp_path.glob("out/nodes/network-*")}
    namespace, *routes = text.splitlines()
    assert (namespace != os.readlink("/proc/self/ns/net"), routes[1:]) == (True, [])


def test_documented_ion_commands_work_under_a_symbolic_link(write_export, tmp_path):
    write_export(bprecvfile='grep -qxF "$ION_NODE_WDNAME" ../ion_nodes', sleep="")
    (tmp_path / "link").symlink_to(".")
    page = (Path(__file__).parents[2] / "docs/exports.md").read_text()
    commands = "".join(re.findall(r"```sh\n(.*?)```", page, re.DOTALL)[:2])
    script = f"cd link; destination=ipn:3.1 destination_directory=node3\n{commands}"
    script += "for job in $! $(jobs -p); do wait $job || exit; done"
    with subprocess.Popen(["bash", "-c", script], start_new_session=True) as process:
        try:
            assert process.wait(timeout=60) == 0
        finally:
            with pytest.raises(ProcessLookupError):  # no process outlives the plan
                os.killpg(process.pid, signal.SIGKILL)
