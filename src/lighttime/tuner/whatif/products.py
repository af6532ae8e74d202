"""What the samples of one option did to each product of the unchanged scenario."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import cached_property
from typing import Final

import numpy as np
import polars as pl
from msgspec import structs

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.model import FloatArray, IntArray, Plan
from lighttime.plan.submissions import SubmissionIndex
from lighttime.replay.deliveries import Deliveries
from lighttime.replay.outcome import ClassOutcome, Outcome
from lighttime.replay.ranking import compute_miss_score
from lighttime.scenario.products import FlowPart, list_product_names

LOW_QUANTILE: Final = 0.05


class ProductTable:
    """The submissions of `plan`, flow by flow. Times are plan times."""

    def __init__(self, plan: Plan) -> None:
        self.plan = plan
        counts = np.array([flow.count_submissions(plan.end) for flow in plan.flows], np.int64)
        self.offsets = np.append(0, counts.cumsum())
        self.flow_indexes, self.sequences = expand_counts(counts)
        rows = SubmissionIndex(plan.flows).find_submissions(self.flow_indexes, self.sequences)
        self.created, self.sizes = rows.time, rows.size
        self.deadlines = np.where(rows.deadline < NEVER, rows.time + rows.deadline, NEVER)
        self.priorities = np.array([flow.priority for flow in plan.flows])[self.flow_indexes]

    def locate_rows(self, part: FlowPart) -> IntArray:
        """Return the index of each submission of `part` before the plan's end."""
        rows = part.rows[: part.flow.count_submissions(self.plan.end)]
        rows = np.arange(rows.start, rows.stop) if isinstance(rows, range) else rows
        return np.asarray(self.offsets[part.base_index] + rows)

    @cached_property
    def frame(self) -> pl.DataFrame:
        """The columns that all options share. Times are UTC if the plan has an epoch."""
        plan, flows = self.plan, self.plan.flows
        names = pl.Series(dtype=pl.String).extend_constant(None, len(self.sizes))
        for index, flow in enumerate(flows):
            if listed := list_product_names(flow)[: flow.count_submissions(plan.end)]:
                rows = self.offsets[index] + np.arange(len(listed))
                names.scatter(rows, [name or None for name in listed])
        times = pl.col("created", "deadline")
        if plan.has_epoch:
            times = (times // 1000 + plan.start_unix_time // 1000).cast(pl.Datetime("us", "UTC"))
        else:
            times = (times / SECOND).round(6)
        frame = pl.DataFrame(
            {
                "flow": pl.Series([flow.name for flow in flows]).gather(self.flow_indexes),
                "sequence": self.sequences,
                "name": names,
                "size": self.sizes,
                "created": self.created,
                "deadline": self.deadlines,
            }
        )
        return frame.with_columns(pl.col("deadline").replace(NEVER, None)).with_columns(times)


@dataclass(frozen=True)
class ProductResults:
    """A product that is dropped or undelivered has the delivery time `NEVER`."""

    products: ProductTable
    priorities: IntArray  # in this option; -1 if it drops the product
    times: IntArray  # of the deliveries, by sample and product

    @classmethod
    def collect_samples(
        cls, products: ProductTable, parts: list[FlowPart], samples: Sequence[Deliveries]
    ) -> "ProductResults":
        rows = {part.flow.name: products.locate_rows(part) for part in parts}
        priorities = np.full(len(products.sizes), -1)
        for part in parts:
            priorities[rows[part.flow.name]] = part.flow.priority
        times = np.full((len(samples), len(priorities)), NEVER)
        for sample_times, sample in zip(times, samples, strict=True):
            order = np.concatenate([rows[name] for name in sample.flow_names])
            sample_times[order] = sample.decode_times()
        return cls(products, priorities, times)

    @cached_property
    def is_delivered(self) -> np.ndarray:
        return self.times < NEVER

    @cached_property
    def is_on_time(self) -> np.ndarray:
        return np.asarray(self.is_delivered & (self.times <= self.products.deadlines))

    @cached_property
    def on_time_chances(self) -> FloatArray:
        return np.asarray(self.is_on_time.mean(axis=0))

    @cached_property
    def margins(self) -> tuple[FloatArray, FloatArray]:
        """The median and `LOW_QUANTILE` of the seconds by which each product precedes its deadline.

        Each is a sample's value: -inf without a delivery, and NaN without a deadline.
        """
        latest_first = np.sort(self.times, axis=0)[::-1]
        deadlines = self.products.deadlines

        def select_margins(quantile: float) -> FloatArray:
            times = latest_first[max(0, int(np.ceil(quantile * len(latest_first) - 1e-9)) - 1)]
            margins = np.where(times < NEVER, (deadlines - times) / SECOND, -np.inf)
            return np.where(deadlines < NEVER, margins, np.nan)

        return select_margins(0.5), select_margins(LOW_QUANTILE)

    def compute_costs(self, outcomes: Sequence[Outcome]) -> FloatArray:
        """Return each sample's `compute_miss_score` for the products as the scenario states them.

        An option therefore gains nothing by dropping a product, or by lowering its priority.
        """
        products = self.products

        def summarize_priority(sample: int, priority: int, rows: IntArray) -> ClassOutcome:
            sizes, is_delivered = products.sizes[rows], self.is_delivered[sample, rows]
            late = rows[is_delivered & ~self.is_on_time[sample, rows]]
            times = self.times[sample, late]
            shares = (times - products.deadlines[late]) / (times - products.created[late])
            return ClassOutcome(
                *(PRIORITY_NAMES[priority], priority, len(rows), int(sizes.sum())),
                *(int(is_delivered.sum()), int(sizes.sum(where=is_delivered))),
                *(len(late), int(products.sizes[late].sum()), 0, 0, 0, 0),
                max_deadline_share=0,
                late_share_sum=float(shares.sum()),
            )

        groups = [
            np.flatnonzero(products.priorities == item) for item in range(len(PRIORITY_NAMES))
        ]
        costs = []
        for sample, outcome in enumerate(outcomes):
            classes = [summarize_priority(sample, *item) for item in enumerate(groups)]
            # The difference is that of best-effort bytes, which a delivered product can lack.
            missing_size = sum(item.delivered_bytes for item in classes) - outcome.delivered_bytes
            size = classes[0].delivered_bytes - missing_size
            classes[0] = structs.replace(classes[0], delivered_bytes=size)
            costs.append(compute_miss_score([structs.replace(outcome, priorities=classes)]))
        return np.array(costs)

    def compute_mean_latencies(self, start: int) -> FloatArray:
        """Return each sample's mean latency in seconds, of the deliveries from `start` on."""
        is_counted = self.is_delivered & (self.times >= start)
        latencies = (self.times - self.products.created) / SECOND
        return np.asarray(latencies.sum(axis=1, where=is_counted) / is_counted.sum(axis=1).clip(1))

    def sum_volumes(self, bounds: IntArray) -> FloatArray:
        """Return the bytes delivered between consecutive `bounds`, by sample and period."""
        sizes = self.products.sizes
        counts = (
            np.bincount(bounds.searchsorted(row, "right"), sizes, len(bounds) + 1)
            for row in self.times
        )
        return np.array([row[1:-1] for row in counts])

    def build_frame(self, option_name: str) -> pl.DataFrame:
        """Return this option's rows of `products.csv`."""
        median, low = (pl.Series(values, nan_to_null=True) for values in self.margins)
        return self.products.frame.select(
            pl.lit(option_name).alias("option"),
            pl.all(),
            priority=pl.Series([None, *PRIORITY_NAMES]).gather(self.priorities + 1),
            dropped=pl.Series(self.priorities < 0),
            on_time_probability=pl.Series(self.on_time_chances),
            margin_median_s=median,
            margin_p5_s=low,
        )
