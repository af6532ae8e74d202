"""The recent events of a run: its commands and faults, and what its observations have shown."""

from collections import deque
from collections.abc import Iterator
from typing import Final, NamedTuple

import numpy as np

from lighttime.analysis.change_text import describe_change
from lighttime.analysis.formatting import format_time, join_names
from lighttime.analysis.text_table import TextTable
from lighttime.plan.model import IntArray, Plan
from lighttime.plan.units import describe_duration
from lighttime.watch.observer import Observation

# Each kind has its own limit, so that the passes of 1,000 nodes displace no command.
_MAX_COUNT_PER_KIND: Final = 10
_MAX_COMMAND_COUNT: Final = 100
_HIGHLIGHTED_KINDS: Final = ("command", "process")


class Event(NamedTuple):
    time: int
    kind: str
    text: str


def _list_commands(observation: Observation) -> Iterator[Event]:
    run_config = observation.run_input.run_config
    for command in observation.commands:
        if command.kind != "apply":
            text = f"{command.kind} {command.speed:g}" if command.speed else command.kind
            yield Event(command.time, "command", text)
    applied_times = {command.time for command in observation.commands if command.kind == "apply"}
    for branch in run_config.scripted_changes:
        time, change = branch.source.time, branch.source.change
        if time in applied_times or time <= observation.plan_time:
            text = f"apply {change.description}".rstrip()
            yield Event(time, "command", f"{text}: {describe_change(run_config.plan, change)}")


def _list_link_events(
    plan: Plan, links: IntArray, times: IntArray, now: int, kind: str, verb: str
) -> list[Event]:
    rows = np.flatnonzero(times <= now)
    count = min(len(rows), _MAX_COUNT_PER_KIND)
    rows = rows[np.argpartition(-times[rows], count - 1)[:count]] if count else rows
    return [Event(times.item(r), kind, f"{plan.format_link(links.item(r))} {verb}") for r in rows]


def _list_plan_events(observation: Observation) -> Iterator[list[Event]]:
    """Yield the events of each kind that the run's input determines, but none of the future."""
    run_input, now = observation.run_input, observation.plan_time
    plan, passes, outages = run_input.run_config.plan, run_input.actual_passes, run_input.outages
    yield [
        *_list_link_events(plan, passes.link, passes.start, now, "link", "opened"),
        *_list_link_events(plan, passes.link, passes.end, now, "link", "closed"),
    ]
    yield _list_link_events(plan, outages.link, outages.start, now, "outage", "is planned but down")
    crashes = []
    for crash in run_input.run_config.crashes:
        name, downtime = plan.nodes[crash.node].name, describe_duration(crash.downtime)
        crashes.append(Event(crash.time, "crash", f"{name} crashed"))
        restart_time = crash.time + crash.downtime
        crashes.append(Event(restart_time, "crash", f"{name} restarted after {downtime}"))
    yield [event for event in crashes if event.time <= now]


class EventLog:
    def __init__(self) -> None:
        self._previous: Observation | None = None
        self._observed_events: deque[Event] = deque(maxlen=2 * _MAX_COUNT_PER_KIND)

    def add_observation(self, observation: Observation) -> None:
        previous, self._previous = self._previous, observation
        if previous is not None:
            for kind, text in _compare_observations(previous, observation):
                self._observed_events.append(Event(observation.plan_time, kind, text))

    def tabulate_events(self, observation: Observation) -> TextTable:
        plan = observation.run_input.run_config.plan
        events = [
            event
            for group in _list_plan_events(observation)
            for event in sorted(group)[-_MAX_COUNT_PER_KIND:]
        ]
        commands = sorted(_list_commands(observation), key=lambda event: event.time)
        events += [*commands[-_MAX_COMMAND_COUNT:], *self._observed_events]
        events = sorted(events, key=lambda event: event.time)[::-1]
        rows = [
            (
                format_time(plan, time),
                kind,
                text + " (not reached)" * (time > observation.plan_time),
            )
            for time, kind, text in events
        ]
        highlighted = [row for row, event in enumerate(events) if event.kind in _HIGHLIGHTED_KINDS]
        caption = (
            f"The commands, the last {_MAX_COUNT_PER_KIND} events of links, outages and crashes, "
            "and the changes of processes and of the run, when this page saw them."
        )
        return TextTable("Recent events", ("time", "kind", "event"), rows, caption, highlighted)


def _compare_observations(old: Observation, new: Observation) -> Iterator[tuple[str, str]]:
    for name in new.silent_hosts:
        if name not in old.silent_hosts:
            yield "process", f"host {name} does not answer"
    restarted = []
    moved_names: dict[tuple[str, str], list[str]] = {}  # by old and new host
    for before, after in zip(old.status.nodes, new.status.nodes, strict=True):
        if after.host != before.host:
            moved_names.setdefault((before.host, after.host), []).append(after.name)
        elif after.restart_count > before.restart_count and before.host not in old.silent_hosts:
            restarted.append(after)
    for (old_host, new_host), names in moved_names.items():
        yield "process", f"moved {join_names(names)} from host {old_host} to host {new_host}"
    if restarted:
        yield "process", f"restarted the process of {join_names(node.name for node in restarted)}"
    states = {old.status.state, new.status.state}
    if len(states) > 1 and states != {"running", "paused"}:  # those have their commands
        yield "run", f"the run is {new.status.state}"
