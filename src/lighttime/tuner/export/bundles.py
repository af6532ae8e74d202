"""The bundles that a plan's traffic consists of, and the worst mix of them that fits a limit."""

import math
from dataclasses import dataclass

import numpy as np

from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.settings import Settings
from lighttime.solvers.route_samples import limit_fragment_sizes
from lighttime.solvers.tables import build_routing_tables


@dataclass(frozen=True)
class BundleMix:
    """The traffic has `counts[i]` bundles with `sizes[i]` payload bytes in `flow_indexes[i]`."""

    max_sizes: list[int]  # per flow: the size at which its submissions are split
    sizes: IntArray
    counts: IntArray
    flow_indexes: IntArray

    def compute_max_cost(self, costs: IntArray, budget: int) -> int:
        """Return an upper bound on the sum of `costs` over bundles that fit a storage `budget`.

        `costs` has a value per size. The part of `budget` that the traffic cannot fill counts at
        the least cost per byte.
        """
        charges = (self.sizes + BUNDLE_STORAGE_OVERHEAD).astype(np.float64)
        order = np.argsort(-costs / charges)
        ratios, totals = (costs / charges)[order], (charges * self.counts)[order]
        totals[-1] = budget
        return math.ceil(ratios @ np.diff(totals.cumsum().clip(max=budget), prepend=0))

    def count_max_bundles(self, budget: int) -> int:
        return self.compute_max_cost(np.ones_like(self.sizes), budget)


def build_bundle_mix(plan: Plan, settings: Settings) -> BundleMix:
    """Split the submissions of `plan` as the trials do, so that bundles fit their passes."""
    flows = limit_fragment_sizes(plan, settings, build_routing_tables(plan, settings))
    max_sizes = [min(get_base_bundle_size(settings), flow.max_fragment_size) for flow in flows]
    sizes: list[IntArray] = []
    counts: list[IntArray] = []
    for flow, max_size in zip(flows, max_sizes, strict=True):
        submission_sizes = flow.submissions.sizes if flow.submissions else np.array([flow.size])
        count = 1 if flow.submissions else flow.count_submissions(plan.end)
        full_counts, last_sizes = np.divmod(submission_sizes - 1, max_size)
        sizes += [last_sizes + 1, np.array([max_size])]
        counts += [np.full_like(last_sizes, count), count * full_counts.sum(keepdims=True)]
    all_sizes, all_counts = np.concatenate(sizes), np.concatenate(counts)
    flow_indexes = (np.arange(len(sizes)) // 2).repeat([len(item) for item in sizes])
    is_used = all_counts > 0
    return BundleMix(max_sizes, all_sizes[is_used], all_counts[is_used], flow_indexes[is_used])
