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
DEADLINES, SELECTION, SIZES = "deadlines", "product selection", "derived sizes"
# The mechanisms that each configuration omits.
CONFIGURATIONS = {f"no {name}": {name} for name in (DEADLINES, SELECTION, SIZES)}
CONFIGURATIONS["plain"] = {DEADLINES, SELECTION, SIZES}
_TABLES = {SELECTION: PRODUCT_SELECTION_TABLE, SIZES: BLOCK_GROWTH_TABLE}


class Comparison(NamedTuple):
    offered_size: int
    delivered_size: int
    other_sizes: dict[str, int]  # delivered, by configuration
    violations: list[str]

    def list_better(self) -> list[str]:
        sizes = self.other_sizes
        return [name for name in sizes if self.delivered_size < (1 - MAX_LOSS) * sizes[name]]

    def list_problems(self) -> list[str]:
        share = self.delivered_size / self.offered_size
        return self.violations + [
            f"{share:.1%} against {self.other_sizes[name] / self.offered_size:.1%} ({name})"
            for name in self.list_better()
        ]


def replay_plan(plan: RandomPlan, directory: Path, omitted=frozenset()):
    """Return the audit's summary of a replay without the `omitted` mechanisms."""
    plan.write_files(directory, has_deadlines=DEADLINES not in omitted)
    scenario = load_scenario(directory)
    assignments = ["max_bundle_size=1 MB"] if SIZES in omitted else []
    settings = load_settings(assignments=assignments, base=scenario.settings)
    run_config = build_run_config(scenario, settings, payload_mode="virtual")
    removed = {_TABLES.get(name) for name in omitted}
    tables = {key: table for key, table in run_config.routing_tables.items() if key not in removed}
    run_config = replace(run_config, routing_tables=tables)
    return audit_ledgers(run_config, run_in_process(run_config))


def measure_program(program: Path, plan: RandomPlan, directory: Path) -> int:
    """Return the bytes that the `lighttime` program of another release delivers."""
    plan.write_files(directory)
    options = ["--out", directory / "run", "--in-process", "--payload", "virtual"]
    process = subprocess.run([program, "run", directory, *options], capture_output=True, text=True)
    summary_path = directory / "run" / "summary.json"
    if not summary_path.exists():
        raise RuntimeError(f"{program} exited with {process.returncode}: {process.stderr}")
    return json.loads(summary_path.read_text())["bytes"]["delivered"]


def compare_seed(seed: int, program: Path | None = None) -> Comparison:
    plan, other_sizes = RandomPlan(seed), {}
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        summary = replay_plan(plan, directory)
        if summary.bytes.delivered < (1 - MAX_LOSS) * summary.bytes.offered:
            for configuration, omitted in CONFIGURATIONS.items():
                other_sizes[configuration] = replay_plan(plan, directory, omitted).bytes.delivered
            if program:
                other_sizes["the other release"] = measure_program(program, plan, directory)
    violations = [f"violation of {violation.check}" for violation in summary.violations]
    return Comparison(summary.bytes.offered, summary.bytes.delivered, other_sizes, violations)
