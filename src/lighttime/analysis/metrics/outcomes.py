"""Counts submissions by outcome, by flow and by the cause of their non-delivery."""

from collections.abc import Callable
from enum import IntEnum, auto

import numpy as np

from lighttime.analysis.summary import Outcomes, Undelivered
from lighttime.analysis.tables import (
    Table,
    combine_columns,
    find_maxima,
    rank_values,
    sort_table,
    sum_groups,
)
from lighttime.ledger import schema
from lighttime.plan.model import IntArray, Plan

StreamFormatter = Callable[[int], str]


class Outcome(IntEnum):
    """In the order of the fields of `summary.Outcomes`."""

    REFUSED = 0
    DELIVERED = auto()
    EXPIRED = auto()
    REPORT_PENDING = auto()
    HELD = auto()
    LOST = auto()


class Cause(IntEnum):
    """The keys of `summary.CAUSE_DESCRIPTIONS`."""

    NO_ROUTE = schema.STATE_NO_ROUTE
    QUEUED = schema.STATE_QUEUED
    NEIGHBOR_FULL = schema.STATE_NEIGHBOR_FULL
    UNCONFIRMED = schema.STATE_UNCONFIRMED
    AT_DESTINATION = schema.STATE_AT_DESTINATION
    HANDED_OVER = schema.STATE_HANDED_OVER
    SOURCE_FULL = auto()
    SOURCE_DOWN = auto()
    UNACCOUNTED = auto()


def count_late(submissions: Table, deadlines: IntArray) -> IntArray:
    """Return the number of submissions in each range that were delivered after their deadline."""
    excess = submissions.time - submissions.created - deadlines
    counts = np.minimum(-(-excess // np.maximum(submissions.interval, 1)), submissions.count)
    return np.where((excess > 0) & (submissions.outcome == Outcome.DELIVERED.value), counts, 0)


def aggregate_outcomes(submissions: Table, deadlines: IntArray) -> Table:
    """Group classified ranges by stream, outcome, cause and custodian."""
    names = ("stream", "outcome", "cause", "node", "peer")
    groups, rows = rank_values(combine_columns(submissions.get_columns(names)))
    count = submissions.count
    return submissions[rows].select_columns(
        *names,
        count=sum_groups(groups, count, len(rows)),
        size=sum_groups(groups, count * submissions.size, len(rows)),
        missing_size=sum_groups(groups, count * submissions.missing_size, len(rows)),
        time=find_maxima(groups, submissions.time, len(rows)),
        late_count=sum_groups(groups, count_late(submissions, deadlines), len(rows)),
        last_sequence=find_maxima(groups, submissions.first + count - 1, len(rows)),
    )


def build_outcomes(totals: list[int]) -> Outcomes:
    refused, *accepted = totals
    return Outcomes(sum(totals), refused, sum(accepted), *accepted)


def sum_outcomes(outcomes: Table, values: IntArray) -> Outcomes:
    return build_outcomes(sum_groups(outcomes.outcome, values, len(Outcome)).tolist())


def list_undelivered(
    plan: Plan, outcomes: Table, format_stream: StreamFormatter
) -> list[Undelivered]:
    names = ("outcome", "cause", "node", "peer", "stream")
    outcomes = outcomes[(-outcomes.last_sequence).argsort()]
    rows = sort_table(outcomes[outcomes.outcome != Outcome.DELIVERED.value], *names)
    columns = rows.get_columns((*names, "last_sequence", "count", "size"))
    groups: dict[tuple[int, ...], Undelivered] = {}
    for outcome, cause, node, peer, stream, sequence, count, size in np.array(columns).T.tolist():
        key = (outcome, cause, node, peer)
        if key not in groups:
            groups[key] = Undelivered(
                outcome=Outcome(outcome).name.lower(),
                cause=Cause(cause).name.lower(),
                node=plan.nodes[node].name,
                next_hop=plan.nodes[peer].name if peer >= 0 else None,
                bundles=0,
                bytes=0,
                example=f"{format_stream(stream)}:{sequence}",
            )
        groups[key].bundles += count
        groups[key].bytes += size
    return sorted(groups.values(), key=lambda group: -group.bytes)
