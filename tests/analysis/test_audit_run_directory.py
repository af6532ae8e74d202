import json
import shutil
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from random import Random

import polars as pl
import pytest

from lighttime.analysis.audit import evidence, evidence_file, stages, tasks
from lighttime.analysis.audit import run_directory as run_audit
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.summary import read_summary
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger import schema
from lighttime.ledger.checksum import CHECKSUM_KEY
from lighttime.ledger.columns import LedgerError
from lighttime.ledger.export import VERSION_KEY, get_ledger_path
from lighttime.ledger.reader import read_columns
from lighttime.scenario.run_config_files import save_run_config
from lighttime.store.disk import DiskStore
from lighttime.store.errors import StoreError
from tests.support import audit_cases
from tests.support.commands import run_main
from tests.support.small_networks import make_random_run_config


def write_run(directory, run_config):
    """Fill `directory` with a run of `run_config`, and return its in-memory summary."""
    ledgers = run_in_process(run_config)
    audit_cases.write_run_directory(directory, run_config, ledgers)
    return audit_ledgers(run_config, ledgers)


@pytest.mark.parametrize("seed", range(40, 52))
def test_sharding_changes_no_result(tmp_path, monkeypatch, seed):
    monkeypatch.setattr(run_audit, "TASK_SIZE", [1, 40_000][seed % 2])
    monkeypatch.setattr(run_audit, "TASK_ROW_COUNT", 500)
    monkeypatch.setattr(evidence, "_SEQUENCE_SEGMENT_BITS", 2)
    expected = write_run(tmp_path, make_random_run_config(Random(seed), payload_mode="virtual"))
    monkeypatch.setattr(stages, "SECTION_ROW_COUNT", 30)
    assert run_audit.audit_run(tmp_path) == expected == read_summary(tmp_path)


def test_audit_threads_load_the_input_once(tmp_path, monkeypatch):
    load_input, directories = tasks._load_input, []

    def load_slowly(directory, *arguments):
        directories.append(directory)
        time.sleep(0.05)
        return load_input(directory, *arguments)

    monkeypatch.setattr(tasks, "_load_input", load_slowly)
    write_run(tmp_path, make_random_run_config(Random(46), payload_mode="virtual"))
    pending = [tasks.AuditNodes(bytes(tmp_path), bytes(tmp_path), [node]) for node in range(2)]
    with ThreadPoolExecutor(2) as executor:
        list(executor.map(tasks.TaskRunner().run_task, pending))
    assert directories == [tmp_path]


def write_store(directory, rows):
    with closing(DiskStore(directory)) as store:
        store.recover()
        store.commit(b"", rows.tobytes(), snapshot=False, wait=True)
    return directory


def test_worker_processes_export_and_audit_stores(tmp_path, monkeypatch):
    monkeypatch.setattr(run_audit, "MIN_SIZE_FOR_PROCESSES", 0)
    editor = audit_cases.LedgerEditor(audit_cases.make_expiry_run_config())
    editor.remove_records(audit_cases.RELAY, schema.SIGNAL, 0)
    save_run_config(editor.run_config, tmp_path / "input")
    directories = {
        node: write_store(tmp_path / f"store {node}", rows) for node, rows in enumerate(editor.rows)
    }
    run_audit.StoreExporter(directories, tmp_path).export_stores()
    summary = run_audit.audit_run(tmp_path)
    assert summary == editor.audit_ledgers() == run_audit.summarize_run(tmp_path)
    audit_cases.assert_violation(summary, "custody.unconfirmed")
    with pytest.raises(StoreError, match="absent"):
        run_audit.StoreExporter({0: tmp_path / "absent"}, tmp_path).export_stores()


@pytest.mark.parametrize("is_evidence_complete", [True, False])
def test_each_host_audits_its_own_ledgers(tmp_path, monkeypatch, is_evidence_complete):
    editor = audit_cases.LedgerEditor(audit_cases.make_expiry_run_config())
    for node, rows in enumerate(editor.rows):
        host = tmp_path / f"host{node}"
        save_run_config(editor.run_config, host / "input")
        run_audit.StoreExporter({node: write_store(host / "store", rows)}, host).export_stores()
        shutil.copytree(host, tmp_path / "run", dirs_exist_ok=True)
    if is_evidence_complete:
        monkeypatch.setattr(run_audit, "summarize_run", pytest.fail)
    else:
        next(tmp_path.glob("run/ledger/evidence/*")).write_bytes(b"")
    assert run_audit.audit_run(tmp_path / "run") == editor.audit_ledgers()
    assert {path.suffix for path in tmp_path.glob("run/ledger/*")} == {".parquet"}


def test_evidence_of_another_release_is_not_used(tmp_path, monkeypatch):
    editor = audit_cases.LedgerEditor(audit_cases.make_expiry_run_config())
    save_run_config(editor.run_config, tmp_path / "input")
    stores = {node: write_store(tmp_path / str(node), r) for node, r in enumerate(editor.rows)}
    with monkeypatch.context() as patch:
        patch.setattr(evidence_file, "_get_release", lambda: "0.2.0")
        patch.setattr(evidence_file, "LINK_TABLES", evidence_file.LINK_TABLES[:-1])
        patch.setitem(evidence_file._TABLE_NAMES, "links", evidence_file.LINK_TABLES)
        run_audit.StoreExporter(stores, tmp_path).export_stores()
    assert run_audit.audit_run(tmp_path) == editor.audit_ledgers()


def rewrite_frame(path, transform):
    metadata = {key: pl.read_parquet_metadata(path)[key] for key in (VERSION_KEY, CHECKSUM_KEY)}
    transform(pl.read_parquet(path.read_bytes())).write_parquet(path, metadata=metadata)


FILE_DAMAGE = {
    "missing": lambda path: path.unlink(),
    "empty": lambda path: path.write_bytes(b""),
    "truncated": lambda path: path.write_bytes(path.read_bytes()[:-100]),
    "zeroed": lambda path: path.write_bytes(bytes(500) + path.read_bytes()[500:]),
    "value changed": lambda path: rewrite_frame(
        path, lambda frame: frame.with_columns(pl.col("f9") + 1)
    ),
    "values exchanged": lambda path: rewrite_frame(
        path, lambda frame: frame.with_columns(pl.col("f9").reverse())
    ),
    "checksum removed": lambda path: pl.read_parquet(path.read_bytes()).write_parquet(
        path, metadata={VERSION_KEY: "1"}
    ),
    "row removed": lambda path: rewrite_frame(path, lambda frame: frame[1:]),
    "column removed": lambda path: rewrite_frame(path, lambda frame: frame.drop("f3")),
}


@pytest.mark.parametrize("damage", FILE_DAMAGE)
def test_damaged_file_fails_the_audit(tmp_path, capsys, damage):
    write_run(tmp_path, audit_cases.make_relay_run_config())
    assert run_main("audit", tmp_path) == 0
    FILE_DAMAGE[damage](get_ledger_path(tmp_path / "ledger", audit_cases.RELAY))
    assert run_main("audit", tmp_path) == 1
    assert "the evidence is incomplete" in capsys.readouterr().out
    audit_cases.assert_violation(read_summary(tmp_path), "evidence.unreadable")


def test_flipped_bit_is_detected_before_the_file_is_parsed(tmp_path):
    write_run(tmp_path, audit_cases.make_relay_run_config())
    path = get_ledger_path(tmp_path / "ledger", audit_cases.RELAY)
    data = path.read_bytes()
    for offset in range(0, len(data), 37):
        damaged = bytearray(data)
        damaged[offset] ^= 1 << offset % 8
        path.write_bytes(damaged)
        with pytest.raises(LedgerError, match="checksum"):
            read_columns(path.parent, audit_cases.RELAY)


def test_summary_file_has_the_documented_keys(tmp_path, capsys):
    write_run(tmp_path, audit_cases.make_full_run_config())
    wall_time_s = run_audit.audit_run(tmp_path, start_time=time.monotonic() - 5).wall_time_s
    assert run_main("audit", tmp_path, "--json") == 0
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert summary == json.loads(capsys.readouterr().out)
    assert (summary["format_version"], summary["payload_mode"]) == (1, "real")
    assert summary["wall_time_s"] == wall_time_s >= 5
    assert {"digest", "plan_time_s"} <= summary.keys()
    outcomes = "offered refused accepted delivered expired report_pending held lost"
    assert list(summary["bundles"]) == list(summary["bytes"]) == outcomes.split()
    assert list(summary["promises"]) == ["delivery", "custody", "storage", "priority", "link"]
    assert summary["promises"]["delivery"] == {"checked": 10, "violations": 0}
    sizes = {f"{name}_bytes" for name in ("capacity", "sent", "retransmitted", "control")}
    assert {"source", "destination", *sizes} <= summary["links"][0].keys()
    assert {"name", "storage_bytes", "peak_storage_bytes", "restarts"} <= summary["nodes"][0].keys()


def test_verdict_states_delivery_beside_the_promises(tmp_path, capsys):
    write_run(tmp_path, audit_cases.make_expiry_run_config())
    assert run_main("audit", tmp_path, "--require-delivery") == 3
    output = capsys.readouterr().out
    assert "all five promises held. NOT delivered: 10 kB of 10 kB" in output
    assert "expired at relay" in output


def test_other_directory_is_bad_input_and_stays_unchanged(tmp_path, capsys):
    assert run_main("audit", tmp_path) == 2
    assert "not a run directory" in capsys.readouterr().err
    assert list(tmp_path.iterdir()) == []
