"""Times the audit: `python benchmarks/audit.py tiny|halcyon|stress`.

`stress` replays a 50-node week and joins 20 disjoint copies of it, which gives valid ledgers of
1,000 nodes and 10 million bundles at a twentieth of the cost of replaying them. Each copy needs
400 MB in the temporary directory.
"""

import argparse
import dataclasses
import statistics
import tempfile
import time
from pathlib import Path

import numpy as np
from msgspec.structs import replace

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.analysis.audit.run_directory import StoreExporter, audit_run
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger import schema
from lighttime.plan.constants import MINUTE
from lighttime.plan.model import ContactTable
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.generators.stress import generate_stress
from lighttime.scenario.intervals import CONTACT_COLUMNS
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import save_run_config
from lighttime.store.disk import DiskStore

CHUNK_ROW_COUNT = 5_000


def replicate_contacts(table, copy_count):
    counts = np.tile(np.diff(table.offsets), copy_count)
    columns = {name: np.tile(getattr(table, name), copy_count) for name in CONTACT_COLUMNS}
    return ContactTable(offsets=np.append(0, counts.cumsum()), **columns)


def shift_flow(flow, node_offset):
    endpoints = {name: getattr(flow, name) for name in ("source", "destination", "report_to")}
    shifted = {
        name: replace(item, node=item.node + node_offset) for name, item in endpoints.items()
    }
    return replace(flow, **shifted)


def replicate_run_config(run_config, copy_count):
    plan = run_config.plan
    offsets = np.arange(copy_count) * len(plan.nodes)
    plan = dataclasses.replace(
        plan,
        nodes=plan.nodes * copy_count,
        link_source=np.add.outer(offsets, plan.link_source).ravel(),
        link_destination=np.add.outer(offsets, plan.link_destination).ravel(),
        link_type=np.tile(plan.link_type, copy_count),
        contacts=replicate_contacts(plan.contacts, copy_count),
        flows=[shift_flow(flow, offset) for offset in offsets.tolist() for flow in plan.flows],
    )
    radio = replicate_contacts(run_config.radio, copy_count)
    actual = replicate_contacts(run_config.actual, copy_count)
    return dataclasses.replace(run_config, plan=plan, radio=radio, actual=actual, routing_tables={})


def shift_ledger(plan, data, copy):
    """Yield the chunks of a ledger with the node, link and stream indexes of copy `copy`."""
    node_offset = copy * len(plan.nodes)
    offsets = dict.fromkeys(("peer", "destination", "report_to", "reporter"), node_offset)
    offsets["link"] = copy * len(plan.link_source)
    offsets["stream"] = copy * len(plan.flows)
    offsets["report_stream"] = node_offset << schema.STREAM_NODE_BITS | node_offset
    shifts = np.zeros((max(schema.FIELDS) + 1, schema.ROW_WIDTH), np.int64)
    for kind, names in schema.FIELDS.items():
        shifts[kind, 2 : 2 + len(names)] = [offsets.get(name, 0) for name in names]
    has_stream = [kind for kind, names in schema.FIELDS.items() if names[:1] == ("stream",)]
    all_rows = np.frombuffer(data, "<i8").reshape(-1, schema.ROW_WIDTH)
    for start in range(0, len(all_rows), CHUNK_ROW_COUNT):
        rows = all_rows[start : start + CHUNK_ROW_COUNT]
        shifted = shifts.take(rows[:, 1], axis=0)
        is_report = np.isin(rows[:, 1], has_stream) & (rows[:, 2] >= len(plan.flows))
        shifted[is_report, 2] = offsets["report_stream"]
        shifted *= rows >= 0
        shifted += rows
        yield shifted.tobytes()


def time_in_memory(run_config, repeat_count):
    ledgers = run_in_process(run_config)
    times = []
    for _ in range(repeat_count):
        start = time.perf_counter()
        summary = audit_ledgers(run_config, ledgers)
        times.append(1000 * (time.perf_counter() - start))
    assert summary.has_passed, summary.violations
    print(
        f"{summary.record_count:,} records: median {statistics.median(times):.1f} ms, "
        f"range {min(times):.1f} to {max(times):.1f} ms"
    )


def write_store(directory, chunks):
    store = DiskStore(directory)
    store.recover()
    for chunk in chunks:
        store.commit(b"", chunk, snapshot=True, wait=True)
    store.close()


def time_run_directory(run_config, ledgers, copy_count, directory):
    save_run_config(replicate_run_config(run_config, copy_count), directory / "input")
    stores = {node: directory / "nodes" / str(node) for node in range(copy_count * len(ledgers))}
    for node, store_directory in stores.items():
        copy, original = divmod(node, len(ledgers))
        write_store(store_directory, shift_ledger(run_config.plan, ledgers[original], copy))
    for _ in range(3):
        start = time.perf_counter()
        StoreExporter(stores, directory).export_stores()
        export_end = time.perf_counter()
        summary = audit_run(directory)
        assert summary.has_passed, summary.violations
        print(
            f"{summary.record_count:,} records, {summary.bundles.offered:,} bundles: "
            f"export and local stage {export_end - start:.1f} s, "
            f"cross-node stages {time.perf_counter() - export_end:.1f} s"
        )


def main():
    parser = argparse.ArgumentParser(description="Time the audit.")
    parser.add_argument("workload", choices=["tiny", "halcyon", "stress"])
    parser.add_argument("--copies", type=int, default=20, help="copies of the stress network")
    arguments = parser.parse_args()
    if arguments.workload == "tiny":
        scenario = generate_halcyon(1, days=1)
        time_in_memory(
            build_run_config(scenario, duration=10 * MINUTE, payload_mode="virtual"), 200
        )
    elif arguments.workload == "halcyon":
        time_in_memory(build_run_config(generate_halcyon(1), payload_mode="virtual"), 5)
    else:
        run_config = build_run_config(generate_stress(1, nodes=50), payload_mode="virtual")
        with tempfile.TemporaryDirectory() as name:
            time_run_directory(run_config, run_in_process(run_config), arguments.copies, Path(name))


if __name__ == "__main__":
    main()
