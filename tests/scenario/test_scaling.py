"""The cost of large scenarios. The tests count operations or bytes."""

from unittest.mock import Mock

import msgspec
import pytest

from lighttime import apply_changes
from lighttime.cluster.launch.provisioning import create_resource_model
from lighttime.plan.model import Flow
from lighttime.scenario import branch_samples, later_start, revisions, usable_time
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import load_run_config, save_run_config
from tests.support.pass_plans import build_orbiter, list_passes, make_product
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def test_loading_overlays_tables_linearly_in_the_cancellations(monkeypatch):
    overlay_contacts = Mock(wraps=revisions.overlay_contacts)
    monkeypatch.setattr(revisions, "overlay_contacts", overlay_contacts)
    starts = range(100, 4100, 100)

    def count_overlays(change_count):
        overlay_contacts.reset_mock()
        changes = [
            {"at": start - 10, "cancel": [{"link": "orbiter<->station", "end": start + 50}]}
            for start in starts[:change_count]
        ]
        build_orbiter(list_passes(*((start, start + 50) for start in starts)), changes=changes)
        return overlay_contacts.call_count

    assert count_overlays(32) <= 8 * count_overlays(8)


def test_rules_with_exact_names_do_not_each_decode_all_names(monkeypatch):
    products = [make_product(f"image-{index}", 1000) for index in range(200)]
    get_name = Mock(wraps=Flow.get_submission_name)
    monkeypatch.setattr(Flow, "get_submission_name", lambda *arguments: get_name(*arguments))

    def count_decoded_names(names):
        scenario = build_orbiter(list_passes((100, 9000)), products)
        get_name.reset_mock()
        apply_changes(scenario, products=[{"name": n, "priority": "expedited"} for n in names])
        return get_name.call_count

    exact_names = [f"image-{index}" for index in range(100, 120)]
    assert count_decoded_names(exact_names) <= 3 * count_decoded_names(["image-10*", "image-11*"])


def test_disk_estimate_covers_the_input_of_plan_updates(tmp_path):
    contacts = [
        row
        for start in range(0, 100_000, 100)
        for row in make_bidirectional_contacts("a", "b", start, start + 50)
    ]

    def measure_disk(update_count):
        """Return the size of the input, and the estimate for the whole run."""
        updates = [(60 + 100 * index, contacts) for index in range(update_count)]
        scenario = make_scenario(contacts, [make_flow("a", "b")], plan_updates=updates)
        run_config = build_run_config(scenario, payload_mode="virtual")
        save_run_config(run_config, directory := tmp_path / str(update_count))
        size = sum(path.stat().st_size for path in directory.rglob("*") if path.is_file())
        return size, create_resource_model(run_config).estimate_nodes([0, 1]).expected_disk_bytes

    (base_size, base_estimate), (size, estimate) = measure_disk(1), measure_disk(11)
    assert size - base_size <= 1.25 * (estimate - base_estimate) + base_size


def build_changed_orbiter(change_count, **keys):
    """Each change cancels a pass, and adds an outage of the next."""
    starts, link = range(100, 4100, 100), "orbiter<->station"
    changes = [
        {
            "at": start - 10,
            "cancel": [{"link": link, "end": start + 50}],
            "faults": [{"kind": "outage", "link": link, "start": start + 110, "end": start + 120}],
        }
        for start in starts[:change_count]
    ]
    passes = list_passes(*((start, start + 50) for start in starts))
    return build_orbiter(passes, [make_product("a", 60)], changes=changes, **keys)


@pytest.mark.parametrize(
    ("module", "name"),
    [
        (revisions, "overlay_contacts"),
        (usable_time, "find_blocked_time"),
        (later_start, "_shift_contacts"),
    ],
)
def test_changes_do_not_convert_the_earlier_revisions_again(monkeypatch, module, name):
    monkeypatch.setattr(module, name, function := Mock(wraps=getattr(module, name)))

    def count_calls(change_count):
        function.reset_mock()
        build_changed_orbiter(change_count, start=50, acquisition_time=2)
        return function.call_count

    assert count_calls(32) <= 6 * count_calls(8)


def encode_sources(run_config):
    sources = [branch.source for branch in run_config.scripted_changes]
    return msgspec.json.decode(msgspec.json.encode(sources, enc_hook=lambda array: array.tolist()))


@pytest.mark.parametrize("keys", [{}, {"start": 50, "acquisition_time": 2}])
def test_manifest_is_linear_in_the_changes_and_restores_them(tmp_path, keys):
    def measure_manifest(change_count):
        run_config = build_run_config(build_changed_orbiter(change_count, **keys))
        save_run_config(run_config, directory := tmp_path / str(change_count))
        assert encode_sources(load_run_config(directory)) == encode_sources(run_config)
        return (directory / "replay.json").stat().st_size

    assert measure_manifest(32) <= 4.5 * measure_manifest(8)


def test_drawn_samples_skip_the_changes_that_add_no_time(monkeypatch):
    subtract_contacts = Mock(wraps=branch_samples.subtract_contacts)
    monkeypatch.setattr(branch_samples, "subtract_contacts", subtract_contacts)

    def count_subtractions(change_count):
        subtract_contacts.reset_mock()
        build_run_config(build_changed_orbiter(change_count, error_model={"lost": 0.1}))
        return subtract_contacts.call_count

    assert count_subtractions(32) <= 6 * count_subtractions(8)
