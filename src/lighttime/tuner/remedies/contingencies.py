"""Silent losses of one pass, relay or station, and other stresses on the scenario itself."""

from collections import Counter
from collections.abc import Collection, Iterable
from dataclasses import dataclass
from itertools import cycle, product
from typing import Final, Literal

from msgspec import structs

from lighttime.analysis.formatting import join_names
from lighttime.plan.constants import MINUTE, SECOND
from lighttime.plan.model import Plan
from lighttime.plan.settings import Settings
from lighttime.plan.units import describe_size, format_duration
from lighttime.replay.bracket import Bracket
from lighttime.replay.outcome import Outcome, Pass
from lighttime.replay.runner import TrialRunner
from lighttime.replay.samples import Sample
from lighttime.replay.worker import Trial, build_trial_model, list_trials
from lighttime.scenario.changes import Change
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.intervals import find_passes
from lighttime.scenario.link_roles import find_stations
from lighttime.scenario.model import Scenario
from lighttime.scenario.run_config import Crash
from lighttime.scenario.tracks import find_tracks
from lighttime.scenario.unavailable_time import get_present
from lighttime.tuner.search.combinations import Combination
from lighttime.tuner.search.stages import Outcomes, measure_samples

LossKind = Literal["node", "station", "pass"]
REPORTED_LOSS_COUNT: Final = 8  # per kind that need not be tolerated
STRESS_LOADS: Final = (1.5, 2, 3, 4, 8)
OUTAGE_DIVISORS: Final = (32, 16, 8, 4, 2)  # of the plan's duration
CRASH_COUNT: Final = 16  # temporary crashes under which a change must be no worse
CRASH_DIVISOR: Final = 8
DOWNTIME_STEP_COUNT: Final = 32  # over the plan, in the search for the shortest fatal crash
DOWNTIME_START_SHARES: Final = (1 / 3, 2 / 3, 1)  # of the traffic's period, besides time 0
DOWNTIME_NODE_COUNT: Final = 2  # of the relays, and of the destinations
_LABEL: Final = "Replaying single losses"


@dataclass(frozen=True)
class Contingency:
    kind: str  # "pass" or "node"
    description: str
    missed_count: int
    missed_bytes: int
    max_latency: int
    latency_ratio: float  # the largest ratio of a class's worst latency to that without this loss


def list_link_pair(plan: Plan, link: int) -> tuple[int, ...]:
    """Return the links between the two nodes of `link`, in both directions."""
    node, peer = plan.link_source.item(link), plan.link_destination.item(link)
    return tuple(sorted([*plan.find_links(node, peer), *plan.find_links(peer, node)]))


def describe_pass(plan: Plan, item: Pass) -> str:
    ends = plan.link_source.item(item.link), plan.link_destination.item(item.link)
    names = "<->".join(plan.nodes[node].name for node in sorted(ends))
    return f"{names} at {describe_plan_time(plan, item.start)}"


def list_lost_passes(plan: Plan, critical_passes: Iterable[Pass], present: int) -> list[Change]:
    """Return the loss of each track of `critical_passes` from `present` on, in both directions."""
    passes = find_passes(plan.contacts)
    tracks = find_tracks(plan, passes)
    changes: dict[tuple[int, ...], Change] = {}  # by track
    for item in (item for item in critical_passes if item.start >= present):
        is_current = (passes.start <= item.start) & (item.start < passes.end)
        key = tuple(tracks[is_current & (passes.link == item.link)].tolist())
        ends = plan.link_source.item(item.link), plan.link_destination.item(item.link)
        lost_pass = (min(ends), max(ends)), item.start
        text = f"the pass {describe_pass(plan, item)}"
        changes.setdefault(key, Change(text, group="pass", lost_pass=lost_pass))
    return list(changes.values())


def _rank_relays(plan: Plan, outcome: Outcome) -> list[int]:
    """Return the nodes that can forward another node's flow, those that relayed most first."""
    relayed = list(outcome.sent_bytes)
    for flow in plan.flows:
        relayed[flow.source.node] -= flow.count_bytes(plan.end)
    ends = [(flow.source.node, flow.destination.node) for flow in plan.flows]
    relays = [
        index
        for index, node in enumerate(plan.nodes)
        if node.transit
        and len(plan.get_neighbors(index)) > 1
        and any(index not in pair for pair in ends)
    ]
    return sorted(relays, key=lambda node: -relayed[node])


def _crash_node(plan: Plan, crash: Crash, text: str) -> Change:
    """A node's own flows cannot survive its loss, so they are removed."""
    own_flows = tuple(
        (index, 0)
        for index, flow in enumerate(plan.flows)
        if crash.node in (flow.source.node, flow.destination.node)
    )
    text += " (and its own flows)" * bool(own_flows)
    return Change(text, group="node", kept_counts=own_flows, crash=crash)


def _list_losses(scenario: Scenario, outcome: Outcome, kinds: Collection[LossKind]) -> list[Change]:
    """Return the future losses of `kinds`, those that `outcome` depends on most first."""
    plan, present = scenario.plan, get_present(scenario)
    losses = list_lost_passes(plan, outcome.critical_passes, present) if "pass" in kinds else []
    stations = find_stations(scenario) if "station" in kinds else set()
    for node in _rank_relays(plan, outcome):
        if "node" in kinds or node in stations:
            crash = Crash(node, present, plan.end - present)
            losses.append(_crash_node(plan, crash, plan.nodes[node].name))
    return losses


def _describe_crash(plan: Plan, crash: Crash) -> str:
    return (
        f"{plan.nodes[crash.node].name} down for {format_duration(crash.downtime)} from "
        f"{describe_plan_time(plan, crash.time)}"
    )


def _schedule_crash(plan: Plan, node: int, traffic_share: float, divisor: int) -> Crash:
    """Crash `node` after `traffic_share` of the traffic's period, for `plan.end / divisor`."""
    traffic_end = max(min(flow.end, plan.end) for flow in plan.flows)
    times = int(traffic_end * traffic_share), plan.end // divisor
    return Crash(node, *(time // MINUTE * MINUTE for time in times))


def _find_traffic_period(plan: Plan) -> tuple[int, int]:
    """Return the times of the first and the last submission."""
    times = [
        max(0, flow.get_time(row))
        for flow in plan.flows
        if (count := flow.count_submissions(plan.end))
        for row in (0, count - 1)
    ]
    return min(times, default=0), max(times, default=0)


def _list_outages(plan: Plan, outcome: Outcome) -> list[Change]:
    """Return ever longer crashes of the busiest relay, from a quarter of the traffic's period."""
    return [
        _crash_node(plan, crash, _describe_crash(plan, crash))
        for node in _rank_relays(plan, outcome)[:1]
        for divisor in OUTAGE_DIVISORS
        if (crash := _schedule_crash(plan, node, 0.25, divisor)).downtime
    ]


def _list_temporary_crashes(plan: Plan, outcome: Outcome) -> list[Change]:
    """Return crashes of the relays and then of the other nodes, spread over the traffic."""
    nodes = dict.fromkeys([*_rank_relays(plan, outcome), *range(len(plan.nodes))])
    return [
        Change(_describe_crash(plan, crash), crash=crash)
        for index, node in zip(range(CRASH_COUNT), cycle(nodes), strict=False)
        if (crash := _schedule_crash(plan, node, index / CRASH_COUNT, CRASH_DIVISOR)).downtime
    ]


def _compute_latency_ratio(before: Outcome, after: Outcome) -> float:
    """Return `Contingency.latency_ratio`. A lost node takes the classes of its product rules."""
    latencies = {(item.name, item.priority): item.max_latency for item in after.classes}
    return max(
        latencies.get((item.name, item.priority), 0) / item.max_latency if item.max_latency else 1
        for item in before.classes
    )


@dataclass(frozen=True)
class SingleLosses:
    """Stresses the scenario itself, where a replay of the given settings shows it to depend."""

    runner: TrialRunner
    tolerated_kinds: Collection[LossKind]

    def _replay_scenario(self, settings: Settings, changes: Combination = ()) -> Outcome | None:
        (trial,) = list_trials(settings, [self.runner.model.corrected_sample], changes)
        return self.runner.get_result(trial).outcome or self.runner.run_trials(_LABEL, [trial])[0]

    def _create_samples(self, stresses: Iterable[Change]) -> list[Sample]:
        sample = self.runner.model.corrected_sample
        return [structs.replace(sample, stress=item) for item in stresses]

    def _list_samples(
        self, settings: Settings, kinds: Collection[LossKind], changes: Combination = ()
    ) -> list[Sample]:
        if not (kinds and (outcome := self._replay_scenario(settings, changes))):
            return []
        (trial,) = list_trials(settings, [self.runner.model.own_sample], changes)
        scenario = build_trial_model(self.runner.model, trial).scenario
        return self._create_samples(_list_losses(scenario, outcome, kinds))

    def list_tolerated(self, settings: Settings, changes: Combination = ()) -> list[Sample]:
        """Return the losses of `tolerated_kinds` that can affect `settings` with `changes`."""
        return self._list_samples(settings, self.tolerated_kinds, changes)

    def list_required(self, settings: Settings, changes: Combination = ()) -> list[Sample]:
        """Return the scenario itself, the observed outages and the tolerated losses."""
        model = self.runner.model
        samples = [model.own_sample, *model.list_observed_samples()]
        return samples + self.list_tolerated(settings, changes)

    def _list_reported(self, settings: Settings) -> list[Sample]:
        passes, nodes = (
            self._list_samples(settings, ["pass"]),
            self._list_samples(settings, ["node"]),
        )
        return passes[:REPORTED_LOSS_COUNT] + nodes[:REPORTED_LOSS_COUNT]

    def _list_loads(self) -> list[Sample]:
        loads = (Change(f"{load:g} times the traffic", load=load) for load in STRESS_LOADS)
        return self._create_samples(loads)

    def list_stresses(self, settings: Settings) -> list[Sample]:
        """Return the conditions under each of which a change must be no worse."""
        plan, outcome = self.runner.model.scenario.plan, self._replay_scenario(settings)
        crashes = self._create_samples(_list_temporary_crashes(plan, outcome) if outcome else [])
        return self._list_loads()[:1] + self._list_reported(settings) + crashes

    def list_increasing_stresses(self, settings: Settings) -> list[list[Sample]]:
        plan, outcome = self.runner.model.scenario.plan, self._replay_scenario(settings)
        outages = self._create_samples(_list_outages(plan, outcome) if outcome else [])
        return list(filter(None, [outages, self._list_loads()]))

    def find_shortest_fatal_crashes(
        self, settings: Settings, start_shares: Collection[float] = ()
    ) -> list[Sample]:
        """Return the shortest crashes at which `settings` miss, by busy node and start.

        They start at time 0, and after each of `start_shares` of the traffic's period.
        Settings that recover more slowly than others differ from them there first.
        """
        plan, outcome = self.runner.model.scenario.plan, self._replay_scenario(settings)
        if not (outcome and outcome.is_on_time):
            return []
        sizes = Counter[int]()
        for flow in plan.flows:
            sizes[flow.destination.node] += flow.count_bytes(plan.end)
        nodes = _rank_relays(plan, outcome)[:DOWNTIME_NODE_COUNT]
        nodes += [node for node, _ in sizes.most_common(DOWNTIME_NODE_COUNT)]

        first, last = _find_traffic_period(plan)
        starts = (int(first + share * (last - first)) for share in start_shares)
        starts_by_node = [
            *product(nodes, sorted({0, *(time // MINUTE * MINUTE for time in starts)}))
        ]

        def create_sample(key: tuple[int, int], step: int) -> Sample:
            crash = Crash(*key, plan.end * (step + 1) // DOWNTIME_STEP_COUNT // SECOND * SECOND)
            return self._create_samples([Change(_describe_crash(plan, crash), crash=crash)])[0]

        count = DOWNTIME_STEP_COUNT
        brackets = {key: Bracket(count, count - 1, count) for key in starts_by_node}
        while batch := [
            (key, step) for key in brackets for step in brackets[key].list_next_steps(2)
        ]:
            trials = list_trials(settings, [create_sample(*item) for item in batch])
            outcomes = self.runner.run_trials(_LABEL, trials)
            for (key, step), item in zip(batch, outcomes, strict=True):
                brackets[key].results[step] = not (item and item.is_on_time)
        return [
            create_sample(key, bracket.upper_step)
            for key, bracket in brackets.items()
            if bracket.upper_step < count
        ]

    def find_reported_crashes(self, settings: Settings) -> list[Sample]:
        """Later crashes reject no change, because they can favor a storm of early timeouts."""
        return self.find_shortest_fatal_crashes(settings, DOWNTIME_START_SHARES)

    def list_later_trials(self, settings: Settings) -> list[Trial]:
        """Return the trials of `rank_losses`, and the first of each of the increasing stresses."""
        samples = [samples[0] for samples in self.list_increasing_stresses(settings)]
        samples += self._list_reported(settings) + self.list_tolerated(settings)
        return list_trials(settings, samples)

    def replay_tolerated(self, settings: Settings) -> tuple[Outcomes, str, bool]:
        """Return the outcome of each loss of `tolerated_kinds`, the verdict, and if all survive."""
        if not (baseline := self._replay_scenario(settings)):
            return {}, "NOT tested: the single losses, because the scenario's replay failed.", False
        if not (samples := self.list_tolerated(settings)):
            return {}, "The plan has nothing of the kinds in --tolerate to lose.", True
        outcomes = measure_samples(self.runner, _LABEL, settings, samples)
        stresses = {sample: sample.stress for sample in samples if sample.stress}
        scope = f"{len(stresses):,} single losses"
        if "station" in self.tolerated_kinds and "node" not in self.tolerated_kinds:
            names = [item.description for item in stresses.values() if item.crash]
            scope += f" (stations: {join_names(names) or 'none'})"
        if "pass" in self.tolerated_kinds and baseline.used_pass_count > len(
            baseline.critical_passes
        ):
            scope += ", which include only the most critical passes"
        if failures := [
            f"{sample.stress.description} ({describe_size(outcome.missed_bytes)} missed)"
            for sample, outcome in sorted(outcomes.items(), key=lambda item: -item[1].missed_bytes)
            if sample.stress and not outcome.is_on_time
        ]:
            text = f"NOT survived, {len(failures):,} of {scope}: {join_names(failures)}."
            return outcomes, text, False
        if names := [item.description for key, item in stresses.items() if key not in outcomes]:
            text = f"NOT tested, {len(names):,} of {scope}, whose replays failed"
            return outcomes, f"{text}: {join_names(names)}.", False
        return outcomes, f"Everything is on time after each of {scope}.", True

    def rank_losses(self, settings: Settings) -> list[Contingency]:
        """Return the effect of each loss, worst first, unless the scenario misses anything."""
        if not (baseline := self._replay_scenario(settings)) or not baseline.is_on_time:
            return []
        samples = self._list_reported(settings) + self.list_tolerated(settings)
        contingencies = [
            Contingency(
                sample.stress.group,
                sample.stress.description,
                outcome.missed_count,
                outcome.missed_bytes,
                outcome.max_latency,
                _compute_latency_ratio(baseline, outcome),
            )
            for sample, outcome in measure_samples(self.runner, _LABEL, settings, samples).items()
            if sample.stress
        ]
        return sorted(contingencies, key=lambda item: (-item.missed_bytes, -item.latency_ratio))
