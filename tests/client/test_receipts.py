"""A receipt means that the right bytes are stored, and a failure that nothing was accepted."""

import os
import shutil
import threading
import time
from pathlib import Path
from random import Random

import numpy as np
import pytest

from lighttime.cli import send
from lighttime.client import (
    Client,
    ClientError,
    InputError,
    Receipt,
    RunEndedError,
    Submission,
    upload,
)
from lighttime.client.connection import NodeConnection
from lighttime.client.conversion import convert_lifetime
from lighttime.emulator.client_protocol import CHUNK_SIZE, Accepted, Submitted
from tests.client.test_send_recv import write_inputs
from tests.support.cluster import TIMEOUT_S, find_local_hosts
from tests.support.commands import run_main
from tests.support.live_run import make_chain_scenario, start_live_run


@pytest.fixture
def send_files(live_run, endpoint, capsys):
    """Return a function that runs `send`, and returns its status, output and errors."""

    def send_files(*arguments):
        options = ["--from", "rover", "--to", endpoint]
        return run_main("send", live_run.directory, *options, *arguments), *capsys.readouterr()

    return send_files


def receive_payloads(client, endpoint):
    """Return the payloads that rover has accepted for `endpoint`, if all are small."""
    client.submit("rover", endpoint, b"", name="end", priority="bulk")
    payloads = {}
    with client.open_receiver(endpoint) as receiver:
        while bundles := receiver.receive_many(timeout=0.5 if "end" in payloads else TIMEOUT_S):
            payloads |= {bundle.name: bundle.payload for bundle in bundles}
            receiver.acknowledge(bundles[-1])
    del payloads["end"]
    return payloads


@pytest.mark.parametrize("green_size", [0, 2 * CHUNK_SIZE])
def test_upload_that_is_damaged_before_its_last_chunk_is_refused(
    live_run, client, endpoint, monkeypatch, green_size
):
    payload = Random(green_size).randbytes(2 * CHUNK_SIZE)
    read_chunks = upload.read_chunks

    def damage_first_chunk(*arguments):
        chunks = read_chunks(*arguments)
        yield next(chunks)
        with (live_run.directory / "nodes/earth/current/payload").open("r+b") as file:
            os.pwrite(file.fileno(), bytes(32), file.read().index(payload[1000:1032]))
        yield from chunks

    options = {"key": endpoint, "green_size": green_size}
    with monkeypatch.context() as patch, pytest.raises(ClientError, match="damaged the payload"):
        patch.setattr(upload, "MAX_PIPELINE_CHUNKS", 1)
        patch.setattr(upload, "read_chunks", damage_first_chunk)
        client.submit("earth", endpoint, payload, **options)
    assert not client.submit("earth", endpoint, payload, **options).is_duplicate
    with client.open_receiver(endpoint) as receiver:
        bundle = receiver.receive(TIMEOUT_S)
        receiver.acknowledge(bundle)
    assert (bundle.number, bundle.payload) == (1, payload)


def test_lost_receipt_of_an_upload_is_returned_without_its_file(
    live_run, client, endpoint, tmp_path, monkeypatch
):
    (path,) = write_inputs(tmp_path, {"large": bytes(CHUNK_SIZE + 1)})
    receive_reply = NodeConnection.receive_reply

    def lose_receipt(connection, reply_type):
        requests = connection._unanswered.copy()
        reply = receive_reply(connection, reply_type)
        if reply_type is Submitted and any(isinstance(r, Accepted) for r in reply[0].results):
            monkeypatch.undo()
            path.unlink()
            live_run.kill_node("earth")
            connection._unanswered = requests
            return receive_reply(connection, reply_type)
        return reply

    monkeypatch.setattr(NodeConnection, "receive_reply", lose_receipt)
    receipt = client.submit("earth", endpoint, path)
    assert not receipt.is_duplicate and not path.exists()
    with client.open_receiver(endpoint) as receiver:
        bundle = receiver.receive(TIMEOUT_S)
        receiver.acknowledge(bundle)
    assert bundle.bundle_id == receipt.bundle_id


@pytest.mark.parametrize("path", [Path("/proc/version"), Path("/sys/devices/system/cpu/possible")])
def test_file_whose_stated_size_is_wrong_is_read_to_its_end(client, endpoint, path):
    client.submit("rover", endpoint, path, name="file")
    assert receive_payloads(client, endpoint) == {"file": path.read_bytes()}


@pytest.mark.parametrize("keeps_time", [False, True])
def test_send_refuses_a_file_that_is_rewritten_while_it_is_read(
    send_files, tmp_path, monkeypatch, keeps_time
):
    (path,) = write_inputs(tmp_path, {"file": b"old old"})
    os.utime(path, (1, 1))
    pread = os.pread

    def rewrite_file(*arguments):
        path.write_bytes(b"old new" if keeps_time else b"old old")
        if keeps_time:
            os.utime(path, (1, 1))
        return pread(*arguments)

    monkeypatch.setattr(upload.os, "pread", rewrite_file)
    status, output, errors = send_files(path)
    assert (status, output) == (2, "") and "changed while it was read" in errors


def test_write_in_progress_is_detected_although_the_modification_time_stays(tmp_path):
    (path,) = write_inputs(tmp_path, {"file": bytes(2 * CHUNK_SIZE)})
    modification_time = time.time_ns() + TIMEOUT_S * 10**9
    os.utime(path, ns=(0, modification_time))
    chunks = upload.read_chunks(upload.measure_file(path), 2 * CHUNK_SIZE)
    next(chunks)
    path.write_bytes(b"\x01" * 2 * CHUNK_SIZE)
    os.utime(path, ns=(0, modification_time))
    with pytest.raises(upload.UnreadableFileError, match="changed while it was read"):
        next(chunks)


@pytest.mark.parametrize("lifetime", [np.int32(3600), np.float16(3600), np.timedelta64(1, "h")])
def test_numpy_lifetime_keeps_its_value(lifetime):
    assert convert_lifetime(lifetime) == 3600 * 10**9


def test_numpy_integers_are_taken_and_a_float_size_fails_only_its_submission(client, endpoint):
    submissions = [Submission(endpoint, b"ab", green_size=size) for size in (np.int32(1), 1.0)]
    assert list(map(type, client.submit_many("earth", submissions))) == [Receipt, InputError]
    with client.open_receiver(endpoint) as receiver:
        (bundle,) = receiver.receive_many(np.int64(5), TIMEOUT_S)
        receiver.acknowledge(np.int64(bundle.number))
        assert receiver.acknowledged_number == 1


def test_stream_yields_all_results_before_the_error_of_its_input(client, endpoint):
    def generate_submissions():
        yield from [Submission(endpoint, b"")] * 600
        raise ZeroDivisionError

    results = []
    with pytest.raises(ZeroDivisionError):
        results.extend(client.submit_stream("earth", generate_submissions()))
    assert [type(result) for result in results] == [Receipt] * 600


def test_send_lists_every_accepted_file_if_another_disappears(
    send_files, client, endpoint, tmp_path
):
    first, deleted, last = write_inputs(tmp_path, {"first": b"1", "deleted": b"2", "last": b"3"})
    os.mkfifo(tmp_path / "pipe")

    def delete_file():
        with (tmp_path / "pipe").open("wb"):  # `send` opens it after it has checked all files
            deleted.unlink()

    thread = threading.Thread(target=delete_file, daemon=True)
    thread.start()
    status, output, errors = send_files(first, tmp_path / "pipe", deleted, last)
    assert status == 2 and "deleted: No such file" in errors
    listed = [Path(line.partition(": accepted")[0]).name for line in output.splitlines()]
    assert listed == ["first", "pipe", "last"]
    assert receive_payloads(client, endpoint).keys() == set(listed)


@pytest.mark.parametrize(("size", "new_size"), [(2000, 10), (2000, 2000), (5_000_000, 4_900_000)])
def test_send_omits_a_file_that_changes_after_the_check(send_files, tmp_path, size, new_size):
    (path,) = write_inputs(tmp_path, {"changed": bytes(size)})
    os.utime(path, (0, 0))
    os.mkfifo(tmp_path / "pipe")

    def change_file():
        with (tmp_path / "pipe").open("wb"):  # `send` opens it after it has checked all files
            path.write_bytes(b"x" * new_size)

    threading.Thread(target=change_file, daemon=True).start()
    status, output, errors = send_files(tmp_path / "pipe", path)
    assert status == 2 and "changed after it was checked" in errors
    assert output.count(": accepted") == 1


def test_large_file_that_changes_before_its_upload_is_not_sent(client, endpoint, tmp_path):
    (path,) = write_inputs(tmp_path, {"changed": bytes(5_000_000)})
    os.utime(path, (0, 0))
    submissions = [Submission(endpoint, b""), Submission(endpoint, path)]
    results = client.submit_stream("earth", submissions)
    next(results)  # the file has been measured
    path.write_bytes(b"x" * 5_000_000)
    assert "changed" in str(next(results))


def test_send_says_that_the_outcome_is_unknown_if_the_run_ends(send_files, tmp_path, monkeypatch):
    def end_run(*_):
        raise RunEndedError("the run has ended")

    monkeypatch.setattr(NodeConnection, "receive_reply", end_run)
    status, _, errors = send_files(*write_inputs(tmp_path, {"file": b""}))
    assert status == 2 and "may have been accepted" in errors


def test_send_submits_nothing_if_a_file_exceeds_the_destination(
    send_files, client, endpoint, tmp_path
):
    paths = write_inputs(tmp_path, {"small": b"1", "large": bytes(20_000_000)})
    status, output, errors = send_files(*paths)
    assert (status, output) == (2, "") and "large: node earth cannot reassemble" in errors
    assert receive_payloads(client, endpoint) == {}


def test_send_takes_a_key_of_the_maximum_size_with_any_path(send_files, tmp_path):
    directory = tmp_path.joinpath(*["d" * 200] * 3)
    directory.mkdir(parents=True)
    paths = write_inputs(directory, {"a": b"1", "b": b"2"})
    for state in ("accepted", "already accepted"):
        status, output, _ = send_files("--key", "k" * 512, *paths)
        assert status == 0 and output.count(f": {state} as") == 2
    assert send_files("--key", "k" * 513, *paths)[:2] == (2, "")
    assert send.derive_file_key("sol-12", "./a.raw") == "sol-12\0a.raw"  # as in earlier releases


def test_send_refuses_an_empty_key(send_files, tmp_path):
    status, output, errors = send_files("--key", "", *write_inputs(tmp_path, {"a": b"1"}))
    assert (status, output) == (2, "") and "key must have 1 to 512 bytes" in errors


def test_restored_backup_reuses_no_bundle_id_if_the_clock_is_behind(tmp_path, monkeypatch):
    (tmp_path / "hooks").mkdir()
    (tmp_path / "hooks/sitecustomize.py").write_text(
        f"import time\ntime.time_ns = lambda: {time.time_ns()}\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path / "hooks"), prepend=os.pathsep)
    with start_live_run(tmp_path, make_chain_scenario()) as run:
        bundle_ids = set()
        for index in range(4):
            command = run.testbed.start_command("resume", "run") if index else run.command
            with Client(run.directory) as client:
                bundle_ids.add(client.submit("rover", "earth", b"").bundle_id)
            command.kill()
            find_local_hosts(run.directory)[0].kill_processes()
            if index == 1:
                shutil.copytree(run.directory, tmp_path / "backup")
            elif index == 2:
                shutil.rmtree(run.directory)
                (tmp_path / "backup").rename(run.directory)
    assert len(bundle_ids) == 4
