"""The values that the client API takes and returns. Times are seconds of plan time."""

from dataclasses import KW_ONLY, dataclass, field
from datetime import timedelta
from pathlib import Path
from typing import Literal

Priority = Literal["bulk", "normal", "expedited"]
# Seconds, or text with a unit such as "6 h".
Lifetime = float | str | timedelta
# Bytes, or the path of a regular file, which is read in chunks.
Payload = bytes | bytearray | memoryview | Path


@dataclass(frozen=True, slots=True)
class Submission:
    """A payload for the endpoint `destination`. `Client.submit` describes the options."""

    destination: str
    payload: Payload = field(repr=False)
    _: KW_ONLY
    key: str | None = None
    priority: Priority = "normal"
    lifetime: Lifetime | None = None
    report_to: str | None = None
    green_size: int = 0
    name: str = ""


@dataclass(frozen=True, slots=True)
class Receipt:
    """The source node has stored the submission durably."""

    bundle_id: str
    creation_time: float
    is_duplicate: bool  # an earlier request with the same key had already been accepted
    store_version: str = field(default="", repr=False, compare=False)  # for `verify_stores`


@dataclass(frozen=True, slots=True)
class Bundle:
    """A delivered submission. `number` counts the deliveries to its endpoint from 1."""

    number: int
    bundle_id: str
    source: str
    name: str
    payload: bytes = field(repr=False)
    missing_ranges: list[tuple[int, int]]  # lost green bytes as (start, end); they read as zeros
    is_corrupt: bool  # the payload was damaged beyond repair and is empty; this fails the audit
    priority: str
    creation_time: float
    delivery_time: float
    size: int  # of the submitted payload
    store_version: str = field(default="", repr=False, compare=False)  # for `verify_stores`


@dataclass(frozen=True, slots=True)
class ExpiryReport:
    """A copy of a submission expired at the node `reporter`. `number` counts from 1."""

    number: int
    bundle_id: str
    reporter: str
    expiry_time: float
    is_corrupt: bool  # the copy did not expire, but was damaged beyond repair
    may_be_forwarded: bool  # this copy may have gone on from `reporter`
    may_be_delivered: bool  # False if it is certain that no copy reaches the application
