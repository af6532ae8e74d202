"""The decorators of Numba kernels.

Numba invalidates a cache only when the kernel's own file changes, so edit that file after
changing a constant or kernel that it imports.
"""

import inspect
from collections.abc import Callable
from contextlib import suppress
from functools import cache
from pathlib import Path
from typing import Any, Final, ParamSpec, TypeVar, cast

from numba import njit

from lighttime.plan.file_system import replace_file

_CACHE_FILES: Final = "*.nb[ic]"
_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


@cache
def _prepare_cache(cache_directory: Path, installed_directory: Path) -> None:
    """Remove empty files, and copy the kernels of a read-only installation, which Numba ignores.

    Numba does not sync its cache files, and raises on one that a power loss left empty.
    """
    for path in cache_directory.glob(_CACHE_FILES):
        with suppress(OSError):
            if not path.stat().st_size:
                path.unlink()
    for path in installed_directory.glob(_CACHE_FILES):
        if not (copy := cache_directory / path.name).exists():
            with suppress(OSError), replace_file(copy, sync=False) as temporary_path:
                temporary_path.write_bytes(path.read_bytes())


def compile_kernel(
    function: Callable[_Parameters, _Result], **options: Any
) -> Callable[_Parameters, _Result]:
    """Compile `function` at its first call, and cache the machine code on disk if possible."""
    try:
        kernel = njit(cache=True, **options)(function)
        installed_directory = Path(inspect.getfile(function)).with_name("__pycache__")
        _prepare_cache(Path(str(kernel.stats.cache_path)), installed_directory)
    except RuntimeError:  # neither the installation nor the home directory is writable
        kernel = njit(**options)(function)
    return cast("Callable[_Parameters, _Result]", kernel)


def compile_inline_kernel(
    function: Callable[_Parameters, _Result],
) -> Callable[_Parameters, _Result]:
    return compile_kernel(function, inline="always")


def compile_borrowing_kernel(
    function: Callable[_Parameters, _Result],
) -> Callable[_Parameters, _Result]:
    """Compile a kernel that allocates nothing, without atomic reference counts on its arrays."""
    return compile_kernel(function, _nrt=False, forceinline=True, no_cfunc_wrapper=True)
