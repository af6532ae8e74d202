"""Measures by replay which undelivered submissions each downtime and each lossy hop cost.

The faults are removed cumulatively, one per replay. A fault costs a flow as many submissions as
that replay delivers beyond all earlier ones.
"""

import time
from dataclasses import dataclass, field, replace
from functools import lru_cache
from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.explain.failure import UndeliveredBundle
from lighttime.analysis.explain.undelivered import find_undelivered
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Cause
from lighttime.analysis.replayed_run import ReplayedRun
from lighttime.plan.arrays import expand_counts
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import Crash, RunConfig

DEFAULT_REPLAY_SECONDS: Final = 30
_RECORDS_PER_SECOND: Final = 100_000  # half of a typical replay with its audit
_MAX_RECORD_COUNT: Final = 5_000_000  # of one replay, whose ledger is in memory
_MAX_IGNORED_LOSS: Final = 0.01
_SEQUENCE_BITS: Final = 40


class LossyHop(NamedTuple):
    node: int
    peer: int


Fault = Crash | LossyHop


@dataclass(frozen=True)
class FaultCosts:
    """The submissions that each replayed fault cost, as sorted values of `_encode_submissions`."""

    submissions: dict[Fault, IntArray] = field(default_factory=dict)
    last_replay: FinishedRun | None = None  # it has none of the faults
    seconds: float = 0  # of wall time

    def find_fault(self, bundle: UndeliveredBundle) -> Fault | None:
        key = bundle.stream << _SEQUENCE_BITS | bundle.sequence
        return next((fault for fault, keys in self.submissions.items() if key in keys), None)


def _encode_submissions(run: FinishedRun, cause: Cause | None = None) -> IntArray:
    """Return the stream and sequence number of the flows' undelivered submissions, sorted."""
    ranges = find_undelivered(run)
    ranges = ranges[ranges.stream < len(run.plan.flows)]
    if cause is not None:
        ranges = ranges[ranges.cause == cause.value]
    rows, offsets = expand_counts(ranges.count)
    return np.asarray(ranges.stream[rows] << _SEQUENCE_BITS | ranges.first[rows] + offsets)


def _list_faults(run: FinishedRun) -> list[Fault]:
    """Return the downtimes, latest first, and then the used hops with over `_MAX_IGNORED_LOSS`."""
    plan, actual = run.plan, run.run_config.actual
    hops = {
        LossyHop(plan.link_source.item(link), plan.link_destination.item(link))
        for link in np.unique(actual.link[actual.loss > _MAX_IGNORED_LOSS]).tolist()
        if run.summary.links[link].sent_bytes
    }
    return [*reversed(run.run_config.crashes), *sorted(hops)]


def _remove_fault(run_config: RunConfig, fault: Fault) -> RunConfig:
    if isinstance(fault, Crash):
        return replace(run_config, crashes=[item for item in run_config.crashes if item != fault])
    actual = run_config.actual
    is_on_hop = np.isin(actual.link, run_config.plan.find_links(*fault))
    return replace(run_config, actual=replace(actual, loss=np.where(is_on_hop, 0.0, actual.loss)))


def _select_recovered(before: IntArray, after: IntArray, preferred: IntArray) -> IntArray:
    """Return as many of each stream's `before` as `after` has fewer, and none that it has."""
    keys = np.setdiff1d(before, after)
    keys = keys[np.lexsort((~np.isin(keys, preferred), keys >> _SEQUENCE_BITS))]
    streams = keys >> _SEQUENCE_BITS
    before_counts, after_counts = (
        np.bincount(item >> _SEQUENCE_BITS, minlength=streams.max(initial=0) + 1)[streams]
        for item in (before, after)
    )
    ranks = np.arange(len(keys)) - streams.searchsorted(streams)
    return np.sort(keys[ranks < before_counts - after_counts])


def _replay_faults(run: FinishedRun, faults: list[Fault], deadline: float) -> FaultCosts:
    remaining, run_config = _encode_submissions(run), run.run_config
    refused = _encode_submissions(run, Cause.SOURCE_DOWN)
    replay = ReplayedRun(run.directory, run_config, deadline - time.monotonic())
    if not np.array_equal(_encode_submissions(replay), remaining):
        return FaultCosts()  # clients, an unscripted restart or another version changed the result
    submissions = {}
    for fault in faults:
        run_config = _remove_fault(run_config, fault)
        replay = ReplayedRun(run.directory, run_config, deadline - time.monotonic())
        submissions[fault] = _select_recovered(remaining, _encode_submissions(replay), refused)
        remaining = np.setdiff1d(remaining, submissions[fault])
        if not len(remaining):
            break
    return FaultCosts(submissions, replay)


@lru_cache(maxsize=1)
def measure_fault_costs(run: FinishedRun, seconds: float) -> FaultCosts:
    """The result has no faults unless replays reproduce `run`, and all end within `seconds`."""
    summary = run.summary
    if not summary.has_passed or summary.is_stopped or summary.is_fully_delivered:
        return FaultCosts()
    faults = _list_faults(run)
    max_count = min(_MAX_RECORD_COUNT, seconds * _RECORDS_PER_SECOND / (len(faults) + 1))
    if not faults or summary.record_count + summary.bundles.offered > max_count:
        return FaultCosts()
    start = time.monotonic()
    try:
        costs = _replay_faults(run, faults, start + seconds)
    except Exception:  # a timeout or a plugin's error, which the replays of advice report
        costs = FaultCosts()
    return replace(costs, seconds=time.monotonic() - start)
