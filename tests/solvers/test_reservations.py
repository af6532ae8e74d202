"""Reserved paths deliver what independent routing decisions lose."""

import pytest

from lighttime.plan.constants import BULK, DAY, EXPEDITED, NEVER
from lighttime.protocol.custody.budget import StorageBudget
from lighttime.protocol.custody.classes import get_traffic_class
from lighttime.solvers.resources import Store, Submission
from tests.support.audit_cases import run_and_audit
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config


def make_shared_contact_run_config():
    """The relay's contact carries one of the flows, and only `a` has another route."""
    contacts = [
        *make_bidirectional_contacts("a", "relay", 0, 100),
        *make_bidirectional_contacts("b", "relay", 200, 300),
        *make_bidirectional_contacts("relay", "earth", 1000, 1025),
        *make_bidirectional_contacts("a", "earth", 3000, 3100),
    ]
    flows = [
        make_flow("a", "earth", count=4, size=500_000, lifetime=3500),
        make_flow("b", "earth", count=4, size=500_000, start=100, lifetime=3500),
    ]
    return make_run_config(contacts, flows, end=5000, payload_mode="virtual")


def make_one_way_run_config():
    """No custody signal returns on the earlier route, so its copies would fill the source."""
    contacts = [("a", "earth", 0, 100), *make_bidirectional_contacts("a", "relay", 500, 3000)]
    contacts += make_bidirectional_contacts("relay", "earth", 2500, 3000)
    flow = make_flow("a", "earth", count=2, size=100_000, interval=1000)
    return make_run_config(contacts, [flow], storage={"a": 180_000}, payload_mode="virtual")


def make_small_relay_run_config():
    """The earlier relay has room for the submission, but its admission rule keeps a headroom."""
    contacts = [
        *make_bidirectional_contacts("a", "small", 0, 100),
        *make_bidirectional_contacts("small", "earth", 500, 600),
    ]
    contacts += [
        *make_bidirectional_contacts("a", "large", 50, 100),
        *make_bidirectional_contacts("large", "earth", 900, 1000),
    ]
    flow = make_flow("a", "earth", size=90_000)
    return make_run_config(contacts, [flow], storage={"small": 104_000}, payload_mode="virtual")


def make_early_expedited_run_config():
    """Expedited fragments take the short first contact, although their submission exceeds it."""
    contacts = [
        *make_bidirectional_contacts("a", "earth", 100, 110),
        *make_bidirectional_contacts("a", "earth", 2000, 2100),
    ]
    contacts += [
        *make_bidirectional_contacts("a", "relay", 0, 50),
        *make_bidirectional_contacts("relay", "earth", 600, 605),
    ]
    flows = [
        make_flow("a", "earth", size=2_000_000, priority=EXPEDITED),
        make_flow("a", "earth", size=100_000, priority=BULK, lifetime=1000),
    ]
    return make_run_config(contacts, flows, payload_mode="virtual")


@pytest.mark.parametrize(
    ("make_config", "stream", "expected_hop"),
    [(make_small_relay_run_config, 0, "large"), (make_early_expedited_run_config, 1, "relay")],
)
def test_reserved_path_avoids_what_the_nodes_would_not_provide(make_config, stream, expected_hop):
    run_config = make_config()
    _, streams, _, depths, next_hops, *_ = run_config.routing_tables["reservations"]
    (next_hop,) = next_hops[(streams == stream) & (depths == 0)]
    assert run_config.plan.nodes[next_hop].name == expected_hop
    assert not run_and_audit(run_config).undelivered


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
    assert (
        "reservations"
        not in make_run_config(make_bidirectional_contacts("a", "b", 0, 100), [flow]).routing_tables
    )


def test_free_intervals_exclude_the_times_without_space():
    def list_intervals(charge, is_ample):
        traffic_class = get_traffic_class(2, BULK, DAY, DAY)
        submission = Submission(0, 0, 0, 2, BULK, 0, DAY, charge, charge, 5, traffic_class)
        return store.list_free_intervals(submission, is_ample)

    store = Store(1, StorageBudget(100))
    store.add_charge(10, 30, 40)
    store.add_charge(20, 50, 40)
    # The headroom is 5 and the reserve 2.
    assert list_intervals(13, False) == [(0, NEVER)]
    assert list_intervals(14, False) == [(0, 20), (30, NEVER)]
    assert list_intervals(13, True) == [(0, 10), (50, NEVER)]
    assert list_intervals(94, False) == []
