"""Requests for longer or additional passes, those on the routes of missed submissions first."""

import math
from bisect import bisect_left, insort
from collections import defaultdict
from collections.abc import Iterator, Sequence
from functools import cache, partial
from typing import Final

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.delay_steps import round_receive_time
from lighttime.plan.model import Plan
from lighttime.plan.units import format_duration
from lighttime.replay.outcome import Outcome
from lighttime.replay.samples import list_link_names
from lighttime.scenario.changes import AddedContact, Change
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.link_roles import find_permanent_rows
from lighttime.scenario.model import Scenario
from lighttime.scenario.unavailable_time import get_present, list_cancellations
from lighttime.tuner.passes.periods import Period, subtract_periods
from lighttime.tuner.remedies.contingencies import list_link_pair
from lighttime.tuner.remedies.missed_routes import list_missed_routes
from lighttime.tuner.remedies.reduction import ADDITION_GROUP, EXTENSION_GROUP

MIN_EXTENSION_ROUND_TRIPS: Final = 1.25  # so that a loss at the old end of a pass is repaired
_GOLDEN_RATIO: Final = 0.618034  # its multiples spread evenly modulo 1
# The ranks of a pass: on a route of missed submissions while they were underway, beside that
# period, or at another time; or else on a heavily used link.
_USED_RANK, _ONWARD_RANK, _ADJACENT_RANK, _OTHER_TIME_RANK, _BINDING_RANK, _UNRELATED_RANK = range(
    6
)


def _has_overlap(sorted_contacts: list[AddedContact], contact: AddedContact) -> bool:
    index = bisect_left(sorted_contacts, contact)
    neighbors = sorted_contacts[max(0, index - 1) : index + 1]
    return any(item.start < contact.end and contact.start < item.end for item in neighbors)


class PassRequests:
    """`plan` is that of `scenario`, resolved with the settings of `outcomes`.

    Passes are those of the schedule, and texts have the times of the planned contacts' file.
    """

    def __init__(
        self, scenario: Scenario, plan: Plan, outcomes: list[Outcome], binding_links: Sequence[int]
    ) -> None:
        self._scenario, self._plan = scenario, plan
        self._list_pair_links = cache(partial(list_link_pair, plan))
        self._link_names = list_link_names(plan)
        self._contacts = plan.get_scheduled_plan().contacts
        self._passes = passes = find_passes(self._contacts)
        is_first = np.diff(passes.link, prepend=-1) > 0
        self._previous_ends = np.where(is_first, 0, np.roll(passes.end, 1))
        self._next_starts = np.where(np.roll(is_first, -1), plan.end, np.roll(passes.start, -1))
        # Per pass: the period in which the submissions that it could help are underway.
        self._periods = np.tile([0, plan.end], (len(passes.start), 1))
        self._rows = self._rank_passes(outcomes, binding_links)
        past = [(0, get_present(scenario))]
        self._unavailable_periods = defaultdict[int, list[Period]](past.copy)  # by link
        for fault in list_cancellations(scenario, plan):
            for link in fault.links:
                self._unavailable_periods[link].append((fault.start, fault.end))
        self._pass_outages = defaultdict[int, list[tuple[int, int]]](list)  # by link
        for fault in scenario.faults:
            for link in fault.links if fault.outage else ():
                rows = self._find_rows(link, fault.start, fault.end)
                if rows and passes.start[rows[0]] <= fault.start < fault.end <= passes.end[rows[0]]:
                    self._pass_outages[link].append((fault.start, fault.end))

    def _find_rows(self, link: int, start: int, end: int) -> range:
        """Return the passes of `link` that overlap `start:end`."""
        first, last = self._passes.offsets[link : link + 2].tolist()
        return range(
            first + int(self._passes.end[first:last].searchsorted(start, "right")),
            first + int(self._passes.start[first:last].searchsorted(end)),
        )

    def _rank_passes(self, outcomes: list[Outcome], binding_links: Sequence[int]) -> list[int]:
        """Return the rows by rank, and within a rank spread over time."""
        passes = self._passes
        ranks = np.where(np.isin(passes.link, binding_links), _BINDING_RANK, _UNRELATED_RANK)
        for route in list_missed_routes(self._plan, outcomes):
            for rank, links in (_USED_RANK, route.used_links), (_ONWARD_RANK, route.onward_links):
                for link in links:
                    rows = np.arange(*passes.offsets[link : link + 2])
                    new_ranks = np.select(
                        [
                            (passes.start[rows] < route.end) & (passes.end[rows] > route.start),
                            (self._previous_ends[rows] < route.end)
                            & (self._next_starts[rows] > route.start),
                        ],
                        [rank, _ADJACENT_RANK],
                        _OTHER_TIME_RANK,
                    )
                    is_nearer = new_ranks < ranks[rows].clip(max=_OTHER_TIME_RANK)
                    self._periods[rows[is_nearer]] = route.start, route.end
                    ranks[rows] = np.minimum(ranks[rows], new_ranks)
        is_scheduled = ~find_permanent_rows(self._plan.get_scheduled_plan(), passes)
        rows = np.flatnonzero((ranks < _UNRELATED_RANK) & is_scheduled)
        return [*rows[np.lexsort((rows * _GOLDEN_RATIO % 1, ranks[rows]))].tolist()]

    def _list_pair_rows(self, row: int) -> Iterator[int]:
        """Yield the passes between the same nodes at the time of `row`, or else a delay away."""
        passes = self._passes
        start, end, delay = passes.start.item(row), passes.end.item(row), passes.delay.item(row)
        for link in self._list_pair_links(passes.link.item(row)):
            yield from (
                self._find_rows(link, start, end)
                or self._find_rows(link, start - delay, end + delay)[:1]
            )

    def _create_contacts(self, row: int, start: int, duration: int) -> list[AddedContact]:
        """Return the first part of that period in which the link of `row` has no pass, if any.

        It never joins the next pass, at either node, which would then lose its own random outage.
        """
        passes, end = self._passes, min(self._plan.end, start + duration)
        link, start = passes.link.item(row), max(0, start)
        template_time = passes.end.item(row) - 1
        offset = self._get_file_offset(link, template_time)
        for other in self._find_rows(link, start, end + offset + SECOND):
            if (next_start := passes.start.item(other)) > start:
                drift = max(0, offset - self._get_file_offset(link, next_start))
                end = min(end, next_start - drift - SECOND)
                break
            start = passes.end.item(other)
        return [AddedContact(link, start, end, template_time)] * (start < end)

    def _get_file_offset(self, link: int, time: int) -> int:
        """Return the delay of the contact at `time` if the plan's file has it in receive time."""
        plan, contacts, reference = self._plan, self._contacts, self._scenario.time_reference
        if plan.link_source[link] in reference or plan.link_destination[link] not in reference:
            return 0
        first, last = contacts.offsets[link : link + 2]
        return contacts.delay.item(first + contacts.end[first:last].searchsorted(time, "right"))

    def _describe_time(self, link: int, template_time: int, time: int) -> str:
        """Return the transmit time `time` as the file has it for the contact at `template_time`."""
        plan, offset = self._plan, self._get_file_offset(link, template_time)
        time += offset
        if offset and plan.has_linear_delays:
            time = round_receive_time(time, offset)
        return describe_plan_time(plan, time + self._scenario.start * (not plan.has_epoch))

    def _describe_pass(self, row: int, template_time: int, start: int) -> str:
        plan, link = self._plan, self._passes.link.item(row)
        nodes = sorted([plan.link_source.item(link), plan.link_destination.item(link)])
        names = "<->".join(plan.nodes[node].name for node in nodes)
        return f"{names} at {self._describe_time(link, template_time, start)}"

    def _describe_contact(self, contact: AddedContact) -> tuple[str, ...]:
        """Return the link, the start and the end of `contact`, and the end of its template."""
        link, start, end, template_time = contact
        describe_time = partial(self._describe_time, link, template_time)
        return self._link_names[link], *map(describe_time, (start, end, template_time + 1))

    def _extend_pass(self, row: int) -> Change:
        """Double the pass, or add more if that is shorter than a repair."""
        passes, actual = self._passes, self._scenario.actual
        link, start, end = passes.link.item(row), passes.start.item(row), passes.end.item(row)
        if actual:
            rows = slice(*actual.offsets[link : link + 2])
            if not ((actual.start[rows] < end) & (actual.end[rows] >= end - SECOND)).any():
                return Change("")  # it did not last until its end
        min_duration = math.ceil(MIN_EXTENSION_ROUND_TRIPS * 2 * passes.delay.item(row))
        duration = max(end - start, min_duration) // SECOND * SECOND
        if not (own_contacts := self._create_contacts(row, end, duration)):
            return Change("")
        duration = own_contacts[0].end - end
        contacts = [
            contact
            for other in self._list_pair_rows(row)
            for length in [max(passes.end.item(other) - passes.start.item(other), min_duration)]
            for contact in self._create_contacts(
                other, passes.end.item(other), min(duration, length // SECOND * SECOND)
            )
        ]
        details = (
            f"extend the contact {name} that ends at {old_end} until {new_end}"
            for name, old_end, new_end, _ in map(self._describe_contact, contacts)
        )
        text = f"{self._describe_pass(row, start, start)} by {format_duration(duration)}"
        return Change(text, added_contacts=tuple(contacts), details=tuple(details))

    def _repeat_pass(self, row: int) -> Change:
        """Repeat the pass in the middle of the longer adjacent gap, within its period."""
        passes = self._passes
        start, end = passes.start.item(row), passes.end.item(row)
        links = self._list_pair_links(passes.link.item(row))
        periods = [period for link in links for period in self._unavailable_periods[link]]
        gaps = [
            *subtract_periods(end, self._next_starts.item(row), periods),
            *subtract_periods(self._previous_ends.item(row), start, periods),
        ]
        if not gaps:
            return Change("")
        first, last = self._periods[row].tolist()
        gap_start, gap_end = max(gaps, key=lambda gap: min(last, gap[1]) - max(first, gap[0]))
        duration = min(end - start, (gap_end - gap_start) // 2) // SECOND * SECOND
        middle = (max(first, gap_start) + min(last, gap_end)) // 2
        margin = duration // 2  # to the neighboring passes
        time = min(max(middle - margin, gap_start + margin), gap_end - duration - margin)
        time = time // SECOND * SECOND
        contacts = [
            contact
            for other in self._list_pair_rows(row)
            for contact in self._create_contacts(
                other,
                time + passes.start.item(other) - start,
                min(duration, passes.end.item(other) - passes.start.item(other)),
            )
        ]
        details = (
            f"add a contact {name} from {new_start} to {new_end}, with the values of the one that "
            f"ends at {template_end}"
            for name, new_start, new_end, template_end in map(self._describe_contact, contacts)
        )
        text = f"{self._describe_pass(row, end - 1, time)} for {format_duration(duration)}"
        return Change(text, added_contacts=tuple(contacts), details=tuple(details))

    def _can_move_fault(self, contact: AddedContact) -> bool:
        """Return whether `contact` touches an outage within a pass between the same nodes.

        A fault such as `lost` or `cut_short` names a pass. A scenario has only the resulting
        outage, which would differ if the files with `contact` were loaded.
        """
        return any(
            start <= contact.end and contact.start <= end
            for link in self._list_pair_links(contact.link)
            for start, end in self._pass_outages.get(link, ())
        )

    def _is_unavailable(self, contact: AddedContact) -> bool:
        periods = self._unavailable_periods[contact.link]
        return any(start < contact.end and contact.start < end for start, end in periods)

    def list_requests(self, group: str) -> list[Change]:
        """Return one part per pass, of the kind `group`. Their contacts do not overlap."""
        create_request = {EXTENSION_GROUP: self._extend_pass, ADDITION_GROUP: self._repeat_pass}
        requests, requested_rows = [], set[int]()
        requested = defaultdict[int, list[AddedContact]](list)  # by link, sorted
        for row in (row for row in self._rows if row not in requested_rows):
            contacts = (request := create_request[group](row)).added_contacts
            if contacts and not any(
                _has_overlap(requested[item.link], item)
                or self._can_move_fault(item)
                or self._is_unavailable(item)
                for item in contacts
            ):
                requests.append(request)
                requested_rows.update(self._list_pair_rows(row))
                for contact in contacts:
                    insort(requested[contact.link], contact)
        return requests
