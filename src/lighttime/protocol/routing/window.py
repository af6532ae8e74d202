"""One window of the contact graph, decoded from the search's tables."""

from mypy_extensions import mypyc_attr

from lighttime.protocol.routing import graph
from lighttime.protocol.routing.search import RouteSearch


@mypyc_attr(acyclic=True)
class GraphWindow:
    def __init__(self, search: RouteSearch, index: int) -> None:
        fields: list[int] = search.windows[:, index].tolist()
        self.start = fields[graph.START]
        self.end = fields[graph.END]
        self.link = fields[graph.LINK]
        self.first_row = fields[graph.FIRST_ROW]
        self.position = fields[graph.POSITION]
        self.tail = fields[graph.TAIL]
        self.byte_time: float = graph.BYTE_TIME / fields[graph.RATE]
        self.delay = fields[graph.DELAY]
        self.latency = self.delay + search.processing_delay
        self.receiver: int = search.links.item(graph.RECEIVER, self.link)
