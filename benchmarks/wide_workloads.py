"""Time whole runs of extreme workloads with real payloads, at a tenth of their size and in full.

    python benchmarks/wide_workloads.py [WORKLOAD]... [--repeats 3] [--scales 0.1 1]

The bundles of one flow share work per block. In the `unshared` workloads, flows are interleaved so
that each bundle is a run of its own. A run counts only if every bundle has the expected outcome.
"""

import argparse
import shutil
import sys
import tempfile
from collections.abc import Callable
from dataclasses import replace
from functools import partial
from pathlib import Path

from replay import time_run

from lighttime.plan.constants import DAY, HOUR, MINUTE, NORMAL, SECOND
from lighttime.plan.model import Endpoint, Flow, Node
from lighttime.scenario.contact_list import (
    Contact,
    build_actual_table,
    build_contact_list,
    build_plan,
)
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import format_scenario, write_files

NODE_NAMES = ["source", "relay", "sink"]
# Longer than the aggregation time, so that no two submissions of a flow are routed together.
UNSHARED_INTERVAL = MINUTE


def build_flows(
    hop_count: int, count: int, size: int, duration: int, lifetime: int, flow_count: int = 1
) -> list[Flow]:
    """Spread `count` submissions evenly over `duration` and over `flow_count` flows."""
    step = duration // count
    return [
        Flow(
            f"flow{index}",
            Endpoint(0, index + 1),
            Endpoint(hop_count, 1),
            Endpoint(0, index + 1),
            index * step,
            count * step,
            flow_count * step,
            size,
            lifetime,
            NORMAL,
        )
        for index in range(flow_count)
    ]


def build_pass(
    hop: int, start: int, end: int, rate: int, delay: int = SECOND, loss: float = 0.0
) -> list[Contact]:
    names = NODE_NAMES[hop : hop + 2]
    return [Contact(*pair, start, end, rate, delay, loss) for pair in (names, names[::-1])]


def build_chain(contacts: list[Contact], flows: list[Flow]) -> Scenario:
    names = NODE_NAMES[: flows[0].destination.node + 1]
    nodes = [Node(name, index + 1) for index, name in enumerate(names)]
    end = max(contact.end for contact in contacts)
    return Scenario("wide", build_plan(nodes, build_contact_list(contacts), flows, end))


def build_saturated(
    count: int,
    size: int,
    rate: int,
    hop_count: int = 1,
    delay: int = SECOND,
    loss: float = 0.0,
    is_shared: bool = True,
) -> Scenario:
    """Offer payload at the link's `rate`, so that headers and repairs make the queue grow."""
    step = 8 * size * SECOND // rate
    end = 4 * count * step + DAY
    flow_count = 1 if is_shared else min(count, UNSHARED_INTERVAL // step)
    contacts = [
        contact
        for hop in range(hop_count)
        for contact in build_pass(hop, 0, end, rate, delay, loss)
    ]
    return build_chain(contacts, build_flows(hop_count, count, size, count * step, end, flow_count))


def build_backlog(count: int, flow_count: int = 1, expires: bool = False) -> Scenario:
    """Store all bundles on the relay. With `expires`, its planned pass to the sink is lost."""
    duration = count * UNSHARED_INTERVAL // 1000
    pass_start = duration + HOUR
    end = 3 * duration + DAY
    first_hop = build_pass(0, 0, end, 10**8)
    second_hop = build_pass(1, pass_start, pass_start + HOUR, 10**7, 10 * MINUTE)
    flows = build_flows(2, count, 200, duration, pass_start + 2 * HOUR, flow_count)
    scenario = build_chain(first_hop + second_hop, flows)
    if not expires:
        return scenario
    return replace(
        scenario, actual=build_actual_table(scenario.plan, build_contact_list(first_hop))
    )


def build_many_contacts(count: int) -> Scenario:
    """Alternate short passes on two hops, with ten bundles per contact."""
    period = MINUTE
    contacts = [
        contact
        for index in range(count // 2)
        for contact in build_pass(index % 2, index * period, index * period + period // 2, 10**6)
    ]
    return build_chain(contacts, build_flows(2, 10 * count, 1000, contacts[-1].end - HOUR, DAY))


build_deep_space = partial(build_saturated, hop_count=2, delay=10 * MINUTE, loss=0.001)
# Each workload's builder, and its number of bundles or contacts at scale 1.
WORKLOADS: dict[str, tuple[Callable[[int], Scenario], int]] = {
    "hop-64kB": (partial(build_saturated, size=64_000, rate=10**8), 150_000),
    "hop-1kB": (partial(build_saturated, size=1000, rate=10**8), 5_000_000),
    "hop-64kB-unshared": (
        partial(build_saturated, size=64_000, rate=10**7, is_shared=False),
        150_000,
    ),
    "hop-1kB-unshared": (
        partial(build_saturated, size=1000, rate=256_000, is_shared=False),
        500_000,
    ),
    "200B": (partial(build_deep_space, size=200, rate=2 * 10**6), 10_000_000),
    "100MB": (partial(build_deep_space, size=10**8, rate=2 * 10**6), 40),
    "loss": (partial(build_deep_space, size=64_000, rate=2 * 10**6, loss=0.05), 50_000),
    "backlog": (build_backlog, 1_000_000),
    "backlog-unshared": (partial(build_backlog, flow_count=1000), 1_000_000),
    "expiry": (partial(build_backlog, expires=True), 1_000_000),
    "expiry-unshared": (partial(build_backlog, flow_count=1000, expires=True), 200_000),
    "contacts": (build_many_contacts, 20_000),
}


def report_workload(name: str, scale: float, repeat_count: int) -> None:
    build_scenario, count = WORKLOADS[name]
    outcome = "expired" if name.startswith("expiry") else "delivered"
    with tempfile.TemporaryDirectory() as directory:
        scenario, run_directory = Path(directory, "scenario"), Path(directory, "run")
        write_files(scenario, format_scenario(build_scenario(round(count * scale))))
        for _ in range(repeat_count):
            seconds, summary, line = time_run(scenario, run_directory, [])
            shutil.rmtree(run_directory)
            bundles = summary["bundles"]
            if bundles[outcome] != bundles["offered"]:
                sys.exit(f"{name}: not every bundle was {outcome}: {bundles}")
            rate = bundles["offered"] / seconds
            print(f"{name} x{scale:g}: {rate:,.0f} bundles/s, {line}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("workloads", nargs="*", help=", ".join(WORKLOADS))
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--scales", type=float, nargs="+", default=[0.1, 1])
    arguments = parser.parse_args()
    for name in arguments.workloads or WORKLOADS:
        for scale in arguments.scales:
            report_workload(name, scale, arguments.repeats)


if __name__ == "__main__":
    main()
