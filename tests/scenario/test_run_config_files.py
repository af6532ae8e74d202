from pathlib import Path

import pytest

from lighttime.scenario.run_config_files import save_run_config
from tests.support.scenarios import both_ways, make_run_config


def test_partial_manifest_is_never_visible(tmp_path, monkeypatch):
    """A client that waits for a starting run loads the input as soon as run_config.json exists."""
    run_config = make_run_config(both_ways("a", "b", 0, 10))
    write_bytes = Path.write_bytes

    def write_prefix(path, data):
        write_bytes(path, data[:10])
        raise OSError("interrupted write")

    monkeypatch.setattr(Path, "write_bytes", write_prefix)
    with pytest.raises(OSError, match="interrupted write"):
        save_run_config(run_config, tmp_path)
    assert not (tmp_path / "replay.json").exists()
