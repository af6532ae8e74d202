"""One trial: an in-process replay with virtual payloads, in a worker."""

import gc
import math
import multiprocessing
import os
import signal
import threading
import traceback
from functools import reduce
from typing import Final

import msgspec

from lighttime.analysis.trial.replay import ReplayLimits, TrialResult, measure_replay
from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change, change_settings
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.search.targets import build_target_config
from lighttime.tuner.trials.processes import ProcessDriver
from lighttime.tuner.trials.samples import Sample, SampleModel

MIN_COLLECTED_SECONDS: Final = 0.5  # a shorter trial leaves its garbage to automatic collection


class Trial(msgspec.Struct, frozen=True):
    settings: Settings
    sample: Sample
    plan_changes: tuple[Change, ...] = ()

    @property
    def load(self) -> float:
        """The factor by which its traffic exceeds the scenario's."""
        changes = (*self.plan_changes, self.sample.stress)
        return math.prod(change.load for change in changes if change)


def list_trials(
    settings: Settings, samples: list[Sample], changes: tuple[Change, ...] = ()
) -> list[Trial]:
    settings = change_settings(settings, changes)
    plan_changes = tuple(change for change in changes if change.affects_plan)
    return [Trial(settings, sample, plan_changes) for sample in samples]


def initialize_worker() -> None:
    """Make this process leave interrupts to its parent, and exit when the parent does."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    os.nice(5)  # a confirming run beside the trials is bound by its wake-up latency
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    threading.Thread(target=exit_with_parent, daemon=True).start()
    gc.freeze()


def build_trial_config(model: SampleModel, trial: Trial) -> RunConfig:
    model = reduce(SampleModel.apply_change, trial.plan_changes, model)
    return build_target_config(model.build_scenario(trial.sample), trial.settings, model.target)


def run_trial(
    model: SampleModel, trial: Trial, driver: ProcessDriver | None, limits: ReplayLimits
) -> TrialResult:
    """Replay `trial` in this process, or on the node processes of `driver`."""
    measure_trial = driver.run_trial if driver else measure_replay
    try:
        result = measure_trial(build_trial_config(model, trial), limits)
    except Exception:
        return TrialResult(error=traceback.format_exc())
    if result.seconds > MIN_COLLECTED_SECONDS:
        gc.collect()  # nodes are reference cycles
    return result
