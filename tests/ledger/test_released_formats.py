"""Run directories that earlier releases wrote.

data/version-2-run.tar.xz has the results of `lighttime run scenario --out finished` at commit
12d4a8f, and that scenario.
"""

from pathlib import Path

import polars as pl
import pytest

from lighttime.analysis.audit.run_directory import summarize_run
from lighttime.analysis.summary import read_summary
from lighttime.ledger import schema
from lighttime.ledger.export import VERSION_KEY, get_ledger_path
from lighttime.ledger.reader import open_ledger
from tests.support.archives import extract_archive

ARCHIVE_NAMES = {"1": "client/data/version-1-runs.tar.xz", "2": "ledger/data/version-2-run.tar.xz"}


@pytest.mark.parametrize("version", ARCHIVE_NAMES)
def test_released_ledger_passes_the_audit_with_all_its_records(tmp_path, version):
    extract_archive(Path(__file__).parents[1] / ARCHIVE_NAMES[version], tmp_path)
    run_directory = tmp_path / "finished"
    ledger_directory = run_directory / "ledger"
    assert pl.read_parquet_metadata(get_ledger_path(ledger_directory, 0))[VERSION_KEY] == version
    summary, expected = summarize_run(run_directory), read_summary(run_directory)
    assert summary.has_passed
    assert summary.record_count == expected.record_count
    assert summary.bytes.accepted == expected.bytes.accepted
    assert open_ledger(ledger_directory).read_records(schema.REGENERATE).is_empty()
