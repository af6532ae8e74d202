"""Quotas steer a source that has a choice away from a relay that another source depends on."""

import numpy as np
import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import NEVER, NORMAL, SECOND
from tests.support.class_plans import ClassPlanner, get_next_hop
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)


def make_shared_relay(algorithm, count=100, downlink_end=3090, **options):
    contacts = [
        *make_bidirectional_contacts("flexible", "shared", 100, 700),
        *make_bidirectional_contacts("captive", "shared", 1000, 1600),
        *make_bidirectional_contacts("flexible", "late", 2000, 2600),
        *make_bidirectional_contacts("shared", "earth", 3000, downlink_end),
        *make_bidirectional_contacts("late", "earth", 9000, 9600),
    ]
    flows = [
        make_flow(node, "earth", count=count, size=100_000) for node in ("flexible", "captive")
    ]
    settings = [f"routing.algorithm={algorithm}"]
    return make_run_config(contacts, flows, settings=settings, payload_mode="virtual", **options)


def count_delivered(run_config):
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.has_passed
    return summary.bundles.delivered


@pytest.mark.parametrize(
    "options",
    [{}, {"downlink_end": 3600, "storage": {"shared": 11_500_000}}],
    ids=["downlink", "storage"],
)
def test_balanced_leaves_the_shared_bottleneck_to_the_captive_source(options):
    assert count_delivered(make_shared_relay("sabr", **options)) <= 115
    # Quotas round up to whole bundles, which can overfill the bottleneck by one per source.
    assert count_delivered(make_shared_relay("balanced", **options)) >= 198


def test_quota_of_a_lost_contact_moves_to_spare_capacity():
    faults = [make_fault("flexible", "shared", announced=True)]
    assert count_delivered(make_shared_relay("balanced", faults=faults)) == 200


def test_quota_is_not_used_by_a_bundle_that_would_expire_on_its_link():
    run_config = make_shared_relay("balanced")
    run_config.routing_tables["quotas"][3] = 0  # coarse intervals can omit the light time
    planner = ClassPlanner(run_config, 0, run_config.plan.flows[0].destination.node)
    assert get_next_hop(planner.add_bundles(1, 1000, NORMAL, 2000 * SECOND)) == -1


def test_no_bundle_is_held_for_the_time_of_its_quota():
    run_config = make_shared_relay("balanced")
    flow = run_config.plan.flows[1]
    planner = ClassPlanner(run_config, flow.source.node, flow.destination.node)
    for _ in range(100):
        assert get_next_hop(planner.add_bundles(1, flow.size, NORMAL, run_config.plan.end)) >= 0


def test_quota_does_not_return_a_bundle_to_its_previous_hop():
    run_config = make_shared_relay("balanced")
    plan = run_config.plan
    planner = ClassPlanner(run_config, 0, plan.flows[0].destination.node)
    for peer in plan.get_neighbors(0):
        bundles = planner.add_bundles(1, 1000, NORMAL, plan.end, previous_hop=peer, depth=1)
        assert get_next_hop(bundles) not in (-1, peer)


def test_only_a_congested_plan_gets_quotas():
    assert "quotas" in make_shared_relay("balanced").routing_tables
    assert "quotas" not in make_shared_relay("balanced", count=10).routing_tables


@pytest.mark.parametrize("release", ["0.1.0", "0.2.0"])
def test_quotas_of_an_earlier_release_are_converted(release):
    run_config = make_shared_relay("balanced")
    tables = run_config.routing_tables
    expected = tables["quotas"]
    node, destination, end, _, arrival, window, size = expected
    if release == "0.1.0":
        tables["quotas"] = np.array([node, destination, end, arrival, window, end - SECOND, size])
        del tables["outbound"], tables["inbound"]
    else:
        tables["quotas"] = np.array([node, destination, end, arrival, window, size])
    assert count_delivered(run_config) >= 198
    assert tables["quotas"].tolist() == expected.tolist()


@pytest.mark.parametrize("last_fields", [[NEVER, 100_000], [NEVER]], ids=["0.1.0", "0.2.0"])
def test_schedule_of_an_earlier_release_is_converted(last_fields):
    run_config = make_shared_relay("balanced")
    tables, flow = run_config.routing_tables, run_config.plan.flows[0]
    tables["flow_schedule"] = np.array(
        [
            [node, 0, 0, flow.lifetime, round(size / flow.size), window, 0, arrival, *last_fields]
            for node, _, _, _, arrival, window, size in tables.pop("quotas").T.tolist()
        ]
    ).T
    assert count_delivered(run_config) >= 198


def test_few_submissions_of_several_sources_that_overload_small_relays_get_quotas():
    passes = [
        *(("s0", "r0", 100), ("s0", "r1", 6100), ("s0", "r0", 6900)),
        *(("s1", "r0", 4500), ("s1", "r1", 6100)),
        *(("s2", "r0", 3300), ("s2", "r0", 5700), ("s3", "r0", 6100)),
    ]
    contacts = [
        *make_bidirectional_contacts("r0", "earth", 1079, 1679, 1e6, 1),
        *make_bidirectional_contacts("r0", "earth", 10_000, 12_500, 1e6, 1),
        *make_bidirectional_contacts("r1", "earth", 4179, 4779, 1e6, 600),
        *make_bidirectional_contacts("r1", "earth", 10_000, 10_600, 1e6, 600),
    ]
    for source, relay, start in passes:
        contacts += make_bidirectional_contacts(source, relay, start, start + 300)
    flows = [make_flow(f"s{index}", "earth", count=60, size=10_000) for index in range(4)]
    storage = {"r0": 534_022, "r1": 904_388}
    run_config = make_run_config(contacts, flows, storage=storage, payload_mode="virtual")
    assert count_delivered(run_config) >= 185  # of 240; 119 without quotas
