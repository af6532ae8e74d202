"""Runs batches of trials on local cores, on hosts or on an executor, until a deadline."""

import contextlib
import math
import multiprocessing
import os
import signal
import threading
import time
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import (
    FIRST_COMPLETED,
    Executor,
    Future,
    ProcessPoolExecutor,
    ThreadPoolExecutor,
    wait,
)
from multiprocessing import forkserver, resource_tracker
from numbers import Integral
from pathlib import Path
from typing import Final, TypeVar

from lighttime.plan.constants import UNLIMITED
from lighttime.plan.errors import InputError
from lighttime.plan.memory import get_available_bytes
from lighttime.plan.units import describe_size
from lighttime.replay import worker
from lighttime.replay.log import TrialLog
from lighttime.replay.outcome import Outcome
from lighttime.replay.pools import PoolAllocator, Reservation, WorkerPool
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.simulation import MAX_TIMEOUT, ReplayLimits, TrialResult
from lighttime.replay.worker import Trial, TrialDriver, list_trials
from lighttime.scenario.changes import Change

MEMORY_SHARE: Final = 0.7  # of the available memory, for all local trials together
WORKER_BASE_MEMORY: Final = 400_000_000
WORKER_MEMORY_PER_CONTACT: Final = 1000
ABORT_TIMEOUT: Final = 2  # seconds after a deadline for which a batch awaits its aborted trials
TIMING_SECONDS: Final = 10
POLL_INTERVAL: Final = 0.2  # seconds between checks for a returned host, a deadline or a stop
_R = TypeVar("_R")

# Opens the pools of other machines, for a model and at most a number of trials per machine.
Hosts = Callable[[SampleModel, int | None], contextlib.AbstractContextManager[list[WorkerPool]]]


class Observer:
    """Receives progress. This base class ignores it."""

    def show_progress(self, label: str, finished_count: int, total_count: int) -> None:
        pass

    def show_message(self, text: str) -> None:
        pass


class OutOfTimeError(Exception):
    """`TrialRunner.deadline` passed before a batch finished."""


class InlineExecutor(Executor):
    """Calls each function at once, in the calling thread."""

    def submit(self, function: Callable[..., _R], /, *args: object, **kwargs: object) -> Future[_R]:
        future: Future[_R] = Future()
        try:
            future.set_result(function(*args, **kwargs))
        except OSError as error:
            future.set_exception(error)
        return future


def create_pool(
    model: SampleModel,
    executor: Executor,
    core_count: int = 1,
    memory_bytes: int = UNLIMITED,
    driver: TrialDriver | None = None,
) -> WorkerPool:
    def submit_trial(trial: Trial, limits: ReplayLimits) -> Future[TrialResult]:
        return executor.submit(worker.run_trial, model, trial, driver, limits)

    return WorkerPool(submit_trial, core_count, memory_bytes)


class TrialRunner:
    """A batch returns the same outcomes whatever the pools, the clock and the log, or it raises.

    With `is_inline`, submitting a trial blocks until it has finished.
    """

    def __init__(
        self,
        model: SampleModel,
        log: TrialLog,
        allocator: PoolAllocator,
        observer: Observer,
        *,
        is_inline: bool,
    ) -> None:
        self.model = model
        self.observer = observer
        self.process_driver: TrialDriver | None = None
        self._log = log
        self._allocator = allocator
        self._is_inline = is_inline
        self._running: dict[Future[TrialResult], tuple[str, Trial, Reservation]] = {}
        self._pending: dict[str, Trial] = {}  # by key, in the order of submission
        self._failed_keys: set[str] = set()
        self._reused_keys: set[str] = set()
        self._min_seconds = 0.0  # the shortest whole replay on node processes
        self.deadline = math.inf  # in monotonic time
        self.replay_count = 0
        self.last_error = ""  # of the failed trials that a batch needed
        # Trials that a later batch will probably need. They occupy only idle workers.
        self.idle_trials: list[Trial] = []

    @property
    def error_count(self) -> int:
        """The number of failed trials that a batch needed."""
        return len(self._failed_keys)

    @property
    def reused_count(self) -> int:
        """The number of trials that a batch needed, and that an earlier command had finished."""
        return len(self._reused_keys)

    @property
    def remaining_seconds(self) -> float:
        return max(0, self.deadline - time.monotonic())

    @property
    def worker_count(self) -> int:
        return self._allocator.count_workers()

    def get_result(self, trial: Trial) -> TrialResult:
        return self._log.results.get(self._log.compute_key(trial), TrialResult())

    def select_driver(self, trial: Trial, driver: TrialDriver, max_seconds: float) -> None:
        """Use `driver` if `trial` would take longer in-process than `max_seconds`."""
        self.observer.show_progress("Timing a replay", 0, 1)
        result = worker.run_trial(self.model, trial, None, ReplayLimits(TIMING_SECONDS))
        if result.seconds * self.model.scenario.plan.end > max_seconds * result.plan_time:
            self.set_driver(driver)
        elif result.outcome and not self.get_result(trial).outcome:
            self._log_result(self._log.compute_key(trial), result)

    def set_driver(self, driver: TrialDriver) -> None:
        self.process_driver, self._is_inline = driver, True
        self._allocator = PoolAllocator([create_pool(self.model, InlineExecutor(), driver=driver)])

    def probe_trial(self, label: str, trial: Trial, seconds: float) -> TrialResult:
        """Run `trial` on `process_driver` until its first misses, for at most `seconds`.

        A logged result is reused unless it is a timeout, and `seconds` is at least twice as long.
        """
        result = self.get_result(trial)
        is_timeout = not (result.plan_time or result.error)
        if self.process_driver and is_timeout and seconds > 2 * result.seconds:
            self.observer.show_progress(label, 0, 1)
            driver = self.process_driver.stop_at_misses()
            result = worker.run_trial(self.model, trial, driver, ReplayLimits(seconds))
            self._log_result(key := self._log.compute_key(trial), result)
            self._report_errors([key])
        return result

    @contextlib.contextmanager
    def run_in_background(self, trials: Sequence[Trial]) -> Iterator[None]:
        """Run `trials` and `idle_trials` during the block, which must not use this runner."""
        stop_event = threading.Event()

        def dispatch_trials() -> None:
            self._set_pending([*trials, *self.idle_trials], UNLIMITED)
            while not (self._is_inline or stop_event.is_set()):
                self._advance_trials(UNLIMITED)

        with ThreadPoolExecutor(1) as executor:
            future = executor.submit(dispatch_trials)
            try:
                yield
            finally:
                stop_event.set()
        with contextlib.suppress(OutOfTimeError):
            future.result()

    def cancel_trials(self) -> None:
        for future in self._running:
            future.cancel()

    def run_trials(
        self,
        label: str,
        trials: Sequence[Trial],
        max_burst_count: int = UNLIMITED,
        next_trials: Sequence[Trial] = (),
    ) -> list[Outcome | None]:
        """Run `trials` by descending load. `next_trials` only occupy workers that are idle.

        The outcome of a trial that failed or exceeded `max_burst_count` is None.
        """
        for future in [item for item in self._running if item.done()]:
            self._collect_result(future)
        batch = {self._log.compute_key(trial): trial for trial in trials}
        reused_keys = self._log.loaded_keys.intersection(batch)
        self._reused_keys.update(key for key in reused_keys if self._is_final(key, max_burst_count))
        ordered_trials = sorted(trials, key=lambda trial: -trial.load)
        self._set_pending([*ordered_trials, *next_trials, *self.idle_trials], max_burst_count)
        while open_keys := {key for key in batch if not self._is_final(key, max_burst_count)}:
            self._report_errors(batch)
            self.observer.show_progress(label, len(batch) - len(open_keys), len(batch))
            while not (ended_keys := self._advance_trials(max_burst_count)):
                pass
            for key in ended_keys & open_keys:
                if not self._is_final(key, max_burst_count):  # it had an earlier batch's limits
                    self._pending = {key: batch[key]} | self._pending
        self._report_errors(batch)
        results = map(self.get_result, trials)
        return [item.outcome if item.burst_count <= max_burst_count else None for item in results]

    def replay_changes(
        self,
        label: str,
        changes: Sequence[Sequence[Change]],
        samples: Sequence[Sample],
        *,
        records_deliveries: bool = False,
    ) -> list[list[TrialResult]]:
        """Return each sample's result for each combination of `changes` to the scenario."""
        settings = self.model.scenario.settings
        batches = [
            list_trials(settings, [*samples], (*items,), records_deliveries=records_deliveries)
            for items in changes
        ]
        self.run_trials(label, [trial for trials in batches for trial in trials])
        return [[*map(self.get_result, trials)] for trials in batches]

    def _is_final(self, key: str, max_burst_count: int) -> bool:
        result = self._log.results.get(key, TrialResult())
        return bool(result.outcome or result.error or result.burst_count > max_burst_count)

    def _set_pending(self, trials: Sequence[Trial], max_burst_count: int) -> None:
        running_keys = {key for key, *_ in self._running.values()}
        self._pending = {
            key: trial
            for key, trial in zip(map(self._log.compute_key, trials), trials, strict=True)
            if key not in running_keys and not self._is_final(key, max_burst_count)
        }

    def _advance_trials(self, max_burst_count: int) -> set[str]:
        """Fill the free workers, and return the keys of the trials that end in `POLL_INTERVAL`."""
        self._submit_trials(max_burst_count)
        done, running = wait(self._running, POLL_INTERVAL, FIRST_COMPLETED)
        if not done and (not running or time.monotonic() > self.deadline + ABORT_TIMEOUT):
            raise OutOfTimeError
        return {self._collect_result(future) for future in done}

    def _submit_trials(self, max_burst_count: int) -> None:
        """Submit the pending trials that fit, in order. Workers get durations, never times."""
        max_load = math.inf
        for key, trial in list(self._pending.items()):
            seconds = min(self.remaining_seconds, MAX_TIMEOUT)
            if seconds <= self._min_seconds or not self._allocator.has_free_core():
                break
            if trial.load >= max_load:
                continue
            if reservation := self._allocator.reserve_worker(trial.load):
                limits = ReplayLimits(seconds, reservation.memory_bytes, max_burst_count)
                future = reservation.pool.submit_trial(self._pending.pop(key), limits)
                self._running[future] = key, trial, reservation
            else:
                max_load = trial.load

    def _collect_result(self, future: Future[TrialResult]) -> str:
        """Log the result of `future`, or make its trial pending again. Return the trial's key."""
        key, trial, reservation = self._running.pop(future)
        self._allocator.release_worker(reservation)
        if (host := reservation.pool.host) and isinstance(error := future.exception(), OSError):
            if not host.is_lost:
                host.mark_lost()
                self.observer.show_message(
                    f"warning: host {host.name} is lost: {error}; its running trials are "
                    "repeated, and it gets new ones when it answers again"
                )
            self._pending = {key: trial} | self._pending
        elif not future.result().is_out_of_memory:
            self._log_result(key, future.result())
        elif self._allocator.increase_required_memory(reservation):
            self._pending = {key: trial} | self._pending
        else:
            size = describe_size(reservation.pool.memory_bytes)
            message = f"MemoryError: it needs more than {size}; use --duration"
            self._log_result(key, TrialResult(error=message))
        return key

    def _log_result(self, key: str, result: TrialResult) -> None:
        self._log.append_result(key, result)
        self.replay_count += 1
        if self.process_driver and result.outcome:
            self._min_seconds = min(self._min_seconds or math.inf, result.seconds)

    def _report_errors(self, keys: Iterable[str]) -> None:
        for key in (self._log.results.keys() & keys) - self._failed_keys:
            if error := self._log.results[key].error:
                self._failed_keys.add(key)
                self.last_error = error.splitlines()[-1]
                location = f"; details are in {self._log.path}" if self._log.path else ""
                self.observer.show_message(
                    f"warning: a trial failed with {self.last_error}{location}"
                )


def _start_fork_server() -> None:
    """Start the server with SIGINT blocked, because it ignores that only after its imports."""
    forkserver.set_forkserver_preload([worker.__name__])
    resource_tracker.ensure_running()  # its start unblocks SIGINT
    previous_mask = signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGINT])
    try:
        forkserver.ensure_running()
    finally:
        signal.pthread_sigmask(signal.SIG_SETMASK, previous_mask)


@contextlib.contextmanager
def _open_process_pool(worker_count: int) -> Iterator[Executor]:
    _start_fork_server()
    other_children = set(multiprocessing.active_children())
    context = multiprocessing.get_context("forkserver")
    with ProcessPoolExecutor(worker_count, context, worker.initialize_worker) as executor:
        try:
            yield executor
        finally:
            for process in set(multiprocessing.active_children()) - other_children:
                process.terminate()


def check_worker_options(
    job_count: int | None, hosts_path: Path | str | None, executor: Executor | None
) -> None:
    if job_count is not None and not (isinstance(job_count, Integral) and job_count >= 1):
        raise InputError(f"job_count must be an integer, and at least 1: {job_count!r}")
    if not isinstance(hosts_path, Path | str | None):
        raise InputError(f"hosts_path must be a path: {hosts_path!r}")
    if executor is not None and not isinstance(executor, Executor):
        raise InputError(
            f"executor must be a concurrent.futures.Executor, got {type(executor).__name__}; "
            "for Dask, pass client.get_executor()"
        )
    if executor and hosts_path:
        raise InputError("executor and hosts_path are mutually exclusive")


@contextlib.contextmanager
def open_runner(
    model: SampleModel,
    directory: Path | None,
    observer: Observer,
    job_count: int | None = None,
    hosts: Hosts | None = None,
    executor: Executor | None = None,
) -> Iterator[TrialRunner]:
    """`job_count` limits the concurrent trials per machine or in `executor`; default: the cores."""
    memory_bytes = UNLIMITED if executor else int(MEMORY_SHARE * get_available_bytes())
    contact_count = len(model.scenario.plan.contacts.start)
    min_trial_bytes = WORKER_BASE_MEMORY + WORKER_MEMORY_PER_CONTACT * contact_count
    core_count = min(
        job_count or len(os.sched_getaffinity(0)), max(1, memory_bytes // min_trial_bytes)
    )
    with contextlib.ExitStack() as resources:
        local_executor = executor or resources.enter_context(_open_process_pool(core_count))
        pools = [create_pool(model, local_executor, core_count, memory_bytes)]
        if hosts:
            pools += resources.enter_context(hosts(model, job_count))
        runner = TrialRunner(
            model,
            TrialLog(directory, model),
            PoolAllocator(pools, min_trial_bytes),
            observer,
            is_inline=isinstance(executor, InlineExecutor),
        )
        # A terminated `ProcessPoolExecutor` fails its pending futures, and raises
        # `InvalidStateError` for a cancelled one.
        if executor:
            resources.callback(runner.cancel_trials)
        yield runner
