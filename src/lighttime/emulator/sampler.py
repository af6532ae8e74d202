"""Answers the requests of `watch` and of a live `report` in a node, without changing its state."""

import contextlib
from time import monotonic_ns, thread_time_ns
from typing import Final

import msgspec

from lighttime.emulator.context import STATUS_ROWS_REQUEST, STATUS_SAMPLE_REQUEST, NodeContext
from lighttime.emulator.node import EmulatedNode
from lighttime.emulator.samples import (
    ACCEPTED,
    MAX_RISK_COUNT,
    BufferedRows,
    NodeSample,
    RiskSample,
    get_buffered_rows_path,
    rank_risk,
    write_sample,
)
from lighttime.ledger.schema import ROW_BYTES
from lighttime.plan.constants import MILLISECOND
from lighttime.plan.file_system import replace_file
from lighttime.plan.model import Flow
from lighttime.protocol.stored_totals import RISK_UNCONFIRMED, StoredTotals
from lighttime.store.interface import Store

# However many observers a run has, a node spends at most 1/n of a core on samples.
_SAMPLE_TIME_DIVISOR: Final = 50
_MIN_SAMPLE_PERIOD: Final = 250 * MILLISECOND


def _measure_payloads(flow: Flow, first: int, count: int) -> int:
    rows = flow.submissions
    return int(rows.sizes[first : first + count].sum()) if rows else count * flow.size


def take_sample(node: EmulatedNode, time: int) -> NodeSample:
    """`node` has no event left before `time`."""
    totals = StoredTotals(node.agent, time)
    unrecorded_ranges, used_size = node.traffic.preview_decisions(time - 1, not node.has_started)
    unrouted_sizes = totals.unrouted_sizes
    for stream, first, count, outcome in unrecorded_ranges:
        if outcome == ACCEPTED:
            flow = node.context.plan.flows[stream]
            unrouted_sizes[flow.priority] += _measure_payloads(flow, first, count)
    risks = sorted(totals.risks.values(), key=lambda risk: rank_risk(risk.reason, risk.deadline))
    return NodeSample(
        node=node.index,
        plan_time=time,
        is_down=not node.has_started,
        used_size=used_size,
        sizes=totals.sizes,
        unrouted_sizes=unrouted_sizes,
        risks=[
            RiskSample(*(getattr(risk, name) for name in RiskSample.__struct_fields__))
            for risk in risks[:MAX_RISK_COUNT]
        ],
        risk_size=sum(risk.size for risk in risks if risk.reason != RISK_UNCONFIRMED),
        unconfirmed_risk_size=sum(risk.size for risk in risks if risk.reason == RISK_UNCONFIRMED),
    )


def capture_rows(node: EmulatedNode, time: int) -> BufferedRows:
    """`node` has no event left before `time`."""
    rows = node.context.ledger.peek_rows()
    size = node.committer.count_committed_rows() * ROW_BYTES
    unrecorded_ranges = node.traffic.preview_decisions(time - 1, not node.has_started)[0]
    return BufferedRows(monotonic_ns(), time, [rows[:size], rows[size:]], unrecorded_ranges)


class Sampler:
    """A request is a change of its word in the status row. Errors of its files are ignored."""

    def __init__(self, context: NodeContext) -> None:
        self._row = context.status
        self._directory = context.runtime_directory
        self._sample_request = self._rows_request = 0  # the last that were answered
        self._next_sample_time = 0
        self._pending_rows: tuple[BufferedRows, Store, int] | None = None  # with a store's ticket

    def answer_requests(self, node: EmulatedNode, time: int) -> None:
        if node.has_crashed or node.is_closed:
            return
        with contextlib.suppress(OSError):
            self._answer_sample_request(node, time)
            self._answer_rows_request(node, time)

    def _answer_sample_request(self, node: EmulatedNode, time: int) -> None:
        request, start_time = self._row[STATUS_SAMPLE_REQUEST], monotonic_ns()
        if request != self._sample_request and start_time >= self._next_sample_time:
            self._sample_request = request
            start_cpu_time = thread_time_ns()  # wall time would include a pause of the process
            sample = take_sample(node, time)
            cpu_time = thread_time_ns() - start_cpu_time
            period = max(_MIN_SAMPLE_PERIOD, _SAMPLE_TIME_DIVISOR * cpu_time)
            self._next_sample_time = sample.next_sample_time = start_time + period
            write_sample(self._directory, sample)

    def _answer_rows_request(self, node: EmulatedNode, time: int) -> None:
        request, store = self._row[STATUS_ROWS_REQUEST], node.committer.store
        is_outdated = self._pending_rows is not None and self._pending_rows[1] is not store
        # A node that has not started is down only if a crash has recorded that.
        is_defined = node.has_started or "down_until" in node.agent.journal.values
        if (request != self._rows_request or is_outdated) and is_defined:
            self._rows_request = request
            self._pending_rows = capture_rows(node, time), store, store.peek_tickets()[1]
        if self._pending_rows is not None:
            rows, captured_store, ticket = self._pending_rows
            if captured_store is store and store.peek_tickets()[0] >= ticket:
                path = get_buffered_rows_path(self._directory, node.index)
                with replace_file(path, sync=False) as temporary_path:
                    temporary_path.write_bytes(msgspec.msgpack.encode(rows))
                self._pending_rows = None
