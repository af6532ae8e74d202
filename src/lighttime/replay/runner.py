"""Runs batches of trials on local cores, on hosts or on an executor, until a deadline."""

import contextlib
import math
import threading
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import (
    FIRST_COMPLETED,
    BrokenExecutor,
    CancelledError,
    Executor,
    Future,
    ThreadPoolExecutor,
    wait,
)
from dataclasses import dataclass
from itertools import count
from pathlib import Path
from typing import Final, TypeVar

from lighttime.emulator.shards.driver import choose_job_count
from lighttime.plan.cgroup import check_job_count, count_usable_cores
from lighttime.plan.constants import UNLIMITED
from lighttime.plan.errors import InputError
from lighttime.plan.memory import get_available_bytes
from lighttime.plan.units import describe_size
from lighttime.replay import worker
from lighttime.replay.local_workers import LocalWorkers
from lighttime.replay.log import TrialLog
from lighttime.replay.outcome import Outcome
from lighttime.replay.pending_trials import PendingTrials
from lighttime.replay.pools import CoreRequest, PoolAllocator, Reservation, WorkerPool
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.simulation import MAX_TIMEOUT, ReplayLimits, TrialResult, probe_replay
from lighttime.replay.trial_cost import TrialCost
from lighttime.replay.worker import (
    INPUT_ERROR_PREFIX,
    Trial,
    TrialDriver,
    identify_past,
    list_trials,
)
from lighttime.scenario.changes import Change

MEMORY_SHARE: Final = 0.7  # of the available memory, for all local trials together
WORKER_BASE_MEMORY: Final = 400_000_000
WORKER_MEMORY_PER_CONTACT: Final = 1000
ABORT_TIMEOUT: Final = 2  # seconds after a deadline for which a batch awaits its aborted trials
ABORT_SHARE: Final = 0.01  # of the time for which such a trial has run, if that is longer
TIMING_SECONDS: Final = 20
MIN_FORKED_SECONDS: Final = 0.5  # of a whole replay; a shorter one costs less than a snapshot saves
POLL_INTERVAL: Final = 0.2  # seconds between checks for a returned host, a deadline or a stop
MAX_WORKER_FAILURE_COUNT: Final = 8  # per trial; more suggest that the trial itself is the cause
# A trial on a host or an executor is duplicated once it has taken this multiple of the longest
# finished one, and each further copy waits that much longer again.
DUPLICATION_FACTOR: Final = 4
MIN_DUPLICATION_SECONDS: Final = 10
FIRST_DUPLICATION_SECONDS: Final = 60  # while no trial has finished
_R = TypeVar("_R")


class Observer:
    """Receives progress. This base class ignores it."""

    def show_progress(self, label: str, finished_count: int, total_count: int) -> None:
        pass

    def show_estimate(self, share: float, remaining_seconds: float) -> None:
        """Called often during long replays, with the share of the current batch that is done."""

    def show_message(self, text: str) -> None:
        pass


# Opens the pools of other machines, for a model and at most a number of trials per machine.
Hosts = Callable[
    [SampleModel, int | None, Observer], contextlib.AbstractContextManager[list[WorkerPool]]
]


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


def _run_call(_index: int, model: SampleModel, trial: Trial, limits: ReplayLimits) -> TrialResult:
    """Dask merges calls with equal arguments, so `_index` distinguishes a trial's copies."""
    return worker.run_trial(model, trial, None, limits)


def create_pool(
    model: SampleModel,
    executor: Executor,
    core_count: int = 1,
    memory_bytes: int = UNLIMITED,
) -> WorkerPool:
    call_indexes = count()

    def submit_trial(trial: Trial, limits: ReplayLimits) -> Future[TrialResult]:
        return executor.submit(_run_call, next(call_indexes), model, trial, limits)

    return WorkerPool(submit_trial, core_count, memory_bytes)


@dataclass
class _RunningTrial:
    key: str
    trial: Trial
    reservation: Reservation
    start_time: float
    is_killed: bool = False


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
        self._cost = TrialCost(model.scenario.plan)
        self._log = log
        self._allocator = allocator
        self._is_inline = is_inline
        self._running: dict[Future[TrialResult], _RunningTrial] = {}
        self._requested_keys: set[str] = set()  # of the last call of `_set_pending`
        self._past_keys: dict[str, str | None] = {}  # of all requested trials
        self._pending = PendingTrials(set(), self._past_keys)
        self._past_user_counts: Counter[str | None] = Counter()
        self._worker_failures: Counter[str] = Counter()
        self._max_seconds = 0.0  # the longest finished trial, from its submission
        self._failed_keys: set[str] = set()
        self._reused_keys: set[str] = set()
        self.min_trial_seconds = 0.0  # with less time left, no trial starts
        self.deadline = math.inf  # in monotonic time
        self.replay_count = 0
        self.last_error = ""  # of the failed trials that a batch needed
        # Trials that a later batch will probably need. They occupy only idle workers.
        self.idle_trials: list[Trial] = []
        # Whether a waiting trial displaces those that only earlier batches had requested.
        self.kills_obsolete_trials = False
        self.expects_refusals = False  # whether an `InputError` is a result instead of a failure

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

    def estimate_seconds(self, trial_count: int) -> float:
        """Return the least wall time for `trial_count` trials, if they can use all cores."""
        return trial_count * self._cost.cpu_seconds / self._allocator.count_cores()

    def time_trial(self, trial: Trial) -> float:
        """Probe `trial` briefly on all cores, and return the estimated CPU seconds of a trial."""
        self.observer.show_progress("Timing a replay", 0, 1)
        node_count = len(self.model.scenario.plan.nodes)
        job_count = choose_job_count(node_count, self._allocator.count_cores())
        limits = ReplayLimits(min(TIMING_SECONDS, self.remaining_seconds), job_count=job_count)
        result = worker.run_trial(
            self.model, trial, lambda config, _: probe_replay(config, limits), ReplayLimits()
        )
        self._cost.add_result(result, trial.load)
        if (result.outcome or result.first_misses) and not self.get_result(trial).outcome:
            self._log_result(self._log.compute_key(trial), result)
        return self._cost.cpu_seconds

    def run_on_driver(self, label: str, trial: Trial, driver: TrialDriver, seconds: float) -> None:
        """Run `trial` in the calling thread for at most `seconds`, and log its result."""
        self.observer.show_progress(label, 0, 1)
        result = worker.run_trial(self.model, trial, driver, ReplayLimits(seconds))
        self._cost.add_result(result, trial.load)
        self._log_result(key := self._log.compute_key(trial), result)
        self._report_errors([key])

    @contextlib.contextmanager
    def run_in_background(self, trials: Sequence[Trial]) -> Iterator[None]:
        """Run `trials` and `idle_trials` during the block, which must not use this runner."""
        stop_event = threading.Event()

        def dispatch_trials() -> None:
            self._set_pending(trials, self.idle_trials, UNLIMITED)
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

    def start_trials(self, trials: Sequence[Trial]) -> None:
        """Submit those of `trials` for which a worker is free, ahead of their `run_trials`."""
        self._set_pending(trials[:1], trials[1:], UNLIMITED)
        self._submit_trials(UNLIMITED)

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
        self._collect_results()
        batch = {self._log.compute_key(trial): trial for trial in trials}
        reused_keys = self._log.loaded_keys.intersection(batch)
        self._reused_keys.update(key for key in reused_keys if self._is_final(key, max_burst_count))
        ordered_trials = sorted(trials, key=lambda trial: -trial.load)
        self._set_pending(ordered_trials, [*next_trials, *self.idle_trials], max_burst_count)
        open_keys = {key for key in batch if not self._is_final(key, max_burst_count)}
        self._report_errors(batch)
        while open_keys:
            self.observer.show_progress(label, len(batch) - len(open_keys), len(batch))
            while not (ended_keys := self._advance_trials(max_burst_count)):
                self._duplicate_slow_trials(open_keys)
                self._kill_obsolete_trials()
                self._show_estimate(open_keys, len(batch))
            for key in ended_keys & open_keys:
                if self._is_final(key, max_burst_count):
                    open_keys.remove(key)
                    self._report_errors([key])
                # It had an earlier batch's limits, or was killed as obsolete.
                elif key not in self._get_running_keys():
                    self._pending.prepend_trial(key, batch[key])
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

    def _get_running_keys(self) -> set[str]:
        return {item.key for item in self._running.values() if not item.is_killed}

    def _show_estimate(self, open_keys: set[str], total_count: int) -> None:
        """Extrapolate from the running trials of `open_keys`, and the longest finished one."""
        running = {future: item for future, item in self._running.items() if item.key in open_keys}
        shares = [item.reservation.pool.get_progress(future) for future, item in running.items()]
        if any(shares):
            duration = sum(time.monotonic() - item.start_time for item in running.values())
            open_count = max(0, len(open_keys) - sum(shares))
            round_count = max(open_count / len(shares), 1 - min(shares))
            seconds = (
                round_count
                * (duration + self._max_seconds)
                / (sum(shares) + bool(self._max_seconds))
            )
            self.observer.show_estimate(1 - open_count / total_count, seconds)

    def _set_pending(
        self, trials: Sequence[Trial], next_trials: Sequence[Trial], max_burst_count: int
    ) -> None:
        running_keys = self._get_running_keys()
        requested = {self._log.compute_key(trial): trial for trial in trials}
        needed_keys = set(requested)
        requested |= {self._log.compute_key(trial): trial for trial in next_trials}
        self._requested_keys = set(requested)
        for key in requested.keys() - self._past_keys.keys():
            self._past_keys[key] = identify_past(self.model, requested[key])
            self._past_user_counts[self._past_keys[key]] += not self._is_final(key, UNLIMITED)
        self._pending = PendingTrials(needed_keys, self._past_keys)
        for key, trial in reversed(requested.items()):
            if key not in running_keys and not self._is_final(key, max_burst_count):
                self._pending.prepend_trial(key, trial)

    def _duplicate_slow_trials(self, open_keys: set[str]) -> None:
        """Make a slow trial of `open_keys` pending again, once no other one waits for a worker."""
        if self._pending.needed_count or not self._allocator.has_free_core():
            return
        copies: dict[str, list[_RunningTrial]] = defaultdict(list)
        for item in self._running.values():
            if item.key in open_keys and not item.is_killed:
                copies[item.key].append(item)
        timeout = max(MIN_DUPLICATION_SECONDS, DUPLICATION_FACTOR * self._max_seconds)
        timeout = timeout if self._max_seconds else FIRST_DUPLICATION_SECONDS
        for key, (*older, last) in copies.items():
            seconds = time.monotonic() - last.start_time
            is_local = last.reservation.pool.kill_trial is not None
            if not is_local and seconds > timeout * DUPLICATION_FACTOR ** len(older):
                self._pending.prepend_trial(key, last.trial)

    def _kill_obsolete_trials(self) -> None:
        """Free a worker for each pending trial, starting with the least advanced trials."""
        obsolete = [
            (future, item)
            for future, item in reversed(self._running.items())
            if self.kills_obsolete_trials and item.key not in self._requested_keys
        ]
        for future, item in obsolete[: len(self._pending)]:
            if kill_trial := item.reservation.pool.kill_trial:
                item.is_killed = True
                kill_trial(future)

    def _advance_trials(self, max_burst_count: int) -> set[str]:
        """Fill the free workers, and return the keys of the trials that end in `POLL_INTERVAL`."""
        self._submit_trials(max_burst_count)
        is_idle = not self._running
        wait(self._running, POLL_INTERVAL, FIRST_COMPLETED)
        keys = self._collect_results()
        start_time = min(
            (item.start_time for item in self._running.values()), default=self.deadline
        )
        timeout = max(ABORT_TIMEOUT, ABORT_SHARE * (self.deadline - start_time))
        if not keys and (is_idle or time.monotonic() > self.deadline + timeout):
            raise OutOfTimeError
        return keys

    def _submit_trials(self, max_burst_count: int) -> None:
        """Submit the pending trials that fit, in order. Workers get durations, never times."""
        max_load = math.inf
        while first := self._pending.find_first_trial(max_load):
            key, trial = first
            seconds = min(self.remaining_seconds, MAX_TIMEOUT)
            if seconds <= self.min_trial_seconds or not self._allocator.has_free_core():
                break
            needed_count = self._pending.needed_count if key in self._pending.needed_keys else None
            request = self._cost.request_cores(trial.load, seconds, needed_count)
            if reservation := self._allocator.reserve_worker(trial.load, request):
                limits = ReplayLimits(
                    *(seconds, reservation.memory_bytes, max_burst_count, reservation.core_count),
                    self._count_past_jobs(key, reservation, request),
                )
                self._pending.remove_trial(key)
                future = reservation.pool.submit_trial(trial, limits)
                self._running[future] = _RunningTrial(key, trial, reservation, time.monotonic())
            else:
                max_load = trial.load

    def _count_past_jobs(self, key: str, reservation: Reservation, request: CoreRequest) -> int:
        """Return `ReplayLimits.past_job_count`: the cores of the trials that await the past."""
        past_key, pool = self._past_keys[key], reservation.pool
        if not past_key or self._cost.cpu_seconds < MIN_FORKED_SECONDS:
            return 0
        if self._past_user_counts[past_key] < 2:
            return 0
        if not pool.has_shards or request.max_count == 1:
            return 1
        user_count = self._pending.past_user_counts[past_key] + sum(
            self._past_keys[other] == past_key and other not in self._pending
            for other in self._get_running_keys()
        )
        core_count = min(pool.core_count, user_count * reservation.core_count)
        node_count = len(self.model.scenario.plan.nodes)
        return max(reservation.core_count, choose_job_count(node_count, core_count))

    def _collect_results(self) -> set[str]:
        """Return the keys of the ended trials. `wait` can miss a future that Dask cancelled."""
        ended = {future: item for future, item in self._running.items() if future.done()}
        for future, item in ended.items():
            del self._running[future]
            self._allocator.release_worker(item.reservation)
            if not (item.is_killed or self._is_final(item.key, UNLIMITED)):
                self._collect_result(future, item)
        return {item.key for item in ended.values()}

    def _record_worker_failure(self, item: _RunningTrial, error: BaseException) -> None:
        if (host := item.reservation.pool.host) and isinstance(error, OSError):
            if not host.is_lost:
                host.mark_lost()
                self.observer.show_message(
                    f"warning: host {host.name} is lost: {error}; its running trials are "
                    "repeated, and it gets new ones when it answers again"
                )
            return
        self._worker_failures[item.key] += 1
        failure_count = self._worker_failures[item.key]
        reason = "it has died" if isinstance(error, EOFError | ConnectionError) else repr(error)
        if failure_count >= MAX_WORKER_FAILURE_COUNT:
            message = f"a trial lost its worker {failure_count} times: {reason}"
            raise BrokenExecutor(message) from error
        if 2 * failure_count >= MAX_WORKER_FAILURE_COUNT and item.reservation.pool.kill_trial:
            self._allocator.increase_required_memory(item.reservation)  # the probable cause
        self.observer.show_message(f"warning: repeating the trial of a lost worker: {reason}")

    def _collect_result(self, future: Future[TrialResult], item: _RunningTrial) -> None:
        """Log the result of `future`, or make its trial pending again."""
        key, trial, reservation = item.key, item.trial, item.reservation
        if error := CancelledError() if future.cancelled() else future.exception():
            self._record_worker_failure(item, error)
            self._pending.prepend_trial(key, trial)
        elif not future.result().is_out_of_memory:
            self._max_seconds = max(self._max_seconds, time.monotonic() - item.start_time)
            self._cost.add_result(future.result(), trial.load, reservation.core_count)
            self._log_result(key, future.result())
        elif self._allocator.increase_required_memory(reservation):
            self._pending.prepend_trial(key, trial)
        else:
            size = describe_size(reservation.pool.memory_bytes)
            message = f"MemoryError: it needs more than {size}; use --duration"
            self._log_result(key, TrialResult(error=message))

    def _log_result(self, key: str, result: TrialResult) -> None:
        self._log.append_result(key, result)
        self.replay_count += 1

    def _report_errors(self, keys: Iterable[str]) -> None:
        for key in (self._log.results.keys() & keys) - self._failed_keys:
            error = self._log.results[key].error
            if error and not (self.expects_refusals and error.startswith(INPUT_ERROR_PREFIX)):
                self._failed_keys.add(key)
                self.last_error = error.splitlines()[-1]
                location = f"; details are in {self._log.path}" if self._log.path else ""
                self.observer.show_message(
                    f"warning: a trial failed with {self.last_error}{location}"
                )


def check_worker_options(
    job_count: int | None, hosts_path: Path | str | None, executor: Executor | None
) -> None:
    check_job_count(job_count)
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
    """`job_count` limits the cores per machine, or the concurrent trials in `executor`."""
    memory_bytes = UNLIMITED if executor else int(MEMORY_SHARE * get_available_bytes())
    # A trial builds the routing tables of each revision.
    tables = [item.contacts for item in model.scenario.revisions] or [model.scenario.plan.contacts]
    contact_count = sum(len(table.start) for table in tables)
    min_trial_bytes = WORKER_BASE_MEMORY + WORKER_MEMORY_PER_CONTACT * contact_count
    core_count = job_count or count_usable_cores()
    with contextlib.ExitStack() as resources:
        if executor:
            pools = [create_pool(model, executor, core_count)]
        else:
            workers = resources.enter_context(contextlib.closing(LocalWorkers(model, core_count)))
            pool = WorkerPool(workers.submit_trial, core_count, memory_bytes, has_shards=True)
            pool.kill_trial, pool.get_progress = workers.kill_trial, workers.get_progress
            pools = [pool]
        if hosts:
            pools += resources.enter_context(hosts(model, job_count, observer))
        runner = TrialRunner(
            model,
            TrialLog(directory, model),
            PoolAllocator(pools, min_trial_bytes),
            observer,
            is_inline=isinstance(executor, InlineExecutor),
        )
        resources.callback(runner.cancel_trials)
        yield runner
