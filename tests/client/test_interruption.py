"""Ctrl-C ends `recv` wherever it arrives."""

import subprocess
import sys

from tests.support.cluster import TIMEOUT_S

# Python ignores an exception in a ctypes callback, such as those of llvmlite.
PROGRAM = """
import ctypes, signal, sys, time
from lighttime.cli import main, recv

def wait_after_interrupt(*arguments, **options):
    ctypes.CFUNCTYPE(None)(lambda: signal.raise_signal(signal.SIGINT))()
    time.sleep(10)
    sys.exit(0)

signal.signal(signal.SIGINT, signal.default_int_handler)
recv.Client = wait_after_interrupt
main.main(["recv", "run", "--endpoint", "earth", "--reports"])
"""


def test_interrupt_in_a_callback_ends_the_command():
    command = [sys.executable, "-c", PROGRAM]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT_S, check=False)
    assert result.returncode == 130 and b"KeyboardInterrupt" not in result.stderr
