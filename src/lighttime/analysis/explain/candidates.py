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
from lighttime.plan.model import Flow, IntArray
from lighttime.plan.settings import Settings
from lighttime.plan.submissions import SubmissionIndex, attach_submissions
from lighttime.plan.units import format_duration
from lighttime.scenario.intervals import clip_to_windows
from lighttime.scenario.resolve import resolve_plan
from lighttime.solvers.capacity import CapacityBound
from lighttime.solvers.path_bound import compute_path_bound

_MAX_EXAMPLE_COUNT: Final = 32
_MAX_LINK_COUNT: Final = 6
_ROUTERS: Final = ("balanced", "sabr", "cgr")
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
    if not flow.submissions or not len(numbers := np.arange(len(flow.submissions.times))):
        return structs.replace(flow, lifetime=min(flow.lifetime, flow.deadline))
    lifetimes = np.minimum(flow.get_lifetimes(numbers), flow.get_deadlines(numbers))
    rows = structs.replace(flow.submissions, lifetimes=lifetimes)
    listed = attach_submissions(flow, rows)
    return structs.replace(flow, lifetime=listed.lifetime, submissions=listed.submissions)


class Candidates:
    """The candidates for the missed submissions of `ranges`, which all belong to flows."""

    def __init__(self, classifier: FailureClassifier, ranges: Table) -> None:
        self._run, self._ranges = classifier.run, ranges
        self._plan, self._settings = self._run.plan, self._run.run_config.settings
        self._flows = [self._plan.flows[stream] for stream in np.unique(ranges.stream).tolist()]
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
        hops = zip(
            plan.link_source[links].tolist(), plan.link_destination[links].tolist(), strict=True
        )
        return [
            Undo(Diagnosis(failure, *hop), tuple(plan.find_links(*hop)))
            for hop in dict.fromkeys(hops)
        ]

    def _list_finite_stores(self) -> list[int]:
        nodes = (-self._weights).argsort(kind="stable").tolist()
        return [node for node in nodes if self._plan.nodes[node].storage_bytes < UNLIMITED]

    def _list_full_receivers(self) -> list[Undo]:
        """Return the deadlocked pairs, then the relays and destinations that were full."""
        run, ranges = self._run, self._ranges
        blocked = ranges[ranges.cause == Cause.NEIGHBOR_FULL.value]
        hops = {*zip(blocked.node.tolist(), blocked.peer.tolist(), strict=True)}
        pairs = sorted(hop for hop in hops if hop[0] < hop[1] and hop[::-1] in hops)
        undos = [Undo(Diagnosis(Failure.DEADLOCK, *pair)) for pair in pairs]
        for node in self._list_finite_stores():
            if node in np.ravel(pairs) or not (node in blocked.peer or is_store_full(run, node)):
                continue
            stores = run.read_records(schema.STORE, node)
            received = np.isin(ranges.stream, stores.stream[stores.peer >= 0])
            destinations = ranges.destination[received | (ranges.peer == node)]
            if len(destinations):
                is_relay = (destinations != node).any()
                failure = Failure.RELAY_OVERFLOW if is_relay else Failure.DESTINATION_FULL
                undos.append(Undo(Diagnosis(failure, node)))
        return undos

    def _list_faults(self) -> list[Undo]:
        """Return the departures from the plan, and loss; those where bundles waited come first."""
        run, plan = self._run, self._plan
        config, outages = run.run_config, run.outages
        undos = [
            Undo(Diagnosis(Failure.NODE_DOWN, crash.node), start=crash.time)
            for crash in sorted(config.crashes, key=lambda crash: crash.node)
        ]
        columns = plan.link_source[outages.link], plan.link_destination[outages.link], outages.link
        rows = np.column_stack([*columns, outages.start, outages.end]).tolist()
        undos += [
            Undo(Diagnosis(Failure.OUTAGE, node, peer), (link,), start, end)
            for node, peer, link, start, end in rows
        ]
        planned = plan.contacts
        actual, rows = clip_to_windows(config.actual, planned.offsets, planned.start, planned.end)
        is_used = np.array([link.sent_bytes > 0 for link in run.summary.links])[actual.link]
        for failure, is_affected in (
            (Failure.REDUCED_RATE, actual.rate < planned.rate[rows]),
            (Failure.CHANGED_DELAY, actual.delay > planned.delay[rows]),
            (Failure.SEGMENT_LOSS, (actual.loss > 0) & is_used),
        ):
            undos += self._build_hop_undos(failure, np.unique(actual.link[is_affected]))

        def compute_weight(item: Diagnosis) -> float:
            if item.failure == Failure.NODE_DOWN:
                return float(2 * self._weights[[item.node, *plan.get_neighbors(item.node)]].max())
            is_used = (item.node, item.peer) in self._used_hops
            return float(self._weights[item.node] * (1 + is_used))

        undos = [undo for undo in undos if undo.start <= self._last_due_time]
        weights = {item: compute_weight(item) for item in {undo.diagnosis for undo in undos}}
        return sorted(undos, key=lambda undo: -weights[undo.diagnosis])

    def list_first_stages(self) -> Iterator[Stage]:
        """Yield the stages that precede routing and capacity."""
        run, ranges = self._run, self._ranges
        if self._settings.timers.policy == "fixed" and find_timer_storms(run):
            undo = Undo(Diagnosis(Failure.TIMER_STORM), assignments=("timers.policy=plan",))
            yield Stage(Mode.CHOICE, [undo])
        yield Stage(Mode.REMOVAL, self._list_full_receivers())
        yield Stage(Mode.REMOVAL, self._list_faults())
        if run.run_config.revisions:
            failures = Failure.OUTDATED_PLAN, Failure.PLAN_UPDATE
            yield from (Stage(Mode.CHOICE, [Undo(Diagnosis(failure))]) for failure in failures)
        sources = np.unique(ranges.node[ranges.cause == Cause.SOURCE_FULL.value]).tolist()
        yield Stage(Mode.REMOVAL, [Undo(Diagnosis(Failure.SOURCE_FULL, node)) for node in sources])

    def list_storage_limits(self) -> Stage:
        nodes = self._list_finite_stores()
        return Stage(Mode.REMOVAL, [Undo(Diagnosis(Failure.STORAGE_LIMIT, node)) for node in nodes])

    def list_changed_settings(self) -> Stage:
        return Stage(
            Mode.DEFAULTS,
            [
                Undo(
                    Diagnosis(Failure.ROUTING if key.startswith("routing.") else Failure.SETTING),
                    reset_key=key,
                )
                for key in _list_changed_settings(self._settings)
            ],
        )

    def _list_chosen_links(self, node: int) -> list[int]:
        """Return the links to which `node` routed the missed flows, if it has an alternative."""
        run, plan = self._run, self._plan
        if len(plan.get_outbound_links(node)) < 2:
            return []
        records = (run.read_records(kind, node) for kind in (schema.QUEUE, schema.FORWARD))
        peers = np.concatenate(
            [item.peer[np.isin(item.stream, self._ranges.stream)] for item in records]
        )
        return [link for peer in np.unique(peers).tolist() for link in plan.find_links(node, peer)]

    def list_routing_choices(self) -> Stage:
        """Return the changes that use the same contacts and storage in another way."""
        plan, settings = self._plan, self._settings
        options: list[tuple[str, ...]] = []
        late = self._ranges[self._ranges.outcome == Outcome.DELIVERED.value]
        late_flows = [plan.flows[stream] for stream in np.unique(late.stream).tolist()]
        if late_flows:
            lifetimes = (
                f"flows.{flow.name}.lifetime={format_duration(min(flow.lifetime, flow.deadline))}"
                for flow in late_flows
            )
            options.append(tuple(lifetimes))
        largest_size = max(flow.max_size for flow in self._flows)
        if largest_size > settings.max_bundle_size:
            options.append((f"max_bundle_size={largest_size}B",))
        options += [(f"routing.algorithm={name}",) for name in _ROUTERS[1:]]
        fragment_size = min(largest_size, settings.max_bundle_size) // _FRAGMENT_DIVISOR
        if fragment_size >= Settings().ltp.segment_size:
            options.append((f"max_bundle_size={fragment_size}B",))
        options.append(("ltp.aggregation_time=0s", "custody_signal_delay=0s"))
        options.append(("timers.policy=fixed",))
        undos = [
            Undo(Diagnosis(Failure.LINK_CHOICE, node, plan.link_destination.item(link)), (link,))
            for node in (-self._weights).argsort()[: np.count_nonzero(self._weights)].tolist()
            for link in self._list_chosen_links(node)
        ][:_MAX_LINK_COUNT]
        settings_undos = [Undo(Diagnosis(Failure.ROUTING), assignments=item) for item in options]
        return Stage(Mode.CHOICE, [*settings_undos[:-3], *undos, *settings_undos[-3:]])

    def compute_link_bound(self, context: list[Undo], counts_lateness: bool) -> CapacityBound:
        """Return the bound on the contacts that remain after `context`, with unlimited storage."""
        undos = [undo for undo in context if not (undo.assignments or undo.reset_key)]
        undos = [undo for undo in undos if undo.diagnosis.failure != Failure.LINK_CHOICE]
        scenario = build_counterfactual(
            self._run.run_config, undos + self.list_storage_limits().undos
        )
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
