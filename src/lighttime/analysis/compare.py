"""Which of several runs is better, in what, and how their inputs differ."""

import math
from collections import Counter
from collections.abc import Callable, Sequence
from functools import cached_property
from itertools import chain
from statistics import fmean
from typing import Final

from msgspec import structs

from lighttime.analysis.differences import Family, hash_traffic, list_differences
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent, format_seconds, join_names
from lighttime.analysis.metrics.recorded_outcome import measure_run
from lighttime.analysis.report.summary_blocks import list_outcome_names, rank_nodes
from lighttime.analysis.summary import FlowSummary, Summary
from lighttime.analysis.text_table import NO_VALUE, TextTable, escape_controls
from lighttime.plan.constants import NORMAL, SECOND, UNLIMITED
from lighttime.plan.units import describe_size, format_count
from lighttime.replay import ranking
from lighttime.replay.outcome import Outcome
from lighttime.replay.selection import (
    MIN_RANDOM_SAMPLE_COUNT,
    is_seed_dependent,
    select_best,
)
from lighttime.scenario.changes import Change
from lighttime.scenario.model import ErrorModel

_MAX_NODE_COUNT: Final = 6
_MAX_PRINTED_KEY_COUNT: Final = 4  # per family
_MAX_PRINTED_FLOW_COUNT: Final = 12


def _measure_with_clients(run: FinishedRun) -> Outcome:
    """Return the outcome of `run`, with the delivery of client submissions at normal priority."""
    outcome = measure_run(run)
    priorities = outcome.priorities.copy()
    for flow in run.summary.flows:
        if flow.stream >= len(run.plan.flows):
            item = priorities[NORMAL]
            priorities[NORMAL] = structs.replace(
                item,
                offered_count=item.offered_count + flow.bundles.offered,
                offered_bytes=item.offered_bytes + flow.bytes.offered,
                delivered_count=item.delivered_count + flow.bundles.delivered,
                delivered_bytes=item.delivered_bytes + flow.bytes.delivered,
            )
    return structs.replace(outcome, priorities=priorities)


def _measure_runs(runs: Sequence[FinishedRun]) -> dict[int, Outcome]:
    """Return, by index, the outcomes of the `runs` that passed."""
    return {
        index: _measure_with_clients(run)
        for index, run in enumerate(runs)
        if run.summary.has_passed
    }


def _select_common_classes(samples: dict[int, list[Outcome]]) -> dict[int, list[Outcome]]:
    outcomes = [*chain(*samples.values())]
    keys = Counter((item.name, item.priority) for outcome in outcomes for item in outcome.classes)
    common_keys = [key for key, count in keys.items() if count == len(outcomes)]

    def select_classes(outcome: Outcome) -> Outcome:
        classes = {(item.name, item.priority): item for item in outcome.classes}
        return structs.replace(outcome, classes=[classes[key] for key in common_keys])

    return {index: [*map(select_classes, items)] for index, items in samples.items()}


def _summarize_traffic(run: FinishedRun) -> tuple[object, ...]:
    """Return a value that is equal for runs whose flows and clients offered the same traffic."""
    plan = run.plan
    checksums = [
        hash_traffic(plan, flow) for flow in plan.flows if flow.count_submissions(plan.end)
    ]
    client_offers = [
        (flow.name, flow.bundles.offered, flow.bytes.offered)
        for flow in run.summary.flows
        if flow.stream >= len(plan.flows)
    ]
    return run.summary.bytes.offered, *sorted(checksums), *sorted(client_offers)


def _summarize_result(summary: Summary) -> tuple[object, ...]:
    """The digest covers neither deadlines nor the audit's verdict."""
    return summary.digest, summary.has_passed, *(flow.late for flow in summary.flows)


def _describe_delivery(flow: FlowSummary) -> str:
    text = f"{flow.bundles.delivered:,} of {flow.bundles.offered:,}"
    text += f", {flow.late:,} late" * bool(flow.late)
    return text + f", {describe_size(flow.bytes.green_missing)} missing" * bool(
        flow.bytes.green_missing
    )


def _uses_seed(run: FinishedRun) -> bool:
    config = run.run_config
    error_model = config.contact_inputs.error_model if config.contact_inputs else ErrorModel()
    return is_seed_dependent(error_model, config.actual, [config.settings])


def _is_replayable(run: FinishedRun) -> bool:
    """A replay has neither the submissions of clients nor a stop."""
    return not run.summary.is_stopped and len(run.flow_summaries) == len(run.plan.flows)


def _describe_effects(before: Sequence[Outcome], after: Sequence[Outcome]) -> str:
    effects = ranking.Comparison(before, after).describe_effects()
    gains, costs = effects
    return f"{gains}; but {costs}" if all(effects) else gains or costs or "no notable difference"


def _describe_change(effect: ranking.Comparison) -> str:
    if any(item.is_complete for item in effect.before) or not all(
        item.is_complete for item in effect.after
    ):
        return _describe_effects(effect.before, effect.after)
    text = f"recovers all {describe_size(-effect.compute_increase('undelivered_bytes'))}"
    if late_count := math.ceil(fmean(item.late_count for item in effect.after)):
        text += f", with {format_count(late_count, 'bundle')} after the deadline"
    return text


class Comparison:
    def __init__(self, runs: Sequence[FinishedRun]) -> None:
        self.runs = runs
        self.summaries = [run.summary for run in runs]
        self.labels = [run.directory.resolve().name for run in runs]
        if len(set(self.labels)) < len(runs):
            self.labels = [f"{index}: {run.directory}" for index, run in enumerate(runs, 1)]
        self._complete_summaries = [item for item in self.summaries if item.has_evidence]
        ranks = sorted(
            (rank, summary.nodes[node].name)
            for summary in self._complete_summaries
            for nodes in rank_nodes(summary)
            for rank, node in enumerate(nodes)
        )
        self.fullest_nodes = list(dict.fromkeys(name for _, name in ranks))[:_MAX_NODE_COUNT]
        self.priorities = [
            *dict.fromkeys(chain(*(item.latency for item in self._complete_summaries)))
        ]
        outcomes = _measure_runs(runs)
        self._has_equal_traffic = len({_summarize_traffic(runs[index]) for index in outcomes}) < 2
        self.is_random = len(outcomes) > 1 and any(_uses_seed(runs[index]) for index in outcomes)
        self.is_replayable = all(_is_replayable(runs[index]) for index in outcomes)
        self.set_samples({index: [outcome] for index, outcome in outcomes.items()})
        # By the pattern of a family: `replayed_run` without and with its item of `list_changes`.
        self.change_effects: dict[str, ranking.Comparison] = {}

    def set_samples(self, samples: dict[int, list[Outcome]]) -> None:
        """Rank the runs that passed by `samples`, which has one outcome per seed for each index."""
        self.samples = _select_common_classes(samples)
        self._seed_count = min(map(len, samples.values()), default=1)
        self.best_indexes = list(samples or range(len(self.runs)))
        if samples and self._has_equal_traffic:
            winners = select_best([*self.samples.values()], is_random=self._seed_count > 1)
            self.best_indexes = [self.best_indexes[index] for index in winners]

    @property
    def needs_seeds(self) -> bool:
        """Whether some run is better on one seed, which chance may explain."""
        has_loser = len(self.best_indexes) < len(self.samples)
        return self.is_random and self._seed_count == 1 and has_loser

    @cached_property
    def families(self) -> list[Family]:
        return list_differences(self.runs)

    @property
    def replayed_run(self) -> FinishedRun:
        """The worse of two runs."""
        return self.runs[1 - self.best_indexes[0]]

    def list_changes(self) -> list[Change]:
        """Return a change per family of settings that gives the worse run the better's values."""
        if len(self.runs) > 2 or len(self.best_indexes) > 1 or self.needs_seeds:
            return []
        summary = self.replayed_run.summary
        has_misses = not summary.is_fully_delivered or summary.late_count
        if not (has_misses and summary.has_passed and self.is_replayable):
            return []
        changes = []
        for family in self.families:
            assignments = tuple(
                f"{key}={cells[self.best_indexes[0]].replace('unlimited', str(UNLIMITED))}"
                for key, cells in family.values.items()
                if family.is_setting and NO_VALUE not in cells
            )
            if assignments:
                changes.append(Change(family.pattern, assignments))
        return changes

    def _join_labels(self, indexes: Sequence[int]) -> str:
        return ", ".join(self.labels[index] for index in indexes)

    def _describe_effects(self, index: int, other_index: int) -> str:
        if other_index not in self.samples:
            return "a passed audit"
        return _describe_effects(self.samples[other_index], self.samples[index])

    def format_ranking(self) -> str:
        """Name the best runs, and the gains and costs of the first against each other run."""
        if not self._has_equal_traffic:
            return "The runs are not ranked, because they offer different traffic."
        if not self.samples:
            return "The runs are not ranked, because none passed its audit."
        if len(set(map(_summarize_result, self.summaries))) == 1:
            return "The runs have the same result."
        verdict = "No run is clearly better."
        if self._seed_count > 1:
            verdict = "No run is better beyond chance."
        if self.needs_seeds:
            verdict = "One seed cannot decide which run is better: losses or outages are random."
        elif len(self.best_indexes) < len(self.runs):
            verb = "is" if len(self.best_indexes) == 1 else "are"
            adjective = "better" if len(self.runs) == 2 else "best"
            verdict = f"{self._join_labels(self.best_indexes)} {verb} {adjective}."
        best = self.best_indexes[0]
        sentences = [
            f"{self.labels[best]} against {label}: {self._describe_effects(best, index)}."
            for index, label in enumerate(self.labels)
            if index != best
        ]
        if self._seed_count > 1:
            sentences.append(f"These are means over replays with {self._seed_count} seeds.")
        elif self.needs_seeds and self.is_replayable:
            sentences.append(
                f"A ranking needs {MIN_RANDOM_SAMPLE_COUNT} seeds; a larger --budget replays them."
            )
        elif self.is_random and not self.needs_seeds:
            sentences.append("One seed cannot exclude a difference: losses or outages are random.")
        return " ".join([verdict, *sentences])

    def list_caveats(self) -> list[str]:
        """Return what may have changed a result, apart from the inputs."""
        caveats = []
        for label, run in zip(self.labels, self.runs, strict=True):
            restarts = [restart for restart in run.summary.restarts if not restart.scripted]
            if restarts:
                time = run.format_time(round(restarts[0].plan_time_s * SECOND))
                caveats.append(
                    f"{label} had {format_count(len(restarts), 'unscripted restart')}, the first "
                    f"of {restarts[0].node} at {time}. Data in flight was lost and sent again, so "
                    "its result may differ for that reason alone."
                )
            if run.summary.is_stopped:
                caveats.append(f"{label} was stopped before the end of its plan.")
        return caveats

    def format_verdict(self) -> str:
        def join_labels(predicate: Callable[[Summary], bool]) -> str:
            pairs = zip(self.labels, self.summaries, strict=True)
            return ", ".join(label for label, summary in pairs if predicate(summary))

        sentences = {
            "AUDIT FAILED in": join_labels(lambda item: not item.has_passed),
            "Every bundle was delivered in": join_labels(
                lambda item: item.has_passed and item.is_fully_delivered
            ),
            "Bundles are undelivered in": join_labels(
                lambda item: (
                    item.has_evidence
                    and bool(
                        item.bundles.delivered < item.bundles.offered or item.unoffered_bundles
                    )
                )
            ),
            "Best-effort data was lost in": join_labels(lambda item: item.green_missing_bytes > 0),
            "Deadlines were missed in": join_labels(lambda item: item.late_count > 0),
        }
        return " ".join(f"{text} {labels}." for text, labels in sentences.items() if labels)

    def _assess_changes(self) -> tuple[dict[str, str], list[str]]:
        """Return the effect of each replayed family, and the families that gain, the most first."""
        effects, scores = {}, {}
        for pattern, effect in self.change_effects.items():
            before, items = effect.before, effect.after
            winners = select_best([before, items], self.is_random)
            if len(winners) == 1:
                effects[pattern] = _describe_change(effect)
            elif items == before:
                effects[pattern] = "no effect"
            else:
                effects[pattern] = f"no gain{' beyond chance' * self.is_random}"
            if winners == [1]:
                scores[pattern] = ranking.compute_miss_score(items) / len(items)
        return effects, sorted(scores, key=scores.__getitem__)

    def tabulate_differences(self, max_key_count: int | None = None) -> TextTable:
        """List at most `max_key_count` keys of each family. Replayed gains come first."""
        effects, gains = self._assess_changes()
        ranks = {pattern: rank for rank, pattern in enumerate(gains)}
        headers = ["input or effective setting", *self.labels]
        headers += [
            f"this change alone, replayed on {self.labels[1 - self.best_indexes[0]]}"
        ] * bool(effects)
        rows = []
        for family in sorted(self.families, key=lambda item: ranks.get(item.pattern, len(ranks))):
            entries = [[key, *cells, ""] for key, cells in family.values.items()]
            entries[0][-1] = effects.get(family.pattern, "not tested")
            if len(entries) > 1 and family.pattern in effects:
                entries[0][-1] = f"all {len(entries):,} together: {entries[0][-1]}"
            if max_key_count and len(entries) > max_key_count:
                note = f"  and {len(entries) - max_key_count:,} more {family.pattern}"
                entries[max_key_count:] = [[note, *[""] * len(headers)]]
            rows += [entry[: len(headers)] for entry in entries]
        caption = "The order of the differences is not a ranking."
        if gains:
            caption = f"Replays show a gain from {join_names(gains)}; the rest is not ranked."
        return TextTable("Differences", headers, rows, caption)

    def tabulate_flows(self, max_count: int | None = None) -> TextTable:
        columns = [
            {flow.name: flow for flow in item.flows if item.has_evidence} for item in self.summaries
        ]
        entries = []
        for name in dict.fromkeys(name for column in columns for name in column):
            flows = [column.get(name) for column in columns]
            cells = [_describe_delivery(flow) if flow else NO_VALUE for flow in flows]
            ratios = [
                (flow.bundles.delivered - flow.late) / (flow.bundles.offered or 1)
                for flow in flows
                if flow
            ]
            if len(set(cells)) > 1:
                entries.append((min(ratios) - max(ratios), [name, *cells]))
        rows = [row for _, row in sorted(entries)][:max_count]
        caption = f"and {len(entries) - len(rows):,} more flows" * (len(rows) < len(entries))
        return TextTable("Flows that differ", ["bundles delivered", *self.labels], rows, caption)

    def tabulate_results(self) -> TextTable:
        columns = [self._list_results(run) for run in self.runs]
        rows = [[key, *(column[key] for column in columns)] for key in columns[0]]
        return TextTable("Results", ["run", *self.labels], rows)

    def format_text(self) -> str:
        tables = (
            self.tabulate_differences(_MAX_PRINTED_KEY_COUNT),
            self.tabulate_flows(_MAX_PRINTED_FLOW_COUNT),
            self.tabulate_results(),
        )
        lines = [self.format_ranking(), self.format_verdict(), *self.list_caveats()]
        texts = (table.format_text() for table in tables if table.rows)
        return "\n\n".join(["\n".join(map(escape_controls, lines)), *texts])

    def _list_results(self, run: FinishedRun) -> dict[str, str]:
        summary = run.summary
        identity = {
            "scenario": summary.scenario,
            "seed": str(summary.seed),
            "payloads": summary.payload_mode,
            "audit": "passed" if summary.has_passed else "FAILED",
        }
        values = {"delivery ratio": format_percent(summary.bytes.delivered, summary.bytes.offered)}
        sizes = [item.bytes for item in self._complete_summaries]
        for name in ["offered", *list_outcome_names(sizes)]:
            values[name] = describe_size(getattr(summary.bytes, name))
        values["late bundles"] = f"{summary.late_count:,}"
        for priority in self.priorities:
            latency = summary.latency.get(priority)
            for name in ("p50", "p99"):
                text = format_seconds(getattr(latency, name)) if latency else NO_VALUE
                values[f"latency, {priority}, {name}"] = text
        for name, seconds in structs.asdict(summary.airtime_s).items():
            values[f"airtime, {name}"] = format_seconds(seconds)
        peaks = {node.name: describe_size(node.peak_storage_bytes) for node in summary.nodes}
        for name in self.fullest_nodes:
            values[f"peak storage, {name}"] = peaks.get(name, NO_VALUE)
        values |= {"restarts": str(len(summary.restarts)), "digest": summary.digest[:12]}
        return identity | (values if summary.has_evidence else dict.fromkeys(values, NO_VALUE))
