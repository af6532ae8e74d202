import os
import subprocess
import sys

SCRIPT = """
from lighttime.protocol.ltp.events import Reservation

for depth in range(120):
    item = Reservation(0, 0)
    for _ in range(depth):
        item = [item]
    del item
"""


def test_deeply_nested_acyclic_object_is_freed_without_heap_corruption():
    """Only the compiled class lacks a GC header; see `remove_acyclic_trashcans` in setup.py."""
    environment = os.environ | {"PYTHONMALLOC": "debug"}
    subprocess.run([sys.executable, "-c", SCRIPT], env=environment, check=True)
