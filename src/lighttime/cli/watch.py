"""`lighttime watch`."""

import contextlib
import signal
from typing import Annotated

import typer

from lighttime.cli.options import RunArgument


def watch_command(
    run_directory: RunArgument,
    port: Annotated[
        int, typer.Option(min=0, max=65535, metavar="N", help="On 127.0.0.1; 0 selects a free one.")
    ] = 0,
) -> None:
    """Serve a live page of a run's links, stores, backlog and deadlines, until Ctrl-C."""
    from lighttime.watch.server import watch_run

    with watch_run(run_directory, port) as watcher, contextlib.suppress(KeyboardInterrupt):
        typer.echo(f"Open {watcher.url}\nCtrl-C ends this command, and not the run.")
        while True:
            signal.pause()
