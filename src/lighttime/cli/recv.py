"""`lighttime recv`."""

import contextlib
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Annotated, Final

import typer

from lighttime.cli.receiving import collect_held_bundles, describe_report, print_saved
from lighttime.client import Client, ClientError, NodeDownError, Receiver, RunEndedError
from lighttime.client.api import DEFAULT_TIMEOUT_SECONDS
from lighttime.client.endpoints import read_endpoints
from lighttime.client.output_directory import OutputDirectory
from lighttime.client.receiver import ItemT
from lighttime.plan.errors import InputError

# Items that are ready share their syncs and their acknowledgement, up to these limits.
MAX_BATCH_COUNT: Final = 2048
MAX_BATCH_SIZE: Final = 32_000_000


def receive_batch(receiver: Receiver[ItemT], max_count: int) -> list[ItemT]:
    """Wait for an item, and return it with those that are ready too."""
    items = latest = receiver.receive_many(max_count)
    size = 0
    with contextlib.suppress(RunEndedError):
        while latest and len(items) < max_count:
            size += sum(getattr(item, "size", 0) for item in latest)
            latest = (
                [] if size >= MAX_BATCH_SIZE else receiver.receive_many(max_count - len(items), 0)
            )
            items = items + latest
    return items


def receive_batches(receiver: Receiver[ItemT], count: int | None) -> Iterator[list[ItemT]]:
    """Yield `count` items in batches or, if it is None, all that arrive until the run ends."""
    received_count = 0
    try:
        while received_count != count:
            remaining_count = (count or sys.maxsize) - received_count
            items = receive_batch(receiver, min(remaining_count, MAX_BATCH_COUNT))
            received_count += len(items)
            yield items
    except RunEndedError:
        if count is not None:
            sys.exit(
                f"error: the run ended after {received_count} of --count {count}; "
                "`lighttime extract` has what was still on its way"
            )


def acknowledge_batch(receiver: Receiver[ItemT], items: list[ItemT]) -> None:
    """Return once `items` cannot be received again, however long the node is down."""
    while True:
        with contextlib.suppress(NodeDownError):
            receiver.acknowledge(items[-1])
            return


def receive_files(
    client: Client, endpoint: str, output: OutputDirectory, count: int | None
) -> None:
    corrupt_count = 0
    with client.open_receiver(endpoint, stream=True) as receiver:
        output.remove_acknowledged(receiver.acknowledged_number)
        for bundles in receive_batches(receiver, count):
            results = output.save_bundles(bundles, receiver.read_chunks)
            corrupt_count += print_saved(output.path, bundles, results)
            acknowledge_batch(receiver, bundles)
            output.remove_staged(bundles)
    if corrupt_count:
        raise typer.Exit(1)


def print_reports(client: Client, endpoint: str, count: int | None) -> None:
    with client.open_report_receiver(endpoint) as receiver:
        for reports in receive_batches(receiver, count):
            print(*map(describe_report, reports), sep="\n", flush=True)
            acknowledge_batch(receiver, reports)


def recv_command(
    run_directory: Annotated[Path, typer.Argument(metavar="RUN", help="A paced run's directory.")],
    endpoint: Annotated[
        str, typer.Option(metavar="EID", help="ipn:NODE.SERVICE, NAME:SERVICE or NAME.")
    ],
    output_directory: Annotated[
        Path | None, typer.Option("--out", metavar="DIR", help="Existing files are never replaced.")
    ] = None,
    count: Annotated[
        int | None,
        typer.Option(min=0, metavar="N", help="Exit after N. Default: at the run's end."),
    ] = None,
    reports: Annotated[
        bool, typer.Option("--reports", help="Print expiry reports instead of receiving files.")
    ] = False,
    timeout: Annotated[
        float, typer.Option(min=0, max=1e6, help="Wall seconds to wait for an unreachable node.")
    ] = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Receive files from a paced run, in progress or ended, each exactly once."""
    if reports == (output_directory is not None):
        raise InputError("give either --out DIR or --reports")
    try:
        with Client(run_directory, timeout=timeout) as client:
            if read_endpoints(run_directory).has_ended:
                collect_held_bundles(run_directory)
            if output_directory is None:
                print_reports(client, endpoint, count)
            else:
                mailbox_name = f"{run_directory.resolve()}/{client.resolve_endpoint(endpoint)}"
                with OutputDirectory(output_directory, mailbox_name) as output:
                    receive_files(client, endpoint, output, count)
    except ClientError as error:
        sys.exit(f"error: {error}")
    except OSError as error:
        raise InputError(f"{output_directory or run_directory}: {error.strerror}") from error
