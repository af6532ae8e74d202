"""The record of each datagram, and the capture of those that are transmitted."""

import struct
from collections import defaultdict
from pathlib import Path
from typing import Final

import numpy as np
import polars as pl

from lighttime.analysis.tables import Table
from lighttime.emulator.capture.pcap_file import CaptureFile
from lighttime.emulator.capture.recorder import get_capture_name
from lighttime.scenario.run_config import RunConfig

OUTCOME_NAMES: Final = (
    "delivered", "in_flight", "send_failed", "lost", "outage", "no_contact", "queue_full",
)  # fmt: skip
# The outcomes below `NO_CONTACT` are those of transmitted datagrams.
DELIVERED, IN_FLIGHT, SEND_FAILED, LOST, OUTAGE, NO_CONTACT, QUEUE_FULL = range(len(OUTCOME_NAMES))
DATAGRAMS_NAME: Final = "datagrams.parquet"

# In plan nanoseconds, the kernel received the datagram at `time`, the link transmitted it in
# `start:end`, and the relay sent it to its target at `arrival`.
_COLUMN_NAMES: Final = ("link", "size", "time", "start", "end", "outcome", "arrival")
_ROW: Final = struct.Struct(f"{len(_COLUMN_NAMES)}q")
_CAPTURE_BATCH_COUNT: Final = 16

Transit = tuple[int, int, int, int, int]  # the columns before `outcome`


class DatagramLog:
    def __init__(self, run_config: RunConfig, directory: Path) -> None:
        plan = self._plan = run_config.plan
        self._path = directory / "datagrams.partial"
        self._file = self._path.open("wb")
        self._batches: dict[int, list[tuple[int, bytes]]] = defaultdict(list)
        self.capture_error: str | None = None
        self._captures = {
            link: CaptureFile(
                directory / "pcap" / get_capture_name(plan, link),
                int(plan.link_source[link]),
                int(plan.link_destination[link]),
            )
            for link in (run_config.capture.links if run_config.capture else [])
        }

    def record_outcome(self, transit: Transit, outcome: int, arrival: int = 0) -> None:
        self._file.write(_ROW.pack(*transit, outcome, arrival))

    def capture_datagram(self, link: int, start: int, datagram: bytes) -> None:
        if link in self._captures:
            self._batches[link].append((self._plan.start_unix_time + start, datagram))
            if len(self._batches[link]) == _CAPTURE_BATCH_COUNT:
                self._write_batch(link)

    def _write_batch(self, link: int) -> None:
        """A failed capture ends, and the relay continues."""
        try:
            self._captures[link].append_segments(self._batches.pop(link))
        except OSError as error:
            del self._captures[link]
            self.capture_error = f"{get_capture_name(self._plan, link)}: {error.strerror}"

    def close(self) -> Table:
        """Complete the files, and return the records with the source of each as `node`."""
        for link in list(self._batches):
            self._write_batch(link)
        self._file.close()
        rows = np.fromfile(self._path, np.int64).reshape(-1, len(_COLUMN_NAMES))
        columns = dict(zip(_COLUMN_NAMES, rows.T, strict=True))
        outcome_names = pl.Series("outcome", OUTCOME_NAMES, pl.Enum(OUTCOME_NAMES))
        pl.DataFrame(columns).with_columns(
            pl.when(pl.col("outcome") < NO_CONTACT).then(pl.col("start", "end")),
            pl.when(pl.col("outcome") == DELIVERED).then("arrival"),
            outcome_names.gather(columns["outcome"]),
        ).write_parquet(self._path.with_name(DATAGRAMS_NAME))
        self._path.unlink()
        return Table(**columns, node=self._plan.link_source.take(columns["link"]))
