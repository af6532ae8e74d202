"""The plugins of examples/plugin, found through the entry points of its pyproject.toml."""

import tomllib
from itertools import pairwise
from pathlib import Path

import pytest

from lighttime.emulator.in_process import run_in_process
from lighttime.emulator.shards.driver import open_driver
from lighttime.ledger import schema
from lighttime.plan import plugins
from lighttime.plan.constants import NEVER, SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import load_settings
from lighttime.protocol.routing.interface import Decision
from tests.support.records import RecordedRun
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_run_config,
)

EXAMPLE_DIRECTORY = Path(__file__).parents[2] / "examples" / "plugin"


@pytest.fixture(autouse=True)
def install_example(tmp_path, monkeypatch):
    project = tomllib.loads((EXAMPLE_DIRECTORY / "pyproject.toml").read_text())["project"]
    lines = []
    for group, entry_points in project["entry-points"].items():
        lines += [f"[{group}]", "broken = lighttime_example:missing"]
        lines += [f"{name} = {value}" for name, value in entry_points.items()]
    metadata_directory = tmp_path / "lighttime_example-1.0.dist-info"
    metadata_directory.mkdir()
    (metadata_directory / "METADATA").write_text("Name: lighttime-example\nVersion: 1.0\n")
    (metadata_directory / "entry_points.txt").write_text("\n".join(lines))
    monkeypatch.syspath_prepend(tmp_path)
    monkeypatch.syspath_prepend(EXAMPLE_DIRECTORY)
    plugins._find_entry_points.cache_clear()
    yield
    plugins._find_entry_points.cache_clear()


@pytest.mark.parametrize(("algorithm", "expected_hops"), [("balanced", 2), ("fewest-hops", 1)])
def test_only_the_fewest_hops_router_waits_for_the_direct_contact(algorithm, expected_hops):
    run = RecordedRun(
        make_run_config(
            [
                *make_bidirectional_contacts("a", "b", 0, 99),
                *make_bidirectional_contacts("b", "c", 0, 99),
                ("a", "c", 5000, 5100),
            ],
            [make_flow("a", "c")],
            settings=[f"routing.algorithm={algorithm}"],
        )
    )
    assert run.sum_field(schema.FORWARD) == expected_hops
    assert run.sum_field(schema.DELIVER) == 1


@pytest.mark.parametrize(("count", "valid_until"), [(0, NEVER), (1, 0)])
def test_decision_that_would_be_routed_for_ever_is_an_error(monkeypatch, count, valid_until):
    call_indexes = iter(range(100))  # ends the loop if nothing else does
    monkeypatch.setattr(
        plugins.ROUTERS.load_factory("fewest-hops"),
        "route",
        lambda *_: Decision(-1, count, valid_until, next(call_indexes), []),
    )
    settings = ["routing.algorithm=fewest-hops"]
    run_config = make_run_config(
        make_bidirectional_contacts("a", "b", 0, 99), [make_flow("a", "b")], settings=settings
    )
    with pytest.raises(ValueError, match=rf"Router\.route returned a Decision with count {count}"):
        RecordedRun(run_config)


def test_backoff_policy_doubles_the_checkpoint_timeout():
    run = RecordedRun(
        make_run_config(
            make_bidirectional_contacts("a", "b", 0, 2000),
            [make_flow("a", "b")],
            faults=[make_fault("a", "b", 0, 300)],
            settings=["timers.policy=backoff", "timers.round_trip=6 s"],
        )
    )
    times = [r.time for r in run.select_records(schema.TIMEOUT, timer=schema.TIMER_CHECKPOINT)]
    assert [round((later - time) / SECOND) for time, later in pairwise(times)] == [20, 40, 80, 160]
    assert run.sum_field(schema.DELIVER) == 1


def test_spin_loss_model_loses_the_start_of_each_revolution():
    run = RecordedRun(
        make_run_config(
            make_bidirectional_contacts("a", "b", 0, 2000, 1e6, 1, 0.25),
            [make_flow("a", "b", count=12, start=0.5, priority=2)],
            settings=["loss_model=spin"],
        )
    )
    first_starts = {r.start for r in run.select_records(schema.TRANSMIT, use=schema.USE_FIRST)}
    received_starts = first_starts & {r.start for r in run.select_records(schema.RECEIVE, node="b")}
    assert sorted(start // SECOND for start in received_starts) == list(range(3, 12))
    assert run.sum_field(schema.DELIVER) == 12


def test_shards_load_the_plugins():
    settings = ["routing.algorithm=fewest-hops", "timers.policy=backoff", "loss_model=spin"]
    contacts = make_bidirectional_contacts(
        "a", "b", 0, 2000, 1e6, 1, 0.25
    ) + make_bidirectional_contacts("b", "c", 0, 2000)
    run_config = make_run_config(contacts, [make_flow("a", "c", count=12)], settings=settings)
    with open_driver(run_config, 2) as driver:
        driver.run_until(run_config.plan.end)
        assert driver.close() == run_in_process(run_config)


def test_unknown_name_lists_the_installed_ones():
    with pytest.raises(InputError, match="expected one of fixed, plan, backoff, broken, got 'x'"):
        load_settings(assignments=["timers.policy=x"])


def test_entry_point_that_cannot_be_loaded_is_named():
    with pytest.raises(InputError, match=r"'broken' of lighttime\.loss_models from lighttime_ex"):
        plugins.LOSS_MODELS.load_factory("broken")
