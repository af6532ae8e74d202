"""Exports and audits a run directory in parallel, with a bounded number of records in memory."""

import os
import shutil
import tempfile
import time
from collections.abc import Iterable, Mapping
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from itertools import chain, pairwise
from pathlib import Path
from typing import Final, get_args

import numpy as np
from zstandard import ZstdError

from lighttime.analysis.audit import tasks
from lighttime.analysis.audit.evidence import PARTITION_COUNT, StageResult
from lighttime.analysis.audit.evidence_file import TableGroup
from lighttime.analysis.audit.ledger_tail import read_archive_size
from lighttime.analysis.audit.store_follower import StoreFollower
from lighttime.analysis.audit.task_pool import MAX_WORKER_COUNT, TaskPool
from lighttime.analysis.audit.verdict import build_summary
from lighttime.analysis.summary import Summary, write_summary
from lighttime.ledger.checksum import has_valid_checksum
from lighttime.ledger.export import get_ledger_path, is_ledger_forced
from lighttime.plan.constants import SECOND
from lighttime.plan.file_system import sync_path
from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.errors import StoreError

# Compressed bytes of ledgers per task, unless it is a single node. A record takes about 15 bytes.
TASK_SIZE: Final = 8_000_000
# Rows of evidence per task, unless it is a single partition.
TASK_ROW_COUNT: Final = 150_000
# Below this size, starting worker processes takes longer than it saves (journal/audit.md).
MIN_SIZE_FOR_PROCESSES: Final = 10_000_000
# An estimate of the compressed size of the records that a store has not archived.
_UNARCHIVED_SIZE: Final = 150_000
_CORES_PER_FOLLOWER: Final = 4


def _get_evidence_directory(run_directory: Path) -> Path:
    """Return the directory of the hosts' local results, which is collected with the ledgers."""
    return run_directory / "ledger" / "evidence"


def _measure_file(path: Path) -> int:
    """A missing file has size 0; the task that reads it reports it."""
    return path.stat().st_size if path.exists() else 0


def _create_pool(size: int) -> closing[TaskPool]:
    worker_count = max(4, size // TASK_SIZE)
    return closing(TaskPool(worker_count, uses_processes=size >= MIN_SIZE_FOR_PROCESSES))


def _group_nodes(sizes: dict[int, int]) -> list[list[int]]:
    """Return groups of at most TASK_SIZE bytes, largest nodes first."""
    groups: list[list[int]] = []
    free_size = -1
    for node, size in sorted(sizes.items(), key=lambda item: -item[1]):
        if size > free_size:
            groups.append([])
            free_size = TASK_SIZE
        groups[-1].append(node)
        free_size -= size
    return [sorted(group) for group in groups]


class StoreExporter:
    """Exports the ledgers of one host's stores, and runs the audit's local stage on them."""

    def __init__(
        self, store_directories: Mapping[int, Path], run_directory: Path, *, is_forced: bool = False
    ) -> None:
        self.store_directories = store_directories
        self._is_forced = is_forced
        self._run_directory = run_directory
        self._followers: list[StoreFollower] = []

    def follow_stores(self) -> None:
        """Begin in the background, while the nodes run. Only `export_stores` writes results."""
        core_count = min(MAX_WORKER_COUNT, len(os.sched_getaffinity(0)))
        count = -(-core_count // _CORES_PER_FOLLOWER)
        items = list(self.store_directories.items())
        self._followers = [
            StoreFollower(dict(items[index::count]), lambda node: self._list_tasks([node]))
            for index in range(min(count, len(items)))
        ]

    def export_stores(self) -> None:
        """Write the results for the closed stores. An unreadable store raises `StoreError`."""
        evidence_directory = _get_evidence_directory(self._run_directory)
        evidence_directory.mkdir(parents=True, exist_ok=True)
        for follower in self._followers:
            follower.request_stop()
        sizes = {
            node: read_archive_size(directory) + _UNARCHIVED_SIZE
            for node, directory in self.store_directories.items()
            if not any(node in follower.archive_sizes for follower in self._followers)
        }
        groups = _group_nodes(sizes)
        # A launcher may be downloading the files of an earlier export, so those that this one
        # writes again are not deleted first.
        names = {f"{nodes[0]:05d}.{tasks.LOCAL_STAGE}" for nodes in groups}
        for path in evidence_directory.iterdir():
            if path.name not in names:
                path.unlink()
        with (
            closing(self),
            _create_pool(sum(sizes.values())) as pool,
            ThreadPoolExecutor(MAX_WORKER_COUNT) as executor,
        ):
            unfinished = executor.map(StoreFollower.finish_tasks, self._followers)
            for task_lists in (map(self._list_tasks, groups), unfinished):
                pool.run_tasks("exporting the ledgers", [*chain.from_iterable(task_lists)])
        shutil.rmtree(self._run_directory / tasks.STAGING_DIRECTORY_NAME, ignore_errors=True)
        sync_path(self._run_directory / "ledger")

    def close(self) -> None:
        while self._followers:
            self._followers.pop().close()

    def _list_tasks(self, nodes: list[int]) -> list[tasks.StoreTask]:
        run_directory = os.fsencode(self._run_directory)
        evidence_directory = os.fsencode(_get_evidence_directory(self._run_directory))
        stores = {node: os.fsencode(self.store_directories[node]) for node in nodes}
        return [
            tasks.AuditNodes(run_directory, evidence_directory, nodes, stores),
            *(
                tasks.ExportStore(run_directory, store, node, self._is_forced)
                for node, store in stores.items()
            ),
        ]


def _join_evidence(
    pool: TaskPool, run_directory: Path, evidence_directory: Path, local_stage: tasks.StageOutput
) -> Summary:
    """Run the cross-node stages on the files of the local stage."""
    stages = [local_stage]
    directories = os.fsencode(run_directory), os.fsencode(evidence_directory)
    for group in get_args(TableGroup):
        row_counts = np.sum([file.get_row_counts(group) for file in stages[0].files], axis=0)
        task_indexes = (row_counts.cumsum() - row_counts) // TASK_ROW_COUNT
        bounds = [*np.unique(task_indexes, return_index=True)[1].tolist(), PARTITION_COUNT]
        pending = [tasks.AuditPartitions(*directories, group, *pair) for pair in pairwise(bounds)]
        pool.run_tasks(f"auditing the {group}", pending)
        stages.append(tasks.open_stage(evidence_directory, group))
    result, tables = StageResult(), {}
    for files, shared_tables in stages:
        tables.update(shared_tables)
        for file in files:
            result.merge_result(file.result)
    # Every ledger of a forced run has the mark, and a damaged one fails the audit anyway.
    first_path = get_ledger_path(run_directory / "ledger", 0)
    if not describe_ledger_damage(run_directory, [0]) and is_ledger_forced(first_path):
        result.tally.add_violations("evidence.forced", 1, [])
    return build_summary(load_current_input(run_directory), result, tables)


def _list_nodes(run_directory: Path) -> list[int]:
    return list(range(len(load_run_config(run_directory / "input").plan.nodes)))


def summarize_run(run_directory: Path) -> Summary:
    """Audit RUN/ledger against RUN/input. The run directory is only read."""
    sizes = {
        node: _measure_file(get_ledger_path(run_directory / "ledger", node))
        for node in _list_nodes(run_directory)
    }
    with (
        tempfile.TemporaryDirectory(prefix="lighttime-audit-") as name,
        _create_pool(sum(sizes.values())) as pool,
    ):
        directories = os.fsencode(run_directory), os.fsencode(name)
        pending = [tasks.AuditNodes(*directories, nodes) for nodes in _group_nodes(sizes)]
        pool.run_tasks("auditing the nodes", pending, sum(sizes.values()))
        local_stage = tasks.open_stage(Path(name), tasks.LOCAL_STAGE)
        return _join_evidence(pool, run_directory, Path(name), local_stage)


def describe_ledger_damage(run_directory: Path, nodes: Iterable[int]) -> str:
    """Verify the checksums of the ledgers of `nodes`. Return the first problem, or ""."""
    for node in nodes:
        path = get_ledger_path(run_directory / "ledger", node)
        try:
            if not has_valid_checksum(path):
                return f"{path}: the file's checksum is missing or wrong"
        except OSError as error:
            return str(error)
    return ""


def _complete_audit(run_directory: Path) -> Summary | None:
    """Audit the results of `export_stores`.

    Return None unless they are intact, cover each node once, and stand for intact ledgers.
    """
    directory = _get_evidence_directory(run_directory)
    all_nodes = _list_nodes(run_directory)
    try:
        local_stage = tasks.open_stage(directory, tasks.LOCAL_STAGE)
    except (OSError, ValueError, ZstdError):
        return None
    nodes = sorted(node for file in local_stage.files for node in file.result.digests)
    if nodes != all_nodes:
        return None
    for group in get_args(TableGroup):  # the output of an interrupted audit
        for path in directory.glob(f"*.{group}"):
            path.unlink()
    try:
        with (
            _create_pool(sum(map(_measure_file, directory.iterdir()))) as pool,
            ThreadPoolExecutor(1) as executor,
        ):
            damage = executor.submit(describe_ledger_damage, run_directory, nodes)
            summary = _join_evidence(pool, run_directory, directory, local_stage)
            return None if damage.result() else summary
    except StoreError:
        return None


def audit_run(
    run_directory: Path,
    start_time: float | None = None,
    stop_time: int | None = None,
    process_restarts: dict[str, int] | None = None,
) -> Summary:
    """Audit a run and write its summary.

    The run began at `time.monotonic()` value `start_time`. `stop_time` is the plan time that all
    nodes had reached, if they were stopped before the plan's end.
    """
    summary = _complete_audit(run_directory) or summarize_run(run_directory)
    shutil.rmtree(_get_evidence_directory(run_directory), ignore_errors=True)
    if stop_time is not None:
        summary.is_stopped, summary.plan_time_s = True, stop_time / SECOND
    if start_time is not None:
        summary.wall_time_s = time.monotonic() - start_time
    summary.process_restarts = process_restarts or {}
    write_summary(summary, run_directory)
    return summary
