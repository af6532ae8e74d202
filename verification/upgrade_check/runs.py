"""Makes a run with an earlier release, and opens it with the current one."""

import json
import shutil
import struct
from collections import Counter
from pathlib import Path
from random import Random

import lighttime
from tests.support.cluster import EXCEPTION_PATTERN
from verification.upgrade_check import scenario
from verification.upgrade_check.workspace import CURRENT_PROGRAM

FILE_SIZES = {  # by destination
    "earth": [1, 700, 20_000, 300_000, 2_500_000, 64],
    "lander": [5, 90_000, 1_500_000],
    "probe": [33, 1_200_000],
}
OPTIONS = """
[[options]]
name = "as-planned"
[[options]]
name = "outage"
cancel = [{ link = "orbiter<->earth", end = "3 h" }]
"""
PCAP_HEADER_SIZE = 24
PCAP_RECORD_HEADER = struct.Struct("<8xI4x")


def count_files(*directories):
    """Return how often each pair of a name and a content occurs in `directories`."""
    paths = [path for directory in directories for path in Path(directory).rglob("[!.]*")]
    return Counter((path.name, path.read_bytes()) for path in paths if path.is_file())


def check_files(*directories):
    """Together, `directories` must have each sent file exactly once."""
    expected, actual = count_files("sent"), count_files(*directories)
    missing, extra = ([name for name, _ in c] for c in (expected - actual, actual - expected))
    assert not missing and not extra, f"{directories} lack {missing}, and have extra {extra}"


def write_files(seed):
    random = Random(seed)
    for destination, sizes in FILE_SIZES.items():
        Path("sent", destination).mkdir(parents=True)
        for index, size in enumerate(sizes):
            Path("sent", destination, f"{destination}-{index}").write_bytes(random.randbytes(size))


def send_files(workspace, program):
    """A repeated call adds no bundle, since it has the same keys."""
    senders = [
        workspace.start_command(
            program,
            *("send", "run", "--from", "rover", "--to", name, "--key", name, "--lifetime", "30d"),
            *sorted(Path("sent", name).iterdir()),
        )
        for name in FILE_SIZES
    ]
    for sender in senders:
        workspace.wait_for_exit(sender)


def receive_files(workspace, program, destination, count=None, statuses=(0,)):
    arguments = ("recv", "run", "--endpoint", destination, "--out", f"received/{destination}")
    count_option = ("--count", count) if count else ()
    workspace.run_command(program, *arguments, *count_option, statuses=statuses)


def count_packets():
    """Return the number of packets in the captures, which must end with a whole one."""
    packet_count = 0
    for path in Path("run/pcap").glob("*.pcap"):
        data, offset = path.read_bytes(), PCAP_HEADER_SIZE
        while offset < len(data):
            offset += PCAP_RECORD_HEADER.size + PCAP_RECORD_HEADER.unpack_from(data, offset)[0]
            packet_count += 1
        assert offset == len(data), f"{path} is truncated"
    return packet_count


def make_run(workspace, program, state, is_paced, host_count):
    """Leave `run` in `state`. The processes of a `detached` run outlive their launcher."""
    options = ["--pcap", "rover,orbiter"]
    options += ["--speed", scenario.SPEED] if is_paced else ["--pcap-end", "1h"]
    if host_count:
        workspace.start_daemons([program] * host_count)
        options += ["--hosts", "hosts.toml"]
    launcher = workspace.start_command(program, "run", "scenario", "--out", "run", *options)
    if is_paced or state != "finished":
        workspace.wait_for_plan_time(program, launcher, 1)
    if is_paced:
        send_files(workspace, program)
        receive_files(workspace, program, "earth", 2)
    if state == "stopped":
        launcher.terminate()
    if state in ("finished", "stopped"):
        workspace.wait_for_exit(launcher, (0,) if is_paced or state == "finished" else (0, 1))
        if is_paced:  # 0.1.0 serves no receiver after the end
            receive_files(workspace, program, "earth", 1, statuses=(0, 1, 2))
    elif state == "detached":
        launcher.kill()
    else:
        workspace.kill_processes()
    if host_count:
        workspace.terminate_daemons()


def continue_paced_run(workspace, recovery):
    if recovery == "stop":
        workspace.run_command(CURRENT_PROGRAM, "stop", "run")
        return
    if recovery == "rebuild":
        shutil.rmtree("run")
    options = () if recovery == "resume" else ("--hosts", "hosts.toml")
    launcher = workspace.start_command(CURRENT_PROGRAM, "resume", "run", *options)
    workspace.wait_for_plan_time(CURRENT_PROGRAM, launcher, 1)
    workspace.run_command(CURRENT_PROGRAM, "control", "run", "pause")
    send_files(workspace, CURRENT_PROGRAM)
    workspace.run_command(CURRENT_PROGRAM, "control", "run", "speed", 3 * scenario.SPEED)
    workspace.run_command(CURRENT_PROGRAM, "control", "run", "continue")
    receive_files(workspace, CURRENT_PROGRAM, "earth", 2)
    receive_files(workspace, CURRENT_PROGRAM, "lander", 2)
    workspace.wait_for_exit(launcher)


def check_client_files(workspace, has_finished):
    workspace.run_command(CURRENT_PROGRAM, "extract", "run", "--out", "held-before")
    check_files("received", "held-before")
    for destination in FILE_SIZES:
        receive_files(workspace, CURRENT_PROGRAM, destination)
    workspace.run_command(CURRENT_PROGRAM, "extract", "run", "--out", "held-after")
    check_files("received", "held-after")
    if has_finished:
        assert count_files("held-after") == count_files("sent/probe"), "recv left a delivered file"


def check_analyses(workspace, statuses):
    """`statuses` are those of the audit."""
    run = CURRENT_PROGRAM
    Path("options.toml").write_text(OPTIONS)
    workspace.run_command(run, "audit", "run", statuses=statuses)
    workspace.run_command(run, "report", "run", "--budget", "5s")
    workspace.run_command(run, "explain", "run", "--budget", "0")
    workspace.run_command(run, "explain", "run", "science:0", "--budget", "0")
    workspace.run_command(run, "run", "scenario", "--out", "fresh", "--in-process")
    workspace.run_command(run, "compare", "run", "fresh", "--budget", "0")
    learning = ("--from-run", "run", "--plan-only", "--jobs", 1)
    workspace.run_command(run, "tune", "scenario", "--out", "tuned", *learning)
    sampling = ("--at", "2h", "--seeds", 2, "--jobs", 1)
    workspace.run_command(run, "whatif", "run", "options.toml", "--out", "compared", *sampling)


def check_run(workspace, program, state, is_paced, host_count, recovery="resume"):
    """The other values of `recovery` are `stop`, `rebuild` and `lose-host`."""
    flow_count, flow_size = scenario.write_scenario(120 if is_paced else 4)
    if is_paced:
        write_files(workspace.directory.name)
    make_run(workspace, program, state, is_paced, host_count)
    summary_path = Path("run/summary.json")
    has_ended = state in ("finished", "stopped")
    assert summary_path.exists() == has_ended, "the run ended before its interruption"
    old_summary = json.loads(summary_path.read_text()) if has_ended else None
    if host_count:
        workspace.start_daemons([CURRENT_PROGRAM] * (host_count - (recovery == "lose-host")))
    old_state = workspace.get_status(CURRENT_PROGRAM)["state"]
    assert (old_state == state) if has_ended else (old_state not in ("finished", "stopped")), (
        f"the state of a {state} run is {old_state}"
    )
    has_finished = state != "stopped" and recovery != "stop"
    statuses = (0, 1) if state == "stopped" and not is_paced else (0,)
    if is_paced and not has_ended:
        continue_paced_run(workspace, recovery)
    workspace.run_command(CURRENT_PROGRAM, "resume", "run", statuses=statuses)
    if is_paced:
        check_client_files(workspace, has_finished)
    check_analyses(workspace, statuses)

    run = lighttime.open_run("run")
    summary, files = run.summary, count_files("sent")
    assert not summary.violations, summary.violations
    assert len(run.read_submissions()) >= summary.bundles.accepted
    assert run.read_records("accept")["count"].sum() and len(run.read_passes()) and count_packets()
    if old_summary:
        assert summary.bytes.accepted == old_summary["bytes"]["accepted"]
    if has_finished:
        assert summary.bundles.accepted == flow_count + len(files), summary.bundles
        assert summary.bytes.accepted == flow_size + sum(len(data) for _, data in files)
        flows = [flow for flow in summary.flows if flow.name in ("science", "commands")]
        assert sum(flow.bytes.delivered for flow in flows) == flow_size
    if not has_ended:
        for path in Path("run/logs").glob("*"):
            assert not (errors := EXCEPTION_PATTERN.findall(path.read_text())), (path, errors)
