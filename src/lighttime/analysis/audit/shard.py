"""The records of a group of nodes, which the local checks process together."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.node_ledger import ColumnReader, NodeLedger, load_node_ledger
from lighttime.analysis.audit.streams import FlowTable, get_stream_kinds, get_stream_nodes
from lighttime.analysis.tables import BoolArray, Table, find_maxima
from lighttime.ledger import schema
from lighttime.ledger.columns import COLUMN_NAMES, FIRST_FIELD_COLUMN
from lighttime.plan.constants import CONTROL, EXPEDITED, NEVER
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig

_AUDITED_KINDS: Final = sorted(
    schema.FIELDS.keys() - {schema.FEEDBACK, schema.TIMEOUT, schema.CRASH}
)
_KINDS_WITH_PEER: Final = (schema.MERGE, schema.DUPLICATE, schema.SIGNAL, schema.FORWARD)
# Sums and differences of these cannot wrap around once they are limited to 0 to NEVER.
_QUANTITY_FIELDS: Final = (
    *("first", "custody_id", "offset", "length", "size", "data_size", "missing_size"),
    *("redundant_size", "start", "end", "first_start", "last_start", "arrival"),
    "report_sequence",
)


class Shard:
    """`records[kind]` has the schema's fields and `node`, `time`, `position` and `incarnation`.

    `position` numbers the records of all the shard's nodes, each node in execution order.
    `incarnation` is a row of `incarnations`: a node's records from one start to the next.
    """

    def __init__(
        self,
        run_config: RunConfig,
        flows: FlowTable,
        nodes: Sequence[int],
        read_columns: ColumnReader,
    ) -> None:
        plan = run_config.plan
        self.run_config = run_config
        self.flows = flows
        self.findings = Findings(plan)
        self.nodes: IntArray = np.array(nodes, np.int64)
        self._field_ranges = {
            **dict.fromkeys(_QUANTITY_FIELDS, (0, NEVER)),
            "count": (1, NEVER),
            "depth": (0, 1 << 30),
            "peer": (-1, len(plan.nodes) - 1),
            "link": (0, len(plan.link_source) - 1),
            "priority": (0, EXPEDITED),
            "state": (0, schema.STATE_HANDED_OVER),
            "use": (0, schema.USE_CONTROL_RESEND),
            "stream": (0, len(flows) - 1),
            "report_stream": (0, -1),
        }
        ledgers = [load_node_ledger(node, read_columns, self.findings) for node in nodes]
        self.digests = [ledger.compute_digest() for ledger in ledgers]
        self.times = np.concatenate([ledger.times for ledger in ledgers])  # by position
        row_counts = np.array([len(ledger.times) for ledger in ledgers])
        self._node_offsets = row_counts.cumsum() - row_counts
        is_start = np.concatenate([ledger.kinds for ledger in ledgers]) == schema.RESTART
        is_start[self._node_offsets] = True
        self.incarnation_by_position: IntArray = is_start.cumsum() - 1
        self.records = {kind: self._build_table(kind, ledgers) for kind in _AUDITED_KINDS}
        self.incarnations = self._build_incarnations(is_start.nonzero()[0])

    def is_durable(self, records: Table) -> BoolArray:
        """Return whether a COMMIT of the same incarnation follows each record."""
        return records.position < self.incarnations.last_commit.take(records.incarnation)

    def find_next_commits(self, records: Table) -> IntArray:
        """Return the position of the COMMIT that follows each durable record."""
        commits = self.records[schema.COMMIT].position
        return np.append(commits, NEVER).take(commits.searchsorted(records.position))

    def select_final(self, kind: int) -> Table:
        """Return the records of `kind` that each node's last incarnation wrote."""
        records = self.records[kind]
        return records[self.incarnations.is_final.take(records.incarnation) > 0]

    def _build_table(self, kind: int, ledgers: list[NodeLedger]) -> Table:
        names = (*COLUMN_NAMES[:FIRST_FIELD_COLUMN], *schema.FIELDS[kind])
        parts = [ledger.get_columns(kind, len(names)) for ledger in ledgers]
        counts = [part.shape[1] for part in parts]
        matrix = np.concatenate(parts, axis=1) if len(parts) > 1 else parts[0]
        columns = dict(zip(names, matrix, strict=True))
        position = columns["row"] + self._node_offsets.repeat(counts)
        columns["incarnation"] = self.incarnation_by_position.take(position)
        table = Table(node=self.nodes.repeat(counts), position=position, **columns)
        for name in schema.FIELDS[kind]:
            if name in self._field_ranges and len(table):
                table = self._remove_invalid(kind, table, name)
        return table

    def _remove_invalid(self, kind: int, table: Table, name: str) -> Table:
        """Report and remove the records whose field `name` is outside its range."""
        minimum, maximum = self._field_ranges[name]
        if name == "peer" and kind in _KINDS_WITH_PEER:
            minimum = 0
        elif name == "priority" and kind == schema.TRANSMIT:
            maximum = CONTROL
        elif name == "size" and kind == schema.RESERVE:
            minimum = -maximum
        values: IntArray = getattr(table, name)
        if values.min() >= minimum and values.max() <= maximum:
            return table
        is_valid = (values >= minimum) & (values <= maximum)
        if name.endswith("stream"):
            kinds = get_stream_kinds(values)
            is_known = (kinds == schema.CLIENT_STREAM) | (kinds == schema.REPORT_STREAM)
            node_count = len(self.run_config.plan.nodes)
            is_valid |= is_known & (np.maximum(*get_stream_nodes(values)) < node_count)
        if is_valid.all():
            return table
        index = is_valid.argmin()
        reason = f"row {table.row[index]} has {name} {values[index]}"
        self.findings.reject_node("evidence.invalid_field", table.node[index], reason)
        return table[is_valid]

    def _build_incarnations(self, starts: IntArray) -> Table:
        commits, restarts = self.records[schema.COMMIT], self.records[schema.RESTART]
        nodes = self.nodes.take(self._node_offsets.searchsorted(starts, "right") - 1)
        last_positions = np.append(starts[1:], len(self.times)) - 1
        is_final = np.append(nodes[1:] != nodes[:-1], True)
        # The incarnation ended in an unscripted restart, so its last records may be missing.
        is_truncated = np.zeros(len(starts), np.int64)
        is_truncated[restarts.incarnation - 1] = restarts.scripted == 0
        is_truncated[is_final] = 0
        return Table(
            node=nodes,
            start=starts,
            last_position=last_positions,
            start_time=self.times.take(starts),
            end_time=self.times.take(last_positions),
            last_commit=find_maxima(commits.incarnation, commits.position, len(starts)),
            is_final=is_final.astype(np.int64),
            is_truncated=is_truncated,
        )
