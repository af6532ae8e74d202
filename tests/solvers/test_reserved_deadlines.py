"""Reservations do not cost a deadline that a path with smaller margins meets."""

import pytest

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from lighttime.plan.constants import BULK, EXPEDITED, NORMAL
from tests.support.scenarios import both_ways, make_flow, make_run_config

HOUR = 3600


@pytest.mark.parametrize("priority", [BULK, NORMAL, EXPEDITED])
def test_track_without_a_prompt_report_is_reserved_for_a_deadline(priority):
    contacts = [
        *both_ways("rover", "early", HOUR, HOUR + 600, 256_000, 0.01),
        *both_ways("rover", "late", HOUR, HOUR + 600, 256_000, 0.01),
        # The first track is shorter than the round trip, and neither carries `large`.
        *both_ways("early", "earth", 2 * HOUR, 2 * HOUR + 600, 32_000, 900),
        *both_ways("early", "earth", 20 * HOUR, 20 * HOUR + 600, 32_000, 900),
        *both_ways("late", "earth", 10 * HOUR, 12 * HOUR, 32_000, 900),
    ]
    options = {"lifetime": 24 * HOUR, "priority": priority}
    flows = [
        make_flow("rover", "earth", name="large", size=12_000_000, **options),
        make_flow("rover", "earth", name="urgent", size=2000, deadline=4 * HOUR, **options),
    ]
    run_config = make_run_config(contacts, flows)
    assert "reservations" in run_config.routing_tables
    summary = audit_ledgers(run_config, run_in_process(run_config))
    assert summary.has_passed
    assert summary.is_on_time


@pytest.mark.parametrize(("planner", "routine_count"), [("auto", 0), ("none", 1), ("auto", 1)])
def test_product_spans_two_passes_for_a_deadline(planner, routine_count):
    contacts = [
        *both_ways("rover", "early", HOUR, HOUR + 300, 256_000, 0.01),
        *both_ways("rover", "early", 2 * HOUR, 2 * HOUR + 300, 256_000, 0.01),
        *both_ways("early", "earth", 3 * HOUR, 5 * HOUR, 256_000, 900),
        *both_ways("rover", "late", 8 * HOUR, 8 * HOUR + 1200, 256_000, 0.01),
        *both_ways("late", "earth", 10 * HOUR, 12 * HOUR, 256_000, 900),
    ]
    options = {"size": 12_000_000, "lifetime": 24 * HOUR}
    flows = [make_flow("rover", "earth", name="urgent", deadline=6 * HOUR, **options)]
    flows += [make_flow("rover", "earth", name="routine", **options)] * routine_count
    run_config = make_run_config(contacts, flows, settings=[f"routing.planner={planner}"])
    assert audit_ledgers(run_config, run_in_process(run_config)).is_on_time
