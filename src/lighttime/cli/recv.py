"""`lighttime recv`."""

import contextlib
import sys
from collections import deque
from concurrent.futures import Future
from pathlib import Path
from typing import Annotated, Final

import typer

from lighttime.cli.receiving import collect_held_bundles, describe_report, print_saved
from lighttime.client import (
    Bundle,
    Client,
    ClientError,
    ExpiryReport,
    NodeDownError,
    Receiver,
    RunEndedError,
)
from lighttime.client.api import DEFAULT_TIMEOUT_SECONDS
from lighttime.client.conversion import Converter
from lighttime.client.endpoints import read_endpoints
from lighttime.client.output_directory import OutputDirectory, SaveResult
from lighttime.client.receiver import BundleReceiver, ItemT
from lighttime.cluster.manifest import read_manifest
from lighttime.plan.errors import InputError
from lighttime.scenario.run_config_files import load_run_config

# Items that are ready share their syncs and their acknowledgement, up to these limits.
MAX_BATCH_COUNT: Final = 2048
MAX_BATCH_SIZE: Final = 16_000_000
MAX_PENDING_BATCHES: Final = 4
POLL_SECONDS: Final = 0.005  # the wait for further bundles while earlier ones are being saved


def receive_batch(receiver: Receiver[ItemT], max_count: int, timeout: float | None) -> list[ItemT]:
    """Wait up to `timeout` for an item, and return it with those that are ready too."""
    max_count = min(max_count, MAX_BATCH_COUNT)
    items = latest = receiver.receive_many(max_count, timeout)
    size = 0
    with contextlib.suppress(RunEndedError):
        while latest and len(items) < max_count:
            size += sum(getattr(item, "size", 0) for item in latest)
            if size >= MAX_BATCH_SIZE:
                break
            latest = receiver.receive_many(max_count - len(items), 0)
            items = items + latest
    return items


def acknowledge_batch(receiver: Receiver[ItemT], items: list[ItemT]) -> None:
    """Return once `items` cannot be received again, however long the node is down."""
    while True:
        with contextlib.suppress(NodeDownError):
            receiver.acknowledge(items[-1])
            return


def receive_files(receiver: BundleReceiver, output: OutputDirectory, count: int) -> tuple[int, int]:
    """Save up to `count` bundles. Return how many were received, and how many were corrupt."""
    output.forget_acknowledged(receiver.acknowledged_number)
    pending: deque[tuple[list[Bundle], Future[list[SaveResult]]]] = deque()
    received_count = corrupt_count = 0
    while pending or received_count < count:
        can_receive = received_count < count and len(pending) < MAX_PENDING_BATCHES
        if pending and (not can_receive or pending[0][1].done()):
            bundles, saving = pending.popleft()
            corrupt_count += print_saved(output.path, bundles, saving.result())
            acknowledge_batch(receiver, bundles)
            output.remove_saved_records(bundles)
            output.record_store_version(receiver.get_store_version())
            continue
        try:
            timeout = POLL_SECONDS if pending else None
            if bundles := receive_batch(receiver, count - received_count, timeout):
                received_count += len(bundles)
                output.record_store_version(receiver.get_store_version())
                pending.append((bundles, output.start_saving(bundles, receiver.read_chunks)))
        except RunEndedError:
            count = received_count
    return received_count, corrupt_count


def print_reports(receiver: Receiver[ExpiryReport], count: int) -> int:
    """Print up to `count` reports, and return their number."""
    received_count = 0
    with contextlib.suppress(RunEndedError):
        while received_count < count:
            reports = receive_batch(receiver, count - received_count, None)
            received_count += len(reports)
            print(*map(describe_report, reports), sep="\n", flush=True)
            acknowledge_batch(receiver, reports)
    return received_count


def find_node(run_directory: Path, endpoint: str) -> int:
    return Converter(load_run_config(run_directory / "input")).find_endpoint(endpoint).node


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
    max_count = sys.maxsize if count is None else count
    try:
        with Client(run_directory, timeout=timeout) as client:
            if read_endpoints(run_directory).has_ended:
                collect_held_bundles(run_directory, [find_node(run_directory, endpoint)])
            if output_directory is None:
                with client.open_report_receiver(endpoint) as report_receiver:
                    received_count, corrupt_count = print_reports(report_receiver, max_count), 0
            else:
                eid = client.resolve_endpoint(endpoint)
                mailbox_name = f"{read_manifest(run_directory).layout.run_id}/{eid}"
                # The directory is locked first, so that no other process acknowledges meanwhile.
                with OutputDirectory(output_directory, mailbox_name) as output:
                    with contextlib.suppress(InputError):  # no intact version, or an ended run
                        client.verify_stores([output.read_store_version()])
                    with client.open_receiver(endpoint, stream=True) as receiver:
                        received_count, corrupt_count = receive_files(receiver, output, max_count)
    except ClientError as error:
        sys.exit(f"error: {error}")
    if received_count < (count or 0):
        sys.exit(
            f"error: the run ended after {received_count} of --count {count}; "
            "`lighttime extract` has what was still on its way"
        )
    if corrupt_count:
        raise typer.Exit(1)
