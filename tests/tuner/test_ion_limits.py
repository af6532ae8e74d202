"""The export for ION stays within the limits of ION's sizes and numbers."""

import os
import subprocess

import pytest
from msgspec import structs

from lighttime.plan.errors import InputError
from lighttime.scenario.writer import write_files
from lighttime.tuner.export.ion import export_ion, find_max_ion_bundle_size
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.output.text import list_verdicts
from tests.support.scenarios import both_ways, make_flow, make_scenario


def test_ion_bundles_fit_the_contacts_of_a_pass(tune):
    contacts = [("a", "e", 5 * step, 5 * step + 5, 100_000 + 1000 * step) for step in range(24)]
    flow = make_flow("a", "e", size=250_000, count=2, start=2)
    scenario = make_scenario([*contacts, ("e", "a", 0, 120, 100_000)], [flow])
    result = tune(scenario, target="ion")
    assert (result.get_exit_status(), result.settings.max_bundle_size) == (0, 5 * 123_000 // 64)
    result = tune(scenario, target="ion", fixed_keys=["max_bundle_size"])
    assert "within one contact" in list_verdicts(result)[0]


def test_ion_destination_number_has_32_bits(tune):
    scenario = make_scenario(both_ways("a", "e", 0, 400, 8e5, 1), [make_flow("a", "e")])
    scenario.plan.nodes[1] = structs.replace(scenario.plan.nodes[1], number=2**32 + 1)
    with pytest.raises(InputError, match="node number above 4294967295"):
        tune(scenario, target="ion")


@pytest.mark.parametrize("size", [20_000, 250_000])
def test_ion_sends_each_bundle_in_one_second_of_a_pass_with_rate_steps(tune, size):
    contacts = []
    for step in range(8):
        contacts += both_ways("a", "e", 15 * step, 15 * step + 15, 100_000 + 1000 * step)
    flow = make_flow("a", "e", size=size, count=2, start=2, interval=30)
    result = tune(make_scenario(contacts, [flow]), target="ion")
    assert (result.get_exit_status(), result.settings.max_bundle_size) == (0, 100_000 // 8)


@pytest.mark.xfail(strict=True, reason="ION 4.2.0 delivers 2 of 9 submissions with this export")
def test_ion_sends_each_bundle_in_one_second_of_separate_passes(tune):
    contacts = []
    for start in range(0, 120, 20):
        contacts += both_ways("a", "e", start, start + 15, 100_000)
    flow = make_flow("a", "e", size=60_000, count=9, start=2, interval=9)
    result = tune(make_scenario(contacts, [flow]), target="ion")
    assert result.get_exit_status() == 3 or result.settings.max_bundle_size <= 100_000 // 8


def test_rate_steps_of_a_return_link_do_not_limit_ion_bundles():
    contacts = [("a", "e", 0, 2000), ("e", "a", 0, 1000, 16_000), ("e", "a", 1000, 2000, 8000)]
    scenario = make_scenario(contacts, [make_flow("a", "e", size=50_000)])
    settings = scenario.settings
    assert find_max_ion_bundle_size(scenario.plan, settings) == settings.max_bundle_size


def test_ion_routes_are_refreshed_after_each_contact(tmp_path):
    """With a simulated clock, which starts 10 s before the epoch. Each `ionadmin` takes 7 s."""
    contacts = both_ways("a", "e", 0, 75, 20_000)
    for start in 0, 30:
        contacts += both_ways("a", "relay", start, start + 20)
        contacts += both_ways("relay", "e", start + 25, start + 45)
    contacts += both_ways("relay", "b", 0, 47)
    scenario = make_scenario(contacts, [make_flow("a", "e")])
    files = export_ion(ExportModel(scenario.plan, scenario.settings)).files
    files["contacts.ionrc"] = files["contacts.ionrc"].replace("@ +0", "@ 1970/01/01-00:16:40")
    write_files(tmp_path, files)
    script = """
        clock=990
        date() { if [[ $1 == +%s ]]; then echo $clock; else command date "$@"; fi; }
        sleep() { clock=$((clock + $1)); }
        ionadmin() { grep -q '^a range' $1; echo $((clock - 1000)) >&2; sleep 7; }
        source ../refresh_routes.sh
    """
    result = subprocess.run(
        ["bash", "-c", script],
        cwd=tmp_path / "node1",
        env=os.environ | {"TZ": "EST5"},
        capture_output=True,
        text=True,
    )
    assert (result.returncode, result.stderr.split()) == (0, ["21", "46", "53", "76"])
    assert "bash ../refresh_routes.sh" in files["links/start.sh"]
