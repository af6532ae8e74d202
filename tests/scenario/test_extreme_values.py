"""Valid scenarios with unusual values run, and those past a limit are refused."""

import pytest

from lighttime.analysis.summary import read_summary
from lighttime.plan.errors import InputError
from lighttime.scenario.resolve import build_run_config
from tests.support.commands import run_main
from tests.support.input_files import PLAN_TITLES, load_scenario_text
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

FLOW = '[[flows]]\nsource = "a"\ndestination = "b"\ncount = 1\n'


def run_scenario(directory):
    assert run_main("run", directory, "--in-process", "--out", directory / "run") == 0
    return read_summary(directory / "run")


def test_warning_about_a_pass_has_its_fractional_time(tmp_path):
    plan = f"{PLAN_TITLES}\na,b,0,600,8,1\na,b,3000,3012.25,8,1"
    (warning,) = load_scenario_text(tmp_path, "acquisition_time = 20", plan).warnings
    assert "from 50 min to 50 min 12.25 s ends within its acquisition_time" in warning


def test_congested_plan_may_have_a_flow_within_one_node():
    contacts = []
    for start in range(0, 43_200, 10_800):
        contacts += make_bidirectional_contacts("a", "relay", start + 1800, start + 2400, 2e6, 0.01)
        contacts += make_bidirectional_contacts("relay", "b", start + 3600, start + 9000, 2e6, 600)
    flows = [
        make_flow("a", "b", size=64_000, interval=10, count=1440, lifetime=28_800),
        make_flow("a", "a", size=1000, interval=600, count=24),
    ]
    run_config = make_run_config(contacts, flows, storage={"relay": 20_000_000})
    assert run_config.routing_tables["quotas"].size


def test_loss_burst_may_outlast_the_plan(tmp_path):
    fault = '[[faults]]\nkind = "change"\nlink = "a->b"\nloss = 0.001\nburst = 1000000000\n'
    plan = f"{PLAN_TITLES}\na,b,0,600,160,1\nb,a,0,600,160,1"
    load_scenario_text(tmp_path, f"{FLOW}size = 1000\n{fault}", plan)
    assert run_scenario(tmp_path).flows[0].bundles.delivered == 1


def test_link_capacity_may_exceed_64_bits(tmp_path):
    plan = f"{PLAN_TITLES}\na,b,0,1095 d,1e12,1\nb,a,0,1095 d,8000,1"
    load_scenario_text(tmp_path, f"{FLOW}size = 1000", plan)
    assert run_scenario(tmp_path).links[0].capacity_bytes == pytest.approx(1.1826e19)


@pytest.mark.parametrize("keys", ['size = "640 GB"', 'size = "1 MB"\ninterval = "1 ms"'])
def test_fragment_limit_counts_the_fragments_that_the_route_needs(tmp_path, keys):
    plan = f"{PLAN_TITLES}\na,b,0,600,8000,1\nb,a,0,600,8000,1"
    flow = FLOW.replace("count = 1", "count = 500000") if "interval" in keys else FLOW
    with pytest.raises(InputError, match="limit of 2,000,000 stored fragments"):
        build_run_config(load_scenario_text(tmp_path, flow + keys, plan))


def test_traffic_whose_total_would_overflow_is_refused():
    flow = make_flow("a", "b", count=10**7, size=10**12, interval=1e-4)
    with pytest.raises(InputError, match="offer 1e\\+19 B, which exceeds the limit"):
        make_run_config([("a", "b", 0, 2000)], [flow], storage={"a": 10**9})
