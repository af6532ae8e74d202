"""Checks that the node of each refusal was full or down. It shares no code with the budget."""

import math
from collections import Counter
from collections.abc import Callable, Iterator
from functools import cache

import numpy as np

from lighttime.emulator.tcpcl.addressing import map_external_nodes
from lighttime.ledger import schema
from lighttime.ledger.columns import ROW_COLUMN, TIME_COLUMN
from lighttime.plan.constants import BUNDLE_STORAGE_OVERHEAD, EXPEDITED, SECOND
from lighttime.plan.fragments import MIN_FRAGMENT_SIZE, get_base_bundle_size
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig
from verification.history_check import records
from verification.history_check.checker import REFUSALS, Violation
from verification.history_check.disks import Interval
from verification.history_check.workload import generate_payload


def _compute_max_charge(size):
    """Return the storage that `size` bytes take in the smallest fragments."""
    return size + BUNDLE_STORAGE_OVERHEAD * (size // MIN_FRAGMENT_SIZE + 1)


def _get_field(ledger: IntArray, kind: int, name: str) -> IntArray:
    """Return the field `name` of each record of `kind`, and 0 for the other records."""
    return np.where(ledger[1] == kind, ledger[2 + schema.FIELDS[kind].index(name)], 0)


def _list_flow_offers(ledger: IntArray) -> IntArray:
    """Return the end row, `count`, `size`, `created` and `interval` of the flows' submissions.

    They are charged from their creation until the end row, although not stored. That row is their
    ACCEPT record. A restart forgets the charge, and the node may then refuse them instead.
    """
    fields = [
        _get_field(ledger, schema.ACCEPT, name) + _get_field(ledger, schema.REFUSE, name)
        for name in ("count", "size", "created", "interval")
    ]
    rows = np.arange(ledger.shape[1])
    restart_rows = np.maximum.accumulate(np.where(ledger[1] == schema.RESTART, rows, 0))
    end_rows = np.where(ledger[1] == schema.ACCEPT, rows, restart_rows)
    return np.array([end_rows, *fields])[:, fields[-1] > 0]


def _compute_storage_use(ledger: IntArray) -> IntArray:
    """Return the stored and reserved bytes after each record."""
    changes = _get_field(ledger, schema.RESERVE, "size")
    for kind, sign in ((schema.STORE, 1), (schema.RECOVER, 1), (schema.RELEASE, -1)):
        charges = _get_field(ledger, kind, "length") + BUNDLE_STORAGE_OVERHEAD
        changes += sign * _get_field(ledger, kind, "count") * charges
    storage_use = np.cumsum(changes)
    for row in np.flatnonzero(ledger[1] == schema.RESTART):
        storage_use[row:] -= storage_use[row]
    return storage_use


class RefusalChecker:
    """`read_ledger` returns a node's ledger columns.

    `list_full_intervals` returns when a node had a full disk, or None if that was not observed.
    """

    def __init__(
        self,
        run_config: RunConfig,
        read_ledger: Callable[[int], IntArray],
        list_full_intervals: Callable[[int], list[Interval] | None],
    ) -> None:
        self._run_config = run_config
        self._read_ledger = read_ledger
        self._get_full_intervals = cache(list_full_intervals)
        self._get_unmatched_sizes = cache(self._count_budget_refusals)
        self._node_indexes = {
            node.number: index for index, node in enumerate(run_config.plan.nodes)
        }
        for number, endpoint in map_external_nodes(run_config).items():
            self._node_indexes[number] = endpoint.node
        self.cause_counts: Counter[str] = Counter()

    def find_violations(self, history: records.History) -> Iterator[Violation]:
        for events in history.values():
            attempts = {}
            for index, event in enumerate(events):
                if isinstance(event, records.Attempted):
                    attempts[event.label] = event
                elif isinstance(event, records.Failed) and event.error in REFUSALS:
                    if cause := self._find_cause(attempts[event.label], events, index):
                        self.cause_counts[cause] += 1
                    else:
                        yield Violation("refusal", f"the node was neither full nor down: {event}")

    def _get_node(self, endpoint: str) -> int:
        return self._node_indexes[int(endpoint.removeprefix("ipn:").partition(".")[0])]

    def _read_ordered_ledger(self, node: int) -> IntArray:
        columns = self._read_ledger(node)
        return columns[TIME_COLUMN:, columns[ROW_COLUMN].argsort()]

    def _find_cause(
        self, attempt: records.Attempted, events: list[records.Event], index: int
    ) -> str | None:
        refusal = events[index]
        node = self._get_node(attempt.source)
        # An external node is not told the cause. Any other client's must be the true one.
        blames_disk = refusal.error == "DiskFullError"
        blames_crash = refusal.error == "NodeDownError"
        if attempt.uses_tcpcl or blames_disk:
            intervals = self._get_full_intervals(node)
            if intervals is None:
                return "unobserved disk"
            if any(
                start <= refusal.reply_time and refusal.request_time <= end
                for start, end in intervals
            ):
                return "full disk"
        if not blames_disk and not blames_crash:
            size = len(generate_payload(attempt))
            unmatched_sizes = self._get_unmatched_sizes(node)
            if unmatched_sizes[size]:
                unmatched_sizes[size] -= 1
                return "full budget"
        if (attempt.uses_tcpcl or blames_crash) and self._may_be_down(node, events, index):
            return "scripted crash"
        return None

    def _may_be_down(self, node: int, events: list[records.Event], index: int) -> bool:
        """Return whether `node` has a downtime between the new receipts around `events[index]`."""

        def list_creation_times(indexes: range) -> Iterator[float]:
            for event in map(events.__getitem__, indexes):
                is_new_receipt = isinstance(event, records.Accepted) and not event.is_duplicate
                if is_new_receipt and event.creation_time:  # an external node is told no time
                    yield event.creation_time * SECOND

        start_time = next(list_creation_times(range(index, -1, -1)), 0)
        end_time = next(list_creation_times(range(index, len(events))), math.inf)
        return any(
            crash.node == node
            and crash.time <= end_time
            and start_time <= crash.time + crash.downtime
            for crash in self._run_config.crashes
        )

    def _compute_min_limit(self, node: int) -> float:
        """Return the storage use up to which `node` must refuse nothing."""
        plan = self._run_config.plan
        capacity = plan.nodes[node].bundle_capacity
        reserve = 0.02 * capacity + 8 * BUNDLE_STORAGE_OVERHEAD
        for is_expedited in (False, True):
            sizes = (
                flow.size for flow in plan.flows if (flow.priority == EXPEDITED) == is_expedited
            )
            reserve += 2 * _compute_max_charge(max(sizes, default=0))
        slot_size = get_base_bundle_size(self._run_config.settings) + BUNDLE_STORAGE_OVERHEAD
        return capacity - min(capacity / 2, max(reserve, slot_size))

    def _count_budget_refusals(self, node: int) -> Counter[int]:
        """Count, by size, the client submissions that `node` refused while they did not fit."""
        ledger = self._read_ordered_ledger(node)
        storage_use = _compute_storage_use(ledger)
        end_rows, counts, sizes, creation_times, intervals = _list_flow_offers(ledger)
        charges = _compute_max_charge(sizes)
        stream_kinds = _get_field(ledger, schema.REFUSE, "stream") >> schema.STREAM_KIND_SHIFT
        refused_sizes = _get_field(ledger, schema.REFUSE, "size")
        min_limit = self._compute_min_limit(node)
        refusal_counts = Counter()
        for row in np.flatnonzero(stream_kinds == schema.CLIENT_STREAM):
            created_counts = np.clip((ledger[0, row] - creation_times) // intervals + 1, 0, counts)
            pending_charge = (created_counts * charges)[end_rows > row].sum()
            size = int(refused_sizes[row])
            if storage_use[row] + pending_charge + _compute_max_charge(size) > min_limit:
                refusal_counts[size] += 1
        return refusal_counts
