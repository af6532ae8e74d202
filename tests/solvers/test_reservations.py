"""Reserved paths deliver what independent routing decisions lose."""

import pytest

from lighttime.plan.constants import NEVER
from lighttime.solvers.resources import Store
from tests.support.audit_cases import run_and_audit
from tests.support.scenarios import both_ways, make_flow, make_run_config


def make_shared_contact_run_config():
    """The relay's contact carries one of the flows, and only `a` has another route."""
    contacts = [
        *both_ways("a", "relay", 0, 100),
        *both_ways("b", "relay", 200, 300),
        *both_ways("relay", "earth", 1000, 1025),
        *both_ways("a", "earth", 3000, 3100),
    ]
    flows = [
        make_flow("a", "earth", count=4, size=500_000, lifetime=3500),
        make_flow("b", "earth", count=4, size=500_000, start=100, lifetime=3500),
    ]
    return make_run_config(contacts, flows, end=5000, payload_mode="virtual")


def make_one_way_run_config():
    """No custody signal returns on the earlier route, so its copies would fill the source."""
    contacts = [("a", "earth", 0, 100), *both_ways("a", "relay", 500, 3000)]
    contacts += both_ways("relay", "earth", 2500, 3000)
    flow = make_flow("a", "earth", count=2, size=100_000, interval=1000)
    return make_run_config(contacts, [flow], storage={"a": 180_000}, payload_mode="virtual")


@pytest.mark.parametrize("make_config", [make_shared_contact_run_config, make_one_way_run_config])
def test_only_reserved_paths_deliver_everything(make_config):
    run_config = make_config()
    summary = run_and_audit(run_config)
    assert not summary.undelivered
    assert not summary.violations
    del run_config.routing_tables["reservations"]
    assert run_and_audit(run_config).undelivered


@pytest.mark.parametrize("count", [1, 200])
def test_idle_and_overloaded_plans_get_no_reservations(count):
    flow = make_flow("a", "b", count=count, size=100_000, interval=0.1)
    assert "reservations" not in make_run_config(both_ways("a", "b", 0, 100), [flow]).routing_tables


def test_free_intervals_exclude_the_times_without_space():
    store = Store(100)
    store.add_charge(10, 30, 40)
    store.add_charge(20, 50, 40)
    assert store.list_free_intervals(20, 1) == [(0, NEVER)]
    assert store.list_free_intervals(60, 1) == [(0, 20), (30, NEVER)]
    assert store.list_free_intervals(20, 0.5) == [(0, 10), (50, NEVER)]
