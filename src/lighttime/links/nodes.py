"""Runs the nodes of an export with its start script, where no other program can reach them."""

import select
import shutil
import socket
import subprocess
import sys
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from time import time_ns
from typing import Final

from lighttime.links.relay import Clock
from lighttime.plan.errors import InputError
from lighttime.tuner.export.start_script import OVERLAY_NAME, SCRIPT_NAME

LOG_NAME: Final = "output.log"
_QUOTED_LINE_COUNT: Final = 5
_POLL_SECONDS: Final = 0.1
# What the programs leave in an export that was started by hand.
_STATE_PATTERNS: Final = ("ion_nodes", "ion.log", "*.sdr", "*.sdrlog", "*.store", "received-*")


def copy_export(export_directory: Path, directory: Path) -> None:
    ignore = shutil.ignore_patterns(OVERLAY_NAME, *_STATE_PATTERNS)
    shutil.copytree(export_directory, directory, ignore=ignore)
    shutil.copytree(export_directory / OVERLAY_NAME, directory, dirs_exist_ok=True)


class Nodes(ExitStack):
    """The script in `directory`, in a network namespace. On exit, or with this process, it ends."""

    def __init__(self, directory: Path, speed: float, socket_count: int) -> None:
        super().__init__()
        self._log_path, self._speed = directory / LOG_NAME, speed
        self._channel, child_channel = map(self.enter_context, socket.socketpair())
        command = ["unshare", "--map-root-user", "--net", sys.executable, "-P", "-m"]
        command += ["lighttime.links.namespace", str(child_channel.fileno()), str(socket_count)]
        with child_channel, self._log_path.open("wb") as log:
            self._process = subprocess.Popen(
                [*command, "bash", SCRIPT_NAME, str(speed).removesuffix(".0")],
                cwd=directory,
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=log,
                pass_fds=[child_channel.fileno()],
                start_new_session=True,
            )
        self.enter_context(self._process)
        self.callback(self._process.kill)

    @property
    def process_id(self) -> int:
        return self._process.pid

    def _read_last_lines(self) -> list[str]:
        return self._log_path.read_text(errors="replace").splitlines()[-_QUOTED_LINE_COUNT:]

    def _build_start_error(self) -> InputError:
        return InputError(f"{self._log_path}: the nodes did not start", *self._read_last_lines())

    def receive_socket(self) -> socket.socket:
        """Return one of the `socket_count` UDP sockets in the nodes' namespace."""
        if descriptors := socket.recv_fds(self._channel, 1, 1)[1]:
            return socket.socket(fileno=descriptors[0])
        raise self._build_start_error()

    def start(self, should_stop: Callable[[], bool]) -> Clock:
        """Start the script, and return the clock of its nodes once they are ready."""
        output = self._process.stdout
        assert output is not None
        self._channel.send(b"\0")
        poller = select.poll()
        poller.register(output)
        while not poller.poll(_POLL_SECONDS * 1000):
            if should_stop():
                raise InterruptedError("stopped before the nodes were ready")
        if not (line := output.readline()):
            raise self._build_start_error()
        return Clock(time_ns() + int(int(line) * 1000 / self._speed), self._speed)

    def stop(self) -> str | None:
        """End the nodes. Return the cause if one of the script's programs had ended earlier."""
        assert self._process.stdin is not None
        self._process.stdin.close()
        if self._process.wait():
            return f"{self._log_path}: {''.join(self._read_last_lines()[-1:])}"
        return None
