"""One row per planned pass of a finished run: what it could carry, and what it did."""

import numpy as np
import polars as pl

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.tables import search_rows
from lighttime.ledger import schema
from lighttime.plan.constants import PRIORITY_NAMES, SECOND
from lighttime.plan.model import ContactTable, FloatArray
from lighttime.scenario.intervals import clip_to_windows


def read_passes(run: FinishedRun) -> pl.DataFrame:
    """Return the usable time of each pass. Times are as in `read_submissions`, at the sender."""
    run.require_evidence()
    plan, passes = run.plan, run.passes
    count = len(passes.start)

    def sum_contacts(table: ContactTable, has_rates: bool) -> FloatArray:
        parts, rows = clip_to_windows(table, passes.offsets, passes.start, passes.end)
        seconds = (parts.end - parts.start) / SECOND
        return np.asarray(np.bincount(rows, seconds * (parts.rate / 8 if has_rates else 1), count))

    bursts = run.query_records(schema.TRANSMIT, lambda scan: scan)
    links, starts = bursts["link"].to_numpy(), bursts["start"].to_numpy()
    rows = search_rows([passes.link, passes.start], [links, starts])
    is_planned = (rows >= 0) & (starts < passes.end[rows])
    is_first = (
        (bursts["use"] == schema.USE_FIRST) & (bursts["priority"] < len(PRIORITY_NAMES))
    ).to_numpy()

    def sum_bursts(values: np.ndarray) -> FloatArray:
        return np.asarray(np.bincount(rows[is_planned], values[is_planned], count))

    names = pl.Series([node.name for node in plan.nodes])
    times = pl.col("start", "end")
    if plan.has_epoch:
        times = (times // 1000 + plan.start_unix_time // 1000).cast(pl.Datetime("us", "UTC"))
    else:
        times = times / SECOND
    columns = {
        "source": names.gather(plan.link_source[passes.link]),
        "destination": names.gather(plan.link_destination[passes.link]),
        "link_type": pl.Series(plan.link_types).gather(plan.link_type[passes.link]),
        "start": passes.start,
        "end": passes.end,
        "capacity": sum_contacts(plan.contacts, True).round().astype(np.int64),
        "outage_s": sum_contacts(run.outages, False),
        "airtime_s": sum_bursts((bursts["end"].to_numpy() - starts) / SECOND),
        "sent_size": sum_bursts(bursts["size"].to_numpy()).astype(np.int64),
        "first_size": sum_bursts(bursts["data_size"].to_numpy() * is_first).astype(np.int64),
    }
    return pl.DataFrame(columns).sort("start", maintain_order=True).with_columns(times)
