"""The contact plan and traffic forecast.

Nodes, links and flows are identified by their index. Times are nanoseconds of plan time, rates
are bit/s and sizes are bytes.
"""

from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Annotated, Final

import msgspec
import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from lighttime.plan.constants import DTN_EPOCH, MILLISECOND, NEVER, NORMAL, UNLIMITED
from lighttime.plan.identity_cache import IdentityCache

IntArray = NDArray[np.int64]
FloatArray = NDArray[np.float64]
UNSTATED: Final = -1  # in an `acquisition_time` column


class Node(msgspec.Struct, frozen=True):
    """A DTN node; `number` is its ipn node number."""

    name: str
    number: int
    storage_bytes: int = UNLIMITED
    transit: bool = True  # whether it forwards other nodes' bundles
    # For intermittent links: a count for all link types, or separate counts by link type pattern.
    antennas: int | dict[str, int] | None = None
    input_buffer_size: int = 0  # set by `assign_input_buffers`, as is the count
    input_buffer_count: int = 0
    receivers_per_antenna: int = 1  # the neighbors that an antenna serves; it transmits to one
    site: str | None = None  # shared by the nodes that have the same outages; None is `name`
    unbuffered_peers: tuple[int, ...] = ()  # the senders for which no input buffer is reserved

    @property
    def bundle_capacity(self) -> int:
        """The budget less the input buffers."""
        if self.storage_bytes >= UNLIMITED:
            return self.storage_bytes
        return self.storage_bytes - self.input_buffer_count * self.input_buffer_size


class LinkType(msgspec.Struct, frozen=True):
    """What the loader has applied to the contacts of a link type."""

    # The share of the files' rate that framing and coding leave to LTP.
    efficiency: Annotated[float, msgspec.Meta(gt=0, le=1, extra={"unit": "probability"})] = 1.0
    loss: Annotated[float, msgspec.Meta(ge=0, le=1, extra={"unit": "probability"})] = 0.0


class Endpoint(msgspec.Struct, frozen=True):
    """An ipn endpoint as a node index and a service number."""

    node: int
    service: int


class SubmissionList(msgspec.Struct, frozen=True, eq=False):
    """The submissions of one flow as columns, in time order. Row `k` has sequence number `k`."""

    times: IntArray
    sizes: IntArray
    lifetimes: IntArray | None = None  # None if `Flow.lifetime` applies to every row
    deadlines: IntArray | None = None  # None if `Flow.deadline` applies to every row
    name_bounds: IntArray | None = None  # one (start, end) in `name_text` per row
    name_text: NDArray[np.uint8] | None = None  # UTF-8
    # Backlog rows of a plan with an equal value other than 0 are the parts of one submission.
    part_groups: IntArray | None = None

    def select_rows(self, rows: IntArray | slice) -> "SubmissionList":
        lifetimes, deadlines, name_bounds, part_groups = (
            None if column is None else column[rows]
            for column in (self.lifetimes, self.deadlines, self.name_bounds, self.part_groups)
        )
        times, sizes = self.times[rows], self.sizes[rows]
        return SubmissionList(
            times, sizes, lifetimes, deadlines, name_bounds, self.name_text, part_groups
        )


class Flow(msgspec.Struct, frozen=True):
    """The submissions from one endpoint to another, at one priority, before `end`.

    In a periodic flow, submission `k` occurs at `start + k * interval`. In a listed flow it is row
    `k` of `submissions`; `interval` and `size` are then means, and `lifetime` and `deadline` are
    maxima. The methods serve both kinds.

    A backlog is a listed flow that is in custody at `source` at plan time 0. Its times are those
    of its creation at `original_source`, and are at most 0. Its `start` is 0.
    """

    name: str
    source: Endpoint
    destination: Endpoint
    report_to: Endpoint
    start: int
    end: int
    interval: int
    size: int
    lifetime: int
    priority: int = NORMAL
    green_size: int = 0  # length of the best-effort payload suffix
    retry: bool = False  # a refused submission is retried until its lifetime ends
    deadline: int = NEVER  # the latency that the mission requires
    submissions: SubmissionList | None = None
    shared_class: str | None = None  # the name of its class, if that has several flows
    max_fragment_size: int = UNLIMITED  # the largest fragment that suits the flow's routes
    original_source: Endpoint | None = None  # None unless the flow is a backlog
    # The first rows of a backlog have fragments of at most this size, if its neighbors are full.
    leading_row_count: int = 0
    leading_fragment_size: int = UNLIMITED

    @property
    def is_backlog(self) -> bool:
        return self.original_source is not None

    @property
    def bundle_source(self) -> Endpoint:
        """The source in the bundles' headers, to which policies refer."""
        return self.original_source or self.source

    @property
    def first_expiry(self) -> int:
        """A lower bound on when a node can expire one of the submissions."""
        return max(0, (self.get_time(0) if self.is_backlog else self.start) + self.min_lifetime)

    @property
    def class_name(self) -> str:
        """The name under which settings and results group this flow."""
        return self.shared_class or self.name

    @property
    def max_size(self) -> int:
        return int(self.submissions.sizes.max(initial=1)) if self.submissions else self.size

    @property
    def min_lifetime(self) -> int:
        if self.submissions and self.submissions.lifetimes is not None:
            return int(self.submissions.lifetimes.min(initial=self.lifetime))
        return self.lifetime

    @property
    def min_deadline(self) -> int:
        if self.submissions and self.submissions.deadlines is not None:
            return int(self.submissions.deadlines.min(initial=self.deadline))
        return self.deadline

    def count_submissions(self, before: int) -> int:
        """Return the number of submissions at instants earlier than `before`."""
        if self.submissions:
            return int(self.submissions.times.searchsorted(min(self.end, before)))
        return max(0, -((self.start - min(self.end, before)) // self.interval))

    def count_before(self, times: IntArray) -> IntArray:
        """Return `count_submissions` for each of `times`."""
        limits: IntArray = np.minimum(times, self.end)
        if self.submissions:
            return self.submissions.times.searchsorted(limits)
        return (-((self.start - limits) // self.interval)).clip(0)

    def count_bytes(self, before: int) -> int:
        """Return the payload bytes submitted at instants earlier than `before`."""
        count = self.count_submissions(before)
        return int(self.submissions.sizes[:count].sum()) if self.submissions else count * self.size

    def sum_sizes(self, counts: IntArray) -> IntArray:
        """Return the payload bytes of the first `n` submissions, for each `n` in `counts`."""
        if self.submissions:
            return np.append(0, self.submissions.sizes.cumsum()).take(counts)
        return counts * self.size

    def get_time(self, sequence_number: int) -> int:
        if self.submissions:
            return self.submissions.times.item(sequence_number)
        return self.start + sequence_number * self.interval

    def get_size(self, sequence_number: int) -> int:
        return self.submissions.sizes.item(sequence_number) if self.submissions else self.size

    def get_lifetime(self, sequence_number: int) -> int:
        if self.submissions and self.submissions.lifetimes is not None:
            return self.submissions.lifetimes.item(sequence_number)
        return self.lifetime

    def get_submission_name(self, sequence_number: int) -> str:
        """Return the submission's `name` in its list, or "" if it has none."""
        rows = self.submissions
        if rows is None or rows.name_bounds is None or rows.name_text is None:
            return ""
        start, end = rows.name_bounds[sequence_number]
        return rows.name_text[start:end].tobytes().decode()

    def get_times(self, sequence_numbers: IntArray) -> IntArray:
        if self.submissions:
            return self.submissions.times[sequence_numbers]
        return self.start + sequence_numbers * self.interval

    def get_sizes(self, sequence_numbers: IntArray) -> IntArray:
        column = self.submissions.sizes if self.submissions else None
        return _select_values(column, self.size, sequence_numbers)

    def get_lifetimes(self, sequence_numbers: IntArray) -> IntArray:
        column = self.submissions.lifetimes if self.submissions else None
        return _select_values(column, self.lifetime, sequence_numbers)

    def get_deadlines(self, sequence_numbers: IntArray) -> IntArray:
        column = self.submissions.deadlines if self.submissions else None
        return _select_values(column, self.deadline, sequence_numbers)

    def get_part_groups(self, sequence_numbers: IntArray) -> IntArray:
        column = self.submissions.part_groups if self.submissions else None
        return _select_values(column, 0, sequence_numbers)

    def is_report(self, sequence_numbers: IntArray) -> NDArray[np.bool_]:
        """Return which are expired backlog rows of 1 B, which stand for pending expiry reports."""
        expiries = self.get_times(sequence_numbers) + self.get_lifetimes(sequence_numbers)
        return np.asarray((expiries < 0) & (self.get_sizes(sequence_numbers) == 1))

    def replace_lifetime(self, lifetime: int) -> "Flow":
        """Return this flow with `lifetime` for every submission, except those of `is_report`."""
        if self.is_backlog and self.submissions:
            numbers = np.arange(len(self.submissions.times))
            if (is_report := self.is_report(numbers)).any():
                lifetimes = np.where(is_report, self.get_lifetimes(numbers), lifetime)
                listed = structs.replace(self.submissions, lifetimes=lifetimes)
                return structs.replace(self, lifetime=int(lifetimes.max()), submissions=listed)
        rows = self.submissions and structs.replace(self.submissions, lifetimes=None)
        return structs.replace(self, lifetime=lifetime, submissions=rows)

    def select_period(self, start: int, end: int) -> "Flow":
        """Return the flow of the submissions in `start:end`, renumbered from 0.

        A backlog is state, not traffic, and belongs to every period.
        """
        if self.is_backlog:
            return self
        first, end = self.count_submissions(start), min(self.end, end)
        if self.submissions is None:
            return structs.replace(self, start=self.get_time(first), end=end)
        rows = self.submissions.select_rows(slice(first, self.count_submissions(end)))
        first_time = rows.times.item(0) if len(rows.times) else end
        return structs.replace(self, start=first_time, end=end, submissions=rows)


def _select_values(column: IntArray | None, default: int, rows: IntArray) -> IntArray:
    return np.full(np.shape(rows), default) if column is None else column[rows]


class Policy(msgspec.Struct, frozen=True):
    """At `node`, bundles from `source` to `destination` may use only links in `link_mask`."""

    node: int
    source: Endpoint
    destination: Endpoint
    link_mask: int


@dataclass(frozen=True)
class ContactTable:
    """Contacts as columns. Link `i` owns rows `offsets[i]:offsets[i + 1]`.

    The rows of a link are sorted, non-empty and disjoint; they may be adjacent.
    """

    offsets: IntArray
    start: IntArray
    end: IntArray
    rate: IntArray
    delay: IntArray
    loss: FloatArray  # probability per 1,400-byte segment
    burst: IntArray  # 1,400-byte segments per loss event; 1 is independent loss
    acquisition_time: IntArray | None = None  # only in contacts from which it is not yet removed

    def get_acquisition_times(self, default: IntArray | int) -> IntArray:
        """Return each row's acquisition time, or `default` where it states none."""
        if self.acquisition_time is None:
            return np.full(len(self.start), default, np.int64)
        return np.where(self.acquisition_time == UNSTATED, default, self.acquisition_time)

    @cached_property
    def link(self) -> IntArray:
        """The link index of each row."""
        return np.repeat(np.arange(len(self.offsets) - 1), np.diff(self.offsets))

    @cached_property
    def min_rate(self) -> int:
        """The least rate of any row, or 0 without rows."""
        return int(self.rate.min()) if len(self.rate) else 0


class Schedule(msgspec.Struct, frozen=True, eq=False):
    """The planned contacts before antenna limits and acquisition times shortened them."""

    contacts: ContactTable  # the rows of one pass have equal acquisition times
    blocked: ContactTable  # the parts of `contacts` that have no antenna
    wired_links: IntArray  # they need no antenna at a node that has other links


class NodeTable:
    """The nodes of a plan as columns. A forked node that iterated over them would copy them."""

    def __init__(self, nodes: list[Node]) -> None:
        self.is_transit = np.array([node.transit for node in nodes], np.bool_)
        self.budgets: IntArray = np.array([node.storage_bytes for node in nodes], np.int64)
        self.capacities: IntArray = np.array([node.bundle_capacity for node in nodes], np.int64)
        self.distinct_budgets: list[int] = sorted(set(self.budgets.tolist()), reverse=True)
        self.distinct_capacities: list[int] = sorted(set(self.capacities.tolist()))


def _index_links(link_ends: IntArray, nodes: list[Node]) -> tuple[IntArray, IntArray]:
    """Return the links sorted by `link_ends`, and each node's offset in that order."""
    links = np.argsort(link_ends, kind="stable")
    return links, np.searchsorted(link_ends[links], np.arange(len(nodes) + 1)).astype(np.int64)


_NODE_TABLES: Final = IdentityCache(NodeTable)
_OUTBOUND_OFFSETS: Final = IdentityCache(lambda sources, nodes: _index_links(sources, nodes)[1])
_INBOUND_INDEXES: Final = IdentityCache(_index_links)


@dataclass(frozen=True)
class Plan:
    """Nodes, links, planned contacts and forecast traffic.

    Links are sorted by (source, destination, type). No contact ends after `end`.
    """

    nodes: list[Node]
    link_types: list[str]
    link_source: IntArray
    link_destination: IntArray
    link_type: IntArray
    contacts: ContactTable
    flows: list[Flow]
    policies: list[Policy]
    end: int
    epoch_ms: int = 946_771_200_000  # DTN time of plan time 0; the default is 2030-01-01 UTC
    has_epoch: bool = False  # whether the scenario or its plan file states `epoch_ms`
    schedule: Schedule | None = None  # if set, `contacts` is its usable time
    # By source, the most fragments of a submission whose overhead may take an endpoint's last free
    # storage. A run saves them with the backlog that was checked. Empty up to release 0.3.0: all 1.
    fragment_count_limits: tuple[int, ...] = ()
    type_properties: dict[str, LinkType] = field(default_factory=dict)  # by name in `link_types`
    has_linear_delays: bool = False  # a drop within `compute_max_delay_drop` reorders no segment
    # The ground links, if an update, a change or a later start has left `contacts` with others.
    wired_link_keys: tuple[int, ...] | None = None

    def get_scheduled_plan(self) -> "Plan":
        """Return this plan with its contacts as scheduled."""
        if self.schedule is None:
            return self
        return replace(self, contacts=self.schedule.contacts, schedule=None)

    @cached_property
    def link_offsets(self) -> IntArray:
        """Node `i` transmits on links `link_offsets[i]:link_offsets[i + 1]`."""
        return _OUTBOUND_OFFSETS.get_value(self.link_source, self.nodes)

    @cached_property
    def storage_budgets(self) -> list[int]:
        """The distinct storage budgets of the nodes, descending."""
        return self.get_node_table().distinct_budgets

    @cached_property
    def bundle_capacities(self) -> list[int]:
        """The distinct values of `Node.bundle_capacity`, ascending."""
        return self.get_node_table().distinct_capacities

    @cached_property
    def min_permanent_duration(self) -> int:
        """90% of the time from the first contact to the last; `end` includes idle time too."""
        span = self.contacts.end.max(initial=0) - self.contacts.start.min(initial=self.end)
        return int(span) * 9 // 10

    @cached_property
    def permanent_duration(self) -> int:
        """The least duration of a pass that is a permanent link, not a scheduled contact.

        If every link is up for `min_permanent_duration`, they form a single scheduled pass.
        """
        contacts, duration = self.contacts, self.min_permanent_duration
        link_durations = np.bincount(contacts.link, contacts.end - contacts.start)
        return duration if (link_durations < duration).any() else self.end

    @property
    def start_unix_time(self) -> int:
        """The Unix time of plan time 0, in nanoseconds."""
        return DTN_EPOCH + self.epoch_ms * MILLISECOND

    def get_node_table(self) -> NodeTable:
        return _NODE_TABLES.get_value(self.nodes)

    def get_inbound_index(self) -> tuple[IntArray, IntArray]:
        """Return (links, offsets). Node `i` receives on `links[offsets[i]:offsets[i + 1]]`."""
        return _INBOUND_INDEXES.get_value(self.link_destination, self.nodes)

    def describe_endpoint(self, endpoint: Endpoint) -> str:
        return f"{self.nodes[endpoint.node].name}:{endpoint.service}"

    def format_hop(self, node: int, peer: int) -> str:
        """Return "NODE->PEER", which is also the hop's key in `Settings.hops`."""
        return f"{self.nodes[node].name}->{self.nodes[peer].name}"

    def format_link(self, link: int) -> str:
        """Return the link's hop, and its type if the hop has parallel links."""
        hop = (self.link_source[link], self.link_destination[link])
        if len(self.find_links(*hop)) == 1:
            return self.format_hop(*hop)
        return f"{self.format_hop(*hop)} ({self.link_types[self.link_type[link]]})"

    def find_links(self, node: int, peer: int) -> list[int]:
        """Return the links from `node` to `peer`."""
        links = self.get_outbound_links(node)
        destinations = self.link_destination[links.start : links.stop]
        first, end = destinations.searchsorted([peer, peer + 1]).tolist()
        return list(links[first:end])

    def get_outbound_links(self, node: int) -> range:
        return range(int(self.link_offsets[node]), int(self.link_offsets[node + 1]))

    def get_inbound_links(self, node: int) -> list[int]:
        links: list[int] = self._select_inbound_links(node).tolist()
        return links

    def count_senders(self, node: int) -> int:
        """Return the number of nodes that have a link to `node`."""
        senders = self.link_source[self._select_inbound_links(node)]
        return int(np.count_nonzero(np.diff(senders, prepend=-1)))

    def _select_inbound_links(self, node: int) -> IntArray:
        links, offsets = self.get_inbound_index()
        return links[offsets[node] : offsets[node + 1]]

    def group_links_by_neighbor(
        self, node: int
    ) -> tuple[dict[int, list[int]], dict[int, list[int]]]:
        """Return the outbound and the inbound links of `node` for each of its neighbors."""
        peers = self.get_neighbors(node)
        outbound: dict[int, list[int]] = {peer: [] for peer in peers}
        inbound: dict[int, list[int]] = {peer: [] for peer in peers}
        for link in self.get_outbound_links(node):
            outbound[int(self.link_destination[link])].append(link)
        for link in self.get_inbound_links(node):
            inbound[int(self.link_source[link])].append(link)
        return outbound, inbound

    def get_neighbors(self, node: int) -> list[int]:
        """Return the nodes that share a link with `node` in either direction, ascending."""
        outbound = self.link_destination[self.link_offsets[node] : self.link_offsets[node + 1]]
        inbound = self.link_source[self._select_inbound_links(node)]
        return sorted({*outbound.tolist(), *inbound.tolist()})
