"""Each case runs in a new interpreter, because a template makes all objects immortal."""

import subprocess
import sys
import textwrap

import pytest

from lighttime.emulator import heap_template
from lighttime.plan.constants import NEVER, SECOND

pytestmark = pytest.mark.skipif(
    not heap_template.is_heap_template_supported(), reason="needs glibc and CPython before 3.14"
)

PROLOGUE = """
import os, sys, threading, traceback
from lighttime.emulator.heap_template import create_heap_template, discard_unchanged_pages

def read_private_size():
    text = open("/proc/self/smaps_rollup").read()
    return 1024 * int(text.split("Private_Dirty:")[1].split()[0])

rows = [[index, str(index) * 3] for index in range(100_000)]
source = "def add(a, b):\\n" + "    a = a + b\\n" * 2000 + "    return a\\n"
exec(source)
create_heap_template()
if pid := os.fork():
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    assert all(row == [index, str(index) * 3] for index, row in enumerate(rows))
    sys.exit(status)
"""


def run_in_fork(body):
    subprocess.run([sys.executable, "-c", PROLOGUE + textwrap.dedent(body)], check=True)


def test_only_the_pages_without_changed_data_are_discarded():
    run_in_fork("""
        kept = [row[1] for row in rows]
        for index in range(0, len(rows), 1000):
            rows[index][0] = -index
        size = read_private_size()
        assert discard_unchanged_pages() > 2000
        assert read_private_size() < size - 8_000_000
        del kept  # its references are no longer counted
        garbage = [str(index) * 4 for index in range(100_000)]
        for index, row in enumerate(rows):
            assert row == [index if index % 1000 else -index, str(index) * 3]
    """)


def test_specialized_code_and_new_objects_survive_repeated_discards():
    run_in_fork("""
        for number in range(40):
            for _ in range(20):
                assert add(number, 1) == number + 2000
            rows[number * 37].append(number)
            discard_unchanged_pages()
            assert add("", "x") == "x" * 2000
        assert [row[2] for row in rows if len(row) > 2] == list(range(40))
    """)


def test_nothing_is_discarded_while_another_thread_runs():
    run_in_fork("""
        event = threading.Event()
        thread = threading.Thread(target=event.wait, daemon=True)
        thread.start()
        assert discard_unchanged_pages() == 0
        event.set()
        thread.join()
        assert any(discard_unchanged_pages() for _ in range(200))
    """)


def test_nothing_is_discarded_without_a_template():
    assert heap_template.discard_unchanged_pages() == 0


def test_signal_mask_is_restored_after_a_discard():
    run_in_fork("""
        import signal
        signal.pthread_sigmask(signal.SIG_SETMASK, [signal.SIGUSR2])
        assert discard_unchanged_pages() > 0
        assert signal.pthread_sigmask(signal.SIG_BLOCK, []) == {signal.SIGUSR2}
    """)


def test_idle_node_discards_its_pages_only_if_its_commits_are_synced():
    run_in_fork("""
        from unittest.mock import Mock
        from lighttime.emulator.heap_template import discard_pages_if_synced
        kept = [row[1] for row in rows]
        size = read_private_size()
        store = Mock(peek_tickets=lambda: (1, 2))
        assert not discard_pages_if_synced(store) and not store.stop_writer_thread.called
        assert read_private_size() >= size
        assert discard_pages_if_synced(Mock(peek_tickets=lambda: (2, 2)))
        assert read_private_size() < size - 8_000_000
    """)


def test_idle_nodes_discard_only_on_a_host_whose_memory_they_fill(monkeypatch):
    monkeypatch.setattr(heap_template, "has_heap_template", lambda: True)
    monkeypatch.setattr(heap_template, "get_total_bytes", lambda: 128 * 10**9)
    monkeypatch.setattr(heap_template, "count_usable_cores", lambda: 32)
    assert heap_template.choose_idle_discard_period(1000) == NEVER
    assert heap_template.choose_idle_discard_period(10_000) == 12.5 * SECOND


def test_no_idle_discards_are_expected_of_nodes_that_sleep_under_half_a_second(monkeypatch):
    """Each of 300 nodes wakes for its status within 450 ms."""
    monkeypatch.setattr(heap_template, "get_total_bytes", lambda: 4 * 10**9)
    assert not heap_template.needs_idle_discards(300)
