"""What a run's nodes and links cost its hosts, estimated from the traffic forecast.

The constants were measured on eight-core VMs (journal/scale-out.md). Only their ratios matter.
"""

import math
from collections import defaultdict
from functools import cached_property
from typing import Final

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.model import FloatArray, IntArray, Plan
from lighttime.scenario.run_config import RunConfig

# CPU seconds of a reference core, at each end of a hop.
_BLOCK_SECONDS: Final = 300e-6
_BUNDLE_SECONDS: Final = 10e-6
_BYTE_SECONDS: Final = 0.5e-9
_CONTACT_SECONDS: Final = 20e-6
_PROCESS_SECONDS: Final = 0.1
_CORE_UTILIZATION: Final = 0.6
# Wall seconds.
_NETWORK_BYTE_SECONDS: Final = 1 / 120e6
_RELAYED_BLOCK_SECONDS: Final = 60e-6
_ROUND_SECONDS: Final = 3e-3
_ROUND_SECONDS_PER_HOST: Final = 0.35e-3
_TIME_SAMPLE_COUNT: Final = 61

Graph = list[dict[int, float]]  # symmetric edge weights by vertex


def compute_link_coupling(plan: Plan, processing_delay: int) -> FloatArray:
    """Return the number of lookahead intervals during which each link is in contact."""
    contacts = plan.contacts
    intervals = (contacts.end - contacts.start) / (contacts.delay + processing_delay)
    return np.bincount(contacts.link, intervals, len(plan.link_source)).astype(np.float64)


def _sum_at_ends(sources: IntArray, targets: IntArray, values: FloatArray, size: int) -> FloatArray:
    totals = np.bincount(sources, values, size) + np.bincount(targets, values, size)
    return totals.astype(np.float64)


def _get_hop_loads(run_config: RunConfig) -> IntArray:
    """Return the rows (senders, receivers, bundle counts, sizes)."""
    return run_config.routing_tables.get("hop_load", np.zeros((4, 0), np.int64))


def is_among_busiest(run_config: RunConfig, node: int, count: int) -> bool:
    """Return whether at most `count` nodes are forecast to move as many bundles as `node`."""
    senders, receivers, bundle_counts, _ = _get_hop_loads(run_config)
    node_count = len(run_config.plan.nodes)
    totals = _sum_at_ends(senders, receivers, bundle_counts.astype(np.float64), node_count)
    return bool((totals >= totals[node]).sum() <= count)


def pack_loads(loads: FloatArray, shares: FloatArray) -> IntArray:
    """Assign `loads`, largest first, to the index whose total is then least per `shares`."""
    indexes = np.zeros(len(loads), dtype=np.int64)
    totals = np.zeros(len(shares))
    for item in np.argsort(-loads, kind="stable"):
        indexes[item] = np.argmin((totals + loads[item]) / shares)
        totals[indexes[item]] += loads[item]
    return indexes


class LoadForecast:
    def __init__(self, run_config: RunConfig) -> None:
        plan = self.plan = run_config.plan
        settings = run_config.settings
        node_count = len(plan.nodes)
        self._senders, self._receivers, bundle_counts, sizes = _get_hop_loads(run_config)
        self._processing_delay = settings.processing_delay
        self._traffic_end = min(plan.end, max((flow.end for flow in plan.flows), default=0))
        self._min_seconds = plan.end / SECOND / (run_config.speed or np.inf)
        sizes = sizes * float(run_config.payload_mode == "real")
        period_count = self._traffic_end / max(1, settings.ltp.aggregation_time)
        block_counts = np.minimum(bundle_counts, period_count)
        node_blocks = _sum_at_ends(self._senders, self._receivers, block_counts, node_count)
        self._block_rates = node_blocks / max(1, self._traffic_end)
        self._network_seconds = (
            _NETWORK_BYTE_SECONDS * sizes + _RELAYED_BLOCK_SECONDS * block_counts
        )
        hop_seconds = (
            _BLOCK_SECONDS * block_counts + _BUNDLE_SECONDS * bundle_counts + _BYTE_SECONDS * sizes
        )
        link_seconds = _CONTACT_SECONDS * np.diff(plan.contacts.offsets)
        self.node_seconds: FloatArray = (
            _PROCESS_SECONDS
            + _sum_at_ends(self._senders, self._receivers, hop_seconds, node_count)
            + _sum_at_ends(plan.link_source, plan.link_destination, link_seconds, node_count)
        )
        self.node_shares: FloatArray = self.node_seconds / self.node_seconds.sum()

    def estimate_run_seconds(self, node_hosts: list[int], host_weights: list[float]) -> float:
        """Return the wall time of a placement on hosts with `host_weights` reference cores."""
        hosts, weights = np.array(node_hosts), np.array(host_weights)
        cpu_seconds = np.bincount(hosts, self.node_seconds, len(weights))
        sources, targets = hosts[self._senders], hosts[self._receivers]
        cut_seconds = self._network_seconds * (sources != targets)
        busy_seconds = max(
            float((cpu_seconds / weights).max()) / _CORE_UTILIZATION,
            float(self.node_seconds.max()),
            float(_sum_at_ends(sources, targets, cut_seconds, len(weights)).max()),
        )
        round_seconds = _ROUND_SECONDS + _ROUND_SECONDS_PER_HOST * len(set(node_hosts))
        # Rounds partly overlap with the work of the nodes that are far from other hosts.
        return math.hypot(
            max(self._min_seconds, busy_seconds), round_seconds * self._count_rounds(hosts)
        )

    def _count_rounds(self, hosts: IntArray) -> float:
        """A round covers the least latency between hosts, or the time to the next event there."""
        plan, contacts = self.plan, self.plan.contacts
        is_cut = (hosts[plan.link_source] != hosts[plan.link_destination])[contacts.link]
        starts, ends, links = contacts.start[is_cut], contacts.end[is_cut], contacts.link[is_cut]
        latency_rates = 1 / (contacts.delay[is_cut] + self._processing_delay)
        event_rates = np.minimum(
            self._block_rates[plan.link_source], self._block_rates[plan.link_destination]
        )[links]
        step = self._traffic_end / _TIME_SAMPLE_COUNT
        round_count = 0.0
        for time in step * (np.arange(_TIME_SAMPLE_COUNT) + 0.5):
            is_open = (starts <= time) & (time < ends)
            rates = latency_rates[is_open]
            max_rate = rates.max(initial=0)
            round_count += step * min(max_rate, event_rates[is_open][rates > max_rate / 2].sum())
        return round_count

    @cached_property
    def graph(self) -> Graph:
        """Each pair of nodes, weighted with the seconds that it costs to separate them."""
        plan = self.plan
        # All cut links share a round, so each is charged a part of it.
        round_seconds = _ROUND_SECONDS / len(plan.nodes)
        link_seconds = round_seconds * compute_link_coupling(plan, self._processing_delay)
        graph: Graph = [defaultdict(float) for _ in plan.nodes]
        for source, target, seconds in zip(
            np.concatenate((plan.link_source, self._senders)).tolist(),
            np.concatenate((plan.link_destination, self._receivers)).tolist(),
            np.concatenate((link_seconds, self._network_seconds)).tolist(),
            strict=True,
        ):
            graph[source][target] += seconds
            graph[target][source] += seconds
        return graph
