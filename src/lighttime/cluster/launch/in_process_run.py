"""Fills a run directory with the in-process driver."""

import os
import shutil
import time
from collections.abc import Iterable
from contextlib import closing
from pathlib import Path
from threading import Event
from typing import Final

from lighttime.analysis.audit.run_directory import StoreExporter
from lighttime.cluster.errors import retry_on_full_disk
from lighttime.cluster.host import HostStatus
from lighttime.cluster.launch.interrupts import defer_interrupts
from lighttime.cluster.launch.monitor import StatusCallback
from lighttime.cluster.launch.status import build_run_status
from lighttime.cluster.local.host_state import HostState, NodeStatus
from lighttime.cluster.manifest import read_manifest, update_manifest
from lighttime.emulator.capture.recorder import capture_simulation
from lighttime.emulator.context import PHASE_CLOSED, PHASE_RUNNING
from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import SECOND
from lighttime.plan.file_system import sync_tree
from lighttime.plan.garbage_collection import use_replay_thresholds
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.file_io import create_directory
from lighttime.store.ledger_spool import LedgerSpool

_SPOOL_DIRECTORY_NAME: Final = "spool"
_MIN_STEP_COUNT: Final = 2000
_MAX_STEP_DURATION: Final = 3600 * SECOND  # the ledger rows of a step are in memory
_STATUS_INTERVAL_S: Final = 0.25


def _read_statuses(simulation: Simulation, phase: int) -> list[NodeStatus]:
    return [
        NodeStatus(
            node=node.index,
            pid=os.getpid(),
            phase=phase,
            plan_time=simulation.now,
            delivered_count=node.agent.delivery.delivered_count,
            delivered_bytes=node.agent.delivery.delivered_size,
            stored_bytes=node.agent.custodian.budget.used,
        )
        for node in simulation.nodes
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
    with use_replay_thresholds(len(spools)):
        with defer_interrupts():
            simulation = Simulation(run_config)
        capture_simulation(simulation, run_config, state.capture_directory)
        status_time = 0.0
        step_count = max(_MIN_STEP_COUNT, manifest.plan_end // _MAX_STEP_DURATION)
        for step in range(step_count + 1):
            with defer_interrupts():
                simulation.run_until(manifest.plan_end * step // step_count)
            if time.monotonic() >= status_time:
                ledgers = (store.take_ledger_rows() for store in simulation.stores)
                _spool_ledgers(directory, spools, ledgers)
                status_time = time.monotonic() + _STATUS_INTERVAL_S
                if (
                    stop_requested.is_set()
                    or read_manifest(run_directory, state.run_id).is_stopping
                ):
                    break
                status = HostStatus(epoch=0, nodes=_read_statuses(simulation, PHASE_RUNNING))
                state.write_snapshot(status.nodes)
                on_status(build_run_status(run_directory, manifest, [status]))
        with defer_interrupts():
            last_rows = simulation.close()
    for spool, rows in zip(spools, last_rows, strict=True):
        spool.add_rows(rows)
        retry_on_full_disk(directory, spool.write_rows)
    return _read_statuses(simulation, PHASE_CLOSED)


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
        retry_on_full_disk(directory, exporter.export_stores)
    shutil.rmtree(spool_directory)
    if state.capture_directory.exists():
        sync_tree(state.capture_directory)
    plan_time = closed_nodes[0].plan_time
    update_manifest(
        run_directory, run_id=state.run_id, closed_nodes=closed_nodes, plan_time=plan_time
    )
