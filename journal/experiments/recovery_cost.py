"""Measure the cost of frame logs or checkpoints within one run, which cancels a VM's slow noise.

    python journal/experiments/recovery_cost.py SCENARIO logs|checkpoints PHASE_SECONDS

It needs a build with recovery_off.patch, and `benchmarks` on PYTHONPATH. The mechanism is on in
the even phases of the wall clock. See journal/exact-recovery.md.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import numpy as np
from recovery import LIGHTTIME, MeasuredRun

from lighttime.emulator.sync.table import SyncTable

scenario, mechanism, phase_seconds = sys.argv[1], sys.argv[2], float(sys.argv[3])
os.environ["LIGHTTIME_CHECKPOINT_SECONDS"] = str(2 * phase_seconds if mechanism != "logs" else 1e9)
os.environ["LOG_PHASE_SECONDS"] = str(phase_seconds if mechanism == "logs" else 0)
with tempfile.TemporaryDirectory() as directory:
    command = [*LIGHTTIME, "run", scenario, "--payload", "virtual", "--out", f"{directory}/run"]
    launcher = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    run = MeasuredRun(launcher, Path(directory, "run"))
    run.wait_for_plan_time(0.05 * run.traffic_end)
    table = SyncTable(run.host.state.runtime_directory, len(run.rows))
    time.sleep(-time.time() % (2 * phase_seconds))
    plan_times = [table.progress_times.min()]
    while plan_times[-1] < run.traffic_end:
        time.sleep(-time.time() % phase_seconds)
        plan_times.append(table.progress_times.min())
    launcher.wait()
advances = np.diff(plan_times[:-1])
on, off = advances[: len(advances) // 2 * 2].reshape(-1, 2).T
error = (off - on).std() / len(on) ** 0.5 / on.mean()
print(f"{mechanism}: {off.sum() / on.sum() - 1:+.1%} +- {error:.1%} in {len(on)} pairs of phases")
