"""Windows: replays of a part of the traffic, which cost that part of a whole replay.

The time in which flows submit is divided into `PERIOD_COUNT` equal periods. Stores drain between
outages, and losses are a function of plan time, so a window that starts early enough reproduces
what the whole replay does in it.
"""

from dataclasses import replace
from typing import Final

from msgspec import structs

from lighttime.plan.model import IntArray, Plan
from lighttime.scenario.run_config import RunConfig

PERIOD_COUNT: Final = 64

Window = tuple[int, int]  # the first period, and the one after the last


class PeriodGrid:
    def __init__(self, plan: Plan) -> None:
        self._start = min((flow.start for flow in plan.flows), default=0)
        end = min(plan.end, max((flow.end for flow in plan.flows), default=0))
        self._length = max(0, end - self._start) // PERIOD_COUNT + 1

    def get_start_time(self, period: int) -> int:
        return self._start + period * self._length

    def find_periods(self, times: IntArray) -> IntArray:
        """Return the period of each of `times`, or the nearest one."""
        return ((times - self._start) // self._length).clip(0, PERIOD_COUNT - 1)


def restrict_traffic(run_config: RunConfig, window: Window) -> RunConfig:
    """Keep the submissions in `window`, and the routing tables of the whole forecast."""
    start, end = map(PeriodGrid(run_config.plan).get_start_time, window)
    flows = [
        structs.replace(
            flow,
            start=flow.start + flow.count_submissions(start) * flow.interval,
            end=min(flow.end, end),
        )
        for flow in run_config.plan.flows
    ]
    return replace(run_config, plan=replace(run_config.plan, flows=flows))
