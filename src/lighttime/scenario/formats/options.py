"""What a user can state about a plan file that the file does not."""

from typing import Final, NamedTuple

from lighttime.plan.units import parse_duration, parse_rate


class PlanOptions(NamedTuple):
    format: str | None = None  # by default, the file's extension or content selects it
    rate: int | None = None  # of contacts that state none
    delay: int | None = None


NO_OPTIONS: Final = PlanOptions()


def parse_plan_options(format_name: str | None, rate: str | None, delay: str | None) -> PlanOptions:
    return PlanOptions(
        format_name,
        None if rate is None else parse_rate(rate),
        None if delay is None else parse_duration(delay),
    )


def describe_option(name: str) -> str:
    return f"--{name}, or `{name}` under [files] in a scenario"
