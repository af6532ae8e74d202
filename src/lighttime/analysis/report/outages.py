"""The table of a run's link outages and node downtimes."""

from itertools import chain

import numpy as np
import polars as pl

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.ledger_prefix import RunPrefix
from lighttime.analysis.tables import search_rows
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from lighttime.plan.model import FloatArray
from lighttime.plan.units import describe_duration, describe_size
from lighttime.scenario.intervals import clip_to_windows

# By 2 * (it starts with its pass) + (it ends with its pass); the names are those of `[[faults]]`.
_KINDS = ("interrupted", "cut short", "late", "lost", "down at the stop")


def list_outage_kinds(run: FinishedRun) -> list[str]:
    """Return what each row of `run.outages` did to its pass."""
    outages, passes = run.outages, run.passes
    rows = search_rows([passes.link, passes.start], [outages.link, outages.start])
    indexes = 2 * (outages.start == passes.start[rows]) + (outages.end == passes.end[rows])
    is_open = (outages.end == run.reached_time) & (outages.end < passes.end[rows])
    return [_KINDS[index] for index in np.where(is_open, -1, indexes)]


def _sum_sent_sizes(run: FinishedRun) -> FloatArray:
    """Return the bytes that were radiated into each outage."""
    outages = run.outages
    sizes = np.zeros(len(outages.start))
    senders = run.plan.link_source[outages.link]
    has_outage = pl.col("link").is_in(np.unique(outages.link).tolist())
    frames = (
        run.collect_frame(scan.filter(has_outage).select("link", "start", "end", "size"))
        for scan in run.scan_parts(schema.TRANSMIT, np.unique(senders).tolist())
    )
    parts = (frame.partition_by("link", as_dict=True).items() for frame in frames)
    for (link,), bursts in chain.from_iterable(parts):
        bursts = bursts.sort("start")
        bounds = bursts.select("start", "end").to_numpy().ravel()
        totals = np.append(0, bursts["size"].cum_sum()).repeat(2)[1:-1]
        rows = slice(*outages.offsets[link : link + 2])
        before, after = np.interp([outages.start[rows], outages.end[rows]], bounds, totals)
        sizes[rows] += after - before
    return sizes


def list_downtimes(run: FinishedRun) -> list[tuple[int, int, int]]:
    """Return the node, start and end of each scripted downtime, up to `run.reached_time`."""
    return [
        (crash.node, crash.time, min(crash.time + crash.downtime, run.reached_time))
        for crash in run.run_config.crashes
        if crash.time < run.reached_time
    ]


def tabulate_outages(run: FinishedRun) -> TextTable:
    outages = run.outages
    parts, _ = clip_to_windows(run.plan.contacts, outages.offsets, outages.start, outages.end)
    indexes = search_rows([outages.link, outages.start], [parts.link, parts.start])
    part_volumes = (parts.end - parts.start) / SECOND * parts.rate / 8
    volumes = np.bincount(indexes, part_volumes, len(outages.start))
    sent_sizes, kinds = _sum_sent_sizes(run).round(), list_outage_kinds(run)
    entries = [
        (
            int(outages.start[row]),
            int(outages.end[row]),
            [run.format_link(outages.link[row]), kinds[row]],
            [describe_size(volumes[row]), describe_size(sent_sizes[row])],
        )
        for row in range(len(kinds))
    ]
    for node, start, end in list_downtimes(run):
        entries.append((start, end, [run.get_name(node), "node down"], [NO_VALUE] * 2))
    rows = [
        (
            *names,
            run.format_time(start),
            run.format_time(end),
            describe_duration(end - start),
            *sizes,
        )
        for start, end, names, sizes in sorted(entries)
    ]
    headers = ("link or node", "kind", "start", "end", "duration", "volume lost", "sent into it")
    scope = " so far" if isinstance(run, RunPrefix) else ", up to the stop" * run.summary.is_stopped
    caption = f"Planned contact time that did not take place{scope}. Volume is capacity, not data."
    return TextTable("Outages", headers, rows, caption)
