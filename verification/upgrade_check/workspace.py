"""The directory and the processes of one case, which has a worker process of its own."""

import contextlib
import ctypes
import json
import os
import shutil
import signal
import subprocess
import sys
import time
import traceback
from pathlib import Path

from tests.support.cluster import find_local_hosts, reserve_port

CURRENT_PROGRAM = (sys.executable, "-m", "lighttime")
TIMEOUT_S = 400
PR_SET_CHILD_SUBREAPER = 36


def wait_until(predicate, description):
    deadline = time.monotonic() + TIMEOUT_S
    while not (result := predicate()):
        assert time.monotonic() < deadline, f"timed out waiting until {description}"
        time.sleep(0.2)
    return result


def list_descendants(pid):
    children = []
    for path in Path(f"/proc/{pid}/task").glob("*/children"):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            children += map(int, path.read_text().split())
    return [*children, *(other for child in children for other in list_descendants(child))]


class Workspace(contextlib.AbstractContextManager):
    """As a subreaper, the worker remains the ancestor of every process that a command detaches."""

    def __init__(self, directory):
        assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
        directory.mkdir(parents=True)
        os.chdir(directory)
        os.environ["XDG_CONFIG_HOME"] = str(directory / "config")
        self.directory = directory
        self._command_count = 0
        self._ports = {}  # by host name
        self._daemons = {}  # by host name
        self._reservations = contextlib.ExitStack()

    def __exit__(self, *_):
        self.kill_processes()
        self._reservations.close()
        for host in find_local_hosts(self.directory):
            host.state.remove_version_directory()

    def start_command(self, program, *arguments):
        self._command_count += 1
        path = self.directory / f"command-{self._command_count:02}-{arguments[0]}.txt"
        with path.open("wb") as output:
            command = [*program, *map(str, arguments)]
            process = subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=output, stderr=output
            )
        process.output_path = path
        return process

    def wait_for_exit(self, process, statuses=(0,)):
        """Return the output of `process`, whose exit status must be in `statuses`."""
        status, output = process.wait(TIMEOUT_S), process.output_path.read_text()
        assert status in statuses and "Traceback" not in output, (
            f"{process.output_path.name} has exit status {status}: {output[-1500:]}"
        )
        return output

    def run_command(self, program, *arguments, statuses=(0,)):
        return self.wait_for_exit(self.start_command(program, *arguments), statuses)

    def get_status(self, program):
        return json.loads(self.run_command(program, "status", "run", "--json", statuses=(0, 1)))

    def wait_for_plan_time(self, program, launcher, min_time_s):
        def has_reached_time():
            assert launcher.poll() is None, f"exited: {launcher.output_path.read_text()[-1500:]}"
            if not Path("run/run.json").exists():
                return False
            status = self.get_status(program)
            return status["state"] == "running" and status["plan_time_s"] >= min_time_s

        wait_until(has_reached_time, f"the plan time is {min_time_s} s")

    def start_daemons(self, programs):
        """Start one host per program, and write `hosts.toml`. A host keeps its port and disk."""
        Path("cluster.key").touch(0o600)
        Path("cluster.key").write_text("0123456789abcdef-upgrade\n")
        lines = ['key_file = "cluster.key"']
        for name, program in zip("abc", programs, strict=False):
            if name not in self._ports:
                self._ports[name] = self._reservations.enter_context(reserve_port())
            port = self._ports[name]
            options = ("--port", port, "--directory", name, "--key-file", "cluster.key")
            self._daemons[name] = self.start_command(program, "host", *options)
            lines.append(f'[[hosts]]\nname = "{name}"\naddress = "127.0.0.1"\nport = {port}')
            lines.append("weight = 1")
        Path("hosts.toml").write_text("\n".join(lines))
        paths = [daemon.output_path for daemon in self._daemons.values()]
        wait_until(lambda: all("Listening" in path.read_text() for path in paths), "hosts listen")

    def terminate_daemons(self):
        for daemon in self._daemons.values():
            daemon.terminate()
        for daemon in self._daemons.values():
            daemon.wait(TIMEOUT_S)

    def kill_processes(self):
        """Kill every process of this case. They are stopped first, so that none reacts."""
        while pids := list_descendants(os.getpid()):
            for signal_number in (signal.SIGSTOP, signal.SIGKILL):
                for pid in pids:
                    with contextlib.suppress(ProcessLookupError):
                        os.kill(pid, signal_number)
            with contextlib.suppress(ChildProcessError):
                while os.waitpid(-1, os.WNOHANG)[0]:
                    pass
            time.sleep(0.05)


def run_case(check, program, directory):
    """Return the traceback of a failure, whose `directory` is kept."""
    try:
        with Workspace(directory) as workspace:
            check(workspace, (program,))
    except Exception:
        return traceback.format_exc()
    shutil.rmtree(directory)
    return None
