"""Plans of large products that nearly fill their passes, and that some schedule delivers whole."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.settings_file import load_settings
from lighttime.scenario.resolve import build_run_config
from tests.support.product_plans import generate_product_plan


def replay_plan(seed, planner="auto"):
    scenario = generate_product_plan(seed)
    settings = load_settings(assignments=[f"routing.planner={planner}"], base=scenario.settings)
    run_config = build_run_config(scenario, settings, payload_mode="virtual")
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.has_passed
    return summary


@pytest.mark.parametrize("seed", [20028, 20243, 20349, 21929])
def test_later_round_completes_the_schedule(seed):
    assert replay_plan(seed).is_fully_delivered


@pytest.mark.xfail(strict=True, reason="journal/bugs/full-plans-without-a-schedule.md")
@pytest.mark.parametrize("seed", [20617, 20944, 21971])
def test_plan_without_a_complete_schedule_is_delivered(seed):
    assert replay_plan(seed).is_fully_delivered


def test_deadline_does_not_take_the_time_for_repairs_near_the_expiry():
    assert replay_plan(22400).is_fully_delivered


@pytest.mark.parametrize(
    "planner",
    [
        "none",
        pytest.param(
            "auto",
            marks=pytest.mark.xfail(strict=True, reason="journal/bugs/reserved-path-is-late.md"),
        ),
    ],
)
def test_planner_misses_no_deadline_that_late_binding_meets(planner):
    assert replay_plan(20068, planner).is_on_time
