"""Writes the Halcyon scenario with lower rates and less science, for real flight software.

The nodes, passes, light times, losses and outages are unchanged, and so is the links' utilization.
"""

import argparse
from dataclasses import replace
from pathlib import Path

from msgspec import structs

from lighttime.plan.constants import BULK
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.model import Scenario
from lighttime.scenario.writer import format_scenario, write_files


def scale_scenario(scenario: Scenario, divisor: int) -> Scenario:
    """Divide the rates of all contacts and of the bulk flows by `divisor`."""
    planned, actual = (
        replace(table, rate=table.rate // divisor)
        for table in (scenario.plan.contacts, scenario.actual)
    )
    flows = [
        structs.replace(flow, interval=flow.interval * divisor) if flow.priority == BULK else flow
        for flow in scenario.plan.flows
    ]
    return replace(
        scenario, plan=replace(scenario.plan, contacts=planned, flows=flows), actual=actual
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("output_directory", type=Path)
    parser.add_argument("--seed", type=int, default=0)
    parser.add_argument("--days", type=float, default=1)
    parser.add_argument("--divisor", type=int, default=20)
    arguments = parser.parse_args()
    scenario = generate_halcyon(arguments.seed, days=arguments.days)
    files = format_scenario(scale_scenario(scenario, arguments.divisor))
    write_files(arguments.output_directory, files)


if __name__ == "__main__":
    main()
