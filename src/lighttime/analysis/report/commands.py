"""The commands of a rehearsal, and the changes of a scenario, in a run's report."""

from dataclasses import replace
from typing import Final, NamedTuple

from lighttime.analysis.change_text import describe_change
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.report.figures import PURPLE, TimeScale, escape_label
from lighttime.analysis.report.page import Callout, Chart
from lighttime.analysis.text_table import NO_VALUE, TextTable
from lighttime.plan.constants import SECOND
from lighttime.plan.units import format_count
from lighttime.scenario.formats.times import format_timestamp
from lighttime.scenario.run_commands import read_run_commands

_MAX_LISTED_COUNT: Final = 4


class CommandMark(NamedTuple):
    time: int
    text: str
    unix_time: float | None  # at which it was given; None for a change of the scenario


def list_command_marks(run: FinishedRun) -> list[CommandMark]:
    """Return the marks by plan time."""
    commands = read_run_commands(run.directory)
    marks = [
        CommandMark(
            item.time, f"{item.kind} {item.speed:g}" if item.speed else item.kind, item.unix_time
        )
        for item in commands
        if item.kind != "apply"
    ]
    unix_times = {item.time: item.unix_time for item in commands if item.kind == "apply"}
    for branch in run.run_config.list_branches():
        time, change = branch.source.time, branch.source.change
        text = f"apply {change.description}".rstrip() + f": {describe_change(run.plan, change)}"
        marks.append(CommandMark(time, text, unix_times.get(time)))
    return sorted(marks, key=lambda mark: mark.time)


def _describe_mark(run: FinishedRun, mark: CommandMark) -> str:
    return mark.text + " (not reached)" * (mark.time > run.reached_time)


def tabulate_commands(run: FinishedRun, marks: list[CommandMark]) -> TextTable:
    rows = [
        (
            str(number),
            run.format_time(mark.time),
            format_timestamp(int(mark.unix_time) * SECOND) if mark.unix_time else NO_VALUE,
            _describe_mark(run, mark),
        )
        for number, mark in enumerate(marks, 1)
    ]
    caption = "The time charts mark each with its number. The audit checks the changed plan."
    return TextTable("Commands", ("number", "takes effect", "given", "command"), rows, caption)


def build_command_callout(run: FinishedRun, marks: list[CommandMark]) -> Callout:
    evidence = [
        f"At {run.format_time(mark.time)}, {_describe_mark(run, mark)}."
        for mark in marks[:_MAX_LISTED_COUNT]
    ]
    impact = f"{format_count(len(marks), 'command')}, listed under Details"
    return Callout("Commands", impact, evidence, level="neutral")


def mark_commands(chart: Chart, marks: list[CommandMark], scale: TimeScale) -> Chart:
    """Return `chart` with a vertical line at each time of `marks`, which names their numbers."""
    numbers_by_time: dict[int, list[int]] = {}
    for number, mark in enumerate(marks, 1):
        if chart.has_time_axis and mark.time <= scale.end:
            numbers_by_time.setdefault(mark.time, []).append(number)
    if not numbers_by_time:
        return chart
    shapes, annotations = [], []
    for time, numbers in numbers_by_time.items():
        (x,) = scale.convert_times([time])
        line = {"color": PURPLE, "width": 1, "dash": "dot"}
        shapes.append(
            {"type": "line", "x0": x, "x1": x, "yref": "paper", "y0": 0, "y1": 1, "line": line}
        )
        annotations.append(
            {
                "x": x,
                "y": 1,
                "yref": "paper",
                "yanchor": "bottom",
                "showarrow": False,
                "font": {"color": PURPLE, "size": 11},
                "text": ", ".join(map(str, numbers)),
                "hovertext": "<br>".join(escape_label(marks[item - 1].text) for item in numbers),
            }
        )
    return replace(chart, layout=chart.layout | {"shapes": shapes, "annotations": annotations})
