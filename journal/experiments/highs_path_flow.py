"""Solve the quota program of each scenario with HiGHS and with `PathFlowSolver`.

pip install highspy; python journal/experiments/highs_path_flow.py SCENARIO...

Both generate columns with the same kernel and stop at the same gap (journal/one-planner.md).
"""

import copy
import sys
import time

import highspy
import numpy as np

from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.solvers.path_flow import PathFlowSolver

TIMEOUT = 30  # CPU seconds
solve_flow = PathFlowSolver.solve_flow


def solve_with_highs(solver, max_gap):
    """Return the value and the upper bound. Each round starts from the previous basis."""
    highs, start = highspy.Highs(), time.process_time()
    options = {"output_flag": False, "threads": 1, "simplex_strategy": 4, "time_limit": TIMEOUT}
    for name, value in options.items():
        highs.setOptionValue(name, value)
    unit, row_count = solver._capacity[solver._arc_count :].mean(), len(solver._capacity)
    lower_bounds = np.full(row_count, -highspy.kHighsInf)
    highs.addRows(row_count, lower_bounds, solver._capacity / unit, 0, [], [], [])
    value, bound = 0.0, np.inf
    while value < (1 - max_gap) * bound and time.process_time() - start < TIMEOUT:
        solver._replace_unused_paths(slice(None))  # all sizes are 0, so only new paths remain
        count, rows = len(solver._values), solver._rows
        if not count:
            return value, value
        bounds = np.zeros(count), np.full(count, highspy.kHighsInf)
        matrix = len(rows), solver._offsets[:-1], rows, np.ones(len(rows))
        highs.addCols(count, -solver._values, *bounds, *matrix)
        highs.run()
        value = -highs.getInfo().objective_function_value * unit
        solver._prices = (-np.array(highs.getSolution().row_dual)).clip(0)
        bound = min(bound, solver._compute_dual()[0])
    return value, bound


def compare_solvers(solver, max_row_count, max_gap):
    start = time.process_time()
    value, bound = solve_with_highs(copy.deepcopy(solver), max_gap)
    print(f"  HiGHS: {time.process_time() - start:.2f} s, gap {1 - value / bound:.2%}")
    start = time.process_time()
    flow = solve_flow(solver, max_row_count, max_gap)
    gap = 1 - solver._compute_feasible_value() / flow.upper_bound
    print(f"  PathFlowSolver: {time.process_time() - start:.2f} s, gap {gap:.2%}", flush=True)
    return flow


if __name__ == "__main__":
    PathFlowSolver.solve_flow = compare_solvers
    for path in sys.argv[1:]:
        print(path)
        build_run_config(load_scenario(path))
