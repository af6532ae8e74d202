"""The history check's promises about commands."""

import pytest
from msgspec.structs import replace

from lighttime.plan.constants import SECOND
from lighttime.scenario.commands import Command
from verification.history_check import records
from verification.history_check.__main__ import parse_options, run_check
from verification.history_check.command_checker import find_command_violations

SPEED = Command("speed", 100 * SECOND, id="a", unix_time=1.1, speed=10)
PAUSE = Command("pause", 120 * SECOND, id="b", unix_time=3.1)
CONTINUE = Command("continue", 120 * SECOND, id="c", unix_time=9.1)
LOG = (SPEED, PAUSE, CONTINUE)


def list_broken_promises(commands, last_result, expiry_time, wall_time):
    events = [
        *(records.Commanding("speed", 1, 1), records.Commanded(SPEED, 1.5)),
        *(records.Commanding("pause", 3, 3), records.Commanded(PAUSE, 3.5)),
        *filter(None, (records.Commanding("continue", 9, 9), last_result)),
    ]
    report = records.Reported(1, "id", expiry_time, wall_time)
    history = {("operator", "0"): events, ("reports", "ipn:1.9"): [report]}
    return {violation.promise for violation in find_command_violations(history, commands, 100)}


@pytest.mark.parametrize(
    ("commands", "last_result", "expected"),
    [
        (LOG, records.Commanded(CONTINUE, 9.5), set()),
        (LOG, None, set()),
        (LOG[:2], None, set()),
        (LOG, records.CommandFailed(False, ""), set()),
        (LOG, records.CommandFailed(True, ""), {"command-log"}),
        (LOG[1:], None, {"command-log"}),
        ((*LOG, CONTINUE), None, {"command-log"}),
        ((SPEED, CONTINUE, PAUSE), None, {"command-log"}),
        ((*LOG[:2], replace(CONTINUE, time=119 * SECOND)), None, {"command-log"}),
    ],
)
def test_the_log_must_match_the_answers(commands, last_result, expected):
    assert list_broken_promises(commands, last_result, 50, 0.5) == expected


@pytest.mark.parametrize(
    ("expiry_time", "wall_time", "expected"),
    [
        (110, 2.5, set()),
        (110, 1.6, {"pace"}),
        (120, 4, set()),
        (121, 8, {"pace"}),
        (121, 9.6, set()),
    ],
)
def test_no_client_may_be_ahead_of_the_commands(expiry_time, wall_time, expected):
    assert list_broken_promises(LOG, None, expiry_time, wall_time) == expected


def test_promises_hold_under_commands_and_faults(tmp_path):
    arguments = "--commands --faults 12 --routes 2 --rate 30 --speed 50 --disk-size 0"
    result = run_check(parse_options([*arguments.split(), "--out", str(tmp_path / "check")]))
    assert result["violations"] == []
    assert result["commands"]["speed"] > 0
