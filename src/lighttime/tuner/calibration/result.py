"""The parameters and the result of a calibration."""

from collections.abc import Mapping
from dataclasses import dataclass, field
from pathlib import Path

import msgspec
import polars as pl

from lighttime.scenario.model import Scenario
from lighttime.tuner.learning.estimators import Estimate, Failures


@dataclass(frozen=True)
class CalibrationOptions:
    pool: bool = False  # estimate the failures per link type, for all its links
    skip_unlisted: bool = False  # planned time without a row is unknown, and not lost
    columns: Mapping[str, str] = field(default_factory=dict)  # the log's title for each column


class LinkOutages(msgspec.Struct, frozen=True):
    """The gaps in the log of a permanent link."""

    count: int
    is_two_way: bool  # the other direction has the same gaps
    daily_count: Estimate  # beyond those that the scenario's error model has
    duration_s: Estimate | None  # their mean
    min_duration_s: float | None  # of the uniform distribution that is fitted to them
    max_duration_s: float | None


class LinkCalibration(msgspec.Struct, frozen=True):
    link: str
    link_type: str
    pass_count: int
    predicted_size: int
    actual_size: int
    rate_factor: Estimate | None  # None if nothing was received
    rate_spread: float
    failures: Failures | None  # None for a permanent link
    outages: LinkOutages | None  # None for other links


class CalibrationSummary(msgspec.Struct, frozen=True):
    """The content of `calibration.json`."""

    scenario: str
    confidence: float
    links: list[LinkCalibration]
    link_types: dict[str, Failures]  # only with `CalibrationOptions.pool`
    warnings: list[str]
    format_version: int = 1


@dataclass(frozen=True)
class CalibrationResult:
    directory: Path | None
    summary: CalibrationSummary
    passes: pl.DataFrame  # the content of `passes.csv`
    scenario: Scenario  # with the estimates as its error model, and no actual contacts
    pessimistic_scenario: Scenario  # with the worse ends of the intervals instead
