"""The cost of large scenarios. The tests count operations or bytes."""

from unittest.mock import Mock

from lighttime import apply_changes
from lighttime.cluster.launch.provisioning import create_resource_model
from lighttime.plan.model import Flow
from lighttime.scenario import revisions
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.run_config_files import save_run_config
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
