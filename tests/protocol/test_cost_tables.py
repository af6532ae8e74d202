"""The tables of remaining costs, which node processes share."""

import os

import numpy as np
import pytest

from lighttime.emulator.shared_cost_tables import ProcessLock
from lighttime.plan.constants import SECOND
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings
from lighttime.protocol.routing.cost_tables import (
    END_SOURCE,
    FIRST_SOURCE,
    MAX_LOOKAHEAD,
    MIN_ENTRY_COUNT,
    CostTables,
    create_table_ring,
    join_table_ring,
    release_table_ring,
)
from lighttime.protocol.routing.graph import REGION
from lighttime.protocol.routing.search import RouteSearch
from lighttime.scenario.generators.stress import generate_stress
from lighttime.solvers.tables import build_routing_tables


@pytest.fixture
def tables():
    return build_routing_tables(generate_stress(0, nodes=40, days=0.1).plan, Settings())


def test_forked_process_shares_the_cost_tables_that_it_builds(tables):
    create_table_ring(tables, ProcessLock())
    cost_tables, hop_cost = CostTables(tables, SECOND), tables["hop_costs"].item(0)
    assert cost_tables.ring.find_table(0, 0)[1] == 0
    child = os.fork()
    if not child:
        try:
            cost_tables.get_table(0, hop_cost, 0)
        finally:
            os._exit(0)
    os.waitpid(child, 0)
    private_tables = CostTables(tables | {"targets": tables["targets"].copy()}, SECOND)
    expected, _ = private_tables.get_table(0, hop_cost, 0)
    np.testing.assert_equal(cost_tables.ring.find_table(0, 0)[0], expected)


def test_overwritten_cost_table_is_detected_and_built_again(tables):
    cost_tables, hop_cost = CostTables(tables, SECOND), tables["hop_costs"].item(0)
    table, position = cost_tables.get_table(0, hop_cost, 0)
    expected = table.copy()
    while cost_tables.ring.is_intact(position):
        np.testing.assert_equal(table, expected)
        cost_tables.ring.add_table(1, 99, np.full(999, -1))
    assert cost_tables.ring.find_table(0, 0)[1] == 0
    np.testing.assert_equal(cost_tables.get_table(0, hop_cost, 0)[0], expected)


def test_prefetched_period_needs_no_further_table(tables):
    cost_tables, hop_costs = CostTables(tables, SECOND), tables["hop_costs"].tolist()
    for start in range(0, 8000 * SECOND, 500 * SECOND):
        for part in range(2):
            targets = cost_tables.select_targets(list(range(40)), part, 2)
            cost_tables.prefetch_tables(start, start + 500 * SECOND, targets)
    cost_tables.ring.add_table(0, 31, np.zeros(1, dtype=np.int64))
    _, end_position = cost_tables.ring.find_table(0, 31)
    for target in np.flatnonzero(tables["targets"][MIN_ENTRY_COUNT]).tolist():
        for time in range(0, 8000 * SECOND, 799 * SECOND):
            _, position = cost_tables.get_table(target // 2, hop_costs[target % 2], time)
            assert 0 < position < end_position


def test_host_prefetches_only_the_targets_of_its_sources_and_of_earlier_requests(tables):
    cost_tables, hop_costs = CostTables(tables, SECOND), tables["hop_costs"].tolist()
    local_targets, remote_targets = [], []
    for target in np.flatnonzero(tables["targets"][MIN_ENTRY_COUNT]).tolist():
        first, end = tables["targets"][[FIRST_SOURCE, END_SOURCE], target]
        is_local = 0 in tables["target_sources"][first:end]
        (local_targets if is_local else remote_targets).append(target)
    assert cost_tables.select_targets([0], 0, 1).tolist() == local_targets != []
    target = remote_targets[0]
    cost_tables.get_table(target // 2, hop_costs[target % 2], 0)
    assert cost_tables.select_targets([0], 0, 1).tolist() == sorted([*local_targets, target])


def test_distant_search_has_a_smaller_table_and_the_same_arrival():
    plan = generate_stress(0, nodes=100, days=1).plan
    tables = build_routing_tables(plan, load_settings(assignments=["routing.algorithm=cgr"]))
    destination = int(tables["targets"][MIN_ENTRY_COUNT].argmax()) // 2
    cost_tables, search = CostTables(tables, SECOND), RouteSearch(tables, SECOND)
    distant_table, _ = cost_tables.get_table(destination, 1, 0, is_distant=True)
    assert len(distant_table) < len(cost_tables.get_table(destination, 1, 0)[0])
    for source in range(len(plan.nodes)):
        arrival, _ = search.find_route(source, destination, 0, lookahead=MAX_LOOKAHEAD + 1)
        assert arrival == search.find_route(source, destination, 0)[0]


def test_reused_workspace_gives_the_same_tables(tables):
    reusing_tables = CostTables(tables, SECOND, keeps_workspace=True)
    private_tables = CostTables(tables | {"targets": tables["targets"].copy()}, SECOND)
    hop_cost = tables["hop_costs"].item(0)
    for destination in range(40):
        expected, _ = private_tables.get_table(destination, hop_cost, 0)
        np.testing.assert_equal(reusing_tables.get_table(destination, hop_cost, 0)[0], expected)


def test_expedited_tables_cover_custody_signals_from_other_regions():
    plan = generate_stress(0, nodes=40, days=0.1).plan
    tables = build_routing_tables(plan, Settings())
    regions = tables["nodes"][REGION]
    links = np.flatnonzero(regions[plan.link_source] != regions[plan.link_destination])
    assert len(links)
    for link in links:
        fields = tables["targets"][:, 2 * plan.link_source[link] + 1]
        sources = tables["target_sources"][fields[FIRST_SOURCE] : fields[END_SOURCE]]
        assert fields[MIN_ENTRY_COUNT] and plan.link_destination[link] in sources


def test_revisions_share_one_ring_and_keep_their_own_tables(tables):
    revised, changed = (
        build_routing_tables(generate_stress(seed, nodes=40, days=0.1).plan, Settings())
        for seed in (1, 2)
    )
    release_table_ring(changed)
    ring = create_table_ring(tables, ProcessLock(), [revised])
    join_table_ring(changed, tables, 1 << 59)  # its directory entries are those of revision 0
    for item in [tables, revised, changed] * 2:
        release_table_ring(item)  # only an unshared ring is released
        cost_tables, hop_cost = CostTables(item, SECOND), item["hop_costs"].item(0)
        private_tables = CostTables(item | {"targets": item["targets"].copy()}, SECOND)
        assert cost_tables.ring is ring
        for destination in range(40):
            expected, _ = private_tables.get_table(destination, hop_cost, 0)
            np.testing.assert_equal(cost_tables.get_table(destination, hop_cost, 0)[0], expected)
