"""Compare a coordinated checkpoint of pickled nodes with replaying them from plan time 0.

    python journal/experiments/serialized_checkpoints.py SCENARIO PLAN_HOURS

It runs on the interpreted source only; see journal/exact-recovery.md.
"""

import io
import pickle
import sys
import time
from pathlib import Path

import numpy as np

from lighttime.emulator.in_process import Simulation
from lighttime.ledger.writer import LedgerWriter
from lighttime.plan.constants import HOUR
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.store.memory import MemoryStore


def main():
    sys.setrecursionlimit(100_000)
    run_config = build_run_config(load_scenario(Path(sys.argv[1])), payload_mode="virtual")
    simulation = Simulation(run_config)
    start = time.process_time()
    simulation.run_until(int(float(sys.argv[2]) * HOUR))
    print(f"replay: {time.process_time() - start:.2f} s")
    plan = run_config.plan
    inputs = [run_config, plan, plan.contacts, run_config.actual, run_config.radio, *plan.flows]
    shared = {id(item): item for item in (*inputs, run_config.settings, run_config.routing_tables)}

    class Pickler(pickle.Pickler):
        def persistent_id(self, item):
            # Views cannot be pickled, and arrays may be shared, so a real design needs more here.
            if isinstance(item, memoryview | np.ndarray | MemoryStore | LedgerWriter):
                shared[id(item)] = item
            return id(item) if id(item) in shared else None

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, key):
            return shared[key]

    file = io.BytesIO()
    start = time.process_time()
    Pickler(file).dump(simulation.nodes)
    print(f"checkpoint: {time.process_time() - start:.2f} s, {file.tell() / 1e6:.1f} MB")
    start = time.process_time()
    Unpickler(io.BytesIO(file.getvalue())).load()
    print(f"restore: {time.process_time() - start:.2f} s")


if __name__ == "__main__":
    main()
