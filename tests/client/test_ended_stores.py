"""`recv` and `extract` on an ended run whose stores are damaged, outdated or another node's."""

import shutil
from contextlib import closing
from random import Random

import pytest

from lighttime.client import Client
from lighttime.store import layout
from lighttime.store.interface import FrameId
from lighttime.store.log_format import encode_segment
from lighttime.store.watermark import Watermark, read_watermark
from tests.client.test_send_recv import read_files
from tests.support.cluster import TIMEOUT_S
from tests.support.commands import capture_command
from tests.support.held_files import copy_as_original, write_held_files
from tests.support.live_run import PLAN_END, start_live_run
from tests.support.scenarios import make_bidirectional_contacts, make_fault, make_scenario
from tests.support.stores import damage_payload, fail_reads

RED_SIZE = 500
CONTENTS = {"red": Random(1).randbytes(RED_SIZE), "green": Random(2).randbytes(900_000)}
NODE_NAMES = ("rover", "earth")


@pytest.fixture(scope="module")
def stopped_run(tmp_path_factory):
    """A run in which both nodes hold `CONTENTS`, and those payloads with the gaps of earth."""
    contacts = make_bidirectional_contacts("rover", "earth", 0, PLAN_END, 1e8, 30, 0.05)
    scenario = make_scenario(contacts, faults=[make_fault("earth", "rover")])  # no custody signal
    with start_live_run(tmp_path_factory.mktemp("stopped"), scenario) as run:
        with Client(run.directory) as client, client.open_receiver("earth") as receiver:
            for name, content in CONTENTS.items():
                green_size = len(content) - RED_SIZE
                client.submit("rover", "earth", content, name=name, green_size=green_size)
            bundles = [receiver.receive(TIMEOUT_S) for _ in CONTENTS]
        run.stop()
    assert any(bundle.missing_ranges for bundle in bundles)
    return run.directory, {bundle.name: bytes(bundle.payload) for bundle in bundles}


@pytest.fixture
def directory(stopped_run, tmp_path):
    return copy_as_original(stopped_run[0], tmp_path / "run")


@pytest.fixture
def save_files(directory, tmp_path_factory, capsys):
    def save_files(command):
        """Return the exit status, the output and the saved files of `command`."""
        path = tmp_path_factory.mktemp(command)
        options = ("--endpoint", "earth") if command == "recv" else ()
        result = capture_command(capsys, command, directory, "--out", path, *options)
        return *result, read_files(path)

    return save_files


def damage_copies(directory, node_name):
    for content in CONTENTS.values():
        damage_payload(directory / "nodes" / node_name, content[:100])


def export_stores(directory):
    for node, name in enumerate(NODE_NAMES):
        write_held_files(directory, node, name)
    shutil.rmtree(directory / "nodes")


@pytest.mark.parametrize("is_exported", [False, True])
@pytest.mark.parametrize("command", ["recv", "extract"])
@pytest.mark.parametrize("damaged_node", NODE_NAMES)
def test_intact_copy_of_either_node_is_saved(
    stopped_run, directory, save_files, damaged_node, command, is_exported
):
    damage_copies(directory, damaged_node)
    if is_exported:
        export_stores(directory)
    status, output, files = save_files(command)
    assert (status, files) == (0, CONTENTS if damaged_node == "earth" else stopped_run[1])
    assert ("missing green bytes" in output) == (damaged_node == "rover")


@pytest.mark.parametrize("is_exported", [False, True])
def test_unreadable_bundle_is_not_acknowledged(stopped_run, directory, save_files, is_exported):
    if is_exported:
        export_stores(directory)
    with fail_reads(
        [*directory.glob("held/*.payload"), *directory.glob("nodes/*/current/payload")]
    ):
        status, output, files = save_files("recv")
    assert (status, "Input/output error" in output, files) == (2, True, {})
    assert save_files("recv")[::2] == (0, stopped_run[1])


def test_unreadable_bundle_is_saved_from_another_node(directory, save_files):
    with fail_reads([directory / "nodes/earth/current/payload"]):
        assert save_files("recv")[::2] == (0, CONTENTS)


def test_bundle_that_was_unreadable_at_its_export_is_not_acknowledged(directory, save_files):
    with fail_reads(directory.glob("nodes/*/current/payload")):
        export_stores(directory)
    status, output, _ = save_files("recv")
    assert (status, "could not read" in output) == (2, True)


@pytest.mark.parametrize("command", ["recv", "extract"])
@pytest.mark.parametrize("first_index", range(6))
def test_transient_read_error_changes_no_saved_byte(
    stopped_run, directory, save_files, command, first_index
):
    paths = [directory / "nodes/earth/current/payload"]
    shutil.rmtree(directory / "nodes/rover")
    with fail_reads(paths, (first_index, first_index + 3)):  # a whole read, then its third page
        files = save_files(command)[2]
    assert files.items() <= stopped_run[1].items()
    assert files | save_files(command)[2] == stopped_run[1]


def test_damaged_bundle_is_not_acknowledged_while_another_store_is_unreadable(
    directory, save_files
):
    damage_copies(directory, "earth")
    (directory / "nodes/rover").rename(directory / "rover")
    status, output, _ = save_files("recv")
    assert (status, "cannot read the bundles of node rover" in output) == (2, True)
    (directory / "rover").rename(directory / "nodes/rover")
    assert save_files("recv")[::2] == (0, CONTENTS)


def test_recv_passes_bundles_without_any_intact_copy(directory, save_files):
    for name in NODE_NAMES:
        damage_copies(directory, name)
    assert [save_files(command)[::2] for command in ("extract", "recv", "recv")] == [
        (1, {}),
        (1, {}),
        (0, {}),
    ]


@pytest.mark.parametrize("size", [0, 20])
@pytest.mark.parametrize("command", ["recv", "extract"])
def test_zeroed_acknowledgement_file_is_named(stopped_run, directory, save_files, command, size):
    assert save_files("recv")[::2] == (0, stopped_run[1])
    (path,) = directory.glob("acknowledged/*-bundles-*")
    content = path.read_bytes()
    path.write_bytes(bytes(size))
    status, output, files = save_files(command)
    assert (status, files) == (2, {}) and f"{path.name} is damaged" in output
    path.write_bytes(content)
    assert save_files("recv")[::2] == (0, {})


@pytest.mark.parametrize("deletes_all", [False, True])
@pytest.mark.parametrize("command", ["recv", "extract"])
def test_missing_acknowledgement_file_is_named(
    stopped_run, directory, save_files, command, deletes_all
):
    assert save_files("recv")[::2] == (0, stopped_run[1])
    (path,) = directory.glob("acknowledged/*-bundles-*")
    shutil.rmtree(path.parent) if deletes_all else path.unlink()
    status, output, files = save_files(command)
    assert (status, files) == (2, {}) and f"{path.name} is missing" in output
    assert "delete" not in output.replace(str(directory), "")
    path.parent.mkdir(exist_ok=True)
    path.write_text("0")
    assert save_files("recv")[::2] == (0, stopped_run[1])


def test_copy_of_an_ended_run_serves_no_receiver(stopped_run, directory, save_files):
    shutil.rmtree(directory)
    shutil.copytree(stopped_run[0], directory)
    status, output, files = save_files("recv")
    assert (status, files) == (2, {}) and "may be a copy" in output
    assert save_files("extract")[::2] == (0, CONTENTS)
    shutil.rmtree(directory / "acknowledged")
    assert "is missing" in save_files("recv")[1]
    (directory / "acknowledged/1-bundles-1").write_text("0")
    assert "may be a copy" in save_files("recv")[1]
    (directory / "acknowledged/unknown").unlink()
    assert save_files("recv")[::2] == (0, stopped_run[1])


def test_empty_acknowledgement_file_of_an_earlier_release_is_no_damage(
    stopped_run, directory, save_files
):
    (directory / "acknowledged").mkdir()
    for name in ("1-bundles-1", "1-bundles-2"):
        (directory / "acknowledged" / name).touch()
    assert save_files("extract")[::2] == (0, CONTENTS)
    assert save_files("recv")[::2] == (0, stopped_run[1])
    assert save_files("recv")[::2] == (0, {})
    assert int((directory / "acknowledged/1-bundles-2").read_bytes()) == 0


def truncate_log(directory):
    """Keep only the first frame of earth's log, as in an early backup of the whole run."""
    files_directory = directory / "nodes/earth" / layout.CURRENT_NAME
    index, segment = layout.read_active_segment(files_directory)
    content = encode_segment(segment.header, segment.frames[:1])
    (files_directory / layout.LOG_NAMES[index]).write_bytes(content)
    layout.get_watermark_path(directory, 1).unlink()


def advance_watermark(directory):
    """Make earth's store that of an earlier close."""
    path = layout.get_watermark_path(directory, 1)
    sequence = read_watermark(path).sequence
    assert sequence
    with closing(Watermark(path, is_synced=False)) as watermark:
        watermark.write_frame(FrameId(sequence + 1))


@pytest.mark.parametrize("outdate_store", [truncate_log, advance_watermark])
def test_outdated_store_is_named(directory, save_files, outdate_store):
    outdate_store(directory)
    for command, expected_status, expected_files in (("recv", 2, {}), ("extract", 1, CONTENTS)):
        status, output, files = save_files(command)
        assert (status, files) == (expected_status, expected_files)
        assert "nodes/earth is outdated or truncated" in output


@pytest.mark.parametrize("is_exported", [False, True])
def test_files_of_another_node_are_refused(directory, save_files, is_exported):
    if is_exported:
        export_stores(directory)
        shutil.copy(directory / "held/00000.index", directory / "held/00001.index")
    else:
        shutil.copytree(directory / "nodes/rover", directory / "nodes/earth", dirs_exist_ok=True)
    for command, expected_status in (("recv", 2), ("extract", 1)):
        status, output, _ = save_files(command)
        assert (status, "holds node 0 of run" in output) == (expected_status, True)
