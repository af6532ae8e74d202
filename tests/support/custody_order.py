"""Checks the stores that a power loss leaves, before any node has restarted."""

from collections.abc import Callable
from dataclasses import dataclass

from lighttime.emulator.pattern import generate_payloads
from lighttime.ledger import schema
from lighttime.ledger.columns import view_rows
from lighttime.protocol.custody.recovery import DurableState
from tests.support.scenarios import make_bidirectional_contacts, make_fault, make_flow

ROUND_S = 1000


@dataclass
class StoreImage:
    records: list[bytes]
    ledger_rows: bytes
    payload_files: list[bytes]  # each content that the file may have; none with virtual payloads

    def list_bundles(self, *kinds):
        """Return the (stream, sequence number) and the fields of each bundle's rows of `kinds`."""
        bundles = []
        for _, kind, *values in view_rows(self.ledger_rows).tolist():
            if kind in kinds:
                row = dict(zip(schema.FIELDS[kind], values, strict=False))
                bundles += [((row["stream"], row["first"] + k), row) for k in range(row["count"])]
        return bundles

    def list_held_bundles(self, read_state: Callable):
        """Also check their bytes."""
        state, bundles = read_state(self.records), set()
        for hold in state.list_all_holds():
            header = hold.header
            bundles.update((header.stream, hold.first + index) for index in range(hold.count))
            expected = b"".join(generate_payloads(header, hold.first, hold.count))
            locations = state.locations.find_locations(header, hold.first, hold.count)
            for content in self.payload_files:
                parts = [content[p.position : p.position + p.count * p.length] for p in locations]
                is_intact = b"".join(parts) == expected
                assert is_intact, f"bundle {hold.first} of stream {header.stream} lacks its bytes"
        return bundles


def check_custody_order(images, read_state=DurableState):
    """Check the stores of all nodes, whose bundles neither expire nor have fragments."""
    held = [image.list_held_bundles(read_state) for image in images]
    accepted, delivered = (
        {bundle for image in images for bundle, _ in image.list_bundles(kind)}
        for kind in (schema.ACCEPT, schema.DELIVER)
    )
    lost = accepted.difference(delivered, *held)
    assert not lost, f"no store has the bundles {sorted(lost)}"
    transfer_kinds = (schema.STORE, schema.MERGE, schema.DUPLICATE)
    transfers = [
        {(bundle, row["peer"], row["depth"]) for bundle, row in image.list_bundles(*transfer_kinds)}
        for image in images
    ]
    for node, image in enumerate(images):
        for bundle, row in dict(image.list_bundles(schema.RELEASE)).items():
            if row["reason"] == schema.RELEASED_CUSTODY and bundle not in held[node]:
                is_synced = (bundle, node, row["depth"]) in transfers[row["peer"]]
                assert is_synced, f"node {node} released {bundle} before its next hop's sync"


def count_returned_bundles(image):
    """Return how often the node stored a bundle again."""
    stored = [bundle for bundle, _ in image.list_bundles(schema.STORE)]
    return len(stored) - len(set(stored))


def describe_loop_scenario(round_count, crashes=()):
    """Return arguments of `make_scenario`: opposing flows, and passes of b whose loss causes loops.

    Node b misses every second pass to d, and its bundles go back through a and c.
    """
    end = round_count * ROUND_S
    contacts = make_bidirectional_contacts(
        "a", "b", 0, end, 1e6, 0.5
    ) + make_bidirectional_contacts("a", "c", 0, end, 1e6, 0.5, 0.02)
    faults = []
    for start in range(0, end, ROUND_S):
        contacts += make_bidirectional_contacts("c", "d", start + 800, start + 900)
    for start in range(0, end, 3 * ROUND_S):
        contacts += make_bidirectional_contacts("b", "d", start + 600, start + 700)
        if start % (6 * ROUND_S) == 0:
            window = (start + 590, start + 710)
            faults += [make_fault(*pair, *window, announced=True) for pair in ("bd", "db")]
    flows = [
        make_flow(*pair, count=end // 100, size=size, interval=100, lifetime=3 * ROUND_S)
        for pair, size in [("ad", 3000), ("da", 700), ("bc", 1500)]
    ]
    return {"contacts": contacts, "flows": flows, "faults": faults, "crashes": crashes, "end": end}
