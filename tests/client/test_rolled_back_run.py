"""A run on one machine that is restored from a backup, and the clients that have seen more."""

import shutil

import pytest

from lighttime.client import Client, InputError, RolledBackError
from tests.support.cluster import find_local_hosts, wait_for_status, wait_until
from tests.support.live_run import make_chain_scenario, start_live_run


@pytest.fixture
def run(tmp_path):
    """A running run, and a copy of its directory in `backup`."""
    with start_live_run(tmp_path, make_chain_scenario()) as run:
        run.testbed.expected_exception = "StoreError: the store in .* is out of date"
        with Client(run.directory) as client:
            client.submit("rover", "earth", b"early", name="early")
        cut_power(run)
        shutil.copytree(run.directory, tmp_path / "backup")
        resume_run(run)
        yield run


def cut_power(run):
    run.command.kill()
    (host,) = find_local_hosts(run.directory)
    host.kill_processes()


def resume_run(run):
    run.command = run.testbed.start_command("resume", run.directory)
    wait_for_status(run.directory, "running")


def swap_backup(run):
    cut_power(run)
    backup, temporary = run.directory.with_name("backup"), run.directory.with_name("temporary")
    run.directory.rename(temporary)
    backup.rename(run.directory)
    temporary.rename(backup)
    resume_run(run)


def check_lasting_failure(run, node):
    error = f"nodes/{node} is out of date"
    assert error in run.command.wait_for_exit(1)
    for command in ("resume", "stop"):
        assert error in run.testbed.run_command(command, run.directory, expected_status=1)
    assert not (run.directory / "summary.json").exists()


def test_reconnecting_client_fails_the_run_until_its_directory_returns(run):
    with Client(run.directory) as client:
        client.submit("rover", "earth", b"late")
        swap_backup(run)
        with pytest.raises(RolledBackError, match=r"nodes/rover is out of date: a client has"):
            client.submit("rover", "earth", b"refused")
        check_lasting_failure(run, "rover")
        swap_backup(run)
        client.verify_stores()
    assert run.stop()["bundles"]["lost"] == 0


def test_kept_receipt_fails_a_store_that_has_reused_its_sequence_number(run):
    with Client(run.directory) as client:
        version = client.submit("rover", "earth", b"late").store_version
    swap_backup(run)
    with Client(run.directory) as client:
        for _ in range(50):
            client.submit("rover", "earth", b"after the restore")
        for invalid in ("", version[:-1], version.replace("-", "-9", 1)):
            with pytest.raises(InputError, match="is not a store_version"):
                client.verify_stores([invalid])
        with pytest.raises(RolledBackError, match="has another frame with that number"):
            client.verify_stores([version])
    check_lasting_failure(run, "rover")


def test_kept_versions_are_accepted_after_a_power_loss(run):
    with Client(run.directory) as client, client.open_receiver("earth") as receiver:
        receipt, bundle = client.submit("rover", "earth", b"late"), receiver.receive()
        receiver.acknowledge(bundle)
        versions = [receipt.store_version, bundle.store_version, receiver.get_store_version()]
    assert len(set(versions)) == 3
    cut_power(run)
    resume_run(run)
    with Client(run.directory) as client:
        client.verify_stores(versions)
    assert run.stop()["bundles"]["lost"] == 0


def test_restarted_recv_fails_the_run_instead_of_repeating_files(run, tmp_path):
    arguments = "recv", run.directory, "--endpoint", "earth", "--out", tmp_path / "out"
    receiver = run.testbed.start_command(*arguments)
    with Client(run.directory) as client:
        for name in ("second", "third"):
            client.submit("rover", "earth", b"late", name=name)
            wait_until((tmp_path / "out" / name).exists, "the file is saved")
    receiver.kill()
    swap_backup(run)
    assert "nodes/earth is out of date" in run.testbed.run_command(*arguments, expected_status=1)
    assert sorted(p.name for p in tmp_path.glob("out/[!.]*")) == ["early", "second", "third"]
    check_lasting_failure(run, "earth")
