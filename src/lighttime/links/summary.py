"""The content of the `summary.json` that `lighttime links` writes."""

from typing import Literal

import msgspec

from lighttime.analysis.summary import (
    Distribution,
    Promise,
    PromiseResult,
    Violation,
    choose_exit_status,
)
from lighttime.tuner.export.ports import Program


class LinkTraffic(msgspec.Struct):
    source: str
    destination: str
    link_type: str
    datagrams: dict[str, int]  # by outcome
    bytes: dict[str, int]  # by outcome
    sent_bytes: int  # of all transmitted datagrams
    delay_error_s: Distribution | None  # wall seconds
    relative_delay_error: Distribution | None  # of the contact's delay, unless that is 0
    late_datagrams: int  # by more than 1% of the contact's delay, however short that is


class Deliveries(msgspec.Struct):
    latency: dict[str, Distribution]  # seconds, by the name of each priority with a delivery
    sent_bytes: list[int]  # per link


class Comparison(msgspec.Struct):
    """A program's run beside its model. Counts are submissions."""

    program: Program
    offered: int
    late: int  # delivered after the deadline
    unexpected_files: int  # duplicate, incomplete or corrupt
    max_submission_lag_s: float  # plan seconds by which the script fell behind the traffic
    measured: Deliveries
    predicted: Deliveries  # with each of the program's waits at its longest, as in `tune`
    predicted_without_waits: Deliveries

    @property
    def delivered(self) -> int:
        return sum(latency.count for latency in self.measured.latency.values())


class LinksSummary(msgspec.Struct, kw_only=True):
    format_version: Literal[1] = 1
    scenario: str
    seed: int
    speed: float
    plan_time_s: float
    promises: dict[Promise, PromiseResult]
    violations: list[Violation]
    unread_datagrams: int  # that overflowed the relay's sockets
    socket_overflows: int  # of all UDP sockets of the machine or, with an export, of its nodes
    links: list[LinkTraffic]  # in the plan's order
    comparison: Comparison | None = None
    errors: list[str] = []  # failed sends and captures, and programs that ended early

    @property
    def has_passed(self) -> bool:
        return not (self.violations or self.unread_datagrams or self.errors)

    def get_exit_status(self, require_delivery: bool) -> int:
        result = self.comparison
        is_undelivered = result is not None and result.delivered < result.offered
        return choose_exit_status(self.has_passed, require_delivery and is_undelivered)
