"""Runs batches of trials on local cores, on hosts or on an executor, until a deadline."""

import contextlib
import math
import multiprocessing
import signal
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Executor, Future, ProcessPoolExecutor, wait
from dataclasses import replace
from multiprocessing import forkserver, resource_tracker
from pathlib import Path
from typing import Final, TypeVar

from lighttime.analysis.trial.outcome import Outcome
from lighttime.analysis.trial.replay import MAX_TIMEOUT, ReplayLimits, TrialResult
from lighttime.cluster.local.resources import describe_machine
from lighttime.cluster.remote.trials import TrialHost, open_trial_hosts
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_size
from lighttime.tuner.trials import worker
from lighttime.tuner.trials.log import TrialLog
from lighttime.tuner.trials.processes import ProcessDriver
from lighttime.tuner.trials.samples import SampleModel
from lighttime.tuner.trials.worker import Trial

MEMORY_SHARE: Final = 0.7  # of the available memory, for all local trials together
WORKER_BASE_MEMORY: Final = 400_000_000
WORKER_MEMORY_PER_CONTACT: Final = 1000
ABORT_TIMEOUT: Final = 2  # seconds after a deadline for which a batch awaits its aborted trials
TIMING_SECONDS: Final = 10
_R = TypeVar("_R")
Worker = TrialHost | ProcessDriver | None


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


class TrialRunner:
    """`workers` has one entry per concurrent trial: its host, or None to replay in `executor`.

    If `memory_bytes` is set, the trials share it, and fewer run at once if one exceeds its share.
    A batch returns the same outcomes whatever the workers, the clock and the log, or it raises.
    """

    def __init__(
        self,
        model: SampleModel,
        log: TrialLog,
        executor: Executor,
        workers: list[Worker],
        observer: Observer,
        memory_bytes: int | None = None,
    ) -> None:
        self.model = model
        self.observer = observer
        self._log = log
        self._executor = executor
        self._workers = workers
        self._memory_bytes = memory_bytes
        # The key and host of each running trial, and the worker count when it started.
        self._running: dict[Future[TrialResult], tuple[str, Worker, int]] = {}
        self._failed_keys: set[str] = set()
        self._min_seconds = 0.0  # the shortest whole replay on node processes
        self.deadline = math.inf  # in monotonic time
        self.replay_count = 0
        # Trials that a later batch will probably need. They occupy only idle workers.
        self.idle_trials: list[Trial] = []

    @property
    def error_count(self) -> int:
        """The number of failed trials that a batch needed."""
        return len(self._failed_keys)

    @property
    def remaining_seconds(self) -> float:
        return max(0, self.deadline - time.monotonic())

    @property
    def process_driver(self) -> ProcessDriver | None:
        return driver if isinstance(driver := self._workers[0], ProcessDriver) else None

    @property
    def worker_count(self) -> int:
        return len(self._workers)

    def get_result(self, trial: Trial) -> TrialResult:
        return self._log.results.get(self._log.compute_key(trial), TrialResult())

    def select_driver(self, trial: Trial, directory: Path, max_seconds: float) -> None:
        """Use node processes if `trial` would take longer in-process than `max_seconds`."""
        self.observer.show_progress("Timing a replay", 0, 1)
        result = worker.run_trial(self.model, trial, None, ReplayLimits(TIMING_SECONDS))
        if result.seconds * self.model.scenario.plan.end > max_seconds * result.plan_time:
            self._executor, self._workers = (
                InlineExecutor(),
                [ProcessDriver(directory, self.model.scenario.seed, self.observer.show_message)],
            )
        elif result.outcome and not self.get_result(trial).outcome:
            self._log_result(self._log.compute_key(trial), result)

    def probe_trial(self, label: str, trial: Trial, seconds: float) -> TrialResult:
        """Run `trial` on `process_driver` until its first misses, for at most `seconds`.

        A logged result is reused unless it is a timeout, and `seconds` is at least twice as long.
        """
        result = self.get_result(trial)
        is_timeout = not (result.plan_time or result.error)
        if self.process_driver and is_timeout and seconds > 2 * result.seconds:
            self.observer.show_progress(label, 0, 1)
            driver = replace(self.process_driver, stops_at_miss=True)
            result = worker.run_trial(self.model, trial, driver, ReplayLimits(seconds))
            self._log_result(key := self._log.compute_key(trial), result)
            self._report_errors([key])
        return result

    def start_trials(self, trials: Sequence[Trial]) -> None:
        """Queue `trials` and `idle_trials` in the executor, for a later `run_trials` to collect."""
        if not isinstance(self._executor, InlineExecutor):
            pending = self._list_pending([*trials, *self.idle_trials], UNLIMITED)
            self._submit_trials(pending, UNLIMITED, len(pending) + len(self._running))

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
        """Run `trials` in order. `next_trials` only occupy the workers that are idle meanwhile.

        The outcome of a trial that failed or exceeded `max_burst_count` is None.
        """
        for future in [item for item in self._running if item.done()]:
            self._collect_result(future)
        batch = {self._log.compute_key(trial): trial for trial in trials}
        pending = self._list_pending([*trials, *next_trials, *self.idle_trials], max_burst_count)
        while open_keys := {key for key in batch if not self._is_final(key, max_burst_count)}:
            self._report_errors(batch)
            self.observer.show_progress(label, len(batch) - len(open_keys), len(batch))
            self._submit_trials(pending, max_burst_count)
            seconds = min(self.deadline - time.monotonic() + ABORT_TIMEOUT, MAX_TIMEOUT)
            if not (done := wait(self._running, seconds, FIRST_COMPLETED).done):
                raise OutOfTimeError
            for future in done:
                key = self._running[future][0]
                self._collect_result(future)
                if key in open_keys and not self._is_final(key, max_burst_count):
                    pending.appendleft((key, batch[key]))
        self._report_errors(batch)
        results = map(self.get_result, trials)
        return [item.outcome if item.burst_count <= max_burst_count else None for item in results]

    def _is_final(self, key: str, max_burst_count: int) -> bool:
        result = self._log.results.get(key, TrialResult())
        return bool(result.outcome or result.error or result.burst_count > max_burst_count)

    def _list_pending(
        self, trials: Sequence[Trial], max_burst_count: int
    ) -> deque[tuple[str, Trial]]:
        running_keys = {key for key, *_ in self._running.values()}
        return deque(
            (key, trial)
            for key, trial in {self._log.compute_key(trial): trial for trial in trials}.items()
            if key not in running_keys and not self._is_final(key, max_burst_count)
        )

    def _submit_trials(
        self, pending: deque[tuple[str, Trial]], max_burst_count: int, depth: int = 1
    ) -> None:
        """Submit until each worker has `depth` trials. Workers get durations, never times."""
        free_workers = self._workers * depth
        for _, host, _ in self._running.values():
            if host in free_workers:
                free_workers.remove(host)
        memory_bytes = self._memory_bytes and self._memory_bytes // self.worker_count
        while pending and free_workers and (seconds := self.remaining_seconds) > self._min_seconds:
            (key, trial), host = pending.popleft(), free_workers.pop(0)
            limits = ReplayLimits(min(seconds, MAX_TIMEOUT), memory_bytes, max_burst_count)
            future = self._executor.submit(worker.run_trial, self.model, trial, host, limits)
            self._running[future] = key, host, self.worker_count

    def _collect_result(self, future: Future[TrialResult]) -> None:
        """Log the result of `future`, unless its trial must be repeated with fewer workers."""
        key, host, worker_count = self._running.pop(future)
        if isinstance(host, TrialHost) and isinstance(error := future.exception(), OSError):
            if host in self._workers:
                self.observer.show_message(f"warning: host {host.entry.name} is lost: {error}")
                self._workers = [item for item in self._workers if item != host] or [None]
            return
        result = future.result()
        if result.is_out_of_memory:
            if worker_count > 1:
                del self._workers[worker_count // 2 :]
                return
            size = describe_size(self._memory_bytes or 0)
            result = TrialResult(error=f"MemoryError: it needs more than {size}; use --duration")
        self._log_result(key, result)

    def _log_result(self, key: str, result: TrialResult) -> None:
        self._log.append_result(key, result)
        self.replay_count += 1
        if self.process_driver and result.outcome:
            self._min_seconds = min(self._min_seconds or math.inf, result.seconds)

    def _report_errors(self, keys: Iterable[str]) -> None:
        for key in (self._log.results.keys() & keys) - self._failed_keys:
            if error := self._log.results[key].error:
                self._failed_keys.add(key)
                location = f"; details are in {self._log.path}" if self._log.path else ""
                self.observer.show_message(
                    f"warning: a trial failed with {error.splitlines()[-1]}{location}"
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
    if job_count is not None and job_count < 1:
        raise InputError(f"job_count must be at least 1: {job_count!r}")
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
    hosts_path: Path | str | None = None,
    executor: Executor | None = None,
) -> Iterator[TrialRunner]:
    """`job_count` limits the concurrent trials per machine or in `executor`; default: the cores."""
    machine = describe_machine(directory or Path())
    memory_bytes = None
    workers: list[Worker] = [None] * (job_count or machine.core_count)
    with contextlib.ExitStack() as resources:
        if hosts_path:
            hosts = resources.enter_context(open_trial_hosts(Path(hosts_path)))
            indexes = range(job_count or max(host.core_count for host in hosts))
            workers = [
                host for index in indexes for host in hosts if job_count or index < host.core_count
            ]
        elif executor is None:
            memory_bytes = int(MEMORY_SHARE * machine.memory_bytes)
            contact_count = len(model.scenario.plan.contacts.start)
            worker_memory = WORKER_BASE_MEMORY + WORKER_MEMORY_PER_CONTACT * contact_count
            del workers[max(1, memory_bytes // worker_memory) :]
        pool = executor or resources.enter_context(_open_process_pool(len(workers)))
        runner = TrialRunner(
            model, TrialLog(directory, model), pool, workers, observer, memory_bytes
        )
        # A terminated `ProcessPoolExecutor` fails its pending futures, and raises
        # `InvalidStateError` for a cancelled one.
        if executor:
            resources.callback(runner.cancel_trials)
        yield runner
