"""Requests and diagnoses name the contacts of a plan in receive time with changing delays."""

import lighttime
from lighttime.emulator.smoke_test import measure_delivery
from lighttime.replay.simulation import ReplayLimits, measure_replay
from lighttime.scenario.resolve import build_run_config
from lighttime.tuner.passes.advice import list_candidate_requests
from lighttime.tuner.remedies.pass_requests import PassRequests
from lighttime.tuner.remedies.plan_changes import find_binding_resources, find_busy_links
from lighttime.tuner.remedies.reduction import EXTENSION_GROUP


def make_row(start, end, delay, end_delay):
    return {
        "source": "probe",
        "destination": "DSS-14",
        "start": f"2031-03-03T{start}:00Z",
        "end": f"2031-03-03T{end}:00Z",
        "rate": "16 kbit/s",
        "delay": f"{delay} s",
        "end delay": f"{end_delay} s",
    }


def replay_overloaded_pass(**flow_keys):
    scenario = lighttime.build_scenario(
        [make_row("04:00", "04:40", 700, 700.3)],
        candidate_passes=[make_row("06:00", "07:00", 700.9, 700.5)],
        epoch="2031-03-03T00:00:00Z",
        end="12 h",
        files={"time_reference": "DSS-14", "two_way": True},
        flows=[
            {"source": "probe", "destination": "DSS-14", "size": "1 MB", "interval": 60, "count": 6}
            | flow_keys
        ],
    )
    run_config = build_run_config(scenario, payload_mode="virtual")
    return scenario, run_config.plan, measure_replay(run_config, ReplayLimits()).outcome


def test_extension_names_the_end_in_the_file():
    scenario, plan, outcome = replay_overloaded_pass()
    (change,) = PassRequests(scenario, plan, [outcome], [0, 1]).list_requests(EXTENSION_GROUP)
    assert len(change.details) == 2
    assert all("ends at 2031-03-03T04:40:00Z until" in line for line in change.details)


def test_candidate_has_one_line_per_direction():
    scenario, plan, outcome = replay_overloaded_pass()
    (change,) = list_candidate_requests(scenario, plan, [outcome], keeps_draws=False)
    assert sorted(change.details) == [
        f"add a contact {hop} (default) from 2031-03-03T06:00:00Z to 2031-03-03T07:00:00Z, at "
        "16 kbit/s with a delay of 11 min 40.9 s and an end delay of 11 min 40.5 s"
        for hop in ("DSS-14->probe", "probe->DSS-14")
    ]


def test_idle_direction_is_not_heavily_used():
    _, plan, outcome = replay_overloaded_pass()
    assert [*map(plan.format_link, find_busy_links(plan, outcome))] == ["probe->DSS-14"]
    assert len(find_binding_resources(plan, None, outcome)[1]) == 2


def test_replay_of_check_counts_late_bundles():
    scenario, plan, _ = replay_overloaded_pass(count=3, deadline="4 h 10 min")
    assert measure_delivery(plan, scenario.settings) == (3_000_000, 2)
