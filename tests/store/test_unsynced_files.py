"""A file is synced through a descriptor that was open during its first write.

Only such a descriptor is certain to get a writeback error.
"""

import os
from pathlib import Path

import pytest

from lighttime.emulator.capture.pcap_file import CaptureFile, sync_capture
from lighttime.scenario.run_config_files import CHECKSUMS_NAME, save_run_config
from lighttime.store import layout
from lighttime.store.layout import FileRange
from tests.support.scenarios import make_bidirectional_contacts, make_run_config


@pytest.fixture
def synced_names(monkeypatch):
    """The names of the files that were synced through a descriptor that can write."""
    names = set()

    def record_sync(fd):
        flags = Path(f"/proc/self/fdinfo/{fd}").read_text().split("flags:")[1].split()[0]
        if int(flags, 8) & os.O_ACCMODE != os.O_RDONLY:
            names.add(Path(os.readlink(f"/proc/self/fd/{fd}")).name)

    monkeypatch.setattr(os, "fsync", record_sync)
    monkeypatch.setattr(os, "fdatasync", record_sync)
    return names


def count_descriptors():
    return len(os.listdir("/proc/self/fd"))


def test_copied_store(tmp_path, synced_names):
    expected_count = count_descriptors()
    for names in (["ledger"], ["payload", "log-0", "payload"]):  # the first copy is abandoned
        staging = layout.create_staging_directory(tmp_path)
        for name in names:
            layout.stage_ranges(staging, [FileRange(name, 0, memoryview(b"content"))])
    layout.install_files(staging)
    assert (synced_names, count_descriptors()) == ({"payload", "log-0"}, expected_count)


def test_unpaced_capture(tmp_path, synced_names):
    path = tmp_path / "pcap/a,b.pcap"
    CaptureFile(path, 0, 1, is_synced_later=True).append_segments([(0, b"segment")])
    sync_capture(path)
    assert synced_names == {path.name}


def test_input(tmp_path, synced_names):
    run_config = make_run_config(make_bidirectional_contacts("a", "b", 0, 100))
    save_run_config(run_config, tmp_path, sync=True)
    assert synced_names >= {CHECKSUMS_NAME, *(path.name for path in tmp_path.glob("*.npy"))}
    assert len(synced_names) == len(list(tmp_path.iterdir()))
