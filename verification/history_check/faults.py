"""Injects seeded, overlapping faults into the processes and disks of a `System`."""

import contextlib
import os
import sched
import signal
import time
from argparse import Namespace
from collections import Counter
from collections.abc import Callable
from functools import partial
from random import Random
from typing import TextIO

from lighttime.emulator.context import PHASE_RUNNING
from verification.history_check.disks import fill_disk, remove_filler
from verification.history_check.failover_faults import FailoverFaults
from verification.history_check.host_faults import HostFaults
from verification.history_check.mirror_faults import MirrorFaults
from verification.history_check.service import Service
from verification.history_check.system import System

DAMAGE_INTERVAL = 100_000
MAX_DOWNTIME_S = 1.0
RESTART_TIMEOUT_S = 2.0
# A restart loses segments, and a later bundle may arrive before their retransmission.
NODE_RESTART_FAULTS = ("kill node", "kill recovering node", "kill host")
# With --failover, `resume` would act as an operator after these, or they could remove a host.
OPERATOR_FAULTS = ("kill launcher", "kill daemon", "pause daemon", "kill host", "full disk")


def _send_signal(pid: int | None, signal_number: int) -> bool:
    """Return whether process `pid` exists."""
    if not pid:
        return False
    try:
        os.kill(pid, signal_number)
    except ProcessLookupError:
        return False
    return True


class FaultInjector:
    """Each fault method returns whether it found a target. Only those faults are counted."""

    def __init__(self, system: System, options: Namespace, log: TextIO) -> None:
        self._system = system
        self._random = Random(options.seed)
        self._options = options
        self._log = log
        self._repairs = sched.scheduler()
        self._target = ""  # of the current fault, for `log`
        self.counts: Counter[str] = Counter()
        self.host_faults = HostFaults(system, self._random)
        self.mirror_faults = MirrorFaults(system)
        if options.failover:
            self.host_faults = FailoverFaults(system, self._random, options.failover)

    def inject_faults(self, signal_count: int) -> None:
        """Inject shuffled rounds of faults until `signal_count` kills and pauses."""
        faults = []
        while signal_count > 0:
            if not faults:
                faults = self._list_faults()
                self._random.shuffle(faults)
            name, inject_fault = faults.pop()
            if inject_fault():
                self.counts[name] += 1
                signal_count -= name.startswith(("kill", "pause"))
                print(f"{time.monotonic():.3f} {name}: {self._target}", file=self._log, flush=True)
            self._run_repairs(self._random.expovariate(1 / self._options.interval))

    def finish_repairs(self) -> None:
        self._repairs.run()

    def _list_faults(self) -> list[tuple[str, Callable[[], bool]]]:
        system = self._system
        faults = [("kill recovering node", self._kill_recovering_node)] * 4
        faults.append(("kill host", self._kill_host))
        supervised = [("node", self._choose_node_pid)] * 6
        supervised.append(("supervisor", lambda: self._choose_state().supervisor_lock.get_holder()))
        supervised.append(
            ("coordinator", lambda: self._choose_state().coordinator_lock.get_holder())
        )
        services = [("launcher", [system.launcher]), *[("client", [*system.clients.values()])] * 5]
        if system.daemons:
            supervised.append(("mirror", lambda: self._choose_state().mirror_lock.get_holder()))
            services.append(("daemon", system.daemons))
        services += [("operator", [*system.operators.values()])] * len(system.operators)
        if self._options.damage:
            faults += [("damaged payload", self._damage_payloads)] * 4
        elif not self._options.full_relay:
            for name, indexes, inject_fault in [
                *self.host_faults.list_faults(),
                *self.mirror_faults.list_faults(),
            ]:
                faults.append((name, partial(self._inject_host_fault, indexes, inject_fault)))
        if system.disks:
            faults.append(("full disk", self._fill_disk))
        for name, choose_pid in supervised:
            faults.append((f"kill {name}", partial(self._kill_process, choose_pid)))
            faults.append((f"pause {name}", partial(self._pause_process, choose_pid)))
        for name, group in services:
            faults.append((f"kill {name}", partial(self._kill_service, group)))
            faults.append((f"pause {name}", partial(self._pause_service, group)))
        if self._options.failover:
            return [fault for fault in faults if fault[0] not in OPERATOR_FAULTS]
        if self._options.full_relay:
            return [fault for fault in faults if fault[0] not in NODE_RESTART_FAULTS]
        return faults

    def _run_repairs(self, duration: float) -> None:
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            self._repairs.run(blocking=False)
            self._system.supervise_processes()
            time.sleep(0.01)

    def _choose_host_index(self) -> int:
        index = self._random.randrange(len(self._system.daemons) or 1)
        self._target = f"host {index}"
        return index

    def _choose_state(self):
        return self._system.get_host(self._choose_host_index()).state

    def _choose_node(self) -> Callable[[], tuple[int, int]]:
        """Return a function that reads a random node's pid, 0 if it is dead, and its phase."""
        state = self._choose_state()
        node = self._random.choice(state.read_assignment().get_nodes() or [0])
        self._target = self._system.run_config.plan.nodes[node].name

        def read_process() -> tuple[int, int]:
            is_alive = state.get_node_lock(node).get_holder() is not None
            (status,) = (row for row in state.read_statuses([node]) if row.node == node)
            return status.pid if is_alive else 0, status.phase

        return read_process

    def _choose_node_pid(self) -> int:
        return self._choose_node()()[0]

    def _kill_process(self, choose_pid: Callable[[], int | None]) -> bool:
        return _send_signal(choose_pid(), signal.SIGKILL)

    def _choose_pause_duration(self) -> float:
        return self._random.uniform(0, self._random.choices([1, 6], [9, 1])[0])

    def _pause_process(self, choose_pid: Callable[[], int | None]) -> bool:
        pid = choose_pid()
        self._repairs.enter(self._choose_pause_duration(), 0, _send_signal, (pid, signal.SIGCONT))
        return _send_signal(pid, signal.SIGSTOP)

    def _choose_service(self, group: list[Service]) -> Service:
        service = self._random.choice(group)
        self._target = f"{service.log_path.stem}, pid {service.process.pid}"
        return service

    def _pause_service(self, group: list[Service]) -> bool:
        service = self._choose_service(group)
        if service.process.poll() is not None:
            return False
        self._repairs.enter(self._choose_pause_duration(), 0, service.pause_process())
        return True

    def _kill_service(self, group: list[Service]) -> bool:
        service = self._choose_service(group)
        if service.process.poll() is not None:
            return False
        service.kill_process()
        if service.is_killed:
            self._repairs.enter(self._random.uniform(0, MAX_DOWNTIME_S), 0, service.start_process)
        return True

    def _kill_recovering_node(self) -> bool:
        """Kill a node, then its next incarnation; return whether that was not running yet."""
        read_process = self._choose_node()
        killed_pid, _ = read_process()
        if not _send_signal(killed_pid, signal.SIGKILL):
            return False
        deadline = time.monotonic() + RESTART_TIMEOUT_S
        while (pid := read_process()[0]) in (0, killed_pid):
            if time.monotonic() > deadline:
                return False
            self._repairs.run(blocking=False)
            time.sleep(0.001)
        time.sleep(self._random.uniform(0, 0.03))
        _send_signal(pid, signal.SIGSTOP)
        _, phase = read_process()
        return _send_signal(pid, signal.SIGKILL) and phase < PHASE_RUNNING

    def _kill_host(self) -> bool:
        """Kill all of a host's processes and erase their shared memory."""
        system = self._system
        index = self._choose_host_index()
        if not self._kill_service([system.daemons[index] if system.daemons else system.launcher]):
            return False
        system.get_host(index).kill_processes()
        system.get_host(index).state.remove_version_directory()
        return True

    def _inject_host_fault(self, indexes: list[int], inject_fault: Callable[[int], bool]) -> bool:
        """A store survives one lost replica, so all nodes must be running before and after."""
        self._repairs.run()
        self._system.wait_until_running()
        index = self._random.choice(indexes)
        self._target = f"host {index}"
        has_target = inject_fault(index)
        self.host_faults.wait_for_recovery()
        return has_target

    def _fill_disk(self) -> bool:
        filler_path = fill_disk(self._system.disks[self._choose_host_index()])
        self._repairs.enter(self._options.full_duration, 0, remove_filler, (filler_path,))
        return True

    def _damage_payloads(self) -> bool:
        """Overwrite a byte in every `DAMAGE_INTERVAL` of one node's payload file."""
        directory = self._choose_state().directory
        paths = sorted(directory.glob("nodes/*/current/payload"))
        if not paths:
            return False
        path = self._random.choice(paths)
        self._target = path.parents[1].name
        with contextlib.suppress(OSError), path.open("r+b", buffering=0) as file:  # may be full
            start = self._random.randrange(DAMAGE_INTERVAL)
            for offset in range(start, path.stat().st_size, DAMAGE_INTERVAL):
                os.pwrite(file.fileno(), b"\xa5", offset)
            return True
        return False
