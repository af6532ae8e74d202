"""Fills a run directory with the in-process driver."""

import os
import time
from pathlib import Path
from threading import Event
from typing import Final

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
from lighttime.ledger.export import export_ledgers
from lighttime.plan.file_system import sync_tree
from lighttime.plan.garbage_collection import use_replay_thresholds
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.file_io import create_directory

_STEP_COUNT: Final = 2000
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


def simulate_run(
    run_directory: Path, directory: Path, stop_requested: Event, on_status: StatusCallback
) -> None:
    """Replay from plan time 0 until the plan's end or a stop, and write RUN/ledger.

    `directory` is the result of `open_run(run_directory)`.
    """
    manifest = read_manifest(directory)
    state = HostState(directory, manifest.layout.run_id)
    run_config = load_run_config(state.input_directory)
    with use_replay_thresholds(len(run_config.plan.nodes)):
        with defer_interrupts():
            simulation = Simulation(run_config)
        capture_simulation(simulation, run_config, state.capture_directory)
        status_time = 0.0
        for step in range(_STEP_COUNT + 1):
            with defer_interrupts():
                simulation.run_until(manifest.plan_end * step // _STEP_COUNT)
            if time.monotonic() >= status_time:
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
            ledgers = {node: [rows] for node, rows in enumerate(simulation.close())}
    read_manifest(run_directory, state.run_id)
    create_directory(state.ledger_directory)
    retry_on_full_disk(directory, lambda: export_ledgers(ledgers, state.ledger_directory))
    if state.capture_directory.exists():
        sync_tree(state.capture_directory)
    closed_nodes = _read_statuses(simulation, PHASE_CLOSED)
    update_manifest(
        run_directory, run_id=state.run_id, closed_nodes=closed_nodes, plan_time=simulation.now
    )
