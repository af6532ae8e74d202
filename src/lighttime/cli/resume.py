"""`lighttime resume`."""

from pathlib import Path
from typing import Annotated

import typer

from lighttime.cli.launching import launch_and_report
from lighttime.cli.options import RequireDeliveryOption, RequireOnTimeOption, RunArgument
from lighttime.cluster.launch.launcher import Launcher
from lighttime.cluster.remote.hosts_file import read_hosts_file


def resume_command(
    run_directory: RunArgument,
    hosts_path: Annotated[
        Path | None,
        typer.Option(
            "--hosts", help="Hosts file. Nodes of omitted hosts move; a lost RUN is rebuilt."
        ),
    ] = None,
    run_id: Annotated[
        str | None,
        typer.Option(help="The run to rebuild (default: the one whose directory had RUN's name)."),
    ] = None,
    force: Annotated[
        bool,
        typer.Option(
            "--force",
            help="Continue a paced run without a majority of its voters, or from outdated stores. "
            "Its audit then cannot pass.",
        ),
    ] = False,
    require_delivery: RequireDeliveryOption = False,
    require_on_time: RequireOnTimeOption = False,
) -> None:
    """Continue a run after its launcher, a daemon or a host died. A stopped run cannot continue."""
    hosts_file = read_hosts_file(hosts_path) if hosts_path else None
    launch_and_report(
        Launcher(run_directory),
        lambda launcher: launcher.resume_run(hosts_file, run_id, force=force),
        require_delivery,
        require_on_time,
    )
