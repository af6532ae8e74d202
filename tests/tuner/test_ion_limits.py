"""The export for ION stays within the limits of ION's sizes and numbers."""

import os
import subprocess

import pytest
from msgspec import structs

from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.fragments import get_base_bundle_size
from lighttime.scenario.writer import write_files
from lighttime.tuner.export.ion import export_ion, find_max_ion_bundle_size
from lighttime.tuner.export.model import ExportModel
from lighttime.tuner.output.text import list_verdicts
from lighttime.tuner.search.targets import build_target_config
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario


def test_ion_bundles_fit_the_contacts_of_a_pass(tune):
    contacts = [("a", "e", 5 * step, 5 * step + 5, 100_000 + 1000 * step) for step in range(24)]
    flow = make_flow("a", "e", size=250_000, count=2, start=2)
    scenario = make_scenario([*contacts, ("e", "a", 0, 120, 100_000)], [flow])
    result = tune(scenario, target="ion")
    assert (result.get_exit_status(), result.settings.max_bundle_size) == (0, 5 * 123_000 // 64)
    result = tune(scenario, target="ion", fixed_keys=["max_bundle_size"])
    assert "within one contact" in list_verdicts(result)[0]


def test_ion_destination_number_has_32_bits(tune):
    scenario = make_scenario(
        make_bidirectional_contacts("a", "e", 0, 400, 8e5, 1), [make_flow("a", "e")]
    )
    scenario.plan.nodes[1] = structs.replace(scenario.plan.nodes[1], number=2**32 + 1)
    with pytest.raises(InputError, match="node number above 4294967295"):
        tune(scenario, target="ion")


def test_ion_relay_number_has_32_bits(tune):
    contacts = [
        *make_bidirectional_contacts("a", "r", 0, 400, 8e5, 1),
        *make_bidirectional_contacts("r", "e", 0, 400, 8e5, 1),
    ]
    scenario = make_scenario(contacts, [make_flow("a", "e")], nodes="are")
    nodes = scenario.plan.nodes
    nodes[0] = structs.replace(nodes[0], number=2**32)
    assert tune(scenario, target="ion").get_exit_status() == 0  # a source receives no bundle
    nodes[1] = structs.replace(nodes[1], number=2**32 + 1)
    with pytest.raises(InputError, match="'r' can be a relay, and has the number 4294967297"):
        tune(scenario, target="ion")


@pytest.mark.parametrize("size", [20_000, 250_000])
def test_ion_passes_a_pass_with_rate_steps(tune, tmp_path, size):
    contacts = []
    for step in range(8):
        contacts += make_bidirectional_contacts(
            "a", "e", 15 * step, 15 * step + 15, 100_000 + 1000 * step
        )
    flow = make_flow("a", "e", size=size, count=2, start=2, interval=30)
    result = tune(make_scenario(contacts, [flow]), target="ion")
    assert result.get_exit_status() == 0
    check_closures(tmp_path, min(size, get_base_bundle_size(result.settings)), 7)


def test_ion_passes_separate_passes_with_bundles_of_several_seconds(tune, tmp_path):
    """ION 4.2.0 delivers 9 of 9, and 2 without the closures."""
    contacts = []
    for start in range(0, 120, 20):
        contacts += make_bidirectional_contacts("a", "e", start, start + 15, 100_000)
    flow = make_flow("a", "e", size=60_000, count=9, start=2, interval=9)
    result = tune(make_scenario(contacts, [flow]), target="ion")
    assert result.get_exit_status() == 0
    check_closures(tmp_path, min(60_000, get_base_bundle_size(result.settings)), 5)


def check_closures(directory, bundle_size, expected_count):
    """Each contact but the last is closed for at least the airtime of `bundle_size` bytes."""
    lines = (directory / "ion/node1/closures.txt").read_text().splitlines()
    assert len(lines) == expected_count
    for time, end, *_, byte_rate in (map(int, line.split()) for line in lines):
        assert (end - time) * byte_rate >= bundle_size


def export_scenario(contacts, flows):
    scenario = make_scenario(contacts, flows, nodes="ae")
    return export_ion(ExportModel(scenario.plan, scenario.settings)).files


@pytest.mark.parametrize(
    ("size", "rate", "period", "expected"),
    [
        (12_500, 100_000, 20, []),
        (60_000, 100_000, 20, ["10 15 0 1 2 12501", "30 35 20 1 2 12501"]),
        (900, 4000, 20, ["13 15 0 1 2 501", "33 35 20 1 2 501"]),
        (20_000, 100_000, 15, ["13 15 0 1 2 12500", "28 30 15 1 2 12501"]),
    ],
)
def test_ion_starts_no_bundle_that_exceeds_the_rest_of_a_contact(size, rate, period, expected):
    """Adjacent contacts get different rates, which keeps them separate."""
    contacts = []
    for index in range(3):
        step = 8 * (period == 15 and index == 1)
        contacts += make_bidirectional_contacts(
            "a", "e", index * period, index * period + 15, rate + step
        )
    files = export_scenario(contacts, [make_flow("a", "e", size=size)])
    assert (files["node1/closures.txt"].splitlines(), files["node2/closures.txt"]) == (expected, "")


def test_ion_starts_no_block_that_outlasts_its_pass_beside_another_next_hop():
    contacts = [
        *make_bidirectional_contacts("a", "e", 0, 20, 1e5),
        *make_bidirectional_contacts("a", "r", 30, 50, 1e5),
    ]
    contacts += make_bidirectional_contacts("r", "e", 60, 80, 1e5)
    files = export_scenario(contacts, [make_flow("a", "e", size=1000)])
    assert files["node1/closures.txt"] == "17 20 0 1 2 12500\n47 50 30 1 3 12500\n"


def test_trials_send_nothing_in_the_closed_part_of_a_contact():
    contacts = [
        *make_bidirectional_contacts("a", "e", 0, 15, 100_000),
        *make_bidirectional_contacts("a", "e", 20, 35, 100_000),
    ]
    scenario = make_scenario(
        contacts, [make_flow("a", "e", size=60_000)], settings=["ltp.aggregation_time=1s"]
    )
    radio = build_target_config(scenario, scenario.settings, "ion").radio
    assert (radio.end // SECOND).tolist() == [10, 33, 13, 33]


def run_script(directory, name, ionadmin):
    """Use a simulated clock, which starts 10 s before an epoch of 1000."""
    script = f"""
        clock=990
        date() {{
          case $1 in
            +%s) echo $clock ;;
            +%s%6N) echo ${{clock}}000000 ;;
            *) command date "$@" ;;
          esac
        }}
        sleep() {{ clock=$((clock + $(printf %.0f $1))); }}
        ionadmin() {{ {ionadmin}; }}
        source ../{name}
    """
    return subprocess.run(
        ["bash", "-c", script],
        cwd=directory / "node1",
        env=os.environ | {"TZ": "EST5"},
        capture_output=True,
        text=True,
    )


def test_closure_script_revises_each_contact_at_its_time(tmp_path):
    contacts = [
        row
        for start in (0, 20, 40)
        for row in make_bidirectional_contacts("a", "e", start, start + 15, 1e5)
    ]
    files = export_scenario(contacts, [make_flow("a", "e", size=60_000)])
    write_files(tmp_path, files)
    ionadmin = "echo $((clock - 1000)) $(cat $1) >&2"
    result = run_script(tmp_path, "close_contacts.sh", ionadmin)
    assert (result.returncode, "needs a date" in result.stderr) == (1, True)
    (tmp_path / "contacts.ionrc").write_text("@ 1970/01/01-00:16:40\n")
    result = run_script(tmp_path, "close_contacts.sh", ionadmin)
    assert result.stderr.startswith("-10 a contact 2038/01/19-03:14:00 2038/01/19-03:14:01 1 2 1\n")
    assert sorted(result.stderr.splitlines()[1:]) == [
        f"{start + 10} @ 1970/01/01-00:16:40 c contact +{start} 1 2 12501 0.5" for start in (0, 20)
    ]
    assert "bash ../close_contacts.sh" in files["links/start.sh"]


def test_rate_steps_of_a_return_link_do_not_limit_ion_bundles():
    contacts = [("a", "e", 0, 2000), ("e", "a", 0, 1000, 16_000), ("e", "a", 1000, 2000, 8000)]
    scenario = make_scenario(contacts, [make_flow("a", "e", size=50_000)])
    settings = scenario.settings
    assert find_max_ion_bundle_size(scenario.plan, settings) == get_base_bundle_size(settings)


def test_ion_routes_are_refreshed_after_each_contact(tmp_path):
    """With a simulated clock, which starts 10 s before the epoch. Each `ionadmin` takes 7 s."""
    contacts = make_bidirectional_contacts("a", "e", 0, 75, 20_000)
    for start in 0, 30:
        contacts += make_bidirectional_contacts("a", "relay", start, start + 20)
        contacts += make_bidirectional_contacts("relay", "e", start + 25, start + 45)
    contacts += make_bidirectional_contacts("relay", "b", 0, 47)
    scenario = make_scenario(contacts, [make_flow("a", "e")])
    files = export_ion(ExportModel(scenario.plan, scenario.settings)).files
    files["contacts.ionrc"] = files["contacts.ionrc"].replace("@ +0", "@ 1970/01/01-00:16:40")
    write_files(tmp_path, files)
    ionadmin = "grep -q '^a range' $1; echo $((clock - 1000)) >&2; sleep 7"
    result = run_script(tmp_path, "refresh_routes.sh", ionadmin)
    assert (result.returncode, result.stderr.split()) == (0, ["21", "46", "53", "76"])
    assert "bash ../refresh_routes.sh" in files["links/start.sh"]
