"""Shares the routers' cost tables among the node processes of a host."""

import fcntl
from collections.abc import Sequence
from typing import Final

from lighttime.plan.digest import compute_digest
from lighttime.plan.model import IntArray
from lighttime.protocol.routing.cost_tables import create_table_ring, join_table_ring
from lighttime.scenario.run_config import RunConfig
from lighttime.transport.system_calls import create_memory_file

_REVISION_DIGIT_COUNT: Final = 15  # hexadecimal; a revision's number must fit into 63 bits


class ProcessLock:
    """Excludes the processes that inherit it from each other. A killed holder releases it."""

    def __init__(self) -> None:
        self._descriptor = create_memory_file("cost-table-lock")

    def __enter__(self) -> None:
        fcntl.lockf(self._descriptor, fcntl.LOCK_EX)

    def __exit__(self, *exception: object) -> None:
        fcntl.lockf(self._descriptor, fcntl.LOCK_UN)


def _list_cached_tables(run_config: RunConfig) -> list[dict[str, IntArray]]:
    """Return the routing tables of each revision that has cost tables."""
    revisions = run_config.revisions or run_config.list_revisions(0)
    return [item.routing_tables for item in revisions if "targets" in item.routing_tables]


def share_cost_tables(run_config: RunConfig) -> None:
    """Make the processes that are forked from now on use one cache for all revisions."""
    if tables := _list_cached_tables(run_config):
        create_table_ring(tables[0], ProcessLock(), tables[1:])


def share_changed_cost_tables(changed: RunConfig, changes: Sequence[str]) -> None:
    """Add the revisions of the input after `changes` to the cache of the run's first revision."""
    tables = _list_cached_tables(changed)
    first_number = int(compute_digest(changes)[:_REVISION_DIGIT_COUNT], 16)
    for index, item in enumerate(tables):
        join_table_ring(item, tables[0], first_number + index)
