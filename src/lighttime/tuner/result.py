"""The options and the result of tuning."""

from collections.abc import Sequence
from dataclasses import dataclass, field
from pathlib import Path
from typing import Final, get_args

from lighttime.analysis.summary import EXIT_AUDIT_FAILED, EXIT_UNDELIVERED, Summary
from lighttime.plan.document import describe_unknown_name
from lighttime.plan.errors import InputError
from lighttime.plan.settings import Settings
from lighttime.tuner.diagnosis import Diagnosis
from lighttime.tuner.learning import Findings
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.samples import Sample
from lighttime.tuner.sizing import Sizing
from lighttime.tuner.space import Target

VALIDATION_SAMPLE_COUNT: Final = 30


@dataclass(frozen=True)
class TuningOptions:
    budget_seconds: float = 600
    target: Target = "lighttime"
    margin: float = 0.5  # fraction added to the smallest sufficient lifetimes and budgets
    seed: int = 0  # of the search and its samples
    duration: str | None = None  # of the traffic, such as "1 d"
    run_directories: Sequence[Path | str] = ()  # measured runs to learn from
    hosts_path: Path | str | None = None
    job_count: int | None = None
    is_plan_only: bool = False

    def __post_init__(self) -> None:
        if not (isinstance(self.budget_seconds, int | float) and self.budget_seconds > 0):
            raise InputError(f"budget_seconds must be a number above 0: {self.budget_seconds!r}")
        if self.target not in get_args(Target):
            raise InputError(describe_unknown_name("target", self.target, get_args(Target)))
        if not 0 <= self.margin <= 10:
            raise InputError(f"margin must be from 0 to 10, where 0.5 is 50%: {self.margin!r}")
        if self.job_count is not None and self.job_count < 1:
            raise InputError(f"job_count must be at least 1: {self.job_count!r}")
        if isinstance(self.run_directories, Path | str):
            raise InputError(f"run_directories must be a list of paths: {self.run_directories!r}")


@dataclass(frozen=True)
class Validation:
    """Replays on samples that the search never saw. An unfinished replay has the outcome None."""

    samples: list[Sample]
    outcomes: list[Outcome | None]

    @property
    def complete_count(self) -> int:
        return sum(outcome.is_complete for outcome in self.outcomes if outcome)

    @property
    def lossless_count(self) -> int:
        return sum(outcome.is_lossless for outcome in self.outcomes if outcome)

    @property
    def finished_count(self) -> int:
        return sum(outcome is not None for outcome in self.outcomes)

    @property
    def has_passed(self) -> bool:
        """Whether at most one in `VALIDATION_SAMPLE_COUNT` samples failed or did not finish."""
        failure_count = len(self.samples) - self.complete_count
        return failure_count * VALIDATION_SAMPLE_COUNT <= len(self.samples)


@dataclass(frozen=True)
class Confirmation:
    run_directory: str
    summary: Summary


@dataclass
class TuningResult:
    """The content of `tuning.json`."""

    settings: Settings
    reasons: dict[str, str]  # by dotted key, as is `safe_ranges`
    findings: Findings
    format_version: int = 1
    safe_ranges: dict[str, str] = field(default_factory=dict)
    sizing: Sizing | None = None
    before: Validation | None = None  # of the starting settings
    validation: Validation | None = None
    confirmation: Confirmation | None = None
    diagnosis: Diagnosis | None = None
    notes: list[str] = field(default_factory=list)
    is_incomplete: bool = False  # the budget ended before confirmation, or a trial failed
    replay_count: int = 0  # excludes trials that were read from the log
    wall_time_s: float = 0

    def get_exit_status(self) -> int:
        status = self.confirmation.summary.get_exit_status(True) if self.confirmation else 0
        if self.is_incomplete or status == EXIT_AUDIT_FAILED:
            return EXIT_AUDIT_FAILED
        if self.diagnosis:
            return EXIT_UNDELIVERED
        if (validation := self.validation) and not validation.has_passed:
            has_failure = validation.complete_count < validation.finished_count
            return EXIT_UNDELIVERED if has_failure else EXIT_AUDIT_FAILED
        return status
