import subprocess
import sys

SCRIPT = """
import multiprocessing, os, signal, threading
from lighttime.replay.runner import _start_fork_server

signal.signal(signal.SIGINT, lambda *_: None)
_start_fork_server()
process = multiprocessing.get_context("forkserver").Process(target=int)
thread = threading.Thread(target=process.start)
thread.start()
while thread.is_alive():
    os.killpg(os.getpid(), signal.SIGINT)
    thread.join(0.05)
process.join()
print(process.exitcode)
"""


def test_fork_server_survives_interrupts_during_its_imports():
    result = subprocess.run(
        [sys.executable, "-c", SCRIPT],
        capture_output=True,
        text=True,
        start_new_session=True,
        timeout=120,
        check=False,
    )
    assert (result.stdout, result.stderr) == ("0\n", "")
