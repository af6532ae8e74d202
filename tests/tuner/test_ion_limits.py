"""The export for ION stays within the limits of ION's sizes and numbers."""

import pytest
from msgspec import structs

from lighttime.plan.errors import InputError
from lighttime.tuner.output.text import list_verdicts
from tests.support.scenarios import both_ways, make_flow, make_scenario


def test_ion_bundles_fit_the_contacts_of_a_pass(tune):
    contacts = [("a", "e", 15 * step, 15 * step + 15, 100_000 + 1000 * step) for step in range(8)]
    flow = make_flow("a", "e", size=250_000, count=2, start=2)
    scenario = make_scenario([*contacts, ("e", "a", 0, 120, 100_000)], [flow])
    result = tune(scenario, target="ion")
    assert (result.get_exit_status(), result.settings.max_bundle_size) == (0, 15 * 107_000 // 64)
    result = tune(scenario, target="ion", fixed_keys=["max_bundle_size"])
    assert "within one contact" in list_verdicts(result)[0]


def test_ion_destination_number_has_32_bits(tune):
    scenario = make_scenario(both_ways("a", "e", 0, 400, 8e5, 1), [make_flow("a", "e")])
    scenario.plan.nodes[1] = structs.replace(scenario.plan.nodes[1], number=2**32 + 1)
    with pytest.raises(InputError, match="node number above 4294967295"):
        tune(scenario, target="ion")


@pytest.mark.xfail(strict=True, reason="ION 4.2.0 delivers 13 of 30 submissions with this export")
def test_ion_export_with_a_slow_direct_link_beside_a_relay_fails(tune):
    contacts = both_ways("a", "e", 0, 75, 20_000)
    for start in 0, 30:
        contacts += both_ways("a", "relay", start, start + 20)
        contacts += both_ways("relay", "e", start + 25, start + 45)
    flow = make_flow("a", "e", size=50_000, count=30, start=2, interval=1.4)
    assert tune(make_scenario(contacts, [flow]), target="ion").get_exit_status() == 3


@pytest.mark.xfail(strict=True, reason="ION 4.2.0 delivers 1 of 2 submissions with this export")
def test_ion_export_with_two_bursts_on_rate_steps_fails(tune):
    contacts = []
    for step in range(8):
        contacts += both_ways("a", "e", 15 * step, 15 * step + 15, 100_000 + 1000 * step)
    flow = make_flow("a", "e", size=250_000, count=2, start=2, interval=30)
    assert tune(make_scenario(contacts, [flow]), target="ion").get_exit_status() == 3
