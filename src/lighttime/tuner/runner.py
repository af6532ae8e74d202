"""Runs batches of trials in parallel, on local cores or on hosts, until a deadline."""

import contextlib
import math
import multiprocessing
import signal
import statistics
import time
from collections import deque
from collections.abc import Iterator, Sequence
from concurrent.futures import FIRST_COMPLETED, Future, ProcessPoolExecutor, wait
from multiprocessing import forkserver, resource_tracker
from pathlib import Path
from typing import Final

from lighttime.cluster.local.resources import describe_machine
from lighttime.cluster.remote.trials import TrialHost, open_trial_hosts
from lighttime.tuner import worker
from lighttime.tuner.outcome import Outcome
from lighttime.tuner.samples import SampleModel
from lighttime.tuner.trial_log import TrialLog
from lighttime.tuner.worker import Trial, TrialResult

WORKER_BASE_MEMORY: Final = 300_000_000
WORKER_MEMORY_PER_CONTACT: Final = 25_000
RECENT_TRIAL_COUNT: Final = 32
MIN_TIMEOUT_SHARE: Final = 0.2  # of the timeout; a longer window gets its share of the traffic
MAX_FAST_REPLAY_SECONDS: Final = 5
MAX_TIMEOUT: Final = 1e8  # seconds; within the range of `setitimer`


class Observer:
    """Receives progress. This base class ignores it."""

    def show_progress(self, label: str, finished_count: int, total_count: int) -> None:
        pass

    def show_message(self, text: str) -> None:
        pass


class TrialRunner:
    """`slots` has one entry per concurrent trial: its host, or None for this machine."""

    def __init__(
        self,
        model: SampleModel,
        log: TrialLog,
        executor: ProcessPoolExecutor,
        slots: list[TrialHost | None],
        observer: Observer,
    ) -> None:
        self.model = model
        self.observer = observer
        self._log = log
        self._executor = executor
        self._slots = slots
        self._durations: dict[str, float] = {}  # seconds, by the key of each outcome returned
        self.deadline = time.monotonic() + MAX_TIMEOUT  # running trials are aborted at this time
        self.timeout = MAX_TIMEOUT  # seconds per trial
        self.replay_count = 0
        self.error_count = 0

    @property
    def slot_count(self) -> int:
        return len(self._slots)

    def list_recent_seconds(self) -> list[float]:
        """Return the times of the most recent typical trials, or [0] before the first one."""
        return list(self._durations.values())[-RECENT_TRIAL_COUNT:] or [0]

    def estimate_seconds(self, trial_count: int) -> float:
        """Estimate the wall time of a batch."""
        round_count = math.ceil(trial_count / self.slot_count)
        return statistics.fmean(self.list_recent_seconds()) * round_count

    def has_slow_replays(self) -> bool:
        return self.estimate_seconds(1) > MAX_FAST_REPLAY_SECONDS

    def count_trials(self, end_time: float) -> int:
        """Estimate how many trials can finish before the `time.monotonic` value `end_time`."""
        round_count = (end_time - time.monotonic()) / max(self.estimate_seconds(1), 1e-3)
        return max(0, int(round_count)) * self.slot_count

    @contextlib.contextmanager
    def reserve_time(self, seconds: float) -> Iterator[None]:
        """Within the block, abort trials `seconds` before `deadline`."""
        deadline = self.deadline
        self.deadline -= max(0, seconds)
        try:
            yield
        finally:
            self.deadline = deadline

    def run_trials(
        self,
        label: str,
        trials: Sequence[Trial],
        deadline: float = math.inf,
        *,
        has_timeout: bool = True,
        is_typical: bool = True,
    ) -> list[Outcome | None]:
        """Run `trials`, and abort them at the `time.monotonic` value `deadline`.

        The outcome of a trial that did not start, failed or timed out is None. The times of
        the trials enter later estimates only if `is_typical`.
        """
        deadline = min(deadline, self.deadline)
        keys = [self._log.compute_key(trial) for trial in trials]
        unique_trials = dict(zip(keys, trials, strict=True))
        timeouts = {
            key: self.timeout * max(MIN_TIMEOUT_SHARE, trial.sample.traffic_share)
            if has_timeout
            else MAX_TIMEOUT
            for key, trial in unique_trials.items()
        }
        results = self._log.results
        pending = deque(
            key
            for key in sorted(timeouts, key=lambda key: -timeouts[key])
            if key not in results
            or not (results[key].outcome or results[key].seconds >= timeouts[key])
        )
        running: dict[Future[TrialResult], tuple[str, TrialHost | None]] = {}
        free_slots = list(self._slots)
        while True:
            finished_count = len(keys) - len(pending) - len(running)
            self.observer.show_progress(label, finished_count, len(keys))
            now = time.monotonic()
            while pending and free_slots and now < deadline:
                key, host = pending.popleft(), free_slots.pop()
                arguments = unique_trials[key], host, min(timeouts[key], deadline - now)
                running[self._executor.submit(worker.run_trial, self.model, *arguments)] = key, host
            if not running:
                break
            for future in wait(running, return_when=FIRST_COMPLETED).done:
                key, host = running.pop(future)
                if host and isinstance(error := future.exception(), OSError):
                    free_slots += self._remove_host(host, error)
                    pending.appendleft(key)
                else:
                    self._record_result(key, future.result())
                free_slots = [slot for slot in (*free_slots, host) if slot in self._slots]
        finished = {key: results[key] for key in keys if key in results and results[key].outcome}
        if is_typical:
            self._durations |= {
                key: result.seconds / unique_trials[key].sample.traffic_share
                for key, result in finished.items()
            }
        return [finished[key].outcome if key in finished else None for key in keys]

    def _remove_host(self, host: TrialHost, error: OSError) -> list[TrialHost | None]:
        """Stop using `host`. Return the new slots: a local one if no other host is left."""
        if host in self._slots:
            self.observer.show_message(f"warning: host {host.entry.name} is lost: {error}")
            self._slots = [slot for slot in self._slots if slot != host]
        new_slots: list[TrialHost | None] = [] if self._slots else [None]
        self._slots += new_slots
        return new_slots

    def _record_result(self, key: str, result: TrialResult) -> None:
        self._log.append_result(key, result)
        self.replay_count += 1
        if result.error:
            self.error_count += 1
            self.observer.show_message(
                f"warning: a trial failed with {result.error.splitlines()[-1]}; "
                f"the traceback is in {self._log.path}"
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
def open_runner(
    model: SampleModel,
    log_path: Path,
    observer: Observer,
    job_count: int | None = None,
    hosts_path: Path | None = None,
) -> Iterator[TrialRunner]:
    """`job_count` limits concurrent trials per machine; the default is its cores."""
    context = multiprocessing.get_context("forkserver")
    _start_fork_server()
    machine = describe_machine(log_path.parent)
    worker_memory = WORKER_BASE_MEMORY + WORKER_MEMORY_PER_CONTACT * len(model.contacts.start)
    local_count = max(1, min(machine.core_count, machine.memory_bytes // worker_memory))
    slots: list[TrialHost | None] = [None] * (job_count or local_count)
    with contextlib.ExitStack() as resources:
        if hosts_path:
            hosts = resources.enter_context(open_trial_hosts(hosts_path))
            slots = [host for host in hosts for _ in range(job_count or host.core_count)]
        other_children = set(multiprocessing.active_children())
        executor = ProcessPoolExecutor(len(slots), context, worker.initialize_worker)
        resources.enter_context(executor)
        try:
            yield TrialRunner(model, TrialLog(log_path, model), executor, slots, observer)
        finally:
            for process in set(multiprocessing.active_children()) - other_children:
                process.terminate()
