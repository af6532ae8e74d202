import tempfile
from pathlib import Path

import numba
import pytest

from lighttime.protocol.numba_kernels import _prepare_cache, compile_kernel


def add_one(value):
    return value + 1


def test_kernel_compiles_without_a_writable_cache_directory(monkeypatch):
    def deny_access(*_, **__):
        raise PermissionError

    monkeypatch.setattr(tempfile, "TemporaryFile", deny_access)  # Numba's test of write access
    kernel = compile_kernel(add_one)
    assert (kernel(1), kernel.stats.cache_path) == (2, None)


def double_value(value):
    return 2 * value


@pytest.mark.parametrize("pattern", ["*.nbi", "*.nbc"])
def test_empty_cache_file_is_replaced(tmp_path, monkeypatch, pattern):
    monkeypatch.setattr(numba.config, "CACHE_DIR", str(tmp_path))
    kernel = compile_kernel(double_value)
    assert kernel(1) == 2
    (path,) = Path(kernel.stats.cache_path).glob(pattern)
    path.write_bytes(b"")
    _prepare_cache.cache_clear()  # as in a new process
    assert compile_kernel(double_value)(2) == 4
    assert path.stat().st_size
