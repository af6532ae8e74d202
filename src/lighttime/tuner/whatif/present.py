"""`--at now`: the plan time that a run has reached."""

from pathlib import Path

from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.manifest import MANIFEST_NAME
from lighttime.plan.errors import InputError
from lighttime.scenario.model import Scenario


def resolve_present(source: Scenario | Path | str, at: object) -> object:
    """Return `at`, or for "now" the whole seconds that the run in `source` has reached."""
    if at != "now":
        return at
    if isinstance(source, Scenario) or not Path(source, MANIFEST_NAME).exists():
        raise InputError("--at now: expected a run's directory as the scenario")
    return f"{int(get_run_status(Path(source)).plan_time_s)} s"
