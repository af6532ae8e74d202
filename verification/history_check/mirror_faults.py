"""Faults of one of a store's two mirrors, which must delay no client."""

import contextlib
import signal
import threading
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path

from lighttime.cluster.launch.status import get_run_status
from verification.history_check import records
from verification.history_check.checker import Violation
from verification.history_check.disks import fill_disk, remove_filler
from verification.history_check.system import System

FAULT_DURATION_S = 6.0
SLOW_PAUSE_S = 0.2  # a slow mirror server runs for `SLOW_RUN_S` after each such pause
SLOW_RUN_S = 0.002
# Of the submissions per second before the fault. A commit that waited would leave under a tenth.
MIN_RATE_SHARE = 0.4
BASELINE_DURATION_S = 3.0

Fault = Callable[[int], contextlib.AbstractContextManager[None]]


class MirrorFaults:
    """Each fault takes the index of a daemon, and returns whether it applied to that host."""

    def __init__(self, system: System) -> None:
        self._system = system
        self.violations: list[Violation] = []

    def list_faults(self) -> list[tuple[str, list[int], Callable[[int], bool]]]:
        system, layout = self._system, self._system.get_layout()
        faults = {"slow mirror": self._slow_down_server, "silent mirror": self._pause_server}
        hosts = {*layout.mirror_hosts, *layout.second_mirror_hosts}
        # A full disk also stops the nodes of its own host, and so their neighbors.
        if system.disks and hosts.isdisjoint(layout.node_hosts):
            faults["full mirror"] = self._fill_disk
        indexes = sorted(system.get_daemon_index(layout, host) for host in hosts)
        return [
            (name, indexes, partial(self._check_service, name, fault))
            for name, fault in (faults.items() if layout.second_mirror_hosts else ())
        ]

    def _check_service(self, name: str, inject_fault: Fault, index: int) -> bool:
        system = self._system
        layout, host_name = system.get_layout(), system.daemon_directories[index].name
        if not layout.second_mirror_hosts or get_run_status(system.run_directory).lagging_mirrors:
            return False
        is_full = name == "full mirror"
        if is_full and system.get_host(index).state.read_assignment().get_nodes():
            return False
        normal_rate = self._measure_rate(BASELINE_DURATION_S)
        with inject_fault(index):
            start_time = time.monotonic()
            rate = self._measure_rate(FAULT_DURATION_S)
            lags = get_run_status(system.run_directory).lagging_mirrors
            end_time = time.monotonic()
        problems = [
            f"{event.label} is refused: {event.message}"
            for event in self._list_events(records.Failed)
            if event.error == "DiskFullError" and start_time < event.request_time < end_time
        ]
        if rate < MIN_RATE_SHARE * normal_rate:
            problems.append(f"{rate:.0f} answers per second, instead of {normal_rate:.0f}")
        if is_full and lags and not any(f"on host {host_name}:" in lag for lag in lags):
            problems.append(f"`status` reports {lags}")
        print(
            f"{name}: {rate:.0f} answers per second, {normal_rate:.0f} before; {lags}", flush=True
        )
        self.violations += [Violation("mirror", f"{name} on {host_name}: {p}") for p in problems]
        return True

    def _list_events(self, event_type: type | tuple[type, ...]) -> list[records.Event]:
        configs = [config for config in self._system.clients if config.role == "submit"]
        events = (e for c in configs for e in records.read_events(Path(c.output_path)))
        return [event for event in events if isinstance(event, event_type)]

    def _measure_rate(self, duration: float) -> float:
        """Return how many submissions per second are accepted or refused."""
        start_time, answers = time.monotonic(), (records.Accepted, records.Failed)
        count = len(self._list_events(answers))
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            self._system.supervise_processes()
            time.sleep(0.05)
        elapsed_time = time.monotonic() - start_time
        return (len(self._list_events(answers)) - count) / elapsed_time

    def _signal_server(self, index: int, signal_number: int) -> None:
        self._system.get_host(index).state.mirror_lock.signal_holder(signal_number)

    @contextlib.contextmanager
    def _pause_server(self, index: int) -> Iterator[None]:
        self._signal_server(index, signal.SIGSTOP)
        try:
            yield
        finally:
            self._signal_server(index, signal.SIGCONT)

    @contextlib.contextmanager
    def _slow_down_server(self, index: int) -> Iterator[None]:
        def pause_repeatedly() -> None:
            while not is_ending.wait(SLOW_RUN_S):
                with self._pause_server(index):
                    is_ending.wait(SLOW_PAUSE_S)

        is_ending = threading.Event()
        thread = threading.Thread(target=pause_repeatedly)
        thread.start()
        try:
            yield
        finally:
            is_ending.set()
            thread.join()

    @contextlib.contextmanager
    def _fill_disk(self, index: int) -> Iterator[None]:
        filler_path = fill_disk(self._system.disks[index])
        try:
            yield
        finally:
            remove_filler(filler_path)
