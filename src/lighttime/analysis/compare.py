"""Which of several runs is better, in what, and how their inputs differ."""

from collections.abc import Callable, Iterator, Sequence
from functools import cached_property
from typing import Final, NamedTuple

import msgspec

from lighttime.analysis.differences import Family, list_differences
from lighttime.analysis.explain.remedies import describe_effect
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent, format_seconds
from lighttime.analysis.report.link_activity import compute_busy_time
from lighttime.analysis.report.summary_blocks import list_outcome_names, rank_nodes
from lighttime.analysis.summary import Summary
from lighttime.analysis.text_table import NO_VALUE, TextTable, escape_controls
from lighttime.plan.constants import SECOND, UNLIMITED
from lighttime.plan.units import describe_size, format_count
from lighttime.scenario.changes import Change, RemedyReport

_MAX_NODE_COUNT: Final = 6
_MAX_PRINTED_KEY_COUNT: Final = 4  # per family
_MAX_PRINTED_FLOW_COUNT: Final = 12
_TOLERANCE: Final = 0.03  # latency percentiles are accurate to 1%


class Criterion(NamedTuple):
    """A measure with one cost and one text per run."""

    name: str
    costs: Sequence[float]
    texts: Sequence[str]
    tolerance: float = 0

    def select_best(self, indexes: Sequence[int]) -> list[int]:
        limit = min(self.costs[index] for index in indexes) * (1 + self.tolerance)
        return [index for index in indexes if self.costs[index] <= limit]


def _compute_flow_loss(summary: Summary) -> float:
    counts = [flow.bundles for flow in summary.flows if flow.bundles.offered]
    return sum(1 - item.delivered / item.offered for item in counts) / max(1, len(counts))


def _list_criteria(summaries: Sequence[Summary]) -> Iterator[Criterion]:
    """Yield the criteria by descending importance."""
    failures = [not summary.has_passed for summary in summaries]
    yield Criterion("audit", failures, ["FAILED" if item else "passed" for item in failures])
    sizes = [summary.bytes for summary in summaries]
    for name, losses in {
        "delivery per flow": [_compute_flow_loss(summary) for summary in summaries],
        "delivered bytes": [
            (item.offered - item.delivered) / (item.offered or 1) for item in sizes
        ],
    }.items():
        yield Criterion(name, losses, [format_percent(1 - loss, 1) for loss in losses])
    if len({item.offered for item in sizes}) > 1:
        texts = [describe_size(item.delivered) for item in sizes]
        yield Criterion("delivered volume", [-item.delivered for item in sizes], texts)
    # A summary of format version 1 has no `late`, which shows in its lack of flow latencies.
    if all(flow.latency for item in summaries for flow in item.flows if flow.bundles.delivered):
        counts = [sum(flow.late for flow in summary.flows) for summary in summaries]
        yield Criterion("late bundles", counts, [f"{count:,}" for count in counts])
    durations = {
        f"{priority} p99 latency": [summary.latency[priority].p99 for summary in summaries]
        for priority in ("expedited", "normal", "bulk")
        if all(priority in summary.latency for summary in summaries)
    }
    airtimes = [summary.airtime_s for summary in summaries]
    durations["wasted airtime"] = [compute_busy_time(item) - item.useful for item in airtimes]
    for name, seconds in durations.items():
        yield Criterion(name, seconds, [*map(format_seconds, seconds)], _TOLERANCE)
    peaks = [sum(node.peak_storage_bytes for node in summary.nodes) for summary in summaries]
    yield Criterion("sum of storage peaks", peaks, [*map(describe_size, peaks)], _TOLERANCE)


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
        self.criteria = list(_list_criteria(self.summaries))
        self.best_indexes = list(range(len(runs)))
        for criterion in self.criteria:
            self.best_indexes = criterion.select_best(self.best_indexes)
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
        if self.replayed_run.summary.is_fully_delivered or not self.replayed_run.summary.has_passed:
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

    def format_ranking(self) -> str:
        """Name the best run by the first criterion that separates the runs, and the trade-offs."""
        indexes = range(len(self.runs))
        if len(self.best_indexes) == len(indexes):
            is_identical = len({summary.digest for summary in self.summaries}) == 1
            return "The runs have the same result." if is_identical else "No run is clearly better."
        gains, losses = [], []
        for criterion in self.criteria:
            winners = criterion.select_best(indexes)
            if self.best_indexes[0] not in winners:
                losses.append(criterion.name)
            elif len(winners) < len(indexes):
                gains.append(criterion.name)
        verb = "is" if len(self.best_indexes) == 1 else "are"
        adjective = "better" if len(indexes) == 2 else "best"
        text = f"{self._join_labels(self.best_indexes)} {verb} {adjective} in {', '.join(gains)}"
        return text + (f"; but worse in {', '.join(losses)}." if losses else ".")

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

    def tabulate_criteria(self) -> TextTable:
        rows = []
        for criterion in self.criteria:
            winners = criterion.select_best(range(len(self.runs)))
            best = self._join_labels(winners) if len(winners) < len(self.runs) else "equal"
            rows.append([criterion.name, *criterion.texts, best])
        return TextTable(
            "Criteria, most important first", ["criterion", *self.labels, "better"], rows
        )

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
            self.tabulate_criteria(),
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
        for priority in self.priorities:
            latency = summary.latency.get(priority)
            for name in ("p50", "p99"):
                text = format_seconds(getattr(latency, name)) if latency else NO_VALUE
                values[f"latency, {priority}, {name}"] = text
        for name, seconds in msgspec.structs.asdict(summary.airtime_s).items():
            values[f"airtime, {name}"] = format_seconds(seconds)
        peaks = {node.name: describe_size(node.peak_storage_bytes) for node in summary.nodes}
        for name in self.fullest_nodes:
            values[f"peak storage, {name}"] = peaks.get(name, NO_VALUE)
        return values | {"restarts": str(len(summary.restarts)), "digest": summary.digest[:12]}
