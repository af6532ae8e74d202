"""Pickles a node's object graph, whether or not mypyc has compiled its classes.

Classes need no code for it. Their attributes must not be closures, open files, `Final`, or a `vec`
of other items than `i64`; such a class needs `__reduce__`. No result may depend on a set's order.
A pickle can come from another host, so it can name only the classes of `_is_allowed_global`.
"""

import ctypes
import io
import pickle
import sys
from collections.abc import Callable, Iterable
from dataclasses import is_dataclass
from functools import cache, partial
from itertools import islice
from types import BuiltinFunctionType, FunctionType, MethodType, ModuleType
from typing import Any, Final

import msgspec
import numpy as np
from librt.strings import BytesWriter
from librt.vecs import vec
from mypy_extensions import i64
from numpy.typing import NDArray

from lighttime.emulator.pattern import get_payload_pattern
from lighttime.scenario.run_config import RunConfig
from lighttime.store.disk import DiskStore
from lighttime.store.memory import MemoryStore

# Any other package is a plugin's, and may have state outside the object graph.
_PACKAGES: Final = frozenset(["lighttime", "numpy", "msgspec", *sys.stdlib_module_names])
_STATE_MODULES: Final = tuple(f"lighttime.{name}." for name in ("plan", "protocol", "emulator"))
_CLASS_MODULES: Final = (
    *_STATE_MODULES[:2],
    *(
        f"lighttime.{name}"
        for name in ("ledger.writer", "scenario.", "store.memory", "store.extents")
    ),
)
# The top-level modules of `emulator` have the node's state, and its packages have services.
_EMULATOR_PACKAGE: Final = "lighttime.emulator"
_LIBRARY_GLOBALS: Final = frozenset(
    [
        *(("builtins", name) for name in ("dict", "int", "list", "range", "set", "slice", "tuple")),
        *(("collections", name) for name in ("Counter", "OrderedDict", "defaultdict", "deque")),
        ("functools", "partial"),
        ("numpy", "dtype"),
        ("numpy._core.multiarray", "scalar"),
    ]
)
_UNSHARED_TYPES: Final = (
    int,
    float,
    str,
    type,
    type(None),
    FunctionType,
    BuiltinFunctionType,
    ModuleType,
)
_CONTAINER_TYPES: Final = (list, dict, set, frozenset, tuple, bytes, bytearray)
_LOOKUP_KEY: Final = "lookup"
_ALLOCATOR_NAME: Final = "__internal_mypyc_setup"
_TP_METHODS_SLOT: Final = 64
_BATCH_SIZE: Final = 64  # instances whose attributes are extracted at once


class PluginStateError(Exception):
    """The object graph includes code of a plugin."""


class _MethodDefinition(ctypes.Structure):
    _fields_ = (
        ("name", ctypes.c_char_p),
        ("function", ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)),
    )


_get_type_slot: Final = ctypes.PYFUNCTYPE(
    ctypes.POINTER(_MethodDefinition), ctypes.py_object, ctypes.c_int
)(("PyType_GetSlot", ctypes.pythonapi))


def _list_members(value: object) -> Iterable[tuple[object, object]]:
    if isinstance(value, np.ndarray | memoryview):
        return [("base", _get_base(value))]
    if isinstance(value, dict):
        return value.items()
    if isinstance(value, list):
        return enumerate(value)
    if isinstance(value, msgspec.Struct):
        return msgspec.structs.asdict(value).items()
    return vars(value).items() if is_dataclass(value) else ()


class SharedObjects:
    """The run's input and the modules' constants, which a pickle refers to by key."""

    def __init__(self, run_config: RunConfig) -> None:
        self.objects: dict[str, object] = {}
        self.keys: dict[int, str] = {}  # by the identity of the object
        self.containers: dict[str, object] = {}  # those of `objects` that have a built-in type
        self._add_members("input", run_config)
        self._add_object("pad", get_payload_pattern())
        for module_name, module in sorted(sys.modules.items()):
            if module_name.startswith(_STATE_MODULES):
                for name, value in vars(module).items():
                    if not name.startswith("__"):
                        self._add_object(f"{module_name}:{name}", value)

    def _add_object(self, key: str, value: object) -> bool:
        """Return whether `value` is new."""
        if isinstance(value, _UNSHARED_TYPES) or id(value) in self.keys:
            return False
        self.objects[key] = value
        self.keys[id(value)] = key
        if type(value) in _CONTAINER_TYPES:
            self.containers[ascii(key)] = value
        return True

    def _add_members(self, key: str, value: object) -> None:
        if self._add_object(key, value):
            for name, member in _list_members(value):
                self._add_members(f"{key}.{name}", member)


@cache
def _get_allocator(object_class: type) -> Callable[[], object]:
    """Return a function that creates an instance without calling `__init__`.

    The `__new__` of a compiled class calls `__init__`, unless the class is declared serializable,
    which slows its attribute reads. This calls the method that mypyc's own `object.__new__` calls.
    """
    if _ALLOCATOR_NAME not in vars(object_class):
        return partial(object.__new__, object_class)
    method = _get_type_slot(object_class, _TP_METHODS_SLOT).contents
    if method.name != _ALLOCATOR_NAME.encode():
        raise TypeError(f"the first method of {object_class} is not {_ALLOCATOR_NAME}")
    return partial(method.function, object_class)


def _allocate_object(object_class: type) -> object:
    return _get_allocator(object_class)()


def _set_attributes(instance: Any, attributes: dict[str, object]) -> None:
    if _ALLOCATOR_NAME in vars(type(instance)):
        instance.__setstate__(attributes)
    else:
        vars(instance).update(attributes)


def _get_base(view: NDArray[Any] | memoryview) -> object:
    return view.obj if isinstance(view, memoryview) else view.base


def _get_address(buffer: Any) -> int:
    array = buffer if isinstance(buffer, np.ndarray) else np.frombuffer(buffer, np.uint8)
    return int(array.ctypes.data)


def _view_buffer(shape: tuple[int, ...], dtype: Any, *arguments: Any) -> NDArray[Any]:
    if np.dtype(dtype).hasobject:
        raise pickle.UnpicklingError(f"an array of {dtype} would take its bytes for pointers")
    return np.ndarray(shape, dtype, *arguments)


def _create_array(data: bytes, shape: tuple[int, ...], dtype: Any, order: Any) -> NDArray[Any]:
    return _view_buffer(shape, dtype, data, 0, None, order).copy(order)


def _create_view(layout: tuple[Any, ...], is_writable: bool, is_array: bool) -> object:
    view = _view_buffer(*layout)
    view.flags.writeable = is_writable
    return view if is_array else view.data


def _reduce_buffer(buffer: NDArray[Any] | memoryview) -> tuple[Any, ...]:
    """Views keep their owner, so that they remain aliases, and shared input is not copied."""
    array = np.asarray(buffer)
    if array.dtype.hasobject:
        raise TypeError(f"cannot pickle an array of {array.dtype}")
    owner: object = buffer
    while isinstance(owner, np.ndarray | memoryview) and _get_base(owner) is not None:
        owner = _get_base(owner)
    if owner is buffer:
        order: Any = "F" if np.isfortran(array) else "C"
        return _create_array, (array.tobytes(order), array.shape, array.dtype, order)
    offset = _get_address(array) - _get_address(owner) if array.size else 0
    layout = (array.shape, array.dtype, owner, offset, array.strides)
    return _create_view, (layout, array.flags.writeable, array is buffer)


def _create_writer(data: bytes) -> BytesWriter:
    writer = BytesWriter()
    writer.write(data)
    return writer


def _create_vector(items: list[int]) -> vec[i64]:
    return vec[i64](items)


def _is_state_class(value: object) -> bool:
    return isinstance(value, type) and (
        value.__module__.startswith(_CLASS_MODULES)
        or value.__module__.rpartition(".")[0] == _EMULATOR_PACKAGE
    )


def _is_allowed_global(module_name: str, name: str, value: object) -> bool:
    constructors = (_allocate_object, _create_array, _create_view, _create_writer, _create_vector)
    return (
        _is_state_class(value)
        or (module_name, name) in _LIBRARY_GLOBALS
        or any(value is constructor for constructor in constructors)
    )


def _get_bound_method(instance: object, name: str) -> object:
    """Replace `getattr`, with which a pickle could reach any object of the interpreter."""
    if not name.startswith("__"):
        method = getattr(instance, name)
        is_method = isinstance(method, MethodType | BuiltinFunctionType)
        if (
            is_method
            and method.__self__ is instance
            and (_is_state_class(type(instance)) or isinstance(instance, DiskStore | MemoryStore))
        ):
            return method
    raise pickle.UnpicklingError(f"{name} of {type(instance)} is not a method of a node's state")


def _check_package(module_name: str | None, value: object) -> None:
    if module_name is not None and module_name.partition(".")[0] not in _PACKAGES:
        raise PluginStateError(f"{value!r} is defined in {module_name}")


def _reduce_by_default(value: object) -> Any:
    if isinstance(value, type | FunctionType | BuiltinFunctionType):
        _check_package(value.__module__, value)
    return NotImplemented


def _has_plain_attributes(object_class: Any) -> bool:
    """Return whether instances consist of attributes that their hash does not depend on."""
    return (
        all(base.__module__.startswith("lighttime.") for base in object_class.__mro__[:-1])
        and object_class.__hash__ in (None, object.__hash__)
        and object_class.__reduce__ is object.__reduce__
        and not hasattr(object_class, "__slots__")
    )


class _Pickler(pickle.Pickler):
    """Writes attributes after their instance, so that a linked list needs no recursion."""

    def __init__(
        self, file: io.BytesIO, shared: SharedObjects, external: dict[str, object]
    ) -> None:
        super().__init__(file, pickle.HIGHEST_PROTOCOL)
        self._keys = shared.keys
        self._reducers: dict[type, Callable[[Any], Any]] = {}
        self._pending: list[object] = []
        self._names: dict[tuple[str, ...], tuple[str, ...]] = {}
        # `persistent_id` would be called for every integer, and double the time. These objects are
        # instead put into both memos, because `reducer_override` is not called for containers.
        self._find_shared = shared.objects.__getitem__
        known = {_LOOKUP_KEY: self._find_shared} | shared.containers | external
        self.memo = {id(value): (index, value) for index, value in enumerate(known.values())}
        for key in known:
            file.write(pickle.PERSID + f"{key}\n".encode() + pickle.MEMOIZE + pickle.POP)

    def dump_graph(self, root: object) -> None:
        self.dump(root)
        while self._pending:
            instances, self._pending = self._pending, []
            for start in range(0, len(instances), _BATCH_SIZE):
                records: list[object] = []
                for instance in instances[start : start + _BATCH_SIZE]:
                    records += self._get_attributes(instance)
                self.dump(records)
                records.clear()  # the memo would keep the boxed integers of all instances
        self.dump([])
        self._reducers.clear()  # they refer to this pickler, whose memo would await a collection

    def reducer_override(self, value: object) -> Any:
        if id(value) in self._keys:
            return self._find_shared, (self._keys[id(value)],)
        reducer = self._reducers.get(type(value))
        if reducer is None:
            reducer = self._reducers[type(value)] = self._select_reducer(type(value))
        return reducer(value)

    def _select_reducer(self, object_class: type) -> Callable[[Any], Any]:
        _check_package(object_class.__module__, object_class)
        if issubclass(object_class, np.ndarray | memoryview):
            return _reduce_buffer
        if object_class is BytesWriter:
            return lambda writer: (_create_writer, (writer.getvalue(),))
        if object_class is type(vec[i64]()):
            return lambda vector: (_create_vector, (list(vector),))
        if _has_plain_attributes(object_class):
            return partial(self._defer_attributes, (_allocate_object, (object_class,)))
        return _reduce_by_default

    def _defer_attributes(self, reduction: tuple[Any, ...], instance: object) -> tuple[Any, ...]:
        self._pending.append(instance)
        return reduction

    def _get_attributes(self, instance: object) -> tuple[object, ...]:
        attributes: Any = instance.__getstate__() or {}
        names = tuple(attributes)
        return instance, self._names.setdefault(names, names), *attributes.values()


class _Unpickler(pickle.Unpickler):
    def __init__(self, data: bytes, objects: dict[str, object]) -> None:
        super().__init__(io.BytesIO(data))
        self._objects = objects

    def find_class(self, module_name: str, name: str) -> object:
        """Import nothing, because the process that wrote the pickle had the same modules."""
        if (module_name, name) == ("builtins", "getattr"):
            return _get_bound_method
        value = vars(sys.modules.get(module_name, sys)).get(name)
        if not _is_allowed_global(module_name, name, value):
            raise pickle.UnpicklingError(f"{module_name}.{name} is not a class of a node's state")
        return value

    def persistent_load(self, key: str) -> object:
        return self._objects[key]


def encode_state(root: object, shared: SharedObjects, external: dict[str, object]) -> bytes:
    """Pickle `root`. `decode_state` substitutes its own `external` objects of the same names."""
    file = io.BytesIO()
    _Pickler(file, shared, external).dump_graph(root)
    return file.getvalue()


def decode_state(data: bytes, shared: SharedObjects, external: dict[str, object]) -> Any:
    """Return the `root` of `encode_state`. `data` must be authenticated."""
    unpickler = _Unpickler(
        data, {_LOOKUP_KEY: shared.objects.__getitem__} | shared.containers | external
    )
    root = unpickler.load()
    while records := unpickler.load():
        fields = iter(records)
        for instance in fields:
            names = next(fields)
            _set_attributes(instance, dict(zip(names, islice(fields, len(names)), strict=True)))
        records.clear()
    return root
