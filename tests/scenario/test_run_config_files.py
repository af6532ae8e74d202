import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from lighttime.plan.errors import InputError
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def test_partial_manifest_is_never_visible(tmp_path, monkeypatch):
    """A client that waits for a starting run loads the input as soon as run_config.json exists."""
    run_config = make_run_config(make_bidirectional_contacts("a", "b", 0, 10))
    write_bytes = Path.write_bytes

    def write_prefix(path, data):
        if "replay.json" not in path.name:
            return write_bytes(path, data)
        write_bytes(path, data[:10])
        raise OSError("interrupted write")

    monkeypatch.setattr(Path, "write_bytes", write_prefix)
    with pytest.raises(OSError, match="interrupted write"):
        save_run_config(run_config, tmp_path)
    assert not (tmp_path / "replay.json").exists()


def test_flipped_bit_in_any_file_is_refused(tmp_path):
    flow = make_flow("a", "b", submissions=[(1, 100), (2, 200)])
    save_run_config(make_run_config(make_bidirectional_contacts("a", "b", 0, 10), [flow]), tmp_path)
    paths = sorted(tmp_path.iterdir())
    assert {"replay.json", "checksums.json", "packed.npy"} < {path.name for path in paths}
    for path in paths:
        content = path.read_bytes()
        for offset in (18, len(content) // 2, len(content) - 4):  # 18 is at `format_version`
            damaged = bytearray(content)
            damaged[offset] ^= 1
            path.write_bytes(damaged)
            with pytest.raises(InputError, match="cannot load the run's input"):
                load_run_config(tmp_path)
        path.write_bytes(content)
    assert len(load_run_config(tmp_path).plan.flows) == 1


def test_only_the_input_of_an_earlier_release_may_lack_checksums(tmp_path):
    save_run_config(make_run_config(make_bidirectional_contacts("a", "b", 0, 10)), tmp_path)
    (tmp_path / "checksums.json").unlink()
    with pytest.raises(InputError, match=r"checksums\.json"):
        load_run_config(tmp_path)
    path = tmp_path / "replay.json"
    path.write_text(json.dumps(json.loads(path.read_text()) | {"format_version": 2}))
    assert len(load_run_config(tmp_path).plan.nodes) == 2


def test_threads_never_parse_array_headers_concurrently(tmp_path, monkeypatch):
    save_run_config(make_run_config(make_bidirectional_contacts("a", "b", 0, 10)), tmp_path)
    load_array, parser_lock = np.load, threading.Lock()

    def load_exclusively(*arguments, **options):
        assert parser_lock.acquire(blocking=False)
        time.sleep(0.001)
        parser_lock.release()
        return load_array(*arguments, **options)

    monkeypatch.setattr(np, "load", load_exclusively)
    with ThreadPoolExecutor(4) as executor:
        run_configs = list(executor.map(load_run_config, [tmp_path] * 4))
    assert [len(item.plan.nodes) for item in run_configs] == [2] * 4
