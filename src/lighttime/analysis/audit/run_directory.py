"""Exports and audits a run directory in parallel, with a bounded number of records in memory."""

import os
import tempfile
import time
from collections.abc import Iterable, Mapping
from contextlib import closing
from pathlib import Path
from typing import Final

from lighttime.analysis.audit import tasks
from lighttime.analysis.audit.evidence_file import EvidenceFile
from lighttime.analysis.audit.task_pool import TaskPool
from lighttime.analysis.audit.verdict import build_summary
from lighttime.analysis.summary import Summary, write_summary
from lighttime.ledger.columns import LedgerError
from lighttime.ledger.export import get_ledger_path
from lighttime.plan.constants import SECOND
from lighttime.plan.file_system import sync_path
from lighttime.scenario.run_config_files import load_run_config

# Parquet bytes per shard, unless it is a single node. A record takes about 20 bytes.
SHARD_SIZE: Final = 10_000_000
# Below these limits, starting worker processes takes longer than it saves (journal/audit.md).
MIN_SIZE_FOR_PROCESSES: Final = 50_000_000
MIN_STORES_FOR_PROCESSES: Final = 64


def export_stores(store_directories: Mapping[int, Path], ledger_directory: Path) -> None:
    """Export the ledger of each node's closed store; an unreadable one raises `StoreError`."""
    ledger_directory.mkdir(parents=True, exist_ok=True)
    uses_processes = len(store_directories) >= MIN_STORES_FOR_PROCESSES
    with closing(TaskPool(uses_processes=uses_processes)) as pool:
        pool.run_tasks(
            tasks.ExportStore(os.fsencode(directory), os.fsencode(ledger_directory), node)
            for node, directory in store_directories.items()
        )
    sync_path(ledger_directory)


def _measure_ledgers(run_directory: Path, nodes: Iterable[int]) -> dict[int, int]:
    """Return each node's file size; a missing file has size 0, and its shard reports it."""
    paths = {node: get_ledger_path(run_directory / "ledger", node) for node in nodes}
    return {node: path.stat().st_size if path.exists() else 0 for node, path in paths.items()}


def _group_nodes(sizes: dict[int, int]) -> list[list[int]]:
    """Return shards of at most SHARD_SIZE bytes, largest nodes first."""
    shards: list[list[int]] = []
    free_size = -1
    for node, size in sorted(sizes.items(), key=lambda item: -item[1]):
        if size > free_size:
            shards.append([])
            free_size = SHARD_SIZE
        shards[-1].append(node)
        free_size -= size
    return [sorted(shard) for shard in shards]


def audit_nodes(
    pool: TaskPool, run_directory: Path, nodes: Iterable[int], evidence_directory: Path
) -> None:
    """Run the local stage, which reads the input and only the ledgers of `nodes`."""
    directories = os.fsencode(run_directory), os.fsencode(evidence_directory)
    shards = _group_nodes(_measure_ledgers(run_directory, nodes))
    pool.run_tasks(tasks.AuditShard(*directories, shard) for shard in shards)


def audit_evidence(pool: TaskPool, run_directory: Path, evidence_directory: Path) -> Summary:
    """Run the cross-node stage, which reads the input and the files of `audit_nodes`."""
    run_config = load_run_config(run_directory / "input")
    shards, shared = tasks.open_shards(evidence_directory)
    nodes = sorted(node for shard in shards for node in shard.result.digests)
    if nodes != list(range(len(run_config.plan.nodes))):
        raise LedgerError(f"{evidence_directory}: the evidence does not cover each node once")
    directories = os.fsencode(run_directory), os.fsencode(evidence_directory)
    partitions = range(tasks.count_partitions(run_config))
    pool.run_tasks(tasks.AuditPartition(*directories, index) for index in partitions)
    files = [
        EvidenceFile(tasks.get_partition_path(evidence_directory, index)) for index in partitions
    ]
    results = [(file.result.tally, file.read_shared()) for file in files]
    return build_summary(run_config, [shard.result for shard in shards], shared, results)


def summarize_run(run_directory: Path) -> Summary:
    """Audit RUN/ledger against RUN/input. The run directory is only read."""
    nodes = range(len(load_run_config(run_directory / "input").plan.nodes))
    size = sum(_measure_ledgers(run_directory, nodes).values())
    with (
        tempfile.TemporaryDirectory(prefix="lighttime-audit-") as name,
        closing(TaskPool(uses_processes=size >= MIN_SIZE_FOR_PROCESSES)) as pool,
    ):
        audit_nodes(pool, run_directory, nodes, Path(name))
        return audit_evidence(pool, run_directory, Path(name))


def audit_run(
    run_directory: Path, start_time: float | None = None, stop_time: int | None = None
) -> Summary:
    """Audit a run and write its summary.

    The run began at `time.monotonic()` value `start_time`. `stop_time` is the plan time that all
    nodes had reached, if they were stopped before the plan's end.
    """
    summary = summarize_run(run_directory)
    if stop_time is not None:
        summary.is_stopped, summary.plan_time_s = True, stop_time / SECOND
    if start_time is not None:
        summary.wall_time_s = time.monotonic() - start_time
    write_summary(summary, run_directory)
    return summary
