"""Runs batches of trials on local cores, on hosts or on an executor, until a deadline."""

import contextlib
import math
import multiprocessing
import signal
import time
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Executor, Future, ProcessPoolExecutor, wait
from multiprocessing import forkserver, resource_tracker
from pathlib import Path
from typing import Final, TypeVar

from lighttime.analysis.trial.outcome import Outcome
from lighttime.analysis.trial.replay import MAX_TIMEOUT, ReplayLimits, TrialResult
from lighttime.cluster.local.resources import describe_machine
from lighttime.cluster.remote.trials import TrialHost, open_trial_hosts
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_size
from lighttime.tuner.trials import worker
from lighttime.tuner.trials.log import TrialLog
from lighttime.tuner.trials.samples import SampleModel
from lighttime.tuner.trials.worker import Trial

MEMORY_SHARE: Final = 0.7  # of the available memory, for all local trials together
WORKER_BASE_MEMORY: Final = 400_000_000
WORKER_MEMORY_PER_CONTACT: Final = 1000
ABORT_TIMEOUT: Final = 2  # seconds after a deadline for which a batch awaits its aborted trials
_T = TypeVar("_T")
_R = TypeVar("_R")


class Observer:
    """Receives progress. This base class ignores it."""

    def show_progress(self, label: str, finished_count: int, total_count: int) -> None:
        pass

    def show_message(self, text: str) -> None:
        pass


class TrialRunner:
    """`workers` has one entry per concurrent trial: its host, or None to replay in `executor`.

    If `memory_bytes` is set, the trials share it, and fewer run at once if one exceeds its share.
    """

    def __init__(
        self,
        model: SampleModel,
        log: TrialLog,
        executor: Executor,
        workers: list[TrialHost | None],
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
        self._running: dict[Future[TrialResult], tuple[str, TrialHost | None, int]] = {}
        self.replay_count = 0
        self.error_count = 0

    @property
    def worker_count(self) -> int:
        return len(self._workers)

    def get_result(self, trial: Trial) -> TrialResult:
        return self._log.results.get(self._log.compute_key(trial), TrialResult())

    def map_function(
        self, function: Callable[[_T], _R], items: Iterable[_T], deadline: float
    ) -> list[_R | None]:
        """Apply `function` in parallel. A result is None unless it is ready at `deadline`."""
        futures = [self._executor.submit(function, item) for item in items]
        wait(futures, min(deadline - time.monotonic(), MAX_TIMEOUT))
        return [future.result() if future.done() else None for future in futures]

    def start_trials(self, trials: Sequence[Trial], deadline: float, timeout: float) -> None:
        """Queue all `trials` in the executor, for a later `run_trials` to collect."""
        depth = len(trials) + len(self._running)
        self._submit_trials(self._list_pending(trials, timeout), deadline, timeout, depth)

    def run_trials(
        self,
        label: str,
        trials: Sequence[Trial],
        deadline: float = math.inf,
        timeout: float = MAX_TIMEOUT,
    ) -> list[Outcome | None]:
        """Run `trials` in order, for `timeout` seconds each, until the monotonic time `deadline`.

        The outcome of a trial that did not start, failed or reached a limit is None.
        """
        for future in [item for item in self._running if item.done()]:
            self._collect_result(future)
        pending = self._list_pending(trials, timeout)
        trials_by_key = {self._log.compute_key(trial): trial for trial in trials}
        while True:
            self._submit_trials(pending, deadline, timeout)
            running_count = sum(key in trials_by_key for key, *_ in self._running.values())
            finished_count = len(trials) - len(pending) - running_count
            self.observer.show_progress(label, finished_count, len(trials))
            seconds = min(deadline - time.monotonic(), MAX_TIMEOUT)
            if not (running_count or (pending and seconds > 0)) or seconds < -ABORT_TIMEOUT:
                return [self.get_result(trial).outcome for trial in trials]
            for future in wait(self._running, seconds + ABORT_TIMEOUT, FIRST_COMPLETED).done:
                key = self._running[future][0]
                if not self._collect_result(future) and key in trials_by_key:
                    pending.appendleft((key, trials_by_key[key]))

    def _list_pending(self, trials: Sequence[Trial], timeout: float) -> deque[tuple[str, Trial]]:
        running_keys = {key for key, *_ in self._running.values()}
        pending = {}
        for trial in trials:
            key, result = self._log.compute_key(trial), self.get_result(trial)
            is_final = result.outcome or result.error or result.seconds >= timeout
            if not is_final and key not in running_keys:
                pending[key] = trial
        return deque(pending.items())

    def _submit_trials(
        self, pending: deque[tuple[str, Trial]], deadline: float, timeout: float, depth: int = 1
    ) -> None:
        """Submit until each worker has `depth` trials."""
        free_workers = self._workers * depth
        for _, host, _ in self._running.values():
            if host in free_workers:
                free_workers.remove(host)
        memory_bytes = self._memory_bytes and self._memory_bytes // self.worker_count
        limits = ReplayLimits(timeout, memory_bytes)
        while pending and free_workers and (seconds := deadline - time.monotonic()) > 0:
            (key, trial), host = pending.popleft(), free_workers.pop(0)
            arguments = self.model, trial, host, limits, time.time() + seconds
            future = self._executor.submit(worker.run_trial, *arguments)
            self._running[future] = key, host, self.worker_count

    def _collect_result(self, future: Future[TrialResult]) -> bool:
        """Log the result of `future`, or return False if its trial must be repeated."""
        key, host, worker_count = self._running.pop(future)
        if host and isinstance(error := future.exception(), OSError):
            if host in self._workers:
                self.observer.show_message(f"warning: host {host.entry.name} is lost: {error}")
                self._workers = [item for item in self._workers if item != host] or [None]
            return False
        result = future.result()
        if result.is_out_of_memory:
            if worker_count > 1:
                del self._workers[worker_count // 2 :]
                return False
            size = describe_size(self._memory_bytes or 0)
            result = TrialResult(error=f"MemoryError: it needs more than {size}; use --duration")
        self._log.append_result(key, result)
        self.replay_count += 1
        if result.error:
            self.error_count += 1
            location = f"; details are in {self._log.path}" if self._log.path else ""
            self.observer.show_message(
                f"warning: a trial failed with {result.error.splitlines()[-1]}{location}"
            )
        return True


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
    workers: list[TrialHost | None] = [None] * (job_count or machine.core_count)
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
        executor = executor or resources.enter_context(_open_process_pool(len(workers)))
        log = TrialLog(directory, model)
        yield TrialRunner(model, log, executor, workers, observer, memory_bytes)
