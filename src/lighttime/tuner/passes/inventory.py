"""The two-way passes that can be requested or released, and the changes that do so."""

from collections import defaultdict
from collections.abc import Iterable, Sequence
from copy import deepcopy
from dataclasses import replace
from typing import Any, NamedTuple

import numpy as np

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.delay_steps import round_receive_time
from lighttime.plan.model import ContactTable, IntArray, Plan
from lighttime.scenario.antennas import (
    AntennaUse,
    NodeAntennas,
    create_antennas,
    reserve_antennas,
)
from lighttime.scenario.change_types import Change, NewContact
from lighttime.scenario.faults import find_links
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import find_passes, select_rows, subtract_contacts
from lighttime.scenario.link_roles import find_permanent_rows, find_stations, find_wired_links
from lighttime.scenario.model import Scenario
from lighttime.scenario.schema import CancellationTable
from lighttime.scenario.tracks import find_tracks
from lighttime.scenario.unavailable_time import list_cancellations
from lighttime.tuner.passes.periods import (
    Period,
    get_file_offset,
    remove_file_periods,
    remove_periods,
    split_at_cuts,
)

_Link = tuple[int, int, int]  # source, destination and type


class Track(NamedTuple):
    """One pass between two nodes: its contacts in both directions, in transmit times."""

    contacts: tuple[NewContact, ...]
    is_partial: bool = False  # its view period has a further link, which is not requested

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


def _describe_links(plan: Plan, track: Track) -> str:
    if not track.is_partial:
        return "<->".join(plan.nodes[node].name for node in track.nodes)
    links = sorted({item[:3] for item in track.contacts})
    has_types = len(plan.link_types) > 1
    return ", ".join(
        plan.format_hop(source, destination) + f" ({plan.link_types[link_type]})" * has_types
        for source, destination, link_type in links
    )


def describe_track(scenario: Scenario, track: Track) -> tuple[str, str, str]:
    """Return the nodes, the start and the end of `track`, in the times of the scenario's files."""
    plan, reference = scenario.plan, scenario.time_reference

    def convert_time(contact: NewContact, time: int) -> int:
        if offset := get_file_offset(contact, reference):
            time += offset
            if plan.has_linear_delays:
                time = round_receive_time(time, contact.delay)
        return time + scenario.start * (not plan.has_epoch)

    return (
        _describe_links(plan, track),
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
        wired_link_keys=(),
    )


def group_tracks(plan: Plan, contacts: Iterable[NewContact]) -> list[Track]:
    """Return the passes that `contacts` form, by time."""
    if not (rows := remove_overlaps(contacts)):
        return []
    plan = build_contact_plan(plan, rows)
    indexes = find_tracks(plan, find_passes(plan.contacts), has_only_passes=True)
    indexes = indexes[_index_passes(plan.contacts)]
    members = defaultdict[int, list[NewContact]](list)
    for track, row in zip(indexes.tolist(), rows, strict=True):
        members[track].append(row)
    tracks = [Track(tuple(items)) for items in members.values()]
    return sorted(tracks, key=lambda track: (track.start, track))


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

    def _list_planned_periods(self, contact: NewContact) -> list[Period]:
        """Return the time of `contact` that overlaps a planned one, in transmit or in file time."""
        plan, table = self._plan, self._plan.contacts
        offset = get_file_offset(contact, self.scenario.time_reference)
        for link in plan.find_links(contact.source, contact.destination):
            if plan.link_type[link] == contact.link_type:
                first, last = table.offsets[link : link + 2]
                rows = slice(
                    first + table.end[first:last].searchsorted(contact.start - offset, "right"),
                    first + table.start[first:last].searchsorted(contact.end + offset),
                )
                shifts = (table.delay[rows] - offset) * bool(offset)
                starts, ends = (
                    table.start[rows] + shifts.clip(max=0),
                    table.end[rows] + shifts.clip(0),
                )
                return [*zip(starts.tolist(), ends.tolist(), strict=True)]
        return []

    def _list_cancelled_periods(self, tracks: Sequence[Track]) -> dict[_Link, list[Period]]:
        periods = defaultdict[_Link, list[Period]](list)
        if rows := remove_overlaps(item for track in tracks for item in track.contacts):
            links = sorted({item[:3] for item in rows})
            for item in list_cancellations(self.scenario, build_contact_plan(self._plan, rows)):
                for link in item.links:
                    periods[links[link]].append((item.start, item.end))
        return periods

    def _select_future(self, track: Track) -> Track:
        """Return `track` from the file time at which no direction transmits before `time`."""
        reference, end = self.scenario.time_reference, self._plan.end
        periods = [
            (-NEVER, min(item.end, self.time) + get_file_offset(item, reference))
            for item in track.contacts
            if item.start < self.time
        ]
        future = remove_file_periods(track.contacts, periods, reference)
        return Track(
            tuple(part for item in future for part in remove_periods(item, [(end, NEVER)]))
        )

    def _reserve_track(self, pools: dict[int, NodeAntennas], track: Track) -> Track:
        """Reserve the file times at which all directions of one link type have their antennas.

        Otherwise the stated start and end would take another pass's antenna for a light time.
        """
        reference, busy = self.scenario.time_reference, defaultdict[int, list[Period]](list)
        for item in track.contacts:
            for pool, peer, shift, _ in self._list_uses(pools, item):
                offset = get_file_offset(item, reference) - shift
                periods = pool.find_busy_intervals(peer, item.start + shift, item.end + shift)
                busy[item.link_type] += [(start + offset, end + offset) for start, end in periods]
        contacts = tuple(
            part
            for item in track.contacts
            for part in remove_file_periods([item], busy[item.link_type], reference)
        )
        for item in contacts:
            reserve_antennas(self._list_uses(pools, item), item.start, item.end)
        return track._replace(contacts=contacts)

    def _split_track(self, whole: Track, kept: Track) -> list[Track]:
        parts = split_at_cuts(whole.contacts, kept.contacts, self.scenario.time_reference)
        return [Track(rows, whole.is_partial or is_partial) for rows, is_partial in parts if rows]

    def _reserve_tracks(self, tracks: Sequence[Track]) -> list[Track]:
        nodes = {node for track in tracks if track.contacts for node in track.nodes}
        pools = {node: deepcopy(self._pools[node]) for node in nodes & self._pools.keys()}
        return [self._reserve_track(pools, track) for track in tracks]

    def allocate_antennas(self, tracks: Sequence[Track]) -> list[list[Track]]:
        """Return the parts of each of `tracks` that find free antennas, in the order of `tracks`.

        Planned passes keep their antennas.
        """
        return [*map(self._split_track, tracks, self._reserve_tracks(tracks))]

    def divide_candidates(self, tracks: Sequence[Track]) -> list[list[Track]]:
        """Return the future parts of each track: not planned or cancelled, and with an antenna."""
        cancelled = self._list_cancelled_periods(tracks)

        def list_parts(track: Track) -> list[Track]:
            available = tuple(
                part
                for item in track.contacts
                for part in remove_periods(
                    item, self._list_planned_periods(item) + cancelled[item[:3]]
                )
            )
            return self._split_track(track, *self._reserve_tracks([Track(available)]))

        return [list_parts(self._select_future(track)) for track in tracks]

    def list_candidates(self, tracks: Sequence[Track]) -> list[Track]:
        return [part for parts in self.divide_candidates(tracks) for part in parts]

    def list_releasable(self, pattern: str | None) -> list[Track]:
        """Return the planned passes on the links of `pattern` that have not begun at `time`.

        By default they are those of ground stations or, in a plan without such passes, all.
        """
        plan = self._plan
        passes = merge_passes(plan.contacts)
        links = set(range(len(plan.link_source))) - self._wired_links
        if pattern is not None:
            links &= set(find_links(pattern, None, plan))
        else:
            stations = find_stations(self.scenario)
            is_station = np.isin([plan.link_source, plan.link_destination], [*stations])
            links = links & set(np.flatnonzero(is_station.any(axis=0)).tolist()) or links
        hops = {frozenset((plan.link_source[link], plan.link_destination[link])) for link in links}
        passes = select_rows(passes, np.flatnonzero(~find_permanent_rows(plan, passes)))
        contacts = [item for item in list_contacts(plan, passes) if frozenset(item[:2]) in hops]
        return [track for track in group_tracks(plan, contacts) if track.start >= self.time]

    def build_change(self, requested: Sequence[Track], released: Iterable[Track] = ()) -> Change:
        """Where passes of `requested` compete for an antenna, the first one gets it."""
        plan = self._plan
        tracks = [track for parts in self.allocate_antennas(requested) for track in parts]
        contacts = [item for track in tracks for item in track.contacts]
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
