"""Sends submissions to one node in pipelined batches."""

from collections import deque
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Final

from lighttime.client.connection import NodeConnection
from lighttime.client.conversion import Converter
from lighttime.client.errors import ClientError, create_error
from lighttime.client.model import Payload, Receipt, Submission
from lighttime.client.upload import (
    MeasuredFile,
    UnreadableFileError,
    measure_file,
    read_file,
    upload_payload,
)
from lighttime.emulator.client_protocol import (
    CHUNK_SIZE,
    MAX_BATCH_COUNT,
    MAX_BATCH_SIZE,
    Accepted,
    Failure,
    Offer,
    Submit,
    Submitted,
)
from lighttime.plan.errors import InputError
from lighttime.plan.model import Endpoint

# The client reads a reply once this much is unanswered.
MAX_PIPELINE_BATCHES: Final = 4
MAX_PIPELINE_SIZE: Final = 16_000_000

SubmitResult = Receipt | ClientError | InputError


class _SubmissionGroup:
    def __init__(self) -> None:
        # Per submission: its offer and whether the key is generated, or its validation error.
        self.items: list[tuple[Offer, bool] | InputError] = []
        self.payloads: list[bytes] = []
        self.size = 0
        self.upload: memoryview | MeasuredFile | None = None  # the large payload of the only item
        self.error: Exception | None = None  # ended the submissions after these items


def _prepare_payload(payload: Payload) -> tuple[bytes | memoryview | MeasuredFile, int]:
    """Return the payload, as `bytes` only if it fits in one chunk, and its size."""
    if isinstance(payload, Path):
        file = measure_file(payload)
        if file.size > CHUNK_SIZE:
            return file, file.size
        payload = read_file(payload)
    # The caller may reuse a mutable buffer for its next submission.
    data = payload if isinstance(payload, bytes) else memoryview(payload).tobytes()
    return memoryview(data) if len(data) > CHUNK_SIZE else data, len(data)


class Submitter:
    def __init__(self, connection: NodeConnection, converter: Converter) -> None:
        self._connection = connection
        self._converter = converter
        # Generated keys whose submissions have been answered. The node need not keep them.
        self._released_keys: list[tuple[int, bytes]] = []

    def submit_stream(
        self, source: Endpoint, submissions: Iterable[Submission]
    ) -> Iterator[SubmitResult]:
        self._connection.discard_unanswered()
        unanswered: deque[_SubmissionGroup] = deque()
        error = None
        for batch in self._build_batches(source, submissions):
            error = batch.error
            if not batch.items:
                continue
            if batch.upload is not None:
                while unanswered:
                    yield from self._receive_results(unanswered.popleft())
                yield from self._upload_batch(batch, batch.upload)
                continue
            self._send_batch(batch)
            unanswered.append(batch)
            while (
                len(unanswered) >= MAX_PIPELINE_BATCHES
                or sum(sent.size for sent in unanswered) >= MAX_PIPELINE_SIZE
            ):
                yield from self._receive_results(unanswered.popleft())
        while unanswered:
            yield from self._receive_results(unanswered.popleft())
        if error is not None:
            raise error

    def is_closed(self) -> bool:
        return self._connection.is_closed

    def close(self) -> None:
        self._connection.discard_unanswered()
        if self._released_keys and not self.is_closed():
            self._send_batch(_SubmissionGroup())
        self._connection.close()

    def _build_batches(
        self, source: Endpoint, submissions: Iterable[Submission]
    ) -> Iterator[_SubmissionGroup]:
        batch = _SubmissionGroup()
        try:
            for submission in submissions:
                try:
                    payload, size = _prepare_payload(submission.payload)
                    offer = self._converter.build_offer(source, submission, size)
                except InputError as error:
                    batch.items.append(error)
                else:
                    if size > CHUNK_SIZE and batch.items:
                        yield batch
                        batch = _SubmissionGroup()
                    batch.items.append((offer, submission.key is None))
                    batch.size += size
                    if isinstance(payload, bytes):
                        batch.payloads.append(payload)
                    else:
                        batch.upload = payload
                if len(batch.items) == MAX_BATCH_COUNT or batch.size >= MAX_BATCH_SIZE:
                    yield batch
                    batch = _SubmissionGroup()
        except Exception as error:  # the caller must first get the receipts of earlier batches
            batch.error = error
        yield batch

    def _send_batch(self, batch: _SubmissionGroup) -> None:
        offers = [item[0] for item in batch.items if not isinstance(item, InputError)]
        self._connection.send_request(Submit(offers, self._released_keys), *batch.payloads)
        self._released_keys = []

    def _upload_batch(
        self, batch: _SubmissionGroup, payload: memoryview | MeasuredFile
    ) -> list[SubmitResult]:
        (item,) = batch.items
        assert not isinstance(item, InputError)
        try:
            reply = upload_payload(self._connection, item[0], payload)
        except UnreadableFileError as error:
            return [error]
        return self._convert_replies(batch, iter([reply]))

    def _receive_results(self, batch: _SubmissionGroup) -> list[SubmitResult]:
        replies = self._connection.receive_reply(Submitted)[0].results
        return self._convert_replies(batch, iter(replies))

    def _convert_replies(
        self, batch: _SubmissionGroup, replies: Iterator[Accepted | Failure]
    ) -> list[SubmitResult]:
        results: list[SubmitResult] = []
        version = self._connection.get_store_version()
        for item in batch.items:
            if isinstance(item, InputError):
                results.append(item)
            elif isinstance(reply := next(replies), Failure):
                results.append(create_error(reply))
            else:
                offer, has_generated_key = item
                results.append(self._converter.build_receipt(reply, has_generated_key, version))
                if has_generated_key:
                    self._released_keys.append((offer.source_service, offer.key))
        return results
