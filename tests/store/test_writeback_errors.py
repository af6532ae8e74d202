"""fsync(2) promises a writeback error only to the descriptors that were open when it occurred."""

import errno
import fcntl
import os
from types import SimpleNamespace

import pytest

from lighttime.client.output_directory import OutputDirectory
from lighttime.plan.file_system import replace_file


@pytest.fixture(autouse=True)
def fail_writeback(monkeypatch):
    """Make fsync fail, except on a read-only descriptor, which was opened after the write."""

    def sync_descriptor(descriptor):
        if fcntl.fcntl(descriptor, fcntl.F_GETFL) & os.O_ACCMODE != os.O_RDONLY:
            raise OSError(errno.EIO, "writeback failed")

    monkeypatch.setattr(os, "fsync", sync_descriptor)


def test_received_bundle_is_not_saved(tmp_path):
    bundle = SimpleNamespace(number=1, creation_time=0.0, name="image", size=4, payload=b"data")
    with pytest.raises(OSError, match="writeback failed"), OutputDirectory(tmp_path, "a") as output:
        output.start_saving([bundle], lambda _: [b"data"]).result()
    assert list(tmp_path.iterdir()) == []


def test_file_is_not_replaced(tmp_path):
    path = tmp_path / "record"
    path.write_bytes(b"old")
    with pytest.raises(OSError, match="writeback failed"), replace_file(path) as temporary_path:
        temporary_path.write_bytes(b"new")
    assert [entry.read_bytes() for entry in tmp_path.iterdir()] == [b"old"]
