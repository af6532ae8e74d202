"""Shares the routers' cost tables among the node processes of a host."""

import fcntl

from lighttime.plan.model import IntArray
from lighttime.protocol.routing.cost_tables import create_table_ring
from lighttime.transport.system_calls import create_memory_file


class ProcessLock:
    """Excludes the processes that inherit it from each other. A killed holder releases it."""

    def __init__(self) -> None:
        self._descriptor = create_memory_file("cost-table-lock")

    def __enter__(self) -> None:
        fcntl.lockf(self._descriptor, fcntl.LOCK_EX)

    def __exit__(self, *exception: object) -> None:
        fcntl.lockf(self._descriptor, fcntl.LOCK_UN)


def share_cost_tables(routing_tables: dict[str, IntArray]) -> None:
    """Make the processes that are forked from now on use one cache for `routing_tables`."""
    if "targets" in routing_tables:
        create_table_ring(routing_tables, ProcessLock())
