"""Orders passes by their probable value, without replaying them."""

from collections import defaultdict
from collections.abc import Sequence

from lighttime.plan.model import ContactTable, Plan
from lighttime.plan.settings import Settings
from lighttime.replay.outcome import Outcome
from lighttime.solvers.pass_volumes import estimate_pass_volumes
from lighttime.tuner.passes.inventory import (
    Track,
    build_contact_plan,
    list_contacts,
    merge_passes,
    remove_overlaps,
)
from lighttime.tuner.remedies.missed_routes import list_missed_routes


class Shortlist:
    """The values of `tracks` in the resolved `plan`, if its other contacts are `table`."""

    def __init__(
        self, plan: Plan, settings: Settings, table: ContactTable, tracks: Sequence[Track]
    ) -> None:
        contacts = list_contacts(plan, merge_passes(table))
        contacts += [row for track in tracks for row in track.contacts]
        self.plan = plan = build_contact_plan(plan, remove_overlaps(contacts))
        columns = plan.link_source.tolist(), plan.link_destination.tolist(), plan.link_type.tolist()
        links = {key: link for link, key in enumerate(zip(*columns, strict=True))}
        self._periods = {
            track: [(links[item[:3]], item.start, item.end) for item in track.contacts]
            for track in tracks
        }
        periods = [*self._periods.values()]
        volumes = estimate_pass_volumes(plan, settings, periods).tolist() if tracks else []
        self._volumes = dict(zip(self._periods, volumes, strict=True))

    def rank_releases(self) -> list[Track]:
        """Return the passes by the bytes that the flow program needs them for, least first."""
        return sorted(self._volumes, key=lambda track: (self._volumes[track], track.volume))

    def rank_requests(self, outcomes: list[Outcome]) -> list[Track]:
        """Return first the passes on the routes of what `outcomes` missed, while it was underway.

        The flow program orders them. It knows no segment loss, so ties go to the pass on more
        routes, where a hop that was used counts twice.
        """
        routes = defaultdict[int, list[tuple[int, int, int, int]]](list)  # by link
        for index, route in enumerate(list_missed_routes(self.plan, outcomes)):
            for weight, links in (1, route.onward_links), (2, route.used_links):
                for link in links:
                    routes[link].append((weight, index, route.start, route.end))

        def compute_key(track: Track) -> tuple[float, ...]:
            matches = sorted(
                (index, weight)
                for link, start, end in self._periods[track]
                for weight, index, first, last in routes[link]
                if start < last and first < end
            )
            weight = sum(dict(matches).values())
            return not weight, -self._volumes[track], -weight, -track.volume

        return sorted(self._volumes, key=compute_key)
