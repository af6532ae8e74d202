import hashlib

import msgspec
import numpy as np
import pytest

from lighttime.plan.constants import BULK, DAY, HOUR, MINUTE, SECOND
from lighttime.scenario.generators.halcyon import generate_halcyon
from lighttime.scenario.generators.stress import generate_stress
from lighttime.scenario.intervals import CONTACT_COLUMNS, find_passes


@pytest.fixture(scope="module")
def stress():
    return generate_stress()


def select_fields(struct, last_field):
    names = struct.__struct_fields__
    return {name: getattr(struct, name) for name in names[: names.index(last_field) + 1]}


def compute_checksum(scenario):
    plan = scenario.plan
    nodes = [select_fields(node, last_field="storage_bytes") for node in plan.nodes]
    flows = [select_fields(flow, last_field="retry") for flow in plan.flows]
    digest = hashlib.sha256(msgspec.json.encode([nodes, flows, plan.end]))
    arrays = [plan.link_source, plan.link_destination]
    for table in (plan.contacts, scenario.actual):
        arrays += [getattr(table, name) for name in ("offsets", *CONTACT_COLUMNS)]
    for array in arrays:
        digest.update(array.tobytes())
    return digest.hexdigest()[:16]


def select_links(plan, *source_prefixes):
    is_selected = np.array([node.name.startswith(source_prefixes) for node in plan.nodes])
    return is_selected[plan.link_source]


def test_benchmark_generators_are_frozen(stress):
    assert compute_checksum(generate_halcyon()) == "bc25a633ca9110ce"
    assert compute_checksum(stress) == "011968055f2c471a"


def test_halcyon_matches_its_specification():
    plan = generate_halcyon(seed=5).plan
    assert len(plan.contacts.start) == pytest.approx(12_000, rel=0.1)
    science = [flow for flow in plan.flows if flow.priority == BULK]
    assert sum(flow.count_submissions(plan.end) * flow.size for flow in science) == 42 * 10**9
    passes = find_passes(plan.contacts)
    for link in np.flatnonzero(select_links(plan, "rover")):
        start, end = passes.start[passes.link == link], passes.end[passes.link == link]
        assert 8 * MINUTE <= (end - start).min() <= (end - start).max() <= 15 * MINUTE
        assert np.diff(start).mean() == pytest.approx(3 * HOUR, rel=0.01)


@pytest.mark.parametrize("minutes", [4, 22])
def test_light_time_drifts_inside_the_specified_range(minutes):
    delay = generate_halcyon(light_time=minutes * MINUTE).plan.contacts.delay
    delay = delay[delay > SECOND]
    assert 4 * MINUTE <= delay.min() < delay.max() <= 22 * MINUTE
    assert np.abs(delay - minutes * MINUTE).max() < 30 * SECOND


def test_stress_matches_its_specification(stress):
    plan = stress.plan
    counts = np.array([flow.count_submissions(plan.end) for flow in plan.flows])
    sizes = np.array([flow.size for flow in plan.flows])
    assert len(plan.nodes) == 1000
    assert np.count_nonzero(plan.contacts.start < 7 * DAY) >= 10**6
    assert 10**7 <= counts.sum() < 1.001 * 10**7
    assert counts @ sizes >= 100 * 10**9
    assert (sizes.min(), sizes.max()) == (200, 4 * 10**6)
    assert len({flow.destination for flow in plan.flows if flow.priority == BULK}) >= 16

    def list_passes(table):
        passes = find_passes(table)
        return set(
            zip(passes.link.tolist(), passes.start.tolist(), passes.end.tolist(), strict=True)
        )

    planned = list_passes(plan.contacts)
    assert len(planned - list_passes(stress.actual)) / len(planned) == pytest.approx(
        0.05, abs=0.002
    )


@pytest.mark.parametrize("node_count", [None, 10, 11, 25, 130, 3000])
def test_surface_nodes_have_one_radio_and_spare_capacity(node_count):
    days = 7 if node_count is None else 1
    scenario = generate_stress(1, nodes=node_count, days=1) if node_count else generate_halcyon(1)
    plan, actual = scenario.plan, scenario.actual
    assert len(plan.nodes) == (node_count or 9)
    rows = np.flatnonzero(
        select_links(plan, "rover", "asset")[actual.link] & (actual.end <= days * DAY)
    )
    rows = rows[np.lexsort((actual.start[rows], plan.link_source[actual.link[rows]]))]
    source, start, end = plan.link_source[actual.link[rows]], actual.start[rows], actual.end[rows]
    assert ((start[1:] >= end[:-1]) | (source[1:] != source[:-1])).all()
    capacity = np.bincount(source, (end - start) / SECOND * actual.rate[rows] / 8)
    offered = np.bincount(
        [flow.source.node for flow in plan.flows],
        [flow.count_submissions(plan.end) * flow.size for flow in plan.flows],
    )
    assert (offered[: len(capacity)] < (0.5 if node_count else 0.8) * capacity).all()
