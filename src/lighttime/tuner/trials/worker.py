"""One trial: an in-process replay with virtual payloads, in a worker."""

import gc
import multiprocessing
import os
import signal
import threading
import time
import traceback
from dataclasses import replace
from functools import reduce
from typing import Final

import msgspec
from msgspec import structs

from lighttime.analysis.trial.replay import ReplayLimits, TrialResult, measure_replay
from lighttime.cluster.remote.trials import TrialHost
from lighttime.plan.settings import Settings
from lighttime.scenario.changes import Change, change_scenario, change_settings
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.search.targets import apply_link_timing
from lighttime.tuner.trials.samples import Sample, SampleModel

MIN_COLLECTED_SECONDS: Final = 0.5  # a shorter trial leaves its garbage to automatic collection


class Trial(msgspec.Struct, frozen=True):
    settings: Settings
    sample: Sample
    plan_changes: tuple[Change, ...] = ()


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
    scenario = reduce(change_scenario, trial.plan_changes, model.build_scenario(trial.sample))
    scenario = apply_link_timing(scenario, trial.settings, model.target)
    run_config = build_run_config(scenario, trial.settings, payload_mode="virtual")
    if trial.sample.period is None:
        return run_config
    # The routing tables remain those of the whole forecast.
    flows = [flow.select_period(*trial.sample.period) for flow in run_config.plan.flows]
    return replace(run_config, plan=replace(run_config.plan, flows=flows))


def run_trial(
    model: SampleModel, trial: Trial, host: TrialHost | None, limits: ReplayLimits, end_time: float
) -> TrialResult:
    """Replay `trial` here or on `host`, until the Unix time `end_time` at most.

    Raise OSError if `host` is lost.
    """
    start_time = time.monotonic()
    if time.time() >= end_time:
        return TrialResult()
    try:
        run_config = build_trial_config(model, trial)
        limits = structs.replace(limits, seconds=min(limits.seconds, end_time - time.time()))
        result = (host.run_trial if host else measure_replay)(run_config, limits)
    except Exception as exception:
        if host and isinstance(exception, OSError):
            raise
        return TrialResult(error=traceback.format_exc())
    if time.monotonic() - start_time > MIN_COLLECTED_SECONDS:
        gc.collect()  # nodes are reference cycles
    return structs.replace(result, setup_seconds=time.monotonic() - start_time - result.seconds)
