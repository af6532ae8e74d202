"""The decorators of Numba kernels.

Numba invalidates a cache only when the kernel's own file changes, so edit that file after
changing a constant or kernel that it imports.
"""

from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import Any, ParamSpec, TypeVar, cast

from numba import njit

_Parameters = ParamSpec("_Parameters")
_Result = TypeVar("_Result")


def _remove_empty_files(cache_directory: Path) -> None:
    """Numba does not sync its cache files, and raises on one that a power loss left empty."""
    for path in cache_directory.glob("*.nb[ic]"):
        with suppress(OSError):
            if not path.stat().st_size:
                path.unlink()


def compile_kernel(
    function: Callable[_Parameters, _Result], **options: Any
) -> Callable[_Parameters, _Result]:
    """Compile `function` at its first call, and cache the machine code on disk if possible."""
    try:
        kernel = njit(cache=True, **options)(function)
        _remove_empty_files(Path(str(kernel.stats.cache_path)))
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
