import os
import re
import subprocess
import sys

import pytest

from lighttime.plan.huge_pages import HUGE_PAGES_VARIABLE, find_code_pages, get_huge_page_size

MAPS = b"""\
00400000-0041f000 r--p 00000000 fe:00 1 /usr/bin/python3.11
0041f000-006d2000 r-xp 0001f000 fe:00 1 /usr/bin/python3.11
006d2000-00a45000 r--p 002d2000 fe:00 1 /usr/bin/python3.11
00a45000-00c84000 rw-p 00645000 fe:00 1 /usr/bin/python3.11
10100000-10700000 r-xp 00000000 fe:00 2 /a b/lighttime_compiled__mypyc.cpython-311.so
10700000-10900000 rw-p 00600000 fe:00 2 /a b/lighttime_compiled__mypyc.cpython-311.so
20000000-20100000 r-xp 00000000 fe:00 3 /lib/libpython3.11.so.1.0
20100000-20180000 ---p 00100000 fe:00 3 /lib/libpython3.11.so.1.0
20180000-20400000 r--p 00180000 fe:00 3 /lib/libpython3.11.so.1.0
30000000-34000000 r-xp 00000000 fe:00 4 /lib/python3.11/libllvmlite.so
"""

REMAP_SCRIPT = """
import ctypes, pathlib
from lighttime.plan import huge_pages
def list_pages():
    return huge_pages.find_code_pages(pathlib.Path("/proc/self/maps").read_bytes(), 2 << 20)
pages = list_pages()
def read_code():
    return [ctypes.string_at(part.start, len(part)) for parts in pages.values() for part in parts]
code = read_code()
huge_pages.remap_code_to_huge_pages()
assert read_code() == code
print(len(pages), len(list_pages()))
"""

COLLAPSE_SCRIPT = """
import mmap, pathlib, re
from lighttime.plan.huge_pages import HeapCollapser
def get_megabytes(field):
    rollup = pathlib.Path("/proc/self/smaps_rollup").read_text()
    return int(re.search(field + r": +([0-9]+)", rollup)[1]) >> 10
values = list(range(2_000_000))
sparse = mmap.mmap(-1, 256 << 20, mmap.MAP_PRIVATE)
sparse[:: 1 << 20] = bytes(range(256))
huge_size, resident_size = get_megabytes("AnonHugePages"), get_megabytes("Rss")
HeapCollapser().collapse_if_grown()
print(huge_size, get_megabytes("AnonHugePages"), get_megabytes("Rss") - resident_size)
assert values == list(range(2_000_000)) and sparse[:: 1 << 20] == bytes(range(256))
"""

SHARING_SCRIPT = """
import os, pathlib, re
from lighttime.plan.huge_pages import collapse_shared_memory, map_shared_memory
memory = map_shared_memory((8 << 20) - 1)
memory[5] = 1
if not os.fork():
    memory[6] = 2
    collapse_shared_memory(memory)
    memory[-1] = 3
    os._exit(0)
os.wait()
assert bytes(memory) == bytes([0, 0, 0, 0, 0, 1, 2]).ljust((8 << 20) - 1, bytes(1)) + bytes([3])
rollup = pathlib.Path("/proc/self/smaps_rollup").read_text()
print(int(re.search("ShmemPmdMapped: +([0-9]+)", rollup)[1]) >> 10)
"""


def run_script(script, variable_value):
    """Return the integers that `script` prints in a new interpreter."""
    environment = os.environ | {HUGE_PAGES_VARIABLE: variable_value}
    output = subprocess.check_output([sys.executable, "-c", script], env=environment)
    return tuple(map(int, output.split()))


def test_code_pages_exclude_writable_data_and_other_libraries():
    pages = find_code_pages(MAPS, 0x200000)
    assert list(pages) == [0x400000, 0x600000, 0x10200000, 0x10400000, 0x20000000]
    assert pages[0x20000000] == [range(0x20000000, 0x20100000), range(0x20180000, 0x20200000)]


def test_remapping_preserves_the_code_and_can_be_disabled():
    page_count, remaining_count = run_script(REMAP_SCRIPT, "0")
    assert remaining_count == page_count
    if get_huge_page_size():
        assert run_script(REMAP_SCRIPT, "1")[1] == 0


def can_collapse_pages():
    kernel_version = tuple(map(int, re.findall(r"\d+", os.uname().release)[:2]))
    return get_huge_page_size() and kernel_version >= (6, 1)


def test_collapse_of_shared_memory_keeps_its_content_and_serves_other_processes():
    run_script(SHARING_SCRIPT, "0")
    (huge_megabytes,) = run_script(SHARING_SCRIPT, "1")
    assert huge_megabytes or not can_collapse_pages()


def test_collapse_covers_the_heap_and_skips_sparse_mappings():
    if not can_collapse_pages():
        pytest.skip("the kernel cannot collapse huge pages")
    _, huge_megabytes, added_megabytes = run_script(COLLAPSE_SCRIPT, "1")
    assert huge_megabytes > 50
    assert added_megabytes < 10


def test_collapse_can_be_disabled():
    initial_megabytes, huge_megabytes, _ = run_script(COLLAPSE_SCRIPT, "0")
    assert huge_megabytes < initial_megabytes + 50
