"""The table of the passes that lose time to busy antennas or to acquisition."""

import numpy as np

from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.plan.constants import NEVER
from lighttime.plan.model import Plan
from lighttime.plan.units import describe_duration, describe_size
from lighttime.scenario.formats.times import describe_plan_time
from lighttime.scenario.pass_losses import compute_pass_losses

_TITLE = "Shortened passes"
_HEADERS = ("pass", "start", "duration", "no antenna", "acquisition", "volume lost")


def tabulate_shortened_passes(plan: Plan, max_row_count: int, end_time: int = NEVER) -> TextTable:
    """Return the `max_row_count` passes that lose the most volume; the caption has the totals.

    Only passes that start before `end_time` count.
    """
    if plan.schedule is None:
        return TextTable(_TITLE, _HEADERS, [])
    passes, blocked_time, acquisition_time, volume = compute_pass_losses(plan, plan.schedule)
    is_started = passes.start < end_time
    for values in (blocked_time, acquisition_time, volume):
        values[~is_started] = 0
    indexes = np.lexsort((passes.start, -volume))[: np.count_nonzero(volume)]
    durations = np.column_stack([passes.end - passes.start, blocked_time, acquisition_time])
    rows = [
        (
            plan.format_link(passes.link[index]),
            describe_plan_time(plan, passes.start.item(index)),
            *(describe_duration(value) if value else NO_VALUE for value in durations[index]),
            describe_size(volume[index]),
        )
        for index in indexes[:max_row_count].tolist()
    ]
    caption = (
        f"{len(indexes):,} of {is_started.sum():,} passes lose {describe_size(volume.sum())}: "
        f"{describe_duration(blocked_time.sum())} without an antenna and "
        f"{describe_duration(acquisition_time.sum())} in acquisition."
    )
    if len(rows) < len(indexes):
        caption += f" The {len(rows):,} largest losses are listed."
    return TextTable(_TITLE, _HEADERS, rows, caption)
