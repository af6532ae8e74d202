"""The client of a paced run."""

import contextlib
import time
from collections import defaultdict
from collections.abc import Iterable, Iterator
from os import PathLike
from pathlib import Path
from typing import Final, Self
from weakref import WeakValueDictionary

from lighttime.client.connection import NodeConnection, create_backoff, sleep_before_retry
from lighttime.client.conversion import Converter
from lighttime.client.endpoints import ENDPOINTS_FILE_NAME, read_run_identity
from lighttime.client.mailbox_connection import MailboxConnection
from lighttime.client.model import (
    ExpiryReport,
    Lifetime,
    Payload,
    Priority,
    Receipt,
    Submission,
)
from lighttime.client.receiver import BundleReceiver, Receiver
from lighttime.client.start_marker import is_run_starting
from lighttime.client.store_version import parse_store_version
from lighttime.client.submitter import SubmitResult, Submitter
from lighttime.plan.errors import InputError
from lighttime.scenario.run_config import RunConfig
from lighttime.scenario.run_config_files import load_run_config
from lighttime.store.interface import NO_FRAME, FrameId

DEFAULT_TIMEOUT_SECONDS: Final = 60.0
# The wait for a run that has neither a directory nor a start marker.
DIRECTORY_TIMEOUT_SECONDS: Final = 10.0


def _wait_for_path(path: Path, start_time: float, timeout: float) -> bool:
    backoff = create_backoff()
    while not path.exists():
        if time.monotonic() - start_time >= timeout:
            return False
        sleep_before_retry(backoff)
    return True


def _wait_for_run(run_directory: Path, timeout: float) -> tuple[str, RunConfig]:
    """Wait until the paced run in `run_directory` has endpoints, and return its ID and input."""
    start_time, backoff = time.monotonic(), create_backoff()
    input_directory = run_directory / "input"
    _wait_for_path(input_directory, start_time, min(timeout, DIRECTORY_TIMEOUT_SECONDS))
    timeout_error = InputError(f"{run_directory}: the run did not start within {timeout:g} s")
    while is_run_starting(run_directory) and not input_directory.exists():
        if time.monotonic() - start_time >= timeout:
            raise timeout_error
        sleep_before_retry(backoff)
    if not input_directory.exists():
        raise InputError(f"{run_directory}: not a run directory; it has no input directory")
    input_path = input_directory / "replay.json"
    if not _wait_for_path(input_path, start_time, timeout):
        raise timeout_error
    modification_time = input_path.stat().st_mtime_ns
    run_config = load_run_config(input_directory)
    if run_config.speed is None:
        raise InputError(
            f"{run_directory}: a run at `--speed max` takes no clients; start the run with a "
            "numeric speed, such as `--speed 60`"
        )
    if not _wait_for_path(run_directory / ENDPOINTS_FILE_NAME, start_time, timeout):
        raise timeout_error
    run_id = read_run_identity(run_directory).run_id
    if input_path.stat().st_mtime_ns != modification_time:  # another run has taken the directory
        return _wait_for_run(run_directory, timeout)
    return run_id, run_config


class Client:
    """Submits to and receives from the nodes of the paced run in `run_directory`.

    An endpoint is "ipn:NODE.SERVICE", "NAME:SERVICE", or a node name, which means service 1.
    `timeout` is how many wall seconds a call waits for a run that is starting or a node that is
    restarting.
    Several threads may share a client, and a forked process gets connections of its own.
    Receivers also work after the run has ended. A client never uses a later run in the directory.
    """

    def __init__(
        self, run_directory: str | PathLike[str], *, timeout: float = DEFAULT_TIMEOUT_SECONDS
    ) -> None:
        try:
            self._run_id, run_config = _wait_for_run(Path(run_directory), timeout)
        except OSError as error:
            raise InputError(f"{error.filename or run_directory}: {error.strerror}") from error
        self._converter = Converter(run_config)
        self.run_directory = Path(run_directory).absolute()
        self._timeout = timeout
        self._seen_frames: dict[int, FrameId] = {}  # by node
        self._idle_submitters: dict[int, list[Submitter]] = defaultdict(list)  # by node
        self._connections: WeakValueDictionary[int, NodeConnection] = WeakValueDictionary()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *exception: object) -> None:
        self.close()

    def resolve_endpoint(self, endpoint: str) -> str:
        """Return `endpoint` as "ipn:NODE.SERVICE", or raise `InputError` if it is unknown."""
        return self._converter.resolve_endpoint(endpoint)

    def check_submission(self, source: str, submission: Submission, size: int) -> None:
        """Raise `InputError` if `submission` is invalid with a payload of `size` bytes."""
        self._converter.build_offer(self._converter.find_endpoint(source), submission, size)

    def submit(
        self,
        source: str,
        destination: str,
        payload: Payload,
        *,
        key: str | None = None,
        priority: Priority = "normal",
        lifetime: Lifetime | None = None,
        report_to: str | None = None,
        green_size: int = 0,
        name: str = "",
    ) -> Receipt:
        """Submit `payload`, and return once the node of `source` has stored it durably.

        A `Path` as `payload` is read in chunks, so its file need not fit in memory.
        A repeated call with the same `source` and idempotency `key` returns the first receipt.
        `lifetime` defaults to the rest of the plan, and `report_to` to `source`. The last
        `green_size` bytes are best-effort. `name` is the file name that `lighttime recv` uses.
        """
        submission = Submission(
            destination,
            payload,
            key=key,
            priority=priority,
            lifetime=lifetime,
            report_to=report_to,
            green_size=green_size,
            name=name,
        )
        (result,) = self.submit_stream(source, [submission])
        if isinstance(result, Exception):
            raise result
        return result

    def submit_many(self, source: str, submissions: Iterable[Submission]) -> list[SubmitResult]:
        """Submit in pipelined batches. Return, in order, each receipt or the error of `submit`."""
        results: list[SubmitResult] = []
        try:
            for result in self.submit_stream(source, submissions):
                results.append(result)
        except Exception as error:
            count = sum(isinstance(result, Receipt) for result in results)
            error.add_note(f"At least {count} of the submissions were accepted.")
            raise
        return results

    def submit_stream(
        self, source: str, submissions: Iterable[Submission]
    ) -> Iterator[SubmitResult]:
        """Like `submit_many`, but submit only as the results are iterated.

        An exception from `submissions` is raised after the results of all earlier submissions.
        """
        endpoint = self._converter.find_endpoint(source)
        idle = self._idle_submitters[endpoint.node]
        try:
            while (submitter := idle.pop()).is_closed():
                pass
        except IndexError:
            submitter = Submitter(self._create_connection(endpoint.node), self._converter)
        try:
            yield from submitter.submit_stream(endpoint, submissions)
        finally:
            idle.append(submitter)

    def open_receiver(self, endpoint: str, *, stream: bool = False) -> BundleReceiver:
        """Start reading the bundles that are addressed to `endpoint`.

        With `stream`, the caller reads payloads with `BundleReceiver.read_chunks`.
        """
        found = self._converter.find_endpoint(endpoint)
        connection = self._create_connection(found.node)
        return BundleReceiver(connection, found.service, self._converter.build_bundles, stream)

    def open_report_receiver(self, endpoint: str) -> Receiver[ExpiryReport]:
        """Start reading the expiry reports of the submissions whose `report_to` is `endpoint`."""
        found = self._converter.find_endpoint(endpoint)
        connection = self._create_connection(found.node)
        return Receiver(connection, "reports", found.service, self._converter.build_reports)

    def verify_stores(self, store_versions: Iterable[str] = ()) -> None:
        """Present what this client has seen, and `store_versions` of earlier ones, to their nodes.

        If a node's store lacks one of those commits, fail the run and raise `RolledBackError`.
        """
        if isinstance(store_versions, str):
            store_versions = [store_versions]
        frames = [parse_store_version(self._run_id, text) for text in store_versions]
        frames += self._seen_frames.copy().items()
        latest = {(node, frame.nonce): frame for node, frame in sorted(frames)}
        for (node, _), frame in latest.items():
            with contextlib.closing(self._create_connection(node, {node: frame})) as connection:
                connection.present_frame()
            self._seen_frames[node] = max(frame, self._seen_frames.get(node, NO_FRAME))

    def close(self) -> None:
        """Close all connections, including those of receivers."""
        for idle in list(self._idle_submitters.values()):
            with contextlib.suppress(IndexError):  # other threads take submitters too
                while True:
                    idle.pop().close()
        for reference in self._connections.valuerefs():
            if (connection := reference()) is not None:
                connection.close()

    def _create_connection(
        self, node: int, seen_frames: dict[int, FrameId] | None = None
    ) -> MailboxConnection:
        name = self._converter.nodes[node].name
        connection = MailboxConnection(
            self.run_directory,
            self._run_id,
            node,
            name,
            self._timeout,
            self._seen_frames if seen_frames is None else seen_frames,
        )
        self._connections[id(connection)] = connection
        return connection
