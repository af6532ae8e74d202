import os
import re
import shutil
import signal
import time

import pytest

from lighttime.client import Client, Submission
from lighttime.ledger.schema import CLIENT_STREAM
from lighttime.protocol.bp.encoder import make_sequence_number
from lighttime.protocol.bp.header import make_stream
from tests.support.cluster import (
    TIMEOUT_S,
    find_local_hosts,
    get_node_pids,
    kill_process,
    wait_for_status,
)
from tests.support.live_run import PLAN_END, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

DELAY_S = 30
PAUSE_S = 1


@pytest.fixture
def paused_run(tmp_path):
    """A run that lags by over `PAUSE_S` because node lander is paused; a client; the node pids."""
    link = (0, PLAN_END, 1e8, DELAY_S)
    contacts = make_bidirectional_contacts("rover", "earth", *link) + make_bidirectional_contacts(
        "rover", "lander", *link
    )
    scenario = make_scenario(contacts, end=PLAN_END)
    with start_live_run(tmp_path, scenario, speed=5000) as run, Client(run.directory) as client:
        run.wait_for_nodes("rover", "earth")
        pids = get_node_pids(wait_for_status(run.directory, "running"))
        os.kill(pids["lander"], signal.SIGSTOP)
        wait_for_status(run.directory, "stalled", lambda status: status.lag_s > PAUSE_S)
        yield run, client, pids


def test_restarted_node_sends_no_bundle_before_its_creation_time(paused_run):
    run, client, pids = paused_run
    client.submit("rover", "earth", b"payload")
    kill_process(pids["rover"])
    os.kill(pids["lander"], signal.SIGCONT)
    bundle = client.open_receiver("earth").receive(TIMEOUT_S)
    assert bundle.delivery_time >= bundle.creation_time + DELAY_S
    wait_for_status(run.directory, "running", lambda status: status.lag_s < PAUSE_S)


def test_clock_restarts_after_the_creation_of_every_stored_bundle(paused_run):
    run, client, _ = paused_run
    wait_for_status(run.directory, "stalled", lambda status: status.lag_s > 4 * PAUSE_S)
    expedited = client.submit("rover", "earth", b"abort", priority="expedited")
    run.command.kill()
    find_local_hosts(run.directory)[0].kill_processes()
    run.command = run.testbed.start_command("resume", run.directory)
    wait_for_status(run.directory, "running")
    bulk = client.submit("rover", "earth", b"science", priority="bulk")
    assert bulk.creation_time > expedited.creation_time
    assert client.open_receiver("earth").receive(TIMEOUT_S).bundle_id == expedited.bundle_id


def test_maximum_lag_survives_a_host_restart(paused_run):
    run, client, pids = paused_run
    client.submit("rover", "earth", b"payload")
    os.kill(pids["lander"], signal.SIGCONT)
    client.open_receiver("earth").receive(TIMEOUT_S)
    run.command.kill()
    find_local_hosts(run.directory)[0].kill_processes()
    output = run.testbed.run_command("stop", run.directory)
    max_lag_ms = float(re.search(r"at most (\S+) ms", output)[1].replace(",", ""))
    assert max_lag_ms >= 1000 * PAUSE_S


def test_idle_node_restarts_after_its_last_event_time(tmp_path):
    scenario = make_scenario(
        make_bidirectional_contacts("rover", "earth", 0, PLAN_END), end=PLAN_END
    )
    with start_live_run(tmp_path, scenario, speed=1000) as run:
        wait_for_status(run.directory, "running", lambda status: status.plan_time_s > 3000)
        run.kill_node("rover")
        run.wait_for_nodes("rover")
        (restart,) = run.stop()["restarts"]
    assert restart["plan_time_s"] > 1500


def test_waiting_receiver_misses_nothing_when_its_node_is_paused_or_killed(
    live_run, client, endpoint
):
    with client.open_receiver(endpoint) as receiver:
        for ending_signal in (signal.SIGCONT, signal.SIGKILL):
            assert receiver.receive_many(timeout=0) == []
            pid = get_node_pids(wait_for_status(live_run.directory, "running"))["earth"]
            receipts = client.submit_many("earth", [Submission(endpoint, b"", lifetime=500)] * 300)
            os.kill(pid, signal.SIGSTOP)
            time.sleep(1)  # twice the lifetime
            os.kill(pid, ending_signal)
            bundles = [receiver.receive(10) for _ in receipts]
            receiver.acknowledge(bundles[-1])
            assert {bundle.bundle_id for bundle in bundles} == {r.bundle_id for r in receipts}


def test_restored_backup_reuses_no_bundle_id(tmp_path):
    scenario = make_scenario(
        make_bidirectional_contacts("rover", "earth", 0, PLAN_END), end=PLAN_END
    )
    with start_live_run(tmp_path, scenario) as run:
        bundle_ids = set()
        for index in range(3):
            command = run.testbed.start_command("resume", "run") if index else run.command
            with Client(run.directory) as client:
                bundle_ids.add(client.submit("rover", "earth", b"").bundle_id)
            command.kill()
            find_local_hosts(run.directory)[0].kill_processes()
            if not index:
                shutil.copytree(run.directory, tmp_path / "backup")
            shutil.rmtree(run.directory)
            shutil.copytree(tmp_path / "backup", run.directory)
    assert len(bundle_ids) == 3


def test_encoded_sequence_numbers_stay_distinct_after_restarts():
    start = 1_800_000_000_000_000
    numbers = {
        make_sequence_number(make_stream(CLIENT_STREAM, 0, destination), sequence)
        for destination in (1, 2)
        for sequence in (start % 2**32, start, start + 2**32)
    }
    assert len(numbers) == 6 and min(numbers) >= 2**32 and max(numbers) < 2**63
