from random import Random

import numpy as np
import pytest

from lighttime.ledger import schema
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)
from tests.support.small_networks import make_random_run_config


def assert_same_results(first, second):
    for left, right in zip(first.rows, second.rows, strict=True):
        np.testing.assert_array_equal(
            left[left[:, 1] != schema.RECEIVE], right[right[:, 1] != schema.RECEIVE]
        )


@pytest.mark.parametrize("seed", range(12))
def test_batches_behave_as_single_segments(seed):
    run_config = make_random_run_config(Random(seed))
    batched = RecordedRun(run_config)
    single = RecordedRun(run_config, splits_batches=True)
    assert_same_results(batched, single)
    assert len(single.select_records(schema.RECEIVE)) > len(batched.select_records(schema.RECEIVE))


@pytest.mark.parametrize("seed", range(12, 24))
def test_payload_mode_changes_no_result(seed):
    real = RecordedRun(make_random_run_config(Random(seed)))
    virtual = RecordedRun(make_random_run_config(Random(seed), payload_mode="virtual"))
    assert_same_results(real, virtual)
    assert real.select_records(schema.FORWARD)


def test_payload_mode_changes_no_result_if_a_large_block_is_overtaken():
    real, virtual = (
        RecordedRun(
            make_run_config(
                make_bidirectional_contacts("a", "b", 0, 3600, 5e7, 1),
                [make_flow("a", "b", size=100_000_000)],
                faults=[make_fault("a", "b", end=12, delay=10)],
                settings=["max_bundle_size=100 MB"],
                payload_mode=payload_mode,
            )
        )
        for payload_mode in ("real", "virtual")
    )
    assert_same_results(real, virtual)
    assert len(real.select_records(schema.TRANSMIT, node="a", use=schema.USE_REPAIR)) > 0
