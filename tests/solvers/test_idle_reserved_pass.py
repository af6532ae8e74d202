"""Reservations must not leave a pass idle while the bundles that it could carry become late."""

from lighttime.analysis.audit.in_memory import audit_ledgers
from lighttime.emulator.in_process import run_in_process
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_run_config

HOUR = 3600


def count_late_bundles(planner):
    passes = [("goldstone", hour) for hour in (2, 5, 17, 20, 23, 26, 29)] + [("madrid", 11)]
    contacts = [
        contact
        for station, hour in passes
        for contact in make_bidirectional_contacts(
            "lander", station, hour * HOUR, (hour + 0.5) * HOUR, 4e4, 240, 0.01
        )
    ]
    for station in ("goldstone", "madrid"):
        contacts += make_bidirectional_contacts(station, "ops", 0, 30 * HOUR, 1e8, 0.05)
    flow = make_flow("lander", "ops", count=24, size=1_500_000, interval=2700, deadline=9 * HOUR)
    settings = [f"routing.planner={planner}"]
    run_config = make_run_config(contacts, [flow], settings=settings, payload_mode="virtual")
    return audit_ledgers(run_config, run_in_process(run_config)).late_count


def test_default_planner_is_not_later_than_none():
    assert count_late_bundles("auto") <= count_late_bundles("none")
