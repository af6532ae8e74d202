"""`tune --target` passes only if the exported files deliver, and states what they lose."""

import json
import re
import time
from dataclasses import replace

import numpy as np
import pytest

from lighttime import build_scenario
from lighttime.plan.constants import SECOND
from lighttime.plan.errors import InputError
from lighttime.plan.settings_file import load_settings
from lighttime.replay import cancellations
from lighttime.replay.runner import Observer
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.changes import change_settings
from lighttime.scenario.model import ErrorModel
from lighttime.tuner.confirmation import run_confirmation
from lighttime.tuner.export.queue_model import QueueModel
from lighttime.tuner.output.text import list_verdicts
from lighttime.tuner.search import validation
from lighttime.tuner.search.targets import build_target_config, list_target_changes
from tests.support.scenarios import (
    make_bidirectional_contacts,
    make_fault,
    make_flow,
    make_scenario,
)


def make_faulty_scenario(*window, hops=("ae", "ea"), base_loss=0.0, count=12, **changes):
    flow = make_flow("a", "e", size=20_000, count=count, start=20, interval=8)
    faults = [make_fault(*hop, *window, **changes) for hop in hops] if changes else []
    contacts = make_bidirectional_contacts("a", "e", 10, 700, 1e5, 1, base_loss)
    return make_scenario(contacts, [flow], faults=faults)


def derive_ion_settings(scenario):
    changes = list_target_changes(scenario.plan, scenario.settings, "ion")
    return change_settings(scenario.settings, changes)


@pytest.mark.parametrize(
    ("scenario", "min_count", "max_count"),
    [
        # The comments have what ION 4.2.0 lost.
        (make_faulty_scenario(70, 370, count=40, loss=0.4), 0, 1),  # 0
        (make_faulty_scenario(70, 370, count=40, loss=0.75), 10, 26),  # 17
        (make_faulty_scenario(70, 370, count=40, loss=1.0), 22, 29),
        (make_faulty_scenario(70, 370, count=40, hops=["ea"], loss=1.0), 0, 0),
        (make_faulty_scenario(count=40, delay=80), 0, 0),
        (make_faulty_scenario(count=40, base_loss=0.03, delay=80), 7, 22),
    ],
)
def test_trial_loses_the_incomplete_blocks_that_ion_cancels(scenario, min_count, max_count):
    assert min_count <= measure_ion_trial(scenario).undelivered_count <= max_count


def measure_ion_trial(scenario):
    run_config = build_target_config(scenario, derive_ion_settings(scenario), "ion")
    return measure_replay(run_config, ReplayLimits()).outcome


def test_ion_trial_sends_to_a_silent_neighbor():
    """The message's timeouts would divert the images to b. ION 4.2.0 lost all four."""
    passes = [("r", "a", 10, 100), ("a", "e", 110, 150), ("r", "b", 160, 220), ("b", "e", 230, 280)]
    passes += [("r", "a", 380, 420), ("a", "e", 430, 470)]
    contacts = [row for item in passes for row in make_bidirectional_contacts(*item, 1e5, 1)]
    flows = [
        make_flow("r", "e", size=20_000, count=4, start=80, interval=2, lifetime=260),
        make_flow("r", "a", size=1000, count=1, start=32),
    ]
    faults = [make_fault(*hop, 30, 100) for hop in ("ra", "ar")]
    assert measure_ion_trial(make_scenario(contacts, flows, faults=faults)).undelivered_count == 4


def test_ion_trial_delivers_during_an_outage_of_the_return_link():
    flow = make_flow("a", "e", size=20_000, count=12, start=20, interval=20, lifetime=100)
    contacts = make_bidirectional_contacts("a", "e", 10, 400, 1e5, 1)
    scenario = make_scenario(contacts, [flow], faults=[make_fault("e", "a", 30, 330)])
    assert measure_ion_trial(scenario).undelivered_count == 0


def make_directions(contacts, *settings):
    scenario = make_scenario(contacts, [make_flow("a", "e")], settings=settings)
    run_config = build_target_config(scenario, derive_ion_settings(scenario), "ion")
    return [
        cancellations._Direction(run_config, run_config.session_contacts, *hop)
        for hop in ((0, 1), (1, 0))
    ]


@pytest.mark.parametrize(("margin", "delay"), [(1, 1), (2, 1), (3, 1), (2, 1.4), (2, 0.6)])
def test_simulated_timers_are_those_of_the_ion_export(tune, tmp_path, margin, delay):
    contacts = make_bidirectional_contacts("a", "e", 0, 400, 1e5, delay)
    setting = f"timers.margin={margin} s"
    scenario = make_scenario(contacts, [make_flow("a", "e")], settings=[setting])
    tune(scenario, target="ion", is_plan_only=True, fixed_keys=["timers.margin", "ltp.max_retries"])
    commands = (tmp_path / "ion/node1/node1.rc").read_text()
    own_seconds, peer_seconds, retry_count = (
        int(re.search(pattern, commands, re.MULTILINE)[1])
        for pattern in (r"ownqtime (\d+)", r"^a span .* (\d+)$", r"maxretries (\d+)")
    )
    assert "1 2 1\n" in (tmp_path / "ion/contacts.ionrc").read_text()
    timeout = 2 + 2 * (own_seconds // 2) + peer_seconds  # `setTimer` in ION's libltpP.c
    directions, times = make_directions(contacts, setting), np.array([0.999 * SECOND])
    request = cancellations._send_requests(*directions, times, 1, np.arange(1))
    assert request.cancellations / SECOND == pytest.approx([(1 + retry_count) * timeout], abs=0.01)


def test_answered_request_skips_its_remaining_retries(monkeypatch):
    contacts = make_bidirectional_contacts("a", "e", 0, 10**7, 1e5, 1)
    outbound, inbound = make_directions(contacts)
    outbound.attempt_count = 1_000_001
    calls = iter(range(10))  # an eleventh call raises StopIteration
    find_departures = outbound.find_departures
    monkeypatch.setattr(
        outbound, "find_departures", lambda times: (next(calls), find_departures(times))[1]
    )
    request = cancellations._send_requests(outbound, inbound, np.zeros(1), 1, np.arange(1))
    assert request.cancellations.tolist() == [(8 * 1_000_001 - 1) * SECOND]


@pytest.mark.parametrize("count", [0, 1, 7, 30, 200])
def test_skipped_timeouts_equal_single_ones(count):
    contacts = [
        ("a", "e", start, start + 70, 1e5, 1 + start // 300) for start in range(0, 900, 100)
    ]
    contacts += [("e", "a", start, start + 90, 1e5, 2) for start in range(20, 900, 130)]
    outbound, inbound = make_directions(contacts)
    expected = times = np.arange(1000.0) * SECOND
    for _ in range(count):
        arrivals = outbound.find_departures(expected)[1]
        expected = inbound.find_departures(arrivals)[1] + outbound.queue_time
    assert np.array_equal(cancellations._add_timeouts(outbound, inbound, times, count), expected)


def test_deep_fade_fails_and_is_named(tune):
    result = tune(make_faulty_scenario(70, 500, loss=0.95), target="ion")
    assert result.get_exit_status() == 3
    assert re.search("a segment loss of 95% on .* outlasts ION's retries", list_verdicts(result)[0])


def test_ion_timers_cover_a_measured_light_time(tune, tmp_path):
    scenario = make_faulty_scenario(base_loss=0.03, delay=80)
    assert tune(scenario, target="ion").get_exit_status() == 0
    commands = (tmp_path / "ion/node1/node1.rc").read_text()
    assert int(re.search(r"^a span .* (\d+)$", commands, re.MULTILINE)[1]) >= 2 * 79

    result = tune(scenario, target="ion", fixed_keys=["timers.margin", "ltp.max_retries"])
    assert result.get_exit_status() == 3
    assert "longer than planned" in list_verdicts(result)[0]


def test_trial_counts_a_measured_light_time_once_in_its_timers():
    """Lost checkpoints are repeated as early as if the plan had that light time."""
    contacts = make_bidirectional_contacts("a", "e", 0, 3000, 1e5, 1, 0.1)
    flows = [make_flow("a", "e", count=20, start=400, interval=100)]
    faults = [make_fault(*hop, delay=80) for hop in ("ae", "ea")]
    scenarios = (
        make_scenario(contacts, flows, faults=faults, settings=["hops.*.margin=81 s"]),
        make_scenario([(*row[:5], 80, 0.1) for row in contacts], flows),
    )
    longer, planned = (
        measure_replay(build_target_config(item, derive_ion_settings(item), "ion"), ReplayLimits())
        for item in scenarios
    )
    assert longer.outcome.max_latency == planned.outcome.max_latency > 200 * SECOND


def test_confirming_run_subtracts_what_ion_loses(tmp_path):
    scenario = make_faulty_scenario(70, 370, loss=1.0)
    settings, deadline = derive_ion_settings(scenario), time.monotonic() + 600
    confirmation = run_confirmation(scenario, "ion", tmp_path, Observer(), deadline, settings)
    outcome = measure_replay(build_target_config(scenario, settings, "ion"), ReplayLimits()).outcome
    assert confirmation.summary.is_fully_delivered
    assert not confirmation.is_on_time
    assert confirmation.missed_count == outcome.undelivered_count > 0
    assert (
        f"ION cancels, {20 * outcome.undelivered_count} kB was NOT"
        in confirmation.describe_result()
    )


@pytest.mark.parametrize("target", ["ion", "hdtn"])
def test_removed_parallel_contact_keeps_its_antenna(tune, target):
    contacts = [
        *make_bidirectional_contacts("orbiter", "station", 0, 300, 1e5, 1, 0, "x"),
        *make_bidirectional_contacts("orbiter", "station", 0, 300, 1e6, 1, 0, "ka"),
        *make_bidirectional_contacts("lander", "station", 50, 250, 1e5, 1, 0, "x"),
    ]
    antennas = {"station": {"x": 1, "ka": 1}}
    for source, status in ("orbiter", 0), ("lander", 3):
        scenario = make_scenario(contacts, [make_flow(source, "station")], antennas=antennas)
        result = tune(scenario, target=target)
        assert result.get_exit_status() == status
        assert any("2 contacts that overlap a larger one" in note for note in result.notes)


@pytest.mark.parametrize("target", ["ion", "hdtn"])
@pytest.mark.parametrize("key", ["ltp.max_sessions", "routing.algorithm", "custody.partial_blocks"])
def test_pinned_value_that_the_program_lacks_is_refused(tune, target, key):
    with pytest.raises(InputError, match=f"--fix pins .*{key.rpartition('.')[2]}"):
        tune(make_faulty_scenario(), target=target, fixed_keys=[key], is_plan_only=True)


def test_pinned_session_limit_is_exported(tune, tmp_path):
    scenario = replace(
        make_faulty_scenario(), settings=load_settings(assignments=["ltp.max_sessions=77"])
    )
    tune(scenario, target="ion", fixed_keys=["ltp.max_sessions"], is_plan_only=True)
    assert "a span 2 77 77 " in (tmp_path / "ion/node1/node1.rc").read_text()


def test_pinned_unlimited_storage_is_finite_only_in_the_export(tune, tmp_path):
    options = {"fixed_keys": ["nodes.*.storage"], "is_plan_only": True}
    result = tune(make_faulty_scenario(), target="hdtn", **options)
    storage = json.loads((tmp_path / "hdtn/node2.json").read_text())["storageConfig"]
    assert storage["totalStorageCapacityBytes"] < 10**8
    assert not result.settings.nodes
    assert any("Unlimited storage" in note for note in result.notes)


def test_sample_that_overfills_a_store_counts_as_failed(tune, monkeypatch):
    monkeypatch.setattr(validation, "VALIDATION_SAMPLE_COUNT", 30)
    contacts = [
        contact
        for start in (0, 400, 800, 1200, 1600)
        for contact in make_bidirectional_contacts("relay", "earth", start + 200, start + 300)
    ]
    contacts += make_bidirectional_contacts("rover", "relay", 0, 2000)
    flow = make_flow("rover", "earth", size=100_000, count=2, start=20, interval=400)
    scenario = make_scenario(
        contacts, [flow], storage={"relay": 150_000}, error_model=ErrorModel(lost=0.1)
    )
    checked = tune(scenario, target="hdtn").validation
    overflow_count = sum(item.peak_storage[0] > 150_000 for item in checked.outcomes)
    assert len(checked.failed_samples) >= overflow_count > 0
    assert "within the storage budgets" in checked.describe_evidence()


def test_export_names_the_settings_of_changes(tune):
    contacts = [
        {"from": source, "to": destination, "start": 0, "end": 600, "rate": "1 Mbit/s", "delay": 1}
        for source, destination in ("ae", "ea")
    ]
    flows = [{"name": "f", "source": "a", "destination": "e", "size": 1000, "count": 1}]
    changes = [{"at": 100, "settings": {"ltp": {"max_retries": 50}}}]
    scenario = build_scenario(contacts, flows=flows, changes=changes)
    notes = tune(scenario, target="ion", is_plan_only=True).notes
    assert any("Later settings: ltp.max_retries from the [[changes]]" in note for note in notes)


def test_all_checks_end_within_one_extension_of_the_budget(tune, monkeypatch):
    deadlines, count_misses = [], QueueModel.count_misses

    def record_deadline(model, deadline):
        deadlines.append(deadline)
        return count_misses(model, deadline)

    monkeypatch.setattr(QueueModel, "count_misses", record_deadline)
    tune(make_faulty_scenario(), target="ion", budget_seconds=0.001, is_plan_only=True)
    assert len(deadlines) > 1
    assert len(set(deadlines)) == 1
