"""A batch returns the same outcomes whatever happens to its workers."""

import os
import signal
import subprocess
import sys
import time
from concurrent.futures import BrokenExecutor, Future
from dataclasses import dataclass
from pathlib import Path

import pytest

from lighttime.plan import stall_detector
from lighttime.plan.memory import get_resident_bytes
from lighttime.plan.settings import Settings
from lighttime.replay import runner as runner_module
from lighttime.replay.runner import InlineExecutor, Observer, OutOfTimeError, open_runner
from lighttime.replay.samples import Sample, SampleModel
from lighttime.replay.worker import Trial
from tests.support.cluster import wait_until
from tests.support.tuning import create_runner, make_relay_scenario

SCENARIO = make_relay_scenario(0.02)
TRIALS = [Trial(Settings(), Sample(seed)) for seed in range(4)]
UNGUARDED_SCRIPT = """
import os, signal, threading, time
from lighttime.replay.service import replay_changes
from tests.support.tuning import make_relay_scenario

def send_interrupts():
    while True:
        os.killpg(os.getpid(), signal.SIGINT)
        time.sleep(0.05)

signal.signal(signal.SIGINT, lambda *_: None)
threading.Thread(target=send_interrupts, daemon=True).start()
((result,),) = replay_changes(make_relay_scenario(), [()], [0])
print(result.outcome.is_complete)
"""


@dataclass(frozen=True)
class FaultyModel(SampleModel):
    """The first `fault_count` attempts at seed 1 signal their own process, or its parent too."""

    pid_path: Path = Path()
    signal_number: int = signal.SIGKILL
    fault_count: int = 1
    signals_parent: bool = False

    def build_scenario(self, sample):
        if sample.seed == 1 and len(self.list_pids()) < self.fault_count:
            with self.pid_path.open("a") as file:
                print(os.getpid(), file=file)
            # The fork server leads the process group. Once it has died, the parent is init.
            if self.signals_parent and (parent_pid := os.getppid()) == os.getpgrp():
                os.kill(parent_pid, self.signal_number)
            os.kill(os.getpid(), self.signal_number)
        return super().build_scenario(sample)

    def list_pids(self):
        return [*map(int, self.pid_path.read_text().split())] if self.pid_path.exists() else []


@pytest.fixture(scope="module")
def expected_outcomes():
    outcomes = create_runner(SCENARIO).run_trials("", TRIALS)
    assert all(outcomes)
    return outcomes


@pytest.fixture
def duplicate_early(monkeypatch):
    monkeypatch.setattr(runner_module, "MIN_DUPLICATION_SECONDS", 0.2)
    monkeypatch.setattr(runner_module, "DUPLICATION_FACTOR", 1)


@pytest.mark.parametrize("job_count", [1, 2])
@pytest.mark.parametrize("signals_parent", [False, True])
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_trial_of_a_killed_or_paused_worker_is_repeated(
    tmp_path, monkeypatch, expected_outcomes, signal_number, signals_parent, job_count
):
    monkeypatch.setattr(stall_detector, "STALL_TIMEOUT", 1)
    options = {"signal_number": signal_number, "signals_parent": signals_parent}
    model = FaultyModel(SCENARIO, pid_path=tmp_path / "pids", fault_count=2, **options)
    with open_runner(model, None, Observer(), job_count) as runner:
        assert runner.run_trials("", TRIALS) == expected_outcomes
        assert (runner.replay_count, runner.error_count) == (len(TRIALS), 0)
    assert len(model.list_pids()) == 2
    wait_until(lambda: not any(map(get_resident_bytes, model.list_pids())), "they have exited")


def test_trial_that_always_kills_its_worker_raises(tmp_path):
    model = FaultyModel(SCENARIO, pid_path=tmp_path / "pids", fault_count=100)
    with open_runner(model, None, Observer(), 2) as runner, pytest.raises(BrokenExecutor):
        runner.run_trials("", TRIALS)
    assert len(model.list_pids()) == runner_module.MAX_WORKER_FAILURE_COUNT


def test_obsolete_trial_is_killed_for_one_that_waits(tmp_path, monkeypatch, expected_outcomes):
    monkeypatch.setattr(stall_detector, "STALL_TIMEOUT", 1000)
    model = FaultyModel(SCENARIO, pid_path=tmp_path / "pids", signal_number=signal.SIGSTOP)
    with open_runner(model, None, Observer(), 1) as runner:
        runner.start_trials(TRIALS[1:2])
        wait_until(model.list_pids, "the worker has stopped")
        runner.deadline = time.monotonic() - runner_module.ABORT_TIMEOUT + 0.5
        with pytest.raises(OutOfTimeError):
            runner.run_trials("", TRIALS[:1])
        runner.deadline, runner.kills_obsolete_trials = time.monotonic() + 600, True
        assert runner.run_trials("", TRIALS[:1]) == expected_outcomes[:1]
        assert runner.run_trials("", TRIALS) == expected_outcomes


@pytest.mark.usefixtures("duplicate_early")
def test_executor_may_lose_fail_and_cancel_calls(expected_outcomes):
    futures = [lost := Future(), failed := Future(), cancelled := Future()]
    failed.set_exception(RuntimeError("the worker has left"))
    cancelled.cancel()

    class FaultyExecutor(InlineExecutor):
        def submit(self, *arguments):
            return futures.pop() if futures else super().submit(*arguments)

    runner = create_runner(SCENARIO, 2, executor=FaultyExecutor())
    assert runner.run_trials("", TRIALS) == expected_outcomes
    lost.set_result(runner.get_result(TRIALS[0]))
    assert (runner.run_trials("", TRIALS), runner.replay_count) == (expected_outcomes, len(TRIALS))


@pytest.mark.usefixtures("duplicate_early")
@pytest.mark.parametrize("signal_number", [signal.SIGKILL, signal.SIGSTOP])
def test_dask_worker_may_die_or_pause(tmp_path, expected_outcomes, signal_number):
    from distributed import Client

    model = FaultyModel(SCENARIO, pid_path=tmp_path / "pids", signal_number=signal_number)
    options = {"host": "127.0.0.1", "scheduler_port": 0, "dashboard_address": "127.0.0.1:0"}
    with Client(n_workers=2, threads_per_worker=1, local_directory=tmp_path, **options) as client:
        try:
            with open_runner(model, None, Observer(), 2, executor=client.get_executor()) as runner:
                assert runner.run_trials("", TRIALS) == expected_outcomes
        finally:
            for pid in model.list_pids() * (signal_number == signal.SIGSTOP):
                os.kill(pid, signal.SIGCONT)
    assert len(model.list_pids()) == 1


def test_script_needs_no_main_guard_and_its_interrupts_reach_no_worker(tmp_path):
    (path := tmp_path / "script.py").write_text(UNGUARDED_SCRIPT)
    result = subprocess.run(
        [sys.executable, path],
        capture_output=True,
        text=True,
        start_new_session=True,
        timeout=120,
        check=False,
        env=os.environ | {"PYTHONPATH": os.pathsep.join(sys.path)},
    )
    assert (result.stdout, result.stderr) == ("True\n", "")


def test_fork_server_has_no_second_thread():
    """A worker could inherit a lock of that thread, and Python 3.12 prints a warning."""
    script = (
        "import os; from lighttime.replay import forkserver; forkserver.factory.warm_up(); "
        "forkserver.import_state_modules(); assert len(os.listdir('/proc/self/task')) == 1"
    )
    environment = os.environ | {"OPENBLAS_NUM_THREADS": "1"}
    subprocess.run([sys.executable, "-c", script], check=True, env=environment)
