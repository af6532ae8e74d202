"""`lighttime send`."""

import os
import stat
import sys
from collections.abc import Callable, Iterable, Iterator
from functools import partial
from pathlib import Path
from typing import Annotated, Final

import typer

from lighttime.client import Client, ClientError, Submission
from lighttime.client.api import DEFAULT_TIMEOUT_SECONDS
from lighttime.client.conversion import check_payload_size, convert_lifetime
from lighttime.client.model import Priority
from lighttime.emulator.client_protocol import CHUNK_SIZE
from lighttime.plan.errors import InputError
from lighttime.plan.units import describe_size, parse_size

# The size of a pipe or device is unknown until it is read, so it is read into memory.
MAX_PIPE_SIZE: Final = 250_000_000


def check_files(paths: list[str]) -> list[int]:
    """Return the sizes, or raise `InputError` with a problem for each path that cannot be sent."""
    problems = []
    sizes = []
    for path in paths:
        try:
            status = os.stat(path)
            if stat.S_ISDIR(status.st_mode):
                raise InputError("is a directory; name the files in it")
            if not os.access(path, os.R_OK):
                raise InputError("is not readable")
            check_payload_size(status.st_size)
            sizes.append(status.st_size)
        except OSError as error:
            problems.append(f"{path}: {error.strerror}")
        except InputError as error:
            problems.append(f"{path}: {error}")
    if problems:
        raise InputError(*problems)
    return sizes


def read_file(path: str, size: int) -> bytes:
    """Read a small regular file or, if `size` is 0, any other kind of file."""
    try:
        with open(path, "rb", buffering=0 if size else -1) as file:
            payload: bytes = file.read() if size else file.read(MAX_PIPE_SIZE + 1)
    except OSError as error:
        raise InputError(f"{path}: {error.strerror}") from error
    if len(payload) > MAX_PIPE_SIZE:
        limit = describe_size(MAX_PIPE_SIZE)
        raise InputError(f"{path}: a pipe or device may have at most {limit}; save it as a file")
    return payload


def read_submissions(
    files: Iterable[tuple[str, int]],
    create_submission: Callable[..., Submission],
    key: str | None,
    green_size: int,
) -> Iterator[Submission]:
    for path, size in files:
        payload = Path(path) if size > CHUNK_SIZE else read_file(path, size)
        yield create_submission(
            payload,
            key=None if key is None else f"{key}\0{Path(path)}",
            green_size=min(green_size, len(payload) if isinstance(payload, bytes) else size),
            name=path.rpartition("/")[2],
        )


def send_command(
    run_directory: Annotated[Path, typer.Argument(metavar="RUN", help="A paced run's directory.")],
    paths: Annotated[list[str], typer.Argument(metavar="FILE...", help="At most 100 GB each.")],
    source: Annotated[
        str, typer.Option("--from", metavar="EID", help="ipn:NODE.SERVICE, NAME:SERVICE or NAME.")
    ],
    destination: Annotated[str, typer.Option("--to", metavar="EID", help="Destination endpoint.")],
    priority: Annotated[Priority, typer.Option(case_sensitive=False)] = "normal",
    lifetime: Annotated[
        str | None,
        typer.Option(metavar="T", help="Plan time, such as 6h. Default: the whole plan."),
    ] = None,
    report_to: Annotated[
        str | None, typer.Option(metavar="EID", help="Gets expiry reports. Default: the source.")
    ] = None,
    green: Annotated[
        str, typer.Option(metavar="SIZE", help="Best-effort suffix of each file, such as 10kB.")
    ] = "0",
    key: Annotated[
        str | None,
        typer.Option(help="Idempotency key: a repeated command skips the files already accepted."),
    ] = None,
    timeout: Annotated[
        float, typer.Option(min=0, max=1e6, help="Wall seconds to wait for an unreachable node.")
    ] = DEFAULT_TIMEOUT_SECONDS,
) -> None:
    """Submit files to a paced run, and exit once the source node has stored them durably."""
    convert_lifetime(lifetime)
    files = zip(paths, check_files(paths), strict=True)
    create_submission = partial(
        Submission, destination, priority=priority, lifetime=lifetime, report_to=report_to
    )
    submissions = read_submissions(files, create_submission, key, parse_size(green))
    problems: list[str] = []
    failure_count = 0
    try:
        with Client(run_directory, timeout=timeout) as client:
            for endpoint in (source, destination, report_to or source):
                client.resolve_endpoint(endpoint)
            for path, result in zip(paths, client.submit_stream(source, submissions), strict=True):
                name = typer.format_filename(path)
                if isinstance(result, InputError):
                    problems.append(f"{name}: {result}")
                elif isinstance(result, ClientError):
                    failure_count += 1
                    print(f"error: {name}: refused: {result}", file=sys.stderr)
                else:
                    state = "already accepted" if result.is_duplicate else "accepted"
                    print(f"{name}: {state} as {result.bundle_id}", flush=True)
    except ClientError as error:
        sys.exit(f"error: {error}; files that are not listed may have been accepted too")
    if problems:
        raise InputError(*problems)
    if failure_count:
        raise typer.Exit(1)
