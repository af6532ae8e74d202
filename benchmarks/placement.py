"""Shows how a scenario is spread over eight-core hosts: `python benchmarks/placement.py DIR`."""

import sys
import time
from pathlib import Path

import numpy as np

from lighttime.cluster.placement.groups import choose_groups
from lighttime.cluster.placement.nodes import place_nodes
from lighttime.emulator.load_forecast import LoadForecast
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config


def main():
    run_config = build_run_config(load_scenario(Path(sys.argv[1])))
    senders, receivers, _, sizes = run_config.routing_tables["hop_load"]
    forecast = LoadForecast(run_config)
    for host_count in (1, 4, 16):
        start = time.perf_counter()
        weights = [8] * host_count
        groups = choose_groups(forecast, weights, lambda _: True)
        hosts = np.array(place_nodes(forecast, groups, weights))
        print(
            f"{len(set(hosts))} of {host_count} hosts, {len(groups)} groups: "
            f"{sizes[hosts[senders] != hosts[receivers]].sum() / sizes.sum():.0%} of bytes cut, "
            f"highest load {np.bincount(hosts, forecast.node_shares).max() * host_count:.2f}, "
            f"estimate {forecast.estimate_run_seconds(hosts, weights):.0f} s, "
            f"placed in {time.perf_counter() - start:.2f} s"
        )


if __name__ == "__main__":
    main()
