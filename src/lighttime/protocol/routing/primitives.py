"""Array and heap operations of the routing kernels, compiled with Numba."""

from typing import Any, Final

import numpy as np
from numba import types
from numba.core import cgutils
from numba.extending import intrinsic

from lighttime.plan.model import IntArray
from lighttime.protocol.numba_kernels import compile_borrowing_kernel

# A label is a row of a workspace. Labels are ordered by their leading columns, and the last column
# of the workspace is a binary heap of row indexes.
WORKSPACE_WIDTH: Final = 12
_ORDER_COLUMN_COUNT: Final = 4
HEAP: Final = WORKSPACE_WIDTH - 1
WORKSPACE_FULL: Final = -1


@compile_borrowing_kernel
def find_previous_greater(values: IntArray, indexes: IntArray) -> None:
    """Write to `indexes` the nearest lower index with a greater value, or -1."""
    for index in range(len(values)):
        previous = index - 1
        while previous >= 0 and values[previous] <= values[index]:
            previous = indexes[previous]
        indexes[index] = previous


@compile_borrowing_kernel
def find_first_above(table: IntArray, low: int, high: int, value: int) -> int:
    """Return the first row of `low:high` whose sorted column 0 exceeds `value`, or `high`."""
    while low < high:
        middle = (low + high) >> 1
        if table[np.uint64(middle), 0] > value:
            high = middle
        else:
            low = middle + 1
    return low


@compile_borrowing_kernel
def _read_label(labels: IntArray, row: int, column: int) -> int:
    """An unsigned index needs no wraparound check, and a constant width no multiplication."""
    return labels.flat[np.uint64(row * WORKSPACE_WIDTH + column)]  # type: ignore[return-value]


@compile_borrowing_kernel
def is_before(labels: IntArray, first: int, second: int) -> bool:
    for column in range(_ORDER_COLUMN_COUNT):
        values = _read_label(labels, first, column), _read_label(labels, second, column)
        if values[0] != values[1]:
            return values[0] < values[1]
    return False


@compile_borrowing_kernel
def push_label(labels: IntArray, heap_size: int, label: int) -> None:
    """Add `label` to a heap that has `heap_size` entries before the call."""
    index = heap_size
    while index and is_before(labels, label, _read_label(labels, (index - 1) >> 1, HEAP)):
        labels[np.uint64(index), HEAP] = _read_label(labels, (index - 1) >> 1, HEAP)
        index = (index - 1) >> 1
    labels[np.uint64(index), HEAP] = label


@compile_borrowing_kernel
def pop_label(labels: IntArray, heap_size: int) -> int:
    """Remove the first label of a heap that has `heap_size` entries after the call."""
    first, last = _read_label(labels, 0, HEAP), _read_label(labels, heap_size, HEAP)
    index, child = 0, 1
    while child < heap_size:
        left, right = _read_label(labels, child, HEAP), _read_label(labels, child + 1, HEAP)
        child += is_before(labels, right, left)
        if not is_before(labels, _read_label(labels, child, HEAP), last):
            break
        labels[np.uint64(index), HEAP] = _read_label(labels, child, HEAP)
        index, child = child, 2 * child + 1
    labels[np.uint64(index), HEAP] = last
    return first


def _define_fence(typing_context: object) -> tuple[Any, Any]:
    def generate_code(context: Any, builder: Any, signature: object, arguments: object) -> None:
        builder.fence("acq_rel")

    return types.void(), generate_code


_emit_fence: Any = intrinsic(_define_fence)


@compile_borrowing_kernel
def fence_memory() -> None:
    """Keep the processor from reordering two loads, or two stores, across this call."""
    _emit_fence()


def _define_prefetch(typing_context: object, array: Any, index: Any) -> tuple[Any, Any]:
    def generate_code(context: Any, builder: Any, signature: object, arguments: Any) -> None:
        data = context.make_array(array)(context, builder, arguments[0]).data
        utilities: Any = cgutils
        ir, int32_type = utilities.ir, utilities.int32_t
        address = builder.bitcast(builder.gep(data, [arguments[1]]), utilities.voidptr_t)
        options = [int32_type(value) for value in (0, 3, 1)]  # read, all cache levels, data
        prototype = ir.FunctionType(ir.VoidType(), [address.type, *[int32_type] * len(options)])
        function = utilities.get_or_insert_function(builder.module, prototype, "llvm.prefetch.p0")
        builder.call(function, [address, *options])

    return types.void(array, types.int64), generate_code


_emit_prefetch: Any = intrinsic(_define_prefetch)


@compile_borrowing_kernel
def prefetch_item(array: IntArray, flat_index: int) -> None:
    """Start loading an item of a contiguous `array` into the cache. Any index is permitted."""
    _emit_prefetch(array, flat_index)
