"""Payload bytes that a disk damages under running nodes are repaired or reported."""

import os
import shutil
import signal
from random import Random

from lighttime.client import Client
from lighttime.scenario.writer import format_scenario, write_files
from tests.client.test_send_recv import read_files
from tests.support.cluster import (
    TIMEOUT_S,
    Testbed,
    get_node_pids,
    read_summary,
    start_cluster,
    wait_for_status,
)
from tests.support.commands import capture_command
from tests.support.live_run import PLAN_END, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_scenario
from tests.support.stores import damage_payload

SIZE = 20_000


def make_payload(name):
    return Random(name).randbytes(SIZE)


def make_pair_scenario():
    return make_scenario(
        make_bidirectional_contacts("rover", "earth", 0, PLAN_END, 1e8, 30), end=PLAN_END
    )


def submit_and_damage(client, store_directory, source, destination, green_sizes):
    for name, green_size in green_sizes.items():
        client.submit(source, destination, make_payload(name), name=name, green_size=green_size)
        damage_payload(store_directory, make_payload(name)[-100:])


def pause_earth(run_directory):
    """Keep the clock of rover, and so its transmissions, from advancing. Return earth's pid."""
    pid = get_node_pids(wait_for_status(run_directory, "running"))["earth"]
    os.kill(pid, signal.SIGSTOP)
    wait_for_status(run_directory, "stalled", lambda status: status.lag_s > 0.2)
    return pid


def test_irreparable_bundles_are_reported_and_block_nothing(tmp_path, capsys):
    with start_live_run(tmp_path, make_pair_scenario()) as run, Client(run.directory) as client:
        rover, earth = (run.directory / "nodes" / name for name in ("rover", "earth"))
        client.submit("earth", "earth", make_payload("handed over"), name="handed over")
        with client.open_receiver("earth") as receiver:
            receiver.receive(TIMEOUT_S)
        damage_payload(earth, make_payload("handed over"))
        submit_and_damage(client, earth, "earth", "earth", {"green": SIZE // 2, "red": 0})
        pid = pause_earth(run.directory)
        submit_and_damage(client, rover, "rover", "earth", {"sent green": SIZE // 2, "sent red": 0})
        client.submit("rover", "earth", make_payload("intact"), name="intact")
        os.kill(pid, signal.SIGKILL)

        options = ("--endpoint", "earth", "--out", tmp_path / "out", "--count", 4)
        status, output = capture_command(capsys, "recv", run.directory, *options)
        assert (status, output.count("was damaged on a disk")) == (1, 3)
        assert read_files(tmp_path / "out") == {"intact": make_payload("intact")}
        for node, count in [("earth", 3), ("rover", 2)]:
            options = ("--endpoint", node, "--reports", "--count", count)
            _, output = capture_command(capsys, "recv", run.directory, *options)
            assert output.count(f"damaged at {node}") == count
            if node == "earth":  # a receiver has read one of them before its damage
                assert "it was not delivered" not in output
        run.command.process.terminate()
        run.command.wait_for_exit(1)
    summary = read_summary(run.directory)
    assert [violation["check"] for violation in summary["violations"]] == ["delivery.corrupt"]
    assert summary["bundles"]["delivered"] == 1
    _, output = capture_command(capsys, "explain", run.directory, "client/earth/earth:0")
    assert "Damaged beyond repair at earth" in output


def test_mirrors_repair_damage_and_hosts_export_what_they_hold(tmp_path, capsys):
    write_files(tmp_path / "scenario", format_scenario(make_pair_scenario()))
    run_directory = tmp_path / "run"
    with Testbed(tmp_path) as testbed:
        testbed.expected_exception = "^CorruptStoreError: .*nodes/earth.* was deleted or replaced"
        _, launcher = start_cluster(testbed, "scenario", 2, 1000)
        wait_for_status(run_directory, "running")
        (rover,), (earth,) = (tmp_path.glob(f"[ab]/**/nodes/{name}") for name in ("rover", "earth"))
        with Client(run_directory) as client:
            submit_and_damage(client, earth, "earth", "earth", {"green": SIZE // 2})
            pid = pause_earth(run_directory)
            submit_and_damage(client, rover, "rover", "earth", {"sent green": 200, "sent red": 0})
            os.kill(pid, signal.SIGCONT)
            options = ("--endpoint", "earth", "--out", tmp_path / "out")
            assert capture_command(capsys, "recv", run_directory, *options, "--count", 3)[0] == 0
            client.submit("earth", "earth", make_payload("held"), name="held", green_size=9)
        pause_earth(run_directory)  # its successor would rebuild the store during the deletion
        shutil.rmtree(earth)
        os.kill(pid, signal.SIGCONT)
        launcher.process.terminate()
        launcher.wait_for_exit()
    assert [node["repaired_payloads"] for node in read_summary(run_directory)["nodes"]] == [2, 1]
    assert capture_command(capsys, "recv", run_directory, *options)[0] == 0
    names = ["green", "sent green", "sent red", "held"]
    assert read_files(tmp_path / "out") == {name: make_payload(name) for name in names}
