"""Compares placements of the stress plan: `python benchmarks/placement.py [NODES]`."""

import sys
import time

import numpy as np

from lighttime.cluster.placement.nodes import compute_link_coupling, estimate_node_load, place_nodes
from lighttime.emulator.groups import find_groups
from lighttime.scenario.generators.stress import generate_stress
from lighttime.scenario.resolve import build_run_config


def place_by_load(plan, groups, processing_delay, host_weights):
    """The baseline: each group, heaviest first, goes to the least loaded host."""
    load = estimate_node_load(plan)
    hosts = np.zeros(len(load), dtype=int)
    totals = np.zeros(len(host_weights))
    for group in sorted(groups, key=lambda group: -load[group].sum()):
        hosts[group] = host = totals.argmin()
        totals[host] += load[group].sum()
    return hosts


def main():
    run_config = build_run_config(
        generate_stress(1, nodes=int(sys.argv[1]) if sys.argv[1:] else 1000)
    )
    plan, groups, delay = (
        run_config.plan,
        find_groups(run_config),
        run_config.settings.processing_delay,
    )
    coupling, load = compute_link_coupling(plan, delay), estimate_node_load(plan)
    print(f"the heaviest group has {max(load[group].sum() for group in groups):.1%} of the load")
    for host_count in (4, 8, 16):
        for place in (place_by_load, place_nodes):
            start = time.perf_counter()
            hosts = np.array(place(plan, groups, delay, [1] * host_count))
            elapsed = time.perf_counter() - start
            cut = coupling[hosts[plan.link_source] != hosts[plan.link_destination]].sum()
            loads = np.sort(np.bincount(hosts, load, host_count)) * host_count
            print(
                f"{host_count:2} hosts  {place.__name__:13}  {cut / 1e6:6.1f}M lookaheads cut"
                f"  highest loads {loads[-1]:.2f} {loads[-2]:.2f}  {elapsed:.2f} s"
            )


if __name__ == "__main__":
    main()
