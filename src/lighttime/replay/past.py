"""The files of a replayed past: each interval's ledger rows, cost and final nodes."""

from collections.abc import Iterator
from pathlib import Path
from typing import Final, NamedTuple

import msgspec
import zstandard

from lighttime.emulator.node_snapshots import Snapshot

_COMPRESSION_LEVEL: Final = -1


class Cost(NamedTuple):
    """Of event processing."""

    seconds: float = 0
    cpu_seconds: float = 0


def write_rows(directory: Path, time: int, ledgers: list[bytes]) -> None:
    """Add the result of `Driver.take_ledger_rows` at plan time `time` to an interval."""
    data = zstandard.compress(msgspec.msgpack.encode(ledgers), _COMPRESSION_LEVEL)
    (directory / f"rows-{time:020}").write_bytes(data)


def write_cost(directory: Path, cost: Cost) -> None:
    (directory / "cost").write_bytes(msgspec.json.encode(cost))


class Past(NamedTuple):
    snapshot: Snapshot
    directories: list[Path]  # of the intervals up to `snapshot`, which is in the last

    def read_rows(self) -> Iterator[list[bytes]]:
        for directory in self.directories:
            for path in sorted(directory.glob("rows-*")):
                data = zstandard.decompress(path.read_bytes())
                yield msgspec.msgpack.decode(data, type=list[bytes])

    def read_cost(self) -> Cost:
        paths = (directory / "cost" for directory in self.directories)
        costs = [msgspec.json.decode(path.read_bytes(), type=Cost) for path in paths]
        return Cost(*map(sum, zip(*costs, strict=True)))
