"""Assignment of nodes to hosts: the cheapest cut of `LoadForecast.graph` within a load limit."""

from collections import defaultdict
from typing import Final

import numpy as np

from lighttime.emulator.load_forecast import Graph, LoadForecast, pack_loads
from lighttime.plan.model import FloatArray, IntArray

MAX_IMBALANCE: Final = 1.15  # the limit on a host's load, relative to its share
_MAX_PASS_COUNT: Final = 20


def _contract_graph(graph: Graph, labels: IntArray) -> Graph:
    """Return `graph` with the vertices of each label merged."""
    contracted: Graph = [defaultdict(float) for _ in range(int(labels.max()) + 1)]
    label_list = labels.tolist()
    for label, edges in zip(label_list, graph, strict=True):
        for neighbor, weight in edges.items():
            if label_list[neighbor] != label:
                contracted[label][label_list[neighbor]] += weight
    return contracted


def _sum_weights_by_label(edges: dict[int, float], labels: list[int]) -> dict[int, float]:
    weights: dict[int, float] = defaultdict(float)
    for neighbor, weight in edges.items():
        weights[labels[neighbor]] += weight
    return weights


def _propagate_labels(
    graph: Graph, load: FloatArray, initial_labels: IntArray, limits: FloatArray
) -> IntArray:
    """Move each vertex to the label it is most coupled to, within the labels' load `limits`."""
    labels = initial_labels.tolist()
    totals = np.bincount(initial_labels, load, len(limits))
    for _ in range(_MAX_PASS_COUNT):
        moved = False
        for vertex, edges in enumerate(graph):
            weights = _sum_weights_by_label(edges, labels)
            current = labels[vertex]
            fitting = [label for label in weights if totals[label] + load[vertex] <= limits[label]]
            best = max([current, *fitting], key=weights.__getitem__)
            if best != current:
                totals[current] -= load[vertex]
                totals[best] += load[vertex]
                labels[vertex] = best
                moved = True
        if not moved:
            break
    return np.array(labels, dtype=np.int64)


def _partition_graph(graph: Graph, load: FloatArray, shares: FloatArray) -> IntArray:
    """Multilevel partitioning: cluster, partition the contracted graph, then refine."""
    cluster_limits = np.full(len(graph), shares.min() * MAX_IMBALANCE)
    clusters = _propagate_labels(graph, load, np.arange(len(graph)), cluster_limits)
    cluster_ids, clusters = np.unique(clusters, return_inverse=True)
    if len(shares) <= len(cluster_ids) < len(graph):
        cluster_load = np.bincount(clusters, load).astype(np.float64)
        hosts = _partition_graph(_contract_graph(graph, clusters), cluster_load, shares)[clusters]
    else:
        hosts = pack_loads(load, shares)
    limits = shares * MAX_IMBALANCE
    return _propagate_labels(graph, load, _shed_overload(graph, load, hosts, limits), limits)


def _shed_overload(graph: Graph, load: FloatArray, hosts: IntArray, limits: FloatArray) -> IntArray:
    """Move vertices off hosts that exceed `limits`, those with the least coupling first."""
    labels = hosts.tolist()
    totals = np.bincount(hosts, load, len(limits))
    coupling = np.array([sum(edges.values()) for edges in graph])
    for vertex in np.argsort(coupling / load, kind="stable").tolist():
        current = labels[vertex]
        fitting = np.flatnonzero(totals + load[vertex] <= limits).tolist()
        if totals[current] > limits[current] and fitting:
            weights = _sum_weights_by_label(graph[vertex], labels)
            labels[vertex] = max(fitting, key=weights.__getitem__)
            totals[current] -= load[vertex]
            totals[labels[vertex]] += load[vertex]
    return np.array(labels, dtype=np.int64)


def place_nodes(
    forecast: LoadForecast, groups: list[list[int]], host_weights: list[float]
) -> list[int]:
    """Return the host index of each node. The nodes of one of `groups` share a host."""
    graph = forecast.graph
    node_groups = np.zeros(len(graph), dtype=np.int64)
    for index, group in enumerate(groups):
        node_groups[group] = index
    group_load = np.bincount(node_groups, forecast.node_shares).astype(np.float64)
    hosts = np.flatnonzero(host_weights)
    shares = np.array(host_weights)[hosts] / sum(host_weights)
    group_hosts = _partition_graph(_contract_graph(graph, node_groups), group_load, shares)
    return [int(host) for host in hosts[group_hosts[node_groups]]]
