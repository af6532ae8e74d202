"""Faults that outlast `failover_timeout`, from which the run must recover with no operator."""

import contextlib
import shutil
import time
from collections.abc import Callable, Iterator
from functools import partial
from random import Random

from lighttime.client import Client, ClientError
from lighttime.cluster.placement.layout import Layout
from tests.support.cluster import wait_until
from verification.history_check.checker import Violation
from verification.history_check.host_faults import HostFaults
from verification.history_check.system import System
from verification.history_check.workload import FIRST_SERVICE

MAX_EXTRA_OUTAGE_S = 10.0  # beyond `failover_timeout`
MAX_OVERLAP_S = 3.0  # for which a fault continues after the failover
PROBE_SERVICE = FIRST_SERVICE - 1
DETACH_PROBABILITY = 0.5


class FailoverFaults(HostFaults):
    """After each fault the host returns, so that the next one finds all hosts in the epoch."""

    def __init__(self, system: System, random: Random, timeout: float) -> None:
        super().__init__(system, random)
        self._timeout = timeout
        self._expect_exception(r"^FencedError: ")

    def list_faults(self) -> list[tuple[str, list[int], Callable[[int], bool]]]:
        faults = {
            "destroyed host": self._destroy_host,
            "long pause": lambda index: self._pause_hosts([index]),
            "partition": partial(self._cut_host, [False, True]),
            "one-way partition, sending": partial(self._cut_host, [False]),
            "one-way partition, receiving": partial(self._cut_host, [True]),
            "one-way broken link": self._cut_link,
        }
        items = [(name, partial(self._fail_host, fault)) for name, fault in faults.items()]
        if len(self._all_indexes) > 2:
            items.append(("second failure", self._fail_two_hosts))
        return [(name, self._all_indexes, fault) for name, fault in items]

    def _read_layout(self) -> Layout:
        """Return the latest epoch that any daemon has installed."""
        layouts = []
        for index in self._all_indexes:
            with contextlib.suppress(FileNotFoundError):
                assignment = self._system.get_host(index).state.read_assignment()
                layouts += [assignment.layout] if assignment else []
        return max(layouts, key=lambda layout: layout.epoch)

    def _wait_for_hosts(self, predicate: Callable[[int], bool], description: str) -> None:
        def has_hosts() -> bool:
            self._system.supervise_processes()
            return predicate(len(self._read_layout().hosts))

        wait_until(has_hosts, description)

    def _wait_for_service(self, node: int) -> None:
        endpoint = f"ipn:{self._system.run_config.plan.nodes[node].number}.{PROBE_SERVICE}"

        def is_served() -> bool:
            self._system.supervise_processes()
            with (
                contextlib.suppress(ClientError),
                Client(self._system.run_directory, timeout=1) as client,
                client.open_receiver(endpoint),
            ):
                return True
            return False

        wait_until(is_served, f"node {node} serves a client")

    @contextlib.contextmanager
    def _run_without_operator(self) -> Iterator[None]:
        """A launcher may be absent if the daemons are a majority. Afterwards all hosts rejoin."""
        system = self._system
        is_detached = len(self._all_indexes) > 2 and self._random.random() < DETACH_PROBABILITY
        if is_detached:
            system.launcher.kill_process()
        process = system.launcher.process
        yield
        host_count = len(self._all_indexes)
        self._wait_for_hosts(lambda count: count == host_count, "all hosts have rejoined")
        self._wait_for_service(0)
        if is_detached:
            system.launcher.start_process()
        elif process.poll() is not None:
            self.violations.append(Violation("no-operator", "the launcher has exited"))

    def _fail_host(
        self, inject_fault: Callable[[int], contextlib.AbstractContextManager[None]], index: int
    ) -> bool:
        if not (nodes := self._list_nodes(index)):
            return False
        with self._run_without_operator():
            start_time = time.monotonic()
            with inject_fault(index):
                host_count = len(self._all_indexes)
                self._wait_for_hosts(lambda count: count < host_count, "a host is removed")
                self._wait_for_service(nodes[0])
                self.outages.append(outage := time.monotonic() - start_time - self._timeout)
                if outage > MAX_EXTRA_OUTAGE_S:
                    detail = f"host {index}: served {outage:.1f} s after the timeout"
                    self.violations.append(Violation("failover-time", detail))
                self._supervise_for(self._random.uniform(0, MAX_OVERLAP_S))
        return True

    def _fail_two_hosts(self, index: int) -> bool:
        """The second host may have a store's only replica, or the deciding vote, so it returns."""
        if not self._list_nodes(index):
            return False
        other = self._random.choice([item for item in self._all_indexes if item != index])
        faults = [lambda: self._pause_hosts([other]), lambda: self._cut_host([False, True], other)]
        if len(self._all_indexes) > 4:  # a restarted voter counts only beside a majority
            faults.append(lambda: self._destroy_host(other, keeps_disk=True))
        with self._run_without_operator():
            with self._destroy_host(index):
                self._supervise_for(self._timeout + self._random.uniform(0, MAX_OVERLAP_S))
                with self._random.choice(faults)():
                    self._supervise_for(self._random.uniform(0.5, 2) * self._timeout)
                self._wait_for_service(self._random.randrange(len(self._read_layout().node_names)))
            self._supervise_for(self._timeout)
        return True

    @contextlib.contextmanager
    def _cut_host(self, directions: list[bool], index: int) -> Iterator[None]:
        """Drop the packets that the host sends and, for a direction True, those sent to it."""
        network = self._system.network
        others = network.list_others(index)
        links = [
            link
            for is_incoming in directions
            for link in ([(o, index) if is_incoming else (index, o) for o in others])
        ]
        with network.drop_packets(links):
            yield

    def _cut_link(self, index: int) -> contextlib.AbstractContextManager[None]:
        """The launcher and all other hosts still reach both ends."""
        others = [other for other in self._all_indexes if other != index]
        other = self._random.choice([item for item in others if self._list_nodes(item)] or others)
        return self._system.network.drop_packets([(index, other)])

    @contextlib.contextmanager
    def _destroy_host(self, index: int, *, keeps_disk: bool = False) -> Iterator[None]:
        """No peer gets a reset, because the packets are dropped first."""
        system = self._system
        with self._cut_host([False], index):
            system.daemons[index].kill_process()
            system.get_host(index).kill_processes()
            system.get_host(index).state.remove_version_directory()
            system.testbed.scan_logs()
            if not keeps_disk:
                shutil.rmtree(system.daemon_directories[index])
            yield
        system.daemons[index].start_process()
