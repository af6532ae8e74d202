"""Cuts the ledgers of running nodes at one plan time, and opens them like a stopped run's."""

import shutil
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import chain
from pathlib import Path
from typing import Final

import msgspec
import numpy as np
import zstandard

from lighttime.analysis.audit.run_directory import summarize_run
from lighttime.analysis.finished_run import FinishedRun
from lighttime.analysis.recorded_run import RecordedRun
from lighttime.emulator.samples import (
    BufferedRows,
    UnrecordedRange,
    get_buffered_rows_path,
    get_stored_rows_path,
)
from lighttime.ledger import schema
from lighttime.ledger.columns import view_rows
from lighttime.ledger.export import get_ledger_path, write_batches
from lighttime.plan.errors import InputError
from lighttime.plan.model import Plan
from lighttime.scenario.changed_input import CHANGED_INPUTS_PATH, load_current_input
from lighttime.scenario.commands import COMMAND_LOG_PATH

_CHUNK_SIZE: Final = 16384 * schema.ROW_BYTES
_THREAD_COUNT: Final = 2  # the run's nodes need the other cores
_OFFER_KINDS: Final = (schema.ACCEPT, schema.REFUSE)

Row = list[int]


class RunPrefix(FinishedRun):
    """The records before `end_time` of a run in progress.

    The ledgers do not say what the nodes hold, so `summary` counts that as `lost`. It is no audit:
    its `promises`, `violations` and `digest` mean nothing, and it is never written.
    """

    def __init__(self, directory: Path, time: int, name: str) -> None:
        self.name = name
        self._set_summary(summarize_run(directory))
        RecordedRun.__init__(self, directory, time)
        for violation in self.summary.violations:
            if violation.promise == "evidence":
                problem = "; ".join([violation.description, *violation.examples[:1]])
                raise InputError(f"cannot read the run's ledgers: {problem}")

    @property
    def reached_time(self) -> int:
        return self.end_time


def _build_row(*values: int) -> Row:
    return [*values] + [0] * (schema.ROW_WIDTH - len(values))


def _list_offers(plan: Plan, unrecorded: UnrecordedRange, time: int) -> Iterator[Row]:
    """Yield the records of `unrecorded`. One that awaits a retry is listed as accepted."""
    stream, first, count, outcome = unrecorded
    flow = plan.flows[stream]
    step, interval = (1, 0) if flow.submissions else (count, flow.interval)
    for sequence in range(first, first + count, step):
        offer = [stream, sequence, step, flow.get_size(sequence), flow.destination.node]
        offer += [flow.priority, flow.get_time(sequence), interval]
        if outcome >= 0:
            yield [time, schema.REFUSE, *offer, outcome, 0]
        else:
            yield [time, schema.ACCEPT, *offer, flow.get_lifetime(sequence), flow.report_to.node]


def _clip_offers(offers: Iterable[Row], time: int) -> Iterator[Row]:
    """Yield once, as records at `time`, those submissions of `offers` that precede `time`."""
    ends: dict[int, int] = {}  # by stream
    for _, kind, stream, first, count, size, node, priority, created, interval, *others in offers:
        if created < time:
            end = first + (min(count, -((created - time) // interval)) if interval else count)
            start = max(first, ends.get(stream, 0))
            if start < end:
                ends[stream] = end
                offer = [stream, start, end - start, size, node, priority]
                yield [time, kind, *offer, created + (start - first) * interval, interval, *others]


def cut_ledger(
    plan: Plan, stored_chunks: Iterable[bytes], buffered: BufferedRows, time: int
) -> Iterator[bytes]:
    """Yield the rows before `time`, then the submissions that a later row records, and END.

    `stored_chunks` were read after `buffered`, so they may include its parts and later rows.
    """
    start_time = min([time, *view_rows(b"".join(buffered.parts))[:, 0].tolist()])
    recent = bytearray()  # from the first row at `start_time` on
    last_kind = 0
    for chunk in stored_chunks:
        is_recent = view_rows(chunk)[:, 0] >= start_time
        size = 0 if recent else int(np.append(is_recent, True).argmax()) * schema.ROW_BYTES
        last_kind = view_rows(chunk[:size])[-1, 1] if size else last_kind
        yield chunk[:size]
        recent += chunk[size:]
    recent += b"".join(part for part in buffered.parts if part not in recent)
    rows = view_rows(bytes(recent))
    earlier_rows = rows[rows[:, 0] < time]
    last_kind = earlier_rows[-1, 1] if len(earlier_rows) else last_kind
    yield earlier_rows.tobytes()
    offers = chain(
        rows[(rows[:, 0] >= time) & np.isin(rows[:, 1], _OFFER_KINDS)].tolist(),
        *(_list_offers(plan, item, time) for item in buffered.unrecorded_ranges),
    )
    # The store may have recorded any leading part of `unrecorded_ranges` since.
    last_rows = list(_clip_offers(offers, time))
    if last_kind == schema.CRASH:  # as at a stop, the node restarts to end its ledger
        last_rows.insert(0, _build_row(time, schema.RESTART, 0, 1))
    last_rows += [_build_row(time, schema.COMMIT), _build_row(time, schema.END)]
    yield np.array(last_rows, "<i8").tobytes()


def _write_ledger(plan: Plan, directory: Path, time: int, node: int, rows: BufferedRows) -> None:
    path = get_stored_rows_path(directory, node)
    with zstandard.open(path, "rb") as file:
        chunks = cut_ledger(plan, iter(partial(file.read, _CHUNK_SIZE), b""), rows, time)
        list(write_batches(chunks, get_ledger_path(directory / "ledger", node)))
    path.unlink()


def open_prefix(run_directory: Path, directory: Path) -> RunPrefix:
    """`directory` has the files of `export_live_ledgers` for all nodes, and gets the result's."""
    (directory / "input").symlink_to((run_directory / "input").absolute())
    (directory / COMMAND_LOG_PATH).parent.mkdir()
    if (run_directory / COMMAND_LOG_PATH).exists():
        shutil.copyfile(run_directory / COMMAND_LOG_PATH, directory / COMMAND_LOG_PATH)
    if (run_directory / CHANGED_INPUTS_PATH).exists():
        (directory / CHANGED_INPUTS_PATH).symlink_to(
            (run_directory / CHANGED_INPUTS_PATH).absolute()
        )
    plan = load_current_input(directory).plan
    nodes = range(len(plan.nodes))
    paths = (get_buffered_rows_path(directory, node) for node in nodes)
    buffers = [msgspec.msgpack.decode(path.read_bytes(), type=BufferedRows) for path in paths]
    time = min(rows.plan_time for rows in buffers)
    (directory / "ledger").mkdir()
    with ThreadPoolExecutor(_THREAD_COUNT) as executor:
        list(executor.map(partial(_write_ledger, plan, directory, time), nodes, buffers))
    return RunPrefix(directory, time, run_directory.resolve().name)
