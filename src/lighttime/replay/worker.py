"""One trial: an in-process replay with virtual payloads, in a worker."""

import contextlib
import gc
import math
import os
import time
import traceback
from collections.abc import Callable
from dataclasses import replace
from functools import partial, reduce
from pathlib import Path
from typing import Final

import msgspec
from msgspec import structs

from lighttime.plan.digest import compute_digest
from lighttime.plan.errors import InputError
from lighttime.plan.settings import Settings
from lighttime.replay.digests import remove_locations
from lighttime.replay.forks import SharedPast
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.shared_files import SharedFiles
from lighttime.replay.simulation import ReplayLimits, TrialResult, compute_progress, measure_replay
from lighttime.scenario.branches import remove_change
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
        # This imports Polars, whose threads the fork server must not have.
        from lighttime.scenario.changed_files import load_changed_scenario

        scenario = load_changed_scenario(model.scenario, trial.settings, trial.plan_changes)
    else:
        scenario = reduce(change_scenario, trial.plan_changes, model.scenario)
        scenario = replace(scenario, settings=trial.settings)
    return model.replace_scenario(scenario)


def build_trial_config(model: SampleModel, trial: Trial) -> RunConfig:
    scenario = build_trial_model(model, trial).build_scenario(trial.sample)
    return model.resolve_scenario(scenario, trial.variant_index)


def _has_late_stress(sample: Sample) -> bool:
    """Return whether the sample has a single loss that leaves the time before it unchanged."""
    stress = sample.stress
    if stress is None or stress.kept_counts or stress.load != 1:
        return False
    return bool(stress.lost_pass or (stress.crash and stress.crash.time))


def identify_past(model: SampleModel, trial: Trial) -> str | None:
    """Return a key that trials with a common past have, or None if `trial` can share none."""
    if _has_late_stress(trial.sample):
        return compute_digest(_remove_stress(trial))
    branch = model.scenario.branch
    if trial.sample.stress or not (
        (branch and branch.time) or any(change.time for change in trial.plan_changes)
    ):
        return None
    changes = [change.time or change for change in trial.plan_changes]
    # A further link shifts the link indexes in the ledger from the start.
    plan = model.scenario.plan
    links = {item[:3] for change in trial.plan_changes for item in change.new_contacts}
    new_links = [
        link for link in links if link[2] not in plan.link_type[plan.find_links(*link[:2])]
    ]
    return compute_digest((trial.settings, changes, sorted(new_links), trial.variant_index))


def _remove_stress(trial: Trial) -> Trial:
    return structs.replace(trial, sample=structs.replace(trial.sample, stress=None))


def _measure_fork(
    model: SampleModel,
    trial: Trial,
    limits: ReplayLimits,
    on_progress: Callable[[float], object],
    directory: Path,
) -> TrialResult:
    """Replay `trial` from the latest snapshot of its past, which is shared through `directory`."""
    end_time = time.monotonic() + limits.seconds
    files, trial_model = SharedFiles(directory, end_time), build_trial_model(model, trial)
    scenario = trial_model.build_scenario(trial.sample)
    is_branch = not trial.sample.stress
    past_scenario = (
        remove_change(scenario)
        if is_branch
        else trial_model.build_scenario(_remove_stress(trial).sample)
    )
    resolve = partial(
        model.resolve_scenario,
        variant_index=trial.variant_index,
        build_tables=files.build_routing_tables,
    )
    run_config, past = resolve(scenario), None
    past_limits = ReplayLimits(
        end_time - time.monotonic(),
        limits.memory_bytes and limits.memory_bytes * limits.past_job_count // limits.job_count,
        job_count=limits.past_job_count,
    )

    def report_progress(plan_time: int) -> None:
        on_progress(compute_progress(run_config.plan, plan_time))

    with contextlib.ExitStack() as resources:
        with contextlib.suppress(OSError):  # without space for the past, it starts at plan time 0
            key = remove_locations(past_scenario), trial.variant_index, is_branch
            entry = resources.enter_context(files.open_entry(key))
            shared_past = SharedPast(files, entry, is_branch, past_limits, report_progress)
            past = shared_past.find_past(partial(resolve, past_scenario), run_config)
        return measure_replay(
            run_config,
            structs.replace(limits, seconds=max(0, end_time - time.monotonic())),
            records_deliveries=trial.records_deliveries,
            on_progress=on_progress,
            past=past,
        )


def run_trial(
    model: SampleModel,
    trial: Trial,
    driver: TrialDriver | None,
    limits: ReplayLimits,
    on_progress: Callable[[float], object] = lambda _: None,
    shared_directory: Path | None = None,
) -> TrialResult:
    """Replay `trial` in-process, or on `driver`. `limits.seconds` includes the preparation.

    The trials of one machine share their pasts through the private `shared_directory`.
    """
    end_time = time.monotonic() + limits.seconds
    measure_trial = driver or partial(
        measure_replay, records_deliveries=trial.records_deliveries, on_progress=on_progress
    )
    try:
        if shared_directory and limits.past_job_count:
            result = _measure_fork(model, trial, limits, on_progress, shared_directory)
        else:
            run_config = build_trial_config(model, trial)
            seconds = max(0, end_time - time.monotonic())
            result = measure_trial(run_config, structs.replace(limits, seconds=seconds))
    except InputError as error:
        return TrialResult(error=INPUT_ERROR_PREFIX + "; ".join(error.problems))
    except Exception:
        return TrialResult(error=traceback.format_exc())
    if result.seconds > MIN_COLLECTED_SECONDS:
        gc.collect()  # nodes are reference cycles
    return result
