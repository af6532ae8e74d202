"""What a rollback reads is verified, and what it writes is not repeated."""

import json
import os
import shutil
from dataclasses import replace
from functools import partial
from random import Random

import msgspec
import pytest

from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.manifest import read_manifest, update_manifest
from lighttime.emulator.capture.selection import select_capture
from lighttime.emulator.checkpoints.period import PERIOD_VARIABLE, read_period_variable
from lighttime.emulator.context import PHASE_CLOSED, PHASE_FINISHED
from lighttime.emulator.sync.table import SAVED_COUNT, WRITTEN_COUNT, SyncTable
from lighttime.plan.constants import DAY
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.cluster import read_summary, wait_for_phase, wait_until
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from verification.exact_recovery import FaultyRun, compute_expected_result, count_restores


def finish_without_closing(testbed, scenario_directory, host_count, *options):
    """Return a run on daemons whose nodes have finished, and whose launcher is dead."""
    run = FaultyRun(testbed, scenario_directory, host_count, Random(1), *options)
    run.detach_launcher()
    for host in run.list_hosts():
        wait_for_phase(host, PHASE_FINISHED)
    return run


def has_saved_checkpoints(table):
    return table.header[SAVED_COUNT] == table.header[WRITTEN_COUNT] > 1


def finish_with_copies(testbed, scenario_directory, monkeypatch):
    monkeypatch.setenv(PERIOD_VARIABLE, "20 ms")
    run = finish_without_closing(testbed, scenario_directory, 2, "--payload", "virtual")
    for host in run.list_hosts():
        table = SyncTable(host.state.runtime_directory, len(run.plan.nodes))
        wait_until(partial(has_saved_checkpoints, table), "the last checkpoint is copied")
    return run


def test_checkpoint_of_another_input_is_not_restored(testbed, scenario_directory, monkeypatch):
    monkeypatch.setenv(PERIOD_VARIABLE, "20 ms")
    run = finish_without_closing(testbed, scenario_directory, 1, "--payload", "virtual")
    (host,) = run.list_hosts()
    run.daemons[0].cut_power()
    input_directory = host.state.input_directory
    run_config = load_run_config(input_directory.rename(testbed.directory / "input"))
    flows = [msgspec.structs.replace(flow, lifetime=DAY) for flow in run_config.plan.flows]
    plan = replace(run_config.plan, flows=flows)
    save_run_config(replace(run_config, plan=plan), input_directory)
    run.restart_daemon(0)
    # The first node that rejects a checkpoint restarts the others, which may then log nothing.
    log_paths = [host.state.get_log_path(node.name) for node in run.plan.nodes]
    wait_until(lambda: any("or input" in path.read_text() for path in log_paths), "it is rejected")
    wait_for_phase(host, PHASE_FINISHED)
    assert not count_restores(host.state.directory)


@pytest.mark.parametrize("damage", [None, "truncated archive", "flipped archive", "flipped files"])
def test_replaced_host_continues_from_the_copies_unless_they_are_damaged(
    testbed, scenario_directory, expected_digest, monkeypatch, damage
):
    run = finish_with_copies(testbed, scenario_directory, monkeypatch)
    index = run.erase_host()
    directory = min(run.daemons[1 - index].directory.glob("runs/*/checkpoints/copies/*"))
    if damage == "truncated archive":
        os.truncate(directory / "ledger", 0)
    elif damage:
        for path in directory.glob("ledger" if damage == "flipped archive" else "*-*"):
            with path.open("r+b") as file:
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, 24)[0] ^ 1]), 24)
    run.restart_daemon(index)
    testbed.run_command("resume", "run")
    assert read_summary(run.directory)["digest"] == expected_digest
    path = run.directory / f"logs/{run.plan.nodes[int(directory.name)].name}.log"
    assert (path.exists() and "continuing from" in path.read_text()) == (damage is None)


def test_last_host_continues_from_its_own_copies(
    testbed, scenario_directory, expected_digest, monkeypatch
):
    run = finish_with_copies(testbed, scenario_directory, monkeypatch)
    run.lose_host()
    run.launcher.wait_for_exit()
    assert read_summary(run.directory)["digest"] == expected_digest
    assert count_restores(run.directory) == len(run.plan.nodes)


def test_restart_of_a_moved_node_is_counted(testbed, scenario_directory):
    run = finish_without_closing(testbed, scenario_directory, 2, "--payload", "virtual")
    run.lose_host()
    run.launcher.wait_for_exit()
    assert len(read_summary(run.directory)["process_restarts"]) == len(run.plan.nodes)


def test_run_that_release_0_1_0_has_told_to_close_reaches_the_end_again(
    testbed, scenario_directory, expected_digest
):
    """That release has no checkpoints, and does not record why the nodes close."""
    run = finish_without_closing(testbed, scenario_directory, 1, "--payload", "virtual")
    (host,) = run.list_hosts()
    run.daemons[0].cut_power()
    shutil.rmtree(host.state.checkpoint_directory)
    shutil.rmtree(host.state.directory / "nodes")  # so that no stored time helps
    host.state.stop_path.touch()
    update_manifest(run.directory, is_stopping=True)
    for path in (run.directory / "run.json", host.state.assignment_path):
        record = json.loads(path.read_text())
        record.pop("has_finished", None)
        del record["layout"]["epoch_format"], record["format_version"]
        path.write_text(json.dumps(record))
    assert read_manifest(run.directory).has_finished
    run.restart_daemon(0)
    wait_for_phase(host, PHASE_CLOSED)
    testbed.run_command("resume", "run")
    assert read_summary(run.directory)["digest"] == expected_digest


def test_resumed_in_process_run_writes_each_packet_once(tmp_path, scenario_directory):
    run_config = build_run_config(load_scenario(scenario_directory), payload_mode="virtual")
    Launcher(tmp_path).start_run(select_capture(run_config, ["station"]), in_process=True)
    expected = {path: path.read_bytes() for path in tmp_path.glob("pcap/*")}
    update_manifest(tmp_path, closed_nodes=[], is_audited=False)  # as after a kill
    Launcher(tmp_path).resume_run()
    assert len(expected) == 4
    assert {path: path.stat().st_size for path in expected} == {
        path: len(content) for path, content in expected.items()
    }


@pytest.mark.parametrize("damage", ["none", "flipped capture", "power loss"])
def test_rollback_of_a_captured_run_writes_each_packet_once(
    testbed, scenario_directory, monkeypatch, damage
):
    monkeypatch.setenv(PERIOD_VARIABLE, "20 ms")
    options = ("--pcap", "rover->relay")
    testbed.run_command("run", scenario_directory, "--out", "expected", *options)
    run = finish_without_closing(testbed, scenario_directory, 1, *options)
    if damage == "flipped capture":
        (path,) = run.list_hosts()[0].state.capture_directory.iterdir()
        path.write_bytes(bytes(byte ^ 1 for byte in path.read_bytes()))
    if damage == "power loss":
        run.cut_power()
    else:
        run.restart_host(lambda path, size: size)
    run.launcher.wait_for_exit()
    if damage == "none":
        assert count_restores(run.directory) == len(run.plan.nodes)
    (path,) = run.directory.glob("pcap/*")
    assert path.read_bytes() == (testbed.directory / "expected/pcap" / path.name).read_bytes()


@pytest.mark.parametrize(("text", "expected"), [("", None), ("0", 0), ("30s", 30), ("0.5", 0.5)])
def test_checkpoint_period_is_a_duration(monkeypatch, text, expected):
    monkeypatch.setenv(PERIOD_VARIABLE, text)
    assert read_period_variable() == expected


def test_checkpoint_period_of_0_runs_and_an_invalid_one_is_refused(
    testbed, scenario_directory, monkeypatch
):
    monkeypatch.setenv(PERIOD_VARIABLE, "0")
    testbed.run_command("run", scenario_directory, "--out", "run", "--duration", "1 h")
    monkeypatch.setenv(PERIOD_VARIABLE, "often")
    output = testbed.run_command("run", scenario_directory, "--out", "other", expected_status=2)
    assert f"{PERIOD_VARIABLE}: 'often' is not a duration" in output


def test_block_above_the_message_size_limit_crosses_a_socket(testbed):
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 100, 1e10),
        [make_flow("a", "b", size=270_000_000)],
        crashes=[("a", 90, 1)],  # so that messages carry the payload bytes
        settings=["max_bundle_size=1 GB"],
    )
    directory = testbed.directory / "scenario"
    write_files(directory, format_scenario(scenario))
    expected = compute_expected_result(directory, testbed.directory / "expected")
    testbed.run_command("run", directory, "--out", "run", "--require-delivery")
    assert read_summary(testbed.directory / "run")["digest"] == expected["digest"]
