"""Read access to a run that has ended, and to its summary."""

from contextlib import suppress
from functools import cached_property
from pathlib import Path

import polars as pl

from lighttime.analysis.recorded_run import RecordedRun, clip_to_period
from lighttime.analysis.summary import SUMMARY_FILE_NAME, Summary, read_summary
from lighttime.ledger import schema
from lighttime.ledger.reader import Ledger, open_ledger
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.model import ContactTable


class FinishedRun(RecordedRun):
    def __init__(self, directory: Path) -> None:
        if (directory / "confirmation" / "input").is_dir():
            raise InputError(
                f"{directory}: the output of `lighttime tune`, not a run directory; its confirming "
                f"run is {directory / 'confirmation'}"
            )
        if not (directory / "input").is_dir():
            raise InputError(f"{directory}: not a run directory: it has no input directory")
        if not (directory / SUMMARY_FILE_NAME).exists():
            raise InputError(
                f"{directory}: the run has no {SUMMARY_FILE_NAME}; wait until it ends, or use "
                "`lighttime stop` or `lighttime resume`"
            )
        self._set_summary(read_summary(directory))
        super().__init__(directory, round(self.summary.end_time_s * SECOND))
        attributed_size = sum(flow.bytes.green_missing for flow in self.summary.flows)
        if self.summary.green_missing_bytes and not attributed_size:
            with suppress(InputError):  # raised again at the next use of the damaged ledger
                self._attribute_green_losses()

    def _attribute_green_losses(self) -> None:
        """Correct the flows of a summary that has only the total of the missing green bytes."""
        size = pl.col("missing_size").dot(pl.col("count"))
        sums = self.query_records(schema.DELIVER, lambda scan: scan.group_by("stream").agg(size))
        for stream, missing_size in sums.iter_rows():
            if flow := self.flow_summaries.get(stream):
                flow.bytes.subtract_green_missing(missing_size)

    def _set_summary(self, summary: Summary) -> None:
        self.summary = summary
        # By stream. The flows of one class share an entry.
        self.flow_summaries = {
            stream: flow for flow in self.summary.flows for stream in flow.streams
        }

    @property
    def reached_time(self) -> int:
        """The plan time that all nodes reached. At a stop, some are ahead, up to `end_time`."""
        summary = self.summary
        return round(summary.plan_time_s * SECOND) if summary.is_stopped else self.end_time

    @cached_property
    def outages(self) -> ContactTable:
        """The planned contact time before `reached_time` that the actual contacts lack."""
        return clip_to_period(super().outages, 0, self.reached_time)

    @cached_property
    def ledger(self) -> Ledger:
        """Raises `InputError` if a file that the summary relies on is missing or damaged."""
        has_evidence = self.summary.has_evidence
        advice = "run `lighttime audit` to update the summary"
        try:
            ledger = open_ledger(self.directory / "ledger", skips_unreadable=not has_evidence)
        except InputError as error:
            raise InputError(f"{error}; {advice}") from error
        if has_evidence and ledger.nodes != list(range(len(self.plan.nodes))):
            raise InputError(
                f"{self.directory}: the ledger has {len(ledger.nodes)} files for "
                f"{len(self.plan.nodes)} nodes; {advice}"
            )
        return ledger

    def require_evidence(self) -> None:
        """Raise `InputError` unless the ledger is complete."""
        if not self.summary.has_evidence:
            raise InputError(
                f"{self.directory}: the ledger is incomplete, so the result would omit "
                "submissions; `lighttime audit` names the files"
            )
