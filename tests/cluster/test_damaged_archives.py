"""A reader of an archived rehearsal has all of its commands, or refuses."""

import shutil

import pytest

import lighttime
from lighttime.ledger.export import COMMANDS_NODE, get_ledger_path
from lighttime.plan.errors import InputError
from tests.cluster.test_apply import add_pass, finish_run, make_isolated_relay, start_run


@pytest.mark.xfail(
    strict=True, raises=pytest.fail.Exception, reason="open-damaged-archive-omits-changes.md"
)
def test_export_refuses_an_archive_whose_first_ledger_file_is_damaged(testbed):
    directory, launcher, _ = start_run(testbed, make_isolated_relay())
    add_pass(directory)
    finish_run(directory, launcher)
    archive = testbed.directory / "archive"
    for name in ("ledger", "input"):
        shutil.copytree(directory / name, archive / name)
    path = get_ledger_path(archive / "ledger", COMMANDS_NODE)
    data = bytearray(path.read_bytes())
    data[100] ^= 1
    path.write_bytes(data)
    with pytest.raises(InputError):
        lighttime.write_rehearsal(archive, testbed.directory / "replay")
