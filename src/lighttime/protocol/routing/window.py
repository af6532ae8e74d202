"""One window of the contact graph, decoded from the search's tables."""

from typing import Any

from mypy_extensions import mypyc_attr

from lighttime.protocol.routing import graph
from lighttime.protocol.routing.search import RouteSearch


@mypyc_attr(acyclic=True)
class GraphWindow:
    def __init__(self, search: RouteSearch, index: int) -> None:
        tables = search.tables
        key: Any = index  # compiled code boxes it only once
        self.start: int = tables.starts[key]
        self.end: int = tables.ends[key]
        self.link: int = tables.window_links[key]
        self.first_row: int = tables.first_rows[key]
        self.tail: int = tables.tails[key]
        self.byte_time: float = graph.BYTE_TIME / tables.rates[key]
        self.delay: int = tables.delays[key]
        self.latency: int = self.delay + search.processing_delay
        self.receiver: int = tables.receivers[self.link]
