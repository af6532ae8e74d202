"""A Python module that runs as a restartable process."""

import signal
import subprocess
import sys
from collections.abc import Callable, Sequence
from pathlib import Path

REPOSITORY_ROOT = Path(__file__).parents[2]


class Service:
    """`is_killed` and `is_paused` distinguish injected faults from failures."""

    def __init__(self, log_path: Path, *arguments: object, prefix: Sequence[str] = ()) -> None:
        self.log_path = log_path
        self._prefix = prefix
        self.arguments = arguments
        self.start_process()

    def start_process(self) -> None:
        self.is_killed = self.is_paused = False
        with self.log_path.open("ab") as log:
            self.process = subprocess.Popen(
                [
                    *self._prefix,
                    sys.executable,
                    "-X",
                    "faulthandler",
                    "-m",
                    *map(str, self.arguments),
                ],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                cwd=REPOSITORY_ROOT,
            )

    def kill_process(self) -> None:
        was_running = self.process.poll() is None
        self.process.kill()
        self.is_killed |= self.process.wait() == -signal.SIGKILL and was_running

    def pause_process(self) -> Callable[[], None]:
        """Stop the process; return a function that resumes it, unless it has been replaced."""
        process = self.process
        process.send_signal(signal.SIGSTOP)
        self.is_paused = True

        def resume_process() -> None:
            if process is self.process:
                process.send_signal(signal.SIGCONT)
                self.is_paused = False

        return resume_process
