import random
from dataclasses import replace

import numpy as np
import pytest

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.replay.samples import Sample, SampleModel
from lighttime.scenario.intervals import CONTACT_COLUMNS
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.model import ErrorModel
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config import Crash
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from lighttime.scenario.writer import format_scenario, write_files
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
    make_scenario,
)

HOPS = [("a", "b"), ("b", "a"), ("b", "c")]


def list_columns(table):
    return [getattr(table, name).tolist() for name in ("offsets", *CONTACT_COLUMNS)]


def get_link_state(table, link, time):
    rows = np.flatnonzero((table.link == link) & (table.start <= time) & (time < table.end))
    assert len(rows) <= 1
    if not len(rows):
        return None
    return {name: getattr(table, name)[rows[0]] for name in ("rate", "delay", "loss", "burst")}


def make_random_scenario(seed):
    generator = random.Random(seed)

    def draw_contacts(probability):
        contacts = []
        for hop in HOPS:
            bounds = sorted(generator.sample(range(31), 6))
            for index in range(5):
                if generator.random() < probability or (index == 2 and probability > 0.5):
                    values = generator.choice([1000, 2000]), generator.randint(1, 3)
                    contacts.append((*hop, bounds[index], bounds[index + 1], *values))
        return contacts

    changes = [{}, {"announced": True}, {"rate": 500}, {"delay": 9}, {"loss": 0.5, "burst": 4}]
    faults = [
        make_fault(*generator.choice(HOPS), *sorted(generator.sample(range(31), 2)), **change)
        for change in generator.choices(changes, k=3)
    ]
    return make_scenario(
        draw_contacts(0.7),
        [make_flow("a", "c", count=3, interval=0.25, green_size=5, retry=True, report_to="b")],
        actual=draw_contacts(0.4),
        faults=faults,
        crashes=[("b", 3, 1.5)],
        storage={"b": 50_000},
        settings=["timers.policy=fixed"],
        seed=seed,
    )


def assert_run_configs_equal(actual, expected):
    for name in ("radio", "actual"):
        assert list_columns(getattr(actual, name)) == list_columns(getattr(expected, name))
    assert list_columns(actual.plan.contacts) == list_columns(expected.plan.contacts)
    for name in ("nodes", "flows", "link_types", "end"):
        assert getattr(actual.plan, name) == getattr(expected.plan, name)
    for name in ("name", "crashes", "settings", "seed"):
        assert getattr(actual, name) == getattr(expected, name)


def test_resolved_contacts_match_a_pointwise_oracle():
    for seed in range(60):
        scenario = make_random_scenario(seed)
        run_config = build_run_config(scenario)
        for table in (run_config.radio, run_config.actual):
            assert (table.start < table.end).all()
            assert ((np.diff(table.start) > 0) | (np.diff(table.link) > 0)).all()
        for link, second in np.ndindex(len(HOPS), 31):
            time = second * SECOND
            radio = get_link_state(scenario.plan.contacts, link, time)
            actual = radio and get_link_state(scenario.actual, link, time)
            for fault in scenario.faults:
                if link in fault.links and fault.start <= time < fault.end:
                    radio = None if fault.announced else radio
                    actual = None if fault.outage else actual
                    actual = actual and {key: getattr(fault, key) or actual[key] for key in actual}
            if actual:
                radio["rate"] = actual["rate"]
            assert get_link_state(run_config.actual, link, time) == actual
            assert get_link_state(run_config.radio, link, time) == radio


def test_radio_rows_do_not_reveal_a_silent_outage():
    run_config = make_run_config([("a", "b", 0, 100)], faults=[make_fault("a", "b", 20, 30)])
    assert list_columns(run_config.radio) == list_columns(run_config.plan.contacts)
    assert run_config.actual.end.tolist() == [20 * SECOND, 100 * SECOND]


def test_settings_duration_and_overlapping_crashes_are_resolved():
    scenario = make_scenario(
        make_bidirectional_contacts("a", "b", 0, 100),
        [make_flow("a", "b", count=50)],
        crashes=[("b", 12, 10), ("a", 11, 1), ("b", 10, 5), ("a", 10_000, 1)],
        settings=["flows.flow0.lifetime=7s", "nodes.b.storage=5kB"],
    )
    run_config = build_run_config(scenario, duration=20 * SECOND)
    assert (run_config.plan.flows[0].end, run_config.plan.flows[0].lifetime) == (
        20 * SECOND,
        7 * SECOND,
    )
    assert run_config.plan.nodes[1].storage_bytes == 5000
    assert run_config.crashes == [Crash(1, 10 * SECOND, 12 * SECOND), Crash(0, 11 * SECOND, SECOND)]


@pytest.mark.parametrize(
    ("kind", "expected"),
    [("lost", []), ("late", [(125, 150), (150, 200)]), ("cut_short", [(100, 150), (150, 175)])],
)
def test_error_model_damages_whole_passes_but_not_permanent_links(kind, expected):
    contacts = [("a", "b", 100, 150), ("a", "b", 150, 200), ("b", "c", 0, None)]
    model = ErrorModel(**{kind: 1}, min_fraction=0.25, max_fraction=0.25)
    table = make_run_config(contacts, error_model=model, end=300).actual
    assert list(zip(table.start // SECOND, table.end // SECOND, strict=True)) == [
        *expected,
        (0, 300),
    ]


def test_permanent_link_need_not_cover_the_idle_time_around_the_contacts():
    contacts = [("a", "b", 100, 200), ("b", "c", 50, 1000)]
    model = ErrorModel(lost=1)
    table = make_run_config(contacts, error_model=model, end=2000).actual
    assert (table.start.tolist(), table.end.tolist()) == ([50 * SECOND], [1000 * SECOND])
    assert len(make_run_config(contacts[:1], error_model=model).actual.start) == 0


def test_samples_depend_on_the_seed_but_not_on_actual_contacts():
    contacts = [
        row
        for start in range(0, 5000, 100)
        for row in make_bidirectional_contacts("a", "b", start, start + 50)
    ]
    scenario = make_scenario(contacts, error_model=ErrorModel(lost=0.2, interrupted=0.2))
    recorded = make_scenario(contacts, actual=[], error_model=scenario.error_model)

    def draw_sample(source, seed):
        model = SampleModel(source)
        return list_columns(build_run_config(model.build_scenario(Sample(seed))).actual)

    assert draw_sample(scenario, 1) == draw_sample(recorded, 1) != draw_sample(scenario, 2)
    (_, middle, _), start, *_ = draw_sample(scenario, 1)
    assert start[:middle] == start[middle:]  # both directions of a pass fail together


def test_written_scenario_loads_as_the_same_replay(tmp_path):
    scenario = make_random_scenario(3)
    write_files(tmp_path, format_scenario(scenario))
    assert_run_configs_equal(build_run_config(load_scenario(tmp_path)), build_run_config(scenario))


def test_saved_replay_is_mapped_back(tmp_path):
    tables = {"quota/a": np.arange(6).reshape(2, 3), "empty": np.arange(0)}
    run_config = replace(build_run_config(make_random_scenario(1)), routing_tables=tables)
    save_run_config(run_config, tmp_path)
    loaded = load_run_config(tmp_path)
    assert_run_configs_equal(loaded, run_config)
    np.testing.assert_equal(loaded.routing_tables, tables)


def test_saved_replay_of_another_version_is_refused(tmp_path):
    (tmp_path / "replay.json").write_text('{"format_version": 99}')
    with pytest.raises(InputError, match="format_version is 99"):
        load_run_config(tmp_path)
