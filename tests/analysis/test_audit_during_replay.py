"""An export and audit that begin on live stores give the results of the closed stores."""

import os
import shutil
from contextlib import ExitStack, closing
from pathlib import Path

import numpy as np
import pytest

from lighttime.analysis.audit import stages, store_follower, tasks
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.audit.run_directory import StoreExporter, audit_run, summarize_run
from lighttime.analysis.audit.task_pool import Worker
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger import export, row_reader, schema
from lighttime.ledger.columns import view_rows
from lighttime.plan.constants import HOUR
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import save_run_config
from lighttime.store.disk import DiskStore
from lighttime.store.errors import StoreError
from tests.support.cluster import wait_until


@pytest.fixture(scope="module")
def run_config():
    return build_run_config(generate_halcyon(1, days=1), duration=HOUR, payload_mode="virtual")


@pytest.fixture(scope="module")
def ledgers(run_config):
    return run_in_process(run_config)


def split_commits(ledger, part_count=12):
    rows = view_rows(ledger)
    ends = np.flatnonzero(rows[:, 1] == schema.COMMIT) + 1
    return [part.tobytes() for part in np.split(rows, ends[:: len(ends) // part_count + 1])]


def append_chunks(directory, chunks):
    with closing(DiskStore(directory)) as store:
        store.recover()
        for chunk in chunks:
            store.commit(b"", chunk, snapshot=True, wait=True)


class SuspendedRun:
    """All stores have most of their commits, and each task has advanced as far as it can."""

    def __init__(self, directory, run_config, ledgers):
        save_run_config(run_config, directory / "input")
        self.directory = directory
        self.stores = [directory / f"store{node}" for node in range(len(ledgers))]
        self.runner = tasks.TaskRunner()
        self.pending = []
        paths = os.fsencode(directory), os.fsencode(directory / "ledger/evidence")
        for node, store in enumerate(self.stores):
            chunks = split_commits(ledgers[node])
            append_chunks(store, chunks[:-2])
            self.pending += [
                tasks.AuditNodes(*paths, [node], {node: os.fsencode(store)}),
                tasks.ExportStore(paths[0], os.fsencode(store), node),
            ]
            for task in self.pending[-2:]:
                self.runner.run_task(tasks.AdvanceTask(task))
            append_chunks(store, chunks[-2:])

    def finish_audit(self):
        (self.directory / "ledger/evidence").mkdir(parents=True)
        with ExitStack() as stack:  # every task runs, even after an error
            for task in self.pending:
                stack.callback(self.runner.run_task, task)
        return audit_run(self.directory)


@pytest.fixture
def suspended_run(tmp_path, monkeypatch, run_config, ledgers):
    monkeypatch.setattr(stages, "SECTION_ROW_COUNT", 200)
    for module in (export, row_reader):
        monkeypatch.setattr(module, "BATCH_ROW_COUNT", 256)

    def open_with_small_buffer(path, mode="r", buffering=4096, *arguments, **options):
        """The default buffer of Python 3.14, 128 KiB, would hold all output of the tasks."""
        return open(path, mode, buffering, *arguments, **options)

    monkeypatch.setattr(Path, "open", open_with_small_buffer)
    return SuspendedRun(tmp_path, run_config, ledgers)


def find_busiest_node(ledgers):
    return ledgers.index(max(ledgers, key=len))


def test_suspended_tasks_continue(suspended_run, monkeypatch, run_config, ledgers):
    monkeypatch.setattr(tasks, "read_ledger_chunks", pytest.fail)
    assert max(path.stat().st_size for path in suspended_run.directory.glob("staging/*")) > 4000
    expected = audit_ledgers(run_config, ledgers)
    assert suspended_run.finish_audit() == expected == summarize_run(suspended_run.directory)


def test_replaced_store_is_read_again(suspended_run, run_config, ledgers):
    node = find_busiest_node(ledgers)
    rows = view_rows(ledgers[node])
    edited = list(ledgers)
    edited[node] = np.delete(rows, (rows[:, 1] == schema.STORE).argmax(), axis=0).tobytes()
    shutil.rmtree(suspended_run.stores[node])
    append_chunks(suspended_run.stores[node], split_commits(edited[node]))
    summary = suspended_run.finish_audit()
    assert not summary.has_passed
    assert summary.digest == audit_ledgers(run_config, edited).digest
    assert summary.digest == summarize_run(suspended_run.directory).digest


def test_damage_to_audited_records_is_detected(suspended_run, ledgers):
    with (suspended_run.stores[find_busiest_node(ledgers)] / "current/ledger").open("r+b") as file:
        file.seek(30)
        file.write(b"damage")
    with pytest.raises(StoreError, match="fails its checksum"):
        suspended_run.finish_audit()


@pytest.mark.parametrize("is_worker_killed", [False, True])
def test_followers_change_no_result(tmp_path, monkeypatch, run_config, ledgers, is_worker_killed):
    workers = []

    class RecordedWorker(Worker):
        def run_task(self, task):
            super().run_task(task)
            workers.append(self)

    monkeypatch.setattr(store_follower, "Worker", RecordedWorker)
    monkeypatch.setattr(store_follower, "MIN_ARCHIVE_SIZE", 0)
    save_run_config(run_config, tmp_path / "input")
    stores = {node: tmp_path / f"store{node}" for node in range(len(ledgers))}
    with closing(StoreExporter(stores, tmp_path)) as exporter:
        exporter.follow_stores()
        for node, directory in stores.items():
            append_chunks(directory, split_commits(ledgers[node], 3))
        wait_until(lambda: workers, "a follower's first task")
        if is_worker_killed:
            workers[0].kill()
        exporter.export_stores()
    assert audit_run(tmp_path) == audit_ledgers(run_config, ledgers) == summarize_run(tmp_path)
    assert not (tmp_path / "staging").exists()
