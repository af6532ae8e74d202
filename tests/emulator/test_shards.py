"""The sharded driver gives the ledger of one process, and its processes end with their caller."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from random import Random

import pytest

import lighttime
from lighttime.analysis.summary import read_summary
from lighttime.cluster.errors import RunError
from lighttime.cluster.launch.launcher import Launcher
from lighttime.emulator.capture.selection import select_capture
from lighttime.emulator.shards import spin_control
from lighttime.emulator.shards.driver import ShardError, open_driver
from lighttime.plan.constants import HOUR, SECOND
from lighttime.plan.errors import InputError
from lighttime.scenario.generators.stress import generate_stress
from lighttime.scenario.resolve import build_run_config
from lighttime.store import ledger_spool
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_flow,
    make_run_config,
    make_scenario,
)
from tests.support.small_networks import make_random_run_config, make_random_scenario


def replay_in_steps(run_config, job_count, ends, capture_directory=None):
    """Return each node's ledger and final counters."""
    parts = []
    with open_driver(run_config, job_count, capture_directory) as driver:
        for end in ends:
            driver.run_until(end)
            parts.append(driver.take_ledger_rows())
        parts.append(driver.close())
        return [b"".join(rows) for rows in zip(*parts, strict=True)], driver.list_counters()


def list_session_processes(session_id):
    """Return the live processes of the session that a shard server leads."""
    pids = []
    for path in Path("/proc").glob("[0-9]*/stat"):
        try:
            state, _, _, session, *_ = path.read_text().rpartition(")")[2].split()
        except OSError:
            continue
        if int(session) == session_id and state != "Z":
            pids.append(int(path.parent.name))
    return sorted(pids)


def wait_until_ended(session_id):
    deadline = time.monotonic() + 30
    while pids := list_session_processes(session_id):
        assert time.monotonic() < deadline, f"processes {pids} are left"
        time.sleep(0.02)


def make_busy_run_config(seconds=10**7):
    flow = make_flow("a", "c", count=seconds, size=100, interval=1)
    contacts = make_bidirectional_contacts("a", "b", 0, seconds) + make_bidirectional_contacts(
        "b", "c", 0, seconds
    )
    return make_run_config(contacts, [flow], end=seconds, payload_mode="virtual")


@pytest.mark.parametrize("seed", range(6))
def test_ledgers_do_not_depend_on_the_job_count(seed):
    """The scenarios have crashes, outages, losses and real payloads. Odd seeds stop early."""
    random = Random(seed)
    run_config = make_random_run_config(random)
    end = random.randrange(2500 * SECOND) if seed % 2 else run_config.plan.end
    ends = [*sorted(random.sample(range(end), 20)), end]
    expected = replay_in_steps(run_config, 1, [end])
    assert replay_in_steps(run_config, 2 + seed % 5, ends) == expected


def test_plan_update_that_adds_a_contact_gives_the_same_ledgers():
    contacts = make_bidirectional_contacts("a", "b", 0, 100) + make_bidirectional_contacts(
        "b", "c", 5000, 5100
    )
    updates = [(600, contacts + make_bidirectional_contacts("b", "c", 700, 800), "b", "c")]
    run_config = make_run_config(contacts, [make_flow("a", "c", count=5)], plan_updates=updates)
    ledgers, counters = replay_in_steps(run_config, 3, [1000 * SECOND])
    assert (ledgers, counters) == replay_in_steps(run_config, 1, [1000 * SECOND])
    assert counters[2].delivered_count == 5


def test_large_network_on_one_core_has_the_same_ledgers():
    run_config = build_run_config(generate_stress(3, nodes=100, days=0.05), payload_mode="virtual")
    expected = replay_in_steps(run_config, 1, [HOUR // 2])
    cores = os.sched_getaffinity(0)
    os.sched_setaffinity(0, {min(cores)})
    try:
        assert replay_in_steps(run_config, 8, [HOUR // 2]) == expected  # with one prefetcher
    finally:
        os.sched_setaffinity(0, cores)


def test_captures_do_not_depend_on_the_job_count(tmp_path):
    run_config = select_capture(make_random_run_config(Random(7)), ["all"], None, None)
    captures = []
    for job_count in 1, 3:
        directory = tmp_path / str(job_count)
        replay_in_steps(run_config, job_count, [1500 * SECOND], directory)
        captures.append({path.name: path.read_bytes() for path in directory.iterdir()})
    assert captures[0] == captures[1] != {}


def test_error_of_a_shard_is_raised_in_the_caller(tmp_path):
    run_config = select_capture(make_busy_run_config(), ["b"], None, None)
    (tmp_path / "file").touch()
    with pytest.raises(NotADirectoryError):
        replay_in_steps(run_config, 3, [HOUR], tmp_path / "file")


@pytest.mark.parametrize("victim_index", [0, 2], ids=["server", "shard"])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGTERM])
def test_killed_process_fails_the_replay_and_ends_the_others(victim_index, signal_number):
    run_config = make_busy_run_config()
    with open_driver(run_config, 3) as driver:
        driver.run_until(run_config.plan.end)
        server_pid = driver._server.pid
        pids = sorted(list_session_processes(server_pid), key=lambda pid: pid != server_pid)
        os.kill(pids[victim_index], signal_number)
        with pytest.raises(ShardError, match=f"signal {signal_number:d}"):
            driver.close()
        wait_until_ended(server_pid)


def test_leaving_the_context_ends_busy_and_paused_shards():
    run_config = make_busy_run_config()
    descriptors = os.listdir("/proc/self/fd")
    with open_driver(run_config, 3) as driver:
        driver.run_until(run_config.plan.end)
        server_pid = driver._server.pid
        os.kill(max({*list_session_processes(server_pid)} - {server_pid}), signal.SIGSTOP)
    assert list_session_processes(server_pid) == []
    assert len(os.listdir("/proc/self/fd")) <= len(descriptors)


def test_shards_end_with_a_killed_caller():
    code = f"""
from {__name__} import make_busy_run_config, open_driver
with open_driver(make_busy_run_config(), 3) as driver:
    driver.run_until(10**16)
    print(driver._server.pid, flush=True)
    driver.close()
"""
    environment = os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)}
    command = [sys.executable, "-c", code]
    with subprocess.Popen(command, stdout=subprocess.PIPE, env=environment) as caller:
        server_pid = int(caller.stdout.readline())
        assert len(list_session_processes(server_pid)) == 4
        caller.kill()
    wait_until_ended(server_pid)


def test_shard_on_a_contended_core_retries_polling_ever_less_often(monkeypatch):
    times = range(SECOND, 5 * SECOND, spin_control.SAMPLE_INTERVAL)
    delays, control = [0], spin_control.SpinControl(True)
    monkeypatch.setattr(spin_control, "read_queue_delay", lambda: delays[0])
    pattern = ""
    for index, now in enumerate(times[:22]):
        delays[0] += spin_control.SAMPLE_INTERVAL // 2 * (index < 12)
        pattern += "P" if control.choose_spin_time(now) else "-"
    assert pattern == "P-P--P----P--------PPP"
    assert spin_control.SpinControl(False).choose_spin_time(SECOND) == 0


def test_run_from_a_thread_has_the_digest_of_node_processes(tmp_path):
    scenario = make_random_scenario(Random(8))
    with ThreadPoolExecutor(1) as executor:
        options = {"in_process": True, "job_count": 3}
        future = executor.submit(lighttime.run_scenario, scenario, tmp_path / "shards", **options)
        expected = lighttime.run_scenario(scenario, tmp_path / "nodes").summary
    summary = future.result().summary
    assert (summary.digest, summary.has_passed) == (expected.digest, True)


def test_stopped_run_is_audited_up_to_its_stop(tmp_path):
    launcher = Launcher(tmp_path / "run", lambda _: launcher.request_stop())
    run_config = make_busy_run_config(100_000)
    launcher.start_run(run_config, in_process=True, job_count=2)
    summary = read_summary(tmp_path / "run")
    assert (summary.is_stopped, summary.has_passed) == (True, True)


def test_corrupt_spool_raises_run_error_and_resume_replays_the_run(tmp_path, monkeypatch):
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 0, 99), [make_flow("a", "b")])
    expected = lighttime.run_scenario(scenario, tmp_path / "intact", in_process=True).summary
    with monkeypatch.context() as patch:
        encode_chunk = ledger_spool.encode_chunk
        patch.setattr(ledger_spool, "encode_chunk", lambda rows: encode_chunk(rows)[:-4] + b"flip")
        with pytest.raises(RunError, match="fails its checksum"):
            lighttime.run_scenario(scenario, tmp_path / "run", in_process=True)
    assert not (tmp_path / "run/summary.json").exists()
    Launcher(tmp_path / "run").resume_run()
    assert read_summary(tmp_path / "run").digest == expected.digest


@pytest.mark.parametrize(
    ("options", "message"),
    [
        ({"job_count": 2}, "needs --in-process"),
        ({"job_count": 0, "in_process": True}, "at least 1"),
    ],
)
def test_invalid_job_count_is_refused(tmp_path, options, message):
    scenario = make_scenario(make_bidirectional_contacts("a", "b", 0, 99), [make_flow("a", "b")])
    with pytest.raises(InputError, match=message):
        lighttime.run_scenario(scenario, tmp_path / "run", **options)
    assert not (tmp_path / "run").exists()
