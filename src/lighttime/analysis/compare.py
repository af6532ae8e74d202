"""The results and the differing settings of several runs, side by side."""

from collections.abc import Callable, Iterator, Mapping, Sequence
from typing import Any, Final

import msgspec

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.formatting import format_percent, format_seconds
from lighttime.analysis.report.summary_blocks import list_outcome_names, rank_nodes
from lighttime.analysis.summary import Summary
from lighttime.analysis.text_table import NO_VALUE, TextTable, escape_controls
from lighttime.plan.settings_file import format_settings
from lighttime.plan.units import describe_size

_MAX_NODE_COUNT: Final = 6
_MAX_DIFFERENCE_COUNT: Final = 30


def _flatten_table(table: Mapping[str, Any], prefix: str = "") -> Iterator[tuple[str, str]]:
    for key, value in table.items():
        if isinstance(value, dict):
            yield from _flatten_table(value, f"{prefix}{key}.")
        else:
            yield f"{prefix}{key}", str(value)


def _list_settings(run: FinishedRun) -> dict[str, str]:
    return dict(_flatten_table(msgspec.toml.decode(format_settings(run.run_config.settings))))


def _list_flow_deliveries(run: FinishedRun) -> dict[str, str]:
    return {
        flow.name: f"{flow.bundles.delivered:,} of {flow.bundles.offered:,}"
        for flow in run.summary.flows
    }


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

    def list_tables(self) -> list[TextTable]:
        tables = [
            self._tabulate_values("Results", "run", self._list_results, only_differences=False),
            self._tabulate_values("Settings that differ", "setting", _list_settings),
            self._tabulate_values("Flows that differ", "bundles delivered", _list_flow_deliveries),
        ]
        return [table for table in tables if table.rows]

    def format_text(self) -> str:
        tables = (table.format_text() for table in self.list_tables())
        return "\n\n".join([*tables, escape_controls(self.format_verdict())])

    def _tabulate_values(
        self,
        title: str,
        header: str,
        list_values: Callable[[FinishedRun], dict[str, str]],
        *,
        only_differences: bool = True,
    ) -> TextTable:
        columns = [list_values(run) for run in self.runs]
        keys = dict.fromkeys(key for column in columns for key in column)
        rows = [[key, *(column.get(key, NO_VALUE) for column in columns)] for key in keys]
        caption = ""
        if only_differences:
            rows = [row for row in rows if len(set(row[1:])) > 1]
            if len(rows) > _MAX_DIFFERENCE_COUNT:
                caption = f"Showing {_MAX_DIFFERENCE_COUNT} of {len(rows):,} differences."
                del rows[_MAX_DIFFERENCE_COUNT:]
        return TextTable(title, [header, *self.labels], rows, caption)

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
