"""What the samples of one option did to each product of the unchanged scenario."""

import math
from collections.abc import Iterable, Sequence
from typing import Final

import numpy as np
import polars as pl
from msgspec import structs

from lighttime.plan.arrays import expand_counts
from lighttime.plan.constants import NEVER, PRIORITY_NAMES, SECOND
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.priority_changes import PriorityChange
from lighttime.plan.submissions import SubmissionIndex
from lighttime.plan.units import describe_size, format_count
from lighttime.replay.outcome import Outcome
from lighttime.replay.ranking import compute_miss_score
from lighttime.replay.simulation import TrialResult
from lighttime.scenario.products import FlowPart, list_product_names, split_flows
from lighttime.scenario.schema import ProductTable as ProductRule
from lighttime.tuner.whatif.periods import Periods
from lighttime.tuner.whatif.result import SampleResult

LOW_QUANTILE: Final = 0.05
_DROPPED: Final = -1  # instead of a priority
_PRIORITIES: Final = range(len(PRIORITY_NAMES))


def _sum_sizes(sizes: IntArray) -> tuple[int, int]:
    return len(sizes), int(sizes.sum())


class ProductTable:
    """The submissions of `plan`, flow by flow. Times are plan times.

    The scenario's own `rules` hold from `time` on. As in its run, a product has the priority that
    they give it, and does not count if they drop it, unless a rule of `options` restores it.
    """

    def __init__(
        self,
        plan: Plan,
        rules: Sequence[ProductRule] = (),
        options: Iterable[Sequence[ProductRule]] = (),
        time: int = 0,
    ) -> None:
        self.plan = plan
        counts = np.array([flow.count_submissions(plan.end) for flow in plan.flows], np.int64)
        self.offsets = np.append(0, counts.cumsum())
        self.flow_indexes, self.sequences = expand_counts(counts)
        rows = SubmissionIndex(plan.flows).find_submissions(self.flow_indexes, self.sequences)
        self.created, self.sizes = rows.time, rows.size
        self.deadlines = np.where(rows.deadline < NEVER, rows.time + rows.deadline, NEVER)
        self.priorities = np.array([flow.priority for flow in plan.flows])[self.flow_indexes]
        if rules:
            stated, self.priorities = self.priorities, self.list_priorities(rules, time)
            for option_rules in filter(None, options):
                is_kept = self.list_priorities([*rules, *option_rules], time) != _DROPPED
                is_restored = is_kept & (self.priorities == _DROPPED)
                self.priorities[is_restored] = stated[is_restored]
        self.is_counted = self.priorities != _DROPPED
        self.due_times = self.deadlines.clip(max=NEVER - 1)  # a product is missed after this
        self.offered = [_sum_sizes(self.sizes[self.priorities == item]) for item in _PRIORITIES]
        self.frame = self._build_frame()

    def locate_rows(self, part: FlowPart) -> IntArray:
        """Return the index of each submission of `part` before the plan's end."""
        rows = part.rows[: part.flow.count_submissions(self.plan.end)]
        rows = np.arange(rows.start, rows.stop) if isinstance(rows, range) else rows
        return np.asarray(self.offsets[part.base_index] + rows)

    def list_priorities(self, rules: Sequence[ProductRule], time: int) -> IntArray:
        """Return the priority with which each product is submitted under `rules`."""
        priorities = np.full(len(self.sizes), _DROPPED)
        for part in split_flows(self.plan.flows, rules, time):
            priorities[self.locate_rows(part)] = part.flow.priority
        return priorities

    def describe_uncounted(self) -> list[str]:
        count, size = _sum_sizes(self.sizes[~self.is_counted])
        text = f"the scenario drops {format_count(count, 'product')} ({describe_size(size)})"
        return [f"{text}, which no result counts"] * bool(count)

    def _build_frame(self) -> pl.DataFrame:
        """Return the columns that all options share. Times are UTC if the plan has an epoch."""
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


class OptionProducts:
    """Collects the samples of one option. Threads may add different samples at the same time."""

    def __init__(
        self,
        products: ProductTable,
        parts: list[FlowPart],
        priority_changes: list[PriorityChange],
        periods: Periods,
        sample_count: int,
    ) -> None:
        self._products = products
        self._periods = periods
        self._rows = {part.flow.name: products.locate_rows(part) for part in parts}
        self._priorities = np.full(len(products.sizes), _DROPPED)
        for part in parts:
            self._priorities[self._rows[part.flow.name]] = part.flow.priority
        for stream, first, end, priority in priority_changes:
            self._priorities[products.offsets[stream] :][first:end] = priority
        is_dropped = (self._priorities == _DROPPED) & products.is_counted
        self._dropped_count, self._dropped_size = _sum_sizes(products.sizes[is_dropped])
        # By sample: the products that are not late, but lack best-effort bytes.
        self._partial_rows = [np.arange(0)] * sample_count
        # By sample and product: the time of the delivery, or `NEVER`.
        self._times = np.empty((sample_count, len(products.sizes)), np.int64)
        self._volumes = np.zeros((sample_count, len(periods.labels)))

    def add_sample(self, index: int, seed: int, trial: TrialResult, start: int) -> SampleResult:
        """Record sample number `index`. Its mean latency covers the deliveries from `start` on.

        `Outcome` decides what a miss is; the products that the option drops are further ones.
        """
        assert trial.outcome and trial.deliveries
        products, times, bounds = self._products, self._times[index], self._periods.bounds
        times.fill(NEVER)
        for name, flow_times in trial.deliveries.split_times().items():
            times[self._rows[name]] = flow_times
        sizes = products.sizes
        if missing_sizes := trial.deliveries.split_missing_sizes():
            sizes = sizes.copy()
            for name, flow_sizes in missing_sizes.items():
                sizes[self._rows[name]] -= flow_sizes
            is_partial = (sizes < products.sizes) & (times <= products.due_times)
            self._partial_rows[index] = np.flatnonzero(is_partial)
        sums = np.bincount(bounds.searchsorted(times, "right"), sizes, len(bounds) + 1)
        self._volumes[index] = sums[1:-1]
        missed = np.flatnonzero(times > products.due_times)
        late, absent = missed[times[missed] < NEVER], missed[times[missed] == NEVER]
        latencies = (times - products.created)[(times >= start) & (times < NEVER)]
        return SampleResult(
            seed=seed,
            digest=trial.digest,
            cost=self._compute_cost(trial.outcome, times, late, absent),
            missed_count=trial.outcome.missed_count + self._dropped_count,
            missed_bytes=trial.outcome.missed_bytes + self._dropped_size,
            late_count=trial.outcome.late_count,
            undelivered_count=trial.outcome.undelivered_count,
            mean_latency_s=float(latencies.sum(dtype=float)) / max(1, len(latencies)) / SECOND,
        )

    def _compute_cost(
        self, outcome: Outcome, times: IntArray, late: IntArray, absent: IntArray
    ) -> float:
        """Return `compute_miss_score` for the products as the scenario states them.

        An option therefore gains nothing by dropping a product, or by lowering its priority.
        """
        products, classes = self._products, []
        for priority, (count, size) in enumerate(products.offered):
            rows, absent_rows = (
                item[products.priorities[item] == priority] for item in (late, absent)
            )
            lateness = times[rows] - products.deadlines[rows]
            classes.append(
                structs.replace(
                    outcome.priorities[priority],
                    offered_count=count,
                    offered_bytes=size,
                    delivered_count=count - len(absent_rows),
                    late_count=len(rows),
                    late_bytes=int(products.sizes[rows].sum()),
                    late_share_sum=float((lateness / (times[rows] - products.created[rows])).sum()),
                )
            )
        # The score uses only the sum of `delivered_bytes`, which lacks lost best-effort bytes.
        return compute_miss_score([structs.replace(outcome, priorities=classes)])

    def tabulate_volumes(self, option_name: str) -> pl.DataFrame:
        quantiles = [LOW_QUANTILE, 1 - LOW_QUANTILE]
        low, high = np.quantile(self._volumes, quantiles, 0, method="inverted_cdf")
        columns = {"mean_bytes": self._volumes.mean(axis=0), "p5_bytes": low, "p95_bytes": high}
        return pl.DataFrame({"option": option_name, "period": self._periods.labels, **columns})

    def tabulate_products(self, option_name: str) -> pl.DataFrame:
        """Return this option's rows of `products.csv`. Each margin is that of some sample."""
        products, sample_count = self._products, len(self._times)
        on_time_counts = (self._times <= products.due_times).sum(0)
        for rows in self._partial_rows:
            on_time_counts[rows] -= 1
        self._times.sort(axis=0)

        def select_margins(quantile: float) -> pl.Series:
            times = self._times[-max(1, math.ceil(round(quantile * sample_count, 6)))]
            margins = np.where(times < NEVER, (products.deadlines - times) / SECOND, -np.inf)
            return pl.Series(
                np.where(products.deadlines < NEVER, margins, np.nan), nan_to_null=True
            )

        return products.frame.select(
            pl.lit(option_name).alias("option"),
            pl.all(),
            priority=pl.Series([None, *PRIORITY_NAMES]).gather(self._priorities + 1),
            dropped=pl.Series(self._priorities == _DROPPED),
            on_time_probability=pl.Series(on_time_counts / sample_count),
            margin_median_s=select_margins(0.5),
            margin_p5_s=select_margins(LOW_QUANTILE),
        ).filter(products.is_counted)
