"""One window of the contact graph, decoded from the search's tables."""

from lighttime.protocol.routing import graph
from lighttime.protocol.routing.search import RouteSearch


class GraphWindow:
    def __init__(self, search: RouteSearch, index: int) -> None:
        self.start = search.get_window_field(graph.START, index)
        self.end = search.get_window_field(graph.END, index)
        self.link = search.get_window_field(graph.LINK, index)
        self.first_row = search.get_window_field(graph.FIRST_ROW, index)
        self.tail = search.get_window_field(graph.TAIL, index)
        self.byte_time: float = graph.BYTE_TIME / search.get_window_field(graph.RATE, index)
        self.delay = search.get_window_field(graph.DELAY, index)
        self.latency = self.delay + search.processing_delay
        self.receiver = search.get_link_receiver(self.link)
