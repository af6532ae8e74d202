"""The scenario and the plan time at which `whatif` and `passes` branch."""

from dataclasses import replace
from pathlib import Path

from lighttime.plan.errors import InputError
from lighttime.scenario.formats.times import describe_plan_time, parse_plan_time
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import MAX_SEED, Scenario
from lighttime.scenario.rebuild import rebuild_scenario
from lighttime.scenario.run_config_files import load_run_config


def load_scenario_or_run(path: Path | str) -> Scenario:
    """Load a scenario, or that of the run directory `path`, with the run's seed and settings."""
    input_directory = Path(path, "input")
    if not (input_directory / "replay.json").is_file():
        return load_scenario(path)
    run_config = load_run_config(input_directory)
    warnings = []
    if run_config.speed is not None:
        warnings.append(
            f"{path}: the run was paced; its past is replayed without the bundles of clients, "
            "and without unscripted failures"
        )
    return replace(rebuild_scenario(run_config), warnings=warnings)


def parse_branch_time(scenario: Scenario, text: object) -> int:
    """Return the plan time of `--at`: a duration since the scenario's start, or a date.

    For None, it is the time of the scenario's branch, or else 0.
    """
    plan, branch = scenario.plan, scenario.branch
    if text is None:
        return branch.time if branch else 0
    try:
        time = parse_plan_time(str(text), plan.start_unix_time if plan.has_epoch else None)
    except InputError as error:
        raise InputError(f"--at {text}: {error}") from error
    if not 0 <= time < plan.end:
        end = describe_plan_time(plan, plan.end)
        raise InputError(f"--at {text}: expected a time before the plan's end at {end}")
    if branch and branch.time != time:
        raise InputError(
            f"--at {text}: the scenario has a [branch] at {describe_plan_time(plan, branch.time)}, "
            "and can have only one; omit --at"
        )
    return time


def list_sample_seeds(scenario: Scenario, count: int, first_index: int = 0) -> list[int]:
    """Return the seeds that follow that of the past, which would repeat the scenario's future."""
    past_seed = scenario.branch.past_seed if scenario.branch else scenario.seed
    return [(past_seed + 1 + first_index + index) & MAX_SEED for index in range(count)]
