"""Pickle compiled nodes through mypyc's private allocator, and restore them.

    python journal/experiments/compiled_checkpoints.py SCENARIO PLAN_HOURS

See journal/exact-recovery.md.
"""

import ctypes
import io
import pickle
import sys
import time
import types
from collections import Counter
from pathlib import Path

import numpy as np

from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import HOUR
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.store.memory import MemoryStore

TP_METHODS_SLOT = 64
get_slot = ctypes.pythonapi.PyType_GetSlot
get_slot.argtypes = [ctypes.py_object, ctypes.c_int]
get_slot.restype = ctypes.POINTER(ctypes.c_void_p)


def allocate_object(native_class):
    """mypyc's allocator is the first entry of `tp_methods`, and Python code cannot call it."""
    methods = get_slot(native_class, TP_METHODS_SLOT)
    return ctypes.PYFUNCTYPE(ctypes.py_object, ctypes.py_object)(methods[1])(native_class)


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
    skipped = Counter()  # objects that a real checkpoint would have to encode too

    def is_unsupported(item):
        name = type(item).__name__
        if isinstance(item, types.FunctionType):
            return "<" in item.__qualname__
        return (
            isinstance(item, memoryview | np.ndarray | MemoryStore)
            or name.endswith(("_obj", "_env"))  # a compiled closure
            or name in ("TableRing", "ReferenceType", "mmap", "Struct", "BytesWriter")
        )

    class Pickler(pickle.Pickler):
        def persistent_id(self, item):
            if id(item) not in shared and is_unsupported(item):
                shared[id(item)] = item
                skipped["closure" if callable(item) else type(item).__name__] += 1
            return id(item) if id(item) in shared else None

        def reducer_override(self, item):
            if not isinstance(item, type) and hasattr(item, "__mypyc_attrs__"):
                return allocate_object, (type(item),), item.__getstate__()
            return NotImplemented

    class Unpickler(pickle.Unpickler):
        def persistent_load(self, key):
            return shared[key]

    file = io.BytesIO()
    start = time.process_time()
    Pickler(file).dump(simulation.nodes)
    print(f"checkpoint: {time.process_time() - start:.2f} s, {file.tell() / 1e6:.1f} MB")
    print(f"not encoded: {dict(skipped)}")
    start = time.process_time()
    Unpickler(io.BytesIO(file.getvalue())).load()
    print(f"restore: {time.process_time() - start:.2f} s")


if __name__ == "__main__":
    main()
