"""The possible causes of a run's misses, in the order in which replays test them.

The ledger only orders the candidates and omits those that cannot apply. None is stated untested.
"""

from collections.abc import Iterator
from dataclasses import replace
from enum import Enum, auto
from typing import Final, NamedTuple

import msgspec
import numpy as np
from msgspec import structs

from lighttime.analysis.explain.counterfactuals import Undo, build_counterfactual
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.facts import is_store_full
from lighttime.analysis.explain.failure import Diagnosis, Failure
from lighttime.analysis.explain.timers import find_timer_storms
from lighttime.analysis.explain.undelivered import select_bundle
from lighttime.analysis.metrics.outcomes import Cause, Outcome
from lighttime.analysis.tables import Table
from lighttime.ledger import schema
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.model import Flow, IntArray
from lighttime.plan.submissions import SubmissionIndex
from lighttime.plan.units import format_duration, format_size
from lighttime.scenario.intervals import clip_to_windows
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.capacity import CapacityBound
from lighttime.solvers.path_bound import compute_path_bound

_MAX_EXAMPLE_COUNT: Final = 32
_MAX_LINK_COUNT: Final = 6
_OTHER_ROUTERS: Final = ("sabr", "cgr")
# They describe the mission and its links, not the protocol.
_MODEL_SETTINGS: Final = ("processing_delay", "loss_model", "flows", "nodes")
_FRAGMENT_DIVISOR: Final = 8


class Mode(Enum):
    REMOVAL = auto()  # all are undone together, and stay so: they can hide a later cause
    CHOICE = auto()  # the one that recovers most is kept, if it recovers anything
    DEFAULTS = auto()  # all are undone together, and stay so only if that recovers anything


class Stage(NamedTuple):
    mode: Mode
    undos: list[Undo]  # those of one location are adjacent


def _list_changed_settings(section: msgspec.Struct, prefix: str = "") -> Iterator[str]:
    defaults = type(section)()
    for name, value in structs.asdict(section).items():
        if name in _MODEL_SETTINGS or value == getattr(defaults, name):
            continue
        if isinstance(value, msgspec.Struct) and name != "timers":
            yield from _list_changed_settings(value, f"{name}.")
        else:
            yield prefix + name


def _expire_at_deadline(flow: Flow) -> Flow:
    rows = flow.submissions
    if rows is not None:
        numbers = np.arange(len(rows.times))
        lifetimes = np.minimum(flow.get_lifetimes(numbers), flow.get_deadlines(numbers))
        rows = structs.replace(rows, lifetimes=lifetimes)
    return structs.replace(flow, lifetime=min(flow.lifetime, flow.deadline), submissions=rows)


class Candidates:
    """The candidates for the missed submissions of `ranges`, which all belong to flows."""

    def __init__(self, classifier: FailureClassifier, ranges: Table) -> None:
        self._run, self._ranges = classifier.run, ranges
        self._plan, self._settings = self._run.plan, self._run.run_config.settings
        last = SubmissionIndex(self._plan.flows).find_submissions(
            ranges.stream, ranges.first + ranges.count - 1
        )
        limits = np.where(ranges.outcome == Outcome.DELIVERED.value, last.deadline, last.lifetime)
        self._last_due_time = (last.time + limits).max()
        self._weights = np.zeros(len(self._plan.nodes))  # by the waits of missed submissions
        self._used_hops: set[tuple[int, int]] = set()
        sizes = (ranges.count * ranges.size).cumsum()
        positions = np.linspace(0, sizes[-1], 2 * _MAX_EXAMPLE_COUNT + 1)[1::2]
        for row in sizes.searchsorted(positions).tolist():
            bundle = select_bundle(ranges, row, int(ranges.count[row]) // 2)
            visits = classifier.list_visits(bundle)
            self._used_hops.update((visit.node, visit.peer) for visit in visits)
            durations = np.array([visit.end - visit.start + 1 for visit in visits], float)
            durations[0] += 0 if bundle.is_late else durations.sum()
            np.add.at(self._weights, [visit.node for visit in visits], durations / durations.sum())

    def _build_hop_undos(self, failure: Failure, links: IntArray) -> list[Undo]:
        """Return one undo for each hop of `links`."""
        plan = self._plan
        hops = [(plan.link_source.item(link), plan.link_destination.item(link)) for link in links]
        return [
            Undo(Diagnosis(failure, *hop), tuple(plan.find_links(*hop)))
            for hop in dict.fromkeys(hops)
        ]

    def _list_finite_stores(self) -> list[int]:
        nodes = (-self._weights).argsort(kind="stable").tolist()
        return [node for node in nodes if self._plan.nodes[node].storage_bytes < UNLIMITED]

    def _has_stalled(self, blocked: Table) -> bool:
        """Return whether the flows of `blocked` delivered nothing in the later half of its wait."""
        start = max(0, blocked.created.min())
        end = min(self._run.end_time, (blocked.created + blocked.lifetime).min())
        for node in np.unique(blocked.destination).tolist():
            records = self._run.read_records(schema.DELIVER, node)
            times = records.time[np.isin(records.stream, blocked.stream)]
            if ((2 * times > start + end) & (times < end)).any():
                return False
        return bool(start < end)

    def list_full_receivers(self) -> Stage:
        """Return the deadlocked pairs, then the relays and destinations that were full."""
        run, ranges = self._run, self._ranges
        blocked = ranges[ranges.cause == Cause.NEIGHBOR_FULL.value]
        hops = {*zip(blocked.node.tolist(), blocked.peer.tolist(), strict=True)}
        pairs = sorted(hop for hop in hops if hop[0] < hop[1] and hop[::-1] in hops)
        pairs = [pair for pair in pairs if self._has_stalled(blocked[np.isin(blocked.node, pair)])]
        undos = [Undo(Diagnosis(Failure.DEADLOCK, *pair)) for pair in pairs]
        nodes = [node for node in self._list_finite_stores() if node not in np.ravel(pairs)]
        destinations = {peer for _, peer in hops} & {*blocked.destination.tolist()}
        for node in nodes:
            if is_store_full(run, node) or node in blocked.peer:
                stores = run.read_records(schema.STORE, node)
                is_received = np.isin(ranges.stream, stores.stream[stores.peer >= 0])
                if (ranges.destination[is_received | (ranges.peer == node)] != node).any():
                    undos.append(Undo(Diagnosis(Failure.RELAY_OVERFLOW, node)))
                    destinations.discard(node)
        full = (node for node in nodes if node in destinations)
        undos += [Undo(Diagnosis(Failure.DESTINATION_FULL, node)) for node in full]
        return Stage(Mode.REMOVAL, undos)

    def _compute_weight(self, item: Diagnosis) -> float:
        if item.failure == Failure.NODE_DOWN:
            nodes = [item.node, *self._plan.get_neighbors(item.node)]
            return float(2 * self._weights[nodes].max())
        return float(self._weights[item.node] * (1 + ((item.node, item.peer) in self._used_hops)))

    def _list_outages(self) -> list[Undo]:
        """Return an undo for each outage. Both directions between two nodes are one location."""
        plan, outages = self._plan, self._run.outages
        undos = []
        for link, start, end in np.column_stack(
            [outages.link, outages.start, outages.end]
        ).tolist():
            hop = plan.link_source.item(link), plan.link_destination.item(link)
            directions = (Diagnosis(Failure.OUTAGE, *item) for item in sorted([hop, hop[::-1]]))
            undos.append(Undo(max(directions, key=self._compute_weight), (link,), start, end))

        def get_order(undo: Undo) -> tuple[int, int, bool, int]:
            node, peer = undo.diagnosis.node, undo.diagnosis.peer
            return node, peer, plan.link_source.item(undo.links[0]) != node, undo.start

        return sorted(undos, key=get_order)

    def list_faults(self) -> Stage:
        """Return the departures from the plan, and loss; those where bundles waited come first."""
        run, plan = self._run, self._plan
        config = run.run_config
        undos = [
            Undo(Diagnosis(Failure.NODE_DOWN, crash.node), start=crash.time)
            for crash in sorted(config.crashes, key=lambda crash: crash.node)
        ]
        undos += self._list_outages()
        planned = plan.contacts
        actual, rows = clip_to_windows(config.actual, planned.offsets, planned.start, planned.end)
        is_used = np.array([link.sent_bytes > 0 for link in run.summary.links])[actual.link]
        for failure, is_affected in (
            (Failure.REDUCED_RATE, actual.rate < planned.rate[rows]),
            (Failure.CHANGED_DELAY, actual.delay > planned.delay[rows]),
            (Failure.SEGMENT_LOSS, (actual.loss > 0) & is_used),
        ):
            undos += self._build_hop_undos(failure, np.unique(actual.link[is_affected]))
        undos = [undo for undo in undos if undo.start <= self._last_due_time]
        weights = {item: self._compute_weight(item) for item in {undo.diagnosis for undo in undos}}
        return Stage(Mode.REMOVAL, sorted(undos, key=lambda undo: -weights[undo.diagnosis]))

    def list_storm_timers(self) -> Stage:
        policies = {item.timers.policy for item in self._run.run_config.list_settings()}
        has_storm = "fixed" in policies and bool(find_timer_storms(self._run))
        undo = Undo(Diagnosis(Failure.TIMER_STORM), assignments=("timers.policy=plan",))
        return Stage(Mode.CHOICE, [undo] * has_storm)

    def list_plan_changes(self, failure: Failure) -> Stage:
        return Stage(Mode.CHOICE, [Undo(Diagnosis(failure))] * bool(self._run.run_config.revisions))

    def list_full_sources(self) -> Stage:
        nodes = np.unique(self._ranges.node[self._ranges.cause == Cause.SOURCE_FULL.value]).tolist()
        return Stage(Mode.REMOVAL, [Undo(Diagnosis(Failure.SOURCE_FULL, node)) for node in nodes])

    def list_storage_limits(self) -> Stage:
        nodes = self._list_finite_stores()
        return Stage(Mode.REMOVAL, [Undo(Diagnosis(Failure.STORAGE_LIMIT, node)) for node in nodes])

    def list_changed_settings(self) -> Stage:
        all_settings = self._run.run_config.list_settings()
        keys = dict.fromkeys(key for item in all_settings for key in _list_changed_settings(item))
        return Stage(
            Mode.DEFAULTS,
            [
                Undo(
                    Diagnosis(Failure.ROUTING if key.startswith("routing.") else Failure.SETTING),
                    reset_key=key,
                )
                for key in keys
            ],
        )

    def _list_chosen_links(self, node: int) -> list[int]:
        """Return the links to which `node` routed the missed flows, if it has an alternative."""
        run, plan = self._run, self._plan
        if len(plan.get_outbound_links(node)) < 2:
            return []
        records = (run.read_records(kind, node) for kind in (schema.QUEUE, schema.FORWARD))
        streams = self._ranges.stream
        peers = np.concatenate([item.peer[np.isin(item.stream, streams)] for item in records])
        return [link for peer in np.unique(peers).tolist() for link in plan.find_links(node, peer)]

    def list_routing_choices(self) -> Stage:
        """Return the changes that use the same contacts and storage in another way."""
        plan, max_size = self._plan, get_base_bundle_size(self._settings)

        def build_undos(*options: tuple[str, ...]) -> list[Undo]:
            return [Undo(Diagnosis(Failure.ROUTING), assignments=item) for item in options if item]

        late = self._ranges[self._ranges.outcome == Outcome.DELIVERED.value]
        deadlines = tuple(
            f"flows.{flow.name}.lifetime={format_duration(flow.deadline)}"
            for flow in map(plan.flows.__getitem__, np.unique(late.stream).tolist())
            if flow.deadline < flow.lifetime
        )
        whole_size = max(plan.flows[stream].max_size for stream in np.unique(self._ranges.stream))
        small_size = min(whole_size, max_size) // _FRAGMENT_DIVISOR
        whole, small = ((f"max_bundle_size={format_size(n)}",) for n in (whole_size, small_size))
        routers = ((f"routing.algorithm={name}",) for name in _OTHER_ROUTERS)
        planners = ((f"routing.planner={n}",) for n in self._settings.routing.list_other_planners())
        undos = build_undos(deadlines, whole * (whole_size > max_size), *routers, *planners)
        undos += [
            Undo(Diagnosis(Failure.LINK_CHOICE, node, plan.link_destination.item(link)), (link,))
            for node in (-self._weights).argsort()[: np.count_nonzero(self._weights)].tolist()
            for link in self._list_chosen_links(node)
        ][:_MAX_LINK_COUNT]
        undos += build_undos(
            small * (small_size >= self._settings.ltp.segment_size),
            ("ltp.aggregation_time=0s", "custody_signal_delay=0s"),
            ("timers.policy=fixed",),
        )
        return Stage(Mode.CHOICE, undos)

    def compute_link_bound(self, context: list[Undo], counts_lateness: bool) -> CapacityBound:
        """Return the bound on the contacts that remain after `context`, with unlimited storage."""
        undos = [undo for undo in context if not (undo.assignments or undo.reset_key)]
        undos = [undo for undo in undos if undo.diagnosis.failure != Failure.LINK_CHOICE]
        undos += self.list_storage_limits().undos
        scenario = build_counterfactual(self._run.run_config, undos)
        plan = resolve_plan(scenario.plan, scenario.settings)
        flows = [*map(_expire_at_deadline, plan.flows)] if counts_lateness else plan.flows
        return compute_path_bound(replace(plan, flows=flows), scenario.settings)

    def list_capacity_limits(self, bound: CapacityBound) -> Stage:
        """Return the hops that `bound` names, and then all others, most used first."""
        plan, links = self._plan, self._run.summary.links
        named = [plan.find_links(item.node, item.peer) for item in bound.bottlenecks]
        shares = np.array([link.sent_bytes / max(1, link.capacity_bytes) for link in links])
        order = np.concatenate([*named, (-shares).argsort(kind="stable")]).astype(np.int64)
        return Stage(Mode.REMOVAL, self._build_hop_undos(Failure.NO_CAPACITY, order))
