"""The three failures at small scale, under their naive settings and under the defaults."""

from dataclasses import replace

import pytest
from msgspec import structs

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import MINUTE
from lighttime.plan.settings import Settings
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.generators.failures import (
    NAIVE_SETTINGS,
    generate_relay_overflow,
    generate_short_contact,
    generate_timer_storm,
)
from lighttime.scenario.generators.registry import NAIVE_SETTINGS_FILE_NAME, generate_files
from lighttime.scenario.loader import load_scenario
from lighttime.scenario.resolve import build_run_config
from lighttime.scenario.writer import write_files


def run_scenario(scenario, is_naive=False):
    settings = NAIVE_SETTINGS[scenario.name] if is_naive else Settings()
    run_config = build_run_config(scenario, settings, payload_mode="virtual")
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.violations == []
    return summary


def get_spurious_share(summary):
    [uplink] = [link for link in summary.links if link.source == "station"]
    return uplink.airtime_s.spurious / sum(structs.astuple(uplink.airtime_s))


def test_full_relay_pushes_back_and_every_accepted_byte_arrives():
    summary = run_scenario(generate_relay_overflow(scale=0.001))
    [relay] = [node for node in summary.nodes if node.name == "relay"]
    assert 0.95 * relay.storage_bytes < relay.peak_storage_bytes <= relay.storage_bytes
    assert summary.bytes.refused > 0
    assert summary.bytes.delivered == summary.bytes.accepted
    inbound = [link for link in summary.links if link.destination == "relay"]
    refused_bytes = sum(link.refused_bytes for link in inbound)
    assert refused_bytes < 0.02 * sum(link.sent_bytes for link in inbound)
    for flow in summary.flows:
        assert flow.name.endswith("science") or flow.bundles.delivered == flow.bundles.offered


def test_fixed_timers_waste_a_third_of_the_uplink():
    assert (
        get_spurious_share(run_scenario(generate_timer_storm(scale=0.025), is_naive=True)) > 1 / 3
    )


@pytest.mark.parametrize(("options", "limit"), [({}, 0.001), ({"light_time": 5 * MINUTE}, 0.01)])
def test_default_timers_avoid_the_storm(options, limit):
    summary = run_scenario(generate_timer_storm(scale=0.05, **options))
    assert summary.is_fully_delivered
    assert get_spurious_share(summary) < limit


@pytest.mark.parametrize("ends_early", [False, True])
def test_short_contact_expires_bundles_only_under_cgr(ends_early):
    scenario = generate_short_contact(scale=0.01)
    if not ends_early:
        scenario = replace(scenario, faults=[])
    assert run_scenario(scenario, is_naive=True).bundles.expired > 0
    assert run_scenario(scenario).is_fully_delivered


@pytest.mark.parametrize("name", NAIVE_SETTINGS)
def test_generated_files_load_with_their_naive_settings(name, tmp_path):
    scenario, files = generate_files(name, {"scale": 0.0001})
    write_files(tmp_path / name, files)
    loaded = load_scenario(tmp_path / name)
    assert (loaded.plan.flows, loaded.plan.nodes) == (scenario.plan.flows, scenario.plan.nodes)
    assert load_settings(tmp_path / name / NAIVE_SETTINGS_FILE_NAME) == NAIVE_SETTINGS[name]
