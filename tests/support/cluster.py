"""Runs `lighttime` commands and host daemons as real processes, and injects faults into them."""

import contextlib
import json
import os
import re
import signal
import socket
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path

from lighttime.cluster.durable_files import read_record
from lighttime.cluster.launch.status import get_run_status
from lighttime.cluster.local.local_host import LocalHost
from lighttime.cluster.local.process_lock import is_process_alive
from lighttime.cluster.local.stack_dumps import DUMP_SIGNAL
from lighttime.cluster.placement.layout import Assignment
from lighttime.migrations.run_records import migrate_run_record

TIMEOUT_S = 120
LOG_TAIL_LENGTH = 6000
OPEN_TESTBEDS = []
# A node that ends with a `StoreError` logs it without a traceback.
EXCEPTION_PATTERN = re.compile(r"Traceback .*\n(?: .*\n)+.*|(?<=\d: )\w+Error: .*")
LOG_PATTERNS = ("command-*.txt", "logs/*", "*/logs/*", "*/*/logs/*", "**/runs/*/logs/*")


def describe_timeout(description):
    """Print the diagnostics of all testbeds, which pytest shows, and return the failure message."""
    for testbed in OPEN_TESTBEDS:
        testbed.print_diagnostics()
    return f"timed out waiting until {description}"


def wait_until(predicate, description):
    """Return the first true result of `predicate`."""
    deadline, delay = time.monotonic() + TIMEOUT_S, 0.005
    while not (result := predicate()):
        assert time.monotonic() < deadline, describe_timeout(description)
        time.sleep(delay)
        delay = min(2 * delay, 0.1)
    return result


def wait_for_status(run_directory, state, predicate=lambda status: True):
    def match_status():
        if not (run_directory / "run.json").exists():
            return None
        status = get_run_status(run_directory)
        assert status.state == state or status.state not in ("finished", "stopped"), status
        return status.state == state and predicate(status) and status

    return wait_until(match_status, f"the run is {state}")


def wait_for_phase(host, phase):
    wait_until(
        lambda: {node.phase for node in host.get_status().nodes} == {phase},
        f"the nodes in {host.state.directory} have phase {phase}",
    )


@contextlib.contextmanager
def reserve_port():
    """Yield a loopback port that a server can bind, but that the kernel assigns to no socket."""
    with socket.socket() as reservation:
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        reservation.bind(("127.0.0.1", 0))
        yield reservation.getsockname()[1]


def get_node_pids(status):
    return {node.name: node.pid for node in status.nodes}


def kill_process(pid):
    os.kill(pid, signal.SIGKILL)
    wait_until(lambda: not is_process_alive(pid), f"process {pid} is dead")


def read_summary(run_directory):
    return json.loads((run_directory / "summary.json").read_text())


def find_local_hosts(directory):
    """Return a handle on each host's part of each run under `directory`."""
    return [
        LocalHost(path.parents[1], read_record(path, Assignment, migrate_run_record).layout.run_id)
        for prefix in ("", "*/", "runs/*/", "*/runs/*/")
        for path in sorted(directory.glob(f"{prefix}control/assignment.json"))
    ]


def print_log_tails(paths):
    for path in filter(Path.is_file, paths):
        print(f"== {path}\n{path.read_text(errors='replace')[-LOG_TAIL_LENGTH:]}")


@dataclass
class Command:
    process: subprocess.Popen
    output_path: Path

    def read_output(self):
        return self.output_path.read_text()

    def wait_for_exit(self, expected_status=0):
        """Check the exit status and return the output."""
        with contextlib.suppress(subprocess.TimeoutExpired):
            self.process.wait(TIMEOUT_S)
        assert self.process.returncode is not None, describe_timeout(f"{self.process.args} exits")
        assert self.process.returncode == expected_status, self.read_output()
        return self.read_output()

    def kill(self):
        self.process.kill()
        self.process.wait()


@dataclass
class Daemon:
    command: Command
    directory: Path
    port: int

    def cut_power(self):
        """Kill the daemon and all its processes, and erase their shared memory."""
        process = self.command.process
        process.send_signal(signal.SIGSTOP)
        # A supervisor that is still starting holds no lock, so `kill_processes` would miss it.
        paths = Path(f"/proc/{process.pid}/task").glob("*/children")
        for path in paths if process.returncode is None else ():  # a reaped pid may be reused
            with contextlib.suppress(FileNotFoundError, ProcessLookupError):
                for pid in path.read_text().split():
                    os.kill(int(pid), signal.SIGKILL)
        self.command.kill()
        for host in find_local_hosts(self.directory):
            host.kill_processes()
            host.state.remove_version_directory()


class Testbed(contextlib.AbstractContextManager):
    """Starts commands; on exit, kills them and every run under `directory`.

    It then fails if any process has logged an exception that `expected_exception` does not match.
    """

    __test__ = False

    def __init__(self, directory):
        self.directory = directory
        self.key_file = self.write_key("cluster.key", "0123456789abcdef-test")
        self.expected_exception = None  # a regular expression
        self.failover_timeout = "1 h"  # of later hosts files; by default, a lost host freezes a run
        self._exceptions = set()
        self._taken_exceptions = set()
        self._commands = []
        self._reservations = contextlib.ExitStack()

    def __enter__(self):
        OPEN_TESTBEDS.append(self)
        return self

    def __exit__(self, _type, error, _traceback):
        OPEN_TESTBEDS.remove(self)
        for command in self._commands:
            command.kill()
        for host in find_local_hosts(self.directory):
            host.kill_nodes(host.get_status().epoch)
            host.state.remove_version_directory()
        self._reservations.close()
        exceptions = "\n".join(self.take_exceptions())
        if exceptions and error is not None:
            error.add_note(exceptions)
        else:
            assert not exceptions, exceptions

    def scan_logs(self):
        """Record the logged exceptions. Call it before a fault erases a host's logs."""
        for path in {path for pattern in LOG_PATTERNS for path in self.directory.glob(pattern)}:
            with contextlib.suppress(FileNotFoundError):  # a finished run deletes its empty logs
                text = path.read_text(errors="replace") if path.is_file() else ""
                self._exceptions.update((path, match) for match in EXCEPTION_PATTERN.findall(text))

    def take_exceptions(self):
        """Return the unexpected exceptions in all logs. Later calls do not return them again."""
        self.scan_logs()
        exceptions = sorted(self._exceptions - self._taken_exceptions)
        self._taken_exceptions.update(exceptions)
        return [
            f"{path}: {text}"
            for path, text in exceptions
            if not (self.expected_exception and re.search(self.expected_exception, text))
        ]

    def print_diagnostics(self):
        """Print each host's status, the stacks of all processes and the end of each log."""
        for command in self._commands:
            if {"host", "run", "resume", "stop"} & set(command.process.args[:4]):
                command.process.send_signal(DUMP_SIGNAL)
        for host in find_local_hosts(self.directory):
            print_log_tails(host.state.log_directory.glob("*"))
            print(host.get_status(inspect_processes=True), host.collect_stacks(), sep="\n")
        print_log_tails(command.output_path for command in self._commands)

    def reserve_port(self):
        return self._reservations.enter_context(reserve_port())

    def write_key(self, name, text):
        path = self.directory / name
        path.touch(0o600)
        path.write_text(f"{text}\n")
        return path

    def start_command(self, *arguments):
        output_path = self.directory / f"command-{len(self._commands)}.txt"
        with output_path.open("wb") as output:
            process = subprocess.Popen(
                [sys.executable, "-m", "lighttime", *map(str, arguments)],
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                cwd=self.directory,
                env={**os.environ, "XDG_CONFIG_HOME": str(self.directory / "config")},
            )
        self._commands.append(Command(process, output_path))
        return self._commands[-1]

    def run_command(self, *arguments, expected_status=0):
        return self.start_command(*arguments).wait_for_exit(expected_status)

    def start_daemon(self, name, port=None, address="127.0.0.1"):
        """The default `port` stays reserved while the daemon is dead."""
        port = self.reserve_port() if port is None else port
        directory = self.directory / name
        options = ("--address", address, "--port", port, "--directory", directory)
        command = self.start_command("host", *options, "--key-file", self.key_file)
        match = wait_until(
            lambda: re.search(r"Listening on \S+ port (\d+)|error.*", command.read_output()),
            f"daemon {name} listens",
        )
        assert match[1], match[0]
        return Daemon(command, directory, int(match[1]))

    def write_hosts_file(self, daemons, key_file=None):
        path = self.directory / "hosts.toml"
        tables = [
            f'[[hosts]]\nname = "{daemon.directory.name}"\naddress = "127.0.0.1"\n'
            f"port = {daemon.port}\nweight = 1\n"
            for daemon in daemons
        ]
        lines = [
            f'key_file = "{(key_file or self.key_file).name}"',
            f'failover_timeout = "{self.failover_timeout}"',
        ]
        path.write_text("\n".join([*lines, *tables]))
        return path


def start_cluster(testbed, scenario_directory, host_count, speed):
    """Return the daemons by name, and the launcher of a run in `testbed.directory / "run"`."""
    daemons = {name: testbed.start_daemon(name) for name in ["a", "b", "c"][:host_count]}
    hosts_path = testbed.write_hosts_file(daemons.values())
    arguments = ("--out", "run", "--hosts", hosts_path, "--speed", speed)
    return daemons, testbed.start_command("run", scenario_directory, *arguments)
