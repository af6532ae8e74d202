"""Array and heap operations of the routing kernels, compiled with Numba."""

from typing import Any, Final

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
        if table[middle, 0] > value:
            high = middle
        else:
            low = middle + 1
    return low


@compile_borrowing_kernel
def is_before(labels: IntArray, first: int, second: int) -> bool:
    column = 0
    while column < _ORDER_COLUMN_COUNT - 1 and labels[first, column] == labels[second, column]:
        column += 1
    return bool(labels[first, column] < labels[second, column])


@compile_borrowing_kernel
def push_label(labels: IntArray, heap_size: int, label: int) -> None:
    """Add `label` to a heap that has `heap_size` entries before the call."""
    index = heap_size
    while index and is_before(labels, label, labels[(index - 1) >> 1, HEAP]):
        labels[index, HEAP] = labels[(index - 1) >> 1, HEAP]
        index = (index - 1) >> 1
    labels[index, HEAP] = label


@compile_borrowing_kernel
def pop_label(labels: IntArray, heap_size: int) -> int:
    """Remove the first label of a heap that has `heap_size` entries after the call."""
    first: int = labels[0, HEAP]
    last = labels[heap_size, HEAP]
    index, child = 0, 1
    while child < heap_size:
        child += is_before(labels, labels[child + 1, HEAP], labels[child, HEAP])
        if not is_before(labels, labels[child, HEAP], last):
            break
        labels[index, HEAP] = labels[child, HEAP]
        index, child = child, 2 * child + 1
    labels[index, HEAP] = last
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
