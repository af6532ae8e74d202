"""The scenario of a command that also takes a run directory."""

from dataclasses import replace
from pathlib import Path

from lighttime.scenario.changed_input import load_current_input
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import Scenario
from lighttime.scenario.rebuild import rebuild_scenario


def is_run_directory(path: Path | str) -> bool:
    return Path(path, "input", "replay.json").is_file()


def load_scenario_or_run(path: Path | str) -> Scenario:
    """Load a scenario, or that of the run directory `path`, with the run's seed and settings."""
    if not is_run_directory(path):
        return load_scenario(path)
    from lighttime.cluster.launch.host_commands import fetch_commands  # slow to import

    fetch_commands(Path(path))
    run_config = load_current_input(Path(path))
    warnings = []
    if run_config.speed is not None:
        warnings.append(
            f"{path}: the run was paced; its past is replayed without the bundles of clients, "
            "and without unscripted failures"
        )
    scenario = rebuild_scenario(run_config)
    if run_config.contact_inputs is None:
        warnings.append(
            f"{path}: the run's release did not record its error model, so every sample has the "
            "run's own outages; give its scenario to draw others"
        )
    elif scenario.actual and not run_config.contact_inputs.actual:
        warnings.append(
            f"{path}: this release draws other outages from the run's seed, so those of the run "
            "serve as `actual_contacts`; its past is replayed with this release's routing"
        )
    return replace(scenario, warnings=warnings)
