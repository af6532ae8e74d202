"""Sequentially consistent operations on int64 words in shared memory, for Numba kernels."""

import platform
from collections.abc import Callable
from functools import cache
from typing import Any, Final, cast

import numpy as np
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

_ORDERING: Final = "seq_cst"
_WORD: Final = types.int64


def declare_function(name: str, argument_count: int) -> Callable[..., int]:
    """Return the C library's function `name`, whose arguments and result are words."""
    signature = types.int64(*[types.int64] * argument_count)
    return cast("Callable[..., int]", types.ExternalFunction(name, signature))


@cache
def get_entry_point(kernel: Any) -> Callable[..., int]:
    """Return `kernel`, whose arguments are words, as a function without Numba's dispatcher."""
    signature = (_WORD,) * kernel.py_func.__code__.co_argcount
    return cast("Callable[..., int]", kernel.compile(signature))


def get_buffer_address(buffer: Any) -> int:
    return int(np.frombuffer(buffer, np.uint8).ctypes.data)


def _build_pointer(context: Any, builder: Any, address: Any) -> Any:
    return builder.inttoptr(address, context.get_value_type(_WORD).as_pointer())


def _define_load(_typing: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        return builder.load_atomic(_build_pointer(context, builder, arguments[0]), _ORDERING, 8)

    return _WORD(_WORD), generate_code


def _define_load_uint32(_typing: Any, address: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        pointer = builder.inttoptr(arguments[0], context.get_value_type(types.uint32).as_pointer())
        return builder.zext(builder.load(pointer, align=1), context.get_value_type(_WORD))

    return _WORD(_WORD), generate_code


def _define_store(_typing: Any, address: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> None:
        pointer = _build_pointer(context, builder, arguments[0])
        builder.store_atomic(arguments[1], pointer, "release", 8)

    return types.void(_WORD, _WORD), generate_code


def _define_exchange(_typing: Any, address: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        pointer = _build_pointer(context, builder, arguments[0])
        return builder.atomic_rmw("xchg", pointer, arguments[1], _ORDERING)

    return _WORD(_WORD, _WORD), generate_code


def _define_compare_exchange(_typing: Any, address: Any, expected: Any, value: Any) -> Any:
    def generate_code(context: Any, builder: Any, _signature: Any, arguments: Any) -> Any:
        pointer = _build_pointer(context, builder, arguments[0])
        result = builder.cmpxchg(pointer, arguments[1], arguments[2], _ORDERING, _ORDERING)
        return builder.extract_value(result, 0)

    return _WORD(_WORD, _WORD, _WORD), generate_code


def _define_pause(_typing: Any) -> Any:
    def generate_code(_context: Any, builder: Any, _signature: Any, _arguments: Any) -> None:
        if platform.machine() == "x86_64":
            llvm: Any = cgutils
            signature = llvm.ir.FunctionType(llvm.ir.VoidType(), [])
            builder.call(
                llvm.get_or_insert_function(builder.module, signature, "llvm.x86.sse2.pause"), []
            )

    return types.void(), generate_code


# In a polling loop, it leaves the core to its other hardware thread.
pause_core: Final = cast("Callable[[], None]", intrinsic(_define_pause))
load_word: Final = cast("Callable[[int], int]", intrinsic(_define_load))
# It is not atomic, and needs no alignment.
load_uint32: Final = cast("Callable[[int], int]", intrinsic(_define_load_uint32))
# A release store: a later load of another word may precede it.
store_word: Final = cast("Callable[[int, int], None]", intrinsic(_define_store))
# These two return the previous value.
exchange_word: Final = cast("Callable[[int, int], int]", intrinsic(_define_exchange))
compare_exchange_word: Final = cast(
    "Callable[[int, int, int], int]", intrinsic(_define_compare_exchange)
)
