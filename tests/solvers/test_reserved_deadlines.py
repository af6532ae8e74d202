"""A reserved path meets the deadline of its submission if any path that fits does."""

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
