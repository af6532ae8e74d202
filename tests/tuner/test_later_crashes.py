"""`tune` compares the tolerated downtime also during traffic that starts late."""

import re

from lighttime.plan.constants import SECOND
from lighttime.plan.settings_file import load_settings
from lighttime.plan.units import parse_duration
from lighttime.tuner.output.text import list_verdicts
from tests.support.scenarios import make_bidirectional_contacts, make_flow, make_scenario
from tests.support.tuning import replay_scenario


def test_later_crash_that_only_the_start_survives_is_stated(tune):
    contacts = [
        row
        for start in range(60, 5640, 360)
        for row in make_bidirectional_contacts("a", "b", start, start + 120, 1e5, 40)
    ]
    flows = [make_flow("a", "b", count=3, size=30_000, start=3000, interval=200, lifetime=1000)]
    start = load_settings(assignments=["timers.policy=fixed", "timers.round_trip=6 s"])
    result = tune(make_scenario(contacts, flows, end=5760), settings=start)
    assert "The start tolerates longer crashes" in "".join(list_verdicts(result))
    times = re.search(r"b down for (.*) from (.*) \(", result.downtime_costs).groups()
    downtime, time = (parse_duration(text) / SECOND for text in times)
    crashed = make_scenario(contacts, flows, end=5760, crashes=[("b", time, downtime)])
    before, after = (replay_scenario(crashed, item).bundles for item in (start, result.settings))
    assert time > 3000 and after.delivered < before.delivered
