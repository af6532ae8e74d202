"""The quantities whose minimum a sweep can find: a store, a lifetime or a rate."""

import math
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Final

import numpy as np

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.overrides import matches_pattern
from lighttime.plan.settings_file import describe_unused_patterns, load_settings
from lighttime.plan.units import format_duration, format_rate, format_size
from lighttime.replay.outcome import Outcome
from lighttime.scenario.changes import Change
from lighttime.scenario.contact_list import list_table_contacts
from lighttime.scenario.faults import find_links
from lighttime.scenario.intervals import select_rows
from lighttime.scenario.link_types import restore_channel_rates
from lighttime.scenario.model import Scenario
from lighttime.scenario.schema import MAX_RATE

STEPS_PER_DOUBLING: Final = 16  # adjacent values differ by less than 5%, before their rounding
_MAX_STORAGE: Final = 10**15
# A small relay store shrinks the fragments on all routes, and a replay's time grows with their
# count. The least store is therefore this share of the traffic, within `_MIN_STORAGE_RANGE`.
_MIN_STORAGE_SHARE: Final = 1e-4
_MIN_STORAGE_RANGE: Final = 1000, 64_000
_MAX_RATE_FACTOR: Final = 1024  # in either direction
_KEY_PATTERN: Final = re.compile(r"nodes\..+\.storage|flows\..+\.lifetime|links\.(.+)\.rate")


@dataclass(frozen=True)
class Quantity:
    key: str
    values: list[int]  # ascending, in bytes, seconds or bit/s
    format_value: Callable[[int], str]
    build_change: Callable[[int], Change]
    estimate_value: Callable[[Sequence[Outcome]], int]  # from replays without a change


def format_seconds(seconds: int) -> str:
    return format_duration(seconds * SECOND)


def _list_values(minimum: float, maximum: float) -> list[int]:
    """Return a geometric series of integers with three digits, up to at least `maximum`."""
    first, last = (STEPS_PER_DOUBLING * math.log2(max(1, item)) for item in (minimum, maximum))
    values = (2 ** (step / STEPS_PER_DOUBLING) for step in range(int(first), math.ceil(last) + 2))
    return sorted({round(float(f"{value:.3g}")) for value in values})


def _build_rate_quantity(key: str, pattern: str, scenario: Scenario) -> Quantity:
    """The value is the highest planned rate of the links. Their other rates keep their ratio."""
    if scenario.list_branches():
        tables = "a [branch] table" if scenario.branch else "[[changes]]"
        raise InputError(f"the rates of a scenario with {tables} cannot be scaled")
    plan = scenario.plan
    links = find_links(pattern.strip("\"'"), None, plan)
    table = select_rows(plan.contacts, np.flatnonzero(np.isin(plan.contacts.link, links)))
    contacts = restore_channel_rates(list_table_contacts(plan, table), plan.type_properties)
    if not (rate := int(contacts.rate.max(initial=0))):
        raise InputError(f"link {pattern!r} has no usable planned contact")
    values = _list_values(rate / _MAX_RATE_FACTOR, rate * _MAX_RATE_FACTOR)
    return Quantity(
        key,
        [value for value in values if value <= MAX_RATE],
        format_rate,
        lambda value: Change("", rate_factors=tuple((link, value / rate) for link in links)),
        lambda _: rate,
    )


def _build_setting_quantity(key: str, scenario: Scenario) -> Quantity:
    plan, is_storage = scenario.plan, key.endswith(".storage")
    format_value = format_size if is_storage else format_seconds
    settings = load_settings(assignments=[f"{key}={format_value(1)}"], plan=plan)
    if warnings := describe_unused_patterns(settings, plan):
        raise InputError(*warnings)
    (name,) = settings.nodes or settings.flows  # without quotes
    key = f"nodes.{name}.storage" if is_storage else f"flows.{name}.lifetime"
    nodes = [index for index, node in enumerate(plan.nodes) if matches_pattern(name, node.name)]

    def estimate_value(outcomes: Sequence[Outcome]) -> int:
        peaks = (item.peak_storage[node] for item in outcomes for node in nodes)
        return max(
            peaks if is_storage else (item.max_latency // SECOND for item in outcomes), default=0
        )

    # A backlog's age counts against its lifetime.
    times = (flow.submissions.times.min(initial=0) for flow in plan.flows if flow.submissions)
    lifetime_range = 1, (plan.end - min(times, default=0)) / SECOND
    offered_size = sum(flow.count_bytes(plan.end) for flow in plan.flows)
    storage_range = np.clip(_MIN_STORAGE_SHARE * offered_size, *_MIN_STORAGE_RANGE), _MAX_STORAGE
    return Quantity(
        key,
        _list_values(*storage_range if is_storage else lifetime_range),
        format_value,
        lambda value: Change("", (f"{key}={format_value(value)}",)),
        estimate_value,
    )


def parse_quantity(key: str, scenario: Scenario) -> Quantity:
    try:
        if not (match := _KEY_PATTERN.fullmatch(key := key.strip())):
            raise InputError("expected nodes.NODE.storage, flows.FLOW.lifetime or links.A->B.rate")
        if match[1]:
            return _build_rate_quantity(key, match[1], scenario)
        return _build_setting_quantity(key, scenario)
    except InputError as error:
        problems = (re.sub(r"^--set .*?=\d+ \w+: ", "", text) for text in error.problems)
        raise InputError(*(f"--find-minimum {key}: {text}" for text in problems)) from error
