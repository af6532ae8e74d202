import os
import subprocess
import sys

from lighttime.plan.huge_pages import HUGE_PAGES_VARIABLE, find_code_pages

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


def count_file_backed_pages(variable_value):
    """Return the counts before and after the remapping, in a new interpreter."""
    environment = os.environ | {HUGE_PAGES_VARIABLE: variable_value}
    output = subprocess.check_output([sys.executable, "-c", REMAP_SCRIPT], env=environment)
    return tuple(map(int, output.split()))


def test_code_pages_exclude_writable_data_and_other_libraries():
    pages = find_code_pages(MAPS, 0x200000)
    assert list(pages) == [0x400000, 0x600000, 0x10200000, 0x10400000, 0x20000000]
    assert pages[0x20000000] == [range(0x20000000, 0x20100000), range(0x20180000, 0x20200000)]


def test_remapping_preserves_the_code_and_can_be_disabled():
    page_count, remaining_count = count_file_backed_pages("0")
    assert remaining_count == page_count
    if os.path.exists("/sys/kernel/mm/transparent_hugepage/hpage_pmd_size"):
        assert count_file_backed_pages("1")[1] == 0
