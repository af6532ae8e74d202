"""The two-way passes that can be requested or released, and the changes that do so."""

from collections import defaultdict
from collections.abc import Iterable, Iterator, Sequence
from copy import deepcopy
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.delay_steps import round_receive_time
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.scenario.antennas import (
    AntennaUse,
    NodeAntennas,
    create_antennas,
    find_wired_links,
    reserve_antennas,
)
from lighttime.scenario.change_types import Change, NewContact
from lighttime.scenario.faults import find_links
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import find_passes, subtract_contacts
from lighttime.scenario.model import Scenario
from lighttime.scenario.schema import CancellationTable
from lighttime.scenario.tracks import find_tracks


class Track(NamedTuple):
    """One pass between two nodes: its contacts in both directions, in transmit times."""

    contacts: tuple[NewContact, ...]

    @property
    def start(self) -> int:
        return min(contact.start for contact in self.contacts)

    @property
    def end(self) -> int:
        return max(contact.end for contact in self.contacts)

    @property
    def nodes(self) -> list[int]:
        return sorted(self.contacts[0][:2])

    @property
    def volume(self) -> int:
        """The bytes that both directions can carry."""
        return sum((item.end - item.start) * item.rate for item in self.contacts) // (8 * SECOND)


def describe_track(scenario: Scenario, track: Track) -> tuple[str, str, str]:
    """Return the nodes, the start and the end of `track`, in the times of the scenario's files."""
    plan, reference = scenario.plan, scenario.time_reference

    def convert_time(contact: NewContact, time: int) -> int:
        if contact.destination in reference and contact.source not in reference:
            time += contact.delay
            if plan.has_linear_delays:
                time = round_receive_time(time, contact.delay)
        return time + scenario.start * (not plan.has_epoch)

    return (
        "<->".join(plan.nodes[node].name for node in track.nodes),
        describe_plan_time(plan, min(convert_time(item, item.start) for item in track.contacts)),
        describe_plan_time(plan, max(convert_time(item, item.end) for item in track.contacts)),
    )


def list_contacts(plan: Plan, table: ContactTable) -> list[NewContact]:
    """Return the rows of `table`, which is on the links of `plan`."""
    columns = [item[table.link] for item in (plan.link_source, plan.link_destination)]
    columns += [plan.link_type[table.link], table.start, table.end, table.rate, table.delay]
    rows = zip(*(item.tolist() for item in columns), table.loss.tolist(), strict=True)
    return [NewContact(*row) for row in rows]


def _index_passes(table: ContactTable) -> IntArray:
    """Return the row of `find_passes` that has each row of `table`."""
    is_first = (np.diff(table.link, prepend=-1) > 0) | (table.start != np.roll(table.end, 1))
    return np.asarray(is_first.cumsum() - 1)


def merge_passes(table: ContactTable) -> ContactTable:
    """Return `find_passes`, with the mean rate of each pass."""
    passes = find_passes(table)
    volumes = table.rate * (table.end - table.start).astype(np.float64)
    sums = np.bincount(_index_passes(table), volumes, len(passes.start))
    return replace(passes, rate=np.ceil(sums / (passes.end - passes.start)).astype(np.int64))


def remove_overlaps(contacts: Iterable[NewContact]) -> list[NewContact]:
    """Sort `contacts` by link and time. Where two overlap, the earlier one keeps the time."""
    rows: list[NewContact] = []
    for contact in sorted(contacts):
        if rows and rows[-1][:3] == contact[:3] and contact.start < rows[-1].end:
            contact = contact._replace(start=rows[-1].end)
        if contact.start < contact.end:
            rows.append(contact)
    return rows


def build_contact_plan(plan: Plan, contacts: Sequence[NewContact]) -> Plan:
    """Return `plan` with only the links and rows of `contacts`, a result of `remove_overlaps`."""
    columns: dict[str, Any] = {
        name: np.array(column, float if name == "loss" else np.int64)
        for name, column in zip(NewContact._fields[:8], zip(*contacts, strict=True), strict=False)
    }
    ends = np.array([columns.pop(name) for name in NewContact._fields[:3]])
    first_rows = np.flatnonzero(np.diff(ends, prepend=-1).any(axis=0))
    source, destination, link_type = ends[:, first_rows].copy()
    offsets = np.append(first_rows, len(contacts))
    return replace(
        plan,
        link_source=source.copy(),
        link_destination=destination.copy(),
        link_type=link_type.copy(),
        contacts=ContactTable(offsets, burst=np.ones_like(columns["start"]), **columns),
        schedule=None,
    )


def group_tracks(plan: Plan, contacts: Iterable[NewContact]) -> list[Track]:
    """Return the passes that `contacts` form, by time."""
    if not (rows := remove_overlaps(contacts)):
        return []
    plan = build_contact_plan(plan, rows)
    indexes = find_tracks(plan, find_passes(plan.contacts))[_index_passes(plan.contacts)]
    members = defaultdict[int, list[NewContact]](list)
    for track, row in zip(indexes.tolist(), rows, strict=True):
        members[track].append(row)
    tracks = [Track(tuple(items)) for items in members.values()]
    return sorted(tracks, key=lambda track: (track.start, track))


def _remove_periods(contact: NewContact, periods: list[tuple[int, int]]) -> Iterator[NewContact]:
    """Yield the parts of `contact` outside the sorted, disjoint `periods`."""
    starts = [contact.start, *(end for _, end in periods)]
    for start, end in zip(starts, [*(start for start, _ in periods), contact.end], strict=True):
        if (start := max(start, contact.start)) < (end := min(end, contact.end)):
            yield contact._replace(start=start, end=end)


def _find_stations(scenario: Scenario) -> set[int]:
    """Return the nodes of `time_reference` and of the ground network."""
    plan = scenario.plan.get_scheduled_plan()
    links = find_wired_links(plan)
    ends = np.append(plan.link_source[links], plan.link_destination[links])
    return {*scenario.time_reference, *ends.tolist()}


class PassInventory:
    """The passes of `scenario` that can still change at the plan time `time`."""

    def __init__(self, scenario: Scenario, time: int) -> None:
        self.scenario, self.time = scenario, time
        self._plan = plan = scenario.plan.get_scheduled_plan()
        self._wired_links = set(find_wired_links(plan).tolist())
        self._pools = create_antennas(plan)
        if self._pools and (schedule := scenario.plan.schedule):
            tracked = subtract_contacts(schedule.contacts, schedule.blocked)
            for link, item in zip(tracked.link.tolist(), list_contacts(plan, tracked), strict=True):
                for pool, peer, shift, _ in self._list_uses(self._pools, item):
                    if link not in self._wired_links:
                        pool.reserve_antenna(peer, item.start + shift, item.end + shift)

    @staticmethod
    def _list_uses(pools: dict[int, NodeAntennas], contact: NewContact) -> list[AntennaUse]:
        source, destination = contact[:2]
        ends = (source, destination, 0), (destination, source, contact.delay)
        return [
            use
            for node, peer, shift in ends
            if node in pools
            for use in pools[node].list_uses(contact.link_type, node == source, peer, shift, shift)
        ]

    def _remove_planned_time(self, contact: NewContact) -> Iterator[NewContact]:
        plan, table, periods = self._plan, self._plan.contacts, []
        for link in plan.find_links(contact.source, contact.destination):
            if plan.link_type[link] == contact.link_type:
                first, last = table.offsets[link : link + 2]
                rows = slice(
                    first + table.end[first:last].searchsorted(contact.start, "right"),
                    first + table.start[first:last].searchsorted(contact.end),
                )
                periods = [*zip(table.start[rows].tolist(), table.end[rows].tolist(), strict=True)]
        future = contact._replace(
            start=max(contact.start, self.time), end=min(contact.end, plan.end)
        )
        return _remove_periods(future, periods)

    def allocate_antennas(self, tracks: Iterable[Track]) -> list[Track]:
        """Return the parts of `tracks` that find free antennas, in the order of `tracks`.

        Planned passes keep their antennas. A track without any such part has no contacts.
        """
        tracks = list(tracks)
        nodes = {node for track in tracks for node in track.nodes}
        pools = {node: deepcopy(self._pools[node]) for node in nodes & self._pools.keys()}

        def reserve_parts(contact: NewContact) -> Iterator[NewContact]:
            uses = self._list_uses(pools, contact)
            return _remove_periods(contact, reserve_antennas(uses, contact.start, contact.end))

        return [
            Track(tuple(part for contact in track.contacts for part in reserve_parts(contact)))
            for track in tracks
        ]

    def list_candidates(self, tracks: Iterable[Track]) -> list[Track]:
        """Return the parts of `tracks` from `time` on that are unplanned and have an antenna."""
        unplanned = (
            Track(
                tuple(part for item in track.contacts for part in self._remove_planned_time(item))
            )
            for track in tracks
        )
        free = (self.allocate_antennas([track])[0] for track in unplanned if track.contacts)
        return [track for track in free if track.contacts]

    def list_releasable(self, pattern: str | None) -> list[Track]:
        """Return the planned passes on the links of `pattern` that have not begun at `time`.

        By default they are those of ground stations or, in a plan without such passes, all.
        """
        plan, branch = self._plan, self.scenario.branch
        passes = merge_passes(plan.contacts)
        links = set(range(len(plan.link_source))) - self._wired_links
        if pattern is not None:
            links &= set(find_links(pattern, None, plan))
        else:
            stations = _find_stations(self.scenario)
            is_station = np.isin([plan.link_source, plan.link_destination], [*stations])
            links = links & set(np.flatnonzero(is_station.any(axis=0)).tolist()) or links
        hops = {frozenset((plan.link_source[link], plan.link_destination[link])) for link in links}
        contacts = [
            item
            for item in list_contacts(plan, passes)
            if frozenset(item[:2]) in hops and item.end - item.start < plan.permanent_duration
        ]
        added = branch.change.new_contacts if branch else ()  # no cancellation removes them

        def is_added(item: NewContact) -> bool:
            return any(new[:3] == item[:3] and item.start < new.end <= item.end for new in added)

        return [
            track
            for track in group_tracks(plan, contacts)
            if track.start >= self.time and not any(map(is_added, track.contacts))
        ]

    def build_change(self, requested: Sequence[Track], released: Iterable[Track] = ()) -> Change:
        """Where passes of `requested` compete for an antenna, the first one gets it."""
        plan = self._plan
        contacts = [item for track in self.allocate_antennas(requested) for item in track.contacts]
        cancellations = (
            CancellationTable(
                f"{plan.nodes[item.source].name}->{plan.nodes[item.destination].name}",
                plan.link_types[item.link_type],
                item.start,
                item.end,
            )
            for item in sorted(item for track in released for item in track.contacts)
        )
        return Change(
            "",
            time=self.time,
            new_contacts=tuple(sorted(contacts)),
            cancellations=tuple(cancellations),
        )
