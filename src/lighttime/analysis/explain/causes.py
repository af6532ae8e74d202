"""Ranks the causes of a run's undelivered and late bytes, and of its wasted airtime."""

from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from functools import partial
from itertools import pairwise
from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.explain.advice import Advice, format_bundle
from lighttime.analysis.explain.attribution import (
    DEFAULT_REPLAY_SECONDS,
    Attribution,
    ReplayCauses,
    attribute_misses,
)
from lighttime.analysis.explain.diagnosis import FailureClassifier
from lighttime.analysis.explain.evidence import (
    describe_attribution,
    describe_diagnosis,
    format_storm_title,
)
from lighttime.analysis.explain.facts import describe_full_sender, describe_storm, is_store_full
from lighttime.analysis.explain.failure import Diagnosis, Failure, MissedBundle
from lighttime.analysis.explain.timers import find_timer_storms
from lighttime.analysis.explain.undelivered import (
    GROUP_COLUMNS,
    find_missed,
    select_bundle,
    select_intervals,
    select_submissions,
)
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.metrics.outcomes import Outcome
from lighttime.analysis.tables import (
    Table,
    combine_columns,
    concatenate_tables,
    rank_values,
    sum_groups,
)
from lighttime.ledger import schema
from lighttime.plan.model import FloatArray
from lighttime.plan.units import describe_size, format_count

# The submissions that no replay explains are sampled. Those with equal `GROUP_COLUMNS` form a
# group, and the least severe groups are merged by outcome, cause and priority. Groups are divided
# into strata, and the diagnosis of a stratum's middle submission counts for all of the stratum.
_MAX_GROUP_COUNT: Final = 200
_MAX_SAMPLE_COUNT: Final = 1000


@dataclass(frozen=True)
class Finding:
    diagnosis: Diagnosis
    advice: Advice
    sizes: Counter[Outcome] = field(default_factory=Counter)  # undelivered bytes
    example: str = ""  # a bundle id
    counts: Counter[int] = field(default_factory=Counter)  # undelivered submissions by stream
    late_size: int = 0  # bytes delivered after their deadline
    late_counts: Counter[int] = field(default_factory=Counter)  # late submissions by stream
    attribution: Attribution | None = None  # the replays that show the cause, if it needs any


class _Group(NamedTuple):
    """The submissions of one cause. `describe` takes one of them."""

    diagnosis: Diagnosis
    ranges: Table
    example: MissedBundle
    describe: Callable[[MissedBundle], Advice]
    attribution: Attribution | None = None


def _compute_severities(run: FinishedRun, ranges: Table) -> FloatArray:
    """Return each range's share of all bytes plus its share of all flows, so small flows matter."""
    streams, ranks = np.unique(ranges.stream, return_inverse=True)
    counts = np.array([run.flow_summaries[stream].bundles.offered for stream in streams])
    flow_shares = ranges.count / counts[ranks] / len(run.summary.flows)
    return np.asarray(ranges.count * ranges.size / max(1, run.summary.bytes.offered) + flow_shares)


def _list_strata(run: FinishedRun, ranges: Table) -> Iterator[Table]:
    severities = _compute_severities(run, ranges)
    groups, _ = rank_values(combine_columns(ranges.get_columns(GROUP_COLUMNS)))
    ranks = (-np.bincount(groups, severities)).argsort(kind="stable").argsort()
    columns = ranges.get_columns(("outcome", "cause", "priority"))
    groups, _ = rank_values(combine_columns([ranks.clip(max=_MAX_GROUP_COUNT)[groups], *columns]))
    weights = np.bincount(groups, severities)
    for group, weight in enumerate(weights):
        members = ranges[groups == group]
        max_count = 1 + int(weight / weights.sum() * _MAX_SAMPLE_COUNT)
        edges = np.linspace(0, members.count.sum(), max_count + 1).round().astype(np.int64)
        for start, end in pairwise(np.unique(edges).tolist()):
            yield select_intervals(members, np.array([start]), np.array([end]))


def _select_middle_bundle(ranges: Table) -> MissedBundle:
    middle = int(ranges.count.sum()) // 2
    return select_bundle(select_submissions(ranges, np.array([middle])), 0, 0)


def _list_groups(classifier: FailureClassifier, causes: ReplayCauses) -> Iterator[_Group]:
    run, remaining = classifier.run, find_missed(classifier.run)
    for item in causes.attributions:
        indexes = np.setdiff1d(item.submissions, item.substituted)
        examples = select_submissions(remaining, indexes if len(indexes) else item.submissions)
        yield _Group(
            item.undos[0].diagnosis,
            select_submissions(remaining, item.submissions),
            _select_middle_bundle(examples),
            partial(describe_attribution, classifier, causes, item),
            item,
        )
    if causes.attributions:
        attributed = np.concatenate([item.submissions for item in causes.attributions])
        indexes = np.setdiff1d(np.arange(remaining.count.sum()), attributed)
        remaining = select_submissions(remaining, indexes)
    strata: dict[Diagnosis, list[Table]] = defaultdict(list)
    for stratum in _list_strata(run, remaining) if len(remaining) else ():
        strata[classifier.diagnose_bundle(_select_middle_bundle(stratum))].append(stratum)
    for diagnosis, tables in strata.items():
        yield _Group(
            diagnosis,
            concatenate_tables(tables, remaining.column_names),
            _select_middle_bundle(tables[len(tables) // 2]),
            partial(describe_diagnosis, classifier, causes, diagnosis),
        )


def _count_bundles(ranges: Table) -> Counter[int]:
    streams, ranks = np.unique(ranges.stream, return_inverse=True)
    counts = sum_groups(ranks, ranges.count, len(streams))
    return Counter(dict(zip(streams.tolist(), counts.tolist(), strict=True)))


def _create_finding(run: FinishedRun, group: _Group, advice: Advice) -> Finding:
    ranges = group.ranges
    is_pending = ranges.outcome == Outcome.REPORT_PENDING.value
    outcomes = np.where(is_pending, Outcome.EXPIRED.value, ranges.outcome)
    totals = sum_groups(outcomes, ranges.count * ranges.size, len(Outcome)).tolist()
    sizes = Counter({outcome: size for outcome, size in zip(Outcome, totals, strict=True) if size})
    late_size, is_late = sizes.pop(Outcome.DELIVERED, 0), outcomes == Outcome.DELIVERED.value
    return Finding(
        group.diagnosis,
        advice,
        sizes,
        format_bundle(run.plan, group.example),
        _count_bundles(ranges[~is_late]),
        late_size,
        _count_bundles(ranges[is_late]),
        group.attribution,
    )


def _merge_minor_causes(run: FinishedRun, groups: list[_Group]) -> Finding:
    """Total `groups` by kind of failure; the diagnosis and the example are the first group's."""
    kinds = [group.diagnosis.failure for group in groups]
    sizes: Counter[Failure] = Counter()
    for kind, group in zip(kinds, groups, strict=True):
        sizes[kind] += int(group.ranges.count @ group.ranges.size)
    evidence = [
        f"{kind.value}: {describe_size(size)} in {format_count(kinds.count(kind), 'location')}."
        for kind, size in sizes.most_common()
    ]
    ranges = concatenate_tables([group.ranges for group in groups], groups[0].ranges.column_names)
    merged = groups[0]._replace(ranges=ranges, attribution=None)
    advice = Advice(format_count(len(groups), "smaller group"), evidence)
    return _create_finding(run, merged, advice)


def _list_observations(run: FinishedRun, diagnoses: list[Diagnosis]) -> Iterator[Finding]:
    """Yield a timer storm and a full relay that the ledger shows, unless they are causes."""
    failures = {diagnosis.failure for diagnosis in diagnoses}
    if Failure.TIMER_STORM not in failures and (storms := find_timer_storms(run)):
        evidence = describe_storm(run, next(iter(storms.values())))
        yield Finding(Diagnosis(Failure.TIMER_STORM), Advice(format_storm_title(run), evidence))
    full_relays = (
        node
        for node in range(len(run.plan.nodes))
        if is_store_full(run, node) and (run.read_records(schema.FORWARD, node).depth > 1).any()
    )
    if Failure.RELAY_OVERFLOW not in failures and (relay := next(full_relays, None)) is not None:
        evidence = describe_full_sender(run, relay, -1, run.reached_time)
        # Only a replay shows an overflow, which is a full store that cost delivery or time.
        advice = Advice(f"Full relay store at {run.get_name(relay)}", evidence)
        yield Finding(Diagnosis(Failure.RELAY_OVERFLOW, relay), advice)


def list_findings(
    run: FinishedRun, max_count: int, replay_seconds: float = DEFAULT_REPLAY_SECONDS
) -> list[Finding]:
    """Return the `max_count` worst causes, the rest as one, then observations without bundles."""
    if not run.summary.has_passed:  # the records are not reliable enough to name a cause
        return []
    groups = sorted(
        _list_groups(FailureClassifier(run), attribute_misses(run, replay_seconds)),
        key=lambda group: -_compute_severities(run, group.ranges).sum(),
    )
    findings = [
        _create_finding(run, group, group.describe(group.example)) for group in groups[:max_count]
    ]
    if groups[max_count:]:
        findings.append(_merge_minor_causes(run, groups[max_count:]))
    return [*findings, *_list_observations(run, [group.diagnosis for group in groups])]


def _find_index(ranges: Table, bundle: MissedBundle) -> int:
    """Return the number of submissions in `ranges` that precede `bundle`."""
    own_counts = (bundle.sequence - ranges.first).clip(0, ranges.count)
    earlier_counts = ranges.count * (ranges.stream < bundle.stream)
    return int(np.where(ranges.stream == bundle.stream, own_counts, earlier_counts).sum())


def describe_cause(
    classifier: FailureClassifier, bundle: MissedBundle, replay_seconds: float
) -> Advice:
    """Describe the cause of one undelivered or late submission."""
    run = classifier.run
    causes = attribute_misses(run, replay_seconds)
    index = _find_index(find_missed(run), bundle) if causes.attributions else -1
    for item in causes.attributions:
        if index in item.submissions:
            advice = describe_attribution(classifier, causes, item, bundle)
            line = (
                f"That replay recovers others in the place of {format_bundle(run.plan, bundle)}, "
                "which arrives in a replay with further changes."
            )
            return replace(advice, evidence=advice.evidence + [line] * (index in item.substituted))
    return describe_diagnosis(classifier, causes, classifier.diagnose_bundle(bundle), bundle)
