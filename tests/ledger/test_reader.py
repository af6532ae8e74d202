import numpy as np
import polars as pl
import pytest

from lighttime.ledger import schema
from lighttime.ledger.checksum import CHECKSUM_KEY, CHECKSUM_PLACEHOLDER, write_checksum
from lighttime.ledger.columns import LedgerError, convert_rows
from lighttime.ledger.export import BATCH_ROW_COUNT, VERSION_KEY, export_ledgers, get_ledger_path
from lighttime.ledger.reader import open_ledger, read_columns
from lighttime.plan.errors import InputError


def make_rows(row_count):
    generator = np.random.default_rng(row_count)
    rows = generator.integers(-1, 1 << 60, (row_count, schema.ROW_WIDTH))
    rows[:, 1] = generator.choice(list(schema.FIELDS), row_count)
    return rows


def test_exported_rows_are_read_as_named_records(tmp_path):
    directory = tmp_path / "run [1]*" / "node=7"
    node_rows = [make_rows(row_count) for row_count in (BATCH_ROW_COUNT + 5000, 0, 3)]
    chunks = [[part.tobytes() for part in np.array_split(rows, 4)] for rows in node_rows]
    export_ledgers(dict(enumerate(chunks)), directory)
    ledger = open_ledger(directory)
    for kind, fields in schema.FIELDS.items():
        expected = [
            (node, index, rows[index, 0], *rows[index, 2 : 2 + len(fields)])
            for node, rows in enumerate(node_rows)
            for index in np.flatnonzero(rows[:, 1] == kind)
        ]
        frame = ledger.read_records(kind)
        if kind in (schema.QUEUE, schema.ROUTE):
            assert max(frame["reason"].max(), frame["basis"].max()) < 256
            reason = pl.col("reason") + 256 * pl.col("basis") + 65536 * pl.col("queue")
            frame = frame.with_columns(reason).drop("basis", "queue")
        assert frame.columns == ["node", "row", "time", *fields]
        assert frame.rows() == expected
    for node, rows in enumerate(node_rows):
        np.testing.assert_array_equal(read_columns(directory, node), convert_rows(rows.tobytes()))


def test_records_are_selected_by_node(tmp_path):
    export_ledgers({node: [make_rows(500).tobytes()] for node in range(3)}, tmp_path)
    ledger = open_ledger(tmp_path)
    assert set(ledger.read_records(schema.STORE, [2, 0])["node"]) == {0, 2}
    assert ledger.read_records(schema.STORE, []).is_empty()


def test_partial_record_leaves_no_file(tmp_path):
    with pytest.raises(LedgerError, match="not a multiple"):
        export_ledgers({0: [make_rows(3).tobytes()[:-1]]}, tmp_path)
    assert list(tmp_path.iterdir()) == []


def test_unknown_version_and_empty_directory_are_input_errors(tmp_path):
    with pytest.raises(InputError, match="no ledger files"):
        open_ledger(tmp_path)
    metadata = {VERSION_KEY: "99", CHECKSUM_KEY: CHECKSUM_PLACEHOLDER}
    pl.DataFrame({"row": [0]}).write_parquet(get_ledger_path(tmp_path, 0), metadata=metadata)
    write_checksum(get_ledger_path(tmp_path, 0))
    with pytest.raises(InputError, match="format version is 99"):
        open_ledger(tmp_path)
