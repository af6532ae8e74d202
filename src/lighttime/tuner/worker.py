"""One trial: an in-process replay with virtual payloads, in a worker process."""

import gc
import multiprocessing
import os
import signal
import threading
import time
import traceback
from typing import Final

import msgspec
from numba.core.event import TimingListener, install_listener

from lighttime.cluster.remote.trials import TrialHost
from lighttime.emulator.in_process import Simulation
from lighttime.plan.settings import Settings
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import RunConfig
from lighttime.tuner.outcome import Outcome, create_row_reader, measure_outcome
from lighttime.tuner.plan_change import PlanChange
from lighttime.tuner.samples import Sample, SampleModel
from lighttime.tuner.windows import PeriodGrid, restrict_traffic

SLICE_COUNT: Final = 2000  # timeout checks per local replay


class Trial(msgspec.Struct, frozen=True):
    settings: Settings
    sample: Sample
    change: PlanChange | None = None


class TrialResult(msgspec.Struct, frozen=True):
    """With neither `outcome` nor `error`, the trial timed out."""

    seconds: float  # excludes the compilation of kernels, which only a worker's first trial needs
    outcome: Outcome | None = None
    error: str = ""


class TrialTimeout(BaseException):
    """Not an `Exception`, so that no handler in the transport can catch it."""


def initialize_worker() -> None:
    """Make this process leave interrupts to its parent, and exit when the parent does."""

    def exit_with_parent() -> None:
        if parent := multiprocessing.parent_process():
            parent.join()
            os._exit(1)

    def raise_timeout(*_: object) -> None:
        raise TrialTimeout

    signal.signal(signal.SIGINT, signal.SIG_IGN)
    signal.signal(signal.SIGALRM, raise_timeout)
    threading.Thread(target=exit_with_parent, daemon=True).start()
    gc.freeze()


def replay_locally(run_config: RunConfig, deadline: float) -> list[bytes]:
    """Poll the clock: an exception from a signal handler can abort code compiled by mypyc."""
    simulation = Simulation(run_config)
    for index in range(1, SLICE_COUNT + 1):
        if time.monotonic() > deadline:
            raise TrialTimeout
        simulation.run_until(run_config.plan.end * index // SLICE_COUNT)
    return simulation.close()


def _replay_remotely(run_config: RunConfig, host: TrialHost, deadline: float) -> list[bytes]:
    try:
        signal.setitimer(signal.ITIMER_REAL, max(deadline - time.monotonic(), 1e-3))
        return host.run_trial(run_config)
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)


def run_trial(
    model: SampleModel, trial: Trial, host: TrialHost | None, timeout: float
) -> TrialResult:
    """Replay `trial` here or on `host`. Raise OSError if `host` is lost."""
    start_time = time.monotonic()
    outcome, error = None, ""
    compilation = TimingListener()  # type: ignore[no-untyped-call]
    try:
        with install_listener("numba:compiler_lock", compilation):
            scenario = model.build_scenario(trial.sample, trial.change)
            run_config = build_run_config(scenario, trial.settings, payload_mode="virtual")
            if trial.sample.window:
                run_config = restrict_traffic(run_config, trial.sample.window)
            deadline = start_time + timeout
            ledgers = (
                _replay_remotely(run_config, host, deadline)
                if host
                else replay_locally(run_config, deadline)
            )
        start_time += compilation.duration if compilation.done else 0
        read_records = create_row_reader(ledgers)
        outcome = measure_outcome(run_config.plan, read_records, PeriodGrid(scenario.plan))
    except TrialTimeout:
        pass
    except Exception as exception:
        if host and isinstance(exception, OSError):
            raise
        error = traceback.format_exc()
    gc.collect()  # nodes are reference cycles that hold their ledgers
    return TrialResult(time.monotonic() - start_time, outcome, error)
