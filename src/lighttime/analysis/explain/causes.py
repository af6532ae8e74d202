"""Ranks the causes of a run's undelivered bytes and wasted airtime."""

from collections import Counter, defaultdict
from collections.abc import Hashable, Iterable, Iterator
from dataclasses import dataclass, field
from functools import lru_cache
from itertools import chain
from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.explain.advice import Advice, format_bundle
from lighttime.analysis.explain.advisor import Advisor
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.failure import Diagnosis, Failure, UndeliveredBundle
from lighttime.analysis.explain.fault_replays import DEFAULT_REPLAY_SECONDS
from lighttime.analysis.explain.storage_advice import describe_full_relay
from lighttime.analysis.explain.tested_causes import ReplayClassifier
from lighttime.analysis.explain.undelivered import GROUP_COLUMNS, find_undelivered, select_bundle
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.tables import Table, combine_columns, rank_values
from lighttime.ledger import schema
from lighttime.plan.model import FloatArray
from lighttime.plan.units import describe_size, format_count

# Submissions with equal `GROUP_COLUMNS` form a group, and the least severe groups are merged by
# outcome, cause and priority. Groups are divided into strata, and the diagnosis of a stratum's
# middle submission counts for all of the stratum.
_MAX_GROUP_COUNT: Final = 200
_MAX_SAMPLE_COUNT: Final = 1000


class Sample(NamedTuple):
    diagnosis: Diagnosis
    bundle: UndeliveredBundle
    counts: Counter[int]  # the submissions of its stratum, by stream
    size: int  # their bytes


@dataclass(frozen=True)
class Finding:
    diagnosis: Diagnosis
    advice: Advice
    sizes: Counter[Outcome] = field(default_factory=Counter)  # undelivered bytes
    example: str = ""  # a bundle id
    counts: Counter[int] = field(default_factory=Counter)  # undelivered submissions by stream
    late_size: int = 0  # bytes delivered after their deadline
    late_counts: Counter[int] = field(default_factory=Counter)  # late submissions by stream


def _sample_group(classifier: FailureClassifier, ranges: Table, max_count: int) -> Iterator[Sample]:
    """Diagnose the middle submission of each stratum of `ranges`."""
    offsets = np.append(0, ranges.count.cumsum())
    edges = np.unique(np.linspace(0, offsets[-1], max_count + 1).round().astype(np.int64))
    cumulative_sizes = np.append(0, (ranges.count * ranges.size).cumsum())
    sizes = np.diff(np.interp(edges, offsets, cumulative_sizes).round())
    for start, end, size in zip(edges, edges[1:], sizes, strict=False):
        rows = np.arange(offsets.searchsorted(start, "right") - 1, offsets.searchsorted(end))
        overlaps = offsets[rows + 1].clip(max=end) - offsets[rows].clip(start)
        counts: Counter[int] = Counter()
        for stream, count in zip(ranges.stream[rows].tolist(), overlaps.tolist(), strict=True):
            counts[stream] += count
        position = (start + end) // 2
        row = offsets.searchsorted(position, "right") - 1
        bundle = select_bundle(ranges, int(row), int(position - offsets[row]))
        yield Sample(classifier.diagnose_bundle(bundle), bundle, counts, int(size))


def _compute_severities(run: FinishedRun, ranges: Table) -> FloatArray:
    """Return each range's share of all bytes plus its share of all flows, so small flows matter."""
    streams, ranks = np.unique(ranges.stream, return_inverse=True)
    counts = np.array([run.flow_summaries[stream].bundles.offered for stream in streams])
    flow_shares = ranges.count / counts[ranks] / len(run.summary.flows)
    return np.asarray(ranges.count * ranges.size / max(1, run.summary.bytes.offered) + flow_shares)


def _sample_undelivered(classifier: FailureClassifier) -> Iterator[tuple[Sample, float]]:
    """Yield each sample with the severity of its stratum."""
    ranges = find_undelivered(classifier.run)
    severities = _compute_severities(classifier.run, ranges)
    groups, _ = rank_values(combine_columns(ranges.get_columns(GROUP_COLUMNS)))
    ranks = (-np.bincount(groups, severities)).argsort(kind="stable").argsort()
    columns = ranges.get_columns(("outcome", "cause", "priority"))
    groups, _ = rank_values(combine_columns([ranks.clip(max=_MAX_GROUP_COUNT)[groups], *columns]))
    weights = np.bincount(groups, severities)
    for group, weight in enumerate(weights):
        members = ranges[groups == group]
        max_count = 1 + int(weight / weights.sum() * _MAX_SAMPLE_COUNT)
        bundle_weight = weight / members.count.sum()
        for sample in _sample_group(classifier, members, max_count):
            yield sample, bundle_weight * sample.counts.total()


@lru_cache(maxsize=1)
def diagnose_run(
    run: FinishedRun, replay_seconds: float = DEFAULT_REPLAY_SECONDS
) -> tuple[ReplayClassifier, list[list[Sample]]]:
    """Return samples of the undelivered submissions, grouped by cause, most severe first."""
    classifier = ReplayClassifier(run, replay_seconds)
    groups: dict[Hashable, list[Sample]] = defaultdict(list)
    severities: dict[Hashable, float] = defaultdict(float)
    for sample, severity in _sample_undelivered(classifier):
        diagnosis = sample.diagnosis
        kind = diagnosis.shortfall.kind if diagnosis.shortfall else None
        key = (diagnosis.failure, diagnosis.node, diagnosis.peer, kind)
        groups[key].append(sample)
        severities[key] += severity
    return classifier, [groups[key] for key in sorted(groups, key=lambda key: -severities[key])]


def _count_bundles(samples: Iterable[Sample]) -> Counter[int]:
    counts: Counter[int] = Counter()
    for sample in samples:
        counts.update(sample.counts)
    return counts


def _sum_sizes(samples: Iterable[Sample]) -> Counter[Outcome]:
    sizes: Counter[Outcome] = Counter()
    for _, bundle, _, size in samples:
        is_pending = bundle.outcome == Outcome.REPORT_PENDING
        sizes[Outcome.EXPIRED if is_pending else bundle.outcome] += size
    return sizes


def _merge_minor_causes(run: FinishedRun, groups: list[list[Sample]]) -> Finding:
    """Total `groups` by kind of failure; the diagnosis and the example are the first group's."""
    kinds = [group[0][0].failure for group in groups]
    sizes: Counter[Failure] = Counter()
    for kind, group in zip(kinds, groups, strict=True):
        sizes[kind] += _sum_sizes(group).total()
    evidence = [
        f"{kind.value}: {describe_size(size)} in {format_count(kinds.count(kind), 'location')}."
        for kind, size in sizes.most_common()
    ]
    advice = Advice(format_count(len(groups), "smaller cause"), evidence, [])
    return _create_finding(run, advice, groups[0][0], [*chain(*groups)])


def _create_finding(
    run: FinishedRun, advice: Advice, example: Sample, samples: list[Sample]
) -> Finding:
    bundle_id = format_bundle(run.plan, example.bundle)
    return Finding(
        example.diagnosis, advice, _sum_sizes(samples), bundle_id, _count_bundles(samples)
    )


def list_findings(
    run: FinishedRun, max_count: int, replay_seconds: float = DEFAULT_REPLAY_SECONDS
) -> list[Finding]:
    """Return the `max_count` worst causes, the rest as one, then failures that cost no bundle."""
    if not run.summary.has_passed:  # the records are not reliable enough to name a cause
        return []
    classifier, ranked = diagnose_run(run, replay_seconds)
    findings = []
    for group in ranked[:max_count]:
        example = group[len(group) // 2]
        advice = classifier.describe_failure(example.diagnosis, example.bundle)
        findings.append(_create_finding(run, advice, example, group))
    if ranked[max_count:]:
        findings.append(_merge_minor_causes(run, ranked[max_count:]))

    failures = {group[0].diagnosis.failure for group in ranked}
    if classifier.storms and Failure.TIMER_STORM not in failures:
        findings.append(
            Finding(Diagnosis(Failure.TIMER_STORM, -1), Advisor(classifier).describe_storms())
        )
    full_relays = (
        node
        for node, summary in enumerate(run.summary.nodes)
        if summary.peak_storage_bytes >= classifier.compute_full_level(node)
        and (run.read_records(schema.FORWARD, node).depth > 1).any()
    )
    if Failure.RELAY_OVERFLOW not in failures and (relay := next(full_relays, None)) is not None:
        advice = describe_full_relay(classifier, relay)
        findings.append(Finding(Diagnosis(Failure.RELAY_OVERFLOW, relay), advice))
    return findings
