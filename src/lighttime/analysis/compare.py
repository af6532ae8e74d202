"""Which of several runs is better, in what, and how their inputs differ."""

from collections import Counter
from collections.abc import Callable, Sequence
from functools import cached_property
from typing import Final

from msgspec import structs

from lighttime.analysis.differences import Family, hash_traffic, list_differences
from lighttime.analysis.explain.remedies import describe_effect
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent, format_seconds
from lighttime.analysis.report.summary_blocks import list_outcome_names, rank_nodes
from lighttime.analysis.summary import Summary
from lighttime.analysis.text_table import NO_VALUE, TextTable, escape_controls
from lighttime.analysis.trial import ranking
from lighttime.analysis.trial.outcome import Outcome
from lighttime.analysis.trial.recorded import measure_run
from lighttime.analysis.trial.selection import select_best
from lighttime.plan.constants import NORMAL, SECOND, UNLIMITED
from lighttime.plan.units import describe_size, format_count
from lighttime.scenario.changes import Change, RemedyReport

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
    """Return, by index, the outcomes of the `runs` that passed, with their common classes only."""
    outcomes = {
        index: _measure_with_clients(run)
        for index, run in enumerate(runs)
        if run.summary.has_passed
    }
    classes = {
        index: {(item.name, item.priority): item for item in outcome.classes}
        for index, outcome in outcomes.items()
    }
    keys = Counter(key for items in classes.values() for key in items)
    common_keys = [key for key, count in keys.items() if count == len(outcomes)]
    return {
        index: structs.replace(outcome, classes=[classes[index][key] for key in common_keys])
        for index, outcome in outcomes.items()
    }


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


class Comparison:
    def __init__(self, runs: Sequence[FinishedRun]) -> None:
        self.runs = runs
        self.summaries = [run.summary for run in runs]
        self.labels = [run.directory.resolve().name for run in runs]
        if len(set(self.labels)) < len(runs):
            self.labels = [f"{index}: {run.directory}" for index, run in enumerate(runs, 1)]
        ranks = sorted(
            (rank, summary.nodes[node].name)
            for summary in self.summaries
            for rank, node in enumerate(rank_nodes(summary))
        )
        self.fullest_nodes = list(dict.fromkeys(name for _, name in ranks))[:_MAX_NODE_COUNT]
        self.priorities = [*dict.fromkeys(name for item in self.summaries for name in item.latency)]
        self._outcomes = _measure_runs(runs)
        self.best_indexes = list(self._outcomes or range(len(runs)))
        self._has_equal_traffic = (
            len({_summarize_traffic(runs[index]) for index in self._outcomes}) < 2
        )
        if self._outcomes and self._has_equal_traffic:
            candidates = [[outcome] for outcome in self._outcomes.values()]
            winners = select_best(candidates, is_random=False)
            self.best_indexes = [self.best_indexes[index] for index in winners]
        self.replays: RemedyReport | None = None  # of `list_changes` on `replayed_run`

    @cached_property
    def families(self) -> list[Family]:
        return list_differences(self.runs)

    @property
    def replayed_run(self) -> FinishedRun:
        """The worse of two runs."""
        return self.runs[1 - self.best_indexes[0]]

    def list_changes(self) -> list[Change]:
        """Return a change per family of settings that gives the worse run the better's values."""
        if len(self.runs) > 2 or len(self.best_indexes) > 1:
            return []
        summary = self.replayed_run.summary
        has_misses = not summary.is_fully_delivered or any(flow.late for flow in summary.flows)
        if not (has_misses and summary.has_passed):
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
        if other_index not in self._outcomes:
            return "a passed audit"
        effect = ranking.Comparison([self._outcomes[other_index]], [self._outcomes[index]])
        return "; but ".join(filter(None, effect.describe_effects())) or "no notable difference"

    def format_ranking(self) -> str:
        """Name the best runs, and the gains and costs of the first against each other run."""
        if not self._has_equal_traffic:
            return "The runs are not ranked, because they offer different traffic."
        if len(set(map(_summarize_result, self.summaries))) == 1:
            return "The runs have the same result."
        verdict = "No run is clearly better."
        if len(self.best_indexes) < len(self.runs):
            verb = "is" if len(self.best_indexes) == 1 else "are"
            adjective = "better" if len(self.runs) == 2 else "best"
            verdict = f"{self._join_labels(self.best_indexes)} {verb} {adjective}."
        best = self.best_indexes[0]
        sentences = [
            f"{self.labels[best]} against {label}: {self._describe_effects(best, index)}."
            for index, label in enumerate(self.labels)
            if index != best and self._outcomes
        ]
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
            "Bundles are undelivered in": join_labels(lambda item: not item.is_fully_delivered),
        }
        return " ".join(f"{text} {labels}." for text, labels in sentences.items() if labels)

    def tabulate_differences(self, max_key_count: int | None = None) -> TextTable:
        """List at most `max_key_count` keys of each family. Replayed gains come first."""
        effects, ranks = {}, dict[str, int]()
        if self.replays and (baseline := self.replays.baseline):
            for attempt in self.replays.attempts:
                if len(attempt.changes) == 1:
                    pattern = attempt.changes[0].description
                    effects[pattern] = describe_effect(self.replayed_run, baseline, attempt)
                    if attempt.undelivered_count < baseline.undelivered_count:
                        ranks[pattern] = len(ranks)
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
        return TextTable("Differences, most consequential first", headers, rows)

    def tabulate_flows(self, max_count: int | None = None) -> TextTable:
        columns = [{flow.name: flow.bundles for flow in item.flows} for item in self.summaries]
        entries = []
        for name in dict.fromkeys(name for column in columns for name in column):
            counts = [column.get(name) for column in columns]
            cells = [
                f"{item.delivered:,} of {item.offered:,}" if item else NO_VALUE for item in counts
            ]
            ratios = [item.delivered / (item.offered or 1) for item in counts if item]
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
        values = {
            "scenario": summary.scenario,
            "seed": str(summary.seed),
            "payloads": summary.payload_mode,
            "audit": "passed" if summary.has_passed else "FAILED",
            "delivery ratio": format_percent(summary.bytes.delivered, summary.bytes.offered),
        }
        for name in ["offered", *list_outcome_names([item.bundles for item in self.summaries])]:
            values[name] = describe_size(getattr(summary.bytes, name))
        values["late bundles"] = f"{sum(flow.late for flow in summary.flows):,}"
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
        return values | {"restarts": str(len(summary.restarts)), "digest": summary.digest[:12]}
