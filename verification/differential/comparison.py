"""Replays one plan in the default configuration and, unless that delivers all, in the others."""

import json
import subprocess
import tempfile
from dataclasses import replace
from pathlib import Path
from typing import NamedTuple

from lighttime import load_scenario
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.settings_file import load_settings
from lighttime.protocol.forwarding.product_selection import PRODUCT_SELECTION_TABLE
from lighttime.protocol.ltp.parameters import BLOCK_GROWTH_TABLE
from lighttime.scenario.resolve import build_run_config
from verification.differential.plans import RandomPlan

MAX_LOSS = 0.01  # of the bytes that another configuration delivers
VARIANT_COUNT = 4  # that decide whether a loss is due to chance
DEADLINES, SELECTION, SIZES = "deadlines", "product selection", "derived sizes"


class Configuration(NamedTuple):
    omitted: tuple[str, ...] = ()
    planner: str = "auto"
    program: Path | None = None  # of another release

    def format_name(self) -> str:
        if self.program:
            return "the other release"
        if len(self.omitted) > 1:
            return "plain"
        return f"no {self.omitted[0]}" if self.omitted else f"planner {self.planner}"


DEFAULT = Configuration()
SIMPLER_CONFIGURATIONS = [
    *(Configuration((name,)) for name in (DEADLINES, SELECTION, SIZES)),
    Configuration((DEADLINES, SELECTION, SIZES)),
]
OTHER_PLANNERS = [Configuration(planner=name) for name in ("none", "quotas")]


class Comparison(NamedTuple):
    offered_size: int
    delivered_size: int
    other_sizes: dict[Configuration, int]  # delivered
    violations: list[str]

    def list_better(self) -> list[Configuration]:
        sizes = self.other_sizes
        return [key for key in sizes if self.delivered_size < (1 - MAX_LOSS) * sizes[key]]

    def list_problems(self) -> list[str]:
        shares = {key: size / self.offered_size for key, size in self.other_sizes.items()}
        return self.violations + [
            f"{self.delivered_size / self.offered_size:.1%} against {shares[key]:.1%} "
            f"({key.format_name()})"
            for key in self.list_better()
        ]


def replay_plan(plan: RandomPlan, configuration: Configuration = DEFAULT):
    """Return the audit's summary of a replay by this release."""
    omitted = configuration.omitted
    with tempfile.TemporaryDirectory() as directory:
        plan.write_files(Path(directory), has_deadlines=DEADLINES not in omitted)
        scenario = load_scenario(directory)
    assignments = [f"routing.planner={configuration.planner}"]
    assignments += ["max_bundle_size=1 MB"] if SIZES in omitted else []
    settings = load_settings(assignments=assignments, base=scenario.settings)
    run_config = build_run_config(scenario, settings, payload_mode="virtual")
    tables = dict(run_config.routing_tables)
    if SIZES in omitted:
        tables.pop(BLOCK_GROWTH_TABLE, None)
    if SELECTION in omitted:
        tables[PRODUCT_SELECTION_TABLE] = 0 * tables[PRODUCT_SELECTION_TABLE]
    run_config = replace(run_config, routing_tables=tables)
    return audit_ledgers(run_config, run_in_process(run_config))


def measure_delivery(plan: RandomPlan, configuration: Configuration) -> int:
    program = configuration.program
    if program is None:
        return replay_plan(plan, configuration).bytes.delivered
    with tempfile.TemporaryDirectory() as directory:
        plan.write_files(Path(directory))
        run_directory = Path(directory, "run")
        options = ["--out", run_directory, "--in-process", "--payload", "virtual"]
        process = subprocess.run([program, "run", directory, *options], capture_output=True)
        if not (run_directory / "summary.json").exists():
            raise RuntimeError(f"{program} exited with {process.returncode}: {process.stderr}")
        return json.loads((run_directory / "summary.json").read_text())["bytes"]["delivered"]


def compare_seed(seed: int, program: Path | None = None) -> Comparison:
    plan, other_sizes = RandomPlan(seed), {}
    summary = replay_plan(plan)
    if summary.bytes.delivered < (1 - MAX_LOSS) * summary.bytes.offered:
        others = SIMPLER_CONFIGURATIONS + ([Configuration(program=program)] if program else [])
        other_sizes = {key: measure_delivery(plan, key) for key in others}
    violations = [f"violation of {violation.check}" for violation in summary.violations]
    return Comparison(summary.bytes.offered, summary.bytes.delivered, other_sizes, violations)


def trace_loss(seed: int, comparison: Comparison) -> str:
    """Return the change that removes the loss of `comparison`, or "chance" or "unknown".

    A loss is due to chance if the best configuration gains under 1% on the plan's variants.
    """
    sizes = comparison.other_sizes
    best = max(sizes, key=sizes.get)
    variants = [RandomPlan(seed, variant) for variant in range(1, VARIANT_COUNT + 1)]
    default_size, best_size = (
        sum(measure_delivery(plan, key) for plan in variants) for key in (DEFAULT, best)
    )
    if default_size >= (1 - MAX_LOSS) * best_size:
        return "chance"
    for key in SIMPLER_CONFIGURATIONS + OTHER_PLANNERS:
        size = sizes[key] if key in sizes else measure_delivery(RandomPlan(seed), key)
        if size >= (1 - MAX_LOSS) * sizes[best]:
            return key.format_name()
    return "unknown"
