"""Faults of whole hosts and run directories, whose recovery needs voters or witnesses."""

import contextlib
import os
import re
import shutil
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from random import Random

from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.local.host_state import HostState
from lighttime.cluster.local.process_lock import ProcessLock, kill_holders
from lighttime.cluster.manifest import read_manifest
from lighttime.store.errors import CorruptStoreError
from lighttime.store.layout import CURRENT_NAME, read_active_segment
from tests.support.cluster import wait_until
from verification.history_check.checker import Violation
from verification.history_check.disks import remount_disk, shut_down_disk
from verification.history_check.system import System

BACKUP_AGE_S = 3.0
MAX_OMISSION_S = 3.0  # for which the processes of an omitted host run beside the next epoch


def list_process_locks(state: HostState) -> list[ProcessLock]:
    return [state.supervisor_lock, *map(ProcessLock, state.runtime_directory.glob("*.process"))]


def signal_processes(state: HostState, signal_number: int) -> None:
    """Signal the supervisor, and then the nodes and services that it has forked."""
    state.supervisor_lock.signal_holder(signal_number)
    for lock in list_process_locks(state):
        lock.signal_holder(signal_number)


def _read_last_sequence(replica_directory: Path) -> int:
    """Return the sequence number of the last log frame, or 0 if the replica is being replaced."""
    with contextlib.suppress(CorruptStoreError, FileNotFoundError, IndexError):
        return read_active_segment(replica_directory / CURRENT_NAME)[1].frames[-1].sequence
    return 0


class HostFaults:
    """Each fault takes the index of a daemon, and returns whether it applied to that host."""

    def __init__(self, system: System, random: Random) -> None:
        self._system = system
        self._random = random
        self._all_indexes = list(range(len(system.daemons)))
        self._backup_path = system.testbed.directory / "backup"
        self.violations: list[Violation] = []
        self.outages: list[float] = []  # seconds from `failover_timeout` until a client is served

    def list_faults(self) -> list[tuple[str, list[int], Callable[[int], bool]]]:
        """Return each fault's name, the indexes that it can take, and its method."""
        system, indexes = self._system, self._all_indexes
        faults = []
        if system.disks:
            faults += [("power loss", indexes or [0], lambda index: self._cut_power([index]))] * 2
        if len(indexes) < 2:
            return faults
        if system.disks:
            faults.append(("power loss of all hosts", indexes, lambda _: self._cut_power(indexes)))
        return [
            *faults,
            ("empty disk", indexes, self._erase_disk),
            ("old disk", indexes, self._restore_disk),
            ("omitted host", indexes, self._omit_paused_host),
            ("minority resume", indexes, self._resume_minority),
            ("lost run directory", indexes, self._rebuild_run_directory),
        ]

    def wait_for_recovery(self) -> None:
        """Return once all hosts have the epoch, all nodes run, and no mirror is outdated."""
        system = self._system

        def has_one_epoch() -> bool:
            system.supervise_processes()
            layout = read_manifest(system.run_directory).layout
            with contextlib.suppress(FileNotFoundError):
                epochs = {system.get_host(i).get_status().epoch for i in self._all_indexes or [0]}
                return epochs == {layout.epoch}
            return False

        wait_until(has_one_epoch, "all hosts have the epoch of the run directory")
        system.wait_until_running()
        for node in range(len(system.get_layout().mirror_hosts)):
            self._wait_for_mirror(node)

    def _wait_for_mirror(self, node: int) -> None:
        """A node may have replaced the mirrors of the layout, so those of any host count."""
        system, layout = self._system, self._system.get_layout()
        states = [system.get_host(index).state for index in self._all_indexes]
        store_state = states[system.get_daemon_index(layout, layout.node_hosts[node])]
        directories = [state.mirror_directory / str(node) for state in states]
        store_directory = store_state.get_store_directory(layout.node_names[node])
        sequence = wait_until(partial(_read_last_sequence, store_directory), "the store is read")
        wait_until(
            lambda: (
                sum(_read_last_sequence(path) >= sequence for path in directories)
                >= len(layout.get_mirrors(node))
            ),
            f"the mirrors of node {node} have frame {sequence}",
        )

    def _is_replaceable(self, index: int) -> bool:
        """Return whether other hosts have a replica of each store of daemon `index`."""
        return self._system.has_mirrors or not self._list_nodes(index)

    def _list_nodes(self, index: int) -> list[int]:
        return self._system.get_host(index).state.read_assignment().get_nodes()

    def _expect_exception(self, pattern: str) -> None:
        testbed = self._system.testbed
        testbed.expected_exception = "|".join(filter(None, [testbed.expected_exception, pattern]))

    def _supervise_for(self, duration: float) -> None:
        deadline = time.monotonic() + duration
        while time.monotonic() < deadline:
            self._system.supervise_processes()
            time.sleep(0.05)

    def _restart_launcher(self, *options: object) -> None:
        """Only this `resume` gets `options`; one that follows its failure does not."""
        launcher = self._system.launcher
        launcher.kill_process()
        arguments = launcher.arguments
        launcher.arguments += options
        launcher.start_process()
        launcher.arguments = arguments

    def _change_hosts(self, indexes: list[int], *options: object) -> None:
        """Require that one `resume` continues the run on the daemons with `indexes`."""
        system = self._system
        self._restart_launcher("--hosts", system.write_hosts_file(indexes), *options)
        expected_names = [system.daemon_directories[index].name for index in indexes]

        def has_changed() -> bool:
            launcher = system.launcher
            assert launcher.process.poll() is None, launcher.log_path.read_text()[-2000:]
            with contextlib.suppress(FileNotFoundError):
                if (system.run_directory / "endpoints.json").exists():
                    manifest = read_manifest(system.run_directory)
                    names = sorted(host.name for host in manifest.layout.hosts)
                    return manifest.is_deployed and names == expected_names
            return False

        wait_until(has_changed, f"the run continues on {expected_names}")

    @contextlib.contextmanager
    def _keep_host_dead(self, index: int) -> Iterator[Path]:
        """Yield the directory of daemon `index`; afterwards, start it and another `resume`."""
        system = self._system
        system.daemons[index].kill_process()
        system.get_host(index).kill_processes()
        system.get_host(index).state.remove_version_directory()
        system.testbed.scan_logs()
        yield (directory := system.daemon_directories[index])
        subprocess.run(["sync", "--file-system", directory.parent], check=True)
        system.daemons[index].start_process()
        self._restart_launcher()

    @contextlib.contextmanager
    def _pause_hosts(self, indexes: list[int]) -> Iterator[None]:
        """To the other hosts, this is a partition. The paused processes keep all their state."""
        system = self._system
        resume_daemons = [system.daemons[index].pause_process() for index in indexes]
        states = [system.get_host(index).state for index in indexes]
        for state in states:
            signal_processes(state, signal.SIGSTOP)
        yield
        for state in states:
            signal_processes(state, signal.SIGCONT)
        self._supervise_for(self._random.uniform(0, 1))  # the nodes run before their daemon knows
        for resume_daemon in resume_daemons:
            resume_daemon()

    def _cut_power(self, indexes: list[int]) -> bool:
        """Stop the processes first, so that none of them observes an I/O error."""
        system = self._system
        system.testbed.scan_logs()
        # On one machine, the clients read the run directory from the same disk.
        services = [system.daemons[index] for index in indexes] if system.daemons else []
        services = services or [system.launcher, *system.clients.values()]
        states = [system.get_host(index).state for index in indexes]
        for service in services:
            service.pause_process()
        for state in states:
            signal_processes(state, signal.SIGSTOP)
        locks = [lock for state in states for lock in list_process_locks(state)]
        # After the shutdown, a lock on the disk can no longer be opened.
        supervisor_pids = [state.supervisor_lock.get_holder() for state in states]
        for index in indexes:
            shut_down_disk(system.disks[index])
        for pid in filter(None, supervisor_pids):
            os.killpg(pid, signal.SIGKILL)
        for service in services:
            service.kill_process()
        kill_holders([lock for lock in locks if lock.path.suffix == ".process"])
        for index, state in zip(indexes, states, strict=True):
            shutil.rmtree(state.runtime_directory, ignore_errors=True)
            state.remove_version_directory()
            remount_disk(system.disks[index])
        for service in services:
            service.start_process()
        return True

    def _erase_disk(self, index: int) -> bool:
        if not self._is_replaceable(index):
            return False
        with self._keep_host_dead(index) as directory:
            shutil.rmtree(directory)
        return True

    def _restore_disk(self, index: int) -> bool:
        """A store without a mirror must fail the run, until its current disk returns."""
        system = self._system
        is_replaceable = self._is_replaceable(index)
        # Files change and vanish during the copy, as they do during a real backup.
        arguments = ["cp", "-a", system.daemon_directories[index], self._backup_path]
        subprocess.run(arguments, stderr=subprocess.DEVNULL)
        self._supervise_for(BACKUP_AGE_S)
        with self._keep_host_dead(index) as directory:
            current_path = directory.rename(directory.with_name("current"))
            if is_replaceable:
                shutil.rmtree(current_path)
            subprocess.run(["mv", self._backup_path, directory], check=True)
        if not is_replaceable:
            self._require_failure(index)
            with self._keep_host_dead(index) as directory:
                shutil.rmtree(directory)
                current_path.rename(directory)
        return True

    def _require_failure(self, index: int) -> None:
        system = self._system
        directory = re.escape(str(system.daemon_directories[index].parent))
        # A backup of a store that was being written can also be corrupt.
        self._expect_exception(rf"^\w*StoreError: .*{directory}/")

        def read_final_state() -> str | None:
            state = get_run_status(system.run_directory).state
            has_exited = system.launcher.process.poll() is not None
            return (
                state
                if state in ("running", "paused") or (state == "failed" and has_exited)
                else None
            )

        if wait_until(read_final_state, "the run on the old disk fails") != "failed":
            self.violations.append(Violation("witness", f"host {index} ran on its old disk"))

    def _omit_paused_host(self, index: int) -> bool:
        """Continue without a host, whose processes then return. A majority needs no `--force`."""
        system = self._system
        others = [other for other in self._all_indexes if other != index]
        if not self._is_replaceable(index):
            return False
        state, nodes = system.get_host(index).state, self._list_nodes(index)
        self._expect_exception(rf"^FencedError: .* its epoch is {system.get_layout().epoch}, but")
        with self._pause_hosts([index]):
            for listener in system.run_config.tcpcl_listeners:  # its successor needs the port
                if listener.node in nodes:
                    kill_holders([state.get_node_lock(listener.node)])
            self._change_hosts(others, *self._random.choice([[], ["--force"]]))
            system.wait_until_running()
        self._supervise_for(self._random.uniform(0, MAX_OMISSION_S))
        self._change_hosts(self._all_indexes)
        return True

    def _resume_minority(self, index: int) -> bool:
        """A copy of the run directory and one host must not begin an epoch."""
        system = self._system
        ignore = shutil.ignore_patterns(".*")  # temporary files, which the launcher renames
        shutil.copytree(
            system.run_directory, self._backup_path, ignore=ignore, ignore_dangling_symlinks=True
        )
        state = system.get_host(index).state
        with self._pause_hosts([other for other in self._all_indexes if other != index]):
            assignment = state.read_assignment()
            arguments = ("resume", self._backup_path, "--hosts", system.write_hosts_file([index]))
            process = system.start_command("minority", *arguments).process
            wait_until(
                lambda: process.poll() is not None or state.read_assignment() != assignment,
                "the `resume` of a minority ends",
            )
            if process.poll() != 2 or state.read_assignment() != assignment:
                detail = f"`resume` on host {index} alone has exit status {process.poll()}"
                self.violations.append(Violation("majority", detail))
                process.kill()
        shutil.rmtree(self._backup_path)
        return True

    def _rebuild_run_directory(self, index: int) -> bool:
        """Rebuild it from all hosts. An epoch with an empty disk then gives it a vote again."""
        system = self._system
        if len(self._all_indexes) < 3 or not self._is_replaceable(index):
            return False
        system.launcher.kill_process()
        system.testbed.scan_logs()
        writers = [*system.clients.values(), *system.operators.values()]
        resume_clients = [client.pause_process() for client in writers]
        shutil.rmtree(system.run_directory)
        self._change_hosts(self._all_indexes)
        for resume_client in resume_clients:
            resume_client()
        system.wait_until_running()
        return self._erase_disk(index)
