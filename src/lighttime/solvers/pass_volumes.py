"""The bytes that the path program sends in optional passes, if each pass has a price."""

from collections.abc import Sequence
from dataclasses import replace
from typing import Final

import numpy as np
from msgspec import structs

from lighttime.plan.model import FloatArray, Flow, Plan
from lighttime.plan.settings import Settings
from lighttime.protocol.routing.graph import LINK, build_windows
from lighttime.solvers.expansion import STORAGE_ARC, count_offered_bytes
from lighttime.solvers.path_bound import build_path_program

_MAX_ROW_COUNT: Final = 100_000_000  # about 1 s of CPU time
_MAX_WINDOW_DESTINATION_COUNT: Final = 30_000  # a shortlist needs no convergence
# Per byte, of a pass with the median volume. A delivered byte is worth 1, so a path with several
# optional passes still has a gain.
_MEDIAN_PRICE: Final = 0.05
_MAX_PRICE_FACTOR: Final = 3


def _expire_at_deadlines(flow: Flow) -> Flow:
    if rows := flow.submissions:
        numbers = np.arange(len(rows.times))
        limits = np.minimum(flow.get_lifetimes(numbers), flow.get_deadlines(numbers))
        rows = structs.replace(rows, lifetimes=limits)
    return structs.replace(flow, lifetime=min(flow.lifetime, flow.deadline), submissions=rows)


def estimate_pass_volumes(
    plan: Plan, settings: Settings, passes: Sequence[Sequence[tuple[int, int, int]]]
) -> FloatArray:
    """Return the bytes in each of `passes`: periods of `plan`, as a link, a start and an end.

    All passes cost about the same, spread over their bytes, which is the linear relaxation of
    using the fewest. The result is 0 for all if the plan is too large for the program.
    """
    plan = replace(plan, flows=[*map(_expire_at_deadlines, plan.flows)])
    windows = build_windows(plan, plan.contacts.rate)
    limits = count_offered_bytes(plan.flows), _MAX_WINDOW_DESTINATION_COUNT
    program = build_path_program(plan, settings, windows, *limits)
    if not program:
        return np.zeros(len(passes))
    graph = program.graph
    links = np.where(graph.window == STORAGE_ARC, -1, np.append(windows[LINK], 0)[graph.window])
    owners, times = np.full(len(links), len(passes)), (graph.start + graph.end) // 2
    for index, periods in enumerate(passes):
        for link, start, end in periods:
            owners[(links == link) & (start <= times) & (times < end)] = index
    capacities = np.bincount(owners, graph.capacity, len(passes) + 1)[:-1].clip(1)
    factors = (np.median(capacities) / capacities).clip(1 / _MAX_PRICE_FACTOR, _MAX_PRICE_FACTOR)
    sizes = program.compute_arc_bytes(np.append(_MEDIAN_PRICE * factors, 0)[owners], _MAX_ROW_COUNT)
    return np.bincount(owners, sizes, len(passes) + 1)[:-1].astype(np.float64).round()
