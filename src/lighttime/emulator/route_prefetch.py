"""Builds the host's shared cost tables ahead of plan time, so that no event waits for one."""

import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Final

from lighttime.plan.constants import MINUTE
from lighttime.plan.model import IntArray
from lighttime.protocol.routing.cost_tables import MAX_LOOKAHEAD, CostTables
from lighttime.scenario.run_config import RunConfig

_MIN_NODE_COUNT: Final = 100
_MIN_CORE_COUNT: Final = 8
_CORES_PER_PROCESS: Final = 12
_LEAD_TIME: Final = MAX_LOOKAHEAD + 20 * MINUTE
_STEP_TIME: Final = 5 * MINUTE
_POLL_SECONDS: Final = 0.05


def count_prefetchers(
    run_config: RunConfig, core_count: int, cores_per_process: int = _CORES_PER_PROCESS
) -> int:
    is_large = len(run_config.plan.nodes) >= _MIN_NODE_COUNT and core_count >= _MIN_CORE_COUNT
    if not is_large or "targets" not in run_config.routing_tables:
        return 0
    return max(1, core_count // cores_per_process)


@contextmanager
def collapse_cost_tables(run_config: RunConfig, core_count: int) -> Iterator[None]:
    """During the context, a child moves the cost tables of a run with prefetchers to huge pages.

    After the nodes' forks, the kernel would visit each of them for each small page
    (journal/node-memory.md).
    """
    if not count_prefetchers(run_config, core_count):
        yield
        return
    tables = CostTables(run_config.routing_tables, run_config.settings.processing_delay)
    if not (pid := os.fork()):
        try:
            tables.ring.use_huge_pages()
        finally:
            os._exit(0)
    try:
        yield
    finally:
        os.waitpid(pid, 0)


def prefetch_cost_tables(
    run_config: RunConfig, progress_times: IntArray, nodes: list[int], part_count: int, part: int
) -> None:
    """Build one `part` of the tables for `nodes` until killed. No result depends on it."""
    tables = CostTables(
        run_config.routing_tables, run_config.settings.processing_delay, keeps_workspace=True
    )
    if part == 0:
        tables.ring.use_huge_pages()
    start = 0
    while True:
        plan_time = int(progress_times.min())
        start = max(start, plan_time)
        if start < min(plan_time + _LEAD_TIME, run_config.plan.end):
            targets = tables.select_targets(nodes, part, part_count)
            tables.prefetch_tables(start, start + _STEP_TIME, targets)
            start += _STEP_TIME
        else:
            time.sleep(_POLL_SECONDS)
