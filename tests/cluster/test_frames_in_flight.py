"""The frames in flight to a paced node survive its restart."""

import os

import pytest

import lighttime
from lighttime.analysis.finished_run import FinishedRun
from lighttime.client import Client
from lighttime.ledger import schema
from lighttime.scenario.writer import format_scenario, write_files
from lighttime.store.layout import CURRENT_NAME, PAYLOAD_NAME
from tests.support import cluster
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario

BUNDLE_COUNT = 5
RESTART_TEXT = "earth had an unscripted restart, which can discard data in flight to it"
PASS_END_S = 60
CLIENT_PAYLOAD = bytes(range(256)) * 400


class OnlyPass:
    """A run whose only contact, which is lossy, has ended long before its data arrives."""

    def __init__(self, testbed, *options, has_client=True, has_flow=True):
        self.directory = testbed.directory / "run"
        self._testbed = testbed
        self._has_client = has_client
        contacts = make_bidirectional_contacts("orbiter", "earth", 30, PASS_END_S, 1e6, 1300, 1e-9)
        flow = make_flow("orbiter", "earth", name="images", count=BUNDLE_COUNT, interval=10)
        scenario = make_scenario(contacts, [flow] if has_flow else [], end=1500)
        write_files(testbed.directory / "plan", format_scenario(scenario))
        self.launcher = testbed.start_command("run", "plan", "--out", "run", "--speed", 1, *options)
        cluster.wait_for_status(self.directory, "running")
        if has_client:
            with Client(self.directory) as client:
                client.submit("orbiter", "earth:7", CLIENT_PAYLOAD, name="client")
        lighttime.set_run_speed(self.directory, 20)

    def wait_for_time(self, time_s):
        return cluster.wait_for_status(self.directory, "running", lambda s: s.plan_time_s > time_s)

    def kill_nodes(self, *names):
        pids = cluster.get_node_pids(self.wait_for_time(PASS_END_S + 20))
        for name in names:
            cluster.kill_process(pids[name])

        def have_restarted(status):
            new_pids = cluster.get_node_pids(status)
            return all(new_pids[name] not in (pids[name], 0, None) for name in names)

        cluster.wait_for_status(self.directory, "running", have_restarted)

    def finish_run(self):
        lighttime.set_run_speed(self.directory, 2000)
        self.launcher.wait_for_exit()
        return FinishedRun(self.directory)

    def check_delivery(self):
        """No later contact exists, so only the frames of the pass can deliver the bundles."""
        run = self.finish_run()
        assert not run.summary.violations
        assert any(not restart.scripted for restart in run.summary.restarts)
        assert run.summary.flows[0].bundles.delivered == BUNDLE_COUNT
        earth = [node.name for node in run.plan.nodes].index("earth")
        receptions = run.read_records(schema.RECEIVE, earth)
        assert len(set(receptions.first_start)) == len(receptions)
        assert not len(run.read_records(schema.REGENERATE, earth))
        assert not len(run.read_records(schema.DECLINE, earth))
        if self._has_client:
            assert (run.read_records(schema.STORE, earth).length == len(CLIENT_PAYLOAD)).any()


@pytest.mark.parametrize("names", [("earth",), ("earth", "orbiter")])
def test_frames_that_arrive_after_a_kill_are_received(testbed, names):
    only_pass = OnlyPass(testbed)
    only_pass.kill_nodes(*names)
    only_pass.check_delivery()


def test_ledger_of_a_killed_sender_has_the_transmissions_after_its_client_has_closed(testbed):
    only_pass = OnlyPass(testbed, has_flow=False)  # a later submission would commit
    only_pass.kill_nodes("orbiter")
    run = only_pass.finish_run()
    orbiter = [node.name for node in run.plan.nodes].index("orbiter")
    assert run.read_records(schema.TRANSMIT, orbiter).data_size.sum() > len(CLIENT_PAYLOAD)


def test_frames_of_a_fast_forward_survive_a_kill(testbed):
    only_pass = OnlyPass(testbed, "--fast-forward", "100s", has_client=False)
    only_pass.kill_nodes("earth", "orbiter")
    only_pass.check_delivery()


def test_frames_survive_a_reboot(testbed):
    only_pass = OnlyPass(testbed)
    only_pass.wait_for_time(PASS_END_S + 20)
    only_pass.launcher.kill()
    (host,) = cluster.find_local_hosts(testbed.directory)
    host.kill_processes()
    only_pass.launcher = testbed.start_command("resume", "run")
    cluster.wait_for_status(only_pass.directory, "running")
    only_pass.check_delivery()


@pytest.mark.parametrize("name", ["earth", "orbiter"])
def test_frames_survive_the_loss_of_a_host(testbed, name):
    testbed.failover_timeout = "3 s"
    daemons = {host: testbed.start_daemon(host) for host in "abc"}
    only_pass = OnlyPass(testbed, "--hosts", testbed.write_hosts_file(list(daemons.values())))
    status = only_pass.wait_for_time(PASS_END_S + 20)
    lost_host = next(node.host for node in status.nodes if node.name == name)
    daemons[lost_host].cut_power()
    cluster.wait_for_status(
        only_pass.directory, "running", lambda s: all(node.host != lost_host for node in s.nodes)
    )
    only_pass.check_delivery()


def test_damaged_payloads_cost_only_their_frames_and_explain_names_the_restart(testbed):
    only_pass = OnlyPass(testbed, has_client=False)
    only_pass.wait_for_time(PASS_END_S + 20)
    path = only_pass.directory / "nodes/orbiter" / CURRENT_NAME / PAYLOAD_NAME
    with path.open("r+b") as file:
        file.write(bytes(os.fstat(file.fileno()).st_size))
    only_pass.kill_nodes("earth", "orbiter")
    run = only_pass.finish_run()
    assert run.summary.bundles.held == BUNDLE_COUNT and not run.summary.violations
    text = testbed.run_command("explain", run.directory, "images:0")
    assert RESTART_TEXT in text
    assert "An unchanged replay has no unscripted restart" in text
    assert "the link lost segments" not in text
