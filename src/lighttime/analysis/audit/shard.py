"""The records of a group of nodes, which the local checks process together."""

from collections.abc import Sequence
from typing import Final

import numpy as np

from lighttime.analysis.audit.evidence import Evidence
from lighttime.analysis.audit.findings import Findings
from lighttime.analysis.audit.sections import Section
from lighttime.analysis.audit.streams import FlowTable, get_stream_kinds, get_stream_nodes
from lighttime.analysis.tables import BoolArray, Table, concatenate_tables, find_maxima
from lighttime.ledger import schema
from lighttime.ledger.columns import COLUMN_NAMES, FIRST_FIELD_COLUMN, KIND_COLUMN, sort_by_kind
from lighttime.plan.constants import CONTROL, EXPEDITED, NEVER
from lighttime.plan.model import IntArray
from lighttime.scenario.run_config import RunConfig

_AUDITED_KINDS: Final = sorted(
    schema.FIELDS.keys() - {schema.FEEDBACK, schema.TIMEOUT, schema.CRASH}
)
_KINDS_WITH_PEER: Final = (
    schema.MERGE,
    schema.DUPLICATE,
    schema.SIGNAL,
    schema.FORWARD,
    schema.ROUTE,
)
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

    A shard is either whole ledgers or one section of a ledger. `carried` is the `carry` of the
    previous section: the state that outlives it, such as the copies that the node still holds.
    """

    def __init__(
        self,
        run_config: RunConfig,
        flows: FlowTable,
        sections: Sequence[Section],
        findings: Findings,
        carried: Evidence,
    ) -> None:
        plan = run_config.plan
        self.run_config = run_config
        self.flows = flows
        self.findings = findings
        self.is_continued = not sections[-1].is_last
        # These nodes have restarted without a RESTART record.
        self.early_failures = [section.node for section in sections if section.follows_failure]
        self.carried = carried
        self.carry: Evidence = {}
        self._field_ranges = {
            **dict.fromkeys(_QUANTITY_FIELDS, (0, NEVER)),
            "count": (1, 1 << 32),
            "depth": (0, 1 << 30),
            "peer": (-1, len(plan.nodes) - 1),
            "link": (0, len(plan.link_source) - 1),
            "priority": (0, EXPEDITED),
            "state": (0, schema.STATE_HANDED_OVER),
            "use": (0, schema.USE_CONTROL_RESEND),
            "stream": (0, len(flows) - 1),
            "report_stream": (0, -1),
        }
        self._first_row = sections[0].first_row
        rows = np.concatenate([section.rows for section in sections])
        self.times = rows[:, 0].copy()  # by position
        row_counts = np.array([len(section.rows) for section in sections])
        self._node_by_position = np.repeat([section.node for section in sections], row_counts)
        is_start = rows[:, 1] == schema.RESTART
        is_start[row_counts.cumsum() - row_counts] = True
        self.incarnation_by_position: IntArray = is_start.cumsum() - 1
        columns = sort_by_kind(rows)
        self.records = {kind: self._build_table(kind, columns) for kind in _AUDITED_KINDS}
        self.incarnations = self._build_incarnations(is_start.nonzero()[0])

    def prepend_carried(self, name: str, table: Table) -> Table:
        """Return the rows that the previous section carried as `name`, followed by `table`."""
        if name not in self.carried:
            return table
        return concatenate_tables([self.carried[name], table], table.column_names)

    def carry_rows(self, name: str, table: Table, **columns: IntArray | int) -> None:
        """Pass `table`, with `columns` replaced, to the next section, before all its records."""
        values = {key: getattr(table, key) for key in table.column_names}
        values |= {"position": -1, "incarnation": 0} | columns
        self.carry[name] = Table(
            **{key: np.full(len(table), value, np.int64) for key, value in values.items()}
        )

    def is_continuing(self, records: Table) -> BoolArray:
        """Return whether each record's incarnation goes on in the next section."""
        return self.incarnations.is_continuing.take(records.incarnation) > 0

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

    def _build_table(self, kind: int, matrix: IntArray) -> Table:
        names = ("position", *COLUMN_NAMES[1:FIRST_FIELD_COLUMN], *schema.FIELDS[kind])
        start, end = matrix[KIND_COLUMN].searchsorted([kind, kind + 1])
        columns = dict(zip(names, matrix[:, start:end], strict=False))
        columns["incarnation"] = self.incarnation_by_position.take(columns["position"])
        table = Table(node=self._node_by_position.take(columns["position"]), **columns)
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
        node_offset = (self._node_by_position == table.node[index]).argmax()
        row = self._first_row + table.position[index] - node_offset
        reason = f"row {row} has {name} {values[index]}"
        self.findings.reject_node("evidence.invalid_field", table.node[index], reason)
        return table[is_valid]

    def _build_incarnations(self, starts: IntArray) -> Table:
        commits, restarts = self.records[schema.COMMIT], self.records[schema.RESTART]
        nodes = self._node_by_position.take(starts)
        last_positions = np.append(starts[1:], len(self.times)) - 1
        is_last = np.append(nodes[1:] != nodes[:-1], True)
        # The incarnation ended in an unscripted restart, so its last records may be missing.
        is_truncated = np.zeros(len(starts), np.int64)
        is_truncated[restarts.incarnation - 1] = restarts.scripted == 0
        is_truncated[is_last] = 0
        return Table(
            node=nodes,
            start=starts,
            last_position=last_positions,
            start_time=self.times.take(starts),
            end_time=self.times.take(last_positions),
            last_commit=find_maxima(commits.incarnation, commits.position, len(starts)),
            is_last=is_last.astype(np.int64),
            is_final=is_last * np.int64(not self.is_continued),
            is_continuing=is_last * np.int64(self.is_continued),
            is_truncated=is_truncated,
        )
