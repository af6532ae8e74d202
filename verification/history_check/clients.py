"""The client processes. Each syncs its intent before a request, and the result after it."""

import contextlib
import sys
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from random import Random

import msgspec

from lighttime.client import (
    Bundle,
    Client,
    ClientError,
    EndpointBusyError,
    ExpiryReport,
    Receipt,
    Receiver,
    RunEndedError,
    Submission,
)
from tests.support.tcpcl_peer import NO_RESOURCES, Peer
from verification.history_check import records
from verification.history_check.workload import (
    MAX_CONTENDED_REQUESTS,
    Route,
    compute_digest,
    generate_attempt,
    generate_payload,
    parse_label,
)

# Shorter than the longest outages, so that some requests end with an unknown result.
REQUEST_TIMEOUT_S = 3.0
MAX_BATCH_COUNT = 9
RECONNECT_INTERVAL_S = 0.1
CONTENTION_PROBABILITY = 0.03  # per acknowledgement


class ClientConfig(msgspec.Struct, frozen=True):
    role: str  # "submit", "bundles", "reports" or "files"
    endpoint: str
    route: Route
    run_directory: str
    output_path: str
    stop_path: str  # once this exists, a submitter resolves its pending attempts and exits
    seed: int
    speed: float
    submission_rate: float  # per wall second
    outage_timeout: float  # wall seconds for which every request may fail


class ErrorRecorder:
    """Records and suppresses errors, until they have repeated for `outage_timeout` seconds."""

    def __init__(self, log: records.EventLog, outage_timeout: float) -> None:
        self._log = log
        self._outage_timeout = outage_timeout
        self._first_error_time: float | None = None

    def record_success(self) -> None:
        self._first_error_time = None

    @contextlib.contextmanager
    def suppress_errors(self, *error_types: type[Exception]) -> Iterator[None]:
        try:
            yield
        except error_types as error:
            now = time.monotonic()
            self._log.append_events(records.Interrupted(repr(error), now))
            if self._first_error_time is None:
                self._first_error_time = now
            elif now - self._first_error_time >= self._outage_timeout:
                raise RuntimeError(f"all requests failed for {self._outage_timeout:g} s") from error


def _build_submission(attempt: records.Attempted, suffix: bytes = b"") -> Submission:
    return Submission(
        attempt.destination,
        generate_payload(attempt) + suffix,
        key=attempt.label if attempt.has_key else None,
        priority=attempt.priority,
        lifetime=attempt.lifetime,
        report_to=attempt.report_to,
        green_size=attempt.green_size,
        name=attempt.label,
    )


class RecordingSubmitter:
    """Repeats each keyed attempt until it has a result, and some accepted ones afterwards."""

    def __init__(self, config: ClientConfig, client: Client, log: records.EventLog) -> None:
        self._config = config
        self._client = client
        self._log = log
        self._errors = ErrorRecorder(log, config.outage_timeout)
        self._attempts: dict[str, records.Attempted] = {}
        self._pending: dict[str, records.Attempted] = {}
        self._accepted: list[records.Attempted] = []
        self._apply_events(log.recovered_events)

    def submit_until_stop(self) -> None:
        config = self._config
        random = Random(f"{config.seed}/{config.endpoint}/{len(self._attempts)}")
        while self._pending or not Path(config.stop_path).exists():
            first_index = len(self._attempts)
            batch = list(self._pending.values()) or [
                generate_attempt(config.route, config.seed, first_index + offset, config.speed)
                for offset in range(random.randint(1, MAX_BATCH_COUNT))
            ]
            with self._errors.suppress_errors(ClientError):
                self._submit_batch(batch)
                if self._accepted and random.random() < 0.3:
                    self._submit_batch([random.choice(self._accepted[-random.choice([5, 0]) :])])
                    self._reuse_key(random.choice(self._accepted))
            time.sleep(random.uniform(0, 2 * len(batch) / config.submission_rate))

    def _submit_batch(self, batch: list[records.Attempted]) -> None:
        self._record_events(batch)
        request_time = time.monotonic()
        results = self._client.submit_many(self._config.endpoint, map(_build_submission, batch))
        times = (request_time, time.monotonic())
        self._errors.record_success()
        self._record_events(
            [
                records.Accepted(
                    item.label, reply.bundle_id, reply.creation_time, reply.is_duplicate
                )
                if isinstance(reply, Receipt)
                else records.Failed(item.label, type(reply).__name__, str(reply), *times)
                for item, reply in zip(batch, results, strict=True)
            ]
            + [records.Witnessed(r.store_version) for r in results if isinstance(r, Receipt)][-1:]
        )

    def _reuse_key(self, attempt: records.Attempted) -> None:
        (result,) = self._client.submit_many(attempt.source, [_build_submission(attempt, b"x")])
        self._record_events([records.KeyReused(attempt.label, type(result).__name__)])

    def _record_events(self, events: list[records.Event]) -> None:
        self._log.append_events(*events)
        self._apply_events(events)

    def _apply_events(self, events: list[records.Event]) -> None:
        for event in events:
            if isinstance(event, records.Attempted):
                self._attempts[event.label] = event
                if event.has_key:
                    self._pending[event.label] = event
            elif isinstance(event, records.Failed):
                self._pending.pop(event.label, None)
            elif isinstance(event, records.Accepted) and self._pending.pop(event.label, None):
                self._accepted.append(self._attempts[event.label])


class ExternalSubmitter(RecordingSubmitter):
    """Sends each batch in one TCPCL session. The label stands in for the bundle ID."""

    def _submit_batch(self, batch: list[records.Attempted]) -> None:
        with self._errors.suppress_errors(OSError, EOFError), _open_session(self._config) as peer:
            for attempt in batch:
                is_duplicate = attempt in self._accepted
                self._record_events([attempt])
                request_time = time.monotonic()
                reason = peer.send_bundle(generate_payload(attempt))
                self._errors.record_success()
                result = records.Accepted(attempt.label, attempt.label, 0, is_duplicate)
                if reason is not None:
                    error = "No Resources" if reason == NO_RESOURCES else f"reason {reason}"
                    result = records.Failed(
                        attempt.label, error, "", request_time, time.monotonic()
                    )
                self._record_events([result])

    def _reuse_key(self, attempt: records.Attempted) -> None:
        """An external bundle with another payload is another bundle, so no conflict exists."""


def _open_session(config: ClientConfig) -> Peer:
    port = config.route.tcpcl_ports[config.role != "submit"]
    return Peer(port, f"{config.endpoint.partition('.')[0]}.0")


def receive_transfers(config: ClientConfig, log: records.EventLog) -> None:
    def save_bundle(data: bytes) -> None:
        log.append_events(records.Transferred(parse_label(data), compute_digest(data)))

    errors = ErrorRecorder(log, config.outage_timeout)
    while True:
        with errors.suppress_errors(OSError, EOFError), _open_session(config) as peer:
            errors.record_success()
            log.append_events(records.SessionOpened())
            while True:
                peer.receive_bundle(save_bundle=save_bundle)
        time.sleep(RECONNECT_INTERVAL_S)


def _describe_item(item: Bundle | ExpiryReport) -> records.Event:
    if isinstance(item, ExpiryReport):
        return records.Reported(
            item.number,
            item.bundle_id,
            item.expiry_time,
            time.monotonic(),
            item.may_be_delivered,
            item.may_be_forwarded,
            item.is_corrupt,
        )
    return records.Received(
        number=item.number,
        bundle_id=item.bundle_id,
        label=item.name,
        source=item.source,
        priority=item.priority,
        digest=compute_digest(item.payload),
        missing_ranges=tuple(item.missing_ranges),
        is_corrupt=item.is_corrupt,
        creation_time=item.creation_time,
        delivery_time=item.delivery_time,
        wall_time=time.monotonic(),
    )


def contend_for_endpoint(first: Receiver, open_receiver: Callable[[], Receiver]) -> records.Event:
    """Open a second receiver, and make requests without effect through both in turn."""
    success_count = 0
    with contextlib.suppress(EndpointBusyError), open_receiver() as second:
        success_count = 1
        while success_count < MAX_CONTENDED_REQUESTS:
            (second, first)[success_count % 2].acknowledge(0)
            success_count += 1
    return records.Contended(success_count)


def receive_items(config: ClientConfig, client: Client, log: records.EventLog) -> None:
    """Record all that the endpoint returns, and acknowledge late so that kills cause rereads."""
    random = Random(f"{config.seed}/{config.endpoint}/{len(log.recovered_events)}")
    is_bundles = config.role == "bundles"
    open_endpoint = client.open_receiver if is_bundles else client.open_report_receiver
    open_receiver = partial(open_endpoint, config.endpoint)
    errors = ErrorRecorder(log, config.outage_timeout)
    while True:
        with errors.suppress_errors(ClientError), open_receiver() as receiver:
            errors.record_success()
            log.append_events(records.Opened(receiver.acknowledged_number))
            while items := receiver.receive_many(random.randint(1, 200)):
                log.append_events(*map(_describe_item, items))
                if random.random() < 0.5 and (more := receiver.receive_many(200, timeout=0.5)):
                    log.append_events(*map(_describe_item, items := more))
                log.append_events(records.Acknowledging(items[-1].number))
                receiver.acknowledge(items[-1])
                log.append_events(
                    records.Acknowledged(items[-1].number),
                    records.Witnessed(receiver.get_store_version()),
                )
                if random.random() < CONTENTION_PROBABILITY:
                    log.append_events(contend_for_endpoint(receiver, open_receiver))


def present_store_version(config: ClientConfig, client: Client, log: records.EventLog) -> None:
    """Present the last store version of the client's previous process to its node."""
    events = [event for event in log.recovered_events if isinstance(event, records.Witnessed)]
    errors = ErrorRecorder(log, config.outage_timeout)
    while events:
        with errors.suppress_errors(ClientError):
            client.verify_stores([events[-1].store_version])
            return


def run_client(config: ClientConfig) -> None:
    log = records.EventLog(Path(config.output_path))
    with (
        contextlib.suppress(RunEndedError),
        Client(config.run_directory, timeout=REQUEST_TIMEOUT_S) as client,
    ):
        present_store_version(config, client, log)
        if config.role == "submit":
            submitter_type = ExternalSubmitter if config.route.tcpcl_ports else RecordingSubmitter
            submitter_type(config, client, log).submit_until_stop()
        elif config.route.tcpcl_ports:
            receive_transfers(config, log)
        else:
            receive_items(config, client, log)


if __name__ == "__main__":
    run_client(msgspec.json.decode(sys.argv[1], type=ClientConfig))
