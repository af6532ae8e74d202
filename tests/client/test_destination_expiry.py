"""A bundle expires at its destination only if no receiver is waiting for it."""

import contextlib
import os
import signal
import time

import pytest

from lighttime.client import Client, RunEndedError, Submission
from lighttime.client.connection import NodeConnection
from lighttime.client.endpoints import read_run_identity
from lighttime.emulator.application import MAX_IDLE_CHECKS
from lighttime.emulator.client_protocol import MAX_WAIT_SECONDS, Entries, Receive
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import (
    TIMEOUT_S,
    Testbed,
    find_local_hosts,
    get_node_pids,
    start_cluster,
    wait_for_status,
    wait_until,
)
from tests.support.live_run import PLAN_END, make_chain_scenario, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

IDLE_S = MAX_IDLE_CHECKS + 3
SPEED = 1000


def test_paused_receivers_keep_their_bundles_but_one_that_does_not_ask_does_not(live_run, client):
    command = live_run.testbed.start_command("recv", "run", "--endpoint", "earth:1", "--out", "out")
    client.submit("earth", "earth:1", b"", name="first")
    wait_until(lambda: "first" in command.read_output(), "recv is waiting")
    command.process.send_signal(signal.SIGSTOP)
    # A process that is paused in `receive(timeout=...)` sends nothing after this request.
    run_id = read_run_identity(live_run.directory).run_id
    paused = NodeConnection(live_run.directory, run_id, 2, "earth", TIMEOUT_S)
    paused.call(Receive("bundles", 2, 0, 1, 0), Entries)
    idle = client.open_receiver("earth:3")
    assert idle.receive_many(timeout=1.2) == []
    reports = client.open_report_receiver("earth")

    def submit_bundle(service):
        destination = f"earth:{service}"
        return client.submit("earth", destination, b"", name="second", lifetime=SPEED).bundle_id

    def has_bundle_expired():
        submit_bundle(3)
        return reports.receive_many(timeout=1.5)

    wait_until(has_bundle_expired, "the idle receiver is inactive")
    kept_ids = {submit_bundle(1), submit_bundle(2)}
    last_id = submit_bundle(3)
    while (report := reports.receive(TIMEOUT_S)).bundle_id != last_id:
        assert report.bundle_id not in kept_ids
    command.process.send_signal(signal.SIGCONT)
    wait_until(lambda: "second" in command.read_output(), "recv has saved the bundle")
    (entry,) = paused.call(Receive("bundles", 2, 0, 1, 0), Entries)[0].bundles
    paused.close()
    assert entry.delivered <= entry.created + entry.lifetime


def assert_receiver_is_active(client, endpoint):
    """Submit a bundle with a short lifetime once an idle receiver would have become inactive."""
    with client.open_receiver("earth:9") as idle, client.open_report_receiver("earth:9") as reports:
        assert idle.receive_many(timeout=0) == []

        def submit_bundle(destination):
            return client.submit("earth:9", destination, b"", lifetime=SPEED).bundle_id

        def has_bundle_expired():
            submit_bundle("earth:9")
            return reports.receive_many(timeout=1.5)

        wait_until(has_bundle_expired, "the idle receiver is inactive")
        kept_id, last_id = submit_bundle(endpoint), submit_bundle("earth:9")
        while (report := reports.receive(TIMEOUT_S)).bundle_id != last_id:
            assert report.bundle_id != kept_id


def test_receiver_that_reconnects_with_an_acknowledgement_stays_active(tmp_path):
    with start_live_run(tmp_path, make_chain_scenario()) as run, Client(run.directory) as client:
        client.submit("earth", "earth", b"")
        receiver = client.open_receiver("earth")
        bundle = receiver.receive()
        run.kill_node("earth")
        receiver.acknowledge(bundle)
        assert_receiver_is_active(client, "earth")


def test_receiver_that_is_paused_in_a_short_call_stays_active(tmp_path, monkeypatch):
    with start_live_run(tmp_path, make_chain_scenario()) as run, Client(run.directory) as client:
        receiver = client.open_receiver("earth")
        receive_reply = receiver._connection.receive_reply

        def receive_after_pause(reply_type):
            monkeypatch.undo()
            reply = receive_reply(reply_type)
            assert_receiver_is_active(client, "earth")
            return reply

        monkeypatch.setattr(receiver._connection, "receive_reply", receive_after_pause)
        assert receiver.receive_many(timeout=0) == []
        assert receiver.receive(TIMEOUT_S).number == 1


def test_receiver_whose_reply_waits_for_a_paused_mirror_keeps_its_bundles(tmp_path):
    scenario = make_scenario(
        make_bidirectional_contacts("rover", "earth", 0, PLAN_END), end=PLAN_END
    )
    write_files(tmp_path / "scenario", format_scenario(scenario))
    with Testbed(tmp_path) as testbed:
        start_cluster(testbed, "scenario", 2, SPEED)
        wait_for_status(tmp_path / "run", "running")
        pids = [host.state.mirror_lock.get_holder() for host in find_local_hosts(tmp_path)]
        with Client(tmp_path / "run") as client:
            submissions = [Submission("earth", b"", lifetime=(IDLE_S + 2) * SPEED)] * 4
            client.submit_many("earth", submissions)
            receiver = client.open_receiver("earth")
            receiver.acknowledge(receiver.receive(TIMEOUT_S))  # the others have arrived with it
            connection = receiver._connection
            for pid in filter(None, pids):
                os.killpg(pid, signal.SIGSTOP)
            connection.send_request(Receive("bundles", 1, 0, 1, 0))
            time.sleep(IDLE_S + 3)
            for pid in filter(None, pids):
                os.killpg(pid, signal.SIGCONT)
            assert connection.receive_reply(Entries)[0].bundles
            assert [receiver.receive(10).number for _ in range(3)] == [2, 3, 4]


def test_bundles_that_expire_just_before_the_end_of_the_plan_are_reported(tmp_path):
    """A node routes a submission 20 to 40 ms after accepting it: here, minutes of plan time."""
    speed, end = 50_000, 200_000
    scenario = make_scenario(
        make_bidirectional_contacts("rover", "earth", 0, end, 1e8, 600), end=end
    )
    with start_live_run(tmp_path, scenario, speed=speed) as run, Client(run.directory) as client:
        receipts = []
        with contextlib.suppress(RunEndedError):
            while True:
                receipts.append(client.submit("rover", "earth", b"", lifetime=1))
        run.command.wait_for_exit()
        reported_ids = {report.bundle_id for report in client.open_report_receiver("rover")}
    assert {r.bundle_id for r in receipts if r.creation_time < end - 2} <= reported_ids


@pytest.mark.parametrize("signal_number", [signal.SIGCONT, signal.SIGKILL])
def test_receiver_that_connected_during_a_downtime_is_active_from_the_restart(
    tmp_path, signal_number
):
    crash_s, restart_s = 10 * SPEED, 20 * SPEED
    contacts = make_bidirectional_contacts("rover", "earth", PLAN_END // 2, PLAN_END)
    crashes = [("earth", crash_s, restart_s - crash_s)]
    scenario = make_scenario(contacts, end=PLAN_END, crashes=crashes)
    with start_live_run(tmp_path, scenario, speed=SPEED) as run, Client(run.directory) as client:
        client.submit("earth", "earth", b"kept", lifetime=restart_s)
        wait_for_status(run.directory, "running", lambda status: status.plan_time_s > crash_s)
        receiver = client.open_receiver("earth")
        assert receiver.receive_many(timeout=0) == []
        status = run.get_status()
        os.kill(get_node_pids(status)["earth"], signal.SIGSTOP)
        # The bundle was created before the crash.
        time.sleep((crash_s + restart_s - status.plan_time_s) / SPEED)
        os.kill(get_node_pids(status)["earth"], signal_number)
        assert [bundle.payload for bundle in receiver.receive_many(timeout=10)] == [b"kept"]
        run.stop()


def test_receiver_that_a_crash_disconnects_is_active_after_the_restart(tmp_path):
    """The paused node runs the arrival and the crash in one step, and then the expiry."""
    speed, arrival_s = 120, 1500
    contacts = make_bidirectional_contacts("rover", "earth", 900, PLAN_END, 1e8, arrival_s - 900)
    scenario = make_scenario(contacts, end=PLAN_END, crashes=[("earth", arrival_s + 20, 10)])
    with start_live_run(tmp_path, scenario, speed=speed) as run, Client(run.directory) as client:
        probes = [client.submit("rover", "rover:9", b"") for _ in range(3)]
        client.submit("rover", "earth", b"kept", lifetime=arrival_s + 35 - probes[-1].creation_time)
        run_id = read_run_identity(run.directory).run_id
        with contextlib.closing(NodeConnection(run.directory, run_id, 1, "earth", 60)) as waiting:
            waiting.call(Receive("bundles", 1, 0, 1, 0), Entries)
            status = wait_for_status(run.directory, "running", lambda s: s.plan_time_s > 1300)
            time.sleep(max(0, arrival_s - 40 - status.plan_time_s) / speed)
            waiting.send_request(Receive("bundles", 1, 0, 1, MAX_WAIT_SECONDS))
            time.sleep(0.1)
            os.kill(get_node_pids(status)["earth"], signal.SIGSTOP)
            time.sleep(0.7)  # the request still waits afterwards
            os.kill(get_node_pids(status)["earth"], signal.SIGCONT)
            time.sleep(2)
        bundles = client.open_receiver("earth").receive_many(timeout=10)
        assert [bundle.payload for bundle in bundles] == [b"kept"]
