"""Outcomes and latency by flow."""

import numpy as np

from lighttime.analysis.metrics.histogram import summarize_histogram
from lighttime.analysis.metrics.latency import get_latency_streams
from lighttime.analysis.metrics.outcomes import Outcome, StreamFormatter, build_outcomes
from lighttime.analysis.summary import FlowSummary
from lighttime.analysis.tables import Table, sum_groups
from lighttime.plan.constants import SECOND
from lighttime.plan.model import Plan


def summarize_flows(
    plan: Plan, outcomes: Table, latencies: Table, format_stream: StreamFormatter
) -> list[FlowSummary]:
    """Return an entry for each class of the plan's flows, then for each client stream."""
    streams = np.union1d(np.arange(len(plan.flows)), outcomes.stream)
    classes: dict[str, list[int]] = {}
    for stream in streams.tolist():
        name = plan.flows[stream].class_name if stream < len(plan.flows) else format_stream(stream)
        classes.setdefault(name, []).append(stream)
    class_indexes = np.empty(len(streams), np.int64)
    for index, members in enumerate(classes.values()):
        class_indexes[streams.searchsorted(members)] = index

    rows = class_indexes.take(streams.searchsorted(outcomes.stream))
    cells = rows * len(Outcome) + outcomes.outcome
    counts, sizes = (
        sum_groups(cells, values, len(classes) * len(Outcome)).reshape(-1, len(Outcome)).tolist()
        for values in (outcomes.count, outcomes.size)
    )
    late_counts = sum_groups(rows, outcomes.late_count, len(classes)).tolist()
    series = class_indexes.take(streams.searchsorted(get_latency_streams(latencies)))
    distributions = summarize_histogram(latencies, series, SECOND)
    flows = [
        FlowSummary(
            name=name,
            stream=members[0],
            bundles=build_outcomes(counts[index]),
            bytes=build_outcomes(sizes[index]),
            max_latency_s=distributions[index].max if index in distributions else None,
            latency=distributions.get(index),
            late=late_counts[index],
            streams=members,
        )
        for index, (name, members) in enumerate(classes.items())
    ]
    missing_sizes = sum_groups(rows, outcomes.missing_size, len(classes)).tolist()
    for flow, size in zip(flows, missing_sizes, strict=True):
        flow.bytes.subtract_green_missing(size)
    return flows
