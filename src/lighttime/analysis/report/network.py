"""The data of the network view: a layered layout, and each link's traffic over time."""

import math
from typing import Final

import numpy as np

from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.report.figures import TimeScale, round_values
from lighttime.analysis.report.link_activity import BIN_COUNT, LinkActivity
from lighttime.analysis.report.page import NetworkView
from lighttime.analysis.tables import expand_ranges
from lighttime.plan.model import FloatArray, IntArray, Plan

_BIN_COUNTS: Final = (120, 60, 30, 12)  # divisors of `BIN_COUNT`
_MAX_CELL_COUNT: Final = 500_000  # links times bins
_MAX_LAYER_COUNT: Final = 12
_MAX_COLUMN_LENGTH: Final = 60
_HOP_ITERATION_COUNT: Final = 100
_SWEEP_COUNT: Final = 4
_HOP_TOLERANCE: Final = 0.2  # keeps a destination that also sends commands in the last layer
_MIN_DESTINATION_SHARE: Final = 0.05  # of the data of the busiest destination
_LAYER_GAP: Final = 0.4  # of the widest layer


def _assign_layers(plan: Plan, sizes: FloatArray, flow_sizes: FloatArray) -> IntArray:
    """Return each node's layer: the mean hops that its data still had to cross, rounded up.

    Nodes that relay little form the highest layer, except for the main destinations.
    """
    originated_sizes, delivered_sizes = flow_sizes
    source, destination, node_count = plan.link_source, plan.link_destination, len(plan.nodes)
    sent, received = (np.bincount(end, sizes, node_count) for end in (source, destination))
    shares = sizes / np.maximum(sent + delivered_sizes, received).clip(1)[source]
    hops = np.zeros(node_count)
    for _ in range(_HOP_ITERATION_COUNT):
        hops[:] = np.bincount(source, shares * (1 + hops[destination]), node_count)
    is_relay = np.minimum(sent - originated_sizes, received - delivered_sizes) > originated_sizes
    is_destination = delivered_sizes > originated_sizes.clip(
        _MIN_DESTINATION_SHARE * delivered_sizes.max()
    )
    is_source = ~(is_relay | is_destination)
    hops *= min(1, (_MAX_LAYER_COUNT - 2) / hops[~is_source].max(initial=1))
    layers = np.where(is_source, _MAX_LAYER_COUNT, np.ceil(hops - _HOP_TOLERANCE))
    return np.unique(layers, return_inverse=True)[1]


def lay_out_nodes(plan: Plan, sizes: FloatArray, flow_sizes: FloatArray) -> FloatArray:
    """Return x and y, from 0 to 1, such that data flows to the right and busy links are level.

    `sizes` is the data that each link sent. The rows of `flow_sizes` are the data that each node
    originated, and that was addressed to it.
    """
    layers = _assign_layers(plan, sizes, flow_sizes)
    members = [np.flatnonzero(layers == layer) for layer in range(layers.max() + 1)]
    nodes = np.append(plan.link_source, plan.link_destination)
    peers = np.append(plan.link_destination, plan.link_source)
    weights = np.tile(sizes + 1, 2) * (layers[nodes] != layers[peers])
    x, y = positions = np.full((2, len(layers)), 0.5)
    for sweep in range(2 * _SWEEP_COUNT + 1):  # the barycenter heuristic, in alternate directions
        for layer in members[:: -1 if sweep % 2 else 1]:
            centers = np.bincount(nodes, weights * y[peers], len(y))
            centers = centers / np.bincount(nodes, weights, len(y)).clip(1)
            layer[:] = layer[centers[layer].argsort(kind="stable")]
            y[layer] = (np.arange(len(layer)) + 0.5) / len(layer)
    widths = [math.ceil(len(layer) / _MAX_COLUMN_LENGTH) for layer in members]
    left = 0.0
    for layer, width in zip(members[::-1], widths[::-1], strict=True):
        rows, columns = np.divmod(np.arange(len(layer)), width)
        x[layer], y[layer] = left + columns, (rows + 0.5) / (rows[-1] + 1)
        left += width + _LAYER_GAP * max(widths)
    x[:] = x / x.max() if x.max() else 0.5
    return positions


def _list_outage_bins(run: FinishedRun, bin_duration: int, bin_count: int) -> list[list[int]]:
    outages = run.outages
    first = outages.start // bin_duration
    end = ((outages.end - 1) // bin_duration + 1).clip(max=bin_count)
    rows, indexes = expand_ranges(first, (end - first).clip(0))
    bins: list[list[int]] = [[] for _ in run.plan.link_source]
    for cell in np.unique(outages.link[rows] * bin_count + indexes).tolist():
        bins[cell // bin_count].append(cell % bin_count)
    return bins


def build_network_view(
    run: FinishedRun, activity: LinkActivity, named_nodes: set[int], scale: TimeScale
) -> NetworkView:
    """`named_nodes` are those that the report's causes name."""
    plan, summary = run.plan, run.summary
    counts = (count for count in _BIN_COUNTS if count * len(summary.links) <= _MAX_CELL_COUNT)
    bin_count = next(counts, _BIN_COUNTS[-1])
    bin_duration = activity.bin_duration * BIN_COUNT // bin_count
    flow_sizes = np.zeros((2, len(plan.nodes)))
    for flow in plan.flows:
        nodes = [flow.source.node, flow.destination.node]
        flow_sizes[[0, 1], nodes] += flow.count_bytes(run.end_time)
    data_sizes = np.array([link.sent_bytes - link.control_bytes for link in summary.links], float)
    x, y = round_values(lay_out_nodes(plan, data_sizes, flow_sizes), 4)
    data = {
        "binCount": bin_count,
        "binDuration": bin_duration / scale.unit_duration,
        "names": [node.name for node in plan.nodes],
        "x": x,
        "y": y,
        "peaks": [node.peak_storage_bytes for node in summary.nodes],
        "budgets": [node.storage_bytes for node in summary.nodes],
        "namedNodes": sorted(named_nodes),
        "sources": plan.link_source.tolist(),
        "destinations": plan.link_destination.tolist(),
        "sizes": activity.sum_sizes(bin_count).astype(np.int64).tolist(),
        "totalSizes": [link.sent_bytes for link in summary.links],  # also after the time axis ends
        "outageBins": _list_outage_bins(run, bin_duration, bin_count),
    }
    caption = (
        "Most data flows from left to right. A link's width and a node's area show its bytes. Red "
        "nodes are named by a cause; with a time selected, dashed red links had an outage. Click a "
        "node to see only its links. Ctrl+wheel zooms, dragging pans, and a double-click resets."
    )
    return NetworkView("Traffic by node and link", data, 300 if len(x) <= 20 else 640, caption)
