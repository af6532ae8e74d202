import os
import subprocess
import sys
from unittest.mock import Mock

import pytest

from lighttime.cluster.local import stack_dumps
from lighttime.cluster.local.stack_dumps import DUMP_SIGNAL, FORCED_DUMP_SIGNAL
from tests.support.cluster import TIMEOUT_S

SCRIPT = """
import signal, sys
from lighttime.cluster.local.stack_dumps import DUMP_SIGNAL, enable_stack_dumps

enable_stack_dumps()
if sys.argv[1] == "unresponsive":
    signal.pthread_sigmask(signal.SIG_BLOCK, [DUMP_SIGNAL])
print(flush=True)
while True:
    signal.sigtimedwait([], 0.05)
"""


@pytest.mark.parametrize(
    ("state", "expected_signals"),
    [("responsive", [DUMP_SIGNAL]), ("unresponsive", [DUMP_SIGNAL, FORCED_DUMP_SIGNAL])],
)
def test_dump_is_forced_only_in_an_unresponsive_process(
    tmp_path, monkeypatch, state, expected_signals
):
    sent_signals = []

    def send_signal(pid, signal_number):
        sent_signals.append(signal_number)
        timeout = TIMEOUT_S if signal_number == expected_signals[-1] else 0
        monkeypatch.setattr(stack_dumps, "_DUMP_TIMEOUT_S", timeout)
        os.kill(pid, signal_number)

    monkeypatch.setattr(stack_dumps, "os", Mock(kill=send_signal, SEEK_END=os.SEEK_END))
    log_path = tmp_path / "log"
    command = [sys.executable, "-c", SCRIPT, state]
    with (
        log_path.open("ab") as log,
        subprocess.Popen(command, stdout=subprocess.PIPE, stderr=log) as process,
    ):
        try:
            process.stdout.readline()
            assert "thread" in stack_dumps._request_dump(process.pid, log_path).lower()
        finally:
            process.kill()
    assert sent_signals == expected_signals


THREADED_SCRIPT = """
import threading, time
from lighttime.cluster.local.stack_dumps import enable_stack_dumps

def block_second_thread():
    print(flush=True)
    time.sleep(1000)

enable_stack_dumps()
threading.Thread(target=block_second_thread).start()
time.sleep(1000)
"""


def test_forced_dump_reads_only_the_frames_of_the_interrupted_thread():
    command = [sys.executable, "-c", THREADED_SCRIPT]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
        try:
            process.stdout.readline()
            stack_dumps._force_dumps(process.pid)
            lines = iter(process.stderr.readline, b"")
            assert next(lines).startswith(b"Stack")  # a dump of all threads starts with "Thread"
            assert any(b"block_second_thread" in line for line in lines)
        finally:
            process.kill()
