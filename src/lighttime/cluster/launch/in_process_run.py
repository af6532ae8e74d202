"""Fills a run directory with the in-process driver."""

import os
import shutil
import time
from collections.abc import Iterable
from contextlib import ExitStack, closing, nullcontext
from pathlib import Path
from threading import Event
from typing import Final

from lighttime.analysis.audit.run_directory import StoreExporter
from lighttime.cluster.errors import RunError, retry_on_full_disk
from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.interrupts import defer_interrupts
from lighttime.cluster.launch.monitor import StatusCallback
from lighttime.cluster.launch.status import build_run_status
from lighttime.cluster.local.host_state import HostState, NodeStatus
from lighttime.cluster.manifest import read_manifest, update_manifest
from lighttime.emulator.context import PHASE_CLOSED, PHASE_RUNNING
from lighttime.emulator.driver import Driver, list_step_ends
from lighttime.emulator.shards.driver import choose_job_count, open_driver
from lighttime.plan.cgroup import count_usable_cores
from lighttime.plan.file_system import sync_tree
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.errors import StoreError
from lighttime.store.file_io import create_directory
from lighttime.store.ledger_spool import LedgerSpool

_SPOOL_DIRECTORY_NAME: Final = "spool"
_STATUS_INTERVAL_S: Final = 0.25


def _read_statuses(driver: Driver, phase: int) -> list[NodeStatus]:
    return [
        NodeStatus(node=node, pid=os.getpid(), phase=phase, plan_time=driver.now, **item._asdict())
        for node, item in enumerate(driver.list_counters())
    ]


def _spool_ledgers(directory: Path, spools: list[LedgerSpool], ledgers: Iterable[bytes]) -> None:
    for spool, rows in zip(spools, ledgers, strict=True):
        spool.add_rows(rows)
        if spool.is_write_due():
            retry_on_full_disk(directory, spool.write_rows)


def _replay_plan(
    run_directory: Path,
    state: HostState,
    spools: list[LedgerSpool],
    stop_requested: Event,
    on_status: StatusCallback,
) -> list[NodeStatus]:
    """Write each node's whole ledger to its spool, and return the statuses of the closed nodes."""
    directory, manifest = state.directory, read_manifest(state.directory)
    run_config = load_run_config(state.input_directory)
    job_count = manifest.job_count or choose_job_count(len(spools), count_usable_cores())
    # With several jobs, this process runs no compiled code, and must not wait for a paused shard.
    guard_step = defer_interrupts if job_count == 1 else nullcontext
    with ExitStack() as resources:
        with guard_step():
            driver = resources.enter_context(
                open_driver(run_config, job_count, state.capture_directory)
            )
        status_time = 0.0
        for end in 0, *list_step_ends(manifest.plan_end):
            with guard_step():
                driver.run_until(end)
            if time.monotonic() >= status_time:
                _spool_ledgers(directory, spools, driver.take_ledger_rows())
                status_time = time.monotonic() + _STATUS_INTERVAL_S
                if (
                    stop_requested.is_set()
                    or read_manifest(run_directory, state.run_id).is_stopping
                ):
                    break
                status = HostStatus(epoch=0, nodes=_read_statuses(driver, PHASE_RUNNING))
                state.write_snapshot(status.nodes)
                on_status(build_run_status(run_directory, manifest, [status]))
        with guard_step():
            last_rows = driver.close()
    for spool, rows in zip(spools, last_rows, strict=True):
        spool.add_rows(rows)
        retry_on_full_disk(directory, spool.write_rows)
    return _read_statuses(driver, PHASE_CLOSED)


def simulate_run(
    run_directory: Path, directory: Path, stop_requested: Event, on_status: StatusCallback
) -> None:
    """Replay from plan time 0 until the plan's end or a stop, and write RUN/ledger.

    `directory` is the result of `open_run(run_directory)`.
    """
    layout = read_manifest(directory).layout
    state = HostState(directory, layout.run_id)
    spool_directory = directory / _SPOOL_DIRECTORY_NAME
    shutil.rmtree(spool_directory, ignore_errors=True)  # that of an interrupted run
    stores = {node: spool_directory / str(node) for node in range(len(layout.node_names))}
    with closing(StoreExporter(stores, directory)) as exporter:
        exporter.follow_stores()
        spools = list(map(LedgerSpool, stores.values()))
        closed_nodes = _replay_plan(run_directory, state, spools, stop_requested, on_status)
        read_manifest(run_directory, state.run_id)
        create_directory(state.ledger_directory)
        try:
            retry_on_full_disk(directory, exporter.export_stores)
        except StoreError as error:
            raise RunError(str(error)) from error
    shutil.rmtree(spool_directory)
    if state.capture_directory.exists():
        sync_tree(state.capture_directory)
    plan_time = closed_nodes[0].plan_time
    update_manifest(
        run_directory, run_id=state.run_id, closed_nodes=closed_nodes, plan_time=plan_time
    )
