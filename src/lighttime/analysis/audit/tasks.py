"""The units of parallel work on a run directory. Every task writes its result to a file.

As a program, this module runs the task on each line of its input. It answers with any number of
lines of progress, and then with a line of its result.
"""

import os
import signal
import sys
import threading
from collections.abc import Callable, Generator, Iterable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import replace
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
from zstandard import ZstdError

from lighttime.analysis.audit.evidence import Evidence, StageResult, merge_evidence
from lighttime.analysis.audit.evidence_file import (
    EvidenceFile,
    EvidenceWriter,
    TableGroup,
    read_partitions,
)
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.ledger_tail import LedgerTail
from lighttime.analysis.audit.stages import audit_bundles, audit_bursts, audit_nodes
from lighttime.analysis.audit.streams import FlowTable
from lighttime.ledger.columns import split_host_rows, view_rows
from lighttime.ledger.export import get_ledger_path, write_batches
from lighttime.ledger.row_reader import read_rows
from lighttime.ledger.schema import END
from lighttime.plan.file_system import replace_file
from lighttime.plan.garbage_collection import reduce_garbage_collection
from lighttime.plan.memory import release_free_memory
from lighttime.plan.model import IntArray
from lighttime.scenario.changed_input import ChangedInputs, list_changes
from lighttime.scenario.commands import Command
from lighttime.scenario.run_commands import encode_ledger_commands, read_run_commands
from lighttime.scenario.run_config import RunConfig
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.ledger_archive import read_ledger_chunks

LOCAL_STAGE: Final = "nodes"  # the file suffix of `AuditNodes`; `AuditPartitions` uses its group
STAGING_DIRECTORY_NAME: Final = "staging"  # has the incomplete output of tasks that read stores


# Paths are `os.fsencode` values, because they need not be UTF-8.
class ExportStore(msgspec.Struct, tag=True):
    run_directory: bytes
    store_directory: bytes
    node: int
    is_forced: bool = False


class AuditNodes(msgspec.Struct, tag=True):
    run_directory: bytes
    evidence_directory: bytes
    nodes: list[int]
    store_directories: dict[int, bytes] = {}  # read instead of the exported ledgers


class AuditPartitions(msgspec.Struct, tag=True):
    run_directory: bytes
    evidence_directory: bytes
    group: TableGroup
    start: int
    end: int


StoreTask = ExportStore | AuditNodes


class AdvanceTask(msgspec.Struct, tag=True):
    """Do the part of `task` for which its one live store has the records, and suspend it."""

    task: StoreTask


Task = StoreTask | AuditPartitions | AdvanceTask
ChunkReader = Callable[[Path], Iterator[bytes]]  # yields the ledger in a store directory
Steps = Generator[int, None, None]  # yields the number of records that the next step reads


class TaskFailure(msgspec.Struct):
    """The texts are `os.fsencode` values."""

    message: bytes
    is_store_error: bool
    error_number: int | None = None  # of an OSError
    path: bytes | None = None


class StageOutput(NamedTuple):
    files: list[EvidenceFile]
    shared_tables: Evidence


def open_stage(evidence_directory: Path, stage: str) -> StageOutput:
    files = [EvidenceFile(path) for path in sorted(evidence_directory.glob(f"*.{stage}"))]
    return StageOutput(files, merge_evidence([file.read_shared() for file in files] or [{}]))


def _read_closed_ledger(store_directory: Path, read_chunks: ChunkReader) -> Iterator[bytes]:
    """An old copy of a closed store, or one with a truncated log, is valid but lacks END."""
    has_ended = False
    for chunk in read_chunks(store_directory):
        if len(rows := split_host_rows(view_rows(chunk))[0]):
            has_ended = rows[-1, 1] == END
        yield chunk
    if not has_ended:
        raise CorruptStoreError(f"the ledger in {store_directory} has no END record")


def _choose_staging_path(run_directory: Path) -> Path:
    (run_directory / STAGING_DIRECTORY_NAME).mkdir(exist_ok=True)
    return run_directory / STAGING_DIRECTORY_NAME / os.urandom(8).hex()


@contextmanager
def _create_output(
    path: Path, run_config: RunConfig, staging_path: Path | None = None
) -> Iterator[EvidenceWriter]:
    with (
        replace_file(path, sync=False, temporary_path=staging_path) as temporary_path,
        temporary_path.open("wb") as file,
    ):
        yield EvidenceWriter(file, run_config.plan.end)


def _decode_path(path: bytes) -> Path:
    return Path(os.fsdecode(path))


def _load_input(run_directory: Path, commands: tuple[Command, ...]) -> tuple[RunConfig, FlowTable]:
    run_config = ChangedInputs(run_directory).load_input(list_changes(commands))
    run_config = replace(run_config, commands=commands)
    return run_config, FlowTable(run_config)


def _export_store(task: ExportStore, read_chunks: ChunkReader) -> Steps:
    run_directory = _decode_path(task.run_directory)
    path = get_ledger_path(run_directory / "ledger", task.node)
    chunks = _read_closed_ledger(_decode_path(task.store_directory), read_chunks)
    commands = encode_ledger_commands(run_directory, task.node)
    with replace_file(path, temporary_path=_choose_staging_path(run_directory)) as staging_path:
        yield from write_batches(chunks, staging_path, is_forced=task.is_forced, commands=commands)


class _SuspendedTask:
    """A task that began on a live store. After any error, it must run again on the closed one."""

    def __init__(self, store_directory: Path, create_steps: Callable[[ChunkReader], Steps]) -> None:
        self._tail = LedgerTail(store_directory)
        self._steps = create_steps(lambda _: self._tail.read_chunks())
        self._required_row_count = 0
        self._has_failed = False

    def run_available_steps(self) -> None:
        try:
            while (
                not self._has_failed
                and self._tail.count_available_rows() >= self._required_row_count
            ):
                self._required_row_count = next(self._steps)
                release_free_memory()
        except (StoreError, OSError):
            self._has_failed = True

    def run_remaining_steps(self) -> bool:
        """Return whether the task has written its result."""
        self._tail.is_store_closed = True
        with suppress(StoreError, OSError), closing(self._tail), closing(self._steps):
            if not self._has_failed:
                list(self._steps)
                return True
        return False

    def close(self) -> None:
        self._steps.close()
        self._tail.close()


class TaskRunner:
    """Runs tasks, and caches the files that they have in common.

    `add_progress` takes the bytes of exported ledgers that have been audited since its last call.
    """

    def __init__(self, add_progress: Callable[[float], None] = lambda _: None) -> None:
        self._add_progress = add_progress
        self._load_input = lru_cache(maxsize=1)(_load_input)
        self._input_lock = threading.Lock()
        self._open_stage = cache(open_stage)
        self._suspended_tasks: dict[str, _SuspendedTask] = {}  # by `repr` of the task
        self._changes: tuple[Command, ...] = ()  # of the input with which those have begun

    def run_task(self, task: Task) -> None:
        if isinstance(task, AuditPartitions):
            self._audit_partitions(task)
        elif isinstance(task, AdvanceTask):
            with suppress(OSError):  # the store is being replaced
                self._advance_task(task.task)
        else:
            self._discard_outdated_tasks(task)
            suspended = self._suspended_tasks.pop(repr(task), None)
            if suspended is None or not suspended.run_remaining_steps():
                list(self._create_steps(task, read_ledger_chunks))

    def _get_input(self, run_directory: Path) -> tuple[RunConfig, FlowTable]:
        """Load the input once, however many threads need it."""
        with self._input_lock:
            return self._load_input(run_directory, read_run_commands(run_directory))

    def _discard_outdated_tasks(self, task: StoreTask) -> None:
        """Make the suspended tasks begin again if an `apply` command has changed the input."""
        changes = read_run_commands(_decode_path(task.run_directory))
        if changes != self._changes:
            self._changes = changes
            while self._suspended_tasks:
                self._suspended_tasks.popitem()[1].close()

    def _advance_task(self, task: StoreTask) -> None:
        self._discard_outdated_tasks(task)
        if repr(task) not in self._suspended_tasks:
            if isinstance(task, ExportStore):
                directory = task.store_directory
            else:
                (directory,) = task.store_directories.values()
            self._suspended_tasks[repr(task)] = _SuspendedTask(
                _decode_path(directory), partial(self._create_steps, task)
            )
        self._suspended_tasks[repr(task)].run_available_steps()

    def _create_steps(self, task: StoreTask, read_chunks: ChunkReader) -> Steps:
        if isinstance(task, ExportStore):
            return _export_store(task, read_chunks)
        return self._audit_nodes(task, read_chunks)

    def _audit_nodes(self, task: AuditNodes, read_chunks: ChunkReader) -> Steps:
        run_directory = _decode_path(task.run_directory)
        run_config, flows = self._get_input(run_directory)

        def read_node(node: int) -> Iterable[IntArray]:
            if directory := task.store_directories.get(node):
                return map(view_rows, read_chunks(_decode_path(directory)))
            return read_rows(run_directory / "ledger", node, self._add_progress)

        path = _decode_path(task.evidence_directory) / f"{task.nodes[0]:05d}.{LOCAL_STAGE}"
        staging_path = _choose_staging_path(run_directory) if task.store_directories else None
        result = StageResult()
        with _create_output(path, run_config, staging_path) as writer:
            yield from audit_nodes(
                run_config, flows, task.nodes, read_node, writer.add_shard, result
            )
            writer.finish(result)

    def _audit_partitions(self, task: AuditPartitions) -> None:
        run_config, flows = self._get_input(_decode_path(task.run_directory))
        directory = _decode_path(task.evidence_directory)
        files, shared_tables = self._open_stage(directory, LOCAL_STAGE)
        try:
            evidence = read_partitions(files, task.group, task.start, task.end) | shared_tables
        except ZstdError as error:
            raise CorruptStoreError(f"a file in {directory} is damaged: {error}") from error
        findings = Findings(run_config.plan)
        if task.group == "bundles":
            metrics = audit_bundles(flows, evidence, findings)
        else:
            evidence |= self._open_stage(directory, "bundles").shared_tables
            metrics = audit_bursts(evidence, findings)
        with _create_output(directory / f"{task.start:05d}.{task.group}", run_config) as writer:
            writer.add_shared(metrics)
            writer.finish(StageResult(findings.tally))


def _write_reply(reply: TaskFailure | float | None) -> None:
    sys.stdout.buffer.write(msgspec.json.encode(reply) + b"\n")
    sys.stdout.buffer.flush()


def main() -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # exit silently if the parent has been killed
    reduce_garbage_collection()
    runner = TaskRunner(_write_reply)
    for line in sys.stdin.buffer:
        failure = None
        try:
            runner.run_task(msgspec.json.decode(line, type=Task))
        except StoreError as error:
            failure = TaskFailure(os.fsencode(str(error)), True)
        except OSError as error:
            path = error.filename and os.fsencode(str(error.filename))
            failure = TaskFailure(
                os.fsencode(error.strerror or str(error)), False, error.errno, path
            )
        _write_reply(failure)


if __name__ == "__main__":
    main()
