"""No component of the protocol core is called back by what it calls (journal/ltp-events.md)."""

import sys
from collections import defaultdict

from verification.fault_simulation import check_seed

COMPONENTS = {
    "Admission",
    "Advertiser",
    "Agent",
    "Aggregator",
    "BackPressure",
    "BlockReception",
    "BundleForwarder",
    "ClassForwarder",
    "Delivery",
    "Evictor",
    "Expiry",
    "InterruptionMonitor",
    "LinkScheduler",
    "Neighbor",
    "StorageDivision",
}


def find_class_name(frame):
    """Return the class of the innermost method on the stack. A timer starts an event of its own."""
    while frame and "/lighttime/protocol/" in (path := frame.f_code.co_filename):
        if path.endswith("/timers.py"):
            break
        if frame.f_code.co_varnames[:1] == ("self",):
            return type(frame.f_locals["self"]).__name__
        frame = frame.f_back
    return None


def trace_calls(seeds):
    """Return the other classes that each class calls in the fault simulation of `seeds`."""
    graph = defaultdict(set)

    def record_call(frame, *_):
        callee, caller = find_class_name(frame), find_class_name(frame.f_back)
        if callee and caller and callee != caller:
            graph[caller].add(callee)

    previous_tracer = sys.gettrace()
    sys.settrace(record_call)
    try:
        for seed in seeds:
            assert not check_seed(seed, has_clients=True).failures
    finally:
        sys.settrace(previous_tracer)
    return graph


def test_no_component_is_in_a_call_cycle():
    reachable = trace_calls([28, 66])
    assert set(reachable) >= COMPONENTS
    for middle, onward in reachable.items():
        for callees in reachable.values():
            if middle in callees:
                callees |= onward
    assert [name for name in COMPONENTS if name in reachable[name]] == []
