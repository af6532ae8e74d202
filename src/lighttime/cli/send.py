"""`lighttime send`."""

import os
import stat
import sys
from collections import deque
from collections.abc import Iterable, Iterator
from dataclasses import replace
from hashlib import sha256
from pathlib import Path
from typing import Annotated, Final

import typer

from lighttime.client import Client, ClientError, RunEndedError, Submission
from lighttime.client.api import DEFAULT_TIMEOUT_SECONDS
from lighttime.client.conversion import check_payload_size, convert_lifetime, encode_key
from lighttime.client.endpoints import read_endpoints
from lighttime.client.model import Priority
from lighttime.client.upload import UnreadableFileError, measure_file, read_file
from lighttime.emulator.client_protocol import CHUNK_SIZE, MAX_KEY_SIZE
from lighttime.plan.errors import InputError
from lighttime.plan.units import parse_size

UNKNOWN_OUTCOME: Final = "files that are not listed may have been accepted too"


def check_files(paths: list[str]) -> list[os.stat_result]:
    """Return the statuses, or raise `InputError` with a problem per path that cannot be sent."""
    problems = []
    statuses = []
    for path in paths:
        try:
            status = os.stat(path)
            if stat.S_ISDIR(status.st_mode):
                raise InputError("is a directory; name the files in it")
            if not os.access(path, os.R_OK):
                raise InputError("is not readable")
            check_payload_size(status.st_size)
            statuses.append(status)
        except OSError as error:
            problems.append(f"{path}: {error.strerror}")
        except InputError as error:
            problems.append(f"{path}: {error}")
    if problems:
        raise InputError(*problems)
    return statuses


def _check_unchanged(path: Path, status: os.stat_result) -> None:
    """A file in /proc has the size 0, and its modification time means nothing."""
    if stat.S_ISREG(status.st_mode):
        file = measure_file(path)
        is_modified = file.size > 0 and file.modification_time != status.st_mtime_ns
        if is_modified or file.size != status.st_size:
            raise UnreadableFileError(f"{path} changed after it was checked")


def derive_file_key(key: str, path: str) -> str:
    file_key = f"{key}\0{Path(path)}"
    encoded = os.fsencode(file_key)
    # No path contains a null character, so a hash equals no key that is not hashed.
    return file_key if len(encoded) <= MAX_KEY_SIZE else f"\0\0{sha256(encoded).hexdigest()}"


class FileSender:
    """Submits files with the options of `template`, whose key and green size apply to each."""

    def __init__(self, client: Client, source: str, template: Submission) -> None:
        self._client = client
        self._source = source
        self._template = template
        self._unanswered_names: deque[str] = deque()
        self.problems: list[str] = []  # of the files that are bad input
        self.refusal_count = 0

    def check_files(self, files: Iterable[tuple[str, os.stat_result]]) -> None:
        """Record a problem for each file that the run cannot take."""
        for path, status in files:
            try:
                submission = self._build_submission(path, Path(path), status.st_size)
                self._client.check_submission(self._source, submission, status.st_size)
            except InputError as error:
                self.problems.append(f"{typer.format_filename(path)}: {error}")

    def send_files(self, files: Iterable[tuple[str, os.stat_result]]) -> None:
        for result in self._client.submit_stream(self._source, self._read_submissions(files)):
            name = self._unanswered_names.popleft()
            if isinstance(result, InputError):
                self.problems.append(f"{name}: {result}")
            elif isinstance(result, ClientError):
                self.refusal_count += 1
                print(f"error: {name}: refused: {result}", file=sys.stderr)
            else:
                state = "already accepted" if result.is_duplicate else "accepted"
                print(f"{name}: {state} as {result.bundle_id}", flush=True)

    def _read_submissions(
        self, files: Iterable[tuple[str, os.stat_result]]
    ) -> Iterator[Submission]:
        for path, status in files:
            name = typer.format_filename(path)
            try:
                payload = Path(path) if status.st_size > CHUNK_SIZE else read_file(Path(path))
                _check_unchanged(Path(path), status)
            except UnreadableFileError as error:
                self.problems.append(f"{name}: {error}")
                continue
            self._unanswered_names.append(name)
            size = len(payload) if isinstance(payload, bytes) else status.st_size
            yield self._build_submission(path, payload, size)

    def _build_submission(self, path: str, payload: bytes | Path, size: int) -> Submission:
        key = self._template.key
        return replace(
            self._template,
            payload=payload,
            key=None if key is None else derive_file_key(key, path),
            green_size=min(self._template.green_size, size),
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
    encode_key(key)
    files = list(zip(paths, check_files(paths), strict=True))
    template = Submission(
        destination,
        b"",
        key=key,
        priority=priority,
        lifetime=lifetime,
        report_to=report_to,
        green_size=parse_size(green),
    )
    with Client(run_directory, timeout=timeout) as client:
        client.check_submission(source, replace(template, key=None, green_size=0), 0)
        if read_endpoints(run_directory).has_ended:
            raise RunEndedError(f"{run_directory}: the run has ended")
        sender = FileSender(client, source, template)
        sender.check_files(files)
        if sender.problems:
            raise InputError(*sender.problems)
        try:
            sender.send_files(files)
        except ClientError as error:
            messages = [*sender.problems, f"{error}; {UNKNOWN_OUTCOME}"]
            sys.exit("\n".join(f"error: {message}" for message in messages))
        except InputError as error:
            raise InputError(*sender.problems, f"{error}; {UNKNOWN_OUTCOME}") from error
        except (KeyboardInterrupt, OSError):  # such as a closed standard output
            print(f"warning: {UNKNOWN_OUTCOME}", file=sys.stderr)
            raise
    if sender.problems:
        raise InputError(*sender.problems)
    if sender.refusal_count:
        raise typer.Exit(1)
