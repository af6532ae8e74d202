"""The units of parallel work on a run directory. Every task writes its result to a file.

As a program, this module runs the task on each line of its input and answers with a line.
"""

import os
import sys
from functools import cache
from pathlib import Path
from typing import Final

import msgspec

from lighttime.analysis.audit.evidence import Evidence, ShardResult, merge_evidence
from lighttime.analysis.audit.evidence_file import EvidenceFile, write_evidence
from lighttime.analysis.audit.stages import audit_partition, audit_shard
from lighttime.analysis.audit.streams import FlowTable
from lighttime.ledger.export import export_ledger
from lighttime.ledger.reader import read_columns
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.errors import StoreError
from lighttime.store.ledger_archive import read_ledger_chunks

MAX_PARTITION_COUNT: Final = 127


# Paths are `os.fsencode` values, because they need not be UTF-8.
class ExportStore(msgspec.Struct, tag=True):
    store_directory: bytes
    ledger_directory: bytes
    node: int


class AuditShard(msgspec.Struct, tag=True):
    run_directory: bytes
    evidence_directory: bytes
    nodes: list[int]


class AuditPartition(msgspec.Struct, tag=True):
    run_directory: bytes
    evidence_directory: bytes
    partition: int


Task = ExportStore | AuditShard | AuditPartition


class TaskFailure(msgspec.Struct):
    message: str
    is_store_error: bool


def count_partitions(run_config: RunConfig) -> int:
    return min(MAX_PARTITION_COUNT, len(run_config.plan.nodes))


def get_partition_path(evidence_directory: Path, partition: int) -> Path:
    return evidence_directory / f"{partition:05d}.partition"


def open_shards(evidence_directory: Path) -> tuple[list[EvidenceFile], Evidence]:
    """Return the files of all shards, and their shared tables."""
    files = [EvidenceFile(path) for path in sorted(evidence_directory.glob("*.shard"))]
    return files, merge_evidence([file.read_shared() for file in files]) if files else {}


def _decode_path(path: bytes) -> Path:
    return Path(os.fsdecode(path))


def _load_input(run_directory: Path) -> tuple[RunConfig, FlowTable]:
    run_config = load_run_config(run_directory / "input")
    return run_config, FlowTable(run_config.plan)


class TaskRunner:
    """Runs tasks, and caches the files that they have in common."""

    def __init__(self) -> None:
        self._load_input = cache(_load_input)
        self._open_shards = cache(open_shards)

    def run_task(self, task: Task) -> None:
        if isinstance(task, ExportStore):
            chunks = read_ledger_chunks(_decode_path(task.store_directory))
            export_ledger(chunks, _decode_path(task.ledger_directory), task.node)
            return
        run_directory = _decode_path(task.run_directory)
        evidence_directory = _decode_path(task.evidence_directory)
        run_config, flows = self._load_input(run_directory)
        if isinstance(task, AuditShard):
            result, evidence = audit_shard(
                run_config,
                flows,
                task.nodes,
                lambda node: read_columns(run_directory / "ledger", node),
            )
            path = evidence_directory / f"{task.nodes[0]:05d}.shard"
            write_evidence(path, result, evidence, count_partitions(run_config))
        else:
            files, shared = self._open_shards(evidence_directory)
            evidence = merge_evidence([file.read_partition(task.partition) for file in files])
            tally, metrics = audit_partition(run_config, flows, evidence | shared)
            path = get_partition_path(evidence_directory, task.partition)
            write_evidence(path, ShardResult({}, 0, tally), metrics, partition_count=0)


def main() -> None:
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
