"""Deep-space network emulator: BPv7 custody over LTP on a contact plan.

The public names are imported on first use, so that node processes load no analysis library.
"""

from importlib import import_module
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from lighttime.api import Run as Run
    from lighttime.api import open_run as open_run
    from lighttime.api import resume_run as resume_run
    from lighttime.api import run_scenario as run_scenario
    from lighttime.api import stop_run as stop_run
    from lighttime.cluster.launch.control import change_run as change_run
    from lighttime.cluster.launch.control import continue_run as continue_run
    from lighttime.cluster.launch.control import pause_run as pause_run
    from lighttime.cluster.launch.control import set_run_speed as set_run_speed
    from lighttime.cluster.launch.rehearsal_files import write_rehearsal as write_rehearsal
    from lighttime.cluster.manifest import RunError as RunError
    from lighttime.plan.errors import InputError as InputError
    from lighttime.scenario.in_memory import apply_changes as apply_changes
    from lighttime.scenario.in_memory import build_scenario as build_scenario
    from lighttime.scenario.in_memory import save_scenario as save_scenario
    from lighttime.scenario.loader import load_scenario as load_scenario
    from lighttime.tuner.calibration.execution import calibrate_scenario as calibrate_scenario
    from lighttime.tuner.calibration.result import CalibrationOptions as CalibrationOptions
    from lighttime.tuner.passes.execution import plan_passes as plan_passes
    from lighttime.tuner.passes.result import PassesOptions as PassesOptions
    from lighttime.tuner.result import TuningOptions as TuningOptions
    from lighttime.tuner.sweep.execution import sweep_scenario as sweep_scenario
    from lighttime.tuner.sweep.result import SweepOptions as SweepOptions
    from lighttime.tuner.tuning import tune_scenario as tune_scenario
    from lighttime.tuner.whatif.execution import compare_options as compare_options
    from lighttime.tuner.whatif.result import WhatIfOptions as WhatIfOptions
    from lighttime.watch.server import watch_run as watch_run
else:
    _MODULES = {
        "CalibrationOptions": "tuner.calibration.result",
        "InputError": "plan.errors",
        "PassesOptions": "tuner.passes.result",
        "Run": "api",
        "RunError": "cluster.manifest",
        "SweepOptions": "tuner.sweep.result",
        "TuningOptions": "tuner.result",
        "WhatIfOptions": "tuner.whatif.result",
        "apply_changes": "scenario.in_memory",
        "build_scenario": "scenario.in_memory",
        "calibrate_scenario": "tuner.calibration.execution",
        "change_run": "cluster.launch.control",
        "compare_options": "tuner.whatif.execution",
        "continue_run": "cluster.launch.control",
        "load_scenario": "scenario.loader",
        "open_run": "api",
        "pause_run": "cluster.launch.control",
        "plan_passes": "tuner.passes.execution",
        "resume_run": "api",
        "run_scenario": "api",
        "save_scenario": "scenario.in_memory",
        "set_run_speed": "cluster.launch.control",
        "stop_run": "api",
        "sweep_scenario": "tuner.sweep.execution",
        "tune_scenario": "tuner.tuning",
        "watch_run": "watch.server",
        "write_rehearsal": "cluster.launch.rehearsal_files",
    }
    __all__ = list(_MODULES)

    def __getattr__(name: str) -> object:
        if name not in _MODULES:
            raise AttributeError(f"module {__name__!r} has no attribute {name!r}")
        return getattr(import_module(f"{__name__}.{_MODULES[name]}"), name)

    def __dir__() -> list[str]:
        return [*globals(), *_MODULES]
