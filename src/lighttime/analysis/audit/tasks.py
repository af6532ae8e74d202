"""The units of parallel work on a run directory. Every task writes its result to a file.

As a program, this module runs the task on each line of its input and answers with a line.
"""

import os
import signal
import sys
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from functools import cache
from pathlib import Path
from typing import Final, NamedTuple

import msgspec

from lighttime.analysis.audit.evidence import Evidence, StageResult, merge_evidence
from lighttime.analysis.audit.evidence_file import (
    EvidenceFile,
    EvidenceWriter,
    TableGroup,
    read_partitions,
)
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.stages import audit_bundles, audit_bursts, audit_nodes
from lighttime.analysis.audit.streams import FlowTable
from lighttime.ledger.columns import split_host_rows, view_rows
from lighttime.ledger.export import export_ledger
from lighttime.ledger.row_reader import read_rows
from lighttime.ledger.schema import END
from lighttime.plan.file_system import replace_file
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.errors import CorruptStoreError, StoreError
from lighttime.store.ledger_archive import read_ledger_chunks

LOCAL_STAGE: Final = "nodes"  # the file suffix of `AuditNodes`; `AuditPartitions` uses its group


# Paths are `os.fsencode` values, because they need not be UTF-8.
class ExportStore(msgspec.Struct, tag=True):
    store_directory: bytes
    ledger_directory: bytes
    node: int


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


Task = ExportStore | AuditNodes | AuditPartitions


class TaskFailure(msgspec.Struct):
    message: str
    is_store_error: bool


class StageOutput(NamedTuple):
    files: list[EvidenceFile]
    shared_tables: Evidence


def open_stage(evidence_directory: Path, stage: str) -> StageOutput:
    files = [EvidenceFile(path) for path in sorted(evidence_directory.glob(f"*.{stage}"))]
    return StageOutput(files, merge_evidence([file.read_shared() for file in files] or [{}]))


def _read_closed_ledger(store_directory: Path) -> Iterator[bytes]:
    """An old copy of a closed store, or one with a truncated log, is valid but lacks END."""
    has_ended = False
    for chunk in read_ledger_chunks(store_directory):
        if len(rows := split_host_rows(view_rows(chunk))[0]):
            has_ended = rows[-1, 1] == END
        yield chunk
    if not has_ended:
        raise CorruptStoreError(f"the ledger in {store_directory} has no END record")


@contextmanager
def _create_output(path: Path, run_config: RunConfig) -> Iterator[EvidenceWriter]:
    with replace_file(path, sync=False) as temporary_path, temporary_path.open("wb") as file:
        yield EvidenceWriter(file, run_config.plan.end)


def _decode_path(path: bytes) -> Path:
    return Path(os.fsdecode(path))


def _load_input(run_directory: Path) -> tuple[RunConfig, FlowTable]:
    run_config = load_run_config(run_directory / "input")
    return run_config, FlowTable(run_config.plan)


class TaskRunner:
    """Runs tasks, and caches the files that they have in common."""

    def __init__(self) -> None:
        self._load_input = cache(_load_input)
        self._open_stage = cache(open_stage)

    def run_task(self, task: Task) -> None:
        if isinstance(task, ExportStore):
            chunks = _read_closed_ledger(_decode_path(task.store_directory))
            export_ledger(chunks, _decode_path(task.ledger_directory), task.node)
        elif isinstance(task, AuditNodes):
            self._audit_nodes(task)
        else:
            self._audit_partitions(task)

    def _audit_nodes(self, task: AuditNodes) -> None:
        run_directory = _decode_path(task.run_directory)
        run_config, flows = self._load_input(run_directory)

        def read_node(node: int) -> Iterable[IntArray]:
            if directory := task.store_directories.get(node):
                return map(view_rows, read_ledger_chunks(_decode_path(directory)))
            return read_rows(run_directory / "ledger", node)

        path = _decode_path(task.evidence_directory) / f"{task.nodes[0]:05d}.{LOCAL_STAGE}"
        with _create_output(path, run_config) as writer:
            writer.finish(audit_nodes(run_config, flows, task.nodes, read_node, writer.add_shard))

    def _audit_partitions(self, task: AuditPartitions) -> None:
        run_config, flows = self._load_input(_decode_path(task.run_directory))
        directory = _decode_path(task.evidence_directory)
        files, shared_tables = self._open_stage(directory, LOCAL_STAGE)
        evidence = read_partitions(files, task.group, task.start, task.end) | shared_tables
        findings = Findings(run_config.plan)
        if task.group == "bundles":
            metrics = audit_bundles(flows, evidence, findings)
        else:
            evidence |= self._open_stage(directory, "bundles").shared_tables
            metrics = audit_bursts(evidence, findings)
        with _create_output(directory / f"{task.start:05d}.{task.group}", run_config) as writer:
            writer.add_shared(metrics)
            writer.finish(StageResult(findings.tally))


def main() -> None:
    signal.signal(signal.SIGPIPE, signal.SIG_DFL)  # exit silently if the parent has been killed
    runner = TaskRunner()
    for line in sys.stdin.buffer:
        failure = None
        try:
            runner.run_task(msgspec.json.decode(line, type=Task))
        except (StoreError, OSError) as error:
            failure = TaskFailure(str(error), isinstance(error, StoreError))
        sys.stdout.buffer.write(msgspec.json.encode(failure) + b"\n")
        sys.stdout.buffer.flush()


if __name__ == "__main__":
    main()
