"""One trial: an in-process replay with virtual payloads, in a worker."""

import gc
import math
import os
import time
import traceback
from collections.abc import Callable
from dataclasses import replace
from functools import partial, reduce
from typing import Final

import msgspec

from lighttime.plan.errors import InputError
from lighttime.plan.settings import Settings
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.simulation import ReplayLimits, TrialResult, measure_replay
from lighttime.scenario.changed_files import load_changed_scenario
from lighttime.scenario.changes import Change, change_scenario, change_settings
from lighttime.scenario.run_config import RunConfig

MIN_COLLECTED_SECONDS: Final = 0.5  # a shorter trial leaves its garbage to automatic collection
INPUT_ERROR_PREFIX: Final = "InputError: "  # of the error of a trial that `run` would refuse


class Trial(msgspec.Struct, frozen=True):
    settings: Settings
    sample: Sample
    plan_changes: tuple[Change, ...] = ()
    is_written: bool = False  # replay the files that the user would get
    variant_index: int | None = None  # see `SampleModel.resolve_scenario`
    records_deliveries: bool = False  # fill `TrialResult.deliveries`

    @property
    def load(self) -> float:
        """The factor by which its traffic exceeds the scenario's."""
        changes = (*self.plan_changes, self.sample.stress)
        return math.prod(change.load for change in changes if change)


# Replaces `measure_replay`.
TrialDriver = Callable[[RunConfig, ReplayLimits], TrialResult]


def list_trials(
    settings: Settings,
    samples: list[Sample],
    changes: tuple[Change, ...] = (),
    *,
    records_deliveries: bool = False,
) -> list[Trial]:
    settings = change_settings(settings, changes)
    plan_changes = tuple(change for change in changes if change.affects_plan)
    is_written = any(change.needs_scenario for change in changes)
    return [
        Trial(settings, sample, plan_changes, is_written, None, records_deliveries)
        for sample in samples
    ]


def initialize_worker() -> None:
    os.nice(5)  # a confirming run beside the trials is bound by its wake-up latency
    gc.freeze()


def build_trial_model(model: SampleModel, trial: Trial) -> SampleModel:
    """Return `model` with the settings and the plan changes of `trial`."""
    if trial.is_written:
        scenario = load_changed_scenario(model.scenario, trial.settings, trial.plan_changes)
    else:
        scenario = reduce(change_scenario, trial.plan_changes, model.scenario)
        scenario = replace(scenario, settings=trial.settings)
    return model.replace_scenario(scenario, trial.plan_changes)


def build_trial_config(model: SampleModel, trial: Trial) -> RunConfig:
    scenario = build_trial_model(model, trial).build_scenario(trial.sample)
    return model.resolve_scenario(scenario, trial.variant_index)


def run_trial(
    model: SampleModel,
    trial: Trial,
    driver: TrialDriver | None,
    limits: ReplayLimits,
    on_progress: Callable[[float], object] = lambda _: None,
) -> TrialResult:
    """Replay `trial` in-process, or on `driver`. `limits.seconds` includes the preparation."""
    end_time = time.monotonic() + limits.seconds
    measure_trial = driver or partial(
        measure_replay, records_deliveries=trial.records_deliveries, on_progress=on_progress
    )
    try:
        run_config = build_trial_config(model, trial)
        seconds = max(0, end_time - time.monotonic())
        result = measure_trial(run_config, msgspec.structs.replace(limits, seconds=seconds))
    except InputError as error:
        return TrialResult(error=INPUT_ERROR_PREFIX + "; ".join(error.problems))
    except Exception:
        return TrialResult(error=traceback.format_exc())
    if result.seconds > MIN_COLLECTED_SECONDS:
        gc.collect()  # nodes are reference cycles
    return result
