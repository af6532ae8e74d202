"""Runs a replay in-process and exposes its ledger as named tuples."""

from collections import namedtuple

import numpy as np

from lighttime.emulator.in_process import Simulation
from lighttime.ledger import schema

_PACKED_FIELDS = dict.fromkeys((schema.QUEUE, schema.ROUTE), ("basis", "queue"))
_RECORD_TYPES = {
    kind: namedtuple("Record", ("node", "time", *fields, *_PACKED_FIELDS.get(kind, ())))
    for kind, fields in schema.FIELDS.items()
}


def _unpack_fields(kind, row):
    fields = row[2 : 2 + len(schema.FIELDS[kind])]
    if kind in _PACKED_FIELDS:
        queue, remainder = divmod(fields.pop(), 1 << schema.QUEUE_INDEX_SHIFT)
        basis, reason = divmod(remainder, 1 << schema.BASIS_SHIFT)
        fields += [reason, basis, queue]
    return fields


class RecordedRun:
    def __init__(self, run_config, *, splits_batches=False, drive_simulation=None):
        self.run_config = run_config
        self.simulation = Simulation(run_config)
        for node in self.simulation.nodes:
            node.splits_batches = splits_batches
        if drive_simulation is not None:
            drive_simulation(self.simulation)
        self.simulation.run_until(run_config.plan.end)
        self.ledgers = self.simulation.close()
        self.rows = [
            np.frombuffer(data, "<i8").reshape(-1, schema.ROW_WIDTH) for data in self.ledgers
        ]

    def select_records(self, kind, **conditions):
        """Return the records of `kind` whose fields equal `conditions`; `node` is a name."""
        record_type = _RECORD_TYPES[kind]
        records = [
            record_type(node.name, row[0], *_unpack_fields(kind, row))
            for node, rows in zip(self.run_config.plan.nodes, self.rows, strict=True)
            for row in rows[rows[:, 1] == kind].tolist()
        ]
        return [
            record
            for record in records
            if all(getattr(record, name) == value for name, value in conditions.items())
        ]

    def sum_field(self, kind, field="count", **conditions):
        return sum(getattr(record, field) for record in self.select_records(kind, **conditions))
