"""The options and the result of a sweep."""

from collections.abc import Mapping, Sequence, Sized
from concurrent.futures import Executor
from dataclasses import dataclass, field
from pathlib import Path

import polars as pl

from lighttime.plan.errors import InputError
from lighttime.replay.outcome import Outcome
from lighttime.replay.runner import check_worker_options

Variant = tuple[tuple[str, str], ...]  # each varied key with its value


def describe_variant(variant: Variant) -> str:
    return " ".join(f"{key}={value}" for key, value in variant) or "the scenario's settings"


@dataclass(frozen=True)
class SweepOptions:
    seed_count: int = 10  # consecutive seeds, from the scenario's
    variations: Mapping[str, Sequence[object]] = field(default_factory=dict)  # values by key
    loads: Sequence[float] = (1,)
    finds_margin: bool = False
    duration: str | None = None
    hosts_path: Path | str | None = None
    job_count: int | None = None
    executor: Executor | None = None  # runs the trials, `job_count` at a time
    minimum_key: str | None = None  # as for `--find-minimum`

    def __post_init__(self) -> None:
        if not (isinstance(self.seed_count, int) and self.seed_count > 0):
            raise InputError(f"seed_count must be an integer above 0: {self.seed_count!r}")
        if not isinstance(self.variations, Mapping):
            raise InputError(f"variations: expected values by key, got {self.variations!r}")
        for name, values in ("loads", self.loads), *self.variations.items():
            if isinstance(values, str) or not isinstance(values, Sized) or not len(values):
                raise InputError(f"{name}: expected a non-empty list of values, got {values!r}")
        try:
            list(map(float, self.loads))
        except (TypeError, ValueError) as error:
            raise InputError(f"loads: expected numbers, got {self.loads!r}") from error
        if not isinstance(self.minimum_key, str | None):
            raise InputError(f"minimum_key: expected one key, got {self.minimum_key!r}")
        if self.minimum_key in self.variations:
            raise InputError(f"{self.minimum_key} cannot be both varied and minimized")
        check_worker_options(self.job_count, self.hosts_path, self.executor)


@dataclass(frozen=True)
class Margin:
    """Every seed is on time at `load` times the traffic, and some seed is not at `failing_load`."""

    variant: Variant
    load: float | None  # None if the smallest load tried fails
    failing_load: float | None  # None if no load that finished fails


@dataclass(frozen=True)
class TestedValue:
    value: int
    on_time_count: int  # of seeds
    max_missed_bytes: int | None  # over the seeds
    refusal: str  # why `run` refuses this value, if it does


@dataclass(frozen=True)
class Minimum:
    """Every seed is on time with `key` at `value`, and some seed is not at `failing_value`.

    Values are in bytes, seconds or bit/s. Both are None if a replay raised an error.
    """

    variant: Variant
    load: float
    key: str
    value: int | None  # None if no tested value is on time
    failing_value: int | None  # None if the smallest value is on time
    seed_count: int
    tested_values: list[TestedValue]  # ascending
    unseen_seed_count: int = 0  # that were replayed only at `value`
    unseen_miss_count: int = 0
    max_miss_probability: float | None = None  # per replay at `value`, with 95% confidence
    assignments: list[str] = field(default_factory=list)  # for `--set`, unless `key` is a rate
    scenario_name: str = ""  # the directory in the output that `run` loads, if options cannot do
    peak_storage_bytes: dict[str, int] = field(default_factory=dict)  # by node, at `value`


@dataclass(frozen=True)
class SweepResult:
    frame: pl.DataFrame  # one row per finished replay
    margins: list[Margin]
    outcomes: dict[tuple[Variant, float], list[Outcome]]  # by variant and load
    failure_count: int  # of the trials that raised an error
    replay_count: int  # excludes trials that were read from the log
    uses_seed: bool = True  # False if the scenario has no random input
    minimums: list[Minimum] = field(default_factory=list)  # by variant and load
    node_names: Sequence[str] = ()
    duration: str | None = None  # of the replayed traffic
    run_options: Sequence[str] = ()  # that `run` needs besides those of a row or a minimum
