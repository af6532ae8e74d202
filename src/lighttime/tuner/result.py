"""The options and the result of tuning."""

from collections.abc import Collection, Sequence
from concurrent.futures import Executor
from dataclasses import dataclass, field
from numbers import Integral, Real
from pathlib import Path
from typing import get_args

from lighttime.analysis.summary import EXIT_AUDIT_FAILED, EXIT_UNDELIVERED
from lighttime.plan.document import describe_unknown_name
from lighttime.plan.errors import InputError
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import split_assignment
from lighttime.replay.runner import check_worker_options
from lighttime.scenario.changes import change_settings
from lighttime.tuner.confirmation import Confirmation
from lighttime.tuner.learning.corrections import Findings
from lighttime.tuner.remedies.contingencies import Contingency, LossKind
from lighttime.tuner.remedies.diagnosis import Diagnosis
from lighttime.tuner.search.sizing import Sizing
from lighttime.tuner.search.stages import MeasuredChange
from lighttime.tuner.search.targets import Target
from lighttime.tuner.search.validation import Validation


@dataclass(frozen=True)
class TuningOptions:
    budget_seconds: float = 600
    target: Target = "lighttime"
    margin: float = 0.5  # fraction added to the estimated worst latencies and storage peaks
    seed: int = 0  # of the samples
    duration: str | None = None  # of the traffic, such as "1 d"
    run_directories: Sequence[Path | str] = ()  # measured runs to learn from
    hosts_path: Path | str | None = None
    job_count: int | None = None
    is_plan_only: bool = False
    fixed_keys: Sequence[str] = ()  # patterns of the settings that must not change
    executor: Executor | None = None  # runs the trials, `job_count` at a time
    # To start from: instead of the scenario's, or a file that is applied to them.
    settings: Settings | Path | str | None = None
    tolerated_losses: Sequence[LossKind] = ()

    def __post_init__(self) -> None:
        if not (isinstance(self.budget_seconds, int | float) and self.budget_seconds > 0):
            raise InputError(f"budget_seconds must be a number above 0: {self.budget_seconds!r}")
        if self.target not in get_args(Target):
            raise InputError(describe_unknown_name("target", self.target, get_args(Target)))
        if not (isinstance(self.margin, Real) and 0 <= self.margin <= 10):
            raise InputError(f"margin must be from 0 to 10, where 0.5 is 50%: {self.margin!r}")
        if not isinstance(self.seed, Integral):
            raise InputError(f"seed must be an integer: {self.seed!r}")
        if not isinstance(self.settings, Settings | Path | str | None):
            raise InputError(f"settings must be a path or a Settings: {self.settings!r}")
        item_types = {"run_directories": Path | str, "fixed_keys": str, "tolerated_losses": str}
        for name, item_type in item_types.items():
            values = getattr(self, name)
            if isinstance(values, str) or not isinstance(values, Collection):
                raise InputError(f"{name} must be a list: {values!r}")
            if not all(isinstance(value, item_type) for value in values):
                raise InputError(f"{name} must be a list of strings: {values!r}")
        for kind in set(self.tolerated_losses) - set(get_args(LossKind)):
            raise InputError(describe_unknown_name("kind of loss", kind, get_args(LossKind)))
        if self.tolerated_losses and self.is_plan_only:
            raise InputError("--tolerate needs replays, which --plan-only skips")
        check_worker_options(self.job_count, self.hosts_path, self.executor)


@dataclass
class TuningResult:
    """The content of `tuning.json`."""

    settings: Settings
    starting_settings: Settings
    findings: Findings
    format_version: int = 3
    changes: list[MeasuredChange] = field(default_factory=list)
    tradeoffs: list[MeasuredChange] = field(default_factory=list)  # not adopted
    stress_costs: str = ""  # of `changes`, where they miss more than the start
    downtime_costs: str = ""  # the same, under the shortest crashes at which `settings` miss
    reasons: dict[str, str] = field(default_factory=dict)  # by dotted key
    tried_count: int = 0  # combinations of changes that the search replayed
    is_search_finished: bool = False
    before: Validation | None = None  # of the starting settings
    validation: Validation | None = None
    confirmation: Confirmation | None = None
    sizing: Sizing | None = None  # the content of `sized.toml`
    contingencies: list[Contingency] = field(default_factory=list)  # worst first
    tolerance: list[str] = field(default_factory=list)  # the tolerated losses that all survive
    diagnosis: Diagnosis | None = None
    refusals: list[str] = field(default_factory=list)  # requirements that cannot be met
    notes: list[str] = field(default_factory=list)
    is_incomplete: bool = False  # the budget ended before a verdict, or a trial failed
    replay_count: int = 0  # excludes trials that were read from the log
    reused_count: int = 0  # of the trials that were read from the log
    wall_time_s: float = 0
    duration: str | None = None  # of the traffic that all results cover
    # Only in the export: the budgets of the nodes whose unlimited storage `--fix` pins.
    export_assignments: list[str] = field(default_factory=list)

    def set_changes(self, changes: Sequence[MeasuredChange]) -> None:
        """Make `settings` the starting settings with `changes`."""
        self.changes, self.settings, self.reasons = list(changes), self.starting_settings, {}
        for change in (item.change for item in changes):
            self.settings = change_settings(self.settings, [change])
            keys = (split_assignment(item)[0] for item in change.assignments)
            self.reasons |= dict.fromkeys(keys, change.description)

    @property
    def has_misses(self) -> bool:
        return bool(
            self.diagnosis
            or self.refusals
            or (self.validation and self.validation.has_failed)
            or (self.confirmation and not self.confirmation.is_on_time)
        )

    def get_exit_status(self) -> int:
        if self.is_incomplete or (self.confirmation and not self.confirmation.summary.has_passed):
            return EXIT_AUDIT_FAILED
        return EXIT_UNDELIVERED if self.has_misses else 0
