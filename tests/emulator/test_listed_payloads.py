from random import Random

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


@pytest.mark.parametrize(("seed", "flow_count"), [(0, 1), (1, 1), (2, 3)])
def test_byte_ranges_survive_loss_reordering_and_crashes(seed, flow_count):
    generator = Random(seed)
    sizes = [generator.choice([1, 40, 300, 900]) for _ in range(5000)]
    sizes[::50] = [5000] * 100  # fragmented
    submissions = [
        (index / 10, size, generator.choice([6000] * 9 + [5000]))
        for index, size in enumerate(sizes)
    ]
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 100, 5000, 1e5, 2, 0.02)
        + make_bidirectional_contacts("b", "c", 300, 5000, 1e5, 9, 0.02),
        [
            make_flow("a", "c", name=f"flow{index}", submissions=submissions[index::flow_count])
            for index in range(flow_count)
        ],
        crashes=[(node, generator.uniform(150, 600), 5) for node in "abc"],
        settings=["max_bundle_size=2000"],
        seed=seed,
    )
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert run_config.payload_mode == "real"
    assert summary.has_passed and summary.bundles.delivered == summary.bundles.accepted > 4900
