"""Checks datagram records against the link promise, and totals them by link."""

from typing import Final

import numpy as np

from lighttime.analysis.audit.findings import Findings, Tally
from lighttime.analysis.audit.link import find_contacts, has_exact_duration
from lighttime.analysis.metrics.histogram import build_histogram, summarize_histogram
from lighttime.analysis.metrics.wall_delay import MIN_DEEP_SPACE_DELAY
from lighttime.analysis.summary import MAX_DELAY_ERROR, Distribution
from lighttime.analysis.tables import Table, sort_table, sum_groups
from lighttime.links.records import DELIVERED, NO_CONTACT, OUTCOME_NAMES
from lighttime.links.summary import LinkTraffic
from lighttime.plan.constants import SECOND
from lighttime.plan.model import FloatArray, IntArray
from lighttime.scenario.run_config import RunConfig

_RELATIVE_UNIT: Final = 10**9


def summarize_series(series: IntArray, values: FloatArray, unit: int) -> dict[int, Distribution]:
    """Return the distribution of `values / unit` for each value of `series`."""
    histogram = build_histogram(series, values.astype(np.int64), np.ones_like(series))
    return summarize_histogram(histogram, histogram.series, unit)


def _measure_arrivals(run_config: RunConfig, records: Table) -> Table:
    """Return the delivered records with their actual `contact`, its `delay` and their `error`."""
    arrivals = records[records.outcome == DELIVERED]
    contact = find_contacts(run_config.actual, arrivals.link, arrivals.start, arrivals.end)
    error = np.abs(arrivals.arrival - arrivals.end - contact.delay) * contact.is_found
    arrivals.set_columns(contact=contact.index, delay=contact.delay, error=error)
    return arrivals


def audit_datagrams(run_config: RunConfig, records: Table) -> Tally:
    """As in a paced run, a delay below `MIN_DEEP_SPACE_DELAY` has the tolerance of that delay."""
    findings = Findings(run_config.plan)
    sent = sort_table(records[records.outcome < NO_CONTACT], "link", "start", "end")
    window = find_contacts(run_config.radio, sent.link, sent.start, sent.end)
    findings.require("link.outside_plan", sent, window.is_found)
    rate = find_contacts(run_config.radio, sent.link, sent.start, sent.start).rate
    is_exact = ~window.is_found | has_exact_duration(sent, rate)
    findings.require("link.rate", sent, is_exact & (sent.time <= sent.start))
    is_disjoint = np.ones(len(sent), bool)
    is_disjoint[1:] = (sent.link[1:] != sent.link[:-1]) | (sent.start[1:] >= sent.end[:-1])
    findings.require("link.overlap", sent, is_disjoint)
    arrivals = _measure_arrivals(run_config, records)
    findings.require("link.outside_contact", arrivals, arrivals.contact >= 0)
    tolerance = arrivals.delay.clip(MIN_DEEP_SPACE_DELAY) * MAX_DELAY_ERROR
    findings.require("link.delay", arrivals, arrivals.error <= tolerance)
    findings.tally.add_checked("link", len(sent) + len(arrivals))
    return findings.tally


def summarize_links(run_config: RunConfig, records: Table, speed: float) -> list[LinkTraffic]:
    plan = run_config.plan
    link_count, outcome_count = len(plan.link_source), len(OUTCOME_NAMES)
    groups = records.link * outcome_count + records.outcome
    counts, sizes = (
        sum_groups(groups, values, link_count * outcome_count).reshape(-1, outcome_count).tolist()
        for values in (np.ones_like(groups), records.size)
    )
    arrivals = _measure_arrivals(run_config, records)
    errors = summarize_series(arrivals.link, arrivals.error / speed, SECOND)
    delayed = arrivals[arrivals.delay > 0]
    ratios = delayed.error / delayed.delay
    relative_errors = summarize_series(delayed.link, ratios * _RELATIVE_UNIT, _RELATIVE_UNIT)
    late_counts = np.bincount(delayed.link[ratios > MAX_DELAY_ERROR], minlength=link_count)
    return [
        LinkTraffic(
            source=plan.nodes[plan.link_source[link]].name,
            destination=plan.nodes[plan.link_destination[link]].name,
            link_type=plan.link_types[plan.link_type[link]],
            datagrams=dict(zip(OUTCOME_NAMES, counts[link], strict=True)),
            bytes=dict(zip(OUTCOME_NAMES, sizes[link], strict=True)),
            sent_bytes=sum(sizes[link][:NO_CONTACT]),
            delay_error_s=errors.get(link),
            relative_delay_error=relative_errors.get(link),
            late_datagrams=int(late_counts[link]),
        )
        for link in range(link_count)
    ]
