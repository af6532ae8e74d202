"""What a user can state about a plan file that the file does not."""

from collections.abc import Sequence
from typing import Final, NamedTuple

from lighttime.plan.errors import InputError
from lighttime.plan.units import parse_duration, parse_rate

ColumnMapping = tuple[tuple[str, str], ...]  # a known title such as "rate (kbit/s)", and the file's


class PlanOptions(NamedTuple):
    format: str | None = None  # by default, the file's extension or content selects it
    rate: int | None = None  # of contacts that state none
    delay: int | None = None
    time_reference: tuple[str, ...] = ()  # patterns of the nodes at which the times hold
    columns: ColumnMapping = ()
    two_way: bool = False  # whether a table's row means both directions
    reverse_rate: int | None = None  # of that other direction, or of a schedule's uplinks
    is_main_plan: bool = True  # a further file may ignore `columns` or have the CCSDS layout


NO_OPTIONS: Final = PlanOptions()


def parse_column_mapping(columns: Sequence[str]) -> ColumnMapping:
    if invalid := [item for item in columns if "=" not in item]:
        raise InputError(f"--column {invalid[0]}: expected COLUMN=TITLE, such as source=Spacecraft")
    pairs = (item.partition("=") for item in columns)
    return tuple((key.strip(), title.strip()) for key, _, title in pairs)


def parse_plan_options(
    format_name: str | None,
    rate: str | None,
    delay: str | None,
    time_reference: Sequence[str],
    columns: Sequence[str] = (),
    two_way: bool = False,
    reverse_rate: str | None = None,
) -> PlanOptions:
    return PlanOptions(
        format_name,
        None if rate is None else parse_rate(rate),
        None if delay is None else parse_duration(delay),
        tuple(name.strip() for names in time_reference for name in names.split(",")),
        parse_column_mapping(columns),
        two_way,
        None if reverse_rate is None else parse_rate(reverse_rate),
    )


def describe_option(name: str) -> str:
    return f"--{name.replace('_', '-')}, or `{name}` under [files] in a scenario"
