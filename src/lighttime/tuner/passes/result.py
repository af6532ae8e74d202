"""The parameters and the result of `lighttime passes`."""

import math
from dataclasses import dataclass
from numbers import Integral, Real
from pathlib import Path
from typing import Final

import msgspec
import polars as pl

from lighttime.plan.errors import InputError
from lighttime.replay.paired import Difference
from lighttime.tuner.whatif.result import OptionResult, WhatIfOptions

FORMAT_VERSION: Final = 1
BASELINE_NAME: Final = "as-planned"
REQUEST_NAME: Final = "request"
RELEASE_NAME: Final = "release"
COMBINED_NAME: Final = "request-and-release"


@dataclass(frozen=True)
class PassesOptions(WhatIfOptions):
    release_links: str | None = None  # such as "*<->DSS-*"; by default those of ground stations
    max_release_count: int = 64
    budget_seconds: float = 600  # of the search; the final verification follows it

    def __post_init__(self) -> None:
        super().__post_init__()
        if not (isinstance(self.max_release_count, Integral) and self.max_release_count >= 0):
            raise InputError(
                f"max_release_count must be an integer of at least 0: {self.max_release_count!r}"
            )
        if not (isinstance(self.budget_seconds, Real) and 0 < self.budget_seconds < math.inf):
            raise InputError(f"the budget must be a positive time: {self.budget_seconds!r}")


class PassContact(msgspec.Struct, frozen=True):
    """One direction. Times are transmit times, counted as in the scenario's files."""

    source: str
    destination: str
    link_type: str
    start_s: float
    end_s: float


class PassEffect(msgspec.Struct, frozen=True):
    """What is higher without the pass than with it, on the same samples."""

    seeds: list[int]
    cost: Difference
    missed_count: Difference
    missed_bytes: Difference
    mean_latency_s: Difference


class PassResult(msgspec.Struct, frozen=True):
    link: str
    start: str  # like `end`, as the planned contacts' file would have it
    end: str
    start_s: float  # like `end_s`, a transmit time
    end_s: float
    contacts: list[PassContact]
    effect: PassEffect


class PassesSummary(msgspec.Struct, frozen=True, kw_only=True):
    """The content of `passes.json`."""

    format_version: int = FORMAT_VERSION
    scenario: str
    payload: str = "virtual"
    at_s: float
    past_seed: int
    is_random: bool
    meets_deadlines: bool  # with `request`: in the scenario's own sample, and in 95% of the unseen
    is_finished: bool  # False if the budget ended the search
    own_missed_count: int  # the products that the scenario's own sample misses as planned
    own_missed_count_with_request: int
    candidate_count: int  # of the passes that have usable time
    releasable_count: int  # of the planned passes that were eligible
    tested_release_count: int
    request: list[PassResult]  # the most valuable first
    release: list[PassResult]  # the least valuable first
    options: list[OptionResult]  # on unseen samples, as in `whatif.json`
    warnings: list[str]

    def get_option(self, name: str) -> OptionResult:
        return next(option for option in self.options if option.name == name)


@dataclass(frozen=True)
class PassesResult:
    summary: PassesSummary
    products: pl.DataFrame  # the rows of `products.csv`
    volumes: pl.DataFrame  # the bytes delivered per option and period
    directory: Path
    replay_count: int  # of those that the output directory did not have

    @property
    def request(self) -> list[PassResult]:
        return self.summary.request

    @property
    def release(self) -> list[PassResult]:
        return self.summary.release
