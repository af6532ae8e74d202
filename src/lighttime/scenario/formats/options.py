"""What a user can state about a plan file that the file does not."""

from collections.abc import Sequence
from typing import Final, NamedTuple

from lighttime.plan.units import parse_duration, parse_rate


class PlanOptions(NamedTuple):
    format: str | None = None  # by default, the file's extension or content selects it
    rate: int | None = None  # of contacts that state none
    delay: int | None = None
    time_reference: tuple[str, ...] = ()  # patterns of the nodes at which the times hold


NO_OPTIONS: Final = PlanOptions()


def parse_plan_options(
    format_name: str | None, rate: str | None, delay: str | None, time_reference: Sequence[str]
) -> PlanOptions:
    return PlanOptions(
        format_name,
        None if rate is None else parse_rate(rate),
        None if delay is None else parse_duration(delay),
        tuple(name.strip() for names in time_reference for name in names.split(",")),
    )


def describe_option(name: str) -> str:
    return f"--{name.replace('_', '-')}, or `{name}` under [files] in a scenario"
