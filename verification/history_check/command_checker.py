"""Checks the run's final command log against what operators and clients recorded."""

import math
from bisect import bisect_left
from collections import Counter
from collections.abc import Iterator, Sequence
from itertools import pairwise
from typing import NamedTuple

from lighttime.plan.constants import SECOND
from lighttime.scenario.commands import Command
from verification.history_check import records
from verification.history_check.checker import CLOCK_OFFSET_TOLERANCE_S, Violation

PAUSE_TOLERANCE_S = 1e-3  # the creation times of a pause's bundles are distinct


class _Request(NamedTuple):
    start: records.Commanding
    result: records.Commanded | records.CommandFailed | None  # None if its operator was killed
    max_unix_time: float  # at which that operator's next request began


def _list_requests(history: records.History) -> Iterator[_Request]:
    for (role, _), events in history.items():
        starts = [i for i, event in enumerate(events) if isinstance(event, records.Commanding)]
        for index, end in pairwise([*starts, len(events)] if role == "operator" else []):
            result = events[index + 1] if index + 1 < end else None
            max_unix_time = events[end].unix_time if end < len(events) else math.inf
            yield _Request(events[index], result, max_unix_time)


def count_commands(history: records.History) -> dict[str, int]:
    def describe_result(request: _Request) -> str:
        if isinstance(request.result, records.Commanded):
            return request.start.kind
        return "refused" if request.result and request.result.is_refused else "unknown"

    return Counter(map(describe_result, _list_requests(history)))


def find_command_violations(
    history: records.History, commands: Sequence[Command], speed: float
) -> Iterator[Violation]:
    """`commands` are the run's log, and `speed` is its initial one."""
    requests = list(_list_requests(history))
    confirmed = {r.result.command: r for r in requests if isinstance(r.result, records.Commanded)}
    undecided = [
        request
        for request in requests
        if request.result is None or not getattr(request.result, "is_refused", True)
    ]
    for command in confirmed.keys() - set(commands):
        yield Violation("command-log", f"{command} was confirmed, but the log lacks it")
    if len({command.id for command in commands}) < len(commands):
        yield Violation("command-log", "the log has a command twice")
    start_times = {}  # monotonic, of each command's request
    latest_start_time = -math.inf
    for command in commands:
        matches = [confirmed[command]] if command in confirmed else undecided
        request = next((item for item in matches if _is_request_of(item, command)), None)
        if request is None:
            yield Violation("command-log", f"{command} was refused, or never given")
            continue
        start_times[command] = request.start.wall_time
        if command in confirmed and request.result.wall_time < latest_start_time:
            yield Violation("command-log", f"{command} follows one that began after its return")
        latest_start_time = max(latest_start_time, request.start.wall_time)
    yield from _check_pace(history, start_times, speed)


def _is_request_of(request: _Request, command: Command) -> bool:
    is_in_time = request.start.unix_time <= command.unix_time <= request.max_unix_time
    return is_in_time and request.start.kind == command.kind


def _check_pace(
    history: records.History, start_times: dict[Command, float], speed: float
) -> Iterator[Violation]:
    """No client sees a plan time before the command that leads the clock to it can have done so."""
    times, limits, is_paused = [], [], False
    for command, start_time in start_times.items():
        if command.kind == "apply":
            continue
        if times and command.time / SECOND < times[-1]:
            yield Violation("command-log", f"{command} precedes the command before it")
        speed = command.speed or speed
        is_paused = {"pause": True, "continue": False}.get(command.kind, is_paused)
        times.append(command.time / SECOND)
        limits.append((command, math.inf if is_paused else start_time, speed))
    for event in (event for events in history.values() for event in events):
        if not isinstance(event, records.Received | records.Reported):
            continue
        time = event.delivery_time if isinstance(event, records.Received) else event.expiry_time
        if index := bisect_left(times, time - PAUSE_TOLERANCE_S):
            command, start_time, speed = limits[index - 1]
            min_wall_time = start_time + (time - times[index - 1]) / speed
            if event.wall_time < min_wall_time - CLOCK_OFFSET_TOLERANCE_S:
                yield Violation("pace", f"{event} was seen earlier than {command} permits")
