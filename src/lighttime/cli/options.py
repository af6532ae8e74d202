"""Arguments and options that several commands share."""

from pathlib import Path
from typing import Annotated

import typer

ScenarioArgument = Annotated[
    Path, typer.Argument(metavar="SCENARIO", help="A scenario.toml or a scenario directory.")
]
RunArgument = Annotated[Path, typer.Argument(metavar="RUN", help="The run's directory.")]
DurationOption = Annotated[
    str | None, typer.Option(help="Create traffic for this long, such as 1d (default: all).")
]
LoadOption = Annotated[float, typer.Option(help="Multiply the traffic by this factor.")]
SettingsOption = Annotated[Path | None, typer.Option("--settings", help="A settings.toml.")]
AssignmentsOption = Annotated[
    list[str] | None,
    typer.Option("--set", metavar="KEY=VALUE", help="Override one setting; repeatable."),
]
RequireDeliveryOption = Annotated[
    bool, typer.Option("--require-delivery", help="Exit with 3 unless every byte arrives.")
]
RequireOnTimeOption = Annotated[
    bool,
    typer.Option(
        "--require-on-time", help="Exit with 3 unless every byte arrives by its deadline."
    ),
]
FormatOption = Annotated[
    str | None,
    typer.Option(
        "--format",
        help="The plan's format: csv, ion, dtnsim, pycgr, hdtn, tvg, pons, ccp, asabr, access "
        "or ssf (default: by extension and content).",
    ),
]
RateOption = Annotated[
    str | None, typer.Option(help="The rate of contacts that state none, such as 2Mbit/s.")
]
TimeReferenceOption = Annotated[
    list[str] | None,
    typer.Option(help="The nodes at which the plan's times hold, such as 'DSS-*'; repeatable."),
]
ColumnOption = Annotated[
    list[str] | None,
    typer.Option(
        "--column",
        metavar="COLUMN=TITLE",
        help="The table's title for a column, such as 'rate (kbit/s)=Downlink'; repeatable.",
    ),
]
TwoWayOption = Annotated[
    bool, typer.Option("--two-way", help="Each row of the table means both directions.")
]
ReverseRateOption = Annotated[
    str | None,
    typer.Option(help="The rate of a two-way row's other direction, or of a schedule's uplinks."),
]
DelayOption = Annotated[
    str | None, typer.Option(help="The one-way delay of contacts that state none, such as 5ms.")
]
