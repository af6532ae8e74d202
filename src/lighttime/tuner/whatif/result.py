"""The parameters and the result of `lighttime whatif`."""

from concurrent.futures import Executor
from dataclasses import dataclass
from numbers import Integral
from pathlib import Path
from typing import Final

import msgspec
import polars as pl

from lighttime.plan.errors import InputError
from lighttime.replay.paired import Difference
from lighttime.replay.runner import check_worker_options
from lighttime.tuner.learning.estimators import Estimate

FORMAT_VERSION: Final = 1
MAX_SEED_COUNT: Final = 10_000


@dataclass(frozen=True)
class WhatIfOptions:
    at: object = None  # a duration since the scenario's start, or a date; by default 0
    seed_count: int = 20
    period: str | None = None  # of the volume chart: "day", "sol" or a duration
    hosts_path: Path | str | None = None
    job_count: int | None = None
    executor: Executor | None = None

    def __post_init__(self) -> None:
        if not (isinstance(self.seed_count, Integral) and 1 <= self.seed_count <= MAX_SEED_COUNT):
            raise InputError(
                f"seed_count must be an integer from 1 to {MAX_SEED_COUNT:,}: {self.seed_count!r}"
            )
        check_worker_options(self.job_count, self.hosts_path, self.executor)


class SampleResult(msgspec.Struct, frozen=True):
    """Counts are products. A missed one is late, undelivered, incomplete or dropped."""

    seed: int
    digest: str
    cost: float
    missed_count: int
    missed_bytes: int
    late_count: int
    undelivered_count: int  # without the dropped ones
    mean_latency_s: float  # of the deliveries from the time of the change on


class OptionResult(msgspec.Struct, frozen=True):
    """Each difference is to the first of `WhatIfSummary.options`, on the same samples."""

    name: str
    rank: int
    ranks_below: str | None  # an option of the previous rank that beats it, if any
    decided_by: str | None  # "cost" or "latency"
    changes: str
    dropped_count: int
    dropped_bytes: int
    at_risk_count: int  # of the kept products, those that any sample misses
    cost_difference: Difference
    missed_count_difference: Difference
    latency_difference_s: Difference
    # That a further sample costs more; None for the first option, or unless `is_random`.
    higher_cost_probability: Estimate | None
    samples: list[SampleResult]

    def compute_mean(self, name: str) -> float:
        """Return the mean of the field `name` of the samples."""
        return float(sum(getattr(sample, name) for sample in self.samples) / len(self.samples))


class WhatIfSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The content of `whatif.json`."""

    format_version: int = FORMAT_VERSION
    scenario: str
    payload: str = "virtual"
    at_s: float
    past_seed: int
    is_random: bool  # whether the seed can change a replay
    confidence: float  # that all intervals of `higher_cost_probability` hold together
    product_count: int
    offered_bytes: int
    options: list[OptionResult]  # by rank, then by mean cost
    warnings: list[str]


@dataclass(frozen=True)
class WhatIfResult:
    summary: WhatIfSummary
    products: pl.DataFrame  # the rows of `products.csv`
    volumes: pl.DataFrame  # the bytes delivered per option and period
    directory: Path
    replay_count: int  # of those that the output directory did not have

    @property
    def options(self) -> list[OptionResult]:
        return self.summary.options
