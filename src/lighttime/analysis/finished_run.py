"""Read access to a run that has ended, and to its summary."""

from functools import cached_property
from pathlib import Path

from lighttime.analysis.recorded_run import RecordedRun
from lighttime.analysis.summary import SUMMARY_FILE_NAME, Summary, read_summary
from lighttime.ledger.reader import Ledger, open_ledger
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError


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

    def _set_summary(self, summary: Summary) -> None:
        self.summary = summary
        # By stream. The flows of one class share an entry.
        self.flow_summaries = {
            stream: flow for flow in self.summary.flows for stream in flow.streams
        }

    @cached_property
    def ledger(self) -> Ledger:
        lacks_evidence = any(item.promise == "evidence" for item in self.summary.violations)
        ledger = open_ledger(self.directory / "ledger", skips_unreadable=lacks_evidence)
        if self.summary.has_passed and ledger.nodes != list(range(len(self.plan.nodes))):
            raise InputError(
                f"{self.directory}: the ledger has {len(ledger.nodes)} files for "
                f"{len(self.plan.nodes)} nodes; run `lighttime audit` to update the summary"
            )
        return ledger
