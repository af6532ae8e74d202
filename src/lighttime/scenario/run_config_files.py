"""A `RunConfig` on disk: `replay.json`, a memory-mapped `.npy` file per array, and checksums."""

import hashlib
import os
import threading
from collections.abc import Iterator
from contextlib import contextmanager
from dataclasses import replace
from functools import cache
from pathlib import Path
from types import SimpleNamespace
from typing import Any, BinaryIO, Final

import msgspec
import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_128

from lighttime.migrations.run_input import migrate_run_input
from lighttime.plan.errors import InputError
from lighttime.plan.file_system import replace_file
from lighttime.plan.model import ContactTable, Flow, LinkType, Node, Plan, Policy, Schedule
from lighttime.plan.settings import Settings
from lighttime.scenario.change_types import ResolvedBranch
from lighttime.scenario.intervals import CONTACT_COLUMNS
from lighttime.scenario.model import ContactInputs
from lighttime.scenario.run_config import (
    Capture,
    Crash,
    PayloadMode,
    PlanRevision,
    RunConfig,
    SessionContacts,
    TcpclListener,
)
from lighttime.scenario.shared_prefixes import omit_shared_prefixes, restore_shared_prefixes

FORMAT_VERSION: Final = 4
_PLAIN_VERSION: Final = (
    3  # is written if `_Manifest.prefix_lengths` is empty, and needs no migration
)
_FIRST_CHECKSUM_VERSION: Final = 3
CHECKSUMS_NAME: Final = "checksums.json"
_MANIFEST_NAME: Final = "replay.json"
_PACKED_NAME: Final = "packed"
_TABLE_COLUMNS: Final = ("offsets", *CONTACT_COLUMNS)
_LINK_COLUMNS: Final = ("link_source", "link_destination", "link_type")
# `np.load` parses its header with `ast`, which is not thread-safe in CPython 3.11.
_HEADER_LOCK: Final = threading.Lock()
os.register_at_fork(
    before=_HEADER_LOCK.acquire,
    after_in_parent=_HEADER_LOCK.release,
    after_in_child=_HEADER_LOCK.release,
)


class _PlanFields(msgspec.Struct):
    nodes: list[Node]
    link_types: list[str]
    flows: list[Flow]
    policies: list[Policy]
    end: int
    epoch_ms: int
    has_epoch: bool = False
    schedule: Schedule | None = None
    fragment_count_limits: tuple[int, ...] = ()
    type_properties: dict[str, LinkType] = {}
    has_linear_delays: bool = False
    wired_link_keys: tuple[int, ...] | None = None


class _RunConfigFields(msgspec.Struct):
    name: str
    crashes: list[Crash]
    settings: Settings
    seed: int
    payload_mode: PayloadMode
    speed: float | None
    capture: Capture | None
    tcpcl_listeners: list[TcpclListener] = []
    unplanned: ContactTable | None = None
    revisions: list[PlanRevision] = []
    fast_forward: int = 0
    load: float = 1.0
    session_contacts: SessionContacts | None = None
    contact_inputs: ContactInputs | None = None
    scripted_changes: tuple[ResolvedBranch, ...] = ()
    branch: ResolvedBranch | None = None


class _Header(msgspec.Struct):
    format_version: int


class _Manifest(_Header):
    plan: _PlanFields
    run_config: _RunConfigFields = msgspec.field(name="replay")
    routing_tables: list[str]
    base_columns: dict[str, str] = {}  # by the name of an omitted file; see `save_run_config`
    prefix_lengths: list[list[int]] = []  # see `omit_shared_prefixes`


def _list_columns(run_config: RunConfig) -> dict[str, NDArray[Any]]:
    """Return the arrays of the links and of the three contact tables, by file name."""
    tables = {
        "planned": run_config.plan.contacts,
        "radio": run_config.radio,
        "actual": run_config.actual,
    }
    arrays = {name: getattr(run_config.plan, name) for name in _LINK_COLUMNS}
    for prefix, table in tables.items():
        arrays |= {f"{prefix}_{name}": getattr(table, name) for name in _TABLE_COLUMNS}
    return arrays


def _find_equal_column(array: NDArray[Any], columns: dict[str, NDArray[Any]]) -> str | None:
    for name, column in columns.items():
        if column is array or (
            (column.dtype, column.shape) == (array.dtype, array.shape)
            and np.array_equal(column[:1], array[:1])  # rejects most columns without a pass
            and np.array_equal(column, array)
        ):
            return name
    return None


class _ArrayPacker:
    """Joins the arrays of the manifest's structs, so that they take one file and one mapping."""

    def __init__(self, base_columns: dict[str, NDArray[Any]]) -> None:
        self._base_columns = base_columns
        self.parts: list[NDArray[np.uint8]] = []
        self._size = 0
        # By identity, with the array that keeps it unique. Branches share most of their tables.
        self._locations: dict[int, tuple[NDArray[Any], dict[str, object]]] = {}

    def add_array(self, array: NDArray[Any]) -> dict[str, object]:
        """Append `array`, 8-byte aligned, and return the `np.ndarray` arguments that locate it."""
        if id(array) in self._locations:
            return self._locations[id(array)][1]
        if name := _find_equal_column(array, self._base_columns):
            return {"base_column": name}
        location = {"shape": array.shape, "dtype": array.dtype.str, "offset": self._size}
        self._locations[id(array)] = array, location
        padding = np.zeros(-array.nbytes % 8, dtype=np.uint8)
        self.parts += [array.ravel().view(np.uint8), padding]
        self._size += array.nbytes + len(padding)
        return location


def _expand_defaults(value: object) -> object:
    """Convert structs to dicts with every field, so that a saved run pins its defaults."""
    if isinstance(value, msgspec.Struct):
        value = msgspec.structs.asdict(value)
    if isinstance(value, dict):
        return {key: _expand_defaults(item) for key, item in value.items()}
    if isinstance(value, tuple) and value and isinstance(value[0], ResolvedBranch):
        return [*map(_expand_defaults, value)]
    return value


def _select_fields(source: object, struct_type: type[msgspec.Struct]) -> object:
    return _expand_defaults({name: getattr(source, name) for name in struct_type.__struct_fields__})


def _compute_checksum(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, xxh3_128).hexdigest()


@contextmanager
def _create_file(path: Path, sync: bool) -> Iterator[BinaryIO]:
    """Only a descriptor that was open during the writes is certain to get their errors."""
    with path.open("wb") as file:
        yield file
        if sync:
            file.flush()
            os.fsync(file.fileno())


def _write_array(file: BinaryIO, parts: list[NDArray[Any]]) -> None:
    """Write one array, or the concatenation of several arrays of bytes, without a copy of them."""
    if len(parts) == 1:
        # Given a real file, NumPy reports a partial write without its `errno`, such as ENOSPC.
        np.save(SimpleNamespace(write=file.write), parts[0], allow_pickle=False)
        return
    header = {"descr": "|u1", "fortran_order": False, "shape": (sum(map(len, parts)),)}
    np.lib.format.write_array_header_1_0(file, header)
    file.writelines(part.data for part in parts)


def save_run_config(
    run_config: RunConfig, directory: Path, base: RunConfig | None = None, *, sync: bool = False
) -> None:
    """Write `run_config` as regular files directly in `directory`. The manifest is written last.

    Arrays that equal a column of `base` are omitted, so `load_run_config` needs the same `base`.
    With `sync`, the files' content is durable; the caller syncs `directory`.
    """
    directory.mkdir(parents=True, exist_ok=True)
    base_columns = _list_columns(base) if base else {}
    arrays, base_names = {}, {}
    for name, array in _list_columns(run_config).items():
        if base_name := _find_equal_column(array, base_columns):
            base_names[name] = base_name
        else:
            arrays[name] = array
    for index, array in enumerate(run_config.routing_tables.values()):
        arrays[f"routing_{index}"] = array
    branches, prefix_lengths = omit_shared_prefixes(run_config.scripted_changes)
    run_config = replace(run_config, scripted_changes=branches)
    manifest = {
        "format_version": FORMAT_VERSION if prefix_lengths else _PLAIN_VERSION,
        "plan": _select_fields(run_config.plan, _PlanFields),
        "replay": _select_fields(run_config, _RunConfigFields),
        "routing_tables": list(run_config.routing_tables),
    }
    if base_names:
        manifest["base_columns"] = base_names
    if prefix_lengths:
        manifest["prefix_lengths"] = prefix_lengths
    packer = _ArrayPacker(base_columns)
    encoded = msgspec.json.encode(manifest, enc_hook=packer.add_array)
    parts_by_name = {name: [array] for name, array in arrays.items()}
    if packer.parts:
        parts_by_name[_PACKED_NAME] = packer.parts
    checksums = {_MANIFEST_NAME: xxh3_128(encoded).hexdigest()}
    for name, parts in parts_by_name.items():
        path = directory / f"{name}.npy"
        with _create_file(path, sync) as file:
            _write_array(file, parts)
        checksums[path.name] = _compute_checksum(path)
    with _create_file(directory / CHECKSUMS_NAME, sync) as file:
        file.write(msgspec.json.encode(checksums))
    # Clients read the manifest as soon as it exists.
    with replace_file(directory / _MANIFEST_NAME, sync=sync) as temporary_path:
        temporary_path.write_bytes(encoded)


def load_run_config(
    directory: Path, base: RunConfig | None = None, *, is_verified: bool = False
) -> RunConfig:
    """Load a saved `RunConfig`. Its arrays are read-only mappings, shared between processes.

    With `is_verified`, another process has just compared the checksums.
    """
    try:
        return _map_run_config(directory, _list_columns(base) if base else {}, is_verified)
    except (OSError, KeyError, ValueError, EOFError, msgspec.DecodeError) as error:
        raise InputError(f"{directory}: cannot load the run's input: {error}") from error


def _map_run_config(
    directory: Path, base_columns: dict[str, NDArray[Any]], is_verified: bool
) -> RunConfig:
    def verify_file(name: str) -> Path:
        if checksums is not None and checksums.get(name) != _compute_checksum(directory / name):
            raise ValueError(
                f"{name} does not match {CHECKSUMS_NAME}; restore the directory from another "
                "copy, such as that of the run directory or of another host"
            )
        return directory / name

    @cache
    def map_array(name: str) -> NDArray[Any]:
        path = verify_file(f"{name}.npy")
        with _HEADER_LOCK:
            return np.asarray(np.load(path, mmap_mode="r"))

    def map_column(name: str) -> NDArray[Any]:
        base_name = manifest.base_columns.get(name)
        return base_columns[base_name] if base_name else map_array(name)

    def map_table(prefix: str) -> ContactTable:
        return ContactTable(**{name: map_column(f"{prefix}_{name}") for name in _TABLE_COLUMNS})

    def map_packed_array(_: type, location: dict[str, Any]) -> NDArray[Any]:
        if "base_column" in location:
            return base_columns[location["base_column"]]
        return np.ndarray(buffer=map_array(_PACKED_NAME).data, **location)

    encoded = (directory / _MANIFEST_NAME).read_bytes()
    version = msgspec.json.decode(encoded, type=_Header).format_version
    if not 1 <= version <= FORMAT_VERSION:
        raise ValueError(f"format_version is {version}, expected 1 to {FORMAT_VERSION}")
    checksums: dict[str, str] | None = None
    checksums_path = directory / CHECKSUMS_NAME
    # `version` may be damaged.
    if not is_verified and (version >= _FIRST_CHECKSUM_VERSION or checksums_path.exists()):
        checksums = msgspec.json.decode(checksums_path.read_bytes(), type=dict[str, str])
    verify_file(_MANIFEST_NAME)
    if version < _PLAIN_VERSION:
        encoded = migrate_run_input(encoded, version)
    manifest = msgspec.json.decode(encoded, type=_Manifest, dec_hook=map_packed_array)
    if manifest.prefix_lengths:
        fields = manifest.run_config
        fields.scripted_changes = restore_shared_prefixes(
            fields.scripted_changes, manifest.prefix_lengths
        )
    link_columns: dict[str, Any] = {name: map_column(name) for name in _LINK_COLUMNS}
    plan_fields = msgspec.structs.asdict(manifest.plan) | link_columns
    return RunConfig(
        plan=Plan(contacts=map_table("planned"), **plan_fields),
        radio=map_table("radio"),
        actual=map_table("actual"),
        routing_tables={
            name: map_array(f"routing_{index}")
            for index, name in enumerate(manifest.routing_tables)
        },
        **msgspec.structs.asdict(manifest.run_config),
    )
