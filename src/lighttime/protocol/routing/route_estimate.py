"""Where `balanced` would send the bundles of interrupted blocks. Nothing is booked."""

from lighttime.plan.constants import NEVER
from lighttime.protocol.custody.holdings import BundleRange
from lighttime.protocol.routing.route import Route
from lighttime.protocol.routing.route_finder import RouteFinder


class RouteEstimate:
    """The routes of one class at one instant. Only a bundle that is late on them needs another."""

    def __init__(self, finder: RouteFinder, bundle_range: BundleRange) -> None:
        self._finder = finder
        self._loaded = finder.find_route(bundle_range, min(NEVER, bundle_range.expiry))
        self._unloaded: Route | None = None
        self._is_earliest = False  # `_unloaded` was late, so no route is earlier

    def find_route(self, bundle_range: BundleRange) -> Route | None:
        expiry = bundle_range.expiry
        if self._loaded is not None and self._loaded.arrival <= expiry:
            return self._loaded
        route = self._unloaded
        if not self._is_earliest and (route is None or route.arrival > expiry):
            route = self._unloaded = self._finder.find_unloaded_route(bundle_range, True)
            self._is_earliest = route is None or route.arrival > expiry
        return route
