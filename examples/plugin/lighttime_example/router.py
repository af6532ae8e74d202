"""A router: `routing.algorithm = "fewest-hops"`."""

from lighttime.plan.constants import NEVER
from lighttime.protocol.routing.graph import END, FIRST_ROW
from lighttime.protocol.routing.interface import Decision, Router, RouterContext, RouteRequest
from lighttime.protocol.routing.search import RouteSearch


class FewestHopsRouter(Router):
    """Takes the fewest hops that still arrive within the lifetime, and books no volume."""

    def __init__(self, context: RouterContext) -> None:
        super().__init__(orders_by_deadline=True)
        self._search = RouteSearch(context.tables, context.settings.processing_delay)
        self._node = context.node
        self._hop_cost = 2 * context.plan.end  # more than any hop can save

    def route(self, now: int, request: RouteRequest) -> Decision:
        search = self._search
        arrival, windows = search.find_route(
            self._node,
            request.destination,
            now,
            size=request.size,
            storage_size=request.charge,
            link_mask=request.link_mask,
            hop_cost=self._hop_cost,
            deadline=request.expiry,
        )
        if not windows:
            return Decision(-1, 1, NEVER, NEVER, [])
        valid_until = search.windows.item(END, windows[0])
        contacts = search.windows[FIRST_ROW, windows].tolist()
        return Decision(
            search.get_receiver(windows[0]), request.count, valid_until, arrival, contacts
        )

    def find_earliest_arrival(self, source: int, destination: int, time: int) -> tuple[int, int]:
        return self._search.find_first_hop(source, destination, time)
