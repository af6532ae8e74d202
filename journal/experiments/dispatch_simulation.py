"""Simulate the dispatch of a recorded trace to cores, for the bounds in journal/dispatch.md.

    python dispatch_simulation.py TRACE.npz [NAME=VALUE,...]...

The trace has `contacts` and `state` of a `ContactGraph`, and two tables:

- `events`, by node and then time: node, plan time, in-process nanoseconds, 1 unless a recorded
  frame causes it, and 1 if it is passive.
- `frames`, by their first column: the emitting event, the receiver, and the event that it causes.

Each argument overrides some `DEFAULTS`. Commits, checkpoints and the audit are not modelled.
"""

import sys
from collections import namedtuple

import numpy as np
from numba import njit

from lighttime.emulator.sync.lookahead import compute_safe_times, create_graph
from lighttime.plan.constants import NEVER, SECOND

# Durations are in microseconds. The defaults model 0.4.0.
DEFAULTS = {
    "slots": 27,
    "pass_time": 70,  # of the coordinator
    "wake_time": 80,
    "handoff_time": 10,
    "message_time": 8,  # at each end
    "cold_factor": 2,  # of the first event of a node that has been idle for 2 ms
    "max_event_time": 500,  # longer events of the trace mostly build tables that a host prefetches
    "step_events": 32,
    "is_ordered": 0,  # by event time, instead of first in, first out
    "is_extended": 0,  # a queued node gets later safe times
}
Model = namedtuple("Model", DEFAULTS)
SAMPLE_TIME = 600 * SECOND
IDLE, QUEUED, RUNNING = range(3)


@njit
def run_step(events, frame_offsets, model, index, end, safe_time, coldness, earlier_count):
    """Return the index after the step that starts at event `index`, and its microseconds."""
    first, duration = index, 0.0
    while index < min(end, first + model.step_events) and events[index, 1] < safe_time:
        warming = 1 + 0.3 * (earlier_count + index - first)
        factor = 1 + (model.cold_factor - 1) * coldness / warming
        duration += min(events[index, 2] / 1e3, model.max_event_time) * factor
        duration += 2 * model.message_time * (frame_offsets[index + 1] - frame_offsets[index])
        index += 1
    return index, duration


@njit
def simulate_dispatch(events, frames, graph, model):
    """Return the speed, the wake-ups per plan second, and the mean number of busy cores."""
    node_count, slot_count = len(graph.bounds), int(model.slots)
    offsets = np.searchsorted(events[:, 0], np.arange(node_count + 1))
    frame_offsets = np.searchsorted(frames[:, 0], np.arange(len(events) + 1))
    is_known, positions = events[:, 3].copy(), offsets[:-1].copy()
    event_times, safe_times = np.zeros(node_count, np.int64), np.zeros(node_count, np.int64)
    states, is_granted = np.zeros(node_count, np.int64), np.zeros(node_count, np.bool_)
    idle_times, queue_times = np.full(node_count, -1e9), np.zeros(node_count)
    owners, end_times = np.full(slot_count, -1), np.zeros(slot_count)
    first_indexes, end_indexes = np.zeros(slot_count, np.int64), np.zeros(slot_count, np.int64)
    coldness = np.zeros(slot_count)
    start = earliest = events[:, 1].min()
    now = busy_time = 0.0
    pass_end, has_reports, wake_count = np.inf, True, 0
    while earliest < start + SAMPLE_TIME:
        for slot, node in enumerate(owners):
            if node < 0 or end_times[slot] > now:
                continue
            index = end_indexes[slot]
            is_known[frames[frame_offsets[positions[node]] : frame_offsets[index], 2]] = 1
            positions[node], idle_times[node], has_reports = index, now, True
            end_indexes[slot], duration = run_step(
                events, frame_offsets, model, index, offsets[node + 1], safe_times[node],
                coldness[slot], index - first_indexes[slot],
            )  # fmt: skip
            if end_indexes[slot] > index:
                end_times[slot] = now + 4 + duration
                busy_time += 4 + duration
            else:
                states[node], owners[slot] = IDLE, -1
        if pass_end <= now:
            pass_end = np.inf
            for node in range(node_count):
                if is_granted[node]:
                    states[node], queue_times[node] = QUEUED, now
                if is_granted[node] or (model.is_extended and states[node] == QUEUED):
                    safe_times[node] = graph.safe_times[node]
        if pass_end == np.inf and has_reports:
            for node in range(node_count):
                index = positions[node]
                while index < offsets[node + 1] and (not is_known[index] or events[index, 4]):
                    index += 1
                event_times[node] = events[index, 1] if index < offsets[node + 1] else NEVER
            earliest = compute_safe_times(graph, event_times)
            is_granted = (states == IDLE) & (event_times < graph.safe_times)
            pass_end, has_reports = now + model.pass_time, False
        for slot in np.flatnonzero(owners < 0):
            queue = np.flatnonzero(states == QUEUED)
            if not len(queue):
                break
            first = event_times[queue].argmin() if model.is_ordered else queue_times[queue].argmin()
            node = owners[slot] = queue[first]
            cold = coldness[slot] = min(1.0, (now - idle_times[node]) / 2000)
            states[node], first_indexes[slot] = RUNNING, positions[node]
            end_indexes[slot], duration = run_step(
                events, frame_offsets, model, positions[node], offsets[node + 1], safe_times[node],
                cold, 0,
            )  # fmt: skip
            duration += model.wake_time * (0.3 + 0.7 * cold) + model.handoff_time * (cold > 0.1)
            end_times[slot] = now + duration
            busy_time += duration
            wake_count += 1
        now = min(pass_end, np.where(owners >= 0, end_times, np.inf).min())
    plan_seconds = (earliest - start) / SECOND
    return plan_seconds / now * 1e6, wake_count / plan_seconds, busy_time / now


def main():
    trace = dict(np.load(sys.argv[1]))
    for variant in sys.argv[2:] or [""]:
        values = DEFAULTS | dict(item.split("=") for item in variant.split(",") if item)
        graph = create_graph(trace["contacts"], int(trace["events"][:, 0].max()) + 1)
        graph.state[: len(trace["state"])] = trace["state"]
        model = Model(*map(float, values.values()))
        result = simulate_dispatch(trace["events"], trace["frames"], graph, model)
        print("{:.0f}x, {:.1f} wake-ups per plan second, {:.1f} cores".format(*result), variant)


if __name__ == "__main__":
    main()
