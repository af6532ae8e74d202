"""`recv` and `extract` save each bundle once, whatever happens to DIR and to their processes."""

import ctypes
import errno
import itertools
import os
import shutil
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from lighttime.client import Client, EndpointBusyError, Receiver, output_directory
from lighttime.client.held_bundles import (
    get_index_path,
    load_held_bundles,
)
from lighttime.client.output_directory import OutputDirectory
from lighttime.plan.errors import InputError
from lighttime.protocol.bp.header import list_header_fields
from tests.client.test_send_recv import SimulatedKill, read_files
from tests.support.cluster import TIMEOUT_S
from tests.support.commands import capture_command, run_main
from tests.support.held_files import copy_as_original, write_held_files
from tests.support.live_run import PLAN_END, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_scenario

BUNDLES = [
    SimpleNamespace(number=number, creation_time=1.0, name=name, size=4, payload=name.encode())
    for number, name in enumerate(["aaaa", "bbbb"], 1)
]
CONTENTS = {bundle.name: bundle.payload for bundle in BUNDLES}
SYSTEM_CALL_NAMES = ("open", "write", "fsync", "link", "unlink", "replace")


def save_bundles(output):
    results = output.start_saving(BUNDLES, lambda b: [b.payload[:2], b.payload[2:]]).result()
    return [name for name in results if name is not None]


def save_until_killed(directory, call_count):
    """Save `BUNDLES` in a process that ends at that system call. Return whether it did."""
    if pid := os.fork():
        status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
        assert status in (0, 9)
        return status == 9
    counter = itertools.count()

    def wrap_function(function):
        return lambda *a, **k: os._exit(9) if next(counter) == call_count else function(*a, **k)

    try:
        for name in SYSTEM_CALL_NAMES:
            setattr(os, name, wrap_function(getattr(os, name)))
        with OutputDirectory(directory, "mailbox") as output:
            save_bundles(output)
        os._exit(0)
    finally:
        os._exit(1)


def consume_files(directory, tmp_path):
    names = [path.name for path in directory.glob("[!.]*")]
    for name in names:
        assert (directory / name).read_bytes() == CONTENTS[name]
        (directory / name).unlink()
    return names


def link_snapshot(directory, tmp_path):
    shutil.copytree(directory, tmp_path / f"snapshot-{directory.name}", copy_function=os.link)
    return [path.name for path in directory.glob("[!.]*")]


def copy_without_links(directory, tmp_path):
    shutil.copytree(directory.rename(tmp_path / f"old-{directory.name}"), directory)
    return [path.name for path in directory.glob("[!.]*")]


def keep_files(directory, tmp_path):
    return [path.name for path in directory.glob("[!.]*")]


def resolve_uncertain_files(directory, received_names):
    """Do what the error message asks of the user."""
    names_by_number = {str(bundle.number): bundle.name for bundle in BUNDLES}
    for path in directory.glob(".lighttime-*-uncertain/*"):
        if names_by_number[path.name.split("-")[2]] in received_names:
            path.unlink()
        else:
            path.rename(directory / path.name)


def refuse_rename_flag(*_):
    ctypes.set_errno(errno.EINVAL)
    return -1


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize(
    ("change_directory", "has_rename_flag", "expected_refusal_count"),
    [
        (consume_files, True, 0),
        (link_snapshot, True, 0),
        (copy_without_links, True, 0),
        (keep_files, False, 0),
        (consume_files, False, len(BUNDLES)),  # killed directly after each link
        (link_snapshot, False, len(BUNDLES)),  # killed directly before each link
    ],
)
def test_kill_at_any_system_call_repeats_and_skips_nothing(
    tmp_path, monkeypatch, change_directory, has_rename_flag, expected_refusal_count
):
    refusal_count = 0
    if not has_rename_flag:
        monkeypatch.setattr(
            output_directory, "_libc", SimpleNamespace(renameat2=refuse_rename_flag)
        )
    for call_count in itertools.count():
        directory = tmp_path / str(call_count)
        directory.mkdir()
        was_killed = save_until_killed(directory, call_count)
        names = change_directory(directory, tmp_path)
        with OutputDirectory(directory, "mailbox") as output:
            try:
                names += save_bundles(output)
            except InputError:
                refusal_count += 1
        resolve_uncertain_files(directory, names)
        with OutputDirectory(directory, "mailbox") as output:
            assert sorted(names + save_bundles(output)) == list(CONTENTS)
            output.remove_saved_records(BUNDLES)
        assert read_files(directory).items() <= CONTENTS.items()
        if not was_killed:
            break
    assert call_count > 10
    assert refusal_count == expected_refusal_count


@pytest.fixture
def linked_directory(tmp_path, monkeypatch):
    """A process was killed directly after it had linked "aaaa", which is now `tmp_path/moved`."""
    monkeypatch.setattr(output_directory, "_libc", SimpleNamespace(renameat2=refuse_rename_flag))
    for call_count in itertools.count():
        directory = tmp_path / str(call_count)
        directory.mkdir()
        assert save_until_killed(directory, call_count)
        if (directory / "aaaa").exists():
            (directory / "aaaa").rename(tmp_path / "moved")
            return directory


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
@pytest.mark.parametrize("received_names", [["aaaa"], []])
@pytest.mark.parametrize(("size", "is_deleted"), [(4, False), (9, False), (2, False), (0, True)])
def test_linked_file_that_was_moved_and_edited_is_not_repeated(
    linked_directory, received_names, size, is_deleted
):
    moved_path = linked_directory.parent / "moved"
    os.truncate(moved_path, size)
    if is_deleted:
        os.utime(moved_path, (1, 1))  # the deletion follows in a later tick of the clock
        moved_path.unlink()
    for _ in range(2):
        with (
            OutputDirectory(linked_directory, "mailbox") as output,
            pytest.raises(InputError, match="a killed process may have saved aaaa"),
        ):
            save_bundles(output)
    resolve_uncertain_files(linked_directory, received_names)
    with OutputDirectory(linked_directory, "mailbox") as output:
        assert received_names + save_bundles(output) == list(CONTENTS)
        output.remove_saved_records(BUNDLES)
    assert read_files(linked_directory).items() <= CONTENTS.items()
    assert not list(linked_directory.glob(".*"))


@pytest.mark.filterwarnings("ignore:.*fork.*:DeprecationWarning")
def test_acknowledged_linked_file_needs_no_decision(linked_directory):
    with OutputDirectory(linked_directory, "mailbox") as output:
        output.forget_acknowledged(1)
    assert not list(linked_directory.iterdir())


@pytest.mark.parametrize("stem", ["é" * 125, "a" + "€" * 83, "😀" * 62])
def test_colliding_name_is_truncated_between_characters(tmp_path, stem):
    bundles = [SimpleNamespace(**{**vars(bundle), "name": f"{stem}.raw"}) for bundle in BUNDLES]
    (tmp_path / f"{stem}.raw").touch()
    with OutputDirectory(tmp_path, "mailbox") as output:
        names = output.start_saving(bundles, lambda bundle: [bundle.payload]).result()
    for index, name in enumerate(names, 1):
        assert 252 <= len(name.encode()) <= 255
        assert stem.startswith(name.removesuffix(f".{index}.raw"))


def test_second_process_cannot_stage_the_same_mailbox(tmp_path):
    with OutputDirectory(tmp_path, "mailbox"), OutputDirectory(tmp_path, "another"):
        for _ in range(2):
            with pytest.raises(EndpointBusyError, match="another process is saving"):
                OutputDirectory(tmp_path, "mailbox")
    assert read_files(tmp_path) == {}


@pytest.fixture(scope="module")
def ended_directory(tmp_path_factory):
    """Four unnamed bundles for earth, of which two are acknowledged and one is still at rover."""
    scenario = make_scenario(
        make_bidirectional_contacts("rover", "earth", PLAN_END - 100, PLAN_END)
    )
    with start_live_run(tmp_path_factory.mktemp("ended"), scenario) as run:
        with Client(run.directory) as client, client.open_receiver("earth") as receiver:
            client.submit("rover", "earth", b"4")
            for payload in (b"1", b"2", b"3"):
                client.submit("earth", "earth", payload)
            receiver.acknowledge([receiver.receive(TIMEOUT_S) for _ in range(3)][1])
        run.stop()
    return run.directory


def test_extract_uses_the_numbers_of_the_endpoint(ended_directory, tmp_path):
    assert run_main("extract", ended_directory, "--out", tmp_path) == 0
    assert read_files(tmp_path) == {"bundle-000003": b"3", "bundle-000004": b"4"}


def test_killed_recv_repeats_nothing_after_the_run_is_renamed(
    ended_directory, tmp_path, monkeypatch
):
    def kill_process(*_):
        raise SimulatedKill

    directory = copy_as_original(ended_directory, tmp_path / "run")
    options = ("--endpoint", "earth", "--out", tmp_path / "out")
    with monkeypatch.context() as patch, pytest.raises(SimulatedKill):
        patch.setattr(Receiver, "acknowledge", kill_process)
        run_main("recv", directory, *options)
    assert run_main("recv", directory.rename(tmp_path / "renamed"), *options) == 0
    assert read_files(tmp_path / "out") == {"bundle-000003": b"3"}


def test_extract_fails_if_a_fragment_is_gone(tmp_path, capsys):
    scenario = make_scenario(
        make_bidirectional_contacts("rover", "earth", PLAN_END - 100, PLAN_END)
    )
    with start_live_run(tmp_path, scenario) as run:
        with Client(run.directory) as client:
            client.submit("rover", "earth", bytes(3_000_000))
        run.stop()
    write_held_files(run.directory, 0, "rover")
    index = load_held_bundles(run.directory, 0, "rover").index
    assert index.copies.pop().header.offset
    content = msgspec.msgpack.encode(replace(index, checksum=""), enc_hook=list_header_fields)
    get_index_path(run.directory, 0).write_bytes(content)
    status, output = capture_command(capsys, "extract", run.directory, "--out", tmp_path / "out")
    assert (status, "some fragments are gone" in output) == (1, True)
