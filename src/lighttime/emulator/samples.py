"""What a running node publishes on request, as files in its host's runtime directory."""

import os
from pathlib import Path
from typing import Final

import msgspec
from xxhash import xxh3_64_digest

from lighttime.protocol.stored_totals import RISK_PASSED, RISK_UNCONFIRMED

MAX_RISK_COUNT: Final = 8  # so that a `NodeSample` fits in its slot
# Besides REFUSED_*, the outcomes of `UnrecordedRange`.
ACCEPTED: Final = -1
AWAITING_RETRY: Final = -2

_SAMPLES_NAME: Final = "samples"
_SLOT_SIZE: Final = 2048  # 21 characters for each number
_CHECKSUM_SIZE: Final = 8

# A flow's submissions that the ledger lacks so far: stream, first, count and outcome.
UnrecordedRange = tuple[int, int, int, int]


class RiskSample(msgspec.Struct, array_like=True):
    """The fields of `stored_totals.DeadlineRisk`."""

    stream: int
    size: int
    sequence: int
    deadline: int
    arrival: int
    reason: int


class NodeSample(msgspec.Struct, array_like=True):
    node: int
    plan_time: int
    is_down: bool  # after a scripted crash, or until its start; the sizes are then unknown
    used_size: int  # of its storage budget
    sizes: list[int]  # `StoredTotals.sizes`
    unrouted_sizes: list[int]  # by priority: accepted payload bytes that are not routed yet
    risks: list[RiskSample]  # the first by `rank_risk`
    risk_size: int  # of all streams, without RISK_UNCONFIRMED
    unconfirmed_risk_size: int
    # The `time.monotonic_ns()` until which the node takes no further sample. A reader subtracts
    # its own, so other hosts get a duration that is negative once that time has passed.
    next_sample_time: int = 0


class BufferedRows(msgspec.Struct, array_like=True):
    """With its store, the ledger of a node that has no event left before `plan_time`.

    The store had all earlier rows when this was written. It takes each of `parts` atomically.
    """

    capture_time: int  # `time.monotonic_ns()`
    plan_time: int
    parts: list[bytes]
    unrecorded_ranges: list[UnrecordedRange]


def rank_risk(reason: int, deadline: int) -> tuple[bool, bool, int]:
    """Return a sort key: waiting bundles whose deadline can still be met come first."""
    return reason == RISK_UNCONFIRMED, reason == RISK_PASSED, deadline


def get_buffered_rows_path(directory: Path, node: int) -> Path:
    return directory / f"{node:05}.buffered"


def get_stored_rows_path(directory: Path, node: int) -> Path:
    """Return where an observer keeps the rows that it has read from a store, as a zstd stream."""
    return directory / f"{node:05}.stored"


def write_sample(runtime_directory: Path, sample: NodeSample) -> None:
    data = msgspec.json.encode(sample).ljust(_SLOT_SIZE - _CHECKSUM_SIZE)
    descriptor = os.open(runtime_directory / _SAMPLES_NAME, os.O_WRONLY | os.O_CREAT, 0o600)
    try:
        os.pwrite(descriptor, xxh3_64_digest(data) + data, sample.node * _SLOT_SIZE)
    finally:
        os.close(descriptor)


def read_samples(runtime_directory: Path) -> list[NodeSample]:
    """Return each node's latest sample. A read that overlaps a write is repeated once."""
    samples: dict[int, NodeSample] = {}
    for _ in range(2):
        content = (runtime_directory / _SAMPLES_NAME).read_bytes()
        for node in set(range(len(content) // _SLOT_SIZE)) - samples.keys():
            slot = content[node * _SLOT_SIZE : (node + 1) * _SLOT_SIZE]
            checksum, data = slot[:_CHECKSUM_SIZE], slot[_CHECKSUM_SIZE:]
            if checksum == xxh3_64_digest(data):
                samples[node] = msgspec.json.decode(data, type=NodeSample)
    return list(samples.values())
