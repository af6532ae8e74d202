"""Control traffic among full relays in a mesh."""

import pytest

from lighttime.emulator.in_process import Simulation
from lighttime.plan.constants import BULK, EXPEDITED, SECOND
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

LINKS = [  # two nodes, delay and loss
    ("src", "r0", 0.05, 0),
    ("r0", "r1", 0.2, 0),
    ("r1", "r2", 0.2, 0.001),
    ("r2", "r3", 0.2, 0),
    ("r3", "r4", 0.2, 0),
    ("r4", "r5", 0.2, 0.001),
    ("r5", "r6", 0.2, 0.001),
    ("r6", "r7", 0.2, 0),
    ("r7", "r8", 0.2, 0.001),
    ("r8", "r9", 0.2, 0),
    ("r9", "r10", 0.2, 0),
    ("r2", "r8", 0.2, 0),
    ("r2", "r6", 0.2, 0),
    ("r4", "r6", 0.2, 0),
    ("r3", "r9", 0.2, 0),
    ("r2", "r5", 0.2, 0),
    ("r1", "r9", 0.2, 0),
    ("r4", "r10", 0.2, 0),
    ("r0", "r6", 0.2, 0),
    ("r9", "dst", 0.05, 0),
    ("r5", "dst", 0.05, 0),
]


def measure_ledger_size(seed):
    """Return the bytes of all ledgers 60 s after the restart of `dst`."""
    end = 21_600
    contacts = []
    for first, second, delay, loss in LINKS:
        contacts += make_bidirectional_contacts(first, second, 0, end, 81_692, delay, loss)
    flows = [
        make_flow(
            "src", "dst", size=100_000, interval=20.42, count=794, priority=BULK, lifetime=7200
        ),
        make_flow("r0", "dst", size=100_000, interval=68.25, count=238),
        make_flow("src", "dst", size=1000, interval=333.33, count=49, priority=EXPEDITED),
        make_flow("src", "r10", size=100_000, interval=60, count=270, priority=BULK),
    ]
    run_config = make_run_config(
        contacts,
        flows,
        storage={f"r{index}": 3_983_395 for index in range(11)},
        crashes=[("dst", 1000, 12_000)],
        end=end,
        payload_mode="virtual",
        seed=seed,
    )
    simulation = Simulation(run_config)
    simulation.run_until(13_060 * SECOND)
    return sum(map(len, simulation.close()))


@pytest.mark.xfail(strict=True, reason="journal/bugs/open-control-storm-among-full-relays.md")
def test_restart_of_a_destination_causes_no_control_storm_among_full_relays():
    """About one seed in three has the storm. The others write at most 20 MB."""
    for seed in range(12):
        assert measure_ledger_size(seed) < 25_000_000
