"""Opposing traffic on chains of small stores.

The first three tests expect what 0.3.0 delivers (journal/bugs/opposing-files-deliver-less.md).
"""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import BULK, EXPEDITED
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

END_S = 60_000


def make_passes(hop, start, period, end, delay=1):
    return [
        contact
        for time in range(start, end, period)
        for contact in make_bidirectional_contacts(*hop, time, time + 120, 1e6, delay)
    ]


def measure_delivered_size(contacts, flows, storage):
    run_config = make_run_config(contacts, flows, storage=storage, end=END_S)
    return audit_ledgers(run_config, run_in_process(run_config)).bytes.delivered


@pytest.mark.xfail(strict=True, reason="a file of lower priority fills the relay first")
def test_expedited_file_passes_an_opposing_file_before_the_link_ends():
    contacts = [
        *make_passes(("a", "r"), 166, 400, 59_800),
        *make_passes(("r", "s"), 320, 400, 3600),
        *make_passes(("s", "b"), 143, 400, 5400),
        *make_passes(("r", "y"), 231, 400, 59_800, delay=300),
    ]
    flows = [
        make_flow("a", "b", size=96_854),
        make_flow("b", "a", size=62_674, priority=EXPEDITED),
    ]
    storage = {"a": 1_000_000, "r": 40_000, "s": 40_000, "b": 100_000, "y": 20_000}
    assert measure_delivered_size(contacts, flows, storage) >= 62_674


@pytest.mark.xfail(strict=True, reason="the deadlock is detected too late for the link")
def test_evictions_deliver_one_of_two_opposing_files_before_the_link_ends():
    contacts = [
        *make_bidirectional_contacts("a", "r", 100, END_S, 1e6, 30),
        *make_passes(("r", "s"), 616, 1200, 59_800, delay=300),
        *make_bidirectional_contacts("s", "t", 100, 29_670, 1e6, 30),
        *make_bidirectional_contacts("t", "b", 100, 23_927, 1e6, 300),
        *make_passes(("s", "y"), 177, 400, 59_800),
    ]
    flows = [
        make_flow("a", "b", size=75_263),
        make_flow("b", "a", size=71_070, priority=EXPEDITED),
    ]
    storage = dict.fromkeys("rsty", 40_000) | {"a": 100_000, "b": 100_000}
    assert measure_delivered_size(contacts, flows, storage) >= 71_070


@pytest.mark.xfail(strict=True, reason="without quotas, the file fills the relay")
def test_small_flow_passes_a_relay_that_holds_an_opposing_file():
    contacts = [
        *make_bidirectional_contacts("a", "r", 100, 13_622, 1e6, 300),
        *make_passes(("r", "b"), 631, 1200, 3100),
        *make_passes(("b", "y"), 1075, 1200, 59_800),
        *make_bidirectional_contacts("a", "z", 100, 14_513, 1e6, 1),
    ]
    flows = [
        make_flow("a", "b", size=74_743, priority=BULK),
        make_flow("b", "a", size=1500, count=100, interval=300),
    ]
    storage = {"a": 100_000, "r": 20_000, "b": 100_000, "y": 40_000, "z": 10_000}
    assert measure_delivered_size(contacts, flows, storage) >= 10 * 1500


def test_opposing_files_pass_two_small_relays_on_continuous_links():
    contacts = [
        contact
        for hop in ("ar", "rs", "sb")
        for contact in make_bidirectional_contacts(*hop, 100, END_S, 50_000)
    ]
    flows = [
        make_flow("a", "b", size=42_741, start=10),
        make_flow("b", "a", size=10_000, start=105),
    ]
    storage = {"a": 50_000, "r": 5000, "s": 5000, "b": 50_000}
    assert measure_delivered_size(contacts, flows, storage) == 52_741


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="journal/bugs/continuous-link-eviction-livelock.md"
)
def test_file_passes_the_fragment_that_a_full_source_cannot_store():
    contacts = make_bidirectional_contacts(
        "a", "r", 100, END_S, 50_000
    ) + make_bidirectional_contacts("r", "b", 100, END_S, 50_000)
    flows = [
        make_flow("a", "b", size=42_057, start=10, priority=BULK),
        make_flow("b", "a", size=5000, start=5),
    ]
    storage = {"a": 50_000, "r": 2500, "b": 50_000}
    assert measure_delivered_size(contacts, flows, storage) == 47_057
