"""The bytes that each link sent over time, and its utilization while the run had traffic."""

from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.summary import Airtime
from lighttime.ledger import schema
from lighttime.plan.constants import SECOND
from lighttime.plan.model import FloatArray

BIN_COUNT: Final = 1200
_TIME_AXIS_FACTOR: Final = 1.5  # times the plan time of the last outcome
_TRAFFIC_FRACTION: Final = 0.99  # of the data; a few late bundles do not extend the period


def compute_busy_time(airtime: Airtime) -> float:
    return airtime.useful + airtime.repair + airtime.spurious + airtime.refused + airtime.control


def compute_axis_end(run: FinishedRun) -> int:
    """Return the end of the time charts. After a short `--duration`, most of the plan is idle."""
    end = min(run.reached_time, round(_TIME_AXIS_FACTOR * run.summary.plan_time_s * SECOND))
    return max(1, end)


class LinkActivity:
    """`start:end` is the period with traffic: from the first submission until 99% was sent."""

    def __init__(self, run: FinishedRun) -> None:
        self._run = run
        self.bin_duration = compute_axis_end(run) // BIN_COUNT + 1
        sums = run.query_records(
            schema.TRANSMIT,
            lambda bursts: bursts.group_by("link", bin=pl.col("start") // self.bin_duration).agg(
                pl.col("size", "data_size").sum(), duration=(pl.col("end") - pl.col("start")).sum()
            ),
        ).filter(pl.col("bin") < BIN_COUNT)
        self._links, self._bins, self._sizes, data_sizes, durations = sums.to_numpy().T
        sent_data = np.bincount(self._bins, data_sizes, BIN_COUNT).cumsum()
        last_bin = sent_data.searchsorted(_TRAFFIC_FRACTION * sent_data[-1] or 1)
        first_burst = int(self._bins.min(initial=BIN_COUNT) % BIN_COUNT) * self.bin_duration
        self.start = min([first_burst, *(flow.start for flow in run.plan.flows)])
        self.end = min(run.reached_time, int(last_bin + 1) * self.bin_duration)
        radio, link_count = run.run_config.radio, len(run.plan.link_source)
        overlaps = (radio.end.clip(max=self.end) - radio.start.clip(self.start)).clip(0)
        self.contact_times = np.bincount(radio.link, overlaps, link_count)
        busy_times = np.bincount(self._links, durations * (self._bins <= last_bin), link_count)
        self.busy_times = np.minimum(busy_times, self.contact_times)

    def describe_period(self) -> str:
        interval = self._run.format_interval(self.start, self.end)
        return f"{interval}, by when {_TRAFFIC_FRACTION:.0%} of the data had been sent"

    def sum_sizes(self, bin_count: int) -> FloatArray:
        """Return the sent bytes by link and time bin. `bin_count` divides `BIN_COUNT`."""
        cells = self._links * bin_count + self._bins * bin_count // BIN_COUNT
        sizes = np.bincount(cells, self._sizes, len(self.contact_times) * bin_count)
        return np.asarray(sizes, np.float64).reshape(-1, bin_count)
