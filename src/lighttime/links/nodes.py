"""Runs the nodes of an export with its start script."""

import shutil
import subprocess
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from time import time_ns
from typing import Final

from lighttime.links.relay import Clock
from lighttime.plan.errors import InputError
from lighttime.tuner.export.start_script import OVERLAY_NAME, SCRIPT_NAME

LOG_NAME: Final = "output.log"
_QUOTED_LINE_COUNT: Final = 5


def copy_export(export_directory: Path, directory: Path) -> None:
    shutil.copytree(export_directory, directory, ignore=shutil.ignore_patterns(OVERLAY_NAME))
    shutil.copytree(export_directory / OVERLAY_NAME, directory, dirs_exist_ok=True)


@contextmanager
def run_nodes(directory: Path, speed: float) -> Iterator[Clock]:
    """Start the script in `directory`, and yield the clock of its nodes."""
    log_path = directory / LOG_NAME
    with (
        log_path.open("wb") as log,
        subprocess.Popen(
            ["bash", SCRIPT_NAME, str(speed).removesuffix(".0")],
            cwd=directory,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            start_new_session=True,
        ) as process,
    ):
        assert process.stdout is not None
        try:
            line = process.stdout.readline()
        except KeyboardInterrupt:
            process.kill()
            raise
        if not line:
            lines = log_path.read_text(errors="replace").splitlines()[-_QUOTED_LINE_COUNT:]
            raise InputError(f"{log_path}: the nodes did not start", *lines)
        yield Clock(time_ns() + int(int(line) * 1000 / speed), speed)
