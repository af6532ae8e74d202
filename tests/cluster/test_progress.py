from types import SimpleNamespace

import pytest

from lighttime.cluster.launch.progress import describe_remaining_time


@pytest.mark.parametrize(
    ("traffic_end_s", "paced_speed", "expected"),
    [
        (500, None, "ETA 40 s"),
        (200, None, "traffic ends in 10 s"),
        (50, None, "traffic has ended"),
        (200, 10, "ETA 40 s"),
    ],
)
def test_estimate_excludes_idle_time_unless_the_run_is_paced(traffic_end_s, paced_speed, expected):
    status = SimpleNamespace(
        plan_time_s=100, plan_end_s=500, traffic_end_s=traffic_end_s, speed=paced_speed
    )
    assert describe_remaining_time(status, 10) == expected
