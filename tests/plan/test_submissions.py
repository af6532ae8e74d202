import numpy as np
import pytest

from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.submissions import SubmissionIndex, scale_traffic
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

CONTACTS = make_bidirectional_contacts("a", "b", 0, 10_000)
FLOWS = [
    make_flow("a", "b", count=1000, size=500, start=5, interval=2),
    make_flow("a", "b", submissions=[(1, 10, 60), (1, 20, 70), (9, 40, 80)]),
    make_flow("a", "b", count=1, size=1_000_000),
]


def test_index_serves_both_kinds_of_flow_after_saving(tmp_path):
    save_run_config(make_run_config(CONTACTS, FLOWS), tmp_path)
    index = SubmissionIndex(load_run_config(tmp_path).plan.flows)
    found = index.find_submissions(np.array([0, 1, 1]), np.array([3, 0, 2]))
    assert (found.time // SECOND).tolist() == [11, 1, 9]
    assert found.size.tolist() == [500, 10, 40]
    assert found.deadline.tolist() == [NEVER, 60 * SECOND, 80 * SECOND]
    sizes = index.sum_sizes(np.array([0, 1]), np.array([7, 1]), np.array([4, 2]))
    assert sizes.tolist() == [2000, 60]


def test_lifetime_setting_replaces_listed_lifetimes_but_not_deadlines():
    flow = make_run_config(CONTACTS, FLOWS, settings=["flows.*.lifetime=1h"]).plan.flows[1]
    assert flow.get_lifetime(0) == flow.min_lifetime == 3600 * SECOND
    assert (flow.get_deadlines(np.arange(3)) // SECOND).tolist() == [60, 70, 80]


@pytest.mark.parametrize("load", [0.1, 0.7, 1.05, 2, 13.3])
def test_load_scales_the_bytes_of_every_flow_within_its_period(load):
    plan = make_run_config(CONTACTS, FLOWS).plan
    scaled_flows = scale_traffic(plan, load).flows
    for flow, scaled in zip(plan.flows, scaled_flows, strict=True):
        expected_size = pytest.approx(load * flow.count_bytes(NEVER), rel=0.01, abs=20)
        assert scaled.count_bytes(NEVER) == expected_size
        assert flow.start == scaled.start < scaled.end <= flow.end
    assert scaled_flows[0].size == 500


def test_list_at_a_higher_load_has_at_least_the_same_bytes_of_each_row():
    sizes = np.random.default_rng(0).lognormal(10, 1.5, 20).astype(int)
    plan = make_run_config(CONTACTS, [make_flow("a", "b", submissions=[*enumerate(sizes)])]).plan
    previous_sizes = np.zeros(len(sizes))
    for load in np.arange(1, 300) / 100:
        rows = scale_traffic(plan, load).flows[0].submissions
        row_sizes = np.bincount(rows.times // SECOND, rows.sizes, len(sizes))
        assert (row_sizes >= previous_sizes).all()
        assert row_sizes.sum() == round(load * sizes.sum())
        assert np.count_nonzero(rows.sizes != sizes[rows.times // SECOND]) <= 1
        previous_sizes = row_sizes


@pytest.mark.parametrize("load", [0, -1, float("nan"), float("inf"), 1e12])
def test_invalid_load_is_refused(load):
    with pytest.raises(InputError, match="load"):
        scale_traffic(make_run_config(CONTACTS, FLOWS).plan, load)
