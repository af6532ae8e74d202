import os
from random import Random

import pytest

from lighttime.client import Receiver
from lighttime.client.output_directory import OutputDirectory
from tests.support.cluster import wait_for_status, wait_until
from tests.support.commands import run_main
from tests.support.live_run import PLAN_END, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_scenario


class SimulatedKill(BaseException):
    pass


def write_inputs(directory, contents):
    for name, content in contents.items():
        (directory / name).write_bytes(content)
    return [directory / name for name in contents]


def read_files(directory):
    return {path.name: path.read_bytes() for path in directory.iterdir()}


def test_file_arrives_once_although_the_relay_that_holds_it_is_killed(tmp_path):
    contacts = make_bidirectional_contacts("rover", "relay", 0, PLAN_END, 1e8, 0.02)
    contacts += make_bidirectional_contacts("relay", "earth", 0, PLAN_END, 1e5, 600, 0.001)
    contents = {"image 1.raw": Random(0).randbytes(2_500_000)}
    paths = write_inputs(tmp_path, contents)
    # The relay may hold the file for only 2.8 s, so the kill must not wait for `send` to exit.
    with start_live_run(tmp_path, make_scenario(contacts), speed=500) as run:
        receiver = run.testbed.start_command("recv", "run", "--endpoint", "ipn:3.1", "--out", "out")
        sender = run.testbed.start_command(
            "send", "run", "--from", "ipn:1.1", "--to", "ipn:3.1", *paths
        )
        wait_for_status(run.directory, "running", lambda status: status.nodes[1].stored_bytes)
        run.kill_node("relay")
        sender.wait_for_exit()
        wait_until(lambda: "image 1.raw" in receiver.read_output(), "the file is received")
        wait_for_status(
            run.directory, "running", lambda status: not any(n.stored_bytes for n in status.nodes)
        )
        summary = run.stop()
        assert len(receiver.wait_for_exit().splitlines()) == 1
    assert read_files(tmp_path / "out") == contents
    assert (summary["bundles"]["delivered"], summary["bytes"]["delivered"]) == (1, 2_500_000)
    assert summary["nodes"][1]["restarts"] == 1


@pytest.mark.parametrize(
    ("owner", "function_name", "call_count"),
    [
        (OutputDirectory, "_stage_bundle", 2),
        (OutputDirectory, "_link_bundle", 2),
        (OutputDirectory, "_link_bundles", 1),
        (Receiver, "acknowledge", 1),
    ],
)
def test_killed_recv_saves_each_file_once(
    live_run, endpoint, tmp_path, monkeypatch, owner, function_name, call_count
):
    contents = {"a.txt": b"a", "b.txt": b"b", "empty": b""}
    send_arguments = ["send", live_run.directory, "--from", "earth", "--to", endpoint]
    recv_arguments = ["recv", live_run.directory, "--endpoint", endpoint, "--out", tmp_path / "out"]
    assert run_main(*send_arguments, *write_inputs(tmp_path, contents)) == 0
    function = getattr(owner, function_name)
    results = []

    def call_then_kill(*arguments):
        results.append(function(*arguments))
        if len(results) == call_count:
            raise SimulatedKill
        return results[-1]

    with monkeypatch.context() as patch, pytest.raises(SimulatedKill):
        patch.setattr(owner, function_name, call_then_kill)
        run_main(*recv_arguments)
    assert run_main(*recv_arguments, "--count", 0 if owner is Receiver else 3) == 0
    assert read_files(tmp_path / "out") == contents


def test_names_never_replace_a_file_or_leave_the_output_directory(client, endpoint, tmp_path):
    output_directory = tmp_path / "out"
    output_directory.mkdir()
    write_inputs(output_directory, {"data.bin": b"existing"})
    (output_directory / "link").symlink_to(tmp_path / "target")
    expected_names = [
        ("", "bundle-000001"),
        ("..", "bundle-000002"),
        ("../parent", ".._parent"),
        ("data.bin", "data.1.bin"),
        ("data.bin", "data.2.bin"),
        ("link", "link.1"),
        ("a\0\x1b[2J\n", "a__[2J_"),
        ("n" * 255, "n" * 255),
        ("n" * 255, "n" * 253 + ".1"),
        (os.fsdecode(b"caf\xe9"), os.fsdecode(b"caf\xe9")),
    ]
    for name, expected_name in expected_names:
        client.submit("earth", endpoint, os.fsencode(expected_name), name=name)
    options = ["--endpoint", endpoint, "--out", output_directory, "--count", len(expected_names)]
    assert run_main("recv", client.run_directory, *options) == 0
    (output_directory / "link").unlink()
    expected = {name: os.fsencode(name) for _, name in expected_names}
    assert read_files(output_directory) == {"data.bin": b"existing", **expected}
    assert list(tmp_path.iterdir()) == [output_directory]


def test_send_checks_all_files_first_and_skips_accepted_ones(live_run, endpoint, tmp_path, capsys):
    (path,) = write_inputs(tmp_path, {"a": b"a"})
    arguments = ["send", live_run.directory, "--from", endpoint, "--to", "rover", "--key", "k"]
    arguments += ["--lifetime", "1s", "--priority", "Expedited", path]
    assert run_main(*arguments, tmp_path / "missing", tmp_path) == 2
    assert capsys.readouterr().err.count("error: ") == 2
    assert run_main(*arguments) == 0
    assert "a: accepted as" in capsys.readouterr().out
    assert run_main(*arguments) == 0
    assert "a: already accepted as" in capsys.readouterr().out
    assert (
        run_main("recv", live_run.directory, "--endpoint", endpoint, "--reports", "--count", 1) == 0
    )
    assert "expired at earth" in capsys.readouterr().out
