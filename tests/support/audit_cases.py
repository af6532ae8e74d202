"""Small replays for tests of the audit, and an editor of their ledgers."""

import numpy as np

from lighttime.analysis.audit import stages
from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.ledger import schema
from lighttime.ledger.export import export_ledgers
from lighttime.plan.constants import BULK, EXPEDITED
from lighttime.scenario.run_config_files import save_run_config
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

ROVER, RELAY, EARTH = range(3)


def make_relay_run_config(flows=None, **options):
    """The relay holds the rover's bundles until its contact with Earth starts at 1000 s."""
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, 900),
        *make_bidirectional_contacts("relay", "earth", 1000, 2000),
    ]
    if flows is None:
        flows = [make_flow("rover", "earth", count=10, size=20_000, interval=20, lifetime=1500)]
    return make_run_config(contacts, flows, **options)


def make_crash_run_config():
    return make_relay_run_config(crashes=[("relay", 500, 10), ("earth", 1500, 10)])


def make_source_crash_run_config():
    return make_relay_run_config(crashes=[("rover", 70, 1)])


def make_fragment_run_config():
    return make_relay_run_config(settings=["max_bundle_size=8 kB"])


def make_full_run_config():
    return make_relay_run_config(storage={"rover": 80_000, "relay": 120_000})


def make_expiry_run_config():
    """The bundles expire at the relay, whose downlink is silently lost."""
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, 2000),
        *make_bidirectional_contacts("relay", "earth", 300, 400),
    ]
    flow = make_flow("rover", "earth", count=10, interval=20, lifetime=600)
    return make_run_config(contacts, [flow], faults=[make_fault("relay", "earth")])


def make_priority_run_config():
    """Expedited bundles are submitted while 80 s of bulk data are being transmitted."""
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 10, 21),
        *make_bidirectional_contacts("rover", "relay", 21, 900),
    ]
    flows = [
        make_flow("rover", "relay", count=10, size=1_000_000, interval=0.1, priority=BULK),
        make_flow(
            "rover", "relay", count=3, size=250_000, start=20, interval=9, priority=EXPEDITED
        ),
    ]
    return make_run_config(contacts, flows, payload_mode="virtual")


def make_late_expedited_run_config():
    """An expedited bundle is submitted after 80 s of bulk data have been transmitted."""
    flows = [
        make_flow("rover", "relay", count=10, size=1_000_000, interval=0.1, priority=BULK),
        make_flow("rover", "relay", size=1000, start=600, priority=EXPEDITED),
    ]
    return make_run_config(
        make_bidirectional_contacts("rover", "relay", 10, 900), flows, payload_mode="virtual"
    )


def make_duplicate_run_config():
    """Custody timers expire long before a signal can arrive, so bundles arrive repeatedly."""
    settings = ["timers.policy=fixed", "timers.round_trip=30s", "timers.custody_timeout=100s"]
    flow = make_flow("rover", "relay", count=4, size=20_000)
    return make_run_config(
        make_bidirectional_contacts("rover", "relay", 0, 3000, 1e6, 200), [flow], settings=settings
    )


def make_return_run_config():
    """After an outage, an expedited bundle returns to its source, for which bulk waits too."""
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, 50),
        *make_bidirectional_contacts("relay", "earth", 100, 200),
    ]
    contacts += [
        *make_bidirectional_contacts("relay", "rover", 1000, 1100),
        *make_bidirectional_contacts("rover", "earth", 2000, 2100),
    ]
    flows = [make_flow("rover", "earth", size=100, priority=EXPEDITED)]
    flows.append(make_flow("relay", "rover", size=100, start=60, priority=BULK))
    faults = [make_fault("relay", "earth", 100, 200, announced=True)]
    return make_run_config(contacts, flows, faults=faults)


def make_refusal_run_config(size=90_000, lifetime=None, **options):
    """The relay is full when the expedited bundle arrives, and drains before `a` can know."""
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 6000, 100_000, 300),
        *make_bidirectional_contacts("relay", "b", 450, 6000, 1e7, 0.1),
    ]
    flows = [
        make_flow("a", "b", count=150, size=20_000, interval=2, priority=BULK),
        make_flow("a", "b", size=size, start=120, lifetime=lifetime, priority=EXPEDITED),
    ]
    options |= {"storage": {"relay": 1_000_000}, "settings": ["routing.algorithm=cgr"]}
    run_config = make_run_config(contacts, flows, payload_mode="virtual", **options)
    del run_config.routing_tables["transit_load"]  # or the relay would keep storage for it
    return run_config


def make_lost_checkpoint_run_config():
    """A nearly full relay receives 18 kB of a small block, whose checkpoint is lost."""
    contacts = [
        *make_bidirectional_contacts("rover", "relay", 0, 900),
        *make_bidirectional_contacts("relay", "earth", 1000, 2000),
    ]
    flows = [
        make_flow("rover", "earth", size=19_000, start=100, priority=EXPEDITED),
        make_flow("relay", "earth", count=400, size=9744, interval=0.1),
    ]
    options = {"faults": [make_fault("rover", "relay", 100.15, 101)], "payload_mode": "virtual"}
    return make_run_config(contacts, flows, storage={"relay": 4_000_000}, **options)


def make_distant_children_run_config():
    """Twelve children send small blocks to a full hub, over long links that lose checkpoints."""
    children = [f"child{index}" for index in range(12)]
    contacts = make_bidirectional_contacts("hub", "earth", 2000, 4000)
    flows = [make_flow("hub", "earth", count=100, size=9744, interval=0.1)]
    for child in children:
        contacts += [(child, "hub", 0, 4000, 1e6, 100, 0.2), ("hub", child, 0, 4000, 1e6, 100)]
        flows.append(make_flow(child, "earth", count=12, size=9000, interval=31))
    return make_run_config(contacts, flows, storage={"hub": 1_000_000}, payload_mode="virtual")


def make_handover_run_config():
    """Earth's antenna serves the rover until 160 s, then acquires the relay. Both are saturated."""
    contacts = [
        *make_bidirectional_contacts("rover", "earth", 0, 100, 1e6, 60),
        ("relay", "earth", 50, 200, 1e6, 20),
    ]
    flows = [make_flow(name, "earth", count=20, size=1_000_000) for name in ("rover", "relay")]
    options = {"antennas": {"earth": 1}, "acquisition_time": 10, "payload_mode": "virtual"}
    return make_run_config(contacts, flows, nodes=["rover", "relay"], **options)


def divide_ledgers_at_every_commit(monkeypatch):
    monkeypatch.setattr(stages, "SECTION_ROW_COUNT", 1)
    monkeypatch.setattr(stages, "SECTION_GROWTH_FACTOR", 0)


def run_and_audit(run_config):
    return audit_ledgers(run_config, run_in_process(run_config))


def list_failed_checks(summary):
    return {violation.check for violation in summary.violations}


def assert_violation(summary, check):
    assert check in list_failed_checks(summary)
    assert summary.get_exit_status() == 1
    promise = check.partition(".")[0]
    for name in summary.promises if promise == "evidence" else [promise]:
        assert summary.promises[name].violations


def write_run_directory(run_directory, run_config, ledgers):
    save_run_config(run_config, run_directory / "input")
    export_ledgers({node: [data] for node, data in enumerate(ledgers)}, run_directory / "ledger")


def get_column_index(kind, name):
    return ("time", "kind", *schema.FIELDS[kind]).index(name)


class LedgerEditor:
    """The ledgers of a correct run. `index` selects among a node's records of one kind."""

    def __init__(self, run_config, ledgers=None):
        self.run_config = run_config
        self.rows = [
            np.frombuffer(data, "<i8").reshape(-1, schema.ROW_WIDTH).copy()
            for data in ledgers or run_in_process(run_config)
        ]

    def find_rows(self, node, kind):
        rows = np.flatnonzero(self.rows[node][:, 1] == kind)
        assert len(rows), f"node {node} has no record of kind {kind}"
        return rows

    def get_values(self, node, kind, name):
        return self.rows[node][self.find_rows(node, kind), get_column_index(kind, name)]

    def add_to_fields(self, node, record_kind, index=0, **increments):
        row = self.find_rows(node, record_kind)[index]
        for name, increment in increments.items():
            self.rows[node][row, get_column_index(record_kind, name)] += increment

    def remove_records(self, node, kind, index=slice(None)):
        self.rows[node] = np.delete(self.rows[node], self.find_rows(node, kind)[index], axis=0)

    def duplicate_record(self, node, kind, index=0):
        row = self.find_rows(node, kind)[index]
        self.rows[node] = np.insert(self.rows[node], row, self.rows[node][row], axis=0)

    def append_record(self, node, kind, *fields):
        """Add a record after END, which only `schema.HOST_KINDS` may follow."""
        row = np.zeros(schema.ROW_WIDTH, np.int64)
        row[: 2 + len(fields)] = self.rows[node][-1, 0], kind, *fields
        self.rows[node] = np.vstack([self.rows[node], row])

    def audit_ledgers(self):
        return audit_ledgers(self.run_config, [rows.tobytes() for rows in self.rows])
